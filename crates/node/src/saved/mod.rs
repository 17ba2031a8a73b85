//! Saved packages: what a local client was told would not be lost.
//!
//! A submission is judged without changing the pool, written to disk with its unconfirmed
//! ancestors, and only then admitted and answered ([`submit`]). From there on it is a [`Record`]
//! on the [`Shelf`], and three things move it:
//!
//! - **Blocks** confirm it or a conflict of it, and reorganizations undo that ([`following`]).
//! - **The pool** drops it. It is offered again, and if refused it is parked on the [`Agenda`] under
//!   whatever stands in its way, until that moves ([`restore`]).
//! - **It ends**: 24 blocks after the chain settled it, when abandoned, or when the client replaces
//!   it for good ([`supersede`]).
//!
//! Once confirmed, it waits for its end in the [`archive`].
//! A [`ladder`] is several records, of which one at a time takes part in all this.
//!
//! None of this walks over all the records, because a watchtower has a million of them. Only an
//! operator's [`listing`] does, a slice at a time.

mod agenda;
mod archive;
mod chores;
mod draft;
mod event;
mod following;
mod format;
mod index;
mod ladder;
mod line;
mod lineage;
mod listing;
mod record;
mod restore;
mod shelf;
mod status;
mod submit;
mod supersede;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use ferro_chain::{ChainView, Tx};
use ferro_linearize::FeeRate;
use ferro_pool::{Options, Pool};
use ferro_relay::courier::{News, ParcelId, Receipts};
use ferro_relay::{Clock, Moment};

use crate::{CallId, Output, Write, WriteId};
use agenda::{Agenda, Rank};
use archive::Archive;
use chores::Chores;
pub use event::{Ending, Event, EventKind};
use following::Reading;
pub use format::DamagedRecord;
use format::Stored;
use ladder::Ladders;
pub use ladder::{BadLadder, LadderSubmission, LadderVerdict};
use line::Line;
pub use listing::{LadderPosition, Listed, Listing};
use record::{Record, RecordId, State};
use shelf::{Shelf, Slot};
pub use status::{Builders, PackageState, PackageStatus, SavedStats};
use submit::Pending;
pub(crate) use submit::Request;
pub use submit::{AbandonError, Submission};

/// A record ends this many blocks after the one that confirmed it or its conflict.
const BLOCKS_TO_END: u32 = 24;
/// How many records are offered, or ended, before other inputs get a turn: about a millisecond.
const OFFERS_PER_SLICE: usize = 64;
const ENDINGS_PER_SLICE: usize = 512;

/// Choices about saved packages.
#[derive(Clone, Debug, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SavedSettings {
    /// Whether a package that the pool drops is offered again. Turn it off only to see what that
    /// defence is worth: without it, a displaced package waits for the next restart.
    pub restore: bool,
}

impl Default for SavedSettings {
    fn default() -> Self {
        Self { restore: true }
    }
}

/// Every saved package of one node.
pub(crate) struct Saved {
    settings: SavedSettings,
    shelf: Shelf,
    archive: Archive,
    /// Records on their way from the one to the other.
    newly_confirmed: VecDeque<(Slot, RecordId)>,
    agenda: Agenda,
    /// The pooled records, best first.
    pooled: BTreeSet<Rank>,
    /// The confirmed and conflicted records on the shelf, by the height that settled them.
    settled: BTreeSet<(u32, Slot)>,
    ladders: Ladders,
    /// The open ladders' shown rungs, by deadline.
    deadlines: BTreeSet<(u32, Slot)>,
    line: Line<(CallId, Request)>,
    /// What to do when each unfinished write is done, oldest first.
    pending: VecDeque<(WriteId, Pending)>,
    chores: Chores,
    outputs: VecDeque<Output>,
    effects: VecDeque<Effect>,
    stats: SavedStats,
    /// When the last write failed, if it did.
    failed_unix_s: Option<u32>,
    tip_height: u32,
    reading: Option<Reading>,
    next_record: RecordId,
    next_write: WriteId,
}

/// The parts of the node that saved packages work on.
pub(crate) struct Context<'a> {
    pub(crate) pool: &'a mut Pool,
    pub(crate) chain: &'a dyn ChainView,
    pub(crate) clock: Clock,
    /// Whether the node has caught up with the chain.
    pub(crate) is_ready: bool,
}

impl Context<'_> {
    /// How to judge a package for a client, who is owed a quote.
    pub(crate) fn client_options(&self, max_feerate: Option<FeeRate>) -> Options {
        let unix_s = self.clock.unix_s().into();
        Options { unix_s, max_feerate, quote: true, ..Options::default() }
    }
}

