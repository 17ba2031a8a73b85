//! Room on the disk that only deleting, and a ladder's climb, may use.
//!
//! A deletion is an entry too, and a file can go only once its live records have been copied. So a log
//! that had filled its disk could never give any of it back.

use std::io::ErrorKind;

use super::error::Failure;
use super::log::{Log, SLACK_BYTES};
use super::segment::GROWTH_BYTES;

/// A large log reserves this fraction of its size: half for a segment's records, half for deletions.
const BYTES_PER_RESERVED: u64 = 16;
/// Its size is rounded up to this.
const STEP_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub struct Reserve {
    held_bytes: u64,
    /// Whether the disk has lacked room since a record was last saved.
    is_short: bool,
}

impl Reserve {
    /// If so, writes are made one at a time, so that none takes a deletion's room or fails it.
    pub fn is_short(&self) -> bool {
        self.is_short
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
        mut free: impl FnMut(&mut Log) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let mut freed = free(log);
        if freed.as_ref().is_err_and(is_for_lack_of_room) {
            self.is_short = true;
            // An earlier run may have left a reserve.
            _ = self.fill(log);
            loop {
                self.shrink_to(self.held_bytes.saturating_sub(GROWTH_BYTES), log);
                freed = free(log);
                if self.held_bytes == 0 || !freed.as_ref().is_err_and(is_for_lack_of_room) {
                    break;
                }
            }
        }
        if self.is_short {
            _ = self.fill(log);
        }
        freed
    }

    /// Takes as much as the disk has, and fails if that is too little.
    fn fill(&mut self, log: &Log) -> Result<(), Failure> {
        // A log that is too small to be cleaned has nothing to give back, and needs room only for climbs.
        let size_bytes = Some(log.size_bytes()).filter(|it| *it > SLACK_BYTES);
        let wanted =
            |size: u64| (SLACK_BYTES + size / BYTES_PER_RESERVED).next_multiple_of(STEP_BYTES);
        let wanted_bytes = size_bytes.map_or(STEP_BYTES, wanted);
        if self.held_bytes > 2 * wanted_bytes {
            self.shrink_to(wanted_bytes, log);
        }
        while self.held_bytes < wanted_bytes {
            // Not every file system can set room aside.
            match log.directory().reserve(self.held_bytes + GROWTH_BYTES).map_err(Failure::Io) {
                Err(failure) if is_for_lack_of_room(&failure) => return Err(failure),
                _ => self.held_bytes += GROWTH_BYTES,
            }
        }
        Ok(())
    }

    fn shrink_to(&mut self, bytes: u64, log: &Log) {
        let dir = log.directory();
        let is_held = dir.reserve(0).and_then(|()| dir.reserve(bytes)).is_ok();
        self.held_bytes = if is_held { bytes } else { 0 };
    }
}

fn is_for_lack_of_room(failure: &Failure) -> bool {
    let Failure::Io(error) = failure else { return false };
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
