//! Saved packages: what a local client was told would not be lost.
//!
//! The rule is one sentence: **every open record that the pool would accept is in it, and every
//! ladder is on the rung that the specification names.** The `reconciler` makes that true of one
//! record, from scratch, each time it reconciles it. All the rest is about reconciling soon enough and
//! seldom enough.
//!
//! Each part uses only those listed before it.
//!
//! | Part | What it owns or does |
//! |---|---|
//! | `account`, `stamps`, `seen`, `reached`, `memo`, `record`, `cramped`, `wish`, `limits`, `chain_status`, `supersede`, `ancestors`, `remainder`, `offer`, `completeness` | What a record is, and the rules. No state. |
//! | `disk` | The format, and the writes that nobody waits for. |
//! | `index`, `catalog`, `rotation`, `cache` | A small entry for every record, and a way to find it; the transactions of the pooled and the best. |
//! | `shared` | The large undone ancestors, once for all records. |
//! | `records`, `repeats`, `siblings` | Those, in step; which calls repeat them; and who pays for a parent that is kept out. |
//! | `bulky`, `work_queue`, `scanner`, `rechecker` | Who is due to be reconciled: by blockers, by blocks, and in turn. |
//! | `ladder` | Where each ladder stands, and which rung it should show. |
//! | `startup_index` | Who can wait, after a start. |
//! | `log`, `log_requests` | A group's log, and what a member's reconciliations want from it. |
//! | `checks` | Who waits for signatures to be verified. |
//! | `reconciler`, `restraint`, `retirement`, `survivors`, `trimmer` | One reconciliation of one record, and how records end. |
//! | `risk` | Which records would not make the next block, and who is told. |
//! | `wakeups`, `loader`, `status`, `outside`, `listing`, `snapshot` | News from the rest of the node, a start, and reads. |
//! | `held_firings`, `held_queries`, `held_events` | The statuses and events that wait for a firing or a climb to be durable. |
//! | `schedule` | The background work, a slice at a time. |
//! | `calls` | Submitting, abandoning and importing. |
//! | `watch` | Watched outpoints and armed packages. Only the loader and the snapshot use it before this. |
//! | `membership`, `divergence`, `watching` | What a group's log tells its member, and what is asked of the watcher. |
//! | `merge` | At which stamps another store's backup is imported. |
//! | `audit` | Holds all those endings to the ledger's rules. Only tests have it. |
//!
//! Only a start and a listing walk over all the records, because a watchtower has a million of them.

mod account;
mod ancestors;
#[cfg(any(test, feature = "audit"))]
mod audit;
mod bulky;
mod cache;
mod calls;
mod catalog;
mod chain_status;
mod checks;
mod completeness;
mod context;
mod cramped;
mod disk;
mod divergence;
mod ending;
mod event;
mod held_events;
mod held_firings;
mod held_queries;
mod index;
mod ladder;
mod limits;
mod listing;
mod loader;
mod log;
mod log_requests;
mod loss;
mod membership;
mod memo;
mod merge;
mod offer;
mod output;
mod outside;
mod reached;
mod rechecker;
mod reconciler;
mod record;
mod records;
mod remainder;
mod repeats;
mod resending;
mod restraint;
mod retirement;
mod risk;
mod rotation;
mod scanner;
mod schedule;
mod seen;
mod settings;
mod shared;
mod siblings;
mod snapshot;
mod stamps;
mod startup_index;
mod status;
mod storage;
mod supersede;
mod survivors;
#[cfg(test)]
mod tests;
mod transfer;
mod trimmer;
mod wakeups;
mod watch;
mod watching;
mod wish;
mod work_queue;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ferro_chain::{BlockReader, ChainView, Tx, Txid, UndoneTxs};
use ferro_delivery::{News, Receipts, Tally};
use ferro_pool::blockers::Subject;
use ferro_pool::{Change, Pool, SignatureCheck};
use ferro_relay::heartbeats::Round;
use ferro_wire::courier::ParcelId;
use ferro_wire::{Clock, Moment};

