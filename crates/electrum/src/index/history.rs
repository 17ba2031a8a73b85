//! A script's history, and the digest of it that subscribers get.

use std::io::Write;
use std::sync::Arc;

use bitcoin::Txid;
use bitcoin::hashes::{Hash, sha256};
use serde::Serialize;
use sha2::{Digest, Sha256};

use super::chain::{Chain, Serial};
use super::key::ScriptKey;
use super::{Index, ReadError};

/// One transaction of a history, as the protocol shows it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Item {
    pub tx_hash: Txid,
    /// In the pool it is 0, or -1 if a parent is there too.
    pub height: i64,
    /// Only in the pool.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fee: Option<u64>,
}

/// Part or all of a history, at one moment.
struct History {
    /// The last block whose transactions are left out.
    base: Option<Serial>,
    tip: Option<Serial>,
    confirmed: Vec<Item>,
    pooled: Vec<Item>,
}

impl Index {
    /// The history of `script`, unless it has over `limit` transactions.
    pub fn history(&self, script: ScriptKey, limit: usize) -> Result<Vec<Item>, ReadError> {
        let History { mut confirmed, pooled, .. } = self.history_after(None, script, limit)?;
        confirmed.extend(pooled);
        Ok(confirmed)
    }

    /// Only what is in the pool.
    pub fn pooled(&self, script: ScriptKey, limit: usize) -> Result<Vec<Item>, ReadError> {
        Ok(self.pooled_and_chain(script, limit)?.0)
    }

    /// Leaves out the blocks up to `base`, if that is still in the chain.
    fn history_after(
        &self,
        base: Option<Serial>,
        script: ScriptKey,
        limit: usize,
    ) -> Result<History, ReadError> {
        let (pooled, chain) = self.pooled_and_chain(script, limit)?;
        let base = base.filter(|base| chain.height_of(*base).is_some());
        let mut history = History { base, tip: chain.tip(), confirmed: Vec::new(), pooled };
        let Some(tip) = history.tip.filter(|tip| Some(*tip) != base) else { return Ok(history) };
        // All are counted before any txid is read, so that a refusal is cheap.
        let (mut blocks, mut count) = (Vec::new(), history.pooled.len());
        for row in self.store.positions(script, base.map_or(0, |base| base + 1)..=tip) {
            let (serial, positions) = row?;
            let Some(height) = chain.height_of(serial) else { continue };
            count += positions.iter().len();
            if count > limit {
                return Err(ReadError::TooLong);
            }
            blocks.push((serial, height.into(), positions));
        }
        for (serial, height, positions) in blocks {
            let txids = self.store.txids(serial, positions.iter())?.into_iter();
            history.confirmed.extend(txids.map(|tx_hash| Item { tx_hash, height, fee: None }));
        }
        Ok(history)
    }

    fn pooled_and_chain(
        &self,
        script: ScriptKey,
        limit: usize,
    ) -> Result<(Vec<Item>, Arc<Chain>), ReadError> {
        let view = self.view();
        if view.pool.of_script(script).nth(limit).is_some() {
            return Err(ReadError::TooLong);
        }
        let mut items = Vec::from_iter(view.pool.of_script(script).map(|tx| Item {
            tx_hash: tx.txid,
            height: -i64::from(view.pool.has_parent_of(tx)),
            fee: Some(tx.fee_sat),
        }));
        let chain = view.chain.clone();
        drop(view);
        // The order that version 1.6 fixes: that of the txids as they are written.
        items.sort_unstable_by(|a, b| {
            let [left, right] = [a, b].map(|item| item.tx_hash.as_byte_array().iter().rev());
            b.height.cmp(&a.height).then_with(|| left.cmp(right))
        });
        Ok((items, chain))
    }
}

/// The digest of a script's history. It keeps its place in the chain, so that a change costs only what is new.
#[derive(Clone, Default)]
pub struct Status {
    /// `None` for an empty history.
    pub digest: Option<sha256::Hash>,
    /// How many transactions that covers.
    pub count: usize,
    confirmed: Sha256,
    confirmed_count: usize,
    tip: Option<Serial>,
}

impl Status {
    /// The status now, unless that takes reading over `limit` transactions.
    pub fn updated(
        &self,
        index: &Index,
        script: ScriptKey,
        limit: usize,
    ) -> Result<Self, ReadError> {
        let History { base, tip, confirmed, pooled } =
            index.history_after(self.tip, script, limit)?;
        let mut status = if base.is_some() { self.clone() } else { Self::default() };
        absorb(&mut status.confirmed, &confirmed);
        status.confirmed_count += confirmed.len();
        let (mut whole, count) = (status.confirmed.clone(), status.confirmed_count + pooled.len());
        absorb(&mut whole, &pooled);
        let digest = (count > 0).then(|| sha256::Hash::from_byte_array(whole.finalize().into()));
        Ok(Self { digest, count, tip, ..status })
    }
}

fn absorb(hasher: &mut Sha256, items: &[Item]) {
    for Item { tx_hash, height, .. } in items {
        write!(hasher, "{tx_hash}:{height}:").expect("a hasher takes anything");
    }
}
