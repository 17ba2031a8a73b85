//! What the rest of the node asks of the [`Watcher`](super::watch::Watcher), which shares the packages' store.

use ferro_chain::{Chain, Tx, Txid};
use ferro_pool::Pool;
use ferro_wire::Moment;

use super::catalog::Entry;
use super::watch::{
    Armed, ArmedPage, ArmedQuery, KEYS, Parents, ScanContext, SearchOutcome, SpendCursor,
    SpendPage, WatchChange, WatchStats,
};
use super::{Builders, LocalStatus, PackageState, PackageStatus, Saved, Sequence};
use crate::{CallId, Context, Routing, SearchJob, StorageError, Submitter, Timestamp};

impl Saved {
    /// Has the scan for spends begin. Call it once, after a start.
    pub fn start_watching(&mut self, chain: &Chain) {
        self.watcher.start(self.highest_index(), &mut self.reconciler.records.store, chain);
    }

    /// Takes a call that watches, arms or ceases to.
    pub fn handle_watch(&mut self, id: CallId, change: WatchChange, routing: Option<Routing>) {
        self.reconciler.records.store.stamps.follow_import(change.highest_stamp());
        let (owner, allowance) = change.caller;
        self.reconciler.records.catalog.usages.note_allowance(owner, allowance);
        self.watcher.handle_call(id, change, routing);
    }

    /// Takes a call that arms. Its record does not await a saved parent that only the fee keeps out.
    pub fn handle_arming(
        &mut self,
        id: CallId,
        mut armed: Armed,
        Sequence { routing, batch, memo, submitter, allowance, .. }: Sequence,
        cx: &Context<'_>,
    ) {
        // A parent that has only passed for missing would date its deadline.
        if cx.chain.has_damaged_coins() {
            armed.awaited.clear();
        }
        let is_own = |entry: &Entry| entry.is_open() && entry.submitter == submitter;
        armed
            .leave_out_parents(|txid| self.reconciler.records.named(txid, is_own).next().is_some());
        // One whose record cannot be read is missing for now.
        if let Ok(parents) = Parents::among(armed.awaited.clone(), &self.reconciler, cx) {
            armed.awaited = parents.missing;
        }
        self.watcher.lend_awaited(&mut armed, submitter, &self.reconciler.records.store);
        armed.annotate(memo.as_deref().cloned().unwrap_or_default());
        let mut change = WatchChange::arm(armed).made_by(submitter, allowance);
        change.batch = batch;
        self.handle_watch(id, change, routing);
    }

    /// Takes the operator's word that no other store has these slots, and if it `releases`, that each held close is the
    /// latest state. The reply comes once that is durable, and so is any doubt which rests on the mark `incomplete`.
    pub fn vouch(&mut self, id: CallId, releases: bool, now: Moment) {
        self.watcher.vouch(id, releases, now);
    }

    /// Takes a block that the disk keeps the tip from, and returns the parents in it that armed records await, or that
    /// fired ladders may count their deadlines from.
    pub fn handle_skimmed(&mut self, txs: &[Tx]) -> Vec<Tx> {
        let mut sighted = self.watcher.handle_skimmed(txs);
        sighted.extend(self.reconciler.parents_of_fired(txs));
        sighted
    }

    /// Takes what a [`SearchJob`] found.
    pub fn handle_searched(&mut self, outcome: SearchOutcome) {
        self.watcher.handle_searched(outcome);
    }

    /// Looks for spends in what is new, and returns a search of older blocks if one is needed.
    pub fn advance_scan(&mut self, cx: &ScanContext<'_>) -> Option<SearchJob> {
        self.watcher.advance_scan(&mut self.reconciler.records.store, cx)
    }

    /// The blocks above this have yet to be searched for spends.
    pub fn scanned_height(&self) -> u32 {
        self.watcher.first_unread_height() - 1
    }

    /// How much is watched and armed.
    pub fn watch_stats(&self) -> WatchStats {
        self.watcher.stats()
    }

    /// Only a start can make the watcher's index fit a disk that has lost some of its keys.
    pub fn is_watchers(key: &u64) -> bool {
        KEYS.contains(key)
    }

    /// A page of the armed records.
    pub fn armed_page(&self, query: ArmedQuery) -> Result<ArmedPage, StorageError> {
        self.watcher.armed_page(query, &self.reconciler.records)
    }

    /// That of the latest armed record that holds `txid`, unless the `ordinary` one is the same package, or a wallet's
    /// later one.
    pub(super) fn later_armed_status(
        &self,
        (txid, viewer): (Txid, Option<Submitter>),
        ordinary: Option<&LocalStatus>,
        cx: &Context<'_>,
    ) -> Result<Option<LocalStatus>, StorageError> {
        let is_a_wallets = || {
            let is_wallets = |entry: &Entry| {
                entry.is_wanted()
                    && entry.submitter.is_named()
                    && entry.submitter.is_shown_to(viewer)
            };
            self.reconciler.records.named(txid, is_wallets).next().is_some()
        };
        let is_later = |(armed, timestamp): &(Armed, Timestamp)| {
            ordinary.is_none_or(|LocalStatus { status, .. }| {
                let is_same = status.txids.len() == armed.shown_txids().len()
                    && status.txids.iter().all(|txid| armed.txids.contains(txid));
                (*timestamp > status.timestamp || !is_a_wallets()) && !is_same
            })
        };
        let armed = self.watcher.armed_with((txid, viewer), &self.reconciler, cx)?;
        Ok(armed.filter(is_later).map(|(armed, timestamp)| {
            let status = PackageStatus {
                state: PackageState::Armed,
                txids: armed.shown_txids().into(),
                timestamp,
                submitter: armed.owner,
                label: armed.memo.label.clone(),
                fee_sat: None,
                deadline_height: None,
                confirmations: 0,
                refusal: None,
                missing: None,
                builders: Builders::default(),
            };
            LocalStatus { status, parcel: None, own_refusal: None, state_key: None }
        }))
    }

    /// A page of the spends that the cursor does not cover. `None` while the scan has yet to look.
    pub fn spends(
        &self,
        query: (Option<SpendCursor>, usize, Option<Submitter>),
        chain: &Chain,
        pool: &Pool,
    ) -> Option<SpendPage> {
        self.watcher.spends(query, &self.reconciler.records.store, chain, pool)
    }
}
