//! How some transactions are joined by spends.

use ferro_chain::{Tx, Txid};

/// Splits transactions into the packages that spends connect. A package falls apart like this when
/// the parent of two children confirms.
pub fn connected_parts(txs: &[Tx]) -> Vec<Vec<Tx>> {
    let mut part_of: Vec<usize> = (0..txs.len()).collect();
    for (parent, child) in spends(txs) {
        let (kept, merged) = (part_of[parent], part_of[child]);
        if kept != merged {
            part_of.iter_mut().filter(|part| **part == merged).for_each(|part| *part = kept);
        }
    }
    let members = |part| txs.iter().zip(&part_of).filter(move |(_, of)| **of == part);
    let parts = (0..txs.len()).filter(|index| part_of[*index] == *index);
    parts.map(|part| members(part).map(|(tx, _)| tx.clone()).collect()).collect()
}

/// The transactions that no other spends from. Whoever holds these holds the whole package.
pub fn childless(txs: &[Tx]) -> Vec<Txid> {
    let mut txids: Vec<_> = txs.iter().map(|tx| Some(tx.txid())).collect();
    for (parent, _) in spends(txs) {
        txids[parent] = None;
    }
    txids.into_iter().flatten().collect()
}

/// Adds to the positions in `found` all that can be reached from them. `step` says which way, from
/// and to, each of the [`spends`] leads.
pub(crate) fn relatives(
    mut found: Vec<usize>,
    spends: &[(usize, usize)],
    step: impl Fn((usize, usize)) -> (usize, usize),
) -> Vec<usize> {
    let mut next = 0;
    while let Some(&here) = found.get(next) {
        for (from, to) in spends.iter().copied().map(&step) {
            if from == here && !found.contains(&to) {
                found.push(to);
            }
        }
        next += 1;
    }
    found
}

/// The positions of parent and child, for every input that stays among `txs`.
pub(crate) fn spends(txs: &[Tx]) -> Vec<(usize, usize)> {
    if txs.len() < 2 {
        return Vec::new();
    }
    let mut by_txid: Vec<(Txid, usize)> = txs.iter().map(Tx::txid).zip(0..).collect();
    by_txid.sort_unstable();
    let position =
        |txid| Some(by_txid[by_txid.binary_search_by_key(&txid, |entry| entry.0).ok()?].1);
    let inputs =
        txs.iter().zip(0..).flat_map(|(tx, at)| tx.outpoints().map(move |coin| (coin, at)));
    inputs.filter_map(|(outpoint, child)| Some((position(outpoint.txid)?, child))).collect()
}

#[cfg(test)]
mod tests {
    use ferro_chain::wallet::{TxBuilder, Utxo};

    use super::*;

    #[test]
    fn children_of_a_confirmed_parent_are_packages_of_their_own() {
        let parent = TxBuilder::new([Utxo::genesis(0)]).outputs(2).build();
        let [left, right] = [0, 1].map(|vout| TxBuilder::new([Utxo::of(&parent, vout)]).build());
        let whole = [left.clone(), right.clone(), parent];

        assert_eq!(connected_parts(&whole), [whole.to_vec()]);
        assert_eq!(childless(&whole), [left.txid(), right.txid()]);
        assert_eq!(connected_parts(&whole[..2]), [[left], [right]]);
    }
}
