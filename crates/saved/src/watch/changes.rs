//! Makes calls durable: by one write on a lone node, or by one entry of a group's log.
//!
//! One change is under way at a time, and takes all the calls that fit. So each is judged against a table that
//! has every change before it. A long call goes in parts, with other work in between.

use std::collections::{BTreeSet, VecDeque};

use ferro_chain::Txid;
use ferro_wire::Moment;

use super::armed::Arming;
use super::codec::Codec;
use super::draft::{PendingEntry, Quota};
use super::entry::{Entry, Removals, Replaced};
use super::lateness::is_overtaken;
use super::request::{Source, Step, WatchChange};
use super::row::Stamped;
use super::slots::RowSlot;
use super::table::Table;
use crate::calls::Calls;
use crate::context::Context;
use crate::log::patience_for;
use crate::reconciler::Reconciler;
use crate::{CallId, Reply, Routing, SavedSettings, StorageError, Submitter, Timestamp, WriteId};

pub(super) struct Changes {
    /// The RPC server bounds these.
    waiting: VecDeque<Waiting>,
    under_way: Option<UnderWay>,
    pub replies: Vec<(CallId, Reply)>,
    /// The disarmings that have just been applied here, and must be at the other members too.
    disarmed: Vec<CallId>,
    /// The states that a write in doubt has ended. They go on here, and the next start may lack them.
    doubted_states: BTreeSet<RowSlot>,
    pub quota: Quota,
    /// For a table that has none yet.
    fresh_id: u64,
}

struct Waiting {
    /// Absent if the node ends or adopts rows by itself.
    id: Option<CallId>,
    /// That of its first row. What the node does by itself has none, and never gives up its place.
    owner: Option<Submitter>,
    after: Option<u64>,
    /// What is left of it.
    change: WatchChange,
    /// Whether an earlier entry has taken a part of it.
    is_begun: bool,
    is_disarming: bool,
    is_urgent: bool,
    /// Its reply whatever becomes of it, if it only clears away what a call has ended already.
    reply: Option<Reply>,
}

struct UnderWay {
    way: Way,
    /// The calls that it has parts of. Only the last may have more.
    calls: Vec<Waiting>,
    /// The transactions that it arms.
    txids: Vec<(Txid, Submitter)>,
    /// The slots of the states that it ends or renews.
    states: BTreeSet<RowSlot>,
}

enum Way {
    Written(WriteId, Box<Judged>),
    Logged { index: u64, bytes: Vec<u8>, until: Moment },
}

/// An entry, and the rows that it [replaces](Entry::replaced).
pub(super) struct Judged(pub Entry, pub Replaced);

impl Changes {
    pub fn new(settings: &SavedSettings, seed: u64) -> Self {
        let (waiting, under_way, replies, disarmed) = Default::default();
        Self {
            waiting,
            under_way,
            replies,
            disarmed,
            doubted_states: BTreeSet::new(),
            quota: Quota::of(settings),
            fresh_id: seed | 1,
        }
    }

    pub fn push(&mut self, id: Option<CallId>, change: WatchChange, routing: Option<Routing>) {
        self.waiting.push_back(Waiting::new(id, change, routing));
    }

    pub fn clear_away(&mut self, id: CallId, change: WatchChange, reply: Reply) {
        self.waiting
            .push_back(Waiting { reply: Some(reply), ..Waiting::new(Some(id), change, None) });
    }

    /// Takes a change that rescues wait for, and puts it before every call.
    pub fn push_urgent(&mut self, change: WatchChange) {
        self.waiting.push_front(Waiting { is_urgent: true, ..Waiting::new(None, change, None) });
    }

    pub fn has_urgent(&self) -> bool {
        let under_way = self.under_way.iter().flat_map(|change| &change.calls);
        under_way.chain(self.waiting.iter().take(2)).any(|call| call.is_urgent)
    }

    /// Whether a change that no client has asked for is not over.
    pub fn has_own_change(&self) -> bool {
        let under_way = self.under_way.iter().flat_map(|change| &change.calls);
        under_way.chain(&self.waiting).any(|call| call.id.is_none())
    }

    /// Whether a record with this transaction is on its way into the table.
    pub fn arms(&self, sought: (Txid, Submitter)) -> bool {
        self.under_way.as_ref().is_some_and(|change| change.txids.contains(&sought))
            || self.waiting.iter().any(|call| call.change.arms(sought))
    }

    /// Puts the calls that wait before one that has just come to the other line.
    pub fn stamp_waiting(&mut self, take: impl Fn() -> Timestamp) {
        let calls = self.waiting.iter_mut().filter(|call| call.change.source == Source::Call);
        for step in calls.flat_map(|call| &mut call.change.steps) {
            if let Step::Add(Stamped(_, stamp), _) = step {
                stamp.get_or_insert_with(&take);
            }
        }
    }

