//! A record's lineage: the ancestors that had only just confirmed when it was saved.
//!
//! A node that sees a reorganization undo them learns them from the old blocks. One whose chain data
//! was lost meanwhile never sees those blocks. It could not broadcast the ancestors again, nor tell
//! whether the new chain conflicts with them. So they go to the disk with the record, and are read
//! only if a start finds the chain without them.

use ferro_chain::{ChainView, GENESIS_TXID, Tx, Txid};

/// Ancestors with more confirmations than this are taken to be there for good.
const MAX_CONFIRMATIONS: u32 = 6;
/// With the next, stops a payment from a wide or heavy family from costing much more than itself.
const MAX_LOOKUPS: usize = 16;
const MAX_BYTES: u32 = 32 << 10;

/// The recently confirmed ancestors of `txs`, nearest first.
pub(super) fn lineage(txs: &[Tx], chain: &dyn ChainView) -> Vec<Tx> {
    let min_height = (chain.tip().height + 1).saturating_sub(MAX_CONFIRMATIONS);
    let (mut found, mut bytes, mut wanted) = (Vec::new(), 0, Vec::new());
    let want = |wanted: &mut Vec<Txid>, children: &[Tx]| {
        for txid in outside_parents(children, txs) {
            if wanted.len() < MAX_LOOKUPS && !wanted.contains(&txid) {
                wanted.push(txid);
            }
        }
    };
    want(&mut wanted, txs);
    for next in 0..MAX_LOOKUPS {
        let Some(txid) = wanted.get(next) else { break };
        // A coinbase goes with its block, and no pool would take it.
        if let Some(tx) = chain.confirmed_tx(txid, min_height)
            && !tx.is_coinbase()
            && bytes + tx.size() <= MAX_BYTES
        {
            bytes += tx.size();
            want(&mut wanted, std::slice::from_ref(&tx));
            found.push(tx);
        }
    }
    found
}

/// Whether the chain has lost a parent of `txs` that it had when they were saved.
pub(super) fn is_orphaned(txs: &[Tx], chain: &dyn ChainView) -> bool {
    outside_parents(txs, txs).any(|txid| chain.confirmed_height(&txid).is_none())
}

fn outside_parents(children: &[Tx], inside: &[Tx]) -> impl Iterator<Item = Txid> {
    let parents = children.iter().flat_map(Tx::outpoints).map(|outpoint| outpoint.txid);
    parents.filter(|txid| *txid != *GENESIS_TXID && inside.iter().all(|tx| tx.txid() != *txid))
}
