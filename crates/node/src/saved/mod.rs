//! Saved packages: what a local client was told would not be lost.
//!
//! The rule is one sentence: **every open record that the pool would accept is in it, and every ladder
//! is on the rung that the specification names.** The [`keeper`] makes that true of one record, from
//! scratch, each time it looks at it. All the rest is about looking soon enough and seldom enough.
//!
//! Each part uses only those listed before it.
//!
//! | Part | What it owns or does |
//! |---|---|
//! | [`record`], [`fate`], [`supersede`], [`ancestors`], [`offer`] | What a record is, and the rules. No state. |
//! | [`disk`] | The format, and the writes that nobody waits for. |
//! | [`catalog`], [`cache`] | A small entry for every record; the transactions of the pooled and the best. |
//! | [`records`] | Those three, in step. |
//! | [`ladder`] | Where each ladder stands, and which rung it should show. |
//! | [`agenda`], [`follower`], [`patrol`] | Who is due for a look: by blockers, by blocks, and in turn. |
//! | [`checks`] | Who waits for signatures to be verified. |
//! | [`keeper`] | One look at one record. |
//! | [`wakeups`], [`loader`], [`status`], [`listing`] | News from the rest of the node, a start, and reads. |
//! | [`calls`] | Submitting, abandoning and importing. |
//!
//! Only a start and a listing walk over all the records, because a watchtower has a million of them.

mod agenda;
mod ancestors;
mod cache;
mod calls;
mod catalog;
mod checks;
mod context;
mod disk;
mod event;
mod fate;
mod follower;
mod keeper;
mod ladder;
mod listing;
mod loader;
mod offer;
mod patrol;
mod record;
mod records;
mod settings;
mod status;
mod supersede;
#[cfg(test)]
mod tests;
mod transfer;
mod wakeups;

use std::collections::VecDeque;
use std::sync::Arc;