pub use account::{Allowance, QuotaFull, Submitter, Usage};
#[cfg(any(test, feature = "audit"))]
pub use audit::{Audit, Disagreement};
pub use cache::Effect;
use calls::Calls;
use calls::anteroom::Anteroom;
pub use calls::request::{
    AbandonError, BatchId, ImportOutcome, LadderSubmission, LadderVerdict, Routing, Submission,
};
pub use calls::request::{FeeCap, Request, Sequence, Test};
pub use catalog::SavedStats;
use checks::{Checks, Owner};
pub use completeness::{Incomplete, Loss, StoreId};
pub use context::Context;
use disk::format::APPLIED_KEY;
pub use disk::{MemorySaved, SavedReader, is_ending};
pub use ending::Ending;
pub use event::{Event, EventKind};
use held_events::HeldEvents;
use held_queries::HeldQuestions;
pub use held_queries::StatusQuery;
pub use ladder::base::HeardHeights;
pub use ladder::goal::Goal;
pub use ladder::vetting::BadLadder;
pub use listing::{LadderPosition, Listed, Listing, Query};
pub use loader::LoadError;
pub use log::Log;
pub use memo::{BadClaim, BadLabel, Claim, Deadline, Label, Memo};
pub use merge::{Contested, History, Knowledge, Merge, MergePlan, Overlap};
pub use output::{CallId, Output, Reply};
use reconciler::{Checked, Reconciler};
pub use record::{PackageId, RecordKind};
use records::Records;
pub use risk::{AtRisk, Hazard, RiskPage, RiskQuery, RiskStats, Rungs, Warning};
pub use scanner::Joined;
use schedule::Schedule;
pub use settings::SavedSettings;
pub use snapshot::Snapshot;
pub use stamps::Timestamp;
pub use startup_index::SALVAGE_MARK;
use startup_index::StartupIndex;
pub use status::LocalStatus;
pub use status::{Builders, PackageState, PackageStatus};
pub use storage::{StorageError, Write, WriteId};
pub use transfer::{Ancestor, Export, Import};
pub use watch::ScanContext;
use watch::Watcher;
pub use watch::{
    Armed, ArmedPage, ArmedQuery, Arming, BlockId, DOUBT_MARK, SearchJob, SearchOutcome, Spend,
    SpendCursor, SpendPage, SpendState, Spender, WatchChange, WatchExport, WatchLimit, WatchStats,
};
use work_queue::WorkQueue;

/// Every saved package of one node.
pub struct Saved {
    reconciler: Reconciler,
    anteroom: Anteroom,
    calls: Calls,
    schedule: Schedule,
    held_queries: HeldQuestions,
    held_events: HeldEvents,
    watcher: Watcher,
}

impl Saved {
    /// Takes the records that the disk holds.
    pub fn load(
        settings: &SavedSettings,
        reader: Arc<dyn SavedReader>,
        chain: &dyn ChainView,
        seed: u64,
    ) -> Result<Self, LoadError> {
        let mut reconciler = Reconciler {
            incomplete: reader.incomplete(),
            records: Records::new(reader, settings, seed),
            ladders: Default::default(),
            moving_deadlines: Default::default(),
            risks: Default::default(),
            work_queue: WorkQueue::new(seed),
            scanner: Default::default(),
            events: Default::default(),
            checks: Checks::new(Owner::Reconciler),
            unplaced: Default::default(),
            stirred: Vec::new(),
            log_requests: Default::default(),
            restores: settings.restore,
        };
        reconciler.ladders.set_height(chain.tip().height);
        let mut watcher = Watcher::new(settings, &reconciler.records.store, seed);
        reconciler.records.next_serial = loader::load(&mut reconciler, &mut watcher, chain)?;
        reconciler.records.store.earlier_serials = reconciler.records.next_serial.0;
        let calls = Calls::new(settings, seed);
        if settings.is_member {
            let store = &mut reconciler.records.store;
            let is_salvaged = StartupIndex::is_salvage_mark(store)?;
            watcher.join_group(store.get(APPLIED_KEY)?.is_none(), store)?;
            let is_new_loss = |mark: Incomplete| mark.is_new(store.reader().position());
            store.join_group(!is_salvaged && !reconciler.incomplete.is_some_and(is_new_loss))?;
            is_salvaged.then(|| store.delete_later(SALVAGE_MARK.0));
        } else {
            loader::leave_group(&mut reconciler, chain)?;
            calls::salvage::end_again(&mut reconciler, chain)?;
        }
        watcher.end_disarmed(&mut reconciler, chain)?;
        let (held_queries, held_events) = Default::default();
        Ok(Self {
            reconciler,
            anteroom: Anteroom::new(seed),
            calls,
            schedule: Schedule::new(settings),
            held_queries,
            held_events,
            watcher,
        })
    }