/// What the other parts of the node must do for its saved packages.
#[derive(Debug)]
pub(crate) enum Effect {
    /// Announce these pooled transactions again.
    Reoffer(Arc<[Tx]>),
    /// The same, once the new tip has had time to spread.
    Remind(Arc<[Tx]>),
    /// Send this package to the builders now, and keep it there.
    Send(ParcelId, Arc<[Tx]>),
    /// Keep this package at the builders, who may have it already.
    Resume(ParcelId, Arc<[Tx]>),
    /// Our pool has taken this package back, so the builders that refuse it may too.
    Retry(ParcelId),
    /// Stop looking after this package.
    Forget(ParcelId),
    /// A block has come, so ask the builders about the packages that it left.
    Audit,
}

impl Saved {
    /// Takes the records that the disk holds, in the order of their keys. None is judged yet, so
    /// this costs no more than decoding them.
    pub(crate) fn load(
        settings: SavedSettings,
        stored: Vec<(u64, Vec<u8>)>,
        chain: &dyn ChainView,
        seed: u64,
    ) -> Result<Self, DamagedRecord> {
        let mut saved = Self {
            settings,
            shelf: Shelf::new(seed),
            archive: Archive::new(seed),
            newly_confirmed: VecDeque::new(),
            agenda: Agenda::new(seed),
            pooled: BTreeSet::new(),
            settled: BTreeSet::new(),
            ladders: Ladders::default(),
            deadlines: BTreeSet::new(),
            line: Line::new(seed),
            pending: VecDeque::new(),
            chores: Chores::default(),
            outputs: VecDeque::new(),
            effects: VecDeque::new(),
            stats: SavedStats::default(),
            failed_unix_s: None,
            tip_height: chain.tip().height,
            reading: None,
            next_record: RecordId(stored.last().map_or(0, |(key, _)| key / 2 + 1)),
            next_write: WriteId(0),
        };
        let (mut last, mut rungs) = (None, Vec::new());
        for (key, bytes) in stored {
            match format::decode(key, &bytes, chain)? {
                Stored::Package(record) => {
                    let is_rung = record.rung.is_some();
                    last = Some(saved.insert(record));
                    rungs.extend(last.filter(|_| is_rung));
                }
                Stored::Note(id, note) => match last.filter(|slot| saved.shelf[*slot].id == id) {
                    Some(slot) => note.apply(&mut saved.shelf, slot),
                    None => saved.chores.delete([key]),
                },
            }
        }
        rungs.into_iter().for_each(|slot| saved.attach_rung(slot));
        Ok(saved)
    }

    /// Does one slice of the work that is due. A node that is behind the chain only writes: it
    /// would broadcast what has confirmed, and end records on the word of a stale tip.
    pub(crate) fn handle_timeout(&mut self, cx: &mut Context<'_>) {
        self.start_chores(cx.chain, cx.clock.now);
        self.read_slice(cx.clock.now);
        if !cx.is_ready || self.reading.is_some() {
            return;
        }
        for _ in 0..ENDINGS_PER_SLICE {
            let Some(slot) = self.next_ending() else { break };
            let keys = self.end(slot, Ending::Buried);
            self.chores.delete(keys);
        }
        self.tend_archive();
        self.review_outbid_ladders(cx.pool, cx.clock.now);
        for _ in 0..OFFERS_PER_SLICE {
            let floor = cx.pool.floor().into();
            let Some(slot) = self.agenda.next(cx.clock.now, floor) else { break };
            self.offer(slot, cx);
        }
    }

    pub(crate) fn poll_timeout(&self, is_ready: bool) -> Moment {
        match (is_ready, self.next_ending()) {
            _ if self.reading.is_some() => Moment::START,
            (false, _) => self.chores.poll_timeout(),
            (true, Some(_)) => Moment::START,
            (true, None) if self.is_archive_due() => Moment::START,
            (true, None) => self
                .agenda
                .poll_timeout()
                .min(self.chores.poll_timeout())
                .min(self.ladders.poll_timeout()),
        }
    }

    /// Takes the courier's news of a package, with all that the builders now say about it.
    pub(crate) fn handle_news(&mut self, news: News, receipts: &Receipts, builder_count: usize) {
        let is_it = |slot: &Slot| self.shelf[*slot].parcel() == Some(news.id);
        let Some(slot) = self.shelf.holders(&news.txid).into_iter().find(is_it) else { return };
        let Some((builder, refusal)) = news.refusal else {
            return self.emit(slot, EventKind::Delivered);
        };
        self.emit(slot, EventKind::BuilderRefused(builder, Box::new(refusal)));
        self.heed_builders(slot, receipts, builder_count);
    }

