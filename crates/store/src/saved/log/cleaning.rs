//! Emptying the oldest segment: to give its space back, or because it is damaged.
//!
//! The index knows each live record, and each has its own checksum, so damage to anything else costs nothing.
//! The store's owner is told of the records that are lost. Their file stays until it has written each of them
//! again or deleted it, so a start that comes first still finds the damage.

use std::time::{Duration, Instant};

use super::{Log, SLACK_BYTES, read_tail};
use crate::checksum::CHECKSUM_BYTES;
use crate::saved::disk::DAMAGED;
use crate::saved::entry::{self, EntryBuilder};
use crate::saved::error::Failure;
use crate::saved::index::Located;
use crate::saved::segment::GROWTH_BYTES;
use crate::saved::twins::Copies;

/// The dead bytes that are put up with, as a fraction of the live ones.
const LIVE_PER_DEAD: u64 = 4;
/// A record that the disk will not give back is lost only after this long, and only if the disk works otherwise.
const OUTAGE: Duration = Duration::from_secs(if cfg!(test) { 0 } else { 300 });

/// What has been found wrong with the oldest segment.
#[derive(Debug, Default)]
pub(super) enum Mending {
    #[default]
    Needless,
    UnreadableSince(Instant),
    /// These records have been reported as lost.
    Reported(Vec<Located>),
    /// Every live record can be read, and only has to be copied.
    Copying,
}

impl Log {
    /// Whether enough of the log is dead to be worth [cleaning](Self::clean), or some is damaged or outdated.
    pub fn wants_cleaning(&self) -> bool {
        if let Mending::Reported(lost) = &self.mending
            && lost.iter().any(|lost| self.reader.index().is_live(lost.key, lost.position()))
        {
            return false;
        }
        let live_bytes = self.reader.index().live_bytes() + self.twins.bytes();
        self.size_bytes().saturating_sub(live_bytes) > live_bytes / LIVE_PER_DEAD + SLACK_BYTES
            || self.reader.has_suspect_segment()
            || self.can_renew_oldest()
    }

    /// Whether an earlier release has left what a salvage would misread. Copying that frees next to nothing, so it
    /// must not take the room that a nearly full disk has for new records.
    fn can_renew_oldest(&self) -> bool {
        let index = self.reader.index();
        let end = index.segments.get(1).map_or(self.end, |next| next.start);
        let needed_bytes = 2 * (end - self.cleaned_to + GROWTH_BYTES);
        (!index.segments[0].is_sealed || index.segments[0].start < self.last_unstamped)
            && self.dir.free_bytes().is_ok_and(|free_bytes| free_bytes >= needed_bytes)
    }

    /// Goes through about `max_bytes` of the oldest segment and commits its live records again.
    /// Removes the segment once it has none. Deletions need no copy: nothing older is left.
    /// Returns the keys of the records that it has found to be lost.
    pub fn clean(&mut self, max_bytes: u64) -> Result<Vec<u64>, Failure> {
        self.reader.check_writable()?;
        if !matches!(self.mending, Mending::Needless) {
            return self.mend();
        }
        if self.reader.index().segments.len() == 1 || !self.newest.is_sealed {
            self.make_room(0).and_then(|()| self.start_segment()).map_err(Failure::Io)?;
        }
        let [oldest, next] = [0, 1].map(|at| self.reader.index().segments[at].clone());
        let mut position = self.cleaned_to.max(oldest.first_entry());
        let until = next.start.min(position + max_bytes);
        let mut copies = self.twins.copies();
        while position < until {
            let entry = match oldest.read_entry(position) {
                Ok(entry) => entry,
                Err(failure) => {
                    let (file, cause) = (oldest.name(), failure.detail());
                    tracing::warn!(file, cause, "moving the saved packages out of a damaged file");
                    return self.mend();
                }
            };
            self.copy_live(position, &entry, &mut copies);
            position += entry.len() as u64;
        }
        if let Some(copies) = copies.finish() {
            self.append(copies)?;
        }
        self.cleaned_to = position;
        if position == next.start {
            self.remove_oldest()?;
        }
        Ok(Vec::new())
    }

    fn mend(&mut self) -> Result<Vec<u64>, Failure> {
        let end = self.reader.index().segments[1].start;
        self.reader.suspect(end - 1);
        let (reader, mut lost) = (self.reader.clone(), Vec::new());
        for located in reader.locate_from(0).filter(|located| located.position() < end) {
            if self.is_lost(&located)? {
                lost.push(located);
            }
        }
        let keys = Vec::from_iter(lost.iter().map(|located| located.key));
        self.mending = match lost.is_empty() && !matches!(self.mending, Mending::Reported(_)) {
            true => Mending::Copying,
            false => Mending::Reported(lost),
        };
        if keys.is_empty() {
            self.leave_oldest()?;
        }
        Ok(keys)
    }

    /// Fails while the disk may only be away.
    fn is_lost(&mut self, located: &Located) -> Result<bool, Failure> {
        let failure = match located.read() {
            Ok(_) => return Ok(false),
            Err(Failure::Damaged(_)) => return Ok(true),
            Err(failure) => failure,
        };
        let Mending::UnreadableSince(since) = self.mending else {
            self.mending = Mending::UnreadableSince(Instant::now());
            return Err(failure);
        };
        if since.elapsed() < OUTAGE {
            return Err(failure);
        }
        self.probe_disk()?;
        let is_lost = located.read().is_err();
        self.probe_disk().map(|()| is_lost)
    }

    fn probe_disk(&mut self) -> Result<(), Failure> {
        self.append(EntryBuilder::new())?;
        read_tail(&self.newest, self.end).map(drop).map_err(Failure::Io)
    }

    pub(super) fn leave_oldest(&mut self) -> Result<(), Failure> {
        let end = self.reader.index().segments[1].start;
        self.copy_records_before(end)?;
        self.remove_oldest()
    }

    fn remove_oldest(&mut self) -> Result<(), Failure> {
        // The log says that the file is not needed before it goes, or it would be missed. And
        // one removal is synced before the next, or a power cut could leave a gap.
        self.append(EntryBuilder::new())?;
        let name = self.reader.index().segments[0].name();
        // An earlier try may have failed after the rename.
        let removed = match self.mending {
            Mending::Reported(_) if self.dir.has(&name)? => self.dir.set_aside(&name, DAMAGED),
            _ => self.dir.remove(&name).and_then(|()| self.dir.sync()),
        };
        removed.map_err(Failure::Io)?;
        self.mending = Mending::Needless;
        self.twins.handle_removed(self.reader.index_mut().segments.remove(0).start);
        Ok(())
    }

    fn copy_live(&self, position: u64, entry: &[u8], copies: &mut Copies) {
        let index = self.reader.index();
        for change in entry::changes(entry) {
            if let Some(checksummed) = change.checksummed
                && index.is_live(change.key, position + change.offset as u64)
            {
                copies.push(change.key, &checksummed[..checksummed.len() - CHECKSUM_BYTES]);
            }
        }
    }
}
