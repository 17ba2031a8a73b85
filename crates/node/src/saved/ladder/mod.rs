//! Fee ladders: alternative children of one parent, of which the network is shown one at a time.
//!
//! Each rung is a record of its own, so blocks and reorganizations treat it like any other. All but
//! the one that is shown are [`State::Spare`]. Whenever the shown one is about to be offered, the
//! ladder first decides whether it is still the right one.

mod vetting;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_chain::{ChainView, Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_pool::{Options, Pool};
use ferro_relay::Moment;
use ferro_relay::courier::{Priority, Receipts, connected_parts};

use super::draft::worst_chunk;
use super::record::{Fate, Record, RecordId, State};
use super::shelf::{Slot, Slots};
use super::{Context, EventKind, LadderPosition, Saved};
pub use vetting::{BadLadder, LadderSubmission, LadderVerdict};

/// The top rung is shown from this many blocks before the deadline.
const BLOCKS_ON_TOP: u32 = 2;
/// How often the ladders that can still climb are compared with the price of the next block.
const MARKET_CHECK: Duration = Duration::from_millis(500);

/// What makes a record a rung.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rung {
    /// The id of the lowest rung.
    pub(super) ladder: RecordId,
    pub(super) deadline_height: u32,
    /// The fee of its child.
    pub(super) fee_sat: u64,
    pub(super) is_shown: bool,
    /// The tip when it was last chosen, from which a restarted node counts the blocks it missed.
    pub(super) chosen_at: u32,
}

/// Every ladder.
#[derive(Debug, Default)]
pub(super) struct Ladders {
    by_id: BTreeMap<RecordId, Ladder>,
    /// The shown rungs that are open and have another above them, cheapest first.
    climbing: BTreeSet<(Priority, Slot)>,
    next_check_at: Moment,
}

#[derive(Debug, Default)]
struct Ladder {
    /// Cheapest first.
    rungs: Vec<Slot>,
    shown: usize,
    /// The lowest rung that the builders' refusals leave.
    least: usize,
    /// The highest rung that one builder's word can call for, and the tip for which that holds.
    lone_reach: Option<(usize, u32)>,
    /// The tip at the last review that found it open. Every block since has passed it over.
    reviewed_at: Option<u32>,
}

impl Ladder {
    /// Halfway to the top, from where it stood when it was first asked at this tip.
    fn lone_reach(&mut self, tip_height: u32) -> usize {
        self.lone_reach.take_if(|(_, height)| *height != tip_height);
        self.lone_reach.get_or_insert(((self.shown + self.rungs.len()) / 2, tip_height)).0
    }
}

impl Ladders {
    pub(super) fn poll_timeout(&self) -> Moment {
        if self.climbing.is_empty() { Moment::NEVER } else { self.next_check_at }
    }
}

impl Saved {
    /// Joins a record, with its note applied, to its ladder. Rungs come lowest first.
    pub(super) fn attach_rung(&mut self, slot: Slot) {
        let Some(rung) = self.shelf[slot].rung.as_deref().copied() else { return };
        let ladder = self.ladders.by_id.entry(rung.ladder).or_default();
        ladder.rungs.push(slot);
        if rung.is_shown {
            ladder.reviewed_at = Some(rung.chosen_at);
        }
        let (old, new) = (ladder.rungs[ladder.shown], ladder.rungs.len() - 1);
        if new > 0 {
            ladder.shown = if rung.is_shown { new } else { ladder.shown };
            self.set_state(if rung.is_shown { old } else { slot }, State::Spare);
        }
    }

    /// Starts the count of blocks that pass over a new ladder, if the record is on one.
    pub(super) fn start_ladder(&mut self, slot: Slot) {
        let record = &self.shelf[slot];
        let (Some(ladder), Some(rung)) = (self.ladder(slot), &record.rung) else { return };
        let has_tip_moved = rung.chosen_at != self.tip_height;
        self.mark_reviewed(slot, ladder.shown, record.state.settled_height().is_none());
        // A block that came during the write did not pass it over, but brought the deadline nearer.
        if has_tip_moved {
            self.make_due(slot);
        }
    }

    /// Forgets the ladder of a record that is ending, if it has one.
    pub(super) fn detach_ladder(&mut self, slot: Slot) {
        let Some(rung) = &self.shelf[slot].rung else { return };
        for slot in self.ladders.by_id.remove(&rung.ladder).map(|it| it.rungs).unwrap_or_default() {
            self.ladders.climbing.remove(&(self.shelf[slot].priority, slot));
        }
    }

    /// The records that stand and end together with this one, itself included.
    pub(super) fn family(&self, slot: Slot) -> Slots {
        Slots::from_slice(self.ladder(slot).map_or(&[slot], |ladder| &ladder.rungs))
    }