    /// Takes a call.
    pub fn handle_request(
        &mut self,
        id: CallId,
        request: Request,
        mut sequence: Sequence,
        cx: &mut Context<'_>,
    ) {
        let mut owner = sequence.submitter;
        self.reconciler.records.catalog.usages.note_allowance(owner, sequence.allowance);
        if let Request::Import(import) = &request {
            owner = import.body.record.submitter;
            self.reconciler.records.store.stamps.follow_import(import.body.record.timestamp);
        }
        if !sequence.submitter.is_named() {
            return self.enter_as_stranger(id, request, sequence, cx);
        }
        if let Request::Abandon(txid) = request {
            match self.watcher.begin_abandonment(
                id,
                (txid, owner),
                &self.reconciler.records,
                cx.clock,
            ) {
                Ok(armed) => sequence.armed = armed,
                Err(error) => return self.calls.fail_at_once(id, &request, error),
            }
        }
        if let Some(bumped) = self.watcher.bumped_by(&request, owner, &self.reconciler, cx) {
            sequence.armed = Some(bumped);
        }
        self.calls.handle_request(id, request, sequence, &mut self.reconciler, cx);
    }

    /// Saves an ancestor that the next imports will need.
    pub fn import_ancestor(&mut self, id: CallId, Ancestor(tx): Ancestor, cx: &mut Context<'_>) {
        self.calls.handle_ancestor(id, &tx, &mut self.reconciler, cx);
        wakeups::ancestor_came(&mut self.reconciler, &tx);
    }

    /// An ancestor that an [`Export`] names and does not have.
    pub fn export_ancestor(&self, txid: &Txid) -> Option<Ancestor> {
        self.reconciler.records.shared.get(txid).cloned().map(Ancestor)
    }

    /// Takes the disk's answer to a [`Write`].
    pub fn handle_written(
        &mut self,
        id: WriteId,
        result: Result<(), StorageError>,
        cx: &mut Context<'_>,
    ) {
        let store = &mut self.reconciler.records.store;
        self.held_events.review_soon();
        let is_awaited = store.handle_written(id, &result, cx.clock);
        if self.watcher.awaits(id) {
            self.watcher.handle_written(result, store, cx.chain);
        } else if is_awaited {
            self.calls.handle_written(id, result, &mut self.reconciler, cx);
        }
        _ = self.watcher.end_disarmed(&mut self.reconciler, cx.chain);
    }

    /// Wakes the records and watches that a change of the pool bears on.
    pub fn handle_pool_change(&mut self, change: &Change, pool: &Pool, now: Moment) {
        if let Change::Added { tx, .. } = change {
            self.watcher.handle_pooled(tx);
        }
        if !self.reconciler.records.catalog.is_empty() {
            wakeups::pool_changed(&mut self.reconciler, change, pool, now);
        }
    }

    /// Follows the chain to the tip of `cx`. Both lists are lowest block first.
    pub fn handle_tip_change(
        &mut self,
        undone: Vec<Arc<dyn UndoneTxs>>,
        connected: Vec<Joined>,
        cx: &Context<'_>,
    ) {
        self.reconciler.ladders.set_height(cx.reached_height());
        self.watcher.handle_tip_change(cx.tip_height() - connected.len() as u32, cx.chain);
        // The block scanner must hear if a block that it holds is undone.
        if !self.reconciler.records.catalog.is_empty() || !self.reconciler.scanner.is_idle() {
            wakeups::tip_changed(&mut self.reconciler, undone, connected, cx);
        }
    }

    /// Follows the headers and the heartbeats, while the disk or a lack of blocks holds the tip back.
    pub fn handle_held_back(&mut self, cx: &mut Context<'_>) {
        if let Some(ahead) = cx.chain.ahead() {
            self.watcher.end_locks(&*ahead);
        }
        if self.reconciler.ladders.set_height(cx.reached_height()) {
            self.reconciler.make_pressing_due();
        }
    }

    /// Takes the courier's news of a package, with all that the builders now say about it.
    pub fn handle_news(
        &mut self,
        news: News,
        receipts: &Receipts,
        builder_count: usize,
        cx: &Context<'_>,
    ) {
        wakeups::builders_answered(&mut self.reconciler, news, receipts, builder_count, cx);
    }

