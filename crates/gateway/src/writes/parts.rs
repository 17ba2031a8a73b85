//! Cuts a batch where the order of its submissions plainly matters.
//!
//! A node may meet a later call's transaction before an earlier call: by gossip from a quicker node,
//! or because the batch is sent again. So that later call waits until the earlier has been answered.

use std::collections::HashSet;

use ferro_chain::Tx;
use serde_json::value::RawValue;

use crate::nodes::Call;

/// Stops a huge batch from keeping a thread to itself while it is decoded.
const MAX_PART_BYTES: usize = 1 << 20;

/// How many of `calls` go to the nodes together: those before the first that double-spends an
/// earlier one, or brings a parent that an earlier one came without.
pub fn first_len(calls: &[Call]) -> usize {
    if calls.len() == 1 || !calls.iter().all(Call::is_judged) {
        return calls.len();
    }
    let (mut given, mut parents, mut spent) = (HashSet::new(), HashSet::new(), HashSet::new());
    let mut bytes = 0;
    let must_wait = |call: &Call| {
        let params = call.params.as_deref().map_or("", RawValue::get);
        bytes += params.len();
        if bytes > MAX_PART_BYTES {
            return true;
        }
        // Only transactions are given as text. The nodes say what is wrong with any that is not one.
        let txs = params.split('"').filter_map(|it| Tx::decode(&hex::decode(it).ok()?).ok());
        let new: Vec<_> = txs.filter(|tx| given.insert(tx.txid())).collect();
        let coins = || new.iter().flat_map(Tx::outpoints);
        let bears_on_earlier = new.iter().any(|tx| parents.contains(&tx.txid()))
            || coins().any(|it| spent.contains(&it));
        parents.extend(coins().map(|it| it.txid));
        spent.extend(coins());
        bears_on_earlier
    };
    calls.iter().position(must_wait).map_or(calls.len(), |at| at.max(1))
}

#[cfg(test)]
mod tests {
    use ferro_chain::wallet::{TxBuilder, Utxo};
    use serde_json::json;

    use super::*;

    #[test]
    fn a_batch_is_cut_only_before_a_late_parent_a_double_spend_or_its_second_mebibyte() {
        let spend = |utxo, fee_sat| TxBuilder::new([utxo]).fee_sat(fee_sat).build();
        let [parent, bump, other] =
            [(0, 500), (0, 900), (1, 500)].map(|(coin, fee)| spend(Utxo::genesis(coin), fee));
        let child = spend(Utxo::of(&parent, 0), 500);
        let call = |txs: &[&Tx]| {
            let hexes = Vec::from_iter(txs.iter().map(|tx| hex::encode(tx.bytes())));
            Call::new("submitpackage", json!({"package": hexes}))
        };
        let len = |batch: &[&[&Tx]]| first_len(&Vec::from_iter(batch.iter().map(|it| call(it))));
        assert_eq!(len(&[&[&parent], &[&child], &[&other], &[&child, &parent]]), 4);
        assert_eq!(len(&[&[&child], &[&other], &[&parent]]), 2);
        assert_eq!(len(&[&[&parent, &child], &[&bump], &[&other]]), 1);
        let huge = Call::new("submitpackage", json!([["0".repeat(MAX_PART_BYTES)]]));
        assert_eq!(first_len(&[huge, call(&[&other])]), 1);
    }
}
