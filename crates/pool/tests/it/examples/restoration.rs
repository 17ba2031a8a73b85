//! Restoration (rule 10): every way of cycling a victim out, and of attacking the store.

use ferro_pool::FeeRate;

use super::*;

/// The attacker's own coin, which he spends beside the contested one and then takes back.
const LEVER: u32 = 99;

/// A rig that holds a commitment and the child that pays 10,000 sat for it.
fn with_rescue(edit: impl FnOnce(&mut Limits)) -> (Rig, Tx, Tx) {
    let mut rig = Rig::with(edit);
    let parent = commitment(0);
    let child = anchor_child(&parent, 1).fee_sat(10_000).build();
    rig.accept(&[&parent, &child]);
    (rig, parent, child)
}

fn withdraw(rig: &mut Rig, fee_sat: u64) -> Tx {
    let withdrawal = pay([coin(LEVER)], fee_sat);
    rig.accept(&[&withdrawal]);
    withdrawal
}

#[test]
fn a_victim_returns_when_its_rival_or_sibling_is_withdrawn() {
    for (vout, is_on) in [(2, true), (0, true), (2, false)] {
        let (mut rig, parent, child) = with_rescue(|limits| limits.defences.restoration = is_on);
        let rival = spend([Utxo::of(&parent, vout), coin(LEVER)]).version(3).fee_sat(20_000);
        rig.accept(&[&rival.build()]);
        assert!(!rig.holds(&child));
        withdraw(&mut rig, 30_000);
        assert_eq!(rig.holds(&child), is_on);
        assert_eq!(rig.pool.totals().stats.restorations, u64::from(is_on));
    }
}

#[test]
fn a_package_returns_over_a_rival_commitment_that_has_lost_its_child() {
    let (mut rig, parent, child) = with_rescue(|_| {});
    let rival = spend([coin(0)]).version(3).anchor().build();
    rig.accept(&[&rival, &anchor_child(&rival, LEVER).fee_sat(20_000).build()]);
    let withdrawal = withdraw(&mut rig, 30_000);
    rig.assert_holds_only(&[&parent, &child, &withdrawal]);
}

#[test]
fn a_child_brings_back_a_parent_that_was_replaced_later() {
    let (mut rig, parent, child) = with_rescue(|_| {});
    rig.accept(&[&anchor_child(&parent, 50).fee_sat(20_000).build()]);
    rig.accept(&[&pay([coin(0), coin(50), coin(LEVER)], 40_000)]);
    rig.mine(&[&pay([coin(50)], 0)]);
    rig.assert_holds_only(&[&parent, &child]);
}

#[test]
fn a_victim_returns_when_a_full_cluster_has_room() {
    let mut rig = Rig::with(|limits| limits.cluster_txs = 3);
    let parent = spend([coin(0)]).outputs(3).fee_sat(9_000).build();
    let victim = pay([Utxo::of(&parent, 0)], 1_000);
    rig.accept(&[&parent, &victim, &pay([Utxo::of(&parent, 1), coin(LEVER)], 5_000)]);
    // The one that pushes it out stays, and another makes the room.
    rig.accept(&[&pay([Utxo::of(&parent, 2)], 5_000)]);
    assert!(!rig.holds(&victim));
    withdraw(&mut rig, 9_000);
    assert!(rig.holds(&victim));
}

#[test]
fn an_attacker_in_the_victim_s_chunk_cannot_hold_it_back() {
    let mut rig = Rig::new();
    let victim = pay([coin(0)], 5_000);
    rig.accept(&[&victim, &pay([Utxo::of(&victim, 0), coin(50)], 20_000)]);
    rig.accept(&[&pay([coin(0), coin(LEVER)], 40_000)]);
    rig.mine(&[&pay([coin(50)], 0)]);
    withdraw(&mut rig, 50_000);
    assert!(rig.holds(&victim));
}

#[test]
fn a_victim_waits_out_a_high_floor() {
    let (mut rig, parent, child) = with_rescue(|limits| limits.max_vbytes = 2_000);
    rig.accept(&[&anchor_child(&parent, LEVER).fee_sat(11_000).build()]);
    let flood = spend([coin(50)]).pad(1_800).fee_sat(200_000).build();
    rig.accept(&[&flood]);
    rig.assert_holds_only(&[&flood]);
    rig.pool.note_block_price(FeeRate::new(0, 1));
    rig.mine(&[&flood, &pay([coin(LEVER)], 0)]);
    rig.assert_holds_only(&[&parent, &child]);
}

#[test]
fn only_what_would_have_made_the_next_block_is_kept() {
    let (mut rig, parent, child) = with_rescue(|limits| limits.block_vbytes = 200);
    for index in 50..52 {
        rig.accept(&[&pay([coin(index)], 50_000)]);
    }
    rig.accept(&[&anchor_child(&parent, LEVER).fee_sat(11_000).build()]);
    withdraw(&mut rig, 12_000);
    assert!(!rig.holds(&child));
}

#[test]
fn the_store_forgets_plain_bumps_and_what_a_block_has_conflicted() {
    let (mut rig, parent, _) = with_rescue(|_| {});
    rig.accept(&[&anchor_child(&parent, 1).fee_sat(11_000).build()]);
    assert_eq!(rig.pool.totals().displaced_packages, 0);
    let rival = anchor_child(&parent, LEVER).fee_sat(12_000).build();
    rig.accept(&[&rival]);
    assert_eq!(rig.pool.totals().displaced_packages, 1);
    rig.mine(&[&parent, &rival]);
    assert_eq!(rig.pool.totals().displaced_bytes, 0);
}

