//! The totals that the catalog keeps of each account's records.

use std::collections::BTreeMap;

use super::entry::{Entry, State};
use crate::{Submitter, Usage};

#[derive(Debug, Default)]
pub(crate) struct Usages {
    by_owner: BTreeMap<Submitter, Usage>,
    /// What each slot's record has paid, while it is confirmed.
    paid_sat: Vec<u64>,
}

impl Usages {
    pub fn of(&self, owner: Submitter) -> Usage {
        self.by_owner.get(&owner).copied().unwrap_or_default()
    }

    pub fn owners(&self) -> impl Iterator<Item = Submitter> {
        self.by_owner.keys().copied()
    }

    /// Adds a wallet's record, or takes it away. As for the node's quota, an unjudged one takes no room.
    pub(super) fn count(&mut self, entry: &Entry, sign: i64) {
        let usage = self.by_owner.entry(entry.submitter).or_default();
        let add = |sum: &mut u64, count: u32| *sum = sum.strict_add_signed(sign * i64::from(count));
        if !entry.is_wanted() {
            return add(&mut usage.ended_bytes, entry.disk_bytes);
        }
        add(if entry.is_open() { &mut usage.open } else { &mut usage.settled }, 1);
        if entry.is_open() && entry.state != State::Unjudged {
            let sum = if entry.was_armed { &mut usage.armed_bytes } else { &mut usage.open_bytes };
            add(sum, entry.disk_bytes);
        }
    }

    pub(super) fn set_paid(&mut self, (at, owner): (usize, Submitter), paid_sat: u64) {
        if paid_sat > 0 && self.paid_sat.len() <= at {
            self.paid_sat.resize(at + 1, 0);
        }
        if let Some((own, usage)) = self.paid_sat.get_mut(at).zip(self.by_owner.get_mut(&owner)) {
            // An import may claim any fee.
            let old_sat = std::mem::replace(own, paid_sat);
            usage.fees_sat = usage.fees_sat.wrapping_add(paid_sat).wrapping_sub(old_sat);
        }
    }
}
