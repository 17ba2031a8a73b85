//! A call's place in the order: who gave it, and what the call does about records that it has not seen.

use std::time::Duration;

use ferro_chain::Tx;
use ferro_wire::Moment;
use ferro_wire::courier::MAX_CIRCLE_NAMES;

use super::search::{Caller, Obstacles, relations_of};
use crate::saved::calls::draft::{Position, Stop};
use crate::saved::calls::relations::Relations;
use crate::saved::catalog::Entry;
use crate::saved::context::Context;
use crate::saved::order::{GivenStamp, Mark, Order, Stamp, mix};
use crate::saved::reconciler::Reconciler;
use crate::saved::record::{Record, Terms};
use crate::saved::records::Records;
use crate::{Reply, StorageError};

/// The writers that a node remembers for its gateways, of which its own calls name the first few.
const MAX_HEARD: usize = 192;
const MAX_NAMED: usize = 128;
/// It keeps this many of the latest for good. A gateway names any other for as long as some node may lack its
/// records, so that one is forgotten when gateways have left it out so many times: 40 s for one gateway.
const ALWAYS_KEPT: usize = 16;
const MAX_OMISSIONS: u32 = 1_000;
/// Every builder is told when the latest writers change, which many busy ones could make them do with each call.
const CIRCLE_PAUSE: Duration = Duration::from_secs(1);

/// What a call's record starts with.
#[derive(Debug)]
pub(in crate::saved::calls) struct Stamping {
    pub caller: Caller,
    pub stamp: Stamp,
    pub order: Order,
}

/// Stamps the calls that come without one.
#[derive(Debug)]
pub(in crate::saved) struct Stamper {
    last: Mark,
    /// The last call of each writer that it has heard of, the latest first, and how often it has been left out since.
    heard: Vec<(Mark, u32)>,
    /// Whether another has come to be among the latest, and when that may next be told.
    circle: (bool, Moment),
}

impl Stamper {
    /// `seed` must differ at every start.
    pub fn new(seed: u64) -> Self {
        // It keys hash tables too, and a writer is shown to clients.
        let hash = ferro_chain::hashing::sha256(&[b"writer", &seed.to_le_bytes()]);
        let writer = u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
        let last = Mark { writer: writer | 1, tick: 0 };
        Self { last, heard: Vec::new(), circle: (false, Moment::START) }
    }

    /// When [`poll_circle`](Self::poll_circle) next has something.
    pub fn circle_at(&self) -> Moment {
        if self.circle.0 { self.circle.1 } else { Moment::NEVER }
    }

    /// The latest writers, if they have changed.
    pub fn poll_circle(&mut self, now: Moment) -> Option<Vec<u64>> {
        (self.circle_at() <= now).then(|| {
            self.circle = (false, now + CIRCLE_PAUSE);
            self.latest_writers().collect()
        })
    }

    /// Takes what a gateway has heard of, and returns all that this node has.
    pub fn share(&mut self, marks: &[Mark]) -> Vec<Mark> {
        marks.iter().rev().for_each(|mark| self.hear(*mark));
        // A gateway that has nothing to say may not have heard any node yet.
        if !marks.is_empty() {
            for (heard, omissions) in self.heard.iter_mut().skip(ALWAYS_KEPT) {
                let is_named = marks.iter().any(|it| it.writer == heard.writer);
                *omissions = if is_named { 0 } else { *omissions + 1 };
            }
            self.heard.retain(|(_, omissions)| *omissions < MAX_OMISSIONS);
        }
        self.heard.iter().map(|(mark, _)| *mark).collect()
    }

    pub(in crate::saved::calls) fn stamping(
        &mut self,
        given: Option<GivenStamp>,
        cx: &Context<'_>,
    ) -> Stamping {
        match given {
            None => {
                self.last.tick = (self.last.tick + 1).max(cx.clock.unix_ms * 1_000);
                let (stamp, mut order) = (Stamp(self.last.tick), Order::new(self.last));
                self.hear(self.last);
                order.learn(self.heard.iter().map(|(mark, _)| *mark).take(MAX_NAMED));
                Stamping { caller: Caller::Node, stamp, order }
            }
            Some(GivenStamp { stamp, mark: None, .. }) => {
                Stamping { caller: Caller::Clock, stamp, order: Order::bare(stamp) }
            }
            Some(GivenStamp { stamp, mark: Some(mark), seen }) => {
                // Its gateway may be killed before it has told anybody else.
                self.hear(mark);
                let mut order = Order::new(mark);
                order.learn(seen.iter().copied());
                Stamping { caller: Caller::Gateway, stamp, order }
            }
        }
    }

