//! An immutable file of entries, sorted by keys that are spread evenly.
//!
//! Because the keys are even, a key says which page to read, and a run needs nothing in memory: no
//! tree above the pages. Pages are left a little room. One that fills up spills into
//! the next, which costs about one lookup in fifty a second read.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock, Weak};
use std::thread;

use super::file::{self, Appender, Fault};
use super::filter::Filter;
use crate::checksum::CHECKSUM_BYTES;

const PAGE_BYTES: usize = 1_024;
/// With a count and a checksum, this many fill a page.
const PAGE_ENTRIES: usize = (PAGE_BYTES - 8 - CHECKSUM_BYTES) / 16;
const MEAN_PAGE_ENTRIES: u64 = 54;
/// A run of up to about ten full blocks has a filter. Every lookup passes the newest runs first, and
/// they are the smallest, so all filters together stay under 6 MiB however long the chain is.
const MAX_FILTERED_ENTRIES: u64 = 2 << 20;
/// How many pages a scan reads at once.
const SCAN_PAGES: u64 = 256;

/// A key and a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub key: u64,
    pub value: u64,
}

/// What the log keeps about a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shape {
    pub id: u64,
    pub entries: u64,
    /// How many pages the keys are spread over.
    pub home_pages: u64,
    /// How many were written: up to the last entry, which may have spilled beyond those.
    pub pages: u64,
}

impl Shape {
    pub fn size_bytes(&self) -> u64 {
        self.pages * PAGE_BYTES as u64
    }

    fn home_page(&self, key: u64) -> u64 {
        ((u128::from(key) * u128::from(self.home_pages)) >> 64) as u64
    }

    fn place(&self, page: u64) -> u64 {
        self.id.rotate_left(40) ^ page
    }
}

/// An open run.
pub struct Run {
    file: File,
    pub shape: Shape,
    /// It is made while the run is written. One from before a restart does without until it is [restored](restore_filters).
    filter: OnceLock<Filter>,
}

impl Run {
    pub fn name(id: u64) -> String {
        format!("{id}.run")
    }

    pub fn open(dir: &Path, shape: Shape) -> io::Result<Self> {
        let file = file::without_read_ahead(File::open(dir.join(Self::name(shape.id)))?);
        Ok(Self { file, shape, filter: OnceLock::new() })
    }

    /// Writes and syncs run `id` from at most `bound` sorted entries. A failure leaves no file.
    pub fn write(
        dir: &Path,
        id: u64,
        bound: u64,
        entries: impl Iterator<Item = Result<Entry, Fault>>,
    ) -> Result<Self, Fault> {
        let path = dir.join(Self::name(id));
        let shape = Shape { id, home_pages: bound / MEAN_PAGE_ENTRIES + 1, ..Shape::default() };
        let mut filter = (bound <= MAX_FILTERED_ENTRIES).then(|| Filter::new(bound));
        let entries = entries.inspect(|entry| {
            if let (Some(filter), Ok(entry)) = (&mut filter, entry) {
                filter.insert(entry.key);
            }
        });
        let written = file::create(&path)
            .map(file::without_read_ahead)
            .map_err(Fault::from)
            .and_then(|file| Ok((write_pages(&file, shape, entries)?, file)));
        let (shape, file) = written.inspect_err(|_| _ = fs::remove_file(path))?;
        Ok(Self { file, shape, filter: filter.map(OnceLock::from).unwrap_or_default() })
    }

    /// Asks the processor for what the filter has of `key`.
    pub fn prefetch(&self, key: u64) {
        self.filter.get().inspect(|filter| filter.prefetch(key));
    }

    /// The first answer that `judge` gives to a value of `key`.
    pub fn find<T>(
        &self,
        key: u64,
        mut judge: impl FnMut(u64) -> Result<Option<T>, Fault>,
    ) -> Result<Option<T>, Fault> {
        if self.filter.get().is_some_and(|filter| !filter.may_contain(key)) {
            return Ok(None);
        }
        let mut checksummed = [0; PAGE_BYTES];
        for page in self.shape.home_page(key)..self.shape.pages {
            file::read_at(&self.file, &mut checksummed, page * PAGE_BYTES as u64)?;
            let entries = self.strip_checksum(page, &checksummed)?;
            let first = entries.partition_point(|entry| decode(entry).key < key);
            for entry in entries[first..].iter().map(decode) {
                if entry.key != key {
                    return Ok(None);
                }
                if let Some(answer) = judge(entry.value)? {
                    return Ok(Some(answer));
                }
            }
            if entries.len() < PAGE_ENTRIES {
                break;
            }
        }
        Ok(None)
    }

