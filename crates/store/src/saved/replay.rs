//! Reading the log at a start, and making sure that none of it is missing.

use super::entry::{self, Found, HEAD_BYTES, Head};
use super::error::Failure;
use super::index::Index;
use super::segment::Segment;
use super::twins::Twins;
use super::unstamped::UnstampedRows;

/// What a log holds.
#[derive(Debug, Default)]
pub struct Replayed {
    pub index: Index,
    /// The position after the last entry.
    pub end: u64,
    /// How far beyond `end` a torn write has left bytes.
    pub torn_bytes: u64,
    /// The position of the last [unstamped row](super::unstamped) that is deleted, or 0.
    pub last_unstamped: u64,
}

/// Reads `segments`, which are oldest first. `acknowledged` is a position that the log has reached.
pub fn replay(
    segments: Vec<Segment>,
    acknowledged: u64,
    twins: &mut Twins,
) -> Result<Replayed, Failure> {
    let [oldest, newest] = [&segments[0], &segments[segments.len() - 1]];
    let mut log = Replayed { end: oldest.start, ..Replayed::default() };
    let (mut needed_from, mut unstamped) = (0, UnstampedRows::default());
    for segment in &segments {
        if segment.start != log.end || segment.secret != oldest.secret {
            let name = segment.name();
            return Err(Failure::Damaged(format!("the writes just before {name} are missing")));
        }
        log.end = segment.first_entry();
        let bytes = segment.read(log.end, (segment.limit()? - log.end) as usize)?;
        let mut rest = bytes.as_slice();
        loop {
            match entry::find(rest, segment.address(log.end)) {
                Found::Entry(head, entry) => {
                    log.index.apply(log.end, entry);
                    twins.follow(segment.start, log.end, entry);
                    let deleted =
                        entry::changes(entry).filter_map(|it| unstamped.follow(it, log.end));
                    log.last_unstamped = deleted.fold(log.last_unstamped, u64::max);
                    needed_from = head.needed_from;
                    log.end += entry.len() as u64;
                    rest = &rest[entry.len()..];
                }
                Found::End => break,
                Found::Damage => return Err(segment.damage(log.end)),
            }
        }
        log.torn_bytes = torn_bytes(segment, log.end, rest)?;
    }
    if log.end < acknowledged {
        return Err(newest.damage(log.end));
    }
    if oldest.start > needed_from {
        return Err(Failure::Damaged(format!("the files before {} are missing", oldest.name())));
    }
    log.index.segments = segments;
    Ok(log)
}

/// Measures what follows the last whole entry. Only one write is ever under way, so a head further
/// on proves that this is no torn write.
fn torn_bytes(segment: &Segment, end: u64, rest: &[u8]) -> Result<u64, Failure> {
    let mut torn_bytes = 0;
    for (offset, bytes) in (0..).step_by(HEAD_BYTES).zip(rest.chunks(HEAD_BYTES)) {
        if entry::is_blank(bytes) {
            continue;
        }
        if offset > 0 && Head::read(bytes, segment.address(end + offset)).is_some() {
            return Err(segment.damage(end));
        }
        torn_bytes = offset + bytes.len() as u64;
    }
    Ok(torn_bytes)
}
