//! Acknowledged packages: whether their nodes keep them, and what becomes of them.

use std::collections::HashSet;

use bitcoin::Txid;

use super::endings::{Endings, RAW_RECORD_BLOCKS};
use super::offers::Offers;
use super::origins::origins;
use crate::chain::Branch;
use crate::event::{Event, State, Status};
use crate::history::{Answer, Package};
use crate::line::Line;
use crate::outages::Outages;
use crate::reply::Verdict;
use crate::{Check, History, Report};

/// How long a builder may take to tell of a new tip.
const HEARTBEAT_US: u64 = 3_000_000;

/// One question about a record, which a node answered at one tip between two times.
struct Lookup<'a> {
    node: usize,
    txid: &'a Txid,
    branch: &'a Branch<'a>,
    asked_us: u64,
    answered_us: u64,
    line: &'a Line,
}

pub(super) fn judge(
    history: &History,
    outages: &Outages<'_>,
    record_blocks: u32,
    report: &mut Report,
) {
    let endings = Endings::new(history, record_blocks);
    let offers = Offers { history, endings: &endings };
    let origins = origins(history);
    let mut displaced: HashSet<Txid> = HashSet::new();
    for (event, line) in &history.observations {
        let Event::Statuses { asked_us, took_us, node, tip, statuses } = event else { continue };
        let branch = history.chain.branch(tip);
        for (txid, status) in statuses {
            let Some(branch) = &branch else {
                report.skip(Check::Records);
                continue;
            };
            if let Some(later) = endings.superseder(*node, txid, *asked_us) {
                judge_supersession(history, later, status.as_ref(), line, report);
            }
            if let Some(status) = status {
                displaced.extend((status.state == State::Waiting).then_some(*txid));
                report.judge(Check::Records, None, []);
                report.judge(Check::Statuses, untrue_status(history, branch, txid, status), [line]);
                let is_agreed = |height| {
                    let seen = (height..=branch.height())
                        .find_map(|height| origins.get(branch.hash_at(height)?));
                    outages.heard_builders_us(
                        *node,
                        seen.map_or(0, |origin| origin.at_us) + HEARTBEAT_US,
                    ) < *asked_us
                };
                judge_expiry(history, &endings, branch, status, is_agreed, line, report);
            } else {
                let (node, asked_us) = (*node, *asked_us);
                let answered_us = asked_us.saturating_add(*took_us);
                let lookup = Lookup { node, txid, branch, asked_us, answered_us, line };
                judge_missing(&endings, &lookup, report);
                judge_dropped(&offers, &lookup, report);
            }
        }
    }
    for answer in history.packages.iter().flat_map(|package| &package.answers) {
        if let Verdict::Acknowledged(Some(replacement)) = &answer.verdict {
            displaced.extend(&replacement.replaced);
        }
    }
    judge_fates(history, &endings, &displaced, report);
    let drain =
        history.observations.iter().find(|(event, _)| matches!(event, Event::Drained { .. }));
    if let Some(((_, line), end)) = drain.zip(history.last_branch()) {
        offers.judge_fates(&end, line, report);
    }
}

fn untrue_status(history: &History, at: &Branch, txid: &Txid, status: &Status) -> Option<String> {
    let confirmed = at.confirmed_depth(&status.txids);
    let conflicted = at.conflicted_depth(&history.ledger, &status.txids);
    let is_true = status.txids.contains(txid)
        && match status.state {
            State::Confirmed => confirmed > 0 && status.confirmations == i64::from(confirmed),
            State::Conflicted => conflicted > 0,
            State::Pooled | State::Waiting => confirmed == 0 && conflicted == 0,
            State::Unknown => status.missing.is_some_and(|missing| {
                let mut family = at.unconfirmed_family(&history.ledger, &status.txids);
                !status.txids.contains(&missing) && family.any(|ancestor| ancestor == missing)
            }),
        };
    (!is_true).then(|| {
        format!("{txid} is confirmed {confirmed} and conflicted {conflicted} deep, not {status:?}")
    })
}

/// `later` has superseded a record, so there must be no status. The failure has a name of its own if
/// some block had another conflict of that record, which may have come first.
fn judge_supersession(
    history: &History,
    later: &Package,
    status: Option<&Status>,
    line: &Line,
    report: &mut Report,
) {
    let Some(Status { txids, .. }) = status else {
        return report.judge(Check::Supersessions, None, []);
    };
    let mut rivals = txids.iter().flat_map(|txid| history.ledger.rivals(*txid));
    let was_conflicted = rivals.any(|rival| {
        !later.txids.contains(&rival) && history.chain.holding(&rival).next().is_some()
    });
    let cause = if was_conflicted { "conflicted" } else { "open" };
    let problem = format!("{txids:?} was superseded, and is saved");
    report.fail(Check::Supersessions, cause, problem, [&later.line, line]);
}

