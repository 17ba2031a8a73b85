//! The transactions of a payment channel, as far as a pool can tell.

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};

/// The feerate at which a wallet bids when nobody interferes.
pub const BID_RATE: u64 = 25;

/// A channel, from the side of the wallet that has to close it.
#[derive(Clone, Debug)]
pub struct Channel {
    funding: Utxo,
    /// The wallet's presigned commitment. It pays nothing, and anyone can spend its anchor.
    pub commitment: Tx,
    fee_coin: Utxo,
}

impl Channel {
    /// A channel whose commitments have `version`, and whose wallet pays fees from `fee_coin`.
    pub fn new(version: u32, funding: Utxo, fee_coin: Utxo) -> Self {
        let commitment = commitment(version, &funding).build();
        Self { funding, commitment, fee_coin }
    }

    /// The commitment, and a child that pays `fee_sat` for the two.
    pub fn rescue(&self, fee_sat: u64) -> [Tx; 2] {
        let child = anchor_child(&self.commitment, self.fee_coin.clone()).fee_sat(fee_sat);
        [self.commitment.clone(), child.build()]
    }

    /// What the wallet pays for a rescue when nobody interferes.
    pub fn usual_fee_sat(&self) -> u64 {
        self.rescue(0).iter().map(|tx| BID_RATE * u64::from(tx.vsize())).sum()
    }

    /// The counterparty's commitment, and a child that pays `feerate` for the two, each blown up
    /// to about the given size. Padding stands in for HTLC outputs.
    pub fn pin(&self, coin: Utxo, vbytes: [u32; 2], feerate: u64) -> [Tx; 2] {
        let theirs = commitment(self.commitment.version(), &self.funding).lock_time(500_000_000);
        let theirs = padded(theirs, vbytes[0]).build();
        let child = padded(anchor_child(&theirs, coin), vbytes[1]);
        let fee_sat = feerate * u64::from(theirs.vsize() + child.vsize());
        [theirs, child.fee_sat(fee_sat).build()]
    }
}

fn commitment(version: u32, funding: &Utxo) -> TxBuilder {
    TxBuilder::new([funding.clone()]).version(version).outputs(2).anchor()
}

/// A child on `parent`'s anchor, with `coin` to pay from.
pub fn anchor_child(parent: &Tx, coin: Utxo) -> TxBuilder {
    TxBuilder::new([Utxo::anchor_of(parent), coin]).version(parent.version())
}

/// Grows a transaction to `vbytes`, or a little under.
pub fn padded(tx: TxBuilder, vbytes: u32) -> TxBuilder {
    let missing = vbytes.saturating_sub(tx.vsize());
    tx.pad(missing as usize)
}

/// Gives a transaction the fee that makes it pay `feerate` for itself.
pub fn paying(tx: TxBuilder, feerate: u64) -> Tx {
    let fee_sat = feerate * u64::from(tx.vsize());
    tx.fee_sat(fee_sat).build()
}
