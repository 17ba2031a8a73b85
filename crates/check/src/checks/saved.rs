//! Acknowledged packages: whether their nodes keep them, and what becomes of them.

use std::collections::{HashMap, HashSet};

use bitcoin::Txid;

use crate::chain::Branch;
use crate::event::{Abandonment, Event, Sighting, State, Status};
use crate::history::{Answer, Line, Package};
use crate::reply::Verdict;
use crate::{Check, History, Report};

/// A record may end once what decided it has this many confirmations, and must with one more.
const BURIED_DEPTH: u32 = 24;

/// A history, indexed for asking whether a node still owes a wallet its package.
struct Debts<'a> {
    history: &'a History,
    holding: HashMap<Txid, Vec<&'a Package>>,
    /// Each rung's ladder.
    ladders: HashMap<Txid, &'a [Txid]>,
    /// The calls that may have ended a record.
    abandoned: HashMap<Txid, Vec<&'a Abandonment>>,
    /// The tips that each node showed.
    tips: HashMap<usize, Vec<&'a Sighting>>,
}

pub(super) fn judge(history: &History, report: &mut Report) {
    let debts = Debts::new(history);
    let mut displaced: HashSet<Txid> = HashSet::new();
    for (event, line) in &history.observations {
        let Event::Statuses { asked_us, took_us, node, tip, statuses } = event else { continue };
        let branch = history.chain.branch(tip);
        for (txid, status) in statuses {
            let Some(branch) = &branch else {
                report.skip(Check::Records);
                continue;
            };
            if let Some(status) = status {
                displaced.extend((status.state == State::Waiting).then_some(*txid));
                report.judge(Check::Records, None, []);
                report.judge(Check::Statuses, untrue_status(history, branch, txid, status), [line]);
                judge_expiry(history, branch, txid, status, line, report);
            } else {
                let times_us = [*asked_us, asked_us.saturating_add(*took_us)];
                debts.judge_missing(branch, *node, times_us, txid, line, report);
            }
        }
    }
    for answer in history.packages.iter().flat_map(|package| &package.answers) {
        if let Verdict::Acknowledged(Some(replacement)) = &answer.verdict {
            displaced.extend(&replacement.replaced);
        }
    }
    debts.judge_fates(&displaced, report);
}

fn untrue_status(history: &History, at: &Branch, txid: &Txid, status: &Status) -> Option<String> {
    let confirmed = at.confirmed_depth(&status.txids);
    let conflicted = at.conflicted_depth(&history.ledger, &status.txids);
    let is_true = status.txids.contains(txid)
        && match status.state {
            State::Confirmed => confirmed > 0 && status.confirmations == i64::from(confirmed),
            State::Conflicted => conflicted > 0,
            State::Pooled | State::Waiting => confirmed == 0 && conflicted == 0,
        };
    (!is_true).then(|| {
        format!("{txid} is confirmed {confirmed} and conflicted {conflicted} deep, not {status:?}")
    })
}

fn judge_expiry(
    history: &History,
    at: &Branch,
    txid: &Txid,
    status: &Status,
    line: &Line,
    report: &mut Report,
) {
    if !status.state.is_open() {
        let depth = at.settled_depth(&history.ledger, &status.txids);
        let problem = || format!("{txid} was decided {depth} blocks ago, and is still saved");
        report.judge(Check::Expiries, (depth > BURIED_DEPTH).then(problem), [line]);
    }
}

impl<'a> Debts<'a> {
    fn new(history: &'a History) -> Self {
        let mut holding: HashMap<_, Vec<_>> = HashMap::new();
        for package in &history.packages {
            package.txids.iter().for_each(|txid| holding.entry(*txid).or_default().push(package));
        }
        let (mut ladders, mut abandoned) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
        let mut tips: HashMap<_, Vec<_>> = HashMap::new();
        for (event, _) in &history.observations {
            match event {
                Event::Tip(it) => tips.entry(it.node).or_default().push(it),
                Event::Ladder(it) => ladders.extend(it.rungs.iter().map(|r| (*r, &it.rungs[..]))),
                Event::Abandoned(it) if it.ended != Some(false) => {
                    abandoned.entry(it.txid).or_default().push(it)
                }
                _ => {}
            }
        }
        Self { history, holding, ladders, abandoned, tips }
    }

    /// A node has no record that holds `txid`. Each that it acknowledged must have had cause to end.
    fn judge_missing(
        &self,
        branch: &Branch,
        node: usize,
        [asked_us, answered_us]: [u64; 2],
        txid: &Txid,
        line: &Line,
        report: &mut Report,
    ) {
        let owed = self.holding.get(txid).into_iter().flatten().find_map(|package| {
            let mut answers = package.acknowledgements();
            let answer = answers.find(|answer| {
                answer.node == node
                    && answer.at_us < asked_us
                    && self.is_owed(package, answer, answered_us)
            })?;
            let is_buried =
                self.buries(branch, package) || self.was_buried(package, answer, asked_us);
            (!is_buried).then_some([&package.line, &answer.line, line])
        });
        match owed {
            Some(evidence) => {
                report.judge(
                    Check::Records,
                    Some(format!("node {node} has lost {txid}")),
                    evidence,
                );
            }
            None => report.skip(Check::Records),
        }
    }

