//! A script's history, and the digest of it that subscribers get.

use std::collections::HashSet;

use std::io::Write;

use bitcoin::Txid;
use bitcoin::hashes::{Hash, sha256};
use parking_lot::RwLockReadGuard;
use serde::Serialize;
use sha2::{Digest, Sha256};

use super::chain::{Chain, Serial};
use super::key::ScriptKey;
use super::{Index, ReadError, View};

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

impl Index {
    /// The history of `script`, unless it has over `limit` transactions.
    pub fn history(&self, script: ScriptKey, limit: usize) -> Result<Vec<Item>, ReadError> {
        let [mut confirmed, pooled] = self.history_after(self.view(), None, script, limit)?;
        confirmed.extend(pooled);
        Ok(confirmed)
    }

    /// Only what is in the pool.
    pub fn pooled(&self, script: ScriptKey, limit: usize) -> Result<Vec<Item>, ReadError> {
        let view = self.view();
        let tip = view.chain.tip();
        self.history_after(view, tip, script, limit).map(|[_, pooled]| pooled)
    }

    /// What has confirmed since `base`, which is in the view's chain, and what is pooled.
    /// It lets go of the view before it turns to the disk.
    fn history_after(
        &self,
        view: RwLockReadGuard<View>,
        base: Option<Serial>,
        script: ScriptKey,
        limit: usize,
    ) -> Result<[Vec<Item>; 2], ReadError> {
        let mut pooled = at_most(limit, view.pool.of_script(script), |tx| Item {
            tx_hash: tx.txid,
            height: -i64::from(view.pool.has_parent_of(tx)),
            fee: Some(tx.fee_sat),
        })?;
        let (chain, room) = (view.chain.clone(), limit - pooled.len());
        let at_hand = view.newest.as_ref().filter(|batch| batch.base == base).map(|batch| {
            let first_height = chain.len() - batch.blocks.len() as u32;
            let item = |(block, txid)| Item::confirmed(txid, first_height + block);
            at_most(room, batch.of_script(script), item)
        });
        drop(view);
        let confirmed = at_hand.unwrap_or_else(|| self.stored_after(&chain, base, script, room))?;
        // A saved transaction from outside the pool can be listed until the node has read its block.
        if !pooled.is_empty() {
            let txids: HashSet<_> = confirmed.iter().map(|item| item.tx_hash).collect();
            pooled.retain(|item| !txids.contains(&item.tx_hash));
        }
        // The order that version 1.6 fixes: that of the txids as they are written.
        pooled.sort_unstable_by(|a, b| {
            let [left, right] = [a, b].map(|item| item.tx_hash.as_byte_array().iter().rev());
            b.height.cmp(&a.height).then_with(|| left.cmp(right))
        });
        Ok([confirmed, pooled])
    }

    fn stored_after(
        &self,
        chain: &Chain,
        base: Option<Serial>,
        script: ScriptKey,
        limit: usize,
    ) -> Result<Vec<Item>, ReadError> {
        let Some(tip) = chain.tip().filter(|tip| Some(*tip) != base) else { return Ok(Vec::new()) };
        // All are counted before any txid is read, so that a refusal is cheap.
        let (mut blocks, mut count) = (Vec::new(), 0);
        for row in self.store.positions(script, base.map_or(0, |base| base + 1)..=tip) {
            let (serial, positions) = row?;
            let Some(height) = chain.height_of(serial) else { continue };
            count += positions.iter().len();
            if count > limit {
                return Err(ReadError::TooLong);
            }
            blocks.push((serial, height, positions));
        }
        let mut items = Vec::with_capacity(count);
        for (serial, height, positions) in blocks {
            let txids = self.store.txids(serial, positions.iter())?;
            items.extend(txids.into_iter().map(|txid| Item::confirmed(txid, height)));
        }
        Ok(items)
    }
}

impl Item {
    fn confirmed(tx_hash: Txid, height: u32) -> Self {
        Self { tx_hash, height: height.into(), fee: None }
    }
}

fn at_most<T>(
    limit: usize,
    txs: impl Iterator<Item = T>,
    show: impl Fn(T) -> Item,
) -> Result<Vec<Item>, ReadError> {
    let txs = Vec::from_iter(txs.take(limit + 1));
    (txs.len() <= limit).then(|| txs.into_iter().map(show).collect()).ok_or(ReadError::TooLong)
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
        let view = index.view();
        let base = self.tip.filter(|tip| view.chain.height_of(*tip).is_some());
        self.after(base, index, view, script, limit)
    }

    /// The same, if that needs neither the disk nor a wait for the view. Nothing of the script has
    /// confirmed between this status and the block `quiet_until`.
    pub fn updated_at_once(
        &self,
        index: &Index,
        script: ScriptKey,
        quiet_until: Option<Serial>,
        limit: usize,
    ) -> Option<Self> {
        let view = index.view.try_read().filter(|view| view.pool.listed(script) <= limit)?;
        let base = self.tip.max(quiet_until);
        let is_active =
            [self.tip?, base?].iter().all(|serial| view.chain.height_of(*serial).is_some());
        let is_at_hand = base == view.chain.tip()
            || view.newest.as_ref().is_some_and(|batch| batch.base == base);
        (is_active && is_at_hand).then(|| self.after(base, index, view, script, limit).ok())?
    }

    /// Adds what has come since `base`, or with none, starts again.
    fn after(
        &self,
        base: Option<Serial>,
        index: &Index,
        view: RwLockReadGuard<View>,
        script: ScriptKey,
        limit: usize,
    ) -> Result<Self, ReadError> {
        let tip = view.chain.tip();
        let [confirmed, pooled] = index.history_after(view, base, script, limit)?;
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
