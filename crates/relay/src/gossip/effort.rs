//! How much of a relay's time pool sync may take. `journal/sparing-sync.md` has the reasons.
//!
//! A relay that has a feed learns of all that is new from that and from the audits, and nearly every pass finds nothing.
//! One that is short of time causes passes by what it drops. So both *spare* themselves: what they spend on asking and on
//! answering is bounded, unless it brings somebody a package. Effort is counted in chunks named, of about 20 ns each on a crowded host.

use std::time::Duration;

use ferro_wire::Moment;

use super::neighbour::Neighbour;
use crate::Budget;

/// Each second, for asking the peers that we chose, and strangers. Free identities thus take nothing from the first.
/// With those for answering, that is 0.003 of a core.
const ASKING: [u64; 2] = [50_000, 20_000];
/// The same for answering. Those who chose us are strangers here.
const ANSWERING: [u64; 2] = [25_000, 55_000];
/// What each can save up, and how much of that is kept for what is urgent. That is two passes through a full pool.
const SAVED: (u64, u64) = (1_500_000, 1_000_000);
/// A page that has waited this long is urgent, so no peer can keep the others waiting for ever.
pub(super) const URGENT_AFTER: Duration = Duration::from_secs(8);
/// What an offer costs the node that lists it, and the one that looks it up.
pub(super) const LISTING: u64 = 16;
pub(super) const LOOKING_UP: u64 = 8;
/// What a package earns back. Between pools that differ much, a page has ten needless offers for each.
const FIND: u64 = 256;
/// A relay goes on sparing itself for this long without an upstream. It has nearly always found another by then.
const UNFED_FOR: Duration = Duration::from_secs(10);

pub(super) struct Effort {
    pub(super) asking: Allowance,
    pub(super) answering: Allowance,
    fed_until: Moment,
}

/// One side of pool sync.
pub(super) struct Allowance {
    is_sparing: bool,
    budgets: [Budget; 2],
}

/// How a relay is doing.
#[derive(Clone, Copy)]
pub(super) struct Condition {
    pub(super) has_upstream: bool,
    pub(super) is_behind: bool,
    pub(super) is_besieged: bool,
}

impl Effort {
    pub(super) fn new(now: Moment) -> Self {
        let allowance = |rates: [u64; 2]| Allowance {
            is_sparing: false,
            budgets: rates.map(|rate| Budget::new(rate, SAVED.0, now)),
        };
        Self { asking: allowance(ASKING), answering: allowance(ANSWERING), fed_until: now }
    }

    /// Decides whether the node spares itself. A builder does so only while it sheds for lack of time.
    pub(super) fn review(&mut self, condition: Condition, now: Moment) {
        if condition.has_upstream {
            self.fed_until = now + UNFED_FOR;
        }
        let is_sparing = condition.is_behind || now < self.fed_until && !condition.is_besieged;
        (self.asking.is_sparing, self.answering.is_sparing) = (is_sparing, is_sparing);
    }
}

impl Allowance {
    pub(super) fn is_sparing(&self) -> bool {
        self.is_sparing
    }

    /// Whether a page may be begun with this peer.
    pub(super) fn allows(&self, peer: &Neighbour, is_urgent: bool, now: Moment) -> bool {
        let kept = if is_urgent { 0 } else { SAVED.1 };
        !self.is_sparing || self.budgets[usize::from(peer.is_stranger())].left(now) > kept
    }

    pub(super) fn spend(&mut self, peer: &Neighbour, effort: u64, now: Moment) {
        if self.is_sparing {
            self.budgets[usize::from(peer.is_stranger())].spend(effort, now);
        }
    }

    /// So many packages from the pages have been wanted.
    pub(super) fn earn(&mut self, peer: &Neighbour, finds: u64) {
        self.budgets[usize::from(peer.is_stranger())].refund(finds * FIND);
    }
}
