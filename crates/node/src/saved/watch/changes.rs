//! Makes calls durable: by one write on a lone node, or by one entry of a group's log.
//!
//! One change is under way at a time, and takes all the calls that fit. So each is judged against a table that
//! has every change before it. A long call goes in parts, with other work in between.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ferro_chain::{DiskAllowance, OutPoint};
use ferro_pool::blockers::Subject;
use ferro_wire::Moment;

use super::entry::{Entry, Removals};
use super::row::{Codec, Finding, Head, Row};
use super::slots::Slot;
use super::table::Table;
use crate::saved::context::Context;
use crate::saved::disk::Store;
use crate::saved::records::Records;
use crate::{CallId, Reply, Routing, SavedSettings, StorageError, WriteId};

/// About 2 ms of the main loop, at each member.
const ROWS_PER_ENTRY: usize = 2_048;
/// How long a call waits for a majority.
const PATIENCE: Duration = Duration::from_secs(1);
/// Serials keep up with the clock, so that a disk which is rolled back does not use one twice.
const SERIALS_PER_MS: u64 = 1 << 12;

/// A change of what is watched.
#[derive(Clone, Debug)]
pub struct WatchChange {
    pub(super) is_removal: bool,
    /// Each with what a backup knows of its spend.
    pub(super) outpoints: VecDeque<(OutPoint, Option<Finding>)>,
}

/// A call would take the number of watched outpoints over the limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node watches at most {0} outpoints: unwatch some, or raise saved.max_watched")]
pub struct TooManyWatched(pub u32);

pub(super) struct Changes {
    /// The RPC server bounds these.
    waiting: VecDeque<Waiting>,
    under_way: Option<UnderWay>,
    pub replies: Vec<(CallId, Reply)>,
    max_watched: u32,
    /// For a table that has none yet.
    fresh_id: u64,
}

struct Waiting {
    id: CallId,
    after: Option<u64>,
    /// What is left of it.
    change: WatchChange,
    /// Whether an earlier entry has taken a part of it.
    is_begun: bool,
}

struct UnderWay {
    way: Way,
    /// The calls that it has parts of. Only the last may have more.
    calls: Vec<Waiting>,
}

enum Way {
    Written(WriteId, Box<Judged>),
    Logged { index: u64, bytes: Vec<u8>, until: Moment },
}

/// An entry, and the rows that it [replaces](Entry::replaced).
pub(super) struct Judged(pub Entry, pub BTreeMap<Slot, Row>);

/// An entry that calls are being added to. They all add, or all remove.
struct Draft<'a, Gaps> {
    entry: Entry,
    table: &'a Table,
    store: &'a Store,
    gaps: Gaps,
    named: BTreeSet<OutPoint>,
}

impl WatchChange {
    /// Watches those of `outpoints` that are not watched yet.
    pub fn watch(outpoints: impl IntoIterator<Item = OutPoint>) -> Self {
        Self {
            is_removal: false,
            outpoints: outpoints.into_iter().map(|outpoint| (outpoint, None)).collect(),
        }
    }

    /// Forgets those that are, and their spends.
    pub fn unwatch(outpoints: impl IntoIterator<Item = OutPoint>) -> Self {
        Self { is_removal: true, ..Self::watch(outpoints) }
    }

    /// Whether it takes rows out. The order of calls matters only if they differ in this.
    pub fn is_removal(&self) -> bool {
        self.is_removal
    }
}

impl Changes {
    pub fn new(settings: &SavedSettings, seed: u64) -> Self {
        let (waiting, under_way, replies) = Default::default();
        Self { waiting, under_way, replies, max_watched: settings.max_watched, fresh_id: seed | 1 }
    }

    pub fn push(&mut self, id: CallId, change: WatchChange, routing: Option<Routing>) {
        let after = routing.map(|routing| routing.after);
        self.waiting.push_back(Waiting { id, after, change, is_begun: false });
    }

    pub fn poll_timeout(&self) -> Moment {
        match &self.under_way {
            Some(UnderWay { way: Way::Logged { until, .. }, calls })
                if calls.len() + self.waiting.len() > 0 =>
            {
                *until
            }
            None if !self.waiting.is_empty() => Moment::START,
            _ => Moment::NEVER,
        }
    }

