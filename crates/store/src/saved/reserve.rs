//! Room on the disk that only deleting, a ladder's climb and the ending of a record may use.
//!
//! A deletion is an entry too, and a file can go only once its live records have been copied. So a log
//! that had filled its disk could never give any of it back. A part is kept from the log, for
//! [spares](super::spares): the log takes room for each climb, and they take it once for each ladder.

use std::io::{self, ErrorKind};

use super::error::Failure;
use super::log::{Log, SLACK_BYTES};
use super::segment::GROWTH_BYTES;

/// A large log reserves this fraction of its size: half for a segment's records, half for deletions.
const BYTES_PER_RESERVED: u64 = 16;
/// Its size is rounded up to this.
const STEP_BYTES: u64 = 1 << 20;
/// Names get at least this fraction of it besides.
const LOG_BYTES_PER_NAME_BYTE: u64 = 4;
/// Twice a [slot](super::slots).
const BYTES_PER_NAME: u64 = 512;

#[derive(Default)]
pub struct Reserve {
    held_bytes: u64,
    /// Whether the disk has lacked room since a record was last saved.
    is_short: bool,
    /// Whether it has been whole, or a ladder has climbed. Otherwise deletions may need the little that there is.
    guards_names: bool,
    /// How many records may come to need a spare.
    names: u64,
    /// How much of its file holds spares, and cannot be given back.
    pinned_bytes: u64,
}

impl Reserve {
    /// If so, writes are made one at a time, so that none takes a deletion's room or fails it.
    pub fn is_short(&self) -> bool {
        self.is_short
    }

    /// Whether the next record may find no room, unless an earlier run has left a reserve.
    pub fn may_be_short(&self, log: &Log) -> bool {
        self.is_short
            || log.directory().free_bytes().is_ok_and(|bytes| bytes < self.wanted_bytes(log))
    }

    pub fn note_climb(&mut self) {
        self.guards_names = true;
    }

    pub fn expect_names(&mut self, names: u64) {
        self.names = names;
    }

    pub fn pin(&mut self, bytes: u64) {
        self.pinned_bytes = bytes;
    }

    /// Runs `save` only if the reserve is whole.
    pub fn keep(
        &mut self,
        log: &mut Log,
        save: impl FnOnce(&mut Log) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let saved = self.fill(log).and_then(|()| save(log));
        self.is_short = saved.as_ref().is_err_and(is_for_lack_of_room);
        saved
    }

    /// Runs `free`, and while the disk is full, again with a little more of the reserve's room. Whatever
    /// filled the disk would take any that is left lying, so what `free` gives back is set aside first.
    pub fn lend(
        &mut self,
        log: &mut Log,
        free: impl FnMut(&mut Log) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        self.lend_all_but(0, log, free)
    }

    /// The same for a fee bump or an abandonment. Those give nothing back, so they must leave most of the room.
    pub fn lend_to_ending(
        &mut self,
        log: &mut Log,
        save: impl FnMut(&mut Log) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        self.lend_all_but(bytes_for(log) / 4 * 3, log, save)
    }

    fn lend_all_but(
        &mut self,
        kept_bytes: u64,
        log: &mut Log,
        mut free: impl FnMut(&mut Log) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let mut freed = free(log);
        if freed.as_ref().is_err_and(is_for_lack_of_room) {
            self.is_short = true;
            // An earlier run may have left a reserve.
            _ = self.fill(log);
            let for_names = u64::from(self.guards_names) * self.bytes_for_names(log);
            let least = kept_bytes + for_names.max(self.pinned_bytes);
            while self.held_bytes > least && freed.as_ref().is_err_and(is_for_lack_of_room) {
                self.shrink_to(self.held_bytes.saturating_sub(GROWTH_BYTES).max(least), log);
                freed = free(log);
            }
        }
        if self.is_short {
            _ = self.fill(log);
        }
        freed
    }

    /// Takes as much as the disk has, and fails if that is too little.
    fn fill(&mut self, log: &Log) -> Result<(), Failure> {
        let wanted_bytes = self.wanted_bytes(log);
        if self.held_bytes > 2 * wanted_bytes {
            // With room to spare it starts anew, since a file that is cut is no longer empty.
            let has_room =
                log.directory().free_bytes().is_ok_and(|free_bytes| free_bytes > self.held_bytes);
            self.shrink_to(if has_room { 0 } else { wanted_bytes }, log);
        }
        while self.held_bytes < wanted_bytes {
            let bytes = (self.held_bytes + 1).next_multiple_of(GROWTH_BYTES);
            match log.directory().reserve(bytes) {
                Err(error) if is_full(&error) => return Err(Failure::Io(error)),
                // The next write tries again, unless the file system cannot set room aside at all.
                Err(error) if error.kind() != ErrorKind::Unsupported => return Ok(()),
                _ => self.held_bytes = bytes,
            }
        }
        self.guards_names = true;
        Ok(())
    }

    fn wanted_bytes(&self, log: &Log) -> u64 {
        bytes_for(log) + self.bytes_for_names(log)
    }

    fn bytes_for_names(&self, log: &Log) -> u64 {
        let for_all = (self.names * BYTES_PER_NAME).next_multiple_of(GROWTH_BYTES);
        for_all.max(bytes_for(log) / LOG_BYTES_PER_NAME_BYTE)
    }

    fn shrink_to(&mut self, bytes: u64, log: &Log) {
        let (dir, bytes) = (log.directory(), bytes.max(self.pinned_bytes));
        // Deleting needs neither room nor a file descriptor, but leaves all of it lying for a moment.
        let is_held = dir.cut_reserve(bytes).is_ok()
            || self.pinned_bytes > 0
            || dir.reserve(0).and_then(|()| dir.reserve(bytes)).is_ok();
        self.held_bytes = if is_held { bytes } else { 0 };
    }
}

/// A log that is too small to be cleaned has nothing to give back, and needs room only for climbs.
fn bytes_for(log: &Log) -> u64 {
    let size_bytes = Some(log.size_bytes()).filter(|bytes| *bytes > SLACK_BYTES);
    let wanted = |size: u64| (SLACK_BYTES + size / BYTES_PER_RESERVED).next_multiple_of(STEP_BYTES);
    size_bytes.map_or(STEP_BYTES, wanted)
}

fn is_for_lack_of_room(failure: &Failure) -> bool {
    matches!(failure, Failure::Io(error) if is_full(error))
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