    /// The record that stands for this one: itself, unless it is a spare rung.
    pub(super) fn shown(&self, slot: Slot) -> Slot {
        self.ladder(slot).map_or(slot, |ladder| ladder.rungs[ladder.shown])
    }

    /// Where its ladder stands, if it is on one.
    pub(super) fn ladder_position(&self, record: &Record) -> Option<LadderPosition> {
        let rung = record.rung.as_ref()?;
        let ladder = self.ladders.by_id.get(&rung.ladder)?;
        let deadline_height = rung.deadline_height;
        Some(LadderPosition { rung: ladder.shown, rungs: ladder.rungs.len(), deadline_height })
    }

    /// The same as [`shown`](Self::shown), as the next review will find it if only the chain has a say.
    pub(super) fn viable(&self, slot: Slot, chain: &dyn ChainView) -> Slot {
        let candidate = |it: &Ladder| it.rungs[self.candidates(it, it.shown, chain).0[0]];
        self.ladder(slot).map_or(slot, candidate)
    }

    /// Moves a ladder to the rung that it should show now, and returns that rung.
    pub(super) fn review(&mut self, slot: Slot, cx: &mut Context<'_>) -> Slot {
        let (Some(ladder), Some(rung)) = (self.ladder(slot), &self.shelf[slot].rung) else {
            return slot;
        };
        let (tip_height, top) = (self.tip_height, ladder.rungs.len() - 1);
        let passed = ladder.reviewed_at.map_or(0, |height| tip_height.saturating_sub(height));
        let is_late = tip_height + BLOCKS_ON_TOP >= rung.deadline_height;
        let least = if is_late { top } else { ladder.least.max(ladder.shown + passed as usize) };
        let (candidates, is_open) = self.candidates(ladder, least, cx.chain);
        let txs = |index: &usize| &*self.shelf[ladder.rungs[*index]].txs;
        let rates = candidates.iter().map(|index| feerate_if_accepted(txs(index), cx));
        let index = candidates[choose(&rates.collect::<Vec<_>>(), cx.pool).unwrap_or(0)];
        let chosen = ladder.rungs[index];

        self.ladders.climbing.remove(&(self.shelf[slot].priority, slot));
        self.mark_reviewed(chosen, index, is_open);
        if chosen != slot {
            self.show(slot, false);
            self.show(chosen, true);
            if is_open {
                self.emit(chosen, EventKind::Climbed { rung: index });
            }
        }
        chosen
    }

    /// Gives an open ladder its turn now, if one is due or it has had none at this tip. Whoever asks about it
    /// must not find it on a rung that the tip rules out.
    pub(super) fn hurry_ladder(&mut self, txid: &Txid, cx: &mut Context<'_>) {
        let Some(slot) = self.shelf.newest(txid).map(|slot| self.shown(slot)) else { return };
        let Some(ladder) = self.ladder(slot) else { return };
        let is_behind = match self.shelf[slot].state {
            State::Unjudged { .. } | State::Due => true,
            state => {
                state.settled_height().is_none() && ladder.reviewed_at != Some(self.tip_height)
            }
        };
        if is_behind && self.candidates(ladder, 0, cx.chain).1 {
            self.offer(slot, cx);
        }
    }

    /// A block has passed over every ladder that it did not settle.
    pub(super) fn review_all_ladders(&mut self) {
        for (_, slot) in std::mem::take(&mut self.ladders.climbing) {
            self.make_due(slot);
        }
    }

    /// Reviews the ladders whose rung would no longer make the next block.
    pub(super) fn review_outbid_ladders(&mut self, pool: &Pool, now: Moment) {
        if self.ladders.poll_timeout() > now {
            return;
        }
        self.ladders.next_check_at = now + MARKET_CHECK;
        let price = Priority::from(pool.next_block_feerate());
        while let Some(&(priority, slot)) = self.ladders.climbing.first()
            && priority < price
        {
            self.ladders.climbing.pop_first();
            self.make_due(slot);
        }
    }