    fn buries(&self, branch: &Branch, package: &Package) -> bool {
        branch.settled_depth(&self.history.ledger, &package.txids) >= BURIED_DEPTH
    }

    /// Whether a node surely had a tip that buried the package, between its answer and `until_us`.
    /// A record that ended so is not brought back by a reorganization, however deep.
    fn was_buried(&self, package: &Package, answer: &Answer, until_us: u64) -> bool {
        let tips = self.tips.get(&answer.node).into_iter().flatten();
        tips.filter(|it| it.at_us.saturating_sub(it.took_us) >= answer.at_us && it.at_us < until_us)
            .filter_map(|it| self.history.chain.branch(&it.hash))
            .any(|branch| self.buries(&branch, package))
    }

    /// After a drain, every package that is still owed must be decided. Without one, all that can
    /// be asked is that an undisturbed network with room to spare has it in a builder's pool.
    fn judge_fates(&self, displaced: &HashSet<Txid>, report: &mut Report) {
        let Some((branch, pooled, line)) = self.ending() else { return };
        let (ledger, chain) = (&self.history.ledger, &self.history.chain);
        for package in &self.history.packages {
            if package.acknowledgements().next().is_none() {
                continue;
            }
            let was_displaced = package.txids.iter().any(|txid| displaced.contains(txid));
            let check = if was_displaced { Check::Comebacks } else { Check::Fates };
            let is_pooled = |txid| {
                pooled.contains(&txid) || ledger.rivals(txid).any(|rival| pooled.contains(&rival))
            };
            let family = || branch.unconfirmed_family(ledger, &package.txids);
            if branch.settled_depth(ledger, &package.txids) > 0 || family().all(is_pooled) {
                report.judge(check, None, []);
                continue;
            }
            // An ancestor that was confirmed at the time was not saved with it.
            let lost_its_footing = family().any(|txid| {
                !package.txids.contains(&txid) && chain.holding(&txid).next().is_some()
            });
            let binds = |it: &&Answer| {
                self.is_owed(package, it, u64::MAX) && !self.was_buried(package, it, u64::MAX)
            };
            match package.acknowledgements().find(binds) {
                Some(answer) if !lost_its_footing => {
                    let txid = package.txids[package.txids.len() - 1];
                    let problem =
                        format!("{txid}, saved by node {}, never got through", answer.node);
                    report.judge(check, Some(problem), [&package.line, &answer.line, line]);
                }
                _ => report.skip(check),
            }
        }
    }

    /// The last chain, what may stay pooled on it, and the line that ends the history.
    fn ending(&self) -> Option<(Branch<'a>, HashSet<Txid>, &'a Line)> {
        let chain = &self.history.chain;
        let (mut tip, mut pooled, mut last_pool, mut is_calm) = (None, HashSet::new(), None, true);
        for (event, line) in &self.history.observations {
            match event {
                Event::Drained { tips, .. } => {
                    let tips = tips.iter().filter_map(|(_, tip)| *tip);
                    let best = tips.max_by_key(|tip| chain.height(tip))?;
                    return Some((chain.branch(&best)?, HashSet::new(), line));
                }
                Event::Tip(Sighting { hash, .. })
                    if chain.height(hash) >= tip.and_then(|it| chain.height(it)) =>
                {
                    tip = Some(hash);
                }
                Event::Pool { tip: None, txids, .. } => {
                    pooled.extend(txids);
                    last_pool = Some(line);
                }
                Event::PoolFull { .. } | Event::Liveness { .. } | Event::Fault(_) => {
                    is_calm = false
                }
                _ => {}
            }
        }
        Some((chain.branch(tip?)?, pooled, last_pool.filter(|_| is_calm)?))
    }

    /// Whether an acknowledgement still binds its node at `at_us`: we did not take its disk away,
    /// and the wallet neither abandoned the package nor replaced it there, other than by a rung of
    /// the same ladder.
    fn is_owed(&self, package: &Package, answer: &Answer, at_us: u64) -> bool {
        let mut calls = package.txids.iter().filter_map(|txid| self.abandoned.get(txid)).flatten();
        if self.history.lost_disk(answer.node, package.sent_us, answer.at_us)
            || calls.any(|it| {
                it.node == answer.node && it.at_us > package.sent_us && it.sent_us < at_us
            })
        {
            return false;
        }
        let ledger = &self.history.ledger;
        let coins: HashSet<_> = package.txids.iter().flat_map(|txid| ledger.inputs(txid)).collect();
        let supersedes = |later: &&Package| {
            let may_be_saved = |it: &Answer| {
                it.node == answer.node && it.at_us > package.sent_us && !it.is_refusal()
            };
            let is_inside = |txid| package.txids.contains(&txid) || later.txids.contains(&txid);
            let mut inputs = later.txids.iter().flat_map(|txid| ledger.inputs(txid));
            later.answers.iter().any(may_be_saved)
                && inputs.all(|coin| coins.contains(&coin) || is_inside(coin.txid))
        };
        let rivals = package.txids.iter().flat_map(|txid| ledger.rivals(*txid));
        let ladder = package.txids.iter().find_map(|txid| self.ladders.get(txid));
        let rivals = rivals.filter(|rival| ladder.is_none_or(|rungs| !rungs.contains(rival)));
        !rivals.flat_map(|rival| &self.holding[&rival]).any(supersedes)
    }
}
