//! Making a sound store of all that is intact in a damaged one.
//!
//! The records are copied to new segments, and then the old ones are set aside. The new ones have
//! another secret unless a header is bad, so until that is done the store is still refused, and can be salvaged again.

use std::io;
use std::path::Path;

use super::Record;
use super::disk::{DAMAGED, Directory, DiskFile, UNREAD};
use super::entry::{self, EntryBuilder, Found, HEAD_BYTES, Head, SECTOR_BYTES};
use super::error::Failure;
use super::index::Index;
use super::log::{Log, NOTE_FILE, noted_end, read_note};
use super::reader::SavedReader;
use super::segment::{GROWTH_BYTES, Segment, name_of};
use super::unstamped::UnstampedRows;
use crate::dir::unless_at_fault;

/// More than any segment holds. No position in a file of unknown size may be used again.
const UNKNOWN_SIZE_BYTES: u64 = 1 << 36;

/// What a salvage has found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Salvaged {
    /// How many records the store has now.
    pub kept: usize,
    /// Each thing that was wrong, in words. Nothing was changed if there is none.
    pub damage: Vec<String>,
}

/// The writes that came after the last damaged byte, and so can lack no successor.
///
/// Cleaning moves old records to the end of the log, so it is the owner's [clock](super::SavedStore::tick) that tells which those are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spared {
    /// The first reading after that byte.
    pub from: u64,
    /// The log's [fingerprint](SavedReader::fingerprint).
    pub fingerprint: u64,
    /// The [position](SavedReader::position) after its last entry. Whoever knows of a later one knows of a lost tail.
    pub end: u64,
}

/// All that can be trusted in a log. Finding it changes nothing on the disk.
pub struct Remains {
    index: Index,
    /// What was wrong with the segments.
    damage: Vec<String>,
    /// Each with how much had been wrong before it.
    unstamped: UnstampedRows,
    /// See [`find_secrets`].
    unstated_secret: Option<u64>,
    /// The segments that gave back nothing at all.
    unread: Vec<String>,
    /// Whether no other file did either, as when the disk is only away.
    pub is_away: bool,
    pub spared: Option<Spared>,
    /// The first reading of the clock after the last thing that was wrong so far.
    reading: Option<u64>,
}

impl Remains {
    pub fn find(dir: &dyn Directory) -> Result<Self, Failure> {
        let (mut opened, mut unread, mut index) = (Vec::new(), Vec::new(), Index::default());
        for start in Segment::starts(dir)? {
            match unless_at_fault(dir.open_with_retry(&name_of(start)))? {
                Some(file) if is_readable(&*file) => opened.push(Segment::unchecked(start, file)?),
                _ => {
                    unread.push(name_of(start));
                    index.end = start + UNKNOWN_SIZE_BYTES;
                }
            }
        }
        let note = unless_at_fault(dir.open(NOTE_FILE).and_then(|note| read_note(&*note)))?;
        let is_away = opened.is_empty() && note.is_none();
        let note = note.unwrap_or_default();
        let (segments, unstated_secret) = find_secrets(opened, &note)?;
        let (damage, unstamped, spared, reading) = Default::default();
        let mut remains =
            Self { index, damage, unstamped, unstated_secret, unread, is_away, spared, reading };
        let mut reached = 0;
        for (at, segment) in segments.iter().enumerate() {
            let next_start = segments.get(at + 1).map(|next| next.start);
            let limit = segment.limit()?.min(next_start.unwrap_or(u64::MAX));
            let (bytes, bad_sectors) = segment.read_sectors(limit);
            reached = remains.read_segment(segment, &bytes);
            if bad_sectors > 0 {
                let name = segment.name();
                remains.damage.push(format!("{bad_sectors} sectors of {name} cannot be read"));
                // Any other has been seen to spoil an entry.
                let rest = segment.read(reached, limit.saturating_sub(reached) as usize);
                remains.reading.take_if(|_| rest.is_err());
            }
            if next_start.is_some_and(|start| reached < start) {
                let name = segment.name();
                remains.damage.push(format!("the writes after those in {name} are missing"));
                remains.reading = None;
            }
            remains.index.end = remains.index.end.max(limit).max(segment.first_entry());
        }
        remains.damage.extend(remains.unread.iter().map(|name| format!("{name} cannot be read")));
        remains.index.segments = segments;
        remains.spared = remains.spared_until(reached, &note);
        Ok(remains)
    }

    /// The entries have been read up to `end`. A tail that is lost is damage too.
    fn spared_until(&self, end: u64, note: &[u8]) -> Option<Spared> {
        let newest = self.index.segments.last()?;
        let is_one_log = self.index.segments.iter().all(|it| it.secret == newest.secret);
        let has_tail = noted_end(note, newest.secret).is_none_or(|noted| noted <= end)
            && self.unread.iter().all(|name| *name < newest.name());
        let from = self.reading.filter(|_| is_one_log && has_tail)?;
        Some(Spared { from, fingerprint: newest.fingerprint(), end })
    }

