//! A copy in memory of a small run.
//!
//! Every lookup starts at the newest runs, which are the smallest, and most spends are of young
//! coins. A read from the kernel's cache costs several times what a search here does.

use super::run::Entry;

/// A little over an ample block's, and 4.3 MiB. Runs shrink by about a third from each to the next,
/// so all the copies together stay under three times that.
const MAX_ENTRIES: u64 = 1 << 18;
const MEAN_BUCKET_ENTRIES: u64 = 4;

/// Entries in the order of their keys, which are spread evenly over some buckets.
#[derive(Debug)]
pub struct Resident {
    entries: Vec<Entry>,
    buckets: u64,
    /// Where each bucket starts, as far as the last that has an entry.
    starts: Vec<u32>,
}

impl Resident {
    /// An empty copy for at most `bound` entries, unless that is too many.
    pub fn with_room(bound: u64) -> Option<Self> {
        let buckets = bound / MEAN_BUCKET_ENTRIES + 1;
        (bound <= MAX_ENTRIES).then(|| Self {
            entries: Vec::with_capacity(bound as usize),
            buckets,
            starts: Vec::with_capacity(buckets as usize),
        })
    }

    /// Adds an entry whose key is no lower than any before it.
    pub fn push(&mut self, entry: Entry) {
        self.starts.resize(self.bucket(entry.key) + 1, self.entries.len() as u32);
        self.entries.push(entry);
    }

    /// The values of `key`, in order.
    pub fn values(&self, key: u64) -> impl Iterator<Item = u64> {
        let start = self.starts.get(self.bucket(key));
        let rest = start.map_or(&[][..], |start| &self.entries[*start as usize..]);
        let rest = rest.iter().skip_while(move |entry| entry.key < key);
        rest.take_while(move |entry| entry.key == key).map(|entry| entry.value)
    }

    fn bucket(&self, key: u64) -> usize {
        ((u128::from(key) * u128::from(self.buckets)) >> 64) as usize
    }
}
