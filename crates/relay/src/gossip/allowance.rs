//! Rates for each peer, which no number of free identities can multiply or use up.

use std::collections::BTreeMap;

use ferro_wire::{LinkId, Moment};

use super::neighbour::Neighbour;
use crate::Budget;

/// Each is in bytes a second, and at once.
pub(super) struct Rates {
    /// For each peer that we chose, and each builder.
    pub(super) chosen: (u64, u64),
    /// For each stranger. No other can take that away.
    pub(super) stranger: (u64, u64),
    /// For all strangers together on top of that, first come, first served.
    pub(super) shared: (u64, u64),
    /// What a new stranger starts with.
    pub(super) welcome_bytes: u64,
}

pub(super) struct Allowances {
    rates: Rates,
    own: BTreeMap<LinkId, Budget>,
    shared: Budget,
}

impl Allowances {
    pub(super) fn new(rates: Rates, now: Moment) -> Self {
        Self {
            own: BTreeMap::new(),
            shared: Budget::new(rates.shared.0, rates.shared.1, now),
            rates,
        }
    }

    pub(super) fn add_peer(&mut self, neighbour: &Neighbour, now: Moment) {
        let Rates { chosen, stranger, welcome_bytes, .. } = self.rates;
        let (rate, burst) = if neighbour.is_stranger() { stranger } else { chosen };
        let mut budget = Budget::new(rate, burst, now);
        budget.spend(if neighbour.is_stranger() { burst - welcome_bytes } else { 0 }, now);
        self.own.insert(neighbour.peer.link, budget);
    }

    pub(super) fn remove_peer(&mut self, link: LinkId) {
        self.own.remove(&link);
    }

    /// The budget that a peer draws on: the shared one while it has `bytes`, and otherwise its own.
    pub(super) fn budget(&mut self, neighbour: &Neighbour, bytes: u64, now: Moment) -> &mut Budget {
        if neighbour.is_stranger() && self.shared.left(now) >= bytes {
            return &mut self.shared;
        }
        self.own.get_mut(&neighbour.peer.link).expect("every neighbour has been added")
    }
}