    fn latest_writers(&self) -> impl Iterator<Item = u64> {
        self.heard.iter().take(MAX_CIRCLE_NAMES).map(|(mark, _)| mark.writer)
    }

    /// Callers that give only stamps are not one writer, so a tick of theirs says nothing of the others.
    fn hear(&mut self, mark: Mark) {
        let is_known = |(it, _): &(Mark, _)| it.writer == mark.writer && it.tick >= mark.tick;
        if mark.writer != 0 && !self.heard.iter().any(is_known) {
            let is_among_latest = self.latest_writers().any(|it| it == mark.writer);
            self.circle.0 |= !is_among_latest;
            self.heard.retain(|(it, _)| it.writer != mark.writer);
            self.heard.insert(0, (mark, 0));
            self.heard.truncate(MAX_HEARD);
        }
    }
}

impl Position for Stamping {
    fn record(&self, terms: Terms, members: Box<[Tx]>) -> Record {
        Record { order: self.order.clone(), ..Record::new(self.stamp, terms, members) }
    }

    fn relate(
        &self,
        record: &mut Record,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Relations, Stop> {
        relate(record, self.caller, reconciler, cx)
    }

    fn may_overtake(&self) -> bool {
        self.caller != Caller::Node
    }
}

/// Finds a record's relations, once it has seen all of them. It stops if its caller must be told first.
pub(super) fn relate(
    record: &mut Record,
    caller: Caller,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<Relations, Stop> {
    loop {
        let (relations, obstacles) = relations_of(record, Some(caller), reconciler, cx)?;
        let Some(Obstacles { stamp, marks, has_seen_it, .. }) = obstacles else {
            record.stamp = least_stamp(record, &relations, &reconciler.records)?;
            return Ok(relations);
        };
        match caller {
            Caller::Gateway => {
                let marks = marks.into_iter().map(|(writer, tick)| Mark { writer, tick });
                return Err(Reply::LaterStamp(stamp, marks.collect()).into());
            }
            Caller::Clock if has_seen_it || stamp > record.stamp => {
                let stamp = stamp.max(Stamp(marks.get(&0).copied().unwrap_or(0)));
                return Err(Reply::LaterStamp(stamp, Vec::new()).into());
            }
            Caller::Clock => {}
            Caller::Node => record.stamp = record.stamp.max(Stamp(stamp.0.saturating_add(1))),
        }
        // An import claims to be a later call of ours. Another writer can have seen that too.
        if let Some(own) = record.order.only_mark().filter(|_| has_seen_it) {
            let other = Order::new(Mark { writer: mix(own.writer) | 1, ..own });
            let seen = std::mem::replace(&mut record.order, other);
            record.order.learn(seen.marks());
        }
        let marks = marks.into_iter().map(|(writer, tick)| Mark { writer, tick });
        if !record.order.learn(marks) && !has_seen_it {
            return Ok(relations);
        }
    }
}

/// A gateway is told to rise only once, perhaps by a node that lacked the highest stamp. So a call is
/// put no lower than the record that it repeats, and above the others with its members that it has seen.
fn least_stamp(
    record: &Record,
    relations: &Relations,
    records: &Records,
) -> Result<Stamp, StorageError> {
    let repeated = relations.repeats.and_then(|it| it.slot(&records.catalog));
    let mut stamp = repeated.map_or(record.stamp, |it| records.catalog[it].stamp.max(record.stamp));
    let own = record.order.only_mark().filter(|it| it.writer != 0 && record.stamp.0 > it.tick);
    let is_earlier = |it: &Entry| {
        it.is_wanted() && it.stamp >= record.stamp && it.mark() != own && it.id != record.id()
    };
    for txid in record.names().filter(|_| own.is_some()) {
        // The catalog has no room for the several marks of a merged record.
        let may_be_seen = |it: &Entry| it.mark().is_none_or(|mark| record.order.reaches(mark));
        for found in records.named(txid, |it| is_earlier(it) && may_be_seen(it)) {
            let (_, other) = found?;
            if record.order.has_seen(&other.order) {
                stamp = stamp.max(Stamp(other.stamp.0.saturating_add(1)));
                break;
            }
        }
    }
    Ok(stamp)
}
