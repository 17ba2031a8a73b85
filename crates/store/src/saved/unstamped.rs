//! The rows that 5c6418f6 wrote for armed records and watches, which have no stamp.
//!
//! That release removed one with a single deletion and no tombstone. A salvage doubts such a deletion, and would
//! bring back a ladder that a wallet had disarmed. So cleaning takes these rows off the disk once they are deleted.

use std::collections::HashMap;
use std::ops::Range;

use super::entry::Stored;

pub const ROW_KEYS: Range<u64> = 1 << 62..(1 << 62) + (1 << 32);
/// A row's kind follows its version, its serial number and its index.
const KIND_OFFSET: usize = 1 + 8 + 8;
const HAS_STAMP: u8 = 0x80;

/// Follows the changes of a log, and has a note for each such row that is live.
#[derive(Default)]
pub struct UnstampedRows(HashMap<u64, u64>);

impl UnstampedRows {
    /// Keeps `note` if the change writes such a row. If it deletes one, returns the note that was kept.
    pub fn follow(&mut self, change: Stored<'_>, note: u64) -> Option<u64> {
        if !ROW_KEYS.contains(&change.key) {
            return None;
        }
        let Some(row) = change.checksummed else { return self.0.remove(&change.key) };
        match row.get(KIND_OFFSET) {
            Some(kind) if kind & HAS_STAMP == 0 => self.0.insert(change.key, note),
            _ => self.0.remove(&change.key),
        };
        None
    }
}