    /// Whether a change has been judged that ends the state in this row, and is about to be acknowledged.
    pub fn is_ending(&self, slot: RowSlot) -> bool {
        self.under_way.as_ref().is_some_and(|change| change.states.contains(&slot))
    }

    /// Whether the disk may have such a change although it has failed.
    pub fn may_have_ended(&self, slot: RowSlot) -> bool {
        self.doubted_states.contains(&slot)
    }

    pub fn poll_timeout(&self) -> Moment {
        match &self.under_way {
            _ if !self.disarmed.is_empty() => Moment::START,
            Some(UnderWay { way: Way::Logged { until, .. }, calls, .. })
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
        (line, reconciler): (&mut Calls, &mut Reconciler),
        cx: &mut Context<'_>,
    ) {
        let index = reconciler.records.highest_index();
        self.disarmed.drain(..).for_each(|id| line.await_members(id, index, cx));
        let mut may_judge = cx.log.as_ref().is_none_or(|log| log.may_judge());
        if let Some(UnderWay { way: Way::Logged { until, .. }, calls, .. }) = &mut self.under_way
            && *until <= cx.clock.now
        {
            self.replies.extend(calls.drain(..).filter_map(|call| call.fail(Reply::Undecided)));
            may_judge = false;
        }
        if !may_judge {
            self.replies
                .extend(self.waiting.drain(..).filter_map(|call| call.fail(Reply::NotLeader)));
        }
        // A member may yet bring the row that such a call means.
        if cx.log.as_ref().is_some_and(|log| !log.is_complete()) {
            let is_unsure =
                |call: &Waiting| call.change.source == Source::Call && call.change.is_removal();
            let (unsure, others) = self.waiting.drain(..).partition::<VecDeque<_>, _>(is_unsure);
            self.replies.extend(unsure.into_iter().filter_map(|call| call.fail(Reply::NotLeader)));
            self.waiting = others;
        }
        if self.under_way.is_some() || self.waiting.is_empty() {
            return;
        }
        self.quota.fired_bytes = reconciler.records.stats().fired_bytes;
        let (entry, calls) = self.draft((table, removals, reconciler), line, cx);
        let records = &mut reconciler.records;
        if calls.is_empty() {
            return;
        }
        let armed = entry.rows.iter().filter_map(|(_, row)| row.as_ref()?.item.armed());
        let txids = armed.clone().flat_map(|it| it.txids.iter().map(|txid| (*txid, it.owner)));
        let states = entry.rows.iter().map(|(slot, _)| *slot);
        let (txids, states) =
            (txids.collect(), states.filter(|slot| table.claimants.contains(*slot)).collect());
        let way = match &mut cx.log {
            // Even an empty entry is logged: a leader that has been replaced would answer from the past.
            Some(log) => {
                for armed in armed.filter(|_| calls[0].change.source == Source::Call) {
                    let arming = armed.awaited.is_empty().then(|| armed.open().ok()).flatten();
                    let coins = arming.iter().flat_map(Arming::coins);
                    line.note_arming(entry.judged_at, &armed.awaited, coins);
                }
                let bytes = entry.shifted(-i64::from(table.own.end.0)).encode();
                let until = cx.clock.now + patience_for(&bytes);
                let Some(index) = log.propose(bytes.clone()) else {
                    return self.fail(calls, || Reply::NotLeader);
                };
                Way::Logged { index, bytes, until }
            }
            None if entry.rows.is_empty() && entry.findings.is_empty() => {
                return self.succeed(calls, table);
            }
            None => match entry
                .replaced(table, &records.store)
                .and_then(|replaced| Ok((replaced, entry.unwritten_firings(table, records)?)))
            {
                Ok((replaced, firings)) => {
                    let firings = firings.into_iter().map(|(key, bytes)| (key, Some(bytes)));
                    let changes = firings.chain(entry.changes(&replaced)).collect();
                    records.take_serial();
                    let is_ending = entry.is_ending(table);
                    Way::Written(
                        records.store.write_call(changes, is_ending),
                        Box::new(Judged(entry, replaced)),
                    )
                }
                Err(error) => return self.fail(calls, || Reply::StorageFailed(error.clone())),
            },
        };
        self.under_way = Some(UnderWay { way, calls, txids, states });
    }

    /// Whether this is the write of a change.
    pub fn awaits(&self, write: WriteId) -> bool {
        matches!(self.under_way, Some(UnderWay { way: Way::Written(id, _), .. }) if id == write)
    }

    /// What that write arms.
    pub fn txids_under_way(&self) -> impl Iterator<Item = (Txid, Submitter)> {
        self.under_way.iter().flat_map(|change| change.txids.iter().copied())
    }

    /// That write has ended. `apply` changes the table.
    pub fn handle_written<'a>(
        &mut self,
        result: Result<(), StorageError>,
        apply: impl FnOnce(Judged) -> &'a Table,
    ) {
        let Some(UnderWay { way: Way::Written(_, judged), calls, states, .. }) =
            self.under_way.take()
        else {
            return;
        };
        match result {
            Ok(()) => {
                self.doubted_states.retain(|slot| !states.contains(slot));
                self.succeed(calls, apply(*judged))
            }
            Err(error @ (StorageError::Failed(_) | StorageError::Full(_))) => {
                self.fail(calls, || Reply::StorageFailed(error.clone()))
            }
            Err(error @ StorageError::InDoubt(_)) => {
                self.doubted_states.extend(states);
                self.fail(calls, || Reply::InDoubt(error.clone()))
            }
        }
    }