    /// Whether the segments themselves show that something is lost.
    pub fn shows_damage(&self) -> bool {
        !self.damage.is_empty()
    }

    /// Whether the disk has room for a copy of the records.
    pub fn fits(&self, dir: &dyn Directory) -> bool {
        let needed_bytes = self.index.live_bytes() / 8 * 9 + 2 * GROWTH_BYTES;
        dir.free_bytes().is_ok_and(|free_bytes| free_bytes >= needed_bytes)
    }

    /// Reads the records where they lie. Every write fails for `cause`.
    pub fn into_reader(self, path: &Path, cause: String) -> SavedReader {
        let reader = SavedReader::new(path, self.index);
        reader.refuse_writes(cause);
        reader
    }

    /// Replaces the log, which was refused for `cause`. The new one has `marks` too.
    pub fn rewrite(
        self,
        dir: Box<dyn Directory>,
        path: &Path,
        cause: String,
        marks: &[Record],
    ) -> Result<Salvaged, Failure> {
        let Self { index, mut damage, unstated_secret, unread, .. } = self;
        let old_names = Vec::from_iter(index.segments.iter().map(Segment::name));
        let start = index.end.next_multiple_of(HEAD_BYTES as u64);
        let mut log = Log::rewrite(dir, path, index, start, unstated_secret)?;
        let (kept, mut draft) = (log.reader().locate_from(0).count(), EntryBuilder::new());
        marks.iter().for_each(|(key, bytes)| draft.push(*key, Some(bytes)));
        log.commit(draft)?;
        unread.iter().try_for_each(|name| log.directory().set_aside(name, UNREAD))?;
        // Oldest first, so that no record outlasts its deletion.
        old_names.iter().try_for_each(|name| log.directory().set_aside(name, DAMAGED))?;
        damage.insert(0, cause);
        damage.dedup();
        Ok(Salvaged { kept, damage })
    }

    /// Makes the changes that can be trusted. Returns the position up to which the file is accounted for.
    fn read_segment(&mut self, segment: &Segment, bytes: &[u8]) -> u64 {
        let position = |at: usize| segment.start + at as u64;
        let mut at = HEAD_BYTES;
        while let Some(rest) = bytes.get(at..).filter(|rest| !entry::is_blank(rest)) {
            if let Found::Entry(_, entry) = entry::find(rest, segment.address(position(at))) {
                // A record is deleted once a later copy has taken its place, and that copy may be what is lost.
                // One that never took effect, or that a wallet has removed, has no such copy, and is deleted twice in a row to say so.
                // An unstamped row has only one deletion. Its copy is later than it, so earlier damage casts no doubt.
                let (mut last_deleted, damages) = (None, self.damage.len() as u64);
                for change in entry::changes(entry) {
                    let deleted = change.checksummed.is_none().then_some(change.key);
                    let harmless = self.unstamped.follow(change, damages).unwrap_or(0);
                    if deleted.is_none() || deleted == last_deleted || damages == harmless {
                        self.index.apply_one(position(at), change);
                    }
                    last_deleted = deleted;
                }
                self.reading = self.reading.or_else(|| entry::reading(entry));
                at += entry.len();
                continue;
            }
            let is_head =
                |at: &usize| Head::read(&bytes[*at..], segment.address(position(*at))).is_some();
            let next_head = || (at..bytes.len()).step_by(HEAD_BYTES).skip(1).find(is_head);
            let entry = entry::with_right_lengths(rest, segment.address(position(at)));
            let next =
                entry.map(|entry| at + entry.len()).or_else(next_head).unwrap_or(bytes.len());
            let (damaged, seal) = (&bytes[at..next], segment.seal());
            let (kept, lost) =
                pick_records(damaged, entry.is_some(), seal, position(at), &mut self.index);
            let what = segment.damage(position(at)).detail();
            self.damage.push(format!(
                "{what}: kept {kept} of its records, and lost the keys {lost:?} at least"
            ));
            (at, self.reading) = (next, None);
        }
        position(at)
    }
}

/// Puts back the segments that were set aside as unread, if they can be read now. A salvage must follow.
pub fn recall_unread(dir: &dyn Directory) -> io::Result<()> {
    for name in dir.names()? {
        if let Some(own_name) = name.strip_suffix(UNREAD)
            && !dir.has(own_name)?
            && dir.open(&name).is_ok_and(|file| is_readable(&*file))
        {
            dir.rename(&name, own_name)?;
        }
    }
    Ok(())
}

