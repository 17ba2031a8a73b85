//! The latest changes to the pool and to what is [saved beside it](crate::Node::saved_tx_kept_out), for an
//! indexer that keeps a copy.

use std::cell::Cell;
use std::collections::VecDeque;

use ferro_chain::Txid;

/// More than the largest block takes out of a pool, in 17 MB. A reader that falls further behind starts again.
const MAX_CHANGES: usize = 1 << 19;

/// One transaction coming or going.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PoolChange {
    /// Which one.
    pub txid: Txid,
    /// Whether it came.
    pub is_added: bool,
}

/// Keeps changes only while somebody reads them, so it costs other nodes nothing.
pub struct PoolLog {
    changes: VecDeque<PoolChange>,
    /// The number of the next change. It starts at random, so that no cursor fits another node or run.
    cursor: u64,
    /// How many more changes are kept if nobody asks.
    lease: Cell<usize>,
}

impl PoolLog {
    pub(crate) fn new(seed: u64) -> Self {
        Self { changes: VecDeque::new(), cursor: seed >> 1, lease: Cell::new(0) }
    }

    /// Whether changes are being kept.
    pub(crate) fn has_reader(&self) -> bool {
        self.lease.get() > 0
    }

    /// `is_there` is asked only if the change is kept.
    pub(crate) fn record(&mut self, txid: Txid, is_there: impl FnOnce() -> bool) {
        self.cursor += 1;
        let Some(lease) = self.lease.get().checked_sub(1) else {
            self.changes = VecDeque::new();
            return;
        };
        self.lease.set(lease);
        if self.changes.len() == MAX_CHANGES {
            self.changes.pop_front();
        }
        self.changes.push_back(PoolChange { txid, is_added: is_there() });
    }

    /// Names the present moment, and has the changes after it kept.
    pub fn cursor(&self) -> u64 {
        self.lease.set(MAX_CHANGES);
        self.cursor
    }

    /// The changes after `cursor`, oldest first, unless some of them are not kept.
    pub fn since(&self, cursor: u64) -> Option<Vec<PoolChange>> {
        let count = usize::try_from(self.cursor.checked_sub(cursor)?).ok()?;
        Some(self.changes.range(self.changes.len().checked_sub(count)?..).copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use ferro_chain::wallet::{TxBuilder, Utxo};

    use super::*;

    #[test]
    fn it_gives_every_change_since_a_cursor_or_none() {
        let tx = TxBuilder::new([Utxo::genesis(0)]).fee_sat(500).build();

        let mut log = PoolLog::new(1 << 40);
        log.record(tx.txid(), || true);
        let first = log.cursor();
        assert_eq!((log.since(first - 1), log.since(first + 1)), (None, None));
        (0..MAX_CHANGES).for_each(|_| log.record(tx.txid(), || true));
        let added = PoolChange { txid: tx.txid(), is_added: true };
        assert!(log.since(first) == Some(vec![added; MAX_CHANGES]));

        let second = log.cursor();
        log.record(tx.txid(), || true);
        assert_eq!((log.since(first), log.since(second)), (None, Some(vec![added])));
        (0..MAX_CHANGES).for_each(|_| log.record(tx.txid(), || true));
        assert_eq!((log.since(second + 1), log.changes.capacity()), (None, 0), "nobody reads it");
    }
}
