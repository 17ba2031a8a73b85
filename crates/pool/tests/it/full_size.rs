//! Each of the specification's numbers, at the last value that passes and the first that does not.
//! The model test shrinks them all, so it cannot notice a wrong default or a 64-bit set's last bit.

use std::sync::Arc;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{MemoryView, StandInVerifier, Tx};
use ferro_pool::{Change, Limits, Options, Pool, Reason};

const GENEROUS_SAT: u64 = 1_000_000;

#[test]
fn a_package_and_a_cluster_hold_64_transactions() {
    let chain = chain_from(Utxo::genesis(0), 65);
    assert_eq!(last_verdict(&[&chain[..64]]), Ok(0));
    assert_eq!(last_verdict(&[&chain]), Err(Reason::PackageTooManyTransactions));
    assert_eq!(last_verdict(&[&chain[..63], &chain[63..64]]), Ok(0));
    assert_eq!(last_verdict(&[&chain[..64], &chain[64..]]), Err(Reason::TooLargeCluster));
}

#[test]
fn joining_two_full_clusters_displaces_65() {
    let [left, right] = [0, 1].map(|coin| chain_from(Utxo::genesis(coin), 64));
    let inputs = [Utxo::of(&left[0], 1), Utxo::of(&right[0], 1)];
    let joint = TxBuilder::new(inputs).fee_sat(GENEROUS_SAT).build();
    assert_eq!(last_verdict(&[&left, &right, &[joint]]), Ok(65));
}

#[test]
fn a_transaction_takes_100_000_vbytes_and_a_cluster_101_000() {
    let parent = sized(Utxo::genesis(0), 2, 100_000);
    let [fits, over] = [1_000, 1_001].map(|vbytes| sized(Utxo::of(&parent, 0), 2, vbytes));
    assert_eq!(last_verdict(&[&[sized(Utxo::genesis(0), 2, 100_001)]]), Err(Reason::TxSize));
    assert_eq!(last_verdict(&[&[parent.clone(), fits]]), Ok(0));
    assert_eq!(last_verdict(&[&[parent.clone(), over.clone()]]), Err(Reason::PackageTooLarge));
    assert_eq!(last_verdict(&[&[parent], &[over]]), Err(Reason::TooLargeCluster));
}

#[test]
fn version_3_takes_10_000_vbytes_and_its_child_1_000() {
    let [parent, large] = [10_000, 10_001].map(|vbytes| sized(Utxo::genesis(0), 3, vbytes));
    let [fits, over] = [1_000, 1_001].map(|vbytes| sized(Utxo::of(&parent, 0), 3, vbytes));
    assert_eq!(last_verdict(&[&[large]]), Err(Reason::TrucViolation));
    assert_eq!(last_verdict(&[&[parent.clone(), fits]]), Ok(0));
    assert_eq!(last_verdict(&[&[parent, over]]), Err(Reason::TrucViolation));
}

#[test]
fn conflicts_may_lie_in_100_clusters() {
    let victims: Vec<_> = (0..101).map(|coin| chain_from(Utxo::genesis(coin), 2)).collect();
    for (count, verdict) in [(100, Ok(200)), (101, Err(Reason::TooManyReplacements))] {
        let sweep = [TxBuilder::new((0..count).map(Utxo::genesis)).fee_sat(GENEROUS_SAT).build()];
        let packages: Vec<_> = victims.iter().map(Vec::as_slice).chain([&sweep[..]]).collect();
        assert_eq!(last_verdict(&packages), verdict);
    }
}

#[test]
fn the_rates_are_1_sat_and_the_headroom_10_percent() {
    let paying = |fee_sat: u32| TxBuilder::new([Utxo::genesis(0)]).fee_sat(fee_sat.into()).build();
    let (vbytes, bytes) = (paying(0).vsize(), paying(0).size());
    let old = [paying(vbytes)];
    assert_eq!(last_verdict(&[&[paying(vbytes - 1)]]), Err(Reason::MinRelayFee));
    assert_eq!(last_verdict(&[&old, &[paying(vbytes + bytes - 1)]]), Err(Reason::InsufficientFee));
    assert_eq!(last_verdict(&[&old, &[paying(vbytes + bytes)]]), Ok(1));

    let ceiling = |max_vbytes| Limits { max_vbytes, ..Limits::default() }.ceiling_vbytes();
    assert_eq!([ceiling(75_000_000), ceiling(200_000)], [82_500_000, 301_000]);
}

