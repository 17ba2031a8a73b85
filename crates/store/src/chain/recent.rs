//! The pointers of the last few commits, in memory. Young coins are the likeliest to be spent, and
//! these take one read of the disk instead of two.

use std::collections::VecDeque;
use std::sync::Arc;

use ferro_chain::{PositionTable, prefetch};

use super::ledger::Extent;
use super::run::Entry;

/// Three full blocks, in 7 MiB.
const MAX_POINTERS: usize = 540_000;
/// A lookup passes each.
const MAX_COMMITS: usize = 6;

/// Newest first.
#[derive(Clone, Default)]
pub struct Recent(VecDeque<Arc<Pointers>>);

/// Those of one commit.
pub struct Pointers {
    /// Positions in `pages`.
    table: PositionTable,
    pages: Vec<Extent>,
    len: usize,
}

impl Recent {
    pub fn after(&self, newest: Pointers) -> Self {
        let mut commits = self.0.clone();
        if newest.len > 0 {
            commits.push_front(Arc::new(newest));
        }
        while commits.len() > MAX_COMMITS
            || commits.iter().map(|commit| commit.len).sum::<usize>() > MAX_POINTERS
        {
            commits.pop_back();
        }
        Self(commits)
    }

    /// Finding a page is two cache misses in a row. This starts the first.
    pub fn prefetch_position(&self, key: u64) {
        self.0.iter().for_each(|commit| commit.table.prefetch(key));
    }

    /// Starts the second, and says whether there seems to be a page.
    pub fn prefetch_page(&self, key: u64) -> bool {
        self.pages_in_place(key).next().map(prefetch::start_of).is_some()
    }

    /// Pages that `key` very likely points to. It may point to others as well.
    pub fn pages(&self, key: u64) -> impl Iterator<Item = Extent> {
        self.prefetch_position(key);
        self.pages_in_place(key).copied()
    }

    fn pages_in_place(&self, key: u64) -> impl Iterator<Item = &Extent> {
        let commits = self.0.iter();
        commits.filter_map(move |it| Some(&it.pages[it.table.find(key, |_| true)? as usize]))
    }
}

impl Pointers {
    /// `pointers` are in the order of the ledger.
    pub fn new(pointers: &[Entry]) -> Self {
        let pointers = &pointers[pointers.len().saturating_sub(MAX_POINTERS)..];
        let (mut table, mut pages) = (PositionTable::with_capacity(pointers.len()), Vec::new());
        for (at, &Entry { key, value }) in pointers.iter().enumerate() {
            pointers.get(at + prefetch::BATCH).inspect(|later| table.prefetch(later.key));
            if pages.last().is_none_or(|page: &Extent| page.0 != value) {
                pages.push(Extent(value));
            }
            table.insert(key, pages.len() as u32 - 1, |_| false);
        }
        Self { table, pages, len: pointers.len() }
    }
}