use ferro_chain::{ChainView, Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_pool::blockers::Subject;
use ferro_pool::{Change, Pool, SignatureCheck};
use ferro_relay::Moment;
use ferro_relay::courier::{News, ParcelId, Receipts};

use crate::{CallId, Output, StorageError, WriteId};
use agenda::Agenda;
pub(crate) use cache::Effect;
use calls::Calls;
pub(crate) use calls::request::Request;
pub use calls::request::{
    AbandonError, ImportOutcome, LadderSubmission, LadderVerdict, Submission,
};
pub use catalog::SavedStats;
use catalog::{Slot, State};
use checks::{Checks, Owner};
pub(crate) use context::Context;
pub use disk::{MemorySaved, SavedReader};
pub use event::{Ending, Event, EventKind};
use follower::BlockContents;
use keeper::Keeper;
use ladder::choice::safe_price;
pub use ladder::vetting::BadLadder;
pub use listing::{Digests, LadderPosition, Listed, Listing, Query};
pub use loader::LoadError;
use patrol::Patrol;
pub use record::{PackageId, RecordKind, Stamp};
use records::Records;
pub use settings::SavedSettings;
pub use status::{Builders, PackageState, PackageStatus};
pub use transfer::{Export, Import};

/// The work of one turn, after which other inputs get theirs: under a millisecond, and at most 64
/// reads of the disk. The unit is a look that only asks the chain.
const WORK_PER_SLICE: usize = 256;
const READ_WORK: usize = 3;
const OFFER_WORK: usize = 3;

/// Every saved package of one node.
pub(crate) struct Saved {
    keeper: Keeper,
    calls: Calls,
    patrol: Patrol,
    missed_wakeups: u64,
    /// Whether the last read of a record in the background failed.
    is_read_failing: bool,
}

impl Saved {
    /// Takes the records that the disk holds.
    pub(crate) fn load(
        settings: &SavedSettings,
        reader: Arc<dyn SavedReader>,
        chain: &dyn ChainView,
        seed: u64,
    ) -> Result<Self, LoadError> {
        let mut keeper = Keeper {
            records: Records::new(reader, settings.keep_blocks, seed),
            ladders: Default::default(),
            agenda: Agenda::new(seed),
            follower: Default::default(),
            events: Default::default(),
            checks: Checks::new(Owner::Keeper),
            restores: settings.restore,
        };
        let calls = Calls::new(loader::load(&mut keeper, chain)?, settings.quota_bytes, seed);
        let patrol = Patrol::new(if settings.restore { settings.rechecks_per_s } else { 0 });
        Ok(Self { keeper, calls, patrol, missed_wakeups: 0, is_read_failing: false })
    }

    /// Takes a call. Without a `stamp` it is later than all before it.
    pub(crate) fn handle_request(
        &mut self,
        id: CallId,
        request: Request,
        stamp: Option<Stamp>,
        cx: &mut Context<'_>,
    ) {
        self.calls.handle_request(id, request, stamp, &mut self.keeper, cx);
    }

    pub(crate) fn handle_written(
        &mut self,
        id: WriteId,
        result: Result<(), StorageError>,
        cx: &mut Context<'_>,
    ) {
        if self.keeper.records.store.handle_written(id, &result, cx.clock) {
            self.calls.handle_written(id, result, &mut self.keeper, cx);
        }
    }

    pub(crate) fn handle_pool_change(&mut self, change: &Change, pool: &Pool, now: Moment) {
        if !self.keeper.records.catalog.is_empty() {
            wakeups::pool_changed(&mut self.keeper, change, pool, now);
        }
    }

    /// Follows the chain to the tip of `cx`. Both lists are lowest block first.
    pub(crate) fn handle_tip_change(
        &mut self,
        undone: Vec<Arc<dyn BlockContents>>,
        connected: Vec<Arc<dyn BlockContents>>,
        cx: &Context<'_>,
    ) {
        if !self.keeper.records.catalog.is_empty() {
            wakeups::tip_changed(&mut self.keeper, undone, connected, cx);
        }
    }

    /// Takes the courier's news of a package, with all that the builders now say about it.
    pub(crate) fn handle_news(
        &mut self,
        news: News,
        receipts: &Receipts,
        builder_count: usize,
        cx: &Context<'_>,
    ) {
        wakeups::builders_answered(&mut self.keeper, news, receipts, builder_count, cx);
    }

    /// Does one slice of the work that is due. A node that is behind the chain offers and ends nothing:
    /// it would broadcast what has confirmed, and act on the word of a stale tip.
    pub(crate) fn handle_timeout(&mut self, cx: &mut Context<'_>) {
        let now = cx.clock.now;
        self.calls.handle_timeout(&mut self.keeper, now);
        self.keeper.records.store.start_chores(now);
        self.read_blocks(cx);
        if !cx.is_ready {
            return;
        }
        let keeper = &mut self.keeper;
        if keeper.ladders.poll_timeout() <= now {
            keeper.agenda.make_all_due(keeper.ladders.check_market(safe_price(cx).into(), now));
        }
        keeper.agenda.begin_slice(&keeper.records.catalog, now);
        let mut work = 0;
        while work < WORK_PER_SLICE
            && let Some(slot) = self.keeper.agenda.next(cx.pool, now)
        {
            work += self.look(slot, cx);
        }
        let keeper = &mut self.keeper;
        if !keeper.follower.is_reading() && !keeper.agenda.has_due() {
            if !std::mem::take(&mut keeper.follower).is_idle() {
                wakeups::tip_followed(keeper, cx);
            }
            work += self.bury(WORK_PER_SLICE.saturating_sub(work), cx);
        }
        if work == 0 {
            self.patrol(cx);
        }
    }

    pub(crate) fn poll_timeout(&self, is_ready: bool, tip_height: u32) -> Moment {
        let Keeper { records, ladders, agenda, follower, .. } = &self.keeper;
        let writes_at = self.calls.poll_timeout().min(records.store.poll_timeout());
        if follower.is_reading() {
            Moment::START
        } else if !is_ready {
            writes_at
        } else if !follower.is_idle() || records.catalog.has_buried(tip_height) {
            Moment::START
        } else {
            let may_miss = records.catalog.stats().waiting > 0 || self.nearest_deadline().is_some();
            let looks_at = agenda.poll_timeout().min(ladders.poll_timeout());
            writes_at.min(looks_at).min(self.patrol.poll_timeout(may_miss))
        }
    }

    /// Adds its writes, events and replies to `outputs`. Call it once the pool's changes are told.
    pub(crate) fn drain_outputs(&mut self, outputs: &mut VecDeque<Output>) {
        let store = &mut self.keeper.records.store;
        outputs.extend(std::iter::from_fn(|| store.poll_write()).map(Output::Write));
        outputs.extend(self.keeper.events.drain().map(Output::Event));
        let replies = std::iter::from_fn(|| self.calls.poll_reply());
        outputs.extend(replies.map(|(id, reply)| Output::Reply(id, reply)));
    }

    pub(crate) fn poll_effect(&mut self) -> Option<Effect> {
        self.keeper.records.cache.poll_effect()
    }

    /// The next signatures to verify. The token must come back to [`handle_verified`](Self::handle_verified).
    pub(crate) fn poll_check(&mut self) -> Option<(u64, SignatureCheck)> {
        self.calls.poll_check().or_else(|| self.keeper.checks.poll())
    }

    /// Whether `txs` spend from a lone transaction that is still being verified.
    pub(crate) fn is_verifying_parent_of(&self, txs: &[Tx]) -> bool {
        self.calls.is_verifying_parent_of(txs)
    }

    /// The pool has been told what a check found.
    pub(crate) fn handle_verified(&mut self, token: u64, cx: &mut Context<'_>) {
        self.calls.handle_verified(token, &mut self.keeper, cx);
        let slot = self.keeper.checks.finish(token);
        if let Some(slot) = slot.filter(|slot| self.keeper.records.catalog.get(*slot).is_some()) {
            self.look(slot, cx);
        }
    }

    /// Judges a package as a submission would be, changes nothing, and replies.
    pub(crate) fn handle_test(
        &mut self,
        id: CallId,
        txs: Vec<Tx>,
        max_feerate: Option<FeeRate>,
        cx: &mut Context<'_>,
    ) {
        self.calls.handle_test(id, txs, max_feerate, &self.keeper, cx);
    }

    /// The status of the latest package that holds `txid`, and its name in the courier's hands.
    pub(crate) fn status(
        &mut self,
        txid: Txid,
        cx: &mut Context<'_>,
    ) -> Result<Option<(PackageStatus, Option<ParcelId>)>, StorageError> {
        status::status(&mut self.keeper, txid, cx)
    }

    /// The packages and ladders among the `count` best pooled records.
    pub(crate) fn best_packages(&self, count: usize) -> Vec<Arc<[Tx]>> {
        let best = self.keeper.records.cache.best_pooled().take(count);
        best.filter(|it| it.record.kind().is_by_courier()).map(|it| it.txs.clone()).collect()
    }

    /// Whether an open record may have this transaction, as a member or an ancestor.
    pub(crate) fn holds(&self, txid: &Txid) -> bool {
        self.keeper.records.catalog.find(Subject::Tx(*txid)).any(|(_, entry)| entry.is_open())
    }

    /// A saved transaction that only the floor or the cap keeps out of the pool.
    pub(crate) fn tx_kept_out(
        &self,
        txid: Txid,
        pool: &Pool,
        chain: &dyn ChainView,
    ) -> Result<Option<Tx>, StorageError> {
        Ok(status::kept_out(&self.keeper, txid, pool, chain)?.into_iter().next())
    }

    pub(crate) fn list(
        &self,
        listing: &mut Listing,
        chain: &dyn ChainView,
    ) -> Result<bool, StorageError> {
        listing.advance(&self.keeper, chain)
    }

    pub(crate) fn digest(&self, digests: &mut Digests) -> bool {
        digests.advance(&self.keeper.records.catalog)
    }

    pub(crate) fn stats(&self) -> SavedStats {
        SavedStats { missed_wakeups: self.missed_wakeups, ..self.keeper.records.catalog.stats() }
    }

    pub(crate) fn failed_unix_s(&self) -> Option<u32> {
        self.keeper.records.store.failed_unix_s()
    }

    pub(crate) fn nearest_deadline(&self) -> Option<u32> {
        self.keeper.ladders.nearest_deadline()
    }

    /// The lowest block whose undoing could revive a record, leaving confirmed payments aside.
    pub(crate) fn lowest_revivable_height(&self, tip_height: u32) -> Option<u32> {
        self.keeper.records.catalog.lowest_revivable_height(tip_height)
    }

    fn read_blocks(&mut self, cx: &Context<'_>) {
        let (keeper, mut woken) = (&mut self.keeper, Vec::new());
        keeper.follower.read_slice(&keeper.records.catalog, |slot| woken.push(slot));
        woken.dedup();
        for slot in woken {
            keeper.agenda.make_due(keeper.records.catalog.rank(slot));
            // Its look is far off, and by then the height of a conflict would be forgotten.
            if !cx.is_ready {
                _ = keeper.records.get(slot).and_then(|record| keeper.judge(slot, record, cx));
            }
        }
    }

    /// Gives a record a look, and returns the work that took.
    fn look(&mut self, slot: Slot, cx: &mut Context<'_>) -> usize {
        let keeper = &mut self.keeper;
        let read_work = if keeper.records.cache.get(slot).is_some() { 0 } else { READ_WORK };
        let record = keeper.records.get(slot);
        let was_failing = std::mem::replace(&mut self.is_read_failing, record.is_err());
        match record {
            Ok(record) => keeper.look(slot, record, false, cx),
            Err(error) => {
                if !was_failing {
                    tracing::error!(%error, "a saved package cannot be read; will try again");
                }
                keeper.agenda.remove(keeper.records.catalog.rank(slot));
                keeper.agenda.defer(slot, cx.clock.now);
            }
        }
        let was_offered = keeper.records.catalog.get(slot).is_some_and(|entry| entry.is_open());
        let rungs = keeper.ladders.get(slot).map_or(1, |climb| climb.rung_count());
        read_work + rungs * (1 + if was_offered { OFFER_WORK } else { 0 })
    }

    /// Ends records that have been settled for long enough, and returns the work that took. Every
    /// record must have had its look since the last block, so the chain need not be asked again.
    fn bury(&mut self, max_work: usize, cx: &Context<'_>) -> usize {
        let (keeper, mut work) = (&mut self.keeper, 0);
        while work < max_work
            && let Some(slot) = keeper.records.catalog.next_buried(cx.tip_height())
        {
            work += 1 + READ_WORK;
            if keeper.records.catalog.is_buried(slot, cx.tip_height()) {
                keeper.end(slot, keeper.records.get(slot).ok().as_deref(), Ending::Buried);
            }
        }
        work
    }

    /// Looks at records that nothing has woken, until one of them changes the pool.
    fn patrol(&mut self, cx: &mut Context<'_>) {
        let mut work = 0;
        while work < WORK_PER_SLICE
            && let Some(slot) = self.patrol.next(&self.keeper.records.catalog, cx.clock.now)
        {
            let Some(entry) = self.keeper.records.catalog.get(slot) else { continue };
            let is_forgotten =
                entry.state == State::Waiting && !self.keeper.agenda.may_come_to(slot);
            let changes = cx.pool.totals().stats.changes;
            work += self.look(slot, cx);
            if self.keeper.records.catalog.get(slot).is_some() {
                self.keeper.records.catalog.update(slot, |entry| entry.vain_wakings = 0);
            }
            if cx.pool.totals().stats.changes != changes {
                self.missed_wakeups += u64::from(is_forgotten);
                break;
            }
        }
    }
}
