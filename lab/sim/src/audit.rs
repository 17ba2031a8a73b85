//! The promises about one node, checked with none of the pool's own code.

use std::collections::{HashMap, HashSet};

use ferro_chain::{BlockHash, ChainView, OutPoint, Tx, Txid};
use ferro_node::Node;
use ferro_pool::{Pool, Totals};

/// What promise 2 is judged by, before and after each input.
pub(crate) struct Balance {
    totals: Totals,
    tip: BlockHash,
    may_evict: bool,
}

impl Balance {
    pub(crate) fn of(node: &Node) -> Self {
        let totals = node.pool().totals();
        let may_evict = totals.vbytes > node.pool().limits().max_vbytes / 2;
        Self { totals, tip: node.chain().tip().hash, may_evict }
    }

    /// Describes a replacement since `before` that did not pay a sat for each of its bytes. If
    /// nothing else can have taken fees out of the pool, its real total is the judge.
    pub(crate) fn unpaid_since(&self, before: &Self) -> Option<String> {
        let (now, then) = (self.totals.stats, before.totals.stats);
        let bytes = now.replacement_bytes - then.replacement_bytes;
        let mut gain_sat = now.replacement_gain_sat - then.replacement_gain_sat;
        if self.tip == before.tip && !self.may_evict && !before.may_evict {
            gain_sat = gain_sat.min(self.totals.fee_sat.saturating_sub(before.totals.fee_sat));
        }
        (gain_sat < bytes).then(|| format!("promise 2: {bytes} bytes replaced for {gain_sat} sat"))
    }
}

/// Promises 1 and 5: the pool has no conflict within itself or with the chain and lacks no parent,
/// and its template is a valid block.
pub(crate) fn check_pool(
    pool: &Pool,
    chain: &dyn ChainView,
    block_vbytes: u64,
) -> Result<(), String> {
    let pooled: HashMap<Txid, &Tx> =
        pool.entries().map(|entry| (entry.tx.txid(), entry.tx)).collect();
    let mut spent = HashSet::new();
    for entry in pool.entries() {
        spend(entry.tx, &pooled, chain, &mut spent)
            .map_err(|fault| format!("the pool: {fault}"))?;
    }

    let template = pool.template(block_vbytes);
    let (mut earlier, mut spent) = (HashMap::new(), HashSet::new());
    let (mut fee_sat, mut vbytes) = (0, 0);
    for tx in &template.txs {
        fee_sat += spend(tx, &earlier, chain, &mut spent)
            .map_err(|fault| format!("the template: {fault}"))?;
        vbytes += u64::from(tx.vsize());
        earlier.insert(tx.txid(), tx);
    }
    if vbytes > block_vbytes || fee_sat != template.fee_sat {
        return Err(format!("the template has {vbytes} vbytes and pays {fee_sat} sat"));
    }
    Ok(())
}

/// Spends a transaction's inputs from `unconfirmed` and the chain, and gives its fee.
fn spend(
    tx: &Tx,
    unconfirmed: &HashMap<Txid, &Tx>,
    chain: &dyn ChainView,
    spent: &mut HashSet<OutPoint>,
) -> Result<u64, String> {
    let txid = tx.txid();
    let mut funds_sat = 0;
    for outpoint in tx.outpoints() {
        let value_sat = match unconfirmed.get(&outpoint.txid) {
            Some(parent) => parent.output(outpoint.vout).map(|output| output.value_sat),
            None => chain.coin(&outpoint).map(|coin| coin.value_sat),
        };
        funds_sat +=
            value_sat.ok_or_else(|| format!("{txid} spends {outpoint}, which is not there"))?;
        if !spent.insert(outpoint) {
            return Err(format!("{outpoint} is spent twice"));
        }
    }
    let paid_sat = tx.outputs().map(|output| output.value_sat).sum();
    funds_sat.checked_sub(paid_sat).ok_or_else(|| format!("{txid} pays out more than it spends"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ferro_chain::wallet::{TxBuilder, Utxo};
    use ferro_chain::{AcceptAllVerifier, MemoryView};
    use ferro_pool::{Limits, Options};

    use super::*;

    #[test]
    fn a_pool_that_was_not_told_of_a_conflicting_block_is_caught() {
        let payment = |fee_sat| TxBuilder::new([Utxo::genesis(0)]).fee_sat(fee_sat).build();
        let mut chain = MemoryView::new();
        let mut pool = Pool::new(Limits::default(), Arc::new(AcceptAllVerifier), 0);
        pool.submit(&[payment(900)], &chain, Options::default()).unwrap();
        assert_eq!(check_pool(&pool, &chain, 1_000), Ok(()));
        chain.connect(&[payment(800)]);
        assert!(check_pool(&pool, &chain, 1_000).is_err_and(|fault| fault.contains("not there")));
    }
}