#[test]
fn a_bump_loop_neither_crowds_out_its_victim_nor_wakes_it() {
    let (mut rig, parent, child) = with_rescue(|limits| limits.displaced_bytes = 20_000);
    let mut costs_ops = Vec::new();
    // Every version has a higher feerate than the victim, and together they fill the store many times.
    for version in 0..200 {
        let inputs = [Utxo::anchor_of(&parent), coin(LEVER), coin(100 + version)];
        let bump = spend(inputs).version(3).fee_sat(30_000 + 500 * u64::from(version));
        let before_ops = rig.pool.spent_ops();
        rig.accept(&[&bump.build()]);
        costs_ops.push(rig.pool.spent_ops() - before_ops);
    }
    assert_eq!(costs_ops[1], costs_ops[199]);
    withdraw(&mut rig, 200_000);
    assert!(rig.holds(&child));
}

#[test]
fn flooding_the_store_takes_more_fee_for_each_byte_than_the_victim_paid() {
    for (flood_fee_sat, survives) in [(2_000, true), (50_000, false)] {
        let (mut rig, parent, child) = with_rescue(|limits| limits.displaced_bytes = 20_000);
        rig.accept(&[&anchor_child(&parent, LEVER).fee_sat(11_000).build()]);
        for index in 100..130 {
            rig.accept(&[&pay([coin(index)], flood_fee_sat)]);
            rig.accept(&[&pay([coin(index), coin(100 + index)], 2 * flood_fee_sat)]);
        }
        withdraw(&mut rig, 12_000);
        assert_eq!(rig.holds(&child), survives);
    }
}

#[test]
fn each_cycle_adds_the_victim_s_whole_fee_to_the_pool() {
    let (mut rig, parent, child) = with_rescue(|_| {});
    for lever in 100..105 {
        let before_sat = rig.pool.totals().fee_sat;
        rig.accept(&[&anchor_child(&parent, lever).fee_sat(10_300).build()]);
        rig.accept(&[&pay([coin(lever)], 10_600)]);
        assert!(rig.holds(&child));
        assert_eq!(rig.pool.totals().fee_sat, before_sat + 10_600);
    }
}

#[test]
fn a_victim_returns_when_its_parent_does_with_a_richer_child() {
    let mut rig = Rig::new();
    let parent = spend([coin(0)]).outputs(2).build();
    let victim = pay([Utxo::of(&parent, 0)], 10_000);
    rig.accept(&[&parent, &victim]);
    rig.accept(&[&pay([coin(0), coin(LEVER)], 20_000)]);
    let sibling = pay([Utxo::of(&parent, 1)], 30_000);
    rig.accept(&[&parent, &sibling]);
    rig.assert_holds_only(&[&parent, &sibling, &victim]);
}

#[test]
fn moving_packages_between_two_gates_uses_up_their_credit() {
    let mut rig = Rig::new();
    for version in 0..50 {
        let fee_sat = 100_000 + 600 * u64::from(version);
        rig.accept(&[&pay([coin(0), coin(1), coin(100 + version)], fee_sat)]);
    }
    let mut tries_before = 0;
    for turn in 0..30 {
        tries_before = rig.pool.totals().stats.restoration_tries;
        rig.accept(&[&pay([coin(turn % 2), coin(LEVER)], 200_000 + 400 * u64::from(turn))]);
    }
    // Of the loop, only the first version brought the pool more than a bump's fee.
    assert!(rig.pool.totals().stats.restoration_tries - tries_before <= 1);
    rig.accept(&[&pay([coin(LEVER)], 900_000)]);
    assert!(rig.pool.len() > 1);
}

#[test]
fn a_large_replacement_leaves_its_victims_to_be_stored_in_slices_and_loses_none() {
    let mut rig = Rig::new();
    let mut chain = vec![pay([coin(0)], 1_000)];
    (1..64).for_each(|at| chain.push(pay([Utxo::of(&chain[at - 1], 0)], 1_000)));
    rig.accept(&chain.iter().collect::<Vec<_>>());
    rig.pool.submit(&[pay([coin(0), coin(LEVER)], 70_000)], &rig.chain, QUOTED).unwrap();
    assert!(rig.pool.totals().displaced_packages < 40);
    rig.pool.drain_changes();
    withdraw(&mut rig, 80_000);
    assert!(chain.iter().all(|tx| rig.holds(tx)));
}

#[test]
fn a_package_that_is_woken_in_vain_again_and_again_is_not_forgotten() {
    let mut rig = Rig::new();
    let victim = pay([coin(0), coin(1)], 400);
    rig.accept(&[&victim]);
    // Each round frees one of its coins, while a rival holds the other.
    let pin = |held, round: u32| pay([coin(held), coin(100 + round)], 2_000);
    rig.accept(&[&pin(0, 0)]);
    for round in 1..=60 {
        rig.accept(&[&pin(round % 2, round)]);
        rig.accept(&[&pay([coin(99 + round)], 3_000)]);
        assert!(!rig.holds(&victim));
    }
    rig.accept(&[&pay([coin(160)], 3_000)]);
    assert!(!rig.holds(&victim), "this second's spare retries are used up");
    rig.pool.restore(&rig.chain, 1);
    assert!(rig.holds(&victim));
}

#[test]
fn a_bump_s_victim_returns_if_a_reorganization_locks_out_the_bump() {
    let mut rig = Rig::new();
    (0..2).for_each(|_| rig.mine(&[]));
    let victim = pay([coin(0)], 1_000);
    rig.accept(&[&victim]);
    rig.accept(&[&spend([coin(0)]).lock_time(2).fee_sat(2_000).build()]);
    rig.reorganize(1, &[]);
    rig.assert_holds_only(&[&victim]);
}
