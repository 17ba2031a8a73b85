//! Outpoints that wallets watch, and their spends.
//!
//! There are millions, and nearly all sleep for good. So they are not in the catalog, but are rows of a table
//! of their own, in the same store and the same log. Each part uses only those listed before it.
//!
//! | Part | What it owns or does |
//! |---|---|
//! | [`slots`], [`row`], [`spend`] | What a row and a finding are, and their bytes. |
//! | [`table`] | An index of the rows, and the findings. |
//! | [`search`], [`scan`] | Finding spends: in old blocks, and in the pool and new blocks. |
//! | [`listing`] | The spends since a cursor. |
//! | [`entry`], [`changes`], [`export`] | Adding and removing rows, refills and backups. |

mod changes;
mod entry;
mod export;
mod listing;
mod row;
mod scan;
mod search;
mod slots;
mod spend;
mod table;

use std::collections::VecDeque;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::{Chain, ChainView, Tx};
use ferro_pool::Pool;
use ferro_wire::{Moment, WireError};

use super::context::Context;
use super::disk::Store;
use super::records::Records;
use crate::{CallId, Event, EventKind, Job, Output, Routing, SavedSettings, StorageError, WriteId};
use changes::{Changes, Judged};
pub use changes::{TooManyWatched, WatchChange};
use entry::{Entry, Removals};
pub use export::WatchExport;
pub(super) use export::WatchSnapshot;
pub use listing::{SpendCursor, SpendPage};
pub(super) use row::KEYS;
pub use row::{BlockId, Spender};
use row::{Codec, Key, VERSION};
use scan::Scan;
pub(crate) use scan::Sight;
pub use search::{SearchJob, SearchOutcome};
use slots::Slot;
pub use spend::{Spend, SpendState};
use table::Table;

/// A refill's cursors below this are slots. The packages' serials are all above it.
pub(super) const CURSORS_END: u64 = Slot::END.0 as u64;

pub(super) struct Watcher {
    table: Table,
    scan: Scan,
    removals: Removals,
    changes: Changes,
}

impl Watcher {
    pub fn new(settings: &SavedSettings, store: &Store, seed: u64) -> Self {
        // Without its mark, a start checks every row.
        let mark = table::read(Key::Mark, store).ok().flatten();
        let changes = Changes::new(settings, KeyedHasher::new(seed).hash("the table's id"));
        let (scan, removals) = Default::default();
        Self { table: Table { mark, ..Table::new(seed) }, scan, removals, changes }
    }

    /// Takes the value of one of its [`KEYS`], at a start.
    pub fn load(&mut self, key: u64, bytes: &[u8], store: &mut Store) -> Result<(), WireError> {
        self.table.load(key, bytes, store)
    }

    /// All is loaded, and shows the changes up to `index`.
    pub fn start(&mut self, index: u64, store: &mut Store, chain: &Chain) {
        self.removals.horizon = index;
        if store.reader().incomplete().is_some() {
            self.table.doubt_all(store);
        }
        self.scan.start(&mut self.table, store, chain);
    }

    pub fn count(&self) -> usize {
        self.table.slots.len()
    }

    pub fn handle_call(&mut self, id: CallId, change: WatchChange, routing: Option<Routing>) {
        self.changes.push(id, change, routing);
    }

    pub fn awaits(&self, write: WriteId) -> bool {
        self.changes.awaits(write)
    }

    /// The write that it [`awaits`](Self::awaits) has ended.
    pub fn handle_written(
        &mut self,
        result: Result<(), StorageError>,
        store: &mut Store,
        chain: &dyn ChainView,
    ) {
        let Self { table, scan, removals, changes } = self;
        changes.handle_written(result, |Judged(entry, replaced)| {
            entry.apply(replaced, (table, scan, removals), store, chain);
            table
        });
    }

    /// Takes an entry of the log or a piece of a refill. `None` if that is not the table's.
    pub fn apply(
        &mut self,
        bytes: &[u8],
        store: &mut Store,
        chain: &dyn ChainView,
    ) -> Option<Result<(), StorageError>> {
        let Self { table, scan, removals, .. } = self;
        (bytes.first() == Some(&VERSION)).then(|| {
            let entry =
                Entry::decode(bytes).map_err(|error| StorageError::Failed(error.to_string()))?;
            let replaced = entry.replaced(table, store)?;
            for (key, value) in entry.changes(&replaced) {
                match value {
                    Some(bytes) => store.put_later(key, bytes),
                    None => store.delete_later(key),
                }
            }
            entry.apply(replaced, (table, scan, removals), store, chain);
            Ok(())
        })
    }

    /// This entry, of any kind, has been applied.
    pub fn handle_applied(&mut self, index: u64, entry: &[u8]) {
        self.changes.handle_applied((index, entry), &self.table);
    }

    pub fn handle_refilled(&mut self, index: u64) {
        self.removals.horizon = index;
    }

    pub fn handle_deposed(&mut self) {
        self.changes.give_up();
    }

    /// The piece of a refill at a cursor below [`CURSORS_END`], and the next cursor.
    pub fn piece(
        &self,
        cursor: u64,
        store: &Store,
    ) -> Result<(Vec<u8>, Option<u64>), StorageError> {
        let piece = Entry::piece(Slot(cursor as u32), &self.table, store)?;
        Ok((piece.encode(), Some(piece.span.1.0.into())))
    }

    pub fn snapshot(&self) -> WatchSnapshot {
        WatchSnapshot::of(&self.table.slots)
    }

    pub fn handle_pooled(&mut self, tx: &Tx, store: &Store) {
        if !self.table.slots.is_empty() {
            self.scan.handle_pooled(tx, &mut self.table, store);
        }
    }

    pub fn handle_tip_change(&mut self, fork_height: u32, chain: &dyn ChainView) {
        self.scan.handle_tip_change(fork_height, &mut self.table, chain);
    }

    pub fn handle_searched(&mut self, outcome: SearchOutcome) {
        self.scan.handle_searched(outcome);
    }

    /// The lowest block that it has yet to read.
    pub fn first_unread_height(&self) -> u32 {
        self.table.scanned_height + 1
    }

    pub fn spends(
        &self,
        query: (Option<SpendCursor>, usize),
        store: &Store,
        chain: &Chain,
        pool: &Pool,
    ) -> Option<SpendPage> {
        SpendPage::new(query, (&self.table, &self.scan, store), chain, pool)
    }

    pub fn poll_timeout(&self, is_ready: bool) -> Moment {
        self.changes.poll_timeout().min(self.scan.poll_timeout(&self.table, is_ready))
    }

    pub fn advance_calls(&mut self, records: &mut Records, cx: &mut Context<'_>) {
        self.changes.advance(&self.table, &self.removals, records, cx);
    }

    /// Does one slice of the scan. It may have a job to give.
    pub fn advance_scan(&mut self, store: &mut Store, sight: &Sight<'_>) -> Option<Job> {
        self.scan.run_slice(&mut self.table, store, sight);
        self.scan.save_mark(&mut self.table, store, sight.chain);
        self.scan.search.poll_job(sight.chain).map(Job::Search)
    }

    pub fn drain_outputs(&mut self, outputs: &mut VecDeque<Output>) {
        outputs.extend(self.scan.spends.drain(..).map(|spend| {
            let spender = spend.spender.iter().map(|spender| spender.txid);
            let txids = [spend.outpoint.txid].into_iter().chain(spender).collect();
            Output::Event(Event { txids, children: None, kind: EventKind::Spend(Box::new(spend)) })
        }));
        outputs.extend(self.changes.replies.drain(..).map(|(id, reply)| Output::Reply(id, reply)));
    }
}
