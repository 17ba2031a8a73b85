//! Which rung a ladder shows. One too low misses its deadline, and one too high wastes money.

use std::collections::HashMap;

use bitcoin::{BlockHash, Txid};

use super::lookup::Lookup;
use super::origins::{Origin, origins};
use crate::chain::Branch;
use crate::event::{Block, Event, Ladder, Notice};
use crate::line::Line;
use crate::outages::Outages;
use crate::{Check, History, Report};

/// How long a builder may have had a tip before a client sees it there.
const SIGHTING_US: u64 = 1_000_000;

pub(super) struct Ladders<'a> {
    history: &'a History,
    outages: &'a Outages<'a>,
    /// No pool was seen full and no block was half full, so any rung would have made the next block.
    is_roomy: bool,
    origins: HashMap<&'a BlockHash, Origin>,
    /// When a node's events first told that it showed a transaction, as `saved` or as `climbed`.
    shown_us: HashMap<(usize, Txid), u64>,
    /// When each node was seen at which height.
    heights: HashMap<usize, Vec<(u64, u32)>>,
    /// The last moment before each of a node's restarts.
    restarts: Vec<(usize, u64)>,
}

/// A status of a ladder that the chain has yet to decide.
struct Look<'a> {
    lookup: &'a Lookup<'a>,
    rung: usize,
    height: u32,
}

impl<'a> Ladders<'a> {
    pub fn new(history: &'a History, outages: &'a Outages<'a>) -> Self {
        let is_spare = |txids: &[Txid]| {
            history.block_vbytes.is_some_and(|limit| history.ledger.total_vbytes(txids) < limit / 2)
        };
        let is_roomy = history.chain.blocks().iter().all(|(block, _)| is_spare(&block.txids))
            && !history.pools_filled();
        let (mut shown_us, mut heights) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
        let mut restarts = Vec::new();
        for (event, _) in &history.observations {
            if let Event::Returned { sighting, absent_us } = event {
                restarts.push((sighting.node, *absent_us));
            }
            if let Event::Tip(it) | Event::Mined(it) | Event::Returned { sighting: it, .. } = event
            {
                let height = history.chain.height(&it.hash);
                heights.entry(it.node).or_default().extend(height.map(|height| (it.at_us, height)));
            }
            if let Event::Heard { at_us, node, event, ref txids, .. } = *event
                && matches!(event, Notice::Saved | Notice::Climbed)
            {
                txids.iter().for_each(|txid| _ = shown_us.entry((node, *txid)).or_insert(at_us));
            }
        }
        Self { history, outages, is_roomy, origins: origins(history), shown_us, heights, restarts }
    }

