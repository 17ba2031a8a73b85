//! Offering records to builders that lack our newest blocks, as they stand without those blocks.

use ferro_chain::{DiskAllowance, Tx, Txid};

use super::ancestors::{find_tx, missing_from};
use super::cache::Shown;
use super::catalog::RecordSlot;
use super::context::Context;
use super::reconciler::Reconciler;
use super::record::RecordKind;
use super::records::Records;
use crate::Saved;

/// Delivery keeps no more for builders on another branch.
const MAX_RECORDS: usize = 16_384;
const RECORDS_PER_SLICE: usize = 64;

/// The records that are yet to be offered, last first.
#[derive(Default)]
pub(super) struct Resending {
    /// The builders have our blocks up to here.
    height: u32,
    /// What `slots` is yet to be filled with. After a start, no record is known to be settled before its reconciliation.
    wanted: Option<Scope>,
    slots: Vec<RecordSlot>,
}

/// Which records the builders may lack.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    /// They are about to undo those blocks, which gives them back all that confirmed there.
    Conflicted,
    All,
}

impl Saved {
    /// The builders are about to undo our blocks above this height, which may revive what those have conflicted.
    pub fn resend_conflicted_above(&mut self, height: u32) {
        self.schedule.resending.want(height, Scope::Conflicted);
    }
}

impl Resending {
    /// Begins again, for builders that have our blocks up to `height`.
    pub(super) fn begin(&mut self, height: u32) {
        self.want(height, Scope::All);
    }

    fn want(&mut self, height: u32, scope: Scope) {
        self.height = if self.is_over() { height } else { height.min(self.height) };
        self.wanted = self.wanted.max(Some(scope));
    }

    /// Takes the rescues that blocks above the height have settled, the best open ones, and then the payments
    /// in those blocks. The newest come first.
    fn gather(&mut self, scope: Scope, Records { catalog, cache, .. }: &Records) {
        if scope == Scope::Conflicted {
            let room = MAX_RECORDS.saturating_sub(self.slots.len());
            return self.slots.extend(catalog.conflicted_above(self.height).take(room));
        }
        let settled = |kind| catalog.settled_above(kind, self.height).rev();
        let by_courier = |slot| catalog.get(slot).map(|entry| entry.kind.is_by_courier());
        let rescues = settled(RecordKind::Package).chain(cache.slots());
        let slots = (rescues.filter(|slot| by_courier(*slot) == Some(true)))
            .chain(settled(RecordKind::Payment).filter(|slot| by_courier(*slot) == Some(false)));
        self.slots = slots.take(MAX_RECORDS).collect();
    }

    pub(super) fn is_over(&self) -> bool {
        self.wanted.is_none() && self.slots.is_empty()
    }

    pub(super) fn run_slice(&mut self, reconciler: &mut Reconciler, cx: &Context<'_>) {
        if let Some(scope) = self.wanted.take_if(|_| !reconciler.work_queue.has_due()) {
            self.gather(scope, &reconciler.records);
        }
        let disk = DiskAllowance::new(cx.chain);
        for _ in 0..RECORDS_PER_SLICE {
            let Some(slot) = self.slots.pop_if(|_| disk.is_left(cx.chain)) else { return };
            if let Some(shown) = self.lacking(slot, reconciler, cx) {
                reconciler.records.cache.offer_once(slot, &shown);
            }
        }
    }

    /// What the builders need of a record, unless delivery is giving them just that.
    fn lacking(
        &self,
        slot: RecordSlot,
        Reconciler { records, ladders, .. }: &Reconciler,
        cx: &Context<'_>,
    ) -> Option<Shown> {
        let entry = records.catalog.get(slot).filter(|entry| entry.is_wanted())?;
        let (record, rung) = (records.get(slot).ok()?, ladders.shown(slot));
        let young = records.read(slot).ok()?.confirmed_ancestors.decode();
        let height_of = |txid: &Txid| cx.chain.confirmed_height(txid);
        let is_lacking = |tx: &Tx| height_of(&tx.txid()).is_none_or(|height| height > self.height);
        let young = missing_from(&record, |txid| find_tx(&young, txid).filter(is_lacking));
        let family = record.ancestors.iter().chain(record.package(rung)).cloned();
        let txs: Vec<Tx> = young.into_iter().chain(family.filter(is_lacking)).collect();
        let is_carried = entry.is_open() && txs.iter().all(|tx| height_of(&tx.txid()).is_none());
        let is_dormant = txs.iter().any(|tx| record.beaten.contains(&tx.txid()));
        (!is_carried && !is_dormant)
            .then(|| Shown::new(record, rung, &txs, cx))
            .filter(|shown| !shown.txs.is_empty())
    }
}