/// A record may end once what decided it is deep enough, and must end with the next block, once its
/// node has heard the builders on that. `is_agreed` says whether it must have, for a height.
fn judge_expiry(
    history: &History,
    endings: &Endings<'_>,
    at: &Branch,
    status: &Status,
    is_agreed: impl Fn(u32) -> bool,
    line: &Line,
    report: &mut Report,
) {
    if !status.state.is_open() {
        let depth = at.settled_depth(&history.ledger, &status.txids);
        let problem = || format!("{:?} was decided {depth} blocks ago, and is saved", status.txids);
        let is_overdue = depth
            .checked_sub(endings.longest_life(status) + 1)
            .is_some_and(|beyond| is_agreed(at.height() - beyond));
        report.judge(Check::Expiries, is_overdue.then(problem), [line]);
    }
}

/// A node has no record that holds a txid. Each that it acknowledged must have had cause to end.
fn judge_missing(endings: &Endings<'_>, lookup: &Lookup<'_>, report: &mut Report) {
    let Lookup { node, txid, branch, asked_us, answered_us, line } = *lookup;
    let was_buried = |package: &Package, answer: &Answer, blocks| {
        endings.was_buried(package, answer, blocks, branch, asked_us)
    };
    let owed = endings.holding(txid).find_map(|package| {
        let answer = package.acknowledgements().find(|answer| {
            answer.node == node
                && answer.at_us < asked_us
                && endings.is_owed(package, answer, answered_us)
                && !was_buried(package, answer, endings.record_blocks)
        })?;
        Some((package, answer))
    });
    let Some((package, answer)) = owed else { return report.skip(Check::Records) };
    let evidence = [&package.line, &answer.line, line];
    if was_buried(package, answer, RAW_RECORD_BLOCKS) {
        let problem = format!("node {node} ended {txid} before {} blocks", endings.record_blocks);
        report.fail(Check::Records, "ended-early", problem, evidence);
    } else {
        report.fail(Check::Records, "lost", format!("node {node} has lost {txid}"), evidence);
    }
}

/// The same for one transaction of a record that a bump may have ended.
fn judge_dropped(offers: &Offers<'_>, lookup: &Lookup<'_>, report: &mut Report) {
    let Lookup { node, txid, branch, asked_us, answered_us, line } = *lookup;
    if let Some((package, answer)) = offers.owed(node, txid, branch, [asked_us, answered_us])
        && !offers.endings.is_owed(package, answer, answered_us)
        && !offers.is_carried(node, txid, package, answered_us)
    {
        let problem = format!("node {node} has dropped {txid}, which nothing has replaced");
        report.fail(Check::Offers, "dropped", problem, [&package.line, &answer.line, line]);
    }
}

/// After a drain, every package that is still owed must be decided, however deep it once was.
/// Without one, all that can be asked is that an undisturbed network with room to spare has it in a
/// builder's pool.
fn judge_fates(
    history: &History,
    endings: &Endings<'_>,
    displaced: &HashSet<Txid>,
    report: &mut Report,
) {
    let Some(((pooled, line), branch)) = last_pools(history).zip(history.last_branch()) else {
        return;
    };
    let (ledger, chain) = (&history.ledger, &history.chain);
    for package in &history.packages {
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
        let lost_its_footing = family()
            .any(|txid| !package.txids.contains(&txid) && chain.holding(&txid).next().is_some());
        match package.acknowledgements().find(|answer| endings.is_owed(package, answer, u64::MAX)) {
            Some(answer) if !lost_its_footing => {
                let txid = package.txids[package.txids.len() - 1];
                let problem = format!("{txid}, saved by node {}, never got through", answer.node);
                report.judge(check, Some(problem), [&package.line, &answer.line, line]);
            }
            _ => report.skip(check),
        }
    }
}

/// What may stay pooled at the end, and the line that ends the history.
fn last_pools(history: &History) -> Option<(HashSet<Txid>, &Line)> {
    let (mut pooled, mut last_pool, mut is_calm) = (HashSet::new(), None, true);
    for (event, line) in &history.observations {
        match event {
            Event::Drained { .. } => return Some((HashSet::new(), line)),
            Event::Pool { tip: None, txids, .. } => {
                pooled.extend(txids);
                last_pool = Some(line);
            }
            Event::PoolFull { .. } | Event::Liveness { .. } | Event::Fault(_) => is_calm = false,
            _ => {}
        }
    }
    Some((pooled, last_pool.filter(|_| is_calm)?))
}
