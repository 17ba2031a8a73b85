//! Fee ladders: alternative children of the same parents, of which the network is shown one at a time.
//!
//! [`climb`] keeps the lowest rung that will do, which blocks, builders, the deadline and copies on
//! other nodes only ever raise. [`choice`] picks the rung to show, given that and the pool.

pub(super) mod choice;
pub(super) mod climb;
pub(super) mod vetting;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_relay::Moment;
use ferro_relay::courier::Priority;

use super::catalog::Slot;
use climb::Climb;

/// How often the ladders that could still climb are compared with the price of the next block.
const MARKET_CHECK: Duration = Duration::from_millis(500);

/// Where every ladder stands.
#[derive(Debug, Default)]
pub(super) struct Ladders {
    by_slot: BTreeMap<Slot, Ladder>,
    /// The open ones, by deadline.
    deadlines: BTreeSet<(u32, Slot)>,
    /// Those that stay below their top only because their rung makes the next block, by its feerate.
    outbiddable: BTreeSet<(Priority, Slot)>,
    next_check_at: Moment,
}

#[derive(Debug)]
struct Ladder {
    climb: Climb,
    /// Its place in `outbiddable`, unless a check has taken it out.
    feerate: Option<Priority>,
}

impl Ladders {
    pub(super) fn get(&self, slot: Slot) -> Option<Climb> {
        self.by_slot.get(&slot).map(|ladder| ladder.climb)
    }

    /// The rung that a record shows. That is 0 if it is not a ladder.
    pub(super) fn shown(&self, slot: Slot) -> usize {
        self.get(slot).map_or(0, |climb| climb.shown())
    }

    /// Notes where a ladder stands. `feerate` is that of its rung, if a higher price should wake it.
    pub(super) fn set(
        &mut self,
        slot: Slot,
        climb: Climb,
        is_open: bool,
        feerate: Option<Priority>,
    ) {
        self.remove(slot);
        self.deadlines.extend(is_open.then_some((climb.deadline_height, slot)));
        self.outbiddable.extend(feerate.map(|feerate| (feerate, slot)));
        self.by_slot.insert(slot, Ladder { climb, feerate });
    }

    pub(super) fn remove(&mut self, slot: Slot) {
        let Some(Ladder { climb, feerate }) = self.by_slot.remove(&slot) else { return };
        self.deadlines.remove(&(climb.deadline_height, slot));
        feerate.map(|feerate| self.outbiddable.remove(&(feerate, slot)));
    }

    pub(super) fn nearest_deadline(&self) -> Option<u32> {
        self.deadlines.first().map(|(height, _)| *height)
    }

    /// Takes the ladders whose rung pays no more than `price`, and so may have been outbid.
    pub(super) fn check_market(&mut self, price: Priority, now: Moment) -> Vec<Slot> {
        self.next_check_at = now + MARKET_CHECK;
        let outbid = self.outbiddable.iter().take_while(|(feerate, _)| *feerate <= price);
        let slots: Vec<Slot> = outbid.map(|(_, slot)| *slot).collect();
        slots.iter().for_each(|_| _ = self.outbiddable.pop_first());
        slots
    }

    /// When [`check_market`](Self::check_market) is next wanted.
    pub(super) fn poll_timeout(&self) -> Moment {
        if self.outbiddable.is_empty() { Moment::NEVER } else { self.next_check_at }
    }
}
