//! Which of two calls is the later: the one that has *seen* the other. No clock has a say.
//!
//! A *writer* is one run of a gateway, or of a node for the calls that come to it unstamped. It
//! numbers its calls with rising *ticks*. A call has seen its own writer's earlier calls, those
//! up to the ticks that its writer had heard of, and those that it was shown while its client waited. So it
//! has never seen one that began after it was answered.
//! Of two calls that have not seen each other, neither ends the other.

use std::cmp::Ordering;
use std::sync::Arc;

use ferro_wire::{Reader, WireError, Writer};
use smallvec::{SmallVec, smallvec};

/// Stops a record that is repeated through many restarts from growing for ever, and keeps what a
/// call has seen small enough for a request's head. The lowest ticks are forgotten.
const MAX_WRITERS: usize = 256;

/// When a call was made, in microseconds since 1970, or just after the stamps that it met if those
/// are higher. It says which of several live records is the newest, and ends none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp(pub u64);

/// Names one call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    /// Drawn at random at every start. Callers that give only a stamp are all writer 0.
    pub writer: u64,
    /// Higher for each later call of that writer.
    pub tick: u64,
}

/// What the caller of several nodes says of a call, so that all of them order it alike.
#[derive(Clone, Debug)]
pub struct GivenStamp {
    /// The call's stamp.
    pub stamp: Stamp,
    /// Its name. Without one the caller trusts its clock, and has seen whatever has a lower stamp.
    pub mark: Option<Mark>,
    /// The last call of each other writer that it has seen.
    pub seen: Arc<[Mark]>,
}

/// The last call of each writer that a record has seen, in the order of the writers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Order(SmallVec<[Seen; 1]>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Seen {
    mark: Mark,
    /// Whether this call saved the record. Several did, if repeats had not seen each other.
    is_own: bool,
}

impl GivenStamp {
    /// That of the call which comes this many places later in a batch.
    pub fn after(&self, calls: u64) -> Self {
        let mark = self.mark.map(|it| Mark { tick: it.tick + calls, ..it });
        Self { stamp: Stamp(self.stamp.0 + calls), mark, seen: self.seen.clone() }
    }
}

impl From<Stamp> for GivenStamp {
    fn from(stamp: Stamp) -> Self {
        Self { stamp, mark: None, seen: Arc::default() }
    }
}

impl Order {
    /// That of a call which has seen no other writer.
    pub(super) fn new(mark: Mark) -> Self {
        Self(smallvec![Seen { mark, is_own: true }])
    }

    /// That of a call which has only a stamp.
    pub(super) fn bare(stamp: Stamp) -> Self {
        Self::new(Mark { writer: 0, tick: stamp.0 })
    }

    pub(super) fn marks(&self) -> impl Iterator<Item = Mark> {
        self.0.iter().map(|it| it.mark)
    }

    /// The call that saved the record, unless several did.
    pub(super) fn only_mark(&self) -> Option<Mark> {
        let mut own = self.own_marks();
        own.next().filter(|_| own.next().is_none())
    }

    pub(super) fn tick_of(&self, writer: u64) -> Option<u64> {
        self.place_of(writer).ok().map(|at| self.0[at].mark.tick)
    }

    /// Whether it forgets a writer for each new one.
    pub(super) fn is_full(&self) -> bool {
        self.0.len() >= MAX_WRITERS
    }

    pub(super) fn reaches(&self, mark: Mark) -> bool {
        self.tick_of(mark.writer) >= Some(mark.tick)
    }

    /// Whether it has seen every call that saved the other record.
    pub(super) fn has_seen(&self, other: &Self) -> bool {
        other.own_marks().all(|mark| self.reaches(mark))
    }

    /// Adds what a call has been shown of other writers. Returns whether any of it was news.
    pub(super) fn learn(&mut self, marks: impl Iterator<Item = Mark>) -> bool {
        let before = self.clone();
        for mark in marks {
            match self.place_of(mark.writer) {
                Ok(at) if self.0[at].is_own => {}
                Ok(at) => self.0[at].mark = mark.max(self.0[at].mark),
                Err(at) => self.0.insert(at, Seen { mark, is_own: false }),
            }
        }
        self.trim();
        *self != before
    }