    pub fn read_through(&self) -> Result<(), Fault> {
        file::read_through(&self.file, self.shape.size_bytes())
    }

    /// Starts to read every entry in order.
    pub fn scan(&self) -> Scan<'_> {
        Scan { run: self, next_page: 0, checksummed: Vec::new(), entries: Vec::new(), at: 0 }
    }

    fn restore_filter(&self) -> Result<(), Fault> {
        let (mut filter, mut scan) = (Filter::new(self.shape.entries), self.scan());
        while let Some(entry) = scan.pop()? {
            filter.insert(entry.key);
        }
        _ = self.filter.set(filter);
        Ok(())
    }

    fn strip_checksum<'a>(
        &self,
        page: u64,
        checksummed: &'a [u8],
    ) -> Result<&'a [[u8; 16]], Fault> {
        let place = self.shape.place(page);
        let mut fields = file::checked(checksummed, place, "the index fails its checksum")?;
        let count = fields.u64()? as usize;
        Ok(fields.bytes(16 * count)?.as_chunks().0)
    }
}

/// Has a thread make the filters of newly opened runs again, so that a slow disk does not hold up the start. A run
/// that it cannot read does without, and its fault is left for a lookup to report.
pub fn restore_filters(runs: &[Arc<Run>]) {
    let filtered = runs.iter().filter(|run| run.shape.entries <= MAX_FILTERED_ENTRIES);
    let newest_first = Vec::from_iter(filtered.rev().map(Arc::downgrade));
    if !newest_first.is_empty() {
        let restore = move || {
            let still_open = newest_first.iter().filter_map(Weak::upgrade);
            still_open.for_each(|run| _ = run.restore_filter());
        };
        _ = thread::Builder::new().name("filters".into()).spawn(restore);
    }
}

/// A place in a run's entries.
pub struct Scan<'a> {
    run: &'a Run,
    next_page: u64,
    checksummed: Vec<u8>,
    entries: Vec<Entry>,
    at: usize,
}

impl Scan<'_> {
    /// The next entry, if there is one.
    #[inline]
    pub fn pop(&mut self) -> Result<Option<Entry>, Fault> {
        while self.at == self.entries.len() {
            if self.next_page == self.run.shape.pages {
                return Ok(None);
            }
            self.refill()?;
        }
        self.at += 1;
        Ok(Some(self.entries[self.at - 1]))
    }

    fn refill(&mut self) -> Result<(), Fault> {
        let pages = SCAN_PAGES.min(self.run.shape.pages - self.next_page);
        self.checksummed.resize(pages as usize * PAGE_BYTES, 0);
        file::read_at(&self.run.file, &mut self.checksummed, self.next_page * PAGE_BYTES as u64)?;
        self.entries.clear();
        self.at = 0;
        for checksummed in self.checksummed.chunks(PAGE_BYTES) {
            self.entries
                .extend(self.run.strip_checksum(self.next_page, checksummed)?.iter().map(decode));
            self.next_page += 1;
        }
        Ok(())
    }
}

fn write_pages(
    file: &File,
    mut shape: Shape,
    entries: impl Iterator<Item = Result<Entry, Fault>>,
) -> Result<Shape, Fault> {
    let mut out = Appender::new(file, 0);
    let mut end_page = |shape: &mut Shape, page: &mut Vec<[u8; 16]>| {
        shape.pages += 1;
        out.append_checksummed(shape.place(shape.pages - 1), |bytes| {
            bytes.extend_from_slice(&(page.len() as u64).to_le_bytes());
            page.resize(PAGE_ENTRIES, [0; 16]);
            bytes.extend_from_slice(page.as_flattened());
            page.clear();
        })
    };
    let mut page = Vec::with_capacity(PAGE_ENTRIES);
    for entry in entries {
        let entry = entry?;
        while page.len() == PAGE_ENTRIES || shape.pages < shape.home_page(entry.key) {
            end_page(&mut shape, &mut page)?;
        }
        page.push((u128::from(entry.value) << 64 | u128::from(entry.key)).to_le_bytes());
        shape.entries += 1;
    }
    end_page(&mut shape, &mut page)?;
    out.finish()?;
    Ok(shape)
}

#[inline]
fn decode(bytes: &[u8; 16]) -> Entry {
    let both = u128::from_le_bytes(*bytes);
    Entry { key: both as u64, value: (both >> 64) as u64 }
}
