//! What a pool keeps of a change of tip: before the switch, and after it.

use std::collections::VecDeque;

use ferro_chain::CheckedTxs;
use ferro_linearize::FeeRate;

use super::BlockTxs;
use super::returning::Undone;
use crate::RemoveCause;
use crate::graph::{Successor, TxKey, TxSlot, TxSlotSet};
use crate::lookup::PurgeCursor;

pub(crate) struct Plan {
    pub(super) is_reorganization: bool,
    /// Whether every pooled transaction must be checked, because the new blocks will not be read.
    pub(super) lacks_blocks: bool,
    pub(super) unix_s: u64,
    /// What has yet to be read: the new blocks, the undone transactions, and the pool's stripes.
    pub(super) connected: VecDeque<BlockTxs>,
    pub(super) position: usize,
    /// Where the transactions of the first of those blocks probably are.
    pub(super) listed: CheckedTxs,
    pub(super) undone: std::vec::IntoIter<Undone>,
    pub(super) next_stripe: usize,
    /// What leaves for a reason of its own.
    pub(super) departures: Departures,
    /// What leaves only because of its group: descendants of the above, and what overfills a cluster.
    pub(super) group_fates: Departures,
    /// What has yet to be checked against the new chain.
    pub(super) unchecked: TxSlotSet,
    /// Parents first. Those from `next_returning` on have yet to be planned.
    pub(super) returning: Vec<TxSlot>,
    pub(super) next_returning: usize,
    /// What leaves and has relatives. Relatives mostly lie together, so these are taken in order of slot.
    pub(super) leaving_clusters: TxSlotSet,
    /// A member of each pooled cluster that may need a plan.
    pub(super) to_plan: VecDeque<TxSlot>,
    /// What has changed since the start, or is joined to that. It may change again, so it is last.
    pub(super) to_replan: TxSlotSet,
    pub(super) late_slices: u32,
    pub(super) budget_ops: u64,
    pub(super) successor: Successor,
}

/// Why transactions leave. Each has one cause, the first that it was given.
#[derive(Default)]
pub(super) struct Departures {
    pub(super) confirmed: TxSlotSet,
    pub(super) conflicted: TxSlotSet,
    pub(super) invalidated: TxSlotSet,
}

#[derive(Default)]
pub(crate) struct Leftovers {
    /// What is hidden and has yet to be freed.
    pub(super) departures: Departures,
    /// Present while the confirmed transactions are being purged from the lookup tables.
    pub(super) purge: Option<PurgeCursor>,
    pub(super) is_swept: bool,
    /// What has returned, parents first, and those of them that the log has yet to show.
    pub(super) returned: std::vec::IntoIter<TxSlot>,
    pub(super) unlogged: TxSlotSet,
    /// By how much the pool is over its cap. Until that is evicted, verdicts do not count it.
    pub surplus_vbytes: u64,
    /// A member of each cluster that was not optimal at the switch.
    pub(super) unfinished: Vec<TxKey>,
    /// Whether the surplus is what an old branch gave back.
    pub(super) is_reorganization: bool,
    /// The most that evicting it may lift the floor to, once that is known.
    pub(super) highest_floor: Option<Option<FeeRate>>,
}

impl Departures {
    pub fn of(&self, slot: TxSlot) -> Option<RemoveCause> {
        if self.confirmed.contains(slot) {
            Some(RemoveCause::Confirmed)
        } else if self.conflicted.contains(slot) {
            Some(RemoveCause::Conflicted)
        } else {
            self.invalidated.contains(slot).then_some(RemoveCause::Invalidated)
        }
    }

    pub fn insert(&mut self, slot: TxSlot, cause: RemoveCause) {
        match cause {
            _ if self.of(slot).is_some() => false,
            RemoveCause::Confirmed => self.confirmed.insert(slot),
            RemoveCause::Conflicted => self.conflicted.insert(slot),
            _ => self.invalidated.insert(slot),
        };
    }

    pub fn remove(&mut self, slot: TxSlot) {
        _ = self.confirmed.remove(slot)
            || self.conflicted.remove(slot)
            || self.invalidated.remove(slot);
    }

    pub fn union(&self, other: &Self) -> Self {
        Self {
            confirmed: TxSlotSet::union([&self.confirmed, &other.confirmed]),
            conflicted: TxSlotSet::union([&self.conflicted, &other.conflicted]),
            invalidated: TxSlotSet::union([&self.invalidated, &other.invalidated]),
        }
    }

    pub fn has_unconfirmed(&self) -> bool {
        !self.conflicted.is_empty() || !self.invalidated.is_empty()
    }
}
