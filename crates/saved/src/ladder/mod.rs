//! Fee ladders: alternative children of the same parents, of which the network is shown one at a time.
//!
//! One pure function in [`rule`] picks that rung. [`choice`] gives it the ladder's [`goal`], the [`prospects`] of its
//! rungs in the pool, and what [`climb`] has noted of blocks, builders' [`requests`] and copies on other nodes.
//! [`base`] says which blocks are too old to count.
//!
//! [`fellows`] keeps the ladders of one node from outbidding each other, [`doubts`] from doing so for a transaction
//! that the node has yet to see, and [`payments`] from each paying for one rival. [`consent`] says how far a group lets
//! one member go, [`leaderless`] when it goes further by itself, and [`trust`] what an old ladder may outbid after a loss.

mod awaited;
pub(super) mod base;
pub(super) mod choice;
pub(super) mod climb;
pub(super) mod consent;
mod doubts;
pub(super) mod fellows;
pub(super) mod goal;
mod leaderless;
mod outcome;
pub(super) mod payments;
pub(super) mod prospects;
mod requests;
mod rule;
mod trust;
pub(super) mod vetting;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_delivery::Receipts;
use ferro_relay::heartbeats::Round;
use ferro_wire::Moment;
use ferro_wire::courier::Priority;

use super::catalog::RecordSlot;
use super::context::Context;
use super::record::Record;
use super::work_queue::Urgency;
pub(super) use awaited::goal_txids;
use climb::Climb;
use doubts::Doubts;
pub(super) use rule::BLOCKS_ON_TOP;

/// How often the ladders that could still climb are compared with the price of the next block.
const MARKET_CHECK: Duration = Duration::from_millis(500);

/// Where every ladder stands.
#[derive(Debug, Default)]
pub(super) struct Ladders {
    by_slot: BTreeMap<RecordSlot, Ladder>,
    /// The open ones whose goals have yet to confirm, by deadline.
    deadlines: BTreeSet<(u32, RecordSlot)>,
    /// The open ones that are below their top rungs.
    climbing: BTreeSet<RecordSlot>,
    /// Those that wait behind another ladder.
    behind: BTreeSet<RecordSlot>,
    /// Whether a ladder has ceased to be open since those were last reconciled. Its rung may still be pooled.
    has_closed_one: bool,
    /// A deadline up to this height calls for the top rung.
    pressing_height: u32,
    alarms: BTreeSet<(Alarm, RecordSlot)>,
    next_check_at: Moment,
    /// Those that want to be reconciled once the builders have answered a question, so that their bases reach the disk.
    awaiting: BTreeSet<(Round, RecordSlot)>,
    /// The last question that they have answered.
    answered: Round,
    pub(super) doubts: Doubts,
}

#[derive(Debug)]
struct Ladder {
    climb: Climb,
    /// Its place in `alarms`, unless a check has taken it out.
    alarm: Option<Alarm>,
    /// Its place in `awaiting`, unless the answers have taken it out.
    awaited: Option<Round>,
}

/// The move in the price of the next block that a ladder wants to be reconciled for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Alarm {
    /// Its rung, which pays this much, was chosen because it makes the block.
    RisesTo(Priority),
    /// A rung that pays this much is refused for the floor and for the price.
    FallsTo(Priority),
}

impl Ladders {
    pub(super) fn get(&self, slot: RecordSlot) -> Option<Climb> {
        self.by_slot.get(&slot).map(|ladder| ladder.climb)
    }

    pub(super) fn count(&self) -> u64 {
        self.by_slot.len() as u64
    }

    /// The rung that a record shows. That is 0 if it is not a ladder.
    pub(super) fn shown(&self, slot: RecordSlot) -> usize {
        self.get(slot).map_or(0, |climb| climb.shown())
    }

    /// Whether a ladder waits behind another, on a lower rung than this.
    pub(super) fn waits_below(&self, slot: RecordSlot, rung: u8) -> bool {
        self.get(slot).and_then(|climb| climb.waits_on).is_some_and(|own| own < rung)
    }

    /// Notes where a ladder stands.
    pub(super) fn set(
        &mut self,
        slot: RecordSlot,
        climb: Climb,
        is_open: bool,
        alarm: Option<Alarm>,
    ) {
        self.unlist(slot);
        self.behind.extend((is_open && climb.waits_on.is_some()).then_some(slot));
        self.has_closed_one |= !is_open && !self.behind.is_empty();
        let is_due = is_open && !climb.is_goal_confirmed;
        self.deadlines.extend(is_due.then_some((climb.deadline_height, slot)));
        self.climbing.extend((is_open && !climb.is_on_top()).then_some(slot));
        self.alarms.extend(alarm.map(|alarm| (alarm, slot)));
        self.by_slot.insert(slot, Ladder { climb, alarm, awaited: None });
    }