    /// Begins the next change, if one can begin.
    pub fn advance(
        &mut self,
        table: &Table,
        removals: &Removals,
        records: &mut Records,
        cx: &mut Context<'_>,
    ) {
        let mut may_judge = cx.log.as_ref().is_none_or(|log| log.may_judge());
        if let Some(UnderWay { way: Way::Logged { until, .. }, calls }) = &mut self.under_way
            && *until <= cx.clock.now
        {
            self.replies.extend(calls.drain(..).map(|call| (call.id, Reply::Undecided)));
            may_judge = false;
        }
        if !may_judge {
            self.replies.extend(self.waiting.drain(..).map(|call| call.fail(Reply::NotLeader)));
        }
        if self.under_way.is_some() || self.waiting.is_empty() {
            return;
        }
        let judged_at =
            if cx.log.is_some() { records.store.applied() } else { records.next_serial.0 };
        let (entry, calls) = self.draft((table, removals, &records.store), judged_at, cx);
        if calls.is_empty() {
            return;
        }
        let way = match &mut cx.log {
            // Even an empty entry is logged: a leader that has been replaced would answer from the past.
            Some(log) => {
                let (bytes, until) = (entry.encode(), cx.clock.now + PATIENCE);
                let Some(index) = log.propose(bytes.clone()) else {
                    return self.fail(calls, || Reply::NotLeader);
                };
                Way::Logged { index, bytes, until }
            }
            None if entry.rows.is_empty() && entry.findings.is_empty() => {
                return self.succeed(calls, table);
            }
            None => match entry.replaced(table, &records.store) {
                Ok(replaced) => {
                    records.take_serial();
                    Way::Written(
                        records.store.write(entry.changes(&replaced)),
                        Box::new(Judged(entry, replaced)),
                    )
                }
                Err(error) => return self.fail(calls, || Reply::StorageFailed(error.clone())),
            },
        };
        self.under_way = Some(UnderWay { way, calls });
    }

    /// Whether this is the write of a change.
    pub fn awaits(&self, write: WriteId) -> bool {
        matches!(self.under_way, Some(UnderWay { way: Way::Written(id, _), .. }) if id == write)
    }

    /// That write has ended. `apply` changes the table.
    pub fn handle_written<'a>(
        &mut self,
        result: Result<(), StorageError>,
        apply: impl FnOnce(Judged) -> &'a Table,
    ) {
        let Some(UnderWay { way: Way::Written(_, judged), calls }) = self.under_way.take() else {
            return;
        };
        match result {
            Ok(()) => self.succeed(calls, apply(*judged)),
            Err(error @ StorageError::Failed(_)) => {
                self.fail(calls, || Reply::StorageFailed(error.clone()))
            }
            Err(error @ StorageError::InDoubt(_)) => {
                self.fail(calls, || Reply::InDoubt(error.clone()))
            }
        }
    }

    /// An entry of the log, of any kind, has been applied.
    pub fn handle_applied(&mut self, (applied, entry): (u64, &[u8]), table: &Table) {
        let is_decided = |change: &mut UnderWay| matches!(change.way, Way::Logged { index, .. } if index <= applied);
        match self.under_way.take_if(is_decided) {
            Some(UnderWay { way: Way::Logged { bytes, .. }, calls }) if bytes == entry => {
                self.succeed(calls, table)
            }
            Some(UnderWay { calls, .. }) => self.fail(calls, || Reply::Undecided),
            None => {}
        }
    }

    /// This member no longer leads, so its entry may be committed or overwritten.
    pub fn give_up(&mut self) {
        if let Some(UnderWay { calls, .. }) = self.under_way.take() {
            self.fail(calls, || Reply::Undecided);
        }
    }

    fn draft(
        &mut self,
        (table, removals, store): (&Table, &Removals, &Store),
        judged_at: u64,
        cx: &Context<'_>,
    ) -> (Entry, Vec<Waiting>) {
        let id = if table.head.id == 0 { self.fresh_id } else { table.head.id };
        let head =
            Head { id, last_serial: table.head.last_serial.max(cx.clock.unix_ms * SERIALS_PER_MS) };
        let entry = Entry { head, judged_at, ..Entry::default() };
        let mut draft =
            Draft { entry, table, store, gaps: table.slots.gaps(), named: BTreeSet::new() };
        let (mut calls, mut room, allowance) =
            (Vec::new(), ROWS_PER_ENTRY, DiskAllowance::new(cx.chain));
        let is_removal = self.waiting[0].change.is_removal;
        while let Some(mut call) =
            self.waiting.pop_front_if(|call| room > 0 && call.change.is_removal == is_removal)
        {
            let mut outcome = if call.is_begun {
                Ok(())
            } else {
                draft.check_quota(&call.change, self.max_watched)
            };
            let rows_before = draft.entry.rows.len();
            while let Some(item) =
                call.change.outpoints.pop_front_if(|_| room > 0 && outcome.is_ok())
            {
                outcome = draft.take(item, (is_removal, call.after), removals);
                room = if allowance.is_left(cx.chain) { room - 1 } else { 0 };
            }
            if let Err(reply) = outcome {
                draft.entry.rows.truncate(rows_before);
                let is_kept = |slot: &Slot| {
                    table.slots.contains(*slot) || draft.entry.rows.iter().any(|row| row.0 == *slot)
                };
                draft.entry.findings.retain(|(slot, _)| is_kept(slot));
                self.replies.push(call.fail(*reply));
                break;
            }
            calls.push(call);
        }
        (draft.entry, calls)
    }

    fn succeed(&mut self, mut calls: Vec<Waiting>, table: &Table) {
        if let Some(long) = calls.pop_if(|call| !call.change.outpoints.is_empty()) {
            self.waiting.push_front(Waiting { is_begun: true, ..long });
        }
        self.replies.extend(
            calls.into_iter().map(|call| (call.id, Reply::Watching(Ok(table.slots.len())))),
        );
    }

    fn fail(&mut self, calls: Vec<Waiting>, reply: impl Fn() -> Reply) {
        self.replies.extend(calls.into_iter().map(|call| call.fail(reply())));
    }
}