/// Whether it is empty, or gives back any sector.
fn is_readable(file: &dyn DiskFile) -> bool {
    let has_sector = |size| (0..size).step_by(SECTOR_BYTES).any(|at| file.read(at, 1).is_ok());
    file.size().is_ok_and(|size| size == 0 || has_sector(size))
}

/// What a bad header would have said is taken from the other files, or the records.
/// Some files may be those of an earlier try, with another secret.
///
/// Also returns a secret that no header states. The new log takes it, since it overwrites the note.
fn find_secrets(
    opened: Vec<(Segment, io::Result<bool>)>,
    note: &[u8],
) -> Result<(Vec<Segment>, Option<u64>), Failure> {
    let is_sound = |check: &io::Result<bool>| matches!(check, Ok(true));
    let mut known = Vec::from_iter(
        opened.iter().filter(|segment| is_sound(&segment.1)).map(|segment| segment.0.secret),
    );
    let (mut segments, mut unstated) = (Vec::<Segment>::new(), None);
    for (mut segment, header) in opened {
        if !is_sound(&header) {
            let (bytes, _) = segment.read_sectors(segment.limit()?);
            let is_secret = |seal| known.contains(&seal) || noted_end(note, seal).is_some();
            let before =
                segments.last().filter(|segment| segment.is_sealed).map(|segment| segment.secret);
            let secret =
                known.iter().copied().find(|secret| has_head(&segment, &bytes, *secret)).or(before);
            let guess = || last_seal(&segment, &bytes).filter(|_| secret.is_none());
            let seal = find_seal(&bytes, is_secret).or_else(guess);
            segment.secret = seal.or(secret).unwrap_or(segment.secret);
            segment.is_sealed = seal.or(before).is_some();
            unstated = unstated.or(seal.filter(|seal| !known.contains(seal)));
            known.extend(seal);
        }
        segments.push(segment);
    }
    Ok((segments, unstated))
}

/// Whether some entry was written with this secret. That shows in an unsealed segment too.
fn has_head(segment: &Segment, bytes: &[u8], secret: u64) -> bool {
    let mut guess = segment.clone();
    guess.secret = secret;
    let head_at = |at: usize| Head::read(&bytes[at..], guess.address(segment.start + at as u64));
    (HEAD_BYTES..bytes.len()).step_by(HEAD_BYTES).any(|at| head_at(at).is_some())
}

/// The secret, if any record in `bytes` is sealed with it.
fn find_seal(bytes: &[u8], is_secret: impl Fn(u64) -> bool) -> Option<u64> {
    let mut at = 0;
    while at < bytes.len() {
        match entry::change_at(bytes, at).and_then(|change| Some((change.seal()?, change.end()))) {
            Some((0, end)) => at = end,
            Some((seal, _)) if is_secret(seal) => return Some(seal),
            _ => at += 1,
        }
    }
    None
}

/// The seal of the whole entry that ends last. A likeness of an entry ends before the one it is in.
fn last_seal(segment: &Segment, bytes: &[u8]) -> Option<u64> {
    let entry_at = |at: usize| {
        let mut guess = segment.clone();
        guess.secret = entry::change_at(bytes, at + HEAD_BYTES)?.seal()?;
        match entry::find(&bytes[at..], guess.address(segment.start + at as u64)) {
            Found::Entry(_, entry) => Some((at + entry.len(), guess.secret)),
            Found::End | Found::Damage => None,
        }
    };
    (0..bytes.len()).step_by(HEAD_BYTES).filter_map(entry_at).max().map(|(_, seal)| seal)
}

/// Takes the intact records out of damaged entries. Returns their number, and the keys that are seen
/// to be lost. A deletion has no checksum, so none is believed: a record that comes back does less harm.
fn pick_records(
    bytes: &[u8],
    has_right_lengths: bool,
    seal: u64,
    position: u64,
    index: &mut Index,
) -> (usize, Vec<u64>) {
    let (mut kept, mut lost) = (0, Vec::new());
    // Where a label should be, if the one before it is right.
    let mut expected = HEAD_BYTES;
    let mut at = HEAD_BYTES;
    while at < bytes.len() {
        match entry::change_at(bytes, at) {
            Some(change) if change.seal() == Some(seal) => {
                index.apply_one(position, change);
                (kept, expected, at) = (kept + 1, change.end(), change.end());
            }
            Some(change)
                if at == expected && change.checksummed.is_none_or(|record| !record.is_empty()) =>
            {
                lost.extend(change.checksummed.map(|_| change.key));
                // A stranger can imitate unsealed records, so one is searched only if it must be.
                (expected, at) =
                    (change.end(), if has_right_lengths { change.end() } else { at + 1 });
            }
            _ => at += 1,
        }
    }
    (kept, lost)
}
