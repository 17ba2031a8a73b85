//! Keeping what is intact of an old store that is damaged.
//!
//! The table's pages are read without redb, which gives up at the first bad one. Each record has its own
//! checksum. Freed pages are read too, so a record that was deleted lately can come back.

use std::path::Path;

use ferro_chain::Fields;

use super::{
    OLD_HEAD_BYTES, OLD_LOG_FILE, OldLog, Records, TABLE_FILE, TABLE_NOTE_FILE, UNFINISHED_FILE,
    copy_to_segments, finish, read_number,
};
use crate::checksum::strip_checksum;
use crate::saved::disk::{DAMAGED, Directory, read_sectors};
use crate::saved::entry::is_blank;
use crate::saved::error::Failure;
use crate::saved::segment::Segment;
use crate::saved::{Record, Salvaged};

const FILES: [&str; 3] = [TABLE_FILE, OLD_LOG_FILE, TABLE_NOTE_FILE];
const PAGE_BYTES: usize = 4_096;
/// The first byte of a page that holds records.
const LEAF: u8 = 1;
/// A flag, which only the summary lacks, and a number.
const KEY_BYTES: usize = 1 + 8;

/// All that can be trusted in the old files. Finding it changes nothing on the disk.
pub struct OldRemains {
    records: Records,
    pub has_bad_sectors: bool,
    /// Whether no file gave anything back.
    pub is_away: bool,
}

impl OldRemains {
    /// `None` if `dir` has no old store.
    pub fn find(dir: &dyn Directory) -> Result<Option<Self>, Failure> {
        if !dir.has(TABLE_FILE)? && !dir.has(OLD_LOG_FILE)? {
            return Ok(None);
        }
        let read = |name| match dir.has(name)? {
            true => dir.open(name).and_then(|file| Ok(read_sectors(&*file, file.size()? as usize))),
            false => Ok((Vec::new(), 0)),
        };
        let files = FILES.map(|name| read(name).unwrap_or((Vec::new(), 1)));
        let has_bad_sectors = files.iter().any(|(_, bad_sectors)| *bad_sectors > 0);
        let is_away = has_bad_sectors && files.iter().all(|(bytes, _)| is_blank(bytes));

        let [table, log, note] = files.map(|(bytes, _)| bytes);
        let (mut records, commits) = scan_table(&table);
        if let Some(log) = OldLog::new(&log, commits.max(read_number(&note, 0).unwrap_or(0))) {
            scan_log(&log, &mut records);
        }
        Ok(Some(Self { records, has_bad_sectors, is_away }))
    }

    /// Replaces the old store, which was refused for `cause`. The new one has `marks` too. If the old files have
    /// been put among those of a store that is in use, they are only set aside.
    pub fn rewrite(
        mut self,
        dir: &dyn Directory,
        path: &Path,
        cause: String,
        marks: &[Record],
    ) -> Result<Salvaged, Failure> {
        let mut kept = 0;
        if dir.has(UNFINISHED_FILE)? || Segment::starts(dir)?.is_empty() {
            kept = self.records.len();
            self.records.extend(marks.iter().cloned());
            // Without a table, a copy that was cut short would pass for a whole one.
            if !dir.has(TABLE_FILE)? {
                dir.open(TABLE_FILE).and_then(|_| dir.sync())?;
            }
            copy_to_segments(dir, path, self.records)?;
        }
        for name in FILES {
            if dir.has(name)? {
                dir.set_aside(name, DAMAGED)?;
            }
        }
        finish(dir).map(|()| Salvaged { kept, damage: vec![cause] })
    }
}

/// The intact records of every leaf, and the highest number of commits that a summary gives.
fn scan_table(table: &[u8]) -> (Records, u64) {
    let (mut records, mut commits, mut at) = (Records::new(), 0, 0);
    while at < table.len() {
        // A stranger's transaction can look like a leaf, so no intact record is searched.
        let mut used_bytes = 1;
        for (key, bytes, end) in leaf_rows(&table[at..]).unwrap_or_default() {
            match key {
                Some(key) => _ = records.entry(key).or_insert_with(|| bytes.to_vec()),
                None => commits = Fields(bytes).u64().unwrap_or(0).max(commits),
            }
            used_bytes = end;
        }
        at += used_bytes.next_multiple_of(PAGE_BYTES);
    }
    (records, commits)
}

/// A key, an intact value, and the offset at which that ends.
type Row<'a> = (Option<u64>, &'a [u8], usize);

/// A leaf has its kind, a count, the end of each value, the keys, and then the values.
fn leaf_rows(page: &[u8]) -> Option<Vec<Row<'_>>> {
    let mut rest = Fields(page);
    let [LEAF, _, count @ ..] = rest.array::<4>().ok()? else { return None };
    let count = usize::from(u16::from_le_bytes(count));
    let (ends, _) = rest.bytes(4 * count).ok()?.as_chunks();
    let (keys, _) = rest.bytes(KEY_BYTES * count).ok()?.as_chunks::<KEY_BYTES>();
    let mut start = page.len() - rest.0.len();
    let rows = keys.iter().zip(ends).filter_map(|([flag, number @ ..], end)| {
        let (key, end) = (u64::from_le_bytes(*number), u32::from_le_bytes(*end) as usize);
        let (bytes, _) = strip_checksum(page.get(std::mem::replace(&mut start, end)..end)?, key)?;
        Some(((*flag != 0 || key != 0).then_some(key), bytes, end))
    });
    Some(rows.collect())
}

/// Makes the changes of every intact entry, but no deletion after the first that is lost.
fn scan_log(log: &OldLog<'_>, records: &mut Records) {
    let (mut at, mut is_whole) = (OLD_HEAD_BYTES, true);
    while at < log.bytes.len() {
        let Some((changes, next)) = log.entry_at(at) else {
            (at, is_whole) = (at + 1, false);
            continue;
        };
        for (key, record) in changes {
            match record {
                Some(record) => _ = records.insert(key, record),
                None if is_whole => _ = records.remove(&key),
                None => {}
            }
        }
        at = next;
    }
}
