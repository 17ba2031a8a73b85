//! Which records a call knows of, and so may end.
//!
//! Each committed record has an *index*: that of its entry in a group's log, or on a lone node one more than
//! its serial. A router gives each call the highest that it knows. A call that a record with a higher index
//! bears on is void, so one that was held up on its way undoes nothing that its client has done since.

use std::cell::{Cell, LazyCell};
use std::collections::{BTreeSet, VecDeque};

use ferro_chain::{Tx, Txid};
use ferro_pool::blockers::Subject;
use ferro_wire::Clock;

use super::order::kin;
use super::relations::{Handle, Relations};
use super::stop::Stop;
use super::survey::Survey;
use crate::catalog::Entry;
use crate::context::Context;
use crate::reconciler::Reconciler;
use crate::record::{ArmedRows, Fired, Record, Terms};
use crate::records::Records;
use crate::{BatchId, Reply, Routing, StorageError, Timestamp};

/// More records than can be saved while one batch is under way.
const MAX_BATCHED: usize = 1 << 17;

/// Where a call stands among the others.
#[derive(Debug, Default)]
pub(super) struct Position {
    /// Without this it knows of every record.
    pub routing: Option<Routing>,
    /// It also knows of the records of the earlier calls of its batch.
    pub batch: Option<BatchId>,
    pub armed: Option<Box<ArmedRows>>,
    /// The stamp that it took as it arrived.
    pub timestamp: Timestamp,
}

/// Remembers what the calls of each batch have saved.
#[derive(Debug, Default)]
pub(super) struct Sequencer {
    /// The indices of the latest routed calls that came in batches, and the same in order.
    batched: BTreeSet<(BatchId, u64)>,
    batched_in_order: VecDeque<(BatchId, u64)>,
    /// Whether the call that is being judged repeats a later one. Its batch must not take that record for its own.
    repeats_later: Cell<bool>,
}

/// A call's position, at the moment when it is judged.
pub(super) struct Horizon<'a> {
    position: &'a Position,
    batched: &'a BTreeSet<(BatchId, u64)>,
    repeats_later: &'a Cell<bool>,
    /// The highest index that a record can have by now.
    highest: u64,
    is_member: bool,
}

/// Why a call must have no effect. It is the same whether the call was held up on its way, or was parked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lateness {
    /// A later call has ended its record.
    Ended,
    /// A later call has saved the same record, and this one would change what that has left.
    Repeated,
    /// It would end the record of a later call, or bid against it.
    WouldEndLater,
}

impl Lateness {
    /// A call in doubt never undoes a later one, which may have been acknowledged. `None` if it would not.
    pub fn of(
        record: &Record,
        survey: &Survey,
        records: &Records,
    ) -> Result<Option<Self>, StorageError> {
        let live_copy = survey.copy.filter(|slot| records.catalog[*slot].is_wanted());
        let ends_later = !survey.spares.is_empty();
        Ok(match live_copy {
            // A router that has lost a reply sends the call again, and so meets its own record.
            Some(copy) if survey.is_copy_later => {
                let changes = record.changes(&*records.get(copy)?);
                (changes || ends_later || !survey.ends.is_empty()).then_some(Self::Repeated)
            }
            None if survey.ended_by.is_some() => Some(Self::Ended),
            _ if survey.contests_later && record.fuse.is_none() && !record.is_remainder => {
                Some(Self::WouldEndLater)
            }
            _ => ends_later.then_some(Self::WouldEndLater),
        })
    }
}

impl Position {
    pub fn is_parked(&self) -> bool {
        self.routing.is_some_and(|routing| routing.is_parked)
    }
}

impl Sequencer {
    /// The call at `position` is saving a record with this index.
    pub fn note_index(&mut self, position: &Position, index: u64) {
        let batch = position.routing.and(position.batch);
        let Some(batch) = batch.filter(|_| !self.repeats_later.get()) else { return };
        self.batched.insert((batch, index));
        self.batched_in_order.push_back((batch, index));
        if self.batched_in_order.len() > MAX_BATCHED {
            self.batched_in_order.pop_front().map(|oldest| self.batched.remove(&oldest));
        }
    }

    pub fn horizon<'a>(&'a self, position: &'a Position, reconciler: &Reconciler) -> Horizon<'a> {
        let records = &reconciler.records;
        let (highest, is_member) = (records.highest_index(), records.catalog.is_of_member());
        let Self { batched, repeats_later, .. } = self;
        repeats_later.set(false);
        Horizon { position, batched, repeats_later, highest, is_member }
    }
}