/// Submits `packages` to a new pool. All but the last must pass. Says how many the last displaced.
fn last_verdict(packages: &[&[Tx]]) -> Result<usize, Reason> {
    let chain = MemoryView::new();
    let mut pool = Pool::new(Limits::default(), Arc::new(StandInVerifier::default()), 1);
    let mut verdict = Ok(0);
    for package in packages {
        verdict.expect("an earlier package");
        let answer = pool.submit(package, &chain, Options::default());
        verdict = answer.map(|accepted| accepted.replaced.len()).map_err(|refusal| refusal.reason);
    }
    pool.assert_invariants(&chain);
    verdict
}

/// Each spends the first output of the one before. The first has a second output to spare.
fn chain_from(coin: Utxo, count: usize) -> Vec<Tx> {
    let first = TxBuilder::new([coin]).outputs(2).fee_sat(500).build();
    let next = |tx: &Tx| Some(TxBuilder::new([Utxo::of(tx, 0)]).fee_sat(500).build());
    std::iter::successors(Some(first), next).take(count).collect()
}

fn sized(coin: Utxo, version: u32, vbytes: u32) -> Tx {
    let builder = TxBuilder::new([coin]).version(version).fee_sat(GENEROUS_SAT);
    let padding = vbytes - builder.vsize();
    let tx = builder.pad(padding as usize).build();
    assert_eq!(tx.vsize(), vbytes);
    tx
}

#[test]
fn a_giant_cluster_returns_as_its_best_members() {
    let mut pool = Pool::new(Limits::default(), Arc::new(StandInVerifier::default()), 1);
    let parent = TxBuilder::new([Utxo::genesis(0)]).outputs(3_000).fee_sat(1_000_000).build();
    let child =
        |vout| TxBuilder::new([Utxo::of(&parent, vout)]).fee_sat(200 + u64::from(vout)).build();
    let block: Vec<Tx> = std::iter::once(parent.clone()).chain((0..3_000).map(child)).collect();
    let chain = MemoryView::new();
    pool.apply_tip_change(&[&block], &[], &chain, 0);
    pool.assert_invariants(&chain);

    let children = pool.len() - 1;
    assert!(children > 10 && pool.contains(&parent.txid()));
    assert!(block.iter().rev().take(children).all(|tx| pool.contains(&tx.txid())));
}

#[test]
fn what_a_reorganization_removed_is_logged_as_gone_before_it_comes_again() {
    let mut pool = Pool::new(Limits::default(), Arc::new(StandInVerifier::default()), 1);
    let parent = TxBuilder::new([Utxo::genesis(0)]).outputs(64).fee_sat(GENEROUS_SAT).build();
    let spend = |tx, vout, fee_sat| TxBuilder::new([Utxo::of(tx, vout)]).fee_sat(fee_sat).build();
    let children = (1..64).map(|vout| spend(&parent, vout, 1_000));
    let block: Vec<Tx> = std::iter::once(parent.clone()).chain(children).collect();
    let mut chain = MemoryView::new();
    chain.connect(&block);
    let poorest = spend(&parent, 0, 200);
    pool.submit(std::slice::from_ref(&poorest), &chain, Options::default()).unwrap();
    pool.drain_changes();

    chain.disconnect();
    let returning = pool.reorganization(vec![Arc::new(block)], Vec::new()).run(&chain);
    pool.begin_tip_change(Vec::new(), Some(returning), 0);
    assert!(pool.prepare_tip_change(&chain, usize::MAX));
    pool.commit_tip_change();
    assert!(!pool.contains(&poorest.txid()));
    pool.submit(&[poorest.clone(), spend(&poorest, 0, 50_000)], &chain, Options::default())
        .unwrap();
    pool.tidy(usize::MAX);

    let is_added = |change| match change {
        Change::Added { tx, .. } => (tx == poorest).then_some(true),
        Change::Removed { tx, .. } => (tx == poorest).then_some(false),
    };
    assert!(pool.drain_changes().into_iter().filter_map(is_added).eq([false, true]));
    pool.assert_invariants(&chain);
}
