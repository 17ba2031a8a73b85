//! Which of two calls is the later: the one that has *seen* the other. No clock has a say.
//!
//! A *writer* is one run of a gateway, or of a node for the calls that come to it unstamped. It
//! numbers its calls with rising *ticks*. A call has seen its own writer's earlier calls, and
//! those that it was shown while its client waited.

use ferro_relay::wire::{Reader, WireError, Writer};
use smallvec::{SmallVec, smallvec};

/// Stops a record that is repeated through many restarts from growing for ever, and keeps what a
/// call has seen small enough for a request's head.
pub const MAX_WRITERS: usize = 256;

/// When a call was made, in microseconds since 1970. Of two calls, the one with the higher stamp is
/// the later, in whatever order they arrive.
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

/// The last call of each writer that a record has seen, in the order of the writers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Order(SmallVec<[Seen; 1]>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Seen {
    mark: Mark,
    /// Whether this call saved the record.
    is_own: bool,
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
}