    pub fn judge(&self, ladder: &Ladder, lookups: &[Lookup<'_>], line: &Line, report: &mut Report) {
        let chain = &self.history.chain;
        let looks = lookups.iter().filter_map(|lookup| {
            let open = lookup.status.filter(|status| status.state.is_open())?;
            let rung = ladder.rungs.iter().position(|rung| open.txids.contains(rung))?;
            Some(Look { lookup, rung, height: chain.height(lookup.tip)? })
        });
        let looks: Vec<_> = looks.collect();
        for now in &looks {
            let Some(branch) = chain.branch(now.lookup.tip) else { continue };
            if now.height >= ladder.deadline.saturating_sub(2) {
                self.judge_deadline(ladder, now, &branch, line, report);
            } else {
                self.judge_thrift(ladder, now, line, report);
            }
            self.judge_progress(ladder, &looks, now, &branch, line, report);
        }
    }

    /// It is on its top rung two blocks before its deadline, unless the chain rules that rung out.
    fn judge_deadline(
        &self,
        Ladder { parent, rungs, .. }: &Ladder,
        &Look { lookup, rung, .. }: &Look<'_>,
        branch: &Branch,
        line: &Line,
        report: &mut Report,
    ) {
        let top = rungs.len() - 1;
        let is_low =
            rung < top && branch.conflicted_depth(&self.history.ledger, &rungs[top..]) == 0;
        let problem = || format!("the ladder of {parent} is only on rung {rung} of {top}");
        report.judge(Check::Deadlines, is_low.then(problem), [line, lookup.line]);
    }

    /// With room in the blocks and nobody to outbid, it starts on its lowest rung, and only a block
    /// can move it. Stale blocks count too, since its node may have followed them. A ladder does not
    /// come down when its node loses blocks, so this goes by the highest tip that the node has shown.
    /// If it has restarted, a block made since in the place of one that it lost counts, as `climbs` demands.
    fn judge_thrift(&self, ladder: &Ladder, now: &Look<'_>, line: &Line, report: &mut Report) {
        let (Ladder { parent, rungs, height, .. }, Look { lookup, rung, .. }) = (ladder, now);
        let History { ledger, chain, .. } = self.history;
        let mut rivals = rungs.iter().chain([parent]).flat_map(|txid| ledger.rivals(*txid));
        if !self.is_roomy || rivals.any(|rival| !rungs.contains(&rival)) {
            return report.skip(Check::Thrift);
        }
        let seen = self.heights.get(&ladder.node).into_iter().flatten();
        let seen = seen.filter(|(at_us, _)| (lookup.sent_us..=lookup.answered_us).contains(at_us));
        let peak = seen.map(|(_, height)| *height).fold(now.height.max(*height), u32::max);
        if peak + 2 >= ladder.deadline || self.is_due_at_builders(ladder, lookup.answered_us) {
            // It had to go to the top then, and `rungs` holds it there.
            return report.skip(Check::Thrift);
        }
        let restarts = self
            .restarts
            .iter()
            .filter(|restart| restart.0 == ladder.node && restart.1 > lookup.sent_us);
        let restart_us = restarts.map(|(_, at_us)| *at_us).min().unwrap_or(u64::MAX);
        let branch = chain.branch(lookup.tip);
        let is_in_lost_place = |block: &Block| {
            block.height <= *height
                && branch.as_ref().is_some_and(|branch| branch.contains(&block.hash))
                && self.origins.get(&block.hash).is_some_and(|origin| origin.at_us > restart_us)
        };
        let counts =
            |block: &Block| (height + 1..=peak).contains(&block.height) || is_in_lost_place(block);
        let blocks = chain.blocks().iter().filter(|(block, _)| counts(block)).count();
        let problem = || format!("the ladder of {parent} is on rung {rung} after {blocks} blocks");
        report.judge(Check::Thrift, (*rung > blocks).then(problem), [line, lookup.line]);
    }

    /// Whether most builders had the height that calls for the top rung. A node hears of that
    /// before it has their block.
    fn is_due_at_builders(&self, ladder: &Ladder, at_us: u64) -> bool {
        let History { chain, builders, .. } = self.history;
        let is_due = |height: u32| height + 2 >= ladder.deadline;
        let was_made = chain.blocks().iter().any(|(block, _)| {
            is_due(block.height) && block.dated_us.is_some_and(|dated_us| dated_us <= at_us)
        });
        let had_it = |builder: &usize| {
            let mut seen = self.heights.get(builder).into_iter().flatten();
            seen.any(|&(seen_us, height)| is_due(height) && seen_us <= at_us + SIGHTING_US)
        };
        was_made && (0..*builders).filter(had_it).count() > builders / 2
    }

    /// It is as high as at any earlier look, and has climbed for each block on top of the tip of
    /// that look. The exception is a rung that a block, stale or not, may have ruled out by now.
    fn judge_progress(
        &self,
        ladder @ Ladder { node, parent, rungs, .. }: &Ladder,
        looks: &[Look<'_>],
        now: &Look<'_>,
        branch: &Branch,
        line: &Line,
        report: &mut Report,
    ) {
        let History { ledger, chain, .. } = self.history;
        let is_short_of = |rung: usize| {
            let rivals = ledger.rivals(rungs[rung]).collect::<Vec<_>>();
            let mut blocks = rivals.iter().flat_map(|rival| chain.holding(rival));
            rung > now.rung && !blocks.any(|(block, _)| block.height <= now.height)
        };
        let earlier = looks.iter().filter(|Look { lookup: then, .. }| {
            then.answered_us < now.lookup.asked_us
                && !self.history.lost_disk(*node, then.asked_us, then.answered_us)
        });
        let mut judge = |check, witness: Option<&Look<'_>>, what| {
            let problem = witness.map(|_| format!("the ladder of {parent} {what} {}", now.rung));
            report.judge(
                check,
                problem,
                [line, witness.unwrap_or(now).lookup.line, now.lookup.line],
            );
        };
        judge(
            Check::Rungs,
            earlier.clone().find(|past| is_short_of(past.rung)),
            "came down to rung",
        );

        let is_passed =
            |past: &&Look<'_>| past.height < now.height && branch.contains(past.lookup.tip);
        let mut passed = earlier.filter(is_passed).peekable();
        if passed.peek().is_some() {
            let behind = passed.find(|past| is_short_of(self.rung_due(ladder, past, branch)));
            judge(Check::Climbs, behind, "has got only to rung");
        }
    }

    /// The least rung at the tip of `branch`, given a look at one of its ancestors. A rung's base is
    /// what the builders say once it is shown, so a block costs a rung only if it was made after
    /// they had time to answer. An older one counts from the rung before.
    fn rung_due(
        &self,
        Ladder { node, rungs, .. }: &Ladder,
        then: &Look<'_>,
        branch: &Branch,
    ) -> usize {
        let dated_us = |height| self.history.chain.block(branch.hash_at(height)?)?.dated_us;
        let seen_us = |height| Some(self.origins.get(branch.hash_at(height)?)?.at_us);
        let made_us = |height| {
            // A block is older than any on top of it.
            let seen_us = (height..=branch.height()).filter_map(seen_us);
            seen_us.chain(dated_us(height)).min().unwrap_or(u64::MAX)
        };
        let due_from = |rung: usize| {
            let told_us = self.shown_us.get(&(*node, rungs[rung])).copied();
            let seen_us = (rung == then.rung).then_some(then.lookup.answered_us);
            let based_us =
                self.outages.heard_builders_us(*node, told_us.into_iter().chain(seen_us).min()?);
            let blocks =
                (then.height + 1..=branch.height()).filter(|height| made_us(*height) >= based_us);
            Some(rung + blocks.count())
        };
        let due = (then.rung.saturating_sub(1)..=then.rung).filter_map(due_from).max();
        due.unwrap_or(0).min(rungs.len() - 1)
    }
}
