//! What readers see: the runs as of one commit, and the ledger that they point into.
//!
//! An entry is one of two kinds. A *pointer* leads from a hash of a txid to a ledger record; hashes
//! may collide and transactions may be connected twice, so a key can have several, and each is
//! checked against the ledger. A *word* holds 63 flags, under a key that is its alone; the newest
//! one counts, and a word that was never written is zero.

use std::fs::File;
use std::sync::Arc;

use ferro_chain::{Coin, GENESIS_TXID, OutPoint, Txid};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::cache::Cache;
use super::file::Fault;
use super::ledger::{self, Extent, RECORD_OUTPUTS, Record};
use super::run::Run;

/// Set in the value of a word, and clear in that of a pointer.
pub const WORD_MARK: u64 = 1 << 63;
const WORD_FLAGS: u64 = 63;

/// Makes keys. Peers choose txids and genesis coins, so without a secret they could aim them all at
/// one page of a run, and make it spill over hundreds.
#[derive(Clone, Copy, Debug)]
pub struct Secret(pub u64);

impl Secret {
    /// The key of the pointers to the record that holds output `vout` of `txid`.
    pub fn pointer_key(self, txid: &Txid, vout: u32) -> u64 {
        xxh3_64_with_seed(txid.as_ref(), self.0 ^ u64::from(vout / RECORD_OUTPUTS))
    }

    /// The key of the word that holds `flag`, and the flag's bit in it.
    pub fn word_key(self, flag: u64) -> (u64, u64) {
        // SplitMix64's finalizer. Each step can be undone, so no two words share a key.
        let mut key = (flag / WORD_FLAGS) ^ self.0;
        key = (key ^ key >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        key = (key ^ key >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (key ^ key >> 31, 1 << (flag % WORD_FLAGS))
    }
}

/// The coins as of one commit. It never changes.
pub struct Index {
    pub secret: Secret,
    ledger: Arc<File>,
    /// Oldest first.
    runs: Vec<Arc<Run>>,
    cache: Cache,
}

impl Index {
    pub fn new(secret: Secret, ledger: Arc<File>, runs: Vec<Arc<Run>>) -> Self {
        Self { secret, ledger, runs, cache: Cache::new() }
    }

    /// An output of the active chain, spent or not, and the flag that says which.
    pub fn output(&self, outpoint: &OutPoint) -> Result<Option<(Coin, u64)>, Fault> {
        let OutPoint { txid, vout } = outpoint;
        if *txid == *GENESIS_TXID {
            return Ok(Some((Coin::genesis(), ledger::genesis_flag(*vout))));
        }
        let key = self.secret.pointer_key(txid, *vout) ^ u64::from(vout % RECORD_OUTPUTS);
        if let Some(cached) = self.cache.output(key, outpoint) {
            return Ok(Some(cached));
        }
        let found = self.record(txid, *vout)?.and_then(|record| record.output(*vout));
        Ok(found.inspect(|(coin, flag)| self.cache.add_output(key, outpoint, coin, *flag)))
    }

    /// The record of the active chain that would hold output `vout` of `txid`.
    pub fn record(&self, txid: &Txid, vout: u32) -> Result<Option<Record>, Fault> {
        self.find(self.secret.pointer_key(txid, vout), |value| {
            if value & WORD_MARK != 0 {
                return Ok(None);
            }
            let record = Record::read(&self.ledger, Extent(value))?;
            let counts =
                record.covers(txid, vout) && !self.is_set(record.flags.disconnected(vout))?;
            Ok(counts.then_some(record))
        })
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
        let word = self.find(key, |value| Ok((value & WORD_MARK != 0).then_some(value)))?;
        let word = word.unwrap_or(WORD_MARK);
        self.cache.add_word(key, word);
        Ok(word)
    }

    fn find<T>(
        &self,
        key: u64,
        mut judge: impl FnMut(u64) -> Result<Option<T>, Fault>,
    ) -> Result<Option<T>, Fault> {
        self.runs.iter().rev().find_map(|run| run.find(key, &mut judge).transpose()).transpose()
    }
}