    /// Has a ladder heed the builders' answers. Returns whether they were about one that can climb.
    pub fn handle_tally(&mut self, tally: &Tally, builder_count: usize, cx: &Context<'_>) -> bool {
        wakeups::builders_counted(&mut self.reconciler, tally, builder_count, cx)
    }

    /// Treats `parent` as if it had just been refused for its fee, unless it is invalid.
    pub fn remember_parent(&mut self, parent: Tx, submitter: Submitter, cx: &Context<'_>) {
        self.calls.handle_parent(parent, submitter, &self.reconciler, cx);
    }

    /// Hands the courier one slice of the records, at their saved rungs. It judges, climbs and ends nothing.
    pub fn carry_unjudged(&mut self, cx: &mut Context<'_>) {
        if !cx.is_restrained() {
            self.schedule.carry_slice(&mut self.reconciler, cx);
        }
    }

    /// The builders lack our blocks above this height, and may have forgotten what those held.
    pub fn resend_above(&mut self, height: u32) {
        self.schedule.resending.begin(height);
    }

    /// Does one slice of the work that is due.
    pub fn handle_timeout(&mut self, cx: &mut Context<'_>) {
        if cx.log.is_some() {
            self.calls.handle_timeout(&mut self.reconciler, cx);
        }
        self.advance_anteroom(cx);
        self.watcher.handle_timeout(&mut self.calls, &mut self.reconciler, cx);
        self.reconciler.records.store.start_background_writes(cx.clock.now);
        self.schedule.run_slice(&mut self.reconciler, cx);
    }

    /// The node is stopping, so a ladder's rung cannot wait for its turn to be written.
    pub fn handle_stop(&mut self, now: Moment) {
        self.reconciler.records.store.write_all_now(now);
    }

    /// When the next slice of work is due.
    pub fn poll_timeout(&self, is_ready: bool, agreed_height: u32) -> Moment {
        let writes_at =
            self.reconciler.records.store.poll_timeout().min(self.held_queries.poll_timeout());
        let writes_at = writes_at.min(self.held_events.poll_timeout());
        let writes_at = writes_at.min(self.watcher.poll_timeout(is_ready));
        let writes_at = writes_at.min(self.anteroom.poll_timeout());
        writes_at.min(self.calls.poll_timeout(&self.reconciler)).min(self.schedule.poll_timeout(
            &self.reconciler,
            is_ready,
            agreed_height,
        ))
    }

    /// The chain's store has this many steps, or is not worth waiting for.
    pub fn handle_chain_saved(&mut self, steps: u64) {
        self.calls.release_replies(steps);
    }

    /// Adds its writes, events and replies to `outputs`. Call it once the pool's changes are told.
    pub fn drain_outputs<T: From<Output>>(&mut self, outputs: &mut VecDeque<T>, now: Moment) {
        let mut push = |output: Output| outputs.push_back(output.into());
        let ladders = self.reconciler.ladders.count() + self.calls.writing.ladders;
        for record in self.reconciler.records.just_saved.drain(..) {
            self.watcher.handle_saved(&record);
        }
        let events = self.held_events.drain(&mut self.reconciler, now);
        let Records { store, next_serial, .. } = &mut self.reconciler.records;
        std::iter::from_fn(|| store.poll_write((ladders, *next_serial), now))
            .map(Output::Write)
            .for_each(&mut push);
        events.into_iter().map(Output::Event).for_each(&mut push);
        self.watcher.drain_events(&self.reconciler.records).map(Output::Event).for_each(&mut push);
        std::iter::from_fn(|| self.calls.poll_reply())
            .inspect(|(id, _)| self.anteroom.handle_reply(*id))
            .filter_map(|reply| self.watcher.pass_on(reply, &self.reconciler.records))
            .for_each(|(id, reply)| push(Output::Reply(id, reply)));
        self.watcher.drain_replies().for_each(|(id, reply)| push(Output::Reply(id, reply)));
    }

