//! The rules for a block's contents.

use smallvec::SmallVec;

use super::coins::Coins;
use super::witnesses::Witnesses;
use super::{Checked, CheckedTxs};
use crate::block::{MAX_TX_BYTES, height_script};
use crate::{
    Block, BlockError, BlockPrices, Coin, FeeTally, StoreError, Tip, Tx, Verifier, prefetch, rules,
    subsidy_sat,
};

/// The chain that a block is to extend.
pub(super) struct Validator<'a> {
    pub(super) coins: &'a Coins,
    pub(super) tip: Tip,
    /// By height, up to the tip.
    pub(super) median_times: &'a [u32],
    pub(super) block_vbytes: u64,
    pub(super) verifier: &'a dyn Verifier,
}

/// Why a block was not connected.
pub(super) enum Failure {
    Invalid(BlockError),
    /// We could not tell. That is never held against the block.
    Store(StoreError),
}

impl From<BlockError> for Failure {
    fn from(error: BlockError) -> Self {
        Self::Invalid(error)
    }
}

impl Validator<'_> {
    /// Checks all that is not `checked` already, and returns what the block's space cost.
    ///
    /// The pool speaks only for single transactions. The size, the merkle root, the order, double spends and
    /// the coinbase are always checked here.
    pub(super) fn check(
        &self,
        block: &Block,
        checked: &CheckedTxs,
    ) -> Result<BlockPrices, Failure> {
        if block.weight() > self.block_vbytes.saturating_mul(4) {
            return Err(BlockError::Weight.into());
        }
        if !block.matches_merkle_root() {
            return Err(BlockError::MerkleRoot.into());
        }
        if block.has_double_spend() {
            return Err(BlockError::DoubleSpend.into());
        }
        let (txs, mut witnesses) = (block.txs(), Witnesses::new(self.verifier));
        let (mut fees_sat, mut others) = (vec![0; txs.len()], Vec::new());
        for (position, fee_sat) in fees_sat.iter_mut().enumerate().skip(1) {
            match self.pooled_fee_sat(block, position, checked) {
                Some(pooled_sat) => *fee_sat = pooled_sat,
                None => others.push(position),
            }
        }
        let batch = |number: usize| others.chunks(prefetch::BATCH).nth(number).unwrap_or_default();
        for number in 0..others.len().div_ceil(prefetch::BATCH) {
            batch(number + 2).iter().for_each(|at| prefetch::ids(&txs[*at]));
            batch(number + 1).iter().for_each(|at| prefetch::all_but_witnesses(&txs[*at]));
            self.prefetch_coins(block, batch(number));
            for &position in batch(number) {
                let (tx, spent) = (&txs[position], self.coins_of(block, position)?);
                fees_sat[position] = self.check_spends(tx, &spent)?;
                if checked.at(position) == Checked::Nothing {
                    witnesses.check(tx, &spent)?;
                }
            }
        }
        let fee_sat = fees_sat.iter().copied().fold(0, u64::saturating_add);
        self.check_coinbase(block.outline().coinbase(), fee_sat)?;
        witnesses.finish()?;

        let mut tally = FeeTally::with_capacity(txs.len());
        for (position, &vsize) in block.vsizes().iter().enumerate().skip(1) {
            // A pool's own limit is a setting. No transaction has over four bytes for each vbyte.
            if vsize > MAX_TX_BYTES / 4 {
                check_size(&txs[position])?;
            }
            // The tally leaves out the coinbase, whose spender has been refused.
            let parents = block.parents_of(position).filter_map(|parent| parent?.checked_sub(1));
            tally.push(fees_sat[position], vsize, parents);
        }
        Ok(tally.prices(self.block_vbytes))
    }

    /// The fee of a transaction that needs no check. One with pooled relatives does if it spends from outside
    /// the block, since that may be a parent which the block has left out.
    fn pooled_fee_sat(&self, block: &Block, position: usize, checked: &CheckedTxs) -> Option<u64> {
        let Checked::Pooled { fee_sat, is_alone, .. } = checked.at(position) else { return None };
        let has_parents = is_alone || block.parents_of(position).all(|parent| parent.is_some());
        (has_parents && checked.pool_tip == Some(self.tip.hash)).then_some(fee_sat)
    }

    fn prefetch_coins(&self, block: &Block, positions: &[usize]) {
        let inputs = |at: &usize| block.txs()[*at].outpoints().zip(block.parents_of(*at));
        let older = positions.iter().flat_map(inputs).filter(|(_, parent)| parent.is_none());
        let older: SmallVec<[_; 2 * prefetch::BATCH]> =
            older.map(|(outpoint, _)| outpoint).collect();
        self.coins.store.prefetch(&older);
    }

    /// Checks a transaction by itself, and finds what it spends.
    fn coins_of(&self, block: &Block, position: usize) -> Result<SmallVec<[Coin; 2]>, Failure> {
        let (tx, mut spent) = (&block.txs()[position], SmallVec::new());
        check_alone(tx)?;
        for (outpoint, parent) in tx.outpoints().zip(block.parents_of(position)) {
            let coin = match parent {
                Some(parent) => block.coin(parent, outpoint.vout, self.tip.height + 1),
                None => self.coins.coin(&outpoint).map_err(Failure::Store)?,
            };
            spent.push(coin.ok_or_else(|| BlockError::MissingInput(tx.txid()))?);
        }
        Ok(spent)
    }

    /// Returns the fee.
    fn check_spends(&self, tx: &Tx, spent: &[Coin]) -> Result<u64, BlockError> {
        rules::check_locks(tx, spent, &self.tip, |at| self.median_times[at as usize])
            .and_then(|()| rules::fee_sat(tx, spent))
            .map_err(|error| BlockError::Transaction(tx.txid(), error))
    }

    fn check_coinbase(&self, coinbase: &Tx, fee_sat: u64) -> Result<(), BlockError> {
        let height = self.tip.height + 1;
        let paid_sat = rules::check_tx(coinbase)
            .and_then(|()| rules::check_final(coinbase, &self.tip))
            .and_then(|()| rules::output_total_sat(coinbase))
            .map_err(|error| BlockError::Transaction(coinbase.txid(), error))?;
        let prefix = height_script(height);
        if !coinbase.inputs().all(|input| input.script_sig.starts_with(prefix.as_bytes())) {
            return Err(BlockError::CoinbaseHeight);
        }
        if paid_sat > subsidy_sat(height).saturating_add(fee_sat) {
            return Err(BlockError::CoinbaseAmount);
        }
        Ok(())
    }
}

fn check_alone(tx: &Tx) -> Result<(), BlockError> {
    if tx.is_coinbase() {
        return Err(BlockError::CoinbaseMultiple);
    }
    check_size(tx)?;
    rules::check_tx(tx).map_err(|error| BlockError::Transaction(tx.txid(), error))
}

fn check_size(tx: &Tx) -> Result<(), BlockError> {
    if tx.size() > MAX_TX_BYTES { Err(BlockError::OversizedTransaction(tx.txid())) } else { Ok(()) }
}
