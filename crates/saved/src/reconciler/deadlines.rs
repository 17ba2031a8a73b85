//! The deadlines of fired ladders, at a node whose chain may be below the block of their parents.

use ferro_chain::{OutPoint, Tx};
use ferro_pool::blockers::Subject;

use super::Reconciler;
use crate::context::Context;
use crate::reached::Reached;
use crate::record::{Record, RecordKind};

/// A fired ladder's deadline, which was last `known` to be this. A chain that is being made again lacks a parent that
/// is older than the builders' tips, and must not bring the deadline forward.
pub(super) fn armed_deadline(record: &Record, known: u32, cx: &Context<'_>) -> Option<u32> {
    let height = record.armed_deadline_height(cx.chain)?;
    let is_behind = Reached::of(cx.chain).tip().height < cx.reached_height();
    Some(if is_behind { height.max(known) } else { height })
}

impl Reconciler {
    /// Those of `txs` that a fired ladder spends from.
    pub(crate) fn parents_of_fired(&self, txs: &[Tx]) -> impl Iterator<Item = Tx> {
        let is_parent = |tx: &&Tx| {
            let coins = (0..tx.output_count() as u32).map(|vout| OutPoint::new(tx.txid(), vout));
            let mut spenders =
                coins.flat_map(|coin| self.records.catalog.find(Subject::Coin(coin)));
            spenders.any(|(_, entry)| entry.was_armed && entry.kind == RecordKind::Ladder)
        };
        txs.iter().filter(|_| self.ladders.count() > 0).filter(is_parent).cloned()
    }
}
