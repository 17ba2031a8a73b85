//! The one order of calls.
//!
//! Every call, row and firing takes its stamp here, above all that this node has given or met. No saved stamp ever
//! changes, though a [merge](crate::merge) may give an import another. The driver keeps the highest outside the store, as its [ceiling](crate::SavedReader::ceiling), so a call
//! that is made after a loss follows every backup, whatever the clock has done.
//!
//! Stamps may be far ahead of the clock, so the difference of two is no span of time.

use std::cell::Cell;

use ferro_wire::Clock;

/// Clocks that are set right differ by less than this.
const MAX_SKEW_US: u64 = 1_000_000;
/// While a store's stamps are ahead of its clock, they rise by one for each call, and by ten seconds for each start.
/// This is more than they do between a backup and an outage.
const ROOM_US: u64 = 600_000_000;

/// A call's place among all calls: its time in microseconds since 1970, or more if an earlier stamp was as high.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timestamp(pub u64);

/// Gives out stamps.
#[derive(Debug)]
pub(crate) struct Stamps {
    highest: Cell<Timestamp>,
    highest_imported: Cell<Timestamp>,
}

impl Timestamp {
    /// No clock gives a higher one. An import that had one could leave no room for the calls after it.
    pub(crate) const MAX_IMPORTED: Self = Self(1 << 62);

    pub(crate) fn at(clock: Clock) -> Self {
        Self(clock.unix_ms * 1_000)
    }

    pub(crate) fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Stamps {
    pub fn above(ceiling: Timestamp) -> Self {
        Self { highest: ceiling.into(), highest_imported: Cell::default() }
    }

    pub fn take(&self, clock: Clock) -> Timestamp {
        self.leave_room(clock);
        self.highest.set(self.highest().next().max(Timestamp::at(clock)));
        self.highest()
    }

    /// Stamps that are ahead of the clock tell no time. So the calls after such an import must not get the stamps that
    /// its store has gone on to take, or a later merge could take two calls for one.
    pub fn leave_room(&self, clock: Clock) {
        let Timestamp(imported) = self.highest_imported();
        let (Timestamp(now), least) = (Timestamp::at(clock), imported.saturating_add(ROOM_US));
        // Nor those of another store that has had the same import.
        if imported > now + MAX_SKEW_US && self.highest() < Timestamp(least) {
            self.follow(Timestamp(least.saturating_add(now % ROOM_US)));
        }
    }

    /// Has all later stamps follow one that is from the disk or the log.
    pub fn follow(&self, stamp: Timestamp) {
        self.highest.set(self.highest().max(stamp));
    }

    /// The same for one from a backup.
    pub fn follow_import(&self, stamp: Timestamp) {
        self.highest_imported.set(self.highest_imported().max(stamp));
        self.follow(stamp);
    }

    pub fn highest(&self) -> Timestamp {
        self.highest.get()
    }

    /// How far the backups go that this run has been given.
    pub fn highest_imported(&self) -> Timestamp {
        self.highest_imported.get()
    }
}
