//! Shows readers the saved transactions that the pool has no room for, as if it had.

use std::time::Duration;

use ferro_chain::{OutPoint, Tx, Txid};
use ferro_pool::{Change, RemoveCause};

use crate::{Node, StorageError};

/// For so long after a block, an index waits for those to be judged by it. A herd can take far longer.
const JUDGING_TIME: Duration = Duration::from_secs(1);

impl Node {
    /// Finds what spends a coin, if that is pooled or [kept out](Self::saved_tx_kept_out). Keep it for all the
    /// coins of a call.
    pub fn unconfirmed_spenders(&self) -> impl FnMut(OutPoint) -> Result<Option<Tx>, StorageError> {
        let mut kept_out = self.saved.kept_out_spenders(&self.pool, &self.chain);
        move |coin| match self.pool.spender(&coin) {
            Some(key) => Ok(self.pool.tx(key).cloned()),
            None => kept_out(coin),
        }
    }

    /// The same for finding transactions.
    pub fn unconfirmed_txs(&self) -> impl FnMut(Txid) -> Result<Option<Tx>, StorageError> {
        let mut kept_out = self.saved.kept_out_txs(&self.pool, &self.chain);
        move |txid| match self.pool.key_of(&txid) {
            Some(key) => Ok(self.pool.tx(key).cloned()),
            None => kept_out(txid),
        }
    }

    /// Tells whether reads have spent less than this much [effort](ferro_saved::Saved::effort) on saved records,
    /// from now on.
    pub fn allow_effort(&self, effort: u64) -> impl Fn() -> bool {
        let before = self.saved.effort();
        move || self.saved.effort() - before < effort
    }

    /// Adds one slice of all kept-out transactions to `txids`, and returns where the next begins.
    pub fn list_kept_out(
        &self,
        start: usize,
        txids: &mut Vec<Txid>,
    ) -> Result<Option<usize>, StorageError> {
        self.saved.list_kept_out(start, txids, (&self.pool, &self.chain))
    }

    /// Whether the [log](Self::pool_log) has all the changes that the tip has caused.
    pub fn is_pool_log_settled(&self) -> bool {
        let is_judging =
            self.saved.is_outside_behind() && self.clock.now < self.tip_moved + JUDGING_TIME;
        !self.pool.wants_tidying() && !is_judging && !self.saved.is_reopening()
    }

    pub(super) fn log_pool_change(&mut self, change: &Change) {
        match change {
            Change::Added { tx, .. } => self.pool_log.record(tx.txid(), || true),
            Change::Removed { tx, cause: RemoveCause::Confirmed, .. } => {
                self.pool_log.record(tx.txid(), || false)
            }
            Change::Removed { tx, .. } => self.log_whether_kept_out(tx.txid()),
        }
        if self.pool_log.has_reader() {
            let (Change::Added { tx, .. } | Change::Removed { tx, .. }) = change;
            self.log_unpooled(self.saved.stirred_by(tx));
        }
    }

    pub(super) fn log_kept_out(&mut self) {
        let stirred = self.saved.take_stirred(self.pool_log.has_reader());
        self.log_unpooled(stirred);
    }

    fn log_unpooled(&mut self, txids: impl IntoIterator<Item = Txid>) {
        for txid in txids {
            if !self.pool.contains(&txid) {
                self.log_whether_kept_out(txid);
            }
        }
    }

    /// One that cannot be read counts as there, so that the reader asks about it.
    fn log_whether_kept_out(&mut self, txid: Txid) {
        let shown = || self.saved.shown_outside(txid, &self.pool, &self.chain);
        self.pool_log.record(txid, || !matches!(shown(), Ok(None)));
    }
}
