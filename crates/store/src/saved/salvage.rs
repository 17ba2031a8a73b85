//! Making a sound store of all that is intact in a damaged one.
//!
//! The records are copied to new segments, and then the old ones are set aside. The new ones have
//! another secret, so until that is done the store is still refused, and can be salvaged again.

use std::path::Path;

use super::disk::Directory;
use super::entry::{self, Found, HEAD_BYTES, Head, SECTOR_BYTES};
use super::error::Failure;
use super::index::Index;
use super::log::Log;
use super::segment::Segment;

/// What a salvage has found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Salvaged {
    /// How many records the store has now.
    pub kept: usize,
    /// Each thing that was wrong, in words. Nothing was changed if there is none.
    pub damage: Vec<String>,
}

/// Salvages the log in `dir`, which was refused for `cause`.
pub fn salvage(dir: Box<dyn Directory>, path: &Path, cause: String) -> Result<Salvaged, Failure> {
    let segments = open_segments(&*dir)?;
    let (mut index, mut damage, mut end) = (Index::default(), vec![cause], 0);
    for (at, segment) in segments.iter().enumerate() {
        let next_start = segments.get(at + 1).map(|next| next.start);
        let limit = segment.limit()?.min(next_start.unwrap_or(u64::MAX));
        let reached = read_segment(segment, &read_sectors(segment, limit), &mut index, &mut damage);
        if next_start.is_some_and(|start| reached < start) {
            damage.push(format!("the writes after those in {} are missing", segment.name()));
        }
        end = limit.max(segment.first_entry());
    }
    index.segments.clone_from(&segments);
    let log = Log::rewrite(dir, path, index, end.next_multiple_of(HEAD_BYTES as u64))?;
    // Oldest first, so that no record outlasts its deletion.
    for name in segments.iter().map(Segment::name) {
        log.directory().rename(&name, &format!("{name}.damaged"))?;
        log.directory().sync()?;
    }
    damage.dedup();
    Ok(Salvaged { kept: log.reader().locate_from(0).count(), damage })
}

/// Opens them all. One with a bad header gets the secret of a sound one, if there is any.
fn open_segments(dir: &dyn Directory) -> Result<Vec<Segment>, Failure> {
    let opened = Segment::open_unchecked(dir)?.into_iter();
    let mut opened = Vec::from_iter(opened.map(|(it, is_sound)| (it, is_sound.unwrap_or(false))));
    if let Some(secret) = opened.iter().find(|it| it.1).map(|it| it.0.secret) {
        opened.iter_mut().filter(|it| !it.1).for_each(|it| it.0.secret = secret);
    }
    Ok(opened.into_iter().map(|(segment, _)| segment).collect())
}

/// The file up to `limit`, with zeros for each sector that cannot be read.
fn read_sectors(segment: &Segment, limit: u64) -> Vec<u8> {
    let sector = |position: u64| {
        let len = SECTOR_BYTES.min((limit - position) as usize);
        segment.read(position, len).unwrap_or_else(|_| vec![0; len])
    };
    segment
        .read(segment.start, (limit - segment.start) as usize)
        .unwrap_or_else(|_| (segment.start..limit).step_by(SECTOR_BYTES).flat_map(sector).collect())
}

/// Makes the changes that can be trusted. Returns the position up to which the file is accounted for.
fn read_segment(
    segment: &Segment,
    bytes: &[u8],
    index: &mut Index,
    damage: &mut Vec<String>,
) -> u64 {
    let position = |at: usize| segment.start + at as u64;
    let mut at = HEAD_BYTES;
    while let Some(rest) = bytes.get(at..).filter(|rest| !entry::is_blank(rest)) {
        if let Found::Entry(_, entry) = entry::find(rest, segment.address(position(at))) {
            index.apply(position(at), entry);
            at += entry.len();
            continue;
        }
        let is_head =
            |at: &usize| Head::read(&bytes[*at..], segment.address(position(*at))).is_some();
        let next_head = || (at..bytes.len()).step_by(HEAD_BYTES).skip(1).find(is_head);
        let entry = entry::with_right_lengths(rest, segment.address(position(at)));
        let next = entry.map(|it| at + it.len()).or_else(next_head).unwrap_or(bytes.len());
        let (kept, lost) = pick_records(&bytes[at..next], entry.is_some(), position(at), index);
        let what = segment.damage(position(at)).detail();
        damage.push(format!(
            "{what}: kept {kept} of its records, and lost the keys {lost:?} at least"
        ));
        at = next;
    }
    position(at)
}

/// Takes the intact records out of damaged entries. Returns their number, and the keys that are seen
/// to be lost. A deletion has no checksum, so none is believed: a record that comes back does less harm.
fn pick_records(
    bytes: &[u8],
    has_right_lengths: bool,
    position: u64,
    index: &mut Index,
) -> (usize, Vec<u64>) {
    let (mut kept, mut lost) = (0, Vec::new());
    // Where a label should be, if the one before it is right.
    let mut expected = HEAD_BYTES;
    let mut at = HEAD_BYTES;
    while at < bytes.len() {
        match entry::change_at(bytes, at) {
            Some(change) if change.is_intact() => {
                index.apply_one(position, change);
                (kept, expected, at) = (kept + 1, change.end(), change.end());
            }
            Some(change)
                if at == expected && change.checksummed.is_none_or(|it| !it.is_empty()) =>
            {
                lost.extend(change.checksummed.map(|_| change.key));
                // Strangers choose much of a record, so it is searched only if its length may be wrong.
                (expected, at) =
                    (change.end(), if has_right_lengths { change.end() } else { at + 1 });
            }
            _ => at += 1,
        }
    }
    (kept, lost)
}