impl Waiting {
    /// A reply that promises no effect does not fit a call that has had some.
    fn fail(self, reply: Reply) -> (CallId, Reply) {
        let reply = match reply {
            Reply::StorageFailed(error) if self.is_begun => Reply::InDoubt(error),
            Reply::NotLeader | Reply::Void { .. } if self.is_begun => Reply::Undecided,
            reply => reply,
        };
        (self.id, reply)
    }
}

impl<Gaps: Iterator<Item = Slot>> Draft<'_, Gaps> {
    /// It goes by the index alone, so a call may take the table over the limit by a thousandth of its length.
    fn check_quota(&self, change: &WatchChange, max_watched: u32) -> Result<(), Box<Reply>> {
        let room =
            (max_watched as usize).saturating_sub(self.table.slots.len() + self.entry.rows.len());
        if change.is_removal || change.outpoints.len() <= room {
            return Ok(());
        }
        let is_known = |coin: &OutPoint| {
            self.named.contains(coin)
                || self.table.index.find(Subject::Coin(*coin)).next().is_some()
        };
        let mut new = BTreeSet::new();
        let is_over = change
            .outpoints
            .iter()
            .any(|(coin, _)| !is_known(coin) && new.insert(coin) && new.len() > room);
        if is_over {
            Err(Box::new(Reply::Watching(Err(TooManyWatched(max_watched)))))
        } else {
            Ok(())
        }
    }

    fn take(
        &mut self,
        (outpoint, finding): (OutPoint, Option<Finding>),
        (is_removal, after): (bool, Option<u64>),
        removals: &Removals,
    ) -> Result<(), Box<Reply>> {
        let Entry { head, judged_at, rows, findings, .. } = &mut self.entry;
        if !self.named.insert(outpoint) {
            return Ok(());
        }
        let mut known = self.table.find(outpoint, self.store).map_err(Reply::StorageFailed)?;
        let is_overtaken = |after| match is_removal {
            true => known.iter().any(|(_, row)| after <= row.judged_at),
            false => known.is_empty() && removals.may_be_later(&outpoint, after),
        };
        if after.filter(|after| after < judged_at).is_some_and(is_overtaken) {
            return Err(Box::new(Reply::Void { committed: *judged_at, has_ended: true }));
        }
        if is_removal {
            rows.extend(known.iter().map(|(slot, _)| (*slot, None)));
            return Ok(());
        }
        let (slot, Row { serial, .. }) = known.pop().unwrap_or_else(|| {
            head.last_serial += 1;
            let slot = self.gaps.next().expect("there is no end of them");
            let row = Row { serial: head.last_serial, judged_at: *judged_at, outpoint };
            rows.push((slot, Some(row.clone())));
            (slot, row)
        });
        findings.extend(finding.map(|finding| (slot, Finding { serial, ..finding })));
        Ok(())
    }
}
