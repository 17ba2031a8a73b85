//! What readers see: the runs as of one commit, and the ledger that they point into.
//!
//! An entry is one of two kinds. A *pointer* leads from a hash of a txid to a ledger page; hashes
//! may collide and transactions may be connected twice, so a key can have several, and each is
//! checked against the ledger. A *word* holds 63 flags, under a key that is its alone; the newest
//! one counts, and a word that was never written is zero.

use std::sync::Arc;

use ferro_chain::{Coin, GENESIS_TXID, OutPoint, StoredOutput, Txid};

use super::cache::{Cache, OutputName};
use super::file::Fault;
use super::ledger::{self, Extent, Found, Ledger};
use super::recent::{Pointers, Recent};
use super::run::{Entry, Run};
use super::salt::Salts;
use super::secret::Secret;

/// Set in the value of a word, and clear in that of a pointer.
pub const WORD_MARK: u64 = 1 << 63;

/// The coins as of one commit. It never changes.
pub struct Index {
    pub secret: Secret,
    pub ledger: Ledger,
    /// Oldest first.
    runs: Vec<Arc<Run>>,
    recent: Recent,
    cache: Cache,
}

impl Index {
    pub fn new(secret: Secret, ledger: Ledger, runs: Vec<Arc<Run>>) -> Self {
        Self { secret, ledger, runs, recent: Recent::default(), cache: Cache::new() }
    }

    /// The index after a commit that wrote `pointers` and `words` with these salts, and left these runs.
    pub fn after(
        &self,
        (pointers, words): (Pointers, &[Entry]),
        salts: Salts,
        runs: Vec<Arc<Run>>,
    ) -> Self {
        let (recent, cache) = (self.recent.after(pointers), self.cache.after(words));
        Self { secret: self.secret, ledger: self.ledger.with_salts(salts), runs, recent, cache }
    }

    /// An output of the active chain, spent or not, and the flag that says which.
    pub fn output(&self, outpoint: &OutPoint) -> Result<Option<(StoredOutput, u64)>, Fault> {
        let OutPoint { txid, vout } = outpoint;
        let with_flag =
            |coin, flag| self.is_set(flag).map(|is_spent| (StoredOutput { coin, is_spent }, flag));
        if *txid == *GENESIS_TXID {
            return with_flag(Coin::genesis(), ledger::genesis_flag(*vout)).map(Some);
        }
        let key = self.secret.cache_key(outpoint);
        let name = OutputName(self.secret.record_name(txid), *vout);
        if let Some(cached) = self.cache.output(key, name) {
            return Ok(Some(cached));
        }
        let Some(Found { coin: Some(coin), flags, .. }) = self.find(txid, *vout)? else {
            return Ok(None);
        };
        let (output, flag) = with_flag(coin, flags.spent(*vout))?;
        self.cache.add_output(key, name, &output, flag);
        Ok(Some((output, flag)))
    }

    /// Asks the processor for what memory has of `outpoints`. One lookup waits for five misses in a row before it
    /// reads the disk, and here each is started for all at once.
    pub fn prefetch(&self, outpoints: &[OutPoint]) {
        let mut unfound = Vec::with_capacity(outpoints.len());
        for outpoint in outpoints {
            if outpoint.txid == *GENESIS_TXID {
                self.cache
                    .prefetch_word(self.secret.word_key(ledger::genesis_flag(outpoint.vout)).0);
            } else {
                let key = self.secret.cache_key(outpoint);
                self.cache.prefetch_position(key);
                unfound.push((key, outpoint));
            }
        }
        unfound.retain(|(key, _)| !self.cache.prefetch_output(*key));
        for (key, OutPoint { txid, vout }) in &mut unfound {
            *key = self.secret.pointer_key(txid, *vout);
            self.recent.prefetch_position(*key);
        }
        for (key, _) in unfound.into_iter().filter(|(key, _)| !self.recent.prefetch_page(*key)) {
            self.runs.iter().for_each(|run| run.prefetch(key));
        }
    }

    /// What the active chain has of `txid`, in the record that would hold output `vout`.
    pub fn find(&self, txid: &Txid, vout: u32) -> Result<Option<Found>, Fault> {
        let key = self.secret.pointer_key(txid, vout);
        let look = |page| match ledger::find(&self.ledger, page, self.secret, (txid, vout))? {
            Some(found) if !self.is_set(found.flags.disconnected(vout))? => Ok(Some(found)),
            _ => Ok(None),
        };
        if let Some(found) = self.recent.pages(key).find_map(|page| look(page).transpose()) {
            return found.map(Some);
        }
        self.search(
            key,
            |value| if value & WORD_MARK == 0 { look(Extent(value)) } else { Ok(None) },
        )
    }

    pub fn is_set(&self, flag: u64) -> Result<bool, Fault> {
        let (key, bit) = self.secret.word_key(flag);
        Ok(self.word(key)? & bit != 0)
    }

    /// The word under `key`, with its mark.
    pub fn word(&self, key: u64) -> Result<u64, Fault> {
        if let Some(cached) = self.cache.word(key) {
            return Ok(cached);
        }
        let word = self.search(key, |value| Ok((value & WORD_MARK != 0).then_some(value)))?;
        let word = word.unwrap_or(WORD_MARK);
        self.cache.set_word(key, word);
        Ok(word)
    }

    fn search<T>(
        &self,
        key: u64,
        mut judge: impl FnMut(u64) -> Result<Option<T>, Fault>,
    ) -> Result<Option<T>, Fault> {
        self.runs.iter().rev().find_map(|run| run.find(key, &mut judge).transpose()).transpose()
    }
}