    /// The next thing that gossip or delivery is to do.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.reconciler.records.cache.poll_effect()
    }

    /// The next signatures to verify. The token must come back to [`handle_verified`](Self::handle_verified).
    pub fn poll_check(&mut self) -> Option<(u64, SignatureCheck)> {
        self.calls.poll_check().or_else(|| self.reconciler.checks.poll())
    }

    /// The pool has been told what a check found.
    pub fn handle_verified(&mut self, token: u64, cx: &mut Context<'_>) {
        self.calls.handle_verified(token, &mut self.reconciler, cx);
        match self.reconciler.checks.finish(token) {
            Some(Checked::Record(slot)) if self.reconciler.records.catalog.get(slot).is_some() => {
                self.schedule.reconcile(slot, &mut self.reconciler, cx);
            }
            _ => {}
        }
    }

    /// Judges a package as a submission would be, changes nothing, and replies.
    pub fn handle_test(&mut self, id: CallId, test: Test, cx: &mut Context<'_>) {
        self.calls.handle_test(id, test, &self.reconciler, cx);
    }

    /// The status of the latest package that holds `txid`, and its name in the courier's hands.
    pub fn status(
        &mut self,
        txid: Txid,
        cx: &mut Context<'_>,
    ) -> Result<Option<LocalStatus>, StorageError> {
        self.status_for(None, txid, cx)
    }

    /// The same among the records that `viewer` [is shown](Submitter::is_shown_to).
    pub fn status_for(
        &mut self,
        viewer: Option<Submitter>,
        txid: Txid,
        cx: &mut Context<'_>,
    ) -> Result<Option<LocalStatus>, StorageError> {
        self.held_events.review_soon();
        // In a herd, the firing that a client waits for goes first.
        self.calls.log_firings([Subject::Tx(txid)].into_iter(), &mut self.reconciler, cx);
        let ordinary = status::status(&mut self.reconciler, (txid, viewer), cx)?;
        match self.later_armed_status((txid, viewer), ordinary.as_ref(), cx)?.or(ordinary) {
            None => self.reconciler.records.store.check_may_deny(txid, viewer).map(|()| None),
            found => Ok(found),
        }
    }

    /// Keeps a question while the firing or the climb in its `answer` is being written, and returns whether it has.
    pub fn hold_query(&mut self, query: StatusQuery, answer: &LocalStatus, now: Moment) -> bool {
        let is_held = self.held_queries.hold(query, answer, &self.reconciler, now);
        if !is_held {
            self.held_events.firings.show((query.txid, answer.status.submitter), &self.reconciler);
        }
        is_held
    }

    /// Keeps a question while the receipts of this parcel are gathered.
    pub fn hold_for_receipts(&mut self, query: StatusQuery, parcel: ParcelId, until: Moment) {
        self.held_queries.hold_for_receipts(query, parcel, until);
    }

    /// They have all come.
    pub fn handle_gathered(&mut self, parcel: ParcelId) {
        self.held_queries.handle_gathered(parcel);
    }

    /// The held questions that need wait no longer.
    pub fn release_queries(&mut self, is_ready: bool, now: Moment) -> Vec<StatusQuery> {
        self.held_queries.release(&self.reconciler, is_ready, now)
    }

    /// Whether an open record may have this transaction, as a member or an ancestor.
    pub fn holds(&self, txid: &Txid) -> bool {
        self.reconciler
            .records
            .catalog
            .candidates(Subject::Tx(*txid))
            .any(|(_, entry)| entry.is_open())
    }

    /// A saved transaction that only the floor or the cap keeps out of the pool.
    pub fn kept_out(
        &self,
        txid: Txid,
        pool: &Pool,
        chain: &dyn ChainView,
    ) -> Result<Vec<Tx>, StorageError> {
        status::kept_out(&self.reconciler, txid, pool, chain)
    }

    /// Does one slice of `listing`, and returns whether it is complete.
    pub fn list(&self, listing: &mut Listing, chain: &dyn ChainView) -> Result<bool, StorageError> {
        listing.advance(&self.reconciler, chain)
    }

    /// The records of this moment.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot::of(&self.reconciler.records, self.watcher.snapshot())
    }

    /// Has the next calls follow this stamp, unless no import could have it.
    pub fn follow_stamp(&self, stamp: Timestamp) {
        if stamp <= Timestamp::MAX_IMPORTED {
            self.reconciler.records.store.stamps.follow(stamp);
        }
    }

    /// A number that every change of the records raises.
    pub fn position(&self) -> u64 {
        self.reconciler.records.store.reader().position()
    }

    /// No record, row or call has had a higher stamp.
    pub fn highest_stamp(&self) -> Timestamp {
        self.reconciler.records.store.stamps.highest()
    }

    /// How many records there are, by state.
    pub fn stats(&self) -> SavedStats {
        let stats = self.reconciler.records.stats();
        let parked = stats.parked + self.watcher.own_count() as u64;
        SavedStats { parked, missed_wakeups: self.schedule.missed_wakeups(), ..stats }
    }

    /// What each account has that has ever had anything in this run, and that `viewer` is shown.
    pub fn usages(&self, viewer: Option<Submitter>) -> BTreeMap<Submitter, Usage> {
        let (records, rows) = (&self.reconciler.records.catalog.usages, self.watcher.census());
        let usage = |owner| (owner, records.of(owner).with_rows(rows.usage(owner)));
        match viewer {
            Some(own) => [usage(own)].into(),
            None => {
                let owners = records.owners().chain(rows.owners()).chain([Submitter::WALLET]);
                owners.filter(|owner| owner.is_named()).map(usage).collect()
            }
        }
    }

    /// Tells this store from every other.
    pub fn store_id(&self) -> StoreId {
        self.reconciler.records.store.reader().id()
    }

    /// The mark of a store that may have lost records.
    pub fn incomplete(&self) -> Option<Incomplete> {
        self.reconciler.incomplete
    }

    /// Sets the mark of a member whose whole group has lost entries. If that `is_new`, its closes are held. Its
    /// ladders climb, which can only cost a fee.
    pub fn accuse(&mut self, loss: Loss, is_new: bool) {
        let mark = self.reconciler.incomplete.insert(Incomplete { loss, position: 0 });
        tracing::error!("{mark}");
        if is_new {
            self.watcher.doubt();
        }
    }

    /// Clears the mark, and returns whether there was one.
    pub fn mark_complete(&mut self) -> bool {
        let Reconciler { incomplete, ladders, work_queue, .. } = &mut self.reconciler;
        incomplete.take().inspect(|_| work_queue.make_all_due(ladders.climbing())).is_some()
    }

    /// Whether a record has been found damaged.
    pub fn is_damaged(&self) -> bool {
        self.reconciler.records.store.reader().is_damaged()
    }

    /// Which of a wallet's calls a quota would refuse, in words for the operator.
    pub fn full_quotas(&self, now: Moment) -> impl Iterator<Item = &'static str> + use<> {
        let stats = self.reconciler.records.stats();
        self.calls
            .full_quota(&stats, now)
            .into_iter()
            .chain(self.watcher.full_quotas(stats.fired_bytes))
    }

    /// Whether the quota would take a stranger's broadcast that pays `price`.
    pub fn has_room_for_strangers(&self, price: ferro_pool::FeeRate) -> bool {
        self.calls.has_room_for_strangers(&self.reconciler.records, price)
    }

    /// When the last write failed, if it did. One that hangs is failing now, and so is a disk that takes none.
    pub fn failed_unix_s(&self, clock: Clock) -> Option<u32> {
        let store = &self.reconciler.records.store;
        store.reader().is_unwritable().then(|| clock.unix_s()).or(store.failed_unix_s(clock))
    }

    /// The last question to the builders that a ladder waits for. It may have yet to be asked.
    pub fn awaited_round(&self) -> Option<Round> {
        self.reconciler.ladders.awaited_round()
    }

    /// The builders have answered this question, or have had time to.
    pub fn handle_answered(&mut self, round: Round) {
        self.reconciler.work_queue.make_all_due(self.reconciler.ladders.take_answered(round));
    }

    /// The lowest deadline height among the open ladders.
    pub fn nearest_deadline(&self) -> Option<u32> {
        self.reconciler.ladders.nearest_deadline()
    }

    /// The lowest block whose undoing could revive a record, leaving confirmed payments aside, or that
    /// the watcher has yet to read.
    pub fn lowest_revivable_height(&self, tip_height: u32) -> Option<u32> {
        let revivable = self.reconciler.records.catalog.lowest_revivable_height(tip_height);
        revivable.into_iter().chain([self.watcher.first_unread_height()]).min()
    }

    /// The lowest undone block that may yet be read, in this run or after a kill.
    pub fn lowest_undone_height(&self) -> Option<u32> {
        let Reconciler { scanner, records, .. } = &self.reconciler;
        scanner.lowest_undone_height().into_iter().chain(records.unwritten_from_height()).min()
    }

    /// Takes the blocks that earlier runs undid, with their heights. A kill may have come before the
    /// records had saved their ancestors from these.
    pub fn recall_undone(&mut self, blocks: Vec<(u32, BlockReader)>) {
        if !self.reconciler.records.catalog.is_empty() {
            self.reconciler.scanner.recall(blocks);
        }
    }
}
