//! What the reconciliations of a group's member want from the log.
//!
//! A lone node climbs a ladder, or ends a buried record, in the reconciliation that finds it due. A member only asks,
//! and the change comes back to every member as an entry.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::{Tx, Txid};

use super::catalog::Entry;
use super::context::Context;
use super::disk::format::Serial;
use super::restraint::Withheld;

/// A reorganization can give every record ancestors at once. Each member finds those by itself too.
const MAX_ANCESTOR_BYTES: usize = 16 << 20;

/// A lone node has none.
#[derive(Debug, Default)]
pub(super) struct LogRequests {
    /// The rung that each of these ladders should show.
    pub(super) climbs: BTreeMap<Serial, u8>,
    /// The buried records. Every member keeps the list, since it may be the next leader.
    pub(super) buried: BTreeSet<Serial>,
    /// The records that this leader's uncommitted entries end or repeat. They are not reconciled meanwhile.
    pub(super) changing: BTreeSet<Serial>,
    pub(super) withheld: Withheld,
    /// Those that a reorganization has undone. A member that was away never sees their blocks.
    ancestors: BTreeMap<Txid, Tx>,
    ancestor_bytes: usize,
}

impl LogRequests {
    /// The rung that a member may show when it would like `wanted`, and has shown or seen `known`. It asks
    /// for the rest.
    pub(super) fn permit(
        &mut self,
        entry: &Entry,
        (wanted, known): (usize, usize),
        cx: &Context<'_>,
    ) -> usize {
        let highest = known.max(entry.logged_rung.into());
        // The ending of a ladder from before the group may be at a member that has yet to hand it in.
        let can_ask = cx.log.as_ref().is_some_and(|log| {
            log.leader().is_some() && log.is_caught_up() && (entry.is_of_group || log.is_complete())
        });
        if wanted > highest && can_ask && entry.serial.is_logged() {
            self.climbs.insert(entry.serial, wanted as u8);
        }
        wanted.min(highest)
    }

    pub(super) fn share(&mut self, ancestors: &[Tx]) {
        for tx in ancestors {
            if self.ancestor_bytes < MAX_ANCESTOR_BYTES
                && self.ancestors.insert(tx.txid(), tx.clone()).is_none()
            {
                self.ancestor_bytes += tx.bytes().len();
            }
        }
    }

    /// Takes ancestors until they make `bytes`.
    pub(super) fn take_ancestors(&mut self, bytes: usize) -> Vec<Tx> {
        let (left, mut taken) = (self.ancestor_bytes.saturating_sub(bytes), Vec::new());
        while self.ancestor_bytes > left
            && let Some((_, tx)) = self.ancestors.pop_first()
        {
            self.ancestor_bytes -= tx.bytes().len();
            taken.push(tx);
        }
        taken
    }

    /// Whether there is something to tell the leader.
    pub(super) fn has_requests(&self) -> bool {
        !self.climbs.is_empty() || !self.ancestors.is_empty()
    }
}
