//! Templates, blocks and reorganizations (rules 7 and 8).

use ferro_chain::{Checked, OutPoint, Script};
use ferro_pool::{ChunkCursor, FeeRate, Listing};

use super::*;

#[test]
fn a_template_skips_what_does_not_fit_and_what_depends_on_that() {
    let mut rig = Rig::new();
    let root = spend([coin(0)]).outputs(2).fee_sat(50_000).build();
    let large = spend([Utxo::of(&root, 0)]).pad(2_000).fee_sat(100_000).build();
    let behind_large = pay([Utxo::of(&large, 0)], 3_000);
    let beside_large = chain_from(Utxo::of(&root, 1), 2, 2_000);
    rig.accept(&[&root, &large, &behind_large, &beside_large[0], &beside_large[1]]);
    let template = rig.pool.template(1_000);
    assert_eq!(refs(&template.txs), [&root, &beside_large[0], &beside_large[1]]);
    assert_eq!((template.fee_sat, template.fees_sat), (54_000, vec![50_000, 2_000, 2_000]));
    assert_eq!(rig.pool.template(rig.pool.totals().vbytes).txs.len(), 5);
}

#[test]
fn a_parent_whose_child_has_gone_stays_out_of_templates() {
    let mut rig = Rig::new();
    let parent = commitment(0);
    rig.accept(&[&parent, &anchor_child(&parent, 1).fee_sat(5_000).build()]);
    rig.mine(&[&pay([coin(1)], 0)]);
    rig.assert_holds_only(&[&parent]);
    assert_eq!(rig.pool.template(u64::MAX).txs, []);
}

#[test]
fn the_next_block_s_feerate_and_a_cursor_follow_the_pool() {
    let mut rig = Rig::with(|limits| limits.block_vbytes = 100 * 110);
    let txs: Vec<_> = (0..300).map(|index| pay([coin(index)], 1_000 + u64::from(index))).collect();
    for tx in &txs {
        rig.accept(&[tx]);
    }
    assert_eq!(rig.pool.next_block_feerate(), FeeRate::new(1_199, 110));
    let cursor = rig.pool.chunks_after(ChunkCursor::default()).nth(9).unwrap().cursor();
    rig.mine(&refs(&txs[280..]));
    assert_eq!(rig.pool.next_block_feerate(), FeeRate::new(1_179, 110));
    assert_eq!(rig.pool.chunks_after(cursor).count(), 280);
}

#[test]
fn a_block_takes_its_own_and_their_conflicts_and_leaves_children() {
    let mut rig = Rig::new();
    let [kept, lost] = [0, 1].map(|index| chain_from(coin(index), 3, 500));
    rig.accept(&refs(&kept));
    rig.accept(&refs(&lost));
    let key = rig.pool.key_of(&kept[0].txid()).unwrap();
    rig.mine(&[&kept[0], &pay([coin(1)], 0)]);
    rig.assert_holds_only(&[&kept[1], &kept[2]]);
    rig.accept(&[&pay([coin(2)], 500)]);
    assert_eq!(rig.pool.tx(key), None);
}

#[test]
fn a_reorganization_returns_what_is_still_valid_whatever_it_pays() {
    let mut rig = Rig::new();
    let free = commitment(0);
    let mixed = pay([Utxo::of(&free, 0)], 0);
    let (lost, again) = (pay([coin(1)], 500), pay([coin(2)], 500));
    let dusty = spend([coin(3)]).fee_sat(500).pay(1, Script::faucet()).build();
    rig.mine(&[&free, &lost, &again, &dusty]);
    rig.mine(&[&mixed]);
    let children = [&mixed, &lost, &again, &dusty].map(|tx| pay([Utxo::of(tx, 0)], 5_000));
    for child in &children {
        rig.accept(&[child]);
    }
    rig.reorganize(2, &[&[&pay([coin(1)], 0)], &[&again], &[]]);
    rig.assert_holds_only(&[&free, &mixed, &children[0], &children[2]]);
}

#[test]
fn a_reorganization_removes_what_is_no_longer_final_or_mature() {
    let mut rig = Rig::new();
    let mut coinbase = pay([coin(0)], 0).to_bitcoin();
    coinbase.input[0].previous_output = OutPoint::null();
    coinbase.input[0].script_sig = vec![1, 1].into();
    let coinbase = Tx::try_from(&coinbase).unwrap();
    let matured = pay([Utxo::of(&coinbase, 0)], 500);
    rig.refuse(Reason::Coinbase, &[&coinbase]);
    rig.mine(&[&coinbase]);
    rig.reorganize(0, &[&[][..]; 98]);
    rig.refuse(Reason::PrematureCoinbaseSpend, &[&matured]);

    let parent = pay([coin(1)], 500);
    rig.mine(&[&parent]);
    let relative = spend([Utxo::of(&parent, 0)]).sequence(1).fee_sat(500).build();
    let locked = |index, height| spend([coin(index)]).lock_time(height).fee_sat(500).build();
    let (absolute, earlier) = (locked(2, 100), locked(3, 99));
    for tx in [&matured, &relative, &absolute, &earlier, &pay([Utxo::of(&absolute, 0)], 500)] {
        rig.accept(&[tx]);
    }
    rig.reorganize(1, &[]);
    rig.assert_holds_only(&[&parent, &earlier]);
}