    /// An entry of the log, of any kind, has been applied.
    pub fn handle_applied(&mut self, (applied, entry): (u64, &[u8]), table: &Table) {
        let is_decided = |change: &mut UnderWay| matches!(change.way, Way::Logged { index, .. } if index <= applied);
        match self.under_way.take_if(is_decided) {
            Some(UnderWay { way: Way::Logged { bytes, .. }, calls, .. }) if bytes == entry => {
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
        state: (&Table, &Removals, &Reconciler),
        line: &mut Calls,
        cx: &Context<'_>,
    ) -> (Entry, Vec<Waiting>) {
        let mut draft = PendingEntry::new(state, (self.fresh_id, self.quota), cx);
        let mut calls = Vec::<Waiting>::new();
        while let Some(mut call) =
            self.waiting.pop_front_if(|call| draft.has_room_for(&call.change))
        {
            let arming = call.change.next_item().and_then(|item| item.armed()).zip(call.after);
            let is_late = call.change.source == Source::Call
                && arming.is_some_and(|(armed, after)| {
                    is_overtaken(armed, after, line, &state.2.records)
                });
            let quota = (!call.is_begun && call.id.is_some()).then_some(self.quota);
            let (batch, committed) = (call.change.batch, draft.entry.judged_at);
            let outcome = if batch.is_some_and(|batch| line.is_halted(batch)) {
                Err(Reply::NotLeader.into())
            } else if is_late {
                Err(Reply::Void { committed, has_ended: true }.into())
            } else {
                draft.add(&mut call.change, call.after, quota)
            };
            match outcome {
                Ok(()) => calls.push(call),
                Err(reply) => {
                    if let (Reply::Void { .. }, Some(batch)) = (&*reply, batch) {
                        line.halt_batch(batch);
                    }
                    self.replies.extend(call.fail(*reply));
                }
            }
        }
        draft.entry.trim_tombstones(state.0, &state.2.records.catalog);
        (draft.entry, calls)
    }

    fn succeed(&mut self, mut calls: Vec<Waiting>, table: &Table) {
        let served = BTreeSet::from_iter(calls.iter().filter_map(|call| call.owner));
        if let Some(long) = calls.pop_if(|call| !call.change.steps.is_empty()) {
            self.waiting.push_front(Waiting { is_begun: true, ..long });
        }
        // Owners take turns. No row is two owners', so only the order of each one's own calls matters.
        let has_had_turn = |call: &Waiting| call.owner.is_some_and(|it| served.contains(&it));
        self.waiting.make_contiguous().sort_by_key(has_had_turn);
        for Waiting { id, change, is_disarming, reply, .. } in calls {
            let Some(id) = id else { continue };
            match reply {
                Some(reply) => self.replies.push((id, reply)),
                None if is_disarming => self.disarmed.push(id),
                None if change.source == Source::Copy => {
                    self.replies.push((id, Reply::Imported(change.outcome)))
                }
                None => self.replies.push((
                    id,
                    Reply::Watching(Ok(table.census.usage(change.caller.0).watched as usize)),
                )),
            }
        }
    }

    fn fail(&mut self, calls: Vec<Waiting>, reply: impl Fn() -> Reply) {
        self.replies.extend(calls.into_iter().filter_map(|call| call.fail(reply())));
    }
}

impl Waiting {
    fn new(id: Option<CallId>, change: WatchChange, routing: Option<Routing>) -> Self {
        let (after, is_disarming) = (routing.map(|routing| routing.after), change.is_of_channel());
        let owner = id.and(change.next_item()).map(|item| item.owner());
        Self {
            id,
            owner,
            after,
            change,
            is_begun: false,
            is_disarming,
            is_urgent: false,
            reply: None,
        }
    }

    /// A reply that promises no effect does not fit a call that has had some.
    fn fail(self, reply: Reply) -> Option<(CallId, Reply)> {
        let reply = match reply {
            Reply::StorageFailed(error) if self.is_begun => Reply::InDoubt(error),
            Reply::NotLeader | Reply::Void { .. } if self.is_begun => Reply::Undecided,
            reply => reply,
        };
        Some((self.id?, self.reply.unwrap_or(reply)))
    }
}
