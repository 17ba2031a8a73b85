//! The floor, eviction and headroom (rules 2 and 6).

use ferro_pool::{Bid, FeeRate, RemoveCause};

use super::*;

/// The size of what [`pay`] makes from one coin.
const VBYTES: u64 = 110;

/// A pool with room for just these ten, which pay 10 to 19 sat/vB. Its headroom is 1,000 vbytes.
fn full() -> (Rig, Vec<Tx>) {
    let mut rig =
        Rig::with(|limits| (limits.max_vbytes, limits.cluster_vbytes) = (10 * VBYTES, 1_000));
    let txs: Vec<_> = (10..20).map(|rate| pay([coin(rate)], u64::from(rate) * VBYTES)).collect();
    for tx in &txs {
        rig.accept(&[tx]);
    }
    (rig, txs)
}

fn assert_floor(rig: &Rig, fee: i64, size: u32) {
    assert!(rig.pool.floor().cmp_rate(FeeRate::new(fee, size)).is_eq(), "{:?}", rig.pool.floor());
}

#[test]
fn eviction_raises_the_floor_and_blocks_lower_it_to_their_price() {
    let (mut rig, txs) = full();
    assert_floor(&rig, 1, 1);
    // It would be evicted at once, even at the same feerate as the worst.
    let (_, paid_sat) = rig.haggle(Reason::MempoolMinFee, &[], &spend([coin(0)]), VBYTES);
    assert_eq!(VBYTES + paid_sat, 10 * VBYTES + 1);
    assert!(!rig.holds(&txs[0]));
    assert_floor(&rig, 11, 1);

    rig.pool.note_block_price(FeeRate::new(12, 1));
    assert_floor(&rig, 11, 1);
    rig.pool.note_block_price(FeeRate::new(11, 2));
    rig.mine(&[&txs[9]]);
    assert_floor(&rig, 11, 2);
    let (_, paid_sat) = rig.haggle(Reason::MempoolMinFee, &[], &spend([coin(1)]), VBYTES);
    assert_eq!(2 * (VBYTES + paid_sat), 11 * VBYTES);
    rig.pool.note_block_price(FeeRate::new(0, 1));
    assert_floor(&rig, 1, 1);
}

#[test]
fn a_bid_that_beats_the_going_price_passes_with_its_unpooled_ancestors() {
    let (mut rig, _) = full();
    let parent = pay([coin(0)], 0);
    let child = |rate: u64| pay([Utxo::of(&parent, 0)], 2 * rate * VBYTES);
    let mut submit = |child: Tx| {
        let (txs, ancestors) = (&[child], std::slice::from_ref(&parent));
        let bid = Bid { txs, ancestors, going_price: Some(FeeRate::new(5, 1)) };
        let answer = rig.pool.submit_bid(bid, &rig.chain, QUOTED);
        (answer, rig.pool.contains(&parent.txid()))
    };
    assert_eq!(submit(child(4)).0.unwrap_err().shortfall_sat, Some(2 * VBYTES));
    let (answer, is_pooled) = submit(child(5));
    assert_eq!(
        (answer.unwrap().kept_out.unwrap().reason, is_pooled),
        (Reason::MempoolMinFee, false)
    );
    let (answer, is_pooled) = submit(child(30));
    let answer = answer.unwrap();
    assert_eq!((answer.kept_out, answer.accepted.members.len(), is_pooled), (None, 1, true));
}

#[test]
fn the_next_block_price_outbids_enough_to_make_room() {
    let (rig, _) = full();
    // The five worst must go for 500 vbytes to fit.
    assert_eq!(rig.pool.next_block_price(), FeeRate::new(14_001, 1_000));
    assert_eq!(Rig::new().pool.next_block_price(), FeeRate::new(1, 1));
}

#[test]
fn eviction_goes_by_chunk() {
    let (mut rig, txs) = full();
    let parent = pay([coin(0)], 0);
    let child = pay([Utxo::of(&parent, 0)], 31 * VBYTES);
    rig.accept(&[&parent, &child]);
    for index in 1..=4 {
        rig.accept(&[&pay([coin(index)], 30 * VBYTES)]);
    }
    assert!(rig.holds(&parent) && rig.holds(&child) && !rig.holds(&txs[5]));
    rig.accept(&[&pay([coin(5)], 30 * VBYTES)]);
    assert!(!rig.holds(&parent) && !rig.holds(&child));
}

