//! What a salvage may lose. A node must keep every record whose bytes are intact.

use std::cell::OnceCell;
use std::collections::HashSet;

use bitcoin::consensus::deserialize;
use bitcoin::hex::{FromHex, HexToBytesError};
use bitcoin::{OutPoint, Txid};

use crate::ledger::Ledger;

const OUTPOINT_BYTES: usize = 36;

#[derive(Debug)]
pub(crate) struct Salvage {
    pub node: usize,
    pub at_us: u64,
    harmed_values: Vec<Vec<u8>>,
    /// Worked out once the ledger is whole.
    harmed_txids: OnceCell<HashSet<Txid>>,
}

impl Salvage {
    pub fn new(node: usize, at_us: u64, harmed: &[String]) -> Result<Self, HexToBytesError> {
        let harmed_values =
            harmed.iter().map(|hex| Vec::from_hex(hex)).collect::<Result<_, _>>()?;
        Ok(Self { node, at_us, harmed_values, harmed_txids: OnceCell::new() })
    }

    /// Whether a harmed value held one of these transactions, or an ancestor, which records may share.
    pub fn may_lose(&self, txids: &[Txid], ledger: &Ledger) -> bool {
        let harmed = self.harmed_txids.get_or_init(|| self.find_harmed(ledger));
        txids.iter().any(|txid| harmed.contains(txid))
    }

    /// A transaction is recognized by a coin that it spends.
    fn find_harmed(&self, ledger: &Ledger) -> HashSet<Txid> {
        let windows = self.harmed_values.iter().flat_map(|value| value.windows(OUTPOINT_BYTES));
        let coins = windows.filter_map(|bytes| deserialize::<OutPoint>(bytes).ok());
        let mut found = Vec::from_iter(coins.flat_map(|coin| ledger.spenders(&coin)));
        let mut harmed = HashSet::new();
        while let Some(txid) = found.pop() {
            if let Some(tx) = ledger.tx(txid).filter(|_| harmed.insert(*txid)) {
                let coins = (0..tx.output.len() as u32).map(|vout| OutPoint::new(*txid, vout));
                found.extend(coins.flat_map(|coin| ledger.spenders(&coin)));
            }
        }
        harmed
    }
}
