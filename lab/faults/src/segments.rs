//! Which values of a segment of saved packages some damage has touched. It shares no code with the store.

use std::ops::Range;

/// The size of the file's header and of a commit's head. Each commit is padded to a multiple of it.
const HEAD_BYTES: usize = 32;
/// A value follows its key, and a length of four bytes.
const KEY_BYTES: usize = 8;
/// The length of a deletion.
const DELETED: usize = u32::MAX as usize;

/// The values that differ `after`, as they were `before`.
pub(crate) fn harmed_values<'a>(before: &'a [u8], after: &[u8]) -> Vec<&'a [u8]> {
    let is_harmed = |place: &Range<usize>| after.get(place.clone()) != before.get(place.clone());
    places(before).into_iter().filter(is_harmed).map(|place| &before[place]).collect()
}

/// Where each value lies, with its key. If earlier damage hides that, the rest of the file counts as one.
fn places(bytes: &[u8]) -> Vec<Range<usize>> {
    let (mut places, mut at) = (Vec::new(), HEAD_BYTES.min(bytes.len()));
    while let Some((values, end)) = commit_at(bytes, at) {
        places.extend(values);
        at = end.next_multiple_of(HEAD_BYTES).min(bytes.len());
    }
    places.extend(bytes[at..].iter().any(|byte| *byte != 0).then_some(at..bytes.len()));
    places
}

/// A commit's values, and where it ends.
fn commit_at(bytes: &[u8], head: usize) -> Option<(Vec<Range<usize>>, usize)> {
    let length_at = |at: usize| Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?) as usize);
    let (mut values, mut at) = (Vec::new(), head + HEAD_BYTES);
    let end = at + length_at(head)?;
    while at < end {
        let length = length_at(at + KEY_BYTES)?;
        let next = at + KEY_BYTES + 4 + if length == DELETED { 0 } else { length };
        values.push(at..next);
        at = next;
    }
    (at == end && end <= bytes.len()).then_some((values, end))
}