#[test]
fn a_replacement_uses_headroom_that_the_next_admission_or_block_drains() {
    for by_block in [false, true] {
        let (mut rig, txs) = full();
        let before_sat = rig.pool.totals().fee_sat;
        let accepted = rig.accept(&[&spend([coin(19)]).pad(330).fee_sat(20_000).build()]);
        let totals = rig.pool.totals();
        assert_eq!(totals.fee_sat, before_sat + accepted.replacement.unwrap().fee_gain_sat);
        assert!(totals.vbytes > 10 * VBYTES && rig.holds(&txs[0]));
        match by_block {
            true => rig.mine(&[]),
            false => drop(rig.accept(&[&pay([coin(0)], 20_000)])),
        }
        assert!(rig.pool.totals().vbytes <= 10 * VBYTES && !rig.holds(&txs[2]));
    }
}

#[test]
fn spent_headroom_is_drained_first_and_only_for_a_replacement_that_passes() {
    let (mut rig, txs) = full();
    let large = |index| spend([coin(index)]).pad(660);
    rig.accept(&[&large(19).fee_sat(100_000).build()]);
    // The drain will take everything up to 15 sat/vB, so this must pay 16 already.
    let refusal = rig.refuse(Reason::MempoolMinFee, &[&large(18).fee_sat(15 * 770).build()]);
    assert!(refusal.shortfall_sat.is_some() && rig.holds(&txs[0]));

    rig.haggle(Reason::MempoolMinFee, &[], &large(18), 15 * 770);
    let cause = |change: &Change| match change {
        Change::Removed { cause, .. } => Some(*cause),
        Change::Added { .. } => None,
    };
    let expected = [&[Some(RemoveCause::Evicted); 6][..], &[Some(RemoveCause::Replaced), None]];
    assert_eq!(rig.changes.iter().map(cause).collect::<Vec<_>>(), expected.concat());
}

#[test]
fn a_relative_that_the_drain_cuts_off_can_still_make_room() {
    let mut rig = Rig::with(|limits| (limits.max_vbytes, limits.cluster_vbytes) = (2_000, 1_500));
    let cheap = spend([coin(0)]).pad(800).fee_sat(5_000).build();
    let parent = pay([coin(1)], 5_000);
    let bridge = pay([Utxo::of(&cheap, 0), Utxo::of(&parent, 0)], 200);
    let dear = spend([coin(2)]).pad(500).fee_sat(60_000).build();
    rig.accept(&[&cheap, &parent, &bridge]);
    rig.accept(&[&dear]);
    rig.accept(&[&pay([coin(3)], 200)]);
    rig.accept(&[&spend([coin(3)]).pad(1_300).fee_sat(4_000).build()]);

    // It overruns the headroom. The drain takes its only conflict, so it is no replacement after all.
    let child = spend([Utxo::of(&parent, 0)]).pad(800).fee_sat(40_000).build();
    rig.accept(&[&child]);
    rig.assert_holds_only(&[&parent, &child, &dear]);
}

/// Its conflicts lie in 100 clusters, and the drain would split one of those.
#[test]
fn a_package_that_has_drained_the_pool_is_not_refused_after_all() {
    let mut rig = Rig::with(|limits| limits.max_vbytes = 150_000);
    let rivals: Vec<_> = (0..=100).map(|index| pay([coin(index)], 2_000)).collect();
    let joiner = pay([Utxo::of(&rivals[0], 0), Utxo::of(&rivals[1], 0)], 200);
    let filling =
        (1_000..1_120).map(|index| spend([coin(index)]).pad(1_000).fee_sat(3_000).build());
    rivals.into_iter().chain(filling).for_each(|tx| _ = rig.accept(&[&tx]));
    rig.accept(&[&joiner]);
    rig.accept(&[&pay([coin(2_000)], 2_000)]);
    rig.accept(&[&spend([coin(2_000)]).pad(99_000).fee_sat(2_000_000).build()]);

    let package = TxBuilder::new((0..=100).map(coin)).pad(30_000).fee_sat(3_000_000).build();
    assert_eq!(rig.accept(&[&package]).replaced.len(), 101);
    assert!(rig.holds(&package) && !rig.holds(&joiner));
}
