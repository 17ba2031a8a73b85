//! The rules for a block's contents.

use smallvec::SmallVec;

use super::coins::Coins;
use crate::block::{MAX_TX_BYTES, Parent, TxidTree, height_script};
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
        let mut txids = TxidTree::new(block.txs().len() as u32);
        let mut tally = FeeTally::with_capacity(block.txs().len());
        let (mut start, mut fee_sat) = (0, Ok(0u64));
        block.walk(|page, parents| {
            txids.add_page(page);
            let first = usize::from(start == 0);
            if let Ok(sum_sat) = fee_sat {
                let verified = verified.get(start + first..).unwrap_or_default();
                let paid = self.check_page(block, &page[first..], parents, verified, &mut tally);
                fee_sat = paid.map(|paid_sat| sum_sat.saturating_add(paid_sat));
            }
            start += page.len();
        });
        // The outline vouches only for the wtxids, and a builder could commit to two trees that disagree.
        if !txids.is_that_of(block.header()) {
            return Err(BlockError::MerkleRoot.into());
        }
        if block.has_double_spend() {
            return Err(BlockError::DoubleSpend.into());
        }
        self.check_coinbase(block.outline().coinbase(), fee_sat?)?;
        Ok(tally.prices(self.block_vbytes))
    }

    /// Checks consecutive transactions of `block`, and returns their fees.
    fn check_page(
        &self,
        block: &Block,
        txs: &[Tx],
        parents: &[Parent],
        verified: &[bool],
        tally: &mut FeeTally,
    ) -> Result<u64, Failure> {
        let outpoints = txs.iter().flat_map(Tx::outpoints).zip(parents);
        let older = outpoints.filter(|(_, parent)| parent.position().is_none());
        self.coins.store.prefetch(&older.map(|(outpoint, _)| outpoint).collect::<Vec<_>>());
        for parent in parents.iter().filter_map(|parent| parent.position()) {
            prefetch::ids(&block.txs()[parent as usize]);
        }
        let (mut unread, mut spent, mut fee_sat) = (parents, SmallVec::<[Coin; 4]>::new(), 0u64);
        for (at, tx) in txs.iter().enumerate() {
            check_alone(tx)?;
            let parents = unread.split_off(..tx.input_count()).expect("each input has a place");
            spent.clear();
            for (outpoint, parent) in tx.outpoints().zip(parents) {
                let coin = match parent.position() {
                    Some(parent) => block.coin(parent, outpoint.vout, self.tip.height + 1),
                    None => self.coins.coin(&outpoint).map_err(Failure::Store)?,
                };
                spent.push(coin.ok_or_else(|| BlockError::MissingInput(tx.txid()))?);
            }
            let tx_fee_sat = self.check_spends(tx, &spent, verified.get(at) == Some(&true))?;
            fee_sat = fee_sat.saturating_add(tx_fee_sat);
            // The tally leaves out the coinbase, whose spender has just been refused.
            let parents = parents.iter().filter_map(|parent| parent.position()?.checked_sub(1));
            tally.push(tx_fee_sat, tx.vsize(), parents);
        }
        Ok(fee_sat)
    }

    /// Returns the fee.
    fn check_spends(&self, tx: &Tx, spent: &[Coin], is_verified: bool) -> Result<u64, BlockError> {
        let fee_sat = rules::check_locks(tx, spent, &self.tip, |at| self.median_times[at as usize])
            .and_then(|()| rules::fee_sat(tx, spent))
            .map_err(|error| BlockError::Transaction(tx.txid(), error))?;
        if !is_verified {
            self.verifier.verify(tx, spent).map_err(|e| BlockError::Witness(tx.txid(), e))?;
        }
        Ok(fee_sat)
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