    /// Whether a record has this transaction as a member.
    pub(crate) fn holds(&self, txid: &ferro_chain::Txid) -> bool {
        self.shelf.newest(txid).is_some()
    }

    pub(crate) fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub(crate) fn poll_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    fn insert(&mut self, record: Record) -> Slot {
        let slot = self.shelf.insert(record);
        self.enter_state(slot);
        slot
    }

    /// Moves a record to another state, and to the lists that go with it.
    fn set_state(&mut self, slot: Slot, state: State) {
        let old = self.shelf[slot].state;
        if old == state {
            return;
        }
        self.leave_state(slot);
        self.shelf[slot].state = state;
        self.enter_state(slot);
        if old.conflict_height() != state.conflict_height() {
            self.chores.write_note(slot);
        }
        match state {
            State::Confirmed { height } => {
                self.newly_confirmed.push_back((slot, self.shelf[slot].id));
                self.emit(slot, EventKind::Confirmed { height });
            }
            State::Conflicted { height } => self.emit(slot, EventKind::Conflicted { height }),
            State::Spare => {}
            _ => return,
        }
        self.effects.extend(self.shelf[slot].parcel().map(Effect::Forget));
    }

    fn enter_state(&mut self, slot: Slot) {
        let Record { state, priority, .. } = self.shelf[slot];
        *self.stats.count_mut(state) += 1;
        self.deadlines.extend(self.shelf[slot].open_deadline().map(|height| (height, slot)));
        match state {
            State::Unjudged { .. } | State::Due => self.agenda.add_due((Reverse(priority), slot)),
            State::Waiting | State::Spare => {}
            State::Pooled => _ = self.pooled.insert((Reverse(priority), slot)),
            State::Confirmed { height } | State::Conflicted { height } => {
                self.settled.insert((height, slot));
            }
        }
    }

    fn leave_state(&mut self, slot: Slot) {
        let Record { state, priority, .. } = self.shelf[slot];
        *self.stats.count_mut(state) -= 1;
        if let Some(height) = self.shelf[slot].open_deadline() {
            self.deadlines.remove(&(height, slot));
        }
        match state {
            State::Unjudged { .. } | State::Due => {
                self.agenda.remove_due((Reverse(priority), slot))
            }
            State::Waiting => self.agenda.unpark(slot),
            State::Spare => {}
            State::Pooled => _ = self.pooled.remove(&(Reverse(priority), slot)),
            State::Confirmed { height } | State::Conflicted { height } => {
                self.settled.remove(&(height, slot));
            }
        }
    }

    fn next_ending(&self) -> Option<Slot> {
        let (height, slot) = self.settled.first()?;
        self.is_buried(*height).then_some(*slot)
    }

    fn is_buried(&self, settled_height: u32) -> bool {
        settled_height + BLOCKS_TO_END <= self.tip_height
    }

    /// Forgets a record, or its whole ladder, and returns the keys that are still on the disk.
    fn end(&mut self, slot: Slot, ending: Ending) -> Vec<u64> {
        self.emit(self.shown(slot), EventKind::Ended(ending));
        let family = self.family(slot);
        self.detach_ladder(slot);
        let mut keys = Vec::new();
        for slot in family {
            self.leave_state(slot);
            self.chores.cancel_note(slot);
            let record = self.shelf.remove(slot);
            self.effects.extend(record.parcel().map(Effect::Forget));
            keys.extend(record.keys());
        }
        keys
    }

    /// Hands a record to the courier, in one of the two ways, if it may go there.
    fn hand_over(&mut self, slot: Slot, how: fn(ParcelId, Arc<[Tx]>) -> Effect) {
        let record = &self.shelf[slot];
        let is_open = matches!(record.state, State::Due | State::Waiting | State::Pooled);
        let id = record.parcel().filter(|_| is_open);
        self.effects.extend(id.map(|id| how(id, record.txs.clone())));
    }

    fn write(&mut self, changes: Vec<(u64, Option<Vec<u8>>)>, then: Pending) {
        let id = self.next_write;
        self.next_write.0 += 1;
        self.pending.push_back((id, then));
        self.outputs.push_back(Output::Write(Write { id, changes }));
    }

    fn emit(&mut self, slot: Slot, kind: EventKind) {
        let event = Event { txids: self.shelf[slot].members.clone(), kind };
        self.outputs.push_back(Output::Event(event));
    }
}