    /// Makes one of two copies of a record, each with whether it is abandoned. A call stays the
    /// record's own unless either copy has seen it repeated or abandoned, and a record that is left
    /// with none is abandoned. Nodes that go on merging each other's copies come to agree.
    pub(super) fn merge(copies: [(&Self, bool); 2]) -> (Self, bool) {
        let live = copies.map(|(order, is_abandoned)| {
            order.0.iter().map(move |it| Seen { is_own: it.is_own && !is_abandoned, ..*it })
        });
        let merged = Self::join(live.into_iter().flatten(), |a, b| a && b);
        if merged.own_marks().next().is_some() {
            return (merged, false);
        }
        let mut merged = Self::join(copies.iter().flat_map(|it| it.0.0.clone()), |a, b| a || b);
        // Only forged copies can each have seen all the other's calls.
        let has_own = merged.0.iter().any(|it| it.is_own);
        merged.0[0].is_own |= !has_own;
        (merged, true)
    }

    /// Nearly every record has one mark, whose tick is its `stamp`. That takes nine bytes.
    pub(super) fn encode(&self, stamp: Stamp, bytes: &mut Vec<u8>) {
        match self.0[..] {
            [Seen { mark, .. }] if mark.tick == stamp.0 => bytes.varint(0).u64(mark.writer),
            _ => bytes.list(&self.0, |bytes, it| {
                bytes.u64(it.mark.writer).u64(it.mark.tick).flag(it.is_own)
            }),
        };
    }

    pub(super) fn decode(stamp: Stamp, reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let all = reader.list(MAX_WRITERS, |reader| {
            let mark = Mark { writer: reader.u64()?, tick: reader.u64()? };
            Ok(Seen { mark, is_own: reader.flag()? })
        })?;
        if all.is_empty() {
            return Ok(Self::new(Mark { writer: reader.u64()?, tick: stamp.0 }));
        }
        let is_well_formed = all.is_sorted_by(|a, b| a.mark.writer < b.mark.writer)
            && all.iter().any(|it| it.is_own);
        is_well_formed.then(|| Self(all.into())).ok_or(WireError::Invalid("order"))
    }

    /// The highest tick of each writer. At a tie, `is_own` decides from the two.
    fn join(all: impl Iterator<Item = Seen>, is_own: fn(bool, bool) -> bool) -> Self {
        let mut joined = Self(SmallVec::new());
        for new in all {
            match joined.place_of(new.mark.writer) {
                Err(at) => joined.0.insert(at, new),
                Ok(at) => match new.mark.cmp(&joined.0[at].mark) {
                    Ordering::Less => {}
                    Ordering::Equal => {
                        joined.0[at].is_own = is_own(joined.0[at].is_own, new.is_own)
                    }
                    Ordering::Greater => joined.0[at] = new,
                },
            }
        }
        joined.trim();
        joined
    }

    /// The calls that saved the record.
    pub(super) fn own_marks(&self) -> impl Iterator<Item = Mark> {
        self.0.iter().filter(|it| it.is_own).map(|it| it.mark)
    }

    fn place_of(&self, writer: u64) -> Result<usize, usize> {
        self.0.binary_search_by_key(&writer, |it| it.mark.writer)
    }

    fn trim(&mut self) {
        if self.0.len() > MAX_WRITERS {
            self.0.sort_unstable_by_key(|it| (!it.is_own, !it.mark.tick, it.mark.writer));
            self.0.truncate(MAX_WRITERS);
            self.0.sort_unstable_by_key(|it| it.mark.writer);
        }
    }
}

/// The last step of SplitMix64. It is written out because all nodes, of any version, must agree on it.
pub(super) fn mix(mut word: u64) -> u64 {
    word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}
