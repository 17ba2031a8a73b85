//! What memory holds of one record.

use ferro_wire::courier::Priority;

use crate::disk::format::{Body, RecordState, Serial};
use crate::record::{PackageId, Record, RecordKind, Submitter};
use crate::stamps::Timestamp;
use crate::supersede::{Bid, hash_of, outside_coins, successors_kept};
use crate::wish::Wish;

/// One record, in 72 bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub(crate) serial: Serial,
    pub(crate) id: PackageId,
    pub(crate) timestamp: Timestamp,
    /// A hash of the coins that it spends and does not create.
    pub(crate) coins: u32,
    /// See [`Wish::tag`].
    pub(crate) wish_tag: u8,
    pub(crate) bid: Bid,
    /// See [`successors_kept`].
    pub(crate) successors_kept: u8,
    pub(crate) priority: Priority,
    pub(crate) disk_bytes: u32,
    pub(crate) kind: RecordKind,
    pub(crate) submitter: Submitter,
    pub(crate) is_remainder: bool,
    pub(crate) was_armed: bool,
    pub(crate) has_ancestors: bool,
    /// Whether a call to this node's group made it.
    pub(crate) is_of_group: bool,
    /// See [`Record::is_imported`].
    pub(crate) is_imported: bool,
    /// Whether a group's member has it from a call that may never be committed.
    pub(crate) is_in_doubt: bool,
    /// See [`RecordState::logged_rung`].
    pub(crate) logged_rung: u8,
    pub(crate) state: State,
    /// It follows the chain until blocks end it, and is never offered or shown.
    pub(crate) is_abandoned: bool,
    /// The same, because this node has a later package that supersedes it.
    pub(crate) is_superseded: bool,
    pub(crate) has_record_state: bool,
    pub(crate) told: Told,
    /// Whether only the pool's floor or cap refused it the last time.
    pub(crate) is_under_floor: bool,
    /// How often in a row it was woken to no effect.
    pub(crate) vain_wakings: u8,
}

/// Where a record stood when it was last reconciled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    /// It has not been offered since it was loaded, imported or revived.
    Unjudged,
    /// All that is unconfirmed of it is in the pool.
    Pooled,
    /// The pool has dropped or refused some of it.
    Waiting,
    /// Its last member confirmed at this height.
    Confirmed { height: u32 },
    /// A conflict confirmed at this height, or unseen before it.
    Conflicted { height: u32 },
}

/// What clients have heard of a record's being out of the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Told {
    Nothing,
    Displaced,
    Waiting,
    /// It lacks an ancestor. Listings go by this too.
    Unknown,
}

impl Entry {
    pub(crate) fn new(serial: Serial, record: &Record, disk_bytes: usize) -> Self {
        Self {
            serial,
            id: record.id(),
            timestamp: record.timestamp,
            coins: hash_of(outside_coins(record)),
            wish_tag: Wish::of(record).map_or(0, |wish| wish.tag()),
            bid: Bid::of(record),
            successors_kept: successors_kept(record),
            priority: record.priority,
            disk_bytes: u32::try_from(disk_bytes).unwrap_or(u32::MAX),
            kind: record.kind(),
            submitter: record.submitter,
            is_remainder: record.is_remainder,
            was_armed: record.fuse.is_some(),
            has_ancestors: !record.ancestors.is_empty(),
            is_of_group: record.after.is_some(),
            is_imported: record.is_imported,
            is_in_doubt: record.after.is_some() && !serial.is_logged() && record.is_of_a_call(),
            logged_rung: 0,
            state: State::Unjudged,
            is_abandoned: false,
            is_superseded: false,
            has_record_state: false,
            told: Told::Nothing,
            is_under_floor: false,
            vain_wakings: 0,
        }
    }

    /// Whether a member has it from outside its group's log, where clients may have been told of it.
    pub(crate) fn is_from_before(&self) -> bool {
        !self.serial.is_logged() && !self.is_of_group
    }

    /// Whether a member is to have it adopted. An ending from before may be one that another member missed.
    pub(crate) fn is_parked(&self) -> bool {
        self.is_from_before() || !self.serial.is_logged() && self.is_wanted()
    }

    pub(crate) fn may_be_of(&self, wish: &Wish) -> bool {
        (self.submitter, self.wish_tag) == (wish.owner, wish.tag())
    }

    pub(super) fn is_like(&self, other: &Self) -> bool {
        let likeness = |entry: &Self| (entry.is_superseded, entry.coins, entry.submitter);
        likeness(self) == likeness(other)
    }

    /// Whether it is a package or ladder that a client still wants.
    pub(crate) fn is_wanted(&self) -> bool {
        !self.is_idle() && self.kind != RecordKind::Abandonment
    }

    /// Whether it is an abandonment, and one that can end the records of `owner`.
    pub(crate) fn abandons(&self, owner: Submitter) -> bool {
        self.kind == RecordKind::Abandonment && self.submitter.reaches(owner)
    }

    /// Whether a later call has ended it.
    pub(crate) fn is_idle(&self) -> bool {
        self.is_abandoned || self.is_superseded
    }

    /// Whether it is listed only on request.
    pub(crate) fn is_hidden(&self) -> bool {
        self.is_superseded && self.kind != RecordKind::Ladder
    }

    /// Its place among the [committed](super::Catalog::is_committed) records, if it is one.
    pub(crate) fn index(&self) -> u64 {
        self.serial.index().unwrap_or(self.serial.0 + 1)
    }

    /// Orders records by their timestamps, the earliest first. A remainder comes after its record, and an ended
    /// copy after a live one.
    pub(crate) fn recency(&self) -> impl Ord + use<> {
        let is_abandonment = self.kind == RecordKind::Abandonment;
        (self.timestamp, is_abandonment, self.is_remainder, self.id, self.is_idle())
    }

    /// Whether it belongs in the pool, as far as is known.
    pub(crate) fn is_open(&self) -> bool {
        self.is_wanted() && self.state.settled_height().is_none()
    }

    /// Whether a client still wants it, and the chain has a conflict of it.
    pub(crate) fn is_conflicted(&self) -> bool {
        self.is_wanted() && matches!(self.state, State::Conflicted { .. })
    }

    /// The keys that the disk may hold it under.
    pub(crate) fn keys(&self) -> impl Iterator<Item = u64> + use<> {
        [self.serial.body_key()]
            .into_iter()
            .chain(self.has_record_state.then_some(self.serial.state_key()))
    }
}

impl Body {
    /// Its entry, and the keys and values that hold it with this record state.
    pub(crate) fn puts(
        &self,
        record_state: RecordState,
        serial: Serial,
    ) -> (Entry, Vec<(u64, Vec<u8>)>) {
        let (bytes, has_record_state) = (self.encode(), record_state != RecordState::default());
        let entry = Entry { has_record_state, ..Entry::new(serial, &self.record, bytes.len()) };
        let record_state = has_record_state.then(|| (serial.state_key(), record_state.encode()));
        (entry, [(serial.body_key(), bytes)].into_iter().chain(record_state).collect())
    }
}

impl State {
    /// The height of the block that confirmed or conflicted the record.
    pub(crate) fn settled_height(self) -> Option<u32> {
        match self {
            Self::Confirmed { height } | Self::Conflicted { height } => Some(height),
            _ => None,
        }
    }
}
