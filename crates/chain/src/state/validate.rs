//! The rules for a block's contents.

use smallvec::SmallVec;

use super::coins::Coins;
use super::witnesses::Witnesses;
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
    /// Checks everything but the witnesses of transactions that are marked in `verified`, and
    /// returns what the block's space cost.
    ///
    /// A witness is good or bad whatever the chain, because an outpoint fixes the coin that it
    /// names. So that one check, the dearest, is safe to take from the pool. No other is taken.
    pub(super) fn check(&self, block: &Block, verified: &[bool]) -> Result<BlockPrices, Failure> {
        if block.weight() > self.block_vbytes.saturating_mul(4) {
            return Err(BlockError::Weight.into());
        }
        if !block.matches_merkle_root() {
            return Err(BlockError::MerkleRoot.into());
        }
        if block.has_double_spend() {
            return Err(BlockError::DoubleSpend.into());
        }
        let mut fee_sat: u64 = 0;
        let mut spent = SmallVec::<[Coin; 4]>::new();
        let (mut tally, mut parents) =
            (FeeTally::with_capacity(block.txs().len()), SmallVec::<[u32; 4]>::new());
        let (mut fetched, mut earlier) =
            (prefetch::without_witnesses(&block.txs()[1..]), block.parents());
        let (mut inputs, mut older) = (Vec::new(), Vec::new());
        let mut is_verified = verified.iter().skip(1).copied();
        let mut witnesses = Witnesses::new(self.verifier);
        for batch in block.txs()[1..].chunks(prefetch::BATCH) {
            let outpoints = fetched.by_ref().take(batch.len()).flat_map(Tx::outpoints);
            inputs.extend(outpoints.zip(&mut earlier));
            older.extend(inputs.iter().filter(|(_, parent)| parent.is_none()).map(|input| input.0));
            self.coins.store.prefetch(older.drain(..).as_slice());
            let mut inputs = inputs.drain(..);
            for tx in batch {
                check_alone(tx)?;
                spent.clear();
                for (outpoint, parent) in inputs.by_ref().take(tx.input_count()) {
                    let coin = match parent {
                        Some(parent) => block.coin(parent, outpoint.vout, self.tip.height + 1),
                        None => self.coins.coin(&outpoint).map_err(Failure::Store)?,
                    };
                    // The tally leaves out the coinbase, whose spender is refused below.
                    parents.extend(parent.and_then(|parent| parent.checked_sub(1)));
                    spent.push(coin.ok_or_else(|| BlockError::MissingInput(tx.txid()))?);
                }
                let tx_fee_sat = self.check_spends(tx, &spent)?;
                if is_verified.next() != Some(true) {
                    witnesses.check(tx, &spent)?;
                }
                fee_sat = fee_sat.saturating_add(tx_fee_sat);
                tally.push(tx_fee_sat, tx.vsize(), parents.drain(..));
            }
        }
        self.check_coinbase(block.outline().coinbase(), fee_sat)?;
        witnesses.finish()?;
        Ok(tally.prices(self.block_vbytes))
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
    if tx.size() > MAX_TX_BYTES {
        return Err(BlockError::OversizedTransaction(tx.txid()));
    }
    rules::check_tx(tx).map_err(|error| BlockError::Transaction(tx.txid(), error))
}
