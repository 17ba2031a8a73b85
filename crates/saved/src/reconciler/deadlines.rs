//! The deadlines of fired ladders, which count from blocks that the node may lack.
//!
//! A deadline is compared with the [builders' height](Context::reached_height), so it is worked out for that height
//! too. A parent that the node has not seen in a block counts as unconfirmed there. It may be in a block that is on its
//! way, and one that never comes must not cost the deadline. So a node that waits in vain assumes the worst.
//!
//! Nor is a confirmation sure while the builders are higher, since their branch may be another. That is the rarer
//! case, so that wait also ends when they come to the last block before the deadline.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_chain::{OutPoint, Tx};
use ferro_pool::blockers::Subject;
use ferro_wire::Moment;

use super::Reconciler;
use crate::catalog::RecordSlot;
use crate::context::Context;
use crate::ladder::BLOCKS_ON_TOP;
use crate::reached::Reached;
use crate::record::{Record, RecordKind};

/// How long a ladder waits for a block that would tell whether its top rung is due. That rung has two blocks.
const PATIENCE: Duration = Duration::from_secs(10);
/// Builders that name several heights within this time are switching to a branch, and not making blocks.
const SWITCH: Duration = Duration::from_secs(1);

/// The fired ladders whose deadlines can move with each block, since what they count from is not surely confirmed.
#[derive(Default)]
pub(crate) struct MovingDeadlines(BTreeMap<RecordSlot, Moving>);

#[derive(Clone, Copy)]
struct Moving {
    /// The deadline if the first block that the node lacks has the parent.
    earliest_height: u32,
    /// Since when that has called for the top rung, and the builders' height at that moment.
    pressing_since: Option<(Moment, u32)>,
}

impl MovingDeadlines {
    /// Another record, or another call's terms, have this slot.
    pub(super) fn forget(&mut self, slot: RecordSlot) {
        self.0.remove(&slot);
    }
}

impl Reconciler {
    /// Brings a fired ladder's deadline up to date. Returns whether its top rung waits for a block.
    pub(super) fn update_deadline(
        &mut self,
        slot: RecordSlot,
        record: &Record,
        cx: &Context<'_>,
    ) -> bool {
        let Some(mut climb) = self.ladders.get(slot).filter(|_| record.fuse.is_some()) else {
            return false;
        };
        let (chain, reached_height) = (Reached::of(cx.chain), cx.reached_height());
        let at = |height: u32| record.armed_deadline_height(height, &chain);
        let Some(mut earliest_height) = at(chain.tip().height) else { return false };
        let old = self.moving_deadlines.0.remove(&slot);
        // A chain that is being made again lacks a parent that is older than the builders' tips.
        let lacks_blocks = chain.tip().height < reached_height;
        if lacks_blocks {
            let known = old.map_or(climb.deadline_height, |old| old.earliest_height);
            earliest_height = earliest_height.max(known);
        }
        let since = old.filter(|old| old.earliest_height == earliest_height);
        let since = since.and_then(|old| old.pressing_since);
        let since = since.map(|(at, height)| {
            (at, if cx.clock.now < at + SWITCH { reached_height } else { height })
        });
        let pressing_since = (reached_height.saturating_add(BLOCKS_ON_TOP) >= earliest_height)
            .then(|| since.unwrap_or((cx.clock.now, reached_height)));
        let has_come_to_last_block = pressing_since.is_some_and(|(_, height)| {
            let last = earliest_height.saturating_sub(1);
            height < last && last <= reached_height
        });
        let latest_height = match lacks_blocks && !has_come_to_last_block {
            true => record.deadline_by(|_| reached_height.saturating_add(1)),
            false => at(reached_height),
        };
        let latest_height = latest_height.unwrap_or_default().max(earliest_height);
        // A member that has more blocks knows better, and meets the deadline for the group.
        let is_waiting = latest_height > earliest_height
            && pressing_since.is_some_and(|(since, _)| {
                cx.clock.now < since + PATIENCE
                    || cx.log.as_deref().is_some_and(|log| log.lacks_block())
            });
        if lacks_blocks || at(u32::MAX) > Some(earliest_height) {
            self.moving_deadlines.0.insert(slot, Moving { earliest_height, pressing_since });
        }
        let height = if is_waiting { latest_height } else { earliest_height };
        if std::mem::replace(&mut climb.deadline_height, height) != height {
            self.set_climb(slot, climb, None, cx.chain);
        }
        is_waiting
    }

    /// The tip has changed, and those deadlines with it.
    pub(crate) fn make_moving_deadlines_due(&mut self) {
        let (MovingDeadlines(moving), catalog) =
            (&mut self.moving_deadlines, &self.records.catalog);
        moving.retain(|slot, _| catalog.get(*slot).is_some_and(|entry| entry.is_open()));
        self.work_queue.make_all_due(moving.keys().copied());
    }

    /// Those of `txs` that a fired ladder spends from.
    pub(crate) fn parents_of_fired(&self, txs: &[Tx]) -> impl Iterator<Item = Tx> {
        let is_parent = |tx: &&Tx| {
            let coins = (0..tx.output_count() as u32).map(|vout| OutPoint::new(tx.txid(), vout));
            let mut spenders =
                coins.flat_map(|coin| self.records.catalog.candidates(Subject::Coin(coin)));
            spenders.any(|(_, entry)| entry.was_armed && entry.kind == RecordKind::Ladder)
        };
        txs.iter().filter(|_| self.ladders.count() > 0).filter(is_parent).cloned()
    }
}