    pub(super) fn remove(&mut self, slot: RecordSlot) {
        self.doubts.forget(slot);
        self.unlist(slot);
    }

    fn unlist(&mut self, slot: RecordSlot) {
        let Some(Ladder { climb, alarm, awaited }) = self.by_slot.remove(&slot) else { return };
        self.deadlines.remove(&(climb.deadline_height, slot));
        self.climbing.remove(&slot);
        self.behind.remove(&slot);
        alarm.map(|alarm| self.alarms.remove(&(alarm, slot)));
        awaited.map(|round| self.awaiting.remove(&(round, slot)));
    }

    /// No builder refuses a ladder's rung. Returns whether it must be reconciled for their blocks to raise it.
    pub(super) fn note_delivery(
        &mut self,
        (slot, record): (RecordSlot, &Record),
        receipts: &Receipts,
        cx: &Context<'_>,
    ) -> bool {
        let Some(Ladder { climb, .. }) = self.by_slot.get_mut(&slot) else { return false };
        self.doubts.forget(slot);
        climb.note_receipts(record, receipts, 0, cx);
        let counts_none = climb.progress.counted_height.is_none() && !climb.is_goal_confirmed;
        counts_none && self.climbing.contains(&slot)
    }

    /// Has the builders asked for their tips, if this ladder has yet to have their answers.
    pub(super) fn await_base(&mut self, slot: RecordSlot, cx: &Context<'_>) {
        let Some(ladder) = self.by_slot.get_mut(&slot) else { return };
        ladder.awaited = ladder.climb.awaits(cx).filter(|round| *round > self.answered);
        self.awaiting.extend(ladder.awaited.map(|round| (round, slot)));
    }

    /// The last question to the builders that a ladder waits for.
    pub(super) fn awaited_round(&self) -> Option<Round> {
        self.awaiting.last().map(|(round, _)| *round)
    }

    /// Takes the ladders that have waited for this question, or an earlier one.
    pub(super) fn take_answered(&mut self, round: Round) -> Vec<RecordSlot> {
        self.answered = self.answered.max(round);
        let mut slots = Vec::new();
        while self.awaiting.first().is_some_and(|(awaited, _)| *awaited <= round) {
            slots.extend(self.awaiting.pop_first().map(|(_, slot)| slot));
        }
        slots
    }

    /// Notes the height that deadlines are compared with, and returns whether it has changed.
    pub(super) fn set_height(&mut self, height: u32) -> bool {
        let pressing_height = height.saturating_add(BLOCKS_ON_TOP);
        std::mem::replace(&mut self.pressing_height, pressing_height) != pressing_height
    }

    pub(super) fn urgency(&self, slot: RecordSlot) -> Urgency {
        match self.by_slot.get(&slot) {
            Some(it) if it.climb.deadline_height <= self.pressing_height => Urgency::Pressing,
            _ => Urgency::Usual,
        }
    }

    /// The open ladders that have a higher rung.
    pub(super) fn climbing(&self) -> impl Iterator<Item = RecordSlot> {
        self.climbing.iter().copied()
    }

    /// The open ladders that must be on their top rungs.
    pub(super) fn pressing(&self) -> impl Iterator<Item = RecordSlot> {
        let near = self.deadlines.iter().take_while(|(height, _)| *height <= self.pressing_height);
        near.map(|(_, slot)| *slot)
    }

    pub(super) fn nearest_deadline(&self) -> Option<u32> {
        self.deadlines.first().map(|(height, _)| *height)
    }

    /// Takes the ladders whose alarms the prices set off, which are at the two ends of the order, and those
    /// that may have nobody left to wait for.
    pub(super) fn check_market(&mut self, cx: &Context<'_>) -> Vec<RecordSlot> {
        self.next_check_at = cx.clock.now + MARKET_CHECK;
        // What makes the next block and what is saved under the floor can differ either way.
        let price = awaited::safe_price(cx);
        // A builder's pool may have less room than its block.
        let rises = Alarm::RisesTo(
            if cx.is_builder { price.higher(cx.pool.floor()) } else { price }.into(),
        );
        let falls = Alarm::FallsTo(cx.rung_price().into());
        let mut slots = Vec::new();
        if std::mem::take(&mut self.has_closed_one) {
            slots.extend(&self.behind);
        }
        while self.alarms.first().is_some_and(|(alarm, _)| *alarm <= rises) {
            slots.extend(self.alarms.pop_first().map(|(_, slot)| slot));
        }
        while self.alarms.last().is_some_and(|(alarm, _)| *alarm >= falls) {
            slots.extend(self.alarms.pop_last().map(|(_, slot)| slot));
        }
        slots
    }

    /// When [`check_market`](Self::check_market) is next wanted.
    pub(super) fn poll_timeout(&self) -> Moment {
        if self.alarms.is_empty() && !self.has_closed_one {
            Moment::NEVER
        } else {
            self.next_check_at
        }
    }
}
