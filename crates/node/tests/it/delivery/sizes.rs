//! Neither a confirmed member nor an ancestor makes a package too large.

use super::*;

/// It pays little over the minimum.
fn padded(coin: u32, [pad, witness_pad]: [usize; 2]) -> Tx {
    let tx = TxBuilder::new([Utxo::genesis(coin)]).fee_sat(400_000).outputs(2);
    let tx = if pad > 0 { tx.pad(pad) } else { tx };
    if witness_pad > 0 { tx.witness_pad(witness_pad) } else { tx }.build()
}

fn child(parent: &Tx, vout: u32, ancestor: &Tx) -> Tx {
    TxBuilder::new([Utxo::of(parent, vout), Utxo::of(ancestor, 0)]).fee_sat(5_000).build()
}

#[test]
fn children_of_a_confirmed_member_are_delivered_however_large_their_parents_are() {
    let [small, large, heavy] = [[0, 0], [60_000, 0], [0, 280_000]];
    let shapes = [large, heavy].map(|big| [[big, big, small], [small, big, big]]);
    let outcomes = shapes.as_flattened().iter().map(|sizes| {
        let mut rig = settled(island());
        let [parent, first, second] = [0, 1, 2].map(|at| padded(at, sizes[at as usize]));
        make_block(&mut rig, &[&parent]);
        [&first, &second].into_iter().for_each(|ancestor| submit(&mut rig, &[ancestor]));
        let children = [child(&parent, 0, &first), child(&parent, 1, &second)];
        submit(&mut rig, &[&parent, &children[0], &children[1]]);
        (receipts(&mut rig, &children[0]).0, count_events(&rig, RELAY, "builder-refused"))
    });
    assert_eq!(Vec::from_iter(outcomes), [(BUILDERS, 0); 4]);
}

/// Whether the builder gets these children, which a full relay is given with their `confirmed` parents.
fn passes_a_full_relay(confirmed: &[Tx], saved: &Tx, children: &[Tx]) -> bool {
    let mut rig = full_relay(true);
    make_block(&mut rig, &Vec::from_iter(confirmed));
    submit_at(&mut rig, 1, &[saved], true);
    assert!(!rig.node(1).pool().contains(&saved.txid()));
    submit_at(&mut rig, 1, &Vec::from_iter(confirmed.iter().chain(children)), true);
    children.iter().all(|tx| rig.node(0).pool().contains(&tx.txid()))
}

#[test]
fn a_full_relay_counts_no_confirmed_member_s_size_in_a_cluster() {
    let [parent, saved] = [0, 1].map(|coin| padded(coin, [60_000, 0]));
    let sibling = TxBuilder::new([Utxo::of(&parent, 1)]).fee_sat(5_000).build();
    let children = [child(&parent, 0, &saved), sibling];
    for count in [1, 2] {
        assert!(passes_a_full_relay(std::slice::from_ref(&parent), &saved, &children[..count]));
    }
}

#[test]
fn a_full_relay_counts_no_confirmed_member_among_a_cluster_s_transactions() {
    let (mut chain, saved) = (vec![payment(0, 500)], padded(1, [60_000, 0]));
    while chain.len() < 63 {
        chain.push(TxBuilder::new([Utxo::of(&chain[chain.len() - 1], 0)]).fee_sat(500).build());
    }
    assert!(passes_a_full_relay(&chain, &saved, &[child(&chain[62], 0, &saved)]));
}