impl Horizon<'_> {
    /// A record of the call, with nothing but its members.
    pub fn record(&self, terms: Terms, members: Box<[Tx]>) -> Record {
        let Position { routing, timestamp, ref armed, .. } = *self.position;
        let after = self.is_member.then(|| routing.map_or(self.highest, |routing| routing.after));
        let premise = armed.as_ref().and_then(|armed| armed.premise).map(Box::new);
        Record { after, premise, ..Record::new(timestamp, terms, members) }
    }

    /// The armed rows whose memos a submission may keep.
    pub fn bumped_rows(&self) -> &[Fired] {
        self.position.armed.as_ref().map_or(&[], |armed| &armed.bumped)
    }

    /// Whether an abandonment has work to do although it finds no record. A call that was made earlier may still be on
    /// its way here, or it ends an armed record. It stops if that is of a later call.
    pub fn needs_tombstone(
        &self,
        txid: Txid,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<bool, Stop> {
        let Position { routing, armed, .. } = self.position;
        let Some(armed) = armed else { return Ok(routing.is_some()) };
        if let Some(Routing { after, .. }) = routing {
            let is_late = armed.fired.iter().map(|row| row.index).chain(armed.pending_index).max()
                > Some(*after);
            let void = Reply::Void { committed: self.highest, has_ended: true };
            return if is_late { Err(void.into()) } else { Ok(true) };
        }
        let keeps = |has, row: &Fired| {
            Ok(has || row.keeps(txid, reconciler, cx)? || row.may_be_revived(reconciler, cx))
        };
        armed.fired.iter().try_fold(armed.pending_index.is_some(), keeps)
    }

    /// Finds the relations of the call's record. It makes that the newest of its kin, and marks a repeat.
    pub fn relate(
        &self,
        record: &mut Record,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Relations, Stop> {
        restamp_if_overtaken(record, &reconciler.records, cx.clock);
        reconciler.records.mark_repeat(record, self.position.is_parked())?;
        self.find_relations(record, reconciler, cx)
    }

    /// What they are by now. It also stops if the call has since become a repeat, or a first call.
    pub fn relations(
        &self,
        record: &Record,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Relations, Stop> {
        let mut now = record.clone();
        reconciler.records.mark_repeat(&mut now, self.position.is_parked())?;
        if now.repeats_since != record.repeats_since {
            return Err(Reply::Void { committed: self.highest, has_ended: false }.into());
        }
        self.find_relations(record, reconciler, cx)
    }

    /// Whether it double-spends a slot's state that its router did not know of. It may then be the state before that, which
    /// its wallet has revoked since. Every member has the rows, so one that is asked to park it can tell too.
    fn has_missed_a_state(&self, record: &Record) -> bool {
        let Some(Routing { after, .. }) = self.position.routing else { return false };
        self.bumped_rows().iter().any(|row| {
            let txs = || row.txs.iter().chain(&row.children);
            let coins = LazyCell::new(|| BTreeSet::from_iter(txs().flat_map(Tx::outpoints)));
            let is_rival = |own: &Tx| {
                txs().all(|tx| tx.txid() != own.txid())
                    && own.outpoints().any(|it| coins.contains(&it))
            };
            row.memo.as_ref().is_some_and(|memo| memo.claim.is_some())
                && after < row.index
                && row.index <= self.highest
                && record.submitted_txs().any(is_rival)
        })
    }

    /// What the call's record repeats and ends. It stops if the call is void.
    fn find_relations(
        &self,
        record: &Record,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Relations, Stop> {
        if self.has_missed_a_state(record) {
            return Err(Reply::Void { committed: self.highest, has_ended: false }.into());
        }
        let catalog = &reconciler.records.catalog;
        let is_later = |entry: &Entry| self.is_later(entry, record, &reconciler.records);
        let survey = Survey::of(record, &is_later, reconciler, cx)?;
        if let Some(lateness) = Lateness::of(record, &survey, &reconciler.records)? {
            let has_ended = lateness != Lateness::WouldEndLater;
            return Err(Reply::Void { committed: self.highest, has_ended }.into());
        }
        self.repeats_later.set(survey.is_copy_later);
        let mut relations = survey.relations(catalog);
        if self.is_member {
            let repeated = reconciler.records.repeat_of(record)?;
            relations.repeats = repeated.map(|(slot, _)| Handle::of(slot, catalog));
        }
        Ok(relations)
    }

    fn is_later(&self, entry: &Entry, record: &Record, records: &Records) -> bool {
        let (Position { routing, batch, .. }, index) = (self.position, entry.index());
        routing.is_some_and(|routing| is_unknown_to((record, routing.after), entry, records))
            && batch.is_none_or(|batch| !self.batched.contains(&(batch, index)))
    }
}

/// Whether a record is news to a call that has seen the indices up to `after`. One that has fired may get its index at
/// any time, so it counts from its arming.
pub(super) fn is_unknown_to(
    (call, after): (&Record, u64),
    entry: &Entry,
    records: &Records,
) -> bool {
    let armed_at = || {
        let is_call = call.fuse.is_none() && !call.is_remainder;
        (is_call && entry.was_armed && entry.is_wanted()).then_some(())?;
        Some(kin(entry, call, records)?.fuse.as_ref()?.call_index)
    };
    entry.index() > after && armed_at().is_none_or(|index| index > after)
}

/// Gives a record that has yet to be committed a new stamp, if one that shares a txid or a coin with it has been saved
/// with a later one while it waited.
pub(super) fn restamp_if_overtaken(record: &mut Record, records: &Records, clock: Clock) {
    if records.catalog.highest_timestamp() < record.timestamp {
        return;
    }
    let coins = record.submitted_txs().flat_map(Tx::outpoints).map(Subject::Coin);
    let subjects = record.names().map(Subject::Tx).chain(coins);
    let is_later = |(_, entry): (_, &Entry)| entry.timestamp >= record.timestamp;
    if subjects.flat_map(|subject| records.catalog.candidates(subject)).any(is_later) {
        record.timestamp = records.store.stamps.take(clock);
    }
}