#[test]
fn a_reorganization_trims_an_overfull_cluster_worst_first() {
    let mut rig = Rig::new();
    let parent = spend([coin(0)]).outputs(100).build();
    let child = |vout: u32| pay([Utxo::of(&parent, vout)], 500 + u64::from(vout * 37 % 100));
    let mut children: Vec<_> = (0..100).map(child).collect();
    rig.mine(&[&[&parent], &refs(&children[..50])[..]].concat());
    for child in &children[50..] {
        rig.accept(&[child]);
    }
    rig.reorganize(1, &[]);
    children.sort_by_key(|child| Utxo::of(child, 0).value_sat);
    rig.assert_holds_only(&[&[&parent], &refs(&children[..63])[..]].concat());
}

#[test]
fn a_returning_child_is_trimmed_at_the_feerate_that_it_shares_with_its_parent() {
    let mut rig = Rig::new();
    let root = spend([coin(0)]).outputs(63).fee_sat(900_000).build();
    let singles: Vec<_> = (0..62).map(|vout| pay([Utxo::of(&root, vout)], 7_000)).collect();
    let parent = pay([Utxo::of(&root, 62)], 0);
    let child = pay([Utxo::of(&parent, 0)], 10_000);
    let kept = [&[&root, &parent], &refs(&singles)[..]].concat();
    rig.mine(&[&kept[..], &[&child]].concat());
    rig.reorganize(1, &[]);
    rig.assert_holds_only(&kept);
}

#[test]
fn clusters_left_unfinished_are_optimal_before_any_verdict() {
    let mut rig = Rig::with(|limits| limits.tip_change_ops = 0);
    let family = |index| {
        let parent = spend([coin(index)]).outputs(4).build();
        let child = |vout: u32| pay([Utxo::of(&parent, vout)], 1_000 << (3 * vout));
        [vec![parent.clone()], (0..3).map(child).collect()].concat()
    };
    let [first, second] = [0, 1].map(family);
    rig.mine(&[refs(&first), refs(&second)].concat());
    rig.reorganize(1, &[]);
    assert!(!rig.pool.is_optimal());

    let accepted = rig.accept(&[&first[0], &pay([Utxo::of(&first[0], 3)], 200)]);
    let best = FeeRate::new(64_000, first[0].vsize() + first[3].vsize());
    assert_eq!(accepted.members[0].chunk_feerate, Some(best));
    assert!(!rig.pool.is_optimal());
    rig.pool.improve(1);
    assert!(rig.pool.is_optimal());
    rig.settle();
}

#[test]
fn a_listing_that_a_block_has_interrupted_does_not_speak_for_what_that_block_has_conflicted() {
    let mut rig = Rig::new();
    for index in 0..33_000 {
        rig.pool.submit(&[pay([coin(index)], 500)], &rig.chain, Options::default()).unwrap();
    }
    rig.pool.drain_changes();
    let (family, mut listing) = (chain_from(coin(40_000), 2, 700), Listing::default());
    rig.accept(&refs(&family));
    assert!(rig.pool.advance_listing(&mut listing, FeeRate::new(0, 1)).is_none());
    rig.mine(&[&pay([coin(0)], 900)]);
    let listed = rig.pool.advance_listing(&mut listing, FeeRate::new(0, 1)).unwrap();
    let word_on = |tx: &Tx| listed.iter().find(|(other, _)| other == tx).unwrap().1;
    assert_eq!(word_on(&pay([coin(0)], 500)), Checked::Witnesses);
    let last = word_on(&pay([coin(32_999)], 500));
    assert!(matches!(last, Checked::Pooled { fee_sat: 500, is_alone: true, .. }));
    assert!(matches!(word_on(&family[1]), Checked::Pooled { fee_sat: 700, is_alone: false, .. }));

    let mut list_dear = || rig.pool.advance_listing(&mut listing, FeeRate::new(100, 1));
    let dear = std::iter::repeat_with(&mut list_dear).flatten().next().unwrap();
    assert!(dear.iter().map(|(tx, _)| tx).eq(&family), "only relatives are listed under the price");
}
