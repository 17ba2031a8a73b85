//! Conflicts and replacement (rules 4 and 5).

use ferro_pool::Replacement;

use super::*;

#[test]
fn a_replacement_pays_for_descendants_and_its_own_witness() {
    let mut rig = Rig::new();
    let old = chain_from(coin(0), 3, 1_000);
    rig.accept(&refs(&old));
    let new = spend([coin(0)]).witness_pad(300);
    let refusal = rig.refuse(Reason::InsufficientFee, &[&new.clone().fee_sat(3_000).build()]);
    assert_eq!(refusal.conflicts, txids(&refs(&old)));
    let (new, added_sat) = rig.haggle(Reason::InsufficientFee, &[], &new, 3_000);
    assert_eq!(added_sat, u64::from(new.size()));
    let stats = rig.pool.totals().stats;
    assert_eq!((stats.replacement_gain_sat, stats.replacement_bytes), (added_sat, added_sat));
}

#[test]
fn more_fee_at_a_lower_feerate_does_not_replace() {
    let mut rig = Rig::new();
    let old = pay([coin(0)], 11_000);
    rig.accept(&[&old]);
    let (new, added_sat) =
        rig.haggle(Reason::ReplacementFailed, &[], &spend([coin(0)]).pad(990), 20_000);
    assert_eq!((20_000 + added_sat) * u64::from(old.vsize()), 11_000 * u64::from(new.vsize()));
}

#[test]
fn a_package_with_many_parents_and_a_pooled_ancestor_replaces() {
    let mut rig = Rig::new();
    let [a, b, wallet] = [0, 1, 2].map(|index| pay([coin(index)], 1_000));
    for tx in [&a, &b, &wallet] {
        rig.accept(&[tx]);
    }
    let [p, q] = [0, 1].map(|index| pay([coin(index)], 0));
    let child = pay([Utxo::of(&p, 0), Utxo::of(&q, 0), Utxo::of(&wallet, 0)], 9_000);
    let accepted = rig.accept(&[&p, &q, &child]);
    assert_eq!(accepted.replaced, [a, b]);
    let bytes = u64::from(p.size() + q.size() + child.size());
    assert_eq!(accepted.replacement, Some(Replacement { fee_gain_sat: 7_000, bytes }));
}

#[test]
fn a_package_cannot_spend_what_it_replaces() {
    let mut rig = Rig::new();
    let old = chain_from(coin(0), 2, 500);
    rig.accept(&refs(&old));
    rig.refuse(Reason::SpendsConflict, &[&pay([coin(0), Utxo::of(&old[1], 0)], 50_000)]);
}

#[test]
fn conflicts_may_lie_in_a_hundred_clusters() {
    let mut rig = Rig::new();
    for index in 0..101 {
        rig.accept(&[&pay([coin(index)], 200)]);
    }
    let sweep = |count| TxBuilder::new((0..count).map(coin)).fee_sat(500_000).build();
    rig.refuse(Reason::TooManyReplacements, &[&sweep(101)]);
    assert_eq!(rig.accept(&[&sweep(100)]).replaced.len(), 100);
}

#[test]
fn a_version_3_child_outbids_its_sibling() {
    let parent = commitment(0);
    let pin = spend([Utxo::of(&parent, 0)]).version(3).pad(850).fee_sat(3_000).build();
    let mut rig = Rig::new();
    rig.accept(&[&parent, &pin]);
    let (child, _) = rig.haggle(Reason::InsufficientFee, &[], &anchor_child(&parent, 1), 2_000);
    rig.assert_holds_only(&[&parent, &child]);

    let mut rig = Rig::with(|limits| limits.defences.sibling_eviction = false);
    rig.accept(&[&parent, &pin]);
    rig.refuse(Reason::TrucViolation, &[&child]);
}

#[test]
fn a_full_cluster_is_a_price() {
    let parent = spend([coin(0)]).outputs(2).fee_sat(1_000).build();
    let pin = chain_from(Utxo::of(&parent, 0), 63, 250);
    let full = [&[&parent], &refs(&pin)[..]].concat();
    let mut rig = Rig::new();
    rig.accept(&full);
    rig.refuse(Reason::TooLargeCluster, &[&pay([Utxo::of(&pin[62], 0)], 1_000_000)]);
    let (child, _) = rig.haggle(Reason::InsufficientFee, &[], &spend([Utxo::of(&parent, 1)]), 250);
    assert!(!rig.holds(&pin[62]) && rig.pool.len() == 64);

    let mut rig = Rig::with(|limits| limits.defences.cluster_eviction = false);
    rig.accept(&full);
    rig.refuse(Reason::TooLargeCluster, &[&child]);
}

#[test]
fn a_cluster_full_of_vbytes_loses_its_worst_members() {
    let mut rig = Rig::new();
    let parent = spend([coin(0)]).outputs(4).fee_sat(9_000).build();
    let heavy =
        |vout, fee_sat| spend([Utxo::of(&parent, vout)]).pad(33_000).fee_sat(fee_sat).build();
    let pins = [heavy(0, 60_000), heavy(1, 40_000), heavy(2, 50_000)];
    rig.accept(&[&parent, &pins[0], &pins[1], &pins[2]]);
    assert_eq!(rig.accept(&[&heavy(3, 200_000)]).replaced, [pins[1].clone()]);
}

#[test]
fn members_that_are_already_cut_off_are_not_charged_for() {
    let mut rig = Rig::with(|limits| limits.cluster_txs = 4);
    let parent = spend([coin(0)]).outputs(3).fee_sat(9_000).build();
    let stranger = pay([coin(1)], 2_000);
    let bridge = pay([Utxo::of(&parent, 0), Utxo::of(&stranger, 0)], 500);
    let uncle = pay([Utxo::of(&parent, 1)], 3_000);
    rig.accept(&[&parent, &stranger, &bridge, &uncle]);
    // Once the bridge has gone the stranger is in another cluster, though it pays less than the uncle.
    let newcomers = chain_from(Utxo::of(&parent, 2), 3, 8_000);
    assert_eq!(rig.accept(&refs(&newcomers)).replaced, [uncle, bridge]);
    assert!(rig.holds(&stranger));
}
