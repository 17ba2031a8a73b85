//! Which of a store's calls came after a backup, and what it takes to say so in their stamps.
//!
//! Within one history stamps are exact, since each call rises above its kin. But a call that came after a loss
//! could not rise above what was lost. It follows the whole backup, whatever the clocks have said.

use ferro_chain::{OutPoint, Tx};
use ferro_pool::blockers::Subject;
use ferro_wire::Clock;

use super::catalog::{Catalog, Entry};
use super::record::{Record, Timestamp};

/// Clocks that are set right differ by less than this.
const MAX_SKEW_US: u64 = 1_000_000;

/// Where the history of an import parts from this store's.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Fork {
    /// It is from another store, or nobody has said.
    #[default]
    Unknown,
    /// The calls made here that have a higher index came after all of it.
    At(u64),
    /// It is from a stand-in. The calls made here that have a higher index may have come before or after it.
    Overlaps(u64),
    /// Nowhere. It is the store's own record, and is saved again for this change alone.
    Lift(Lift),
}

/// Raises one stamp, wherever it is from after `fork`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lift {
    pub from: Timestamp,
    pub to: Timestamp,
    pub fork: u64,
}

/// Where to look for all that a record or a row can end, or be ended by.
#[derive(Debug, Default)]
pub(crate) struct Ties {
    pub records: Vec<Subject>,
    pub rows: Vec<Subject>,
    /// It bears on every armed row of this funding outpoint.
    pub channel: Option<OutPoint>,
}

impl Fork {
    /// Leaves everything to the stamps.
    pub const NONE: Self = Self::At(u64::MAX);

    /// The calls made here that have a higher index than this came after an import with this stamp. Without a known
    /// fork, all of a group's did. So did all of a lone node's, and all that overlap the import, if the stamp is from
    /// the future, and proves nothing.
    pub fn index_for(self, Timestamp(stamp): Timestamp, catalog: &Catalog, clock: Clock) -> u64 {
        let is_ahead = stamp > Timestamp::at(clock).0 + MAX_SKEW_US;
        match self {
            Self::At(index) => index,
            Self::Unknown if is_ahead || catalog.is_of_member() => 0,
            Self::Overlaps(index) if is_ahead => index,
            Self::Unknown | Self::Overlaps(_) | Self::Lift(_) => u64::MAX,
        }
    }

    /// The same for the calls that cannot have known of that import.
    pub fn unaware_above(self, stamp: Timestamp, catalog: &Catalog, clock: Clock) -> u64 {
        if let Self::Overlaps(index) = self { index } else { self.index_for(stamp, catalog, clock) }
    }

    /// What a caller has said, who may know only that the later calls `overlap` the import.
    pub fn loosened(self, overlap: bool) -> Self {
        match self {
            Self::At(index) if overlap => Self::Overlaps(index),
            _ => self,
        }
    }
}

impl Lift {
    /// Returns whether the record has that stamp.
    pub fn apply(self, record: &mut Record) -> bool {
        let fuse = record.fuse.as_mut().filter(|fuse| fuse.call_index > self.fork);
        let first = (record.first_index > self.fork).then_some(&mut record.repeats_since);
        let stamps = first.into_iter().chain(fuse.map(|fuse| &mut fuse.armed_at));
        let stamps = stamps.chain([&mut record.timestamp]);
        let mut has_it = false;
        for stamp in stamps.filter(|stamp| **stamp == self.from) {
            (*stamp, has_it) = (self.to, true);
        }
        has_it
    }
}

impl Ties {
    pub fn of(record: &Record) -> Self {
        let coins = || record.submitted_txs().flat_map(Tx::outpoints);
        let txids = record.names().chain(coins().map(|coin| coin.txid)).map(Subject::Tx);
        let funding = record.fuse.as_ref().and_then(|fuse| fuse.funding);
        let rows = txids.chain(coins().chain(funding).map(Subject::Coin)).collect();
        Self { records: record.subjects().collect(), rows, channel: None }
    }
}

impl Catalog {
    /// Whether a call or a firing at this node or its group has saved a record, and no import.
    pub(super) fn is_made_here(&self, entry: &Entry) -> bool {
        !entry.is_imported && (entry.is_of_group || !self.is_of_member())
    }

    /// Whether one has, with a higher index than `fork`.
    pub(super) fn is_made_after(&self, fork: u64, entry: &Entry) -> bool {
        self.is_committed(entry) && self.is_made_here(entry) && entry.index() > fork
    }
}

impl Record {
    /// The index of the call to this node or its group that asked for it, or 0 if none is known to have.
    pub(super) fn call_index(&self, entry: &Entry, catalog: &Catalog) -> u64 {
        match &self.fuse {
            _ if !catalog.is_made_here(entry) => 0,
            Some(fuse) => fuse.call_index,
            // Its own index is that of whatever parted it from its record.
            None if self.is_remainder => 1,
            None if !catalog.is_committed(entry) => self.after.map_or(0, |after| after + 1),
            None => entry.index(),
        }
    }

    /// Makes it a repeat of `earlier`.
    pub(super) fn repeat(&mut self, (entry, earlier): (&Entry, &Self), catalog: &Catalog) {
        self.repeats_since = earlier.first_called_at();
        self.first_index = earlier.first_call_index(entry, catalog);
    }

    /// The [`call_index`](Self::call_index) of the first of its repeats.
    pub(super) fn first_call_index(&self, entry: &Entry, catalog: &Catalog) -> u64 {
        match self.repeats_since {
            Timestamp(0) => self.call_index(entry, catalog),
            _ => self.first_index,
        }
    }

    /// The stamps of its first call, its last call and its firing, as far as those came after `fork`.
    pub(super) fn stamps_after(
        &self,
        fork: u64,
        entry: &Entry,
        catalog: &Catalog,
    ) -> Vec<Timestamp> {
        let stamps = [
            (self.first_called_at(), self.first_call_index(entry, catalog)),
            (self.called_at(), self.call_index(entry, catalog)),
            (self.timestamp, entry.index()),
        ];
        stamps.into_iter().filter(|(_, index)| *index > fork).map(|(stamp, _)| stamp).collect()
    }
}