    /// Climbs when so many builders ask for more that 95% of them cannot hold the rung, and only as
    /// far as it takes for that many to. The rest can lie as they like.
    ///
    /// Among fewer than 20, one builder is that many, and its lie looks just like a pin that only it
    /// holds. So what no other builder confirms is paid only up to [`Ladder::lone_reach`].
    pub(super) fn heed_builders(&mut self, slot: Slot, receipts: &Receipts, builder_count: usize) {
        let Some(rung) = self.shelf[slot].rung.as_deref() else { return };
        let ladder = self.ladders.by_id.get_mut(&rung.ladder).expect("every rung has a ladder");
        // A price that no rung meets is ignored. Climbing would only cost more once the pin is gone.
        let rung_to_pay = |shortfall_sat: u64| {
            let needed_sat = rung.fee_sat.saturating_add(shortfall_sat);
            let mut rungs = ladder.rungs.iter().flat_map(|slot| &self.shelf[*slot].rung);
            rungs.position(|rung| rung.fee_sat >= needed_sat)
        };
        let for_fee = receipts.refusing.iter().filter(|(_, refusal)| refusal.reason.is_fee());
        let mut asked: Vec<usize> =
            for_fee.filter_map(|(_, it)| rung_to_pay(it.shortfall_sat.unwrap_or(1))).collect();
        asked.sort_unstable_by(|a, b| b.cmp(a));
        let is_rash = (2..20).contains(&builder_count)
            && asked.first().is_some_and(|most| *most > ladder.lone_reach(self.tip_height));
        let ignored = builder_count / 20 + usize::from(is_rash);
        if let Some(&least) = asked.get(ignored).filter(|least| **least > ladder.shown) {
            ladder.least = least;
            self.make_due(slot);
        }
    }

    fn ladder(&self, slot: Slot) -> Option<&Ladder> {
        self.ladders.by_id.get(&self.shelf[slot].rung.as_ref()?.ladder)
    }

    /// The rungs to choose from, never none, and whether they are open. A confirmed rung leaves no
    /// choice. If all from `least` up are conflicted, a lower one is better than nothing.
    fn candidates(
        &self,
        ladder: &Ladder,
        least: usize,
        chain: &dyn ChainView,
    ) -> (Vec<usize>, bool) {
        let fates: Vec<Fate> =
            ladder.rungs.iter().map(|slot| self.shelf[*slot].verdict(chain).fate).collect();
        if let Some(index) = fates.iter().position(|fate| matches!(fate, Fate::Confirmed { .. })) {
            return (vec![index], false);
        }
        let mut open: Vec<usize> = (0..fates.len()).filter(|at| fates[*at] == Fate::Open).collect();
        let Some(&highest) = open.last() else { return (vec![ladder.shown], false) };
        open.retain(|index| *index >= least.min(highest));
        (open, true)
    }

    fn mark_reviewed(&mut self, slot: Slot, index: usize, is_open: bool) {
        let record = &mut self.shelf[slot];
        let rung = record.rung.as_mut().expect("it is a rung");
        if is_open && std::mem::replace(&mut rung.chosen_at, self.tip_height) != self.tip_height {
            self.chores.write_note(slot);
        }
        let ladder = self.ladders.by_id.get_mut(&rung.ladder).expect("every rung has a ladder");
        (ladder.shown, ladder.reviewed_at) = (index, is_open.then_some(self.tip_height));
        if is_open && index + 1 < ladder.rungs.len() {
            self.ladders.climbing.insert((record.priority, slot));
        }
    }

    fn show(&mut self, slot: Slot, is_shown: bool) {
        self.shelf[slot].rung.as_mut().expect("it is a rung").is_shown = is_shown;
        self.chores.write_note(slot);
        let state = if is_shown { State::Unjudged { conflict_height: None } } else { State::Spare };
        self.set_state(slot, state);
    }

    fn make_due(&mut self, slot: Slot) {
        if matches!(self.shelf[slot].state, State::Pooled | State::Waiting) {
            self.set_state(slot, State::Due);
        }
    }
}

/// Of rungs with these feerates, or `None` if refused: the cheapest that would make the next block,
/// or else the dearest.
fn choose(feerates: &[Option<FeeRate>], pool: &Pool) -> Option<usize> {
    let price = pool.next_block_feerate();
    // At the minimum there is room for everything. Above it, a tie loses to the chunk that is there.
    let has_room = price.cmp_rate(pool.limits().min_relay_feerate()).is_le();
    let makes_it = |rate: FeeRate| has_room || rate.cmp_rate(price).is_gt();
    let cheapest = feerates.iter().position(|rate| rate.is_some_and(makes_it));
    cheapest.or_else(|| feerates.iter().rposition(Option::is_some))
}

/// The feerate that a rung's child would have in the pool, if the pool takes it.
fn feerate_if_accepted(txs: &[Tx], cx: &mut Context<'_>) -> Option<FeeRate> {
    let mut rates = Vec::new();
    for part in connected_parts(txs) {
        let accepted = cx.pool.test(&part, cx.chain, Options::default()).ok()?;
        rates.extend(worst_chunk(&accepted));
    }
    rates.into_iter().min_by(|a, b| a.cmp_rate(*b))
}
