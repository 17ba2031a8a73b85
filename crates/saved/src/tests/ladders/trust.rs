//! A ladder from before a loss climbs, unless its own lost bump may be in its place.

use std::time::Duration;

use super::hindrances::{FAR, outbid_by, relay, rungs};
use crate::Loss;
use crate::tests::*;

fn after_damage() -> (Rig, Vec<Tx>) {
    let (mut rig, ladder) = (relay(), rungs(spend(&[coin(0)], 0), 1_000));
    rig.save_ladder(&[], &ladder, FAR);
    rig.disk.set_loss(Some(Loss::Damaged));
    rig.restart();
    rig.settle();
    (rig, ladder)
}

fn rival() -> Tx {
    spend(&[coin(0), coin(1)], 3_000).build()
}

#[test]
fn blocks_raise_a_ladder_from_before_a_loss() {
    let (mut rig, ladder) = after_damage();
    rig.mine(&[]);
    assert!(rig.pool.contains(&ladder[0].txid()), "a lost bump has had no time to show");
    rig.run_for(Duration::from_secs(10));
    assert!(rig.pool.contains(&ladder[1].txid()));
}

#[test]
fn a_ladder_from_before_a_loss_outbids_what_comes_after_it_was_seen_alone() {
    for (has_receipt, wait_s, rung) in [(true, 0, 0), (false, 10, 2), (false, 0, 0)] {
        let (mut rig, ladder) = after_damage();
        has_receipt.then(|| rig.hear_of(&ladder, None));
        rig.run_for(Duration::from_secs(wait_s));
        assert!(rig.relay(&[&rival()]));
        rig.run_for(Duration::from_secs(20));
        assert_eq!(rig.place_of(&ladder).0, rung, "{has_receipt} {wait_s}");
    }
}

#[test]
fn a_ladder_from_before_a_loss_leaves_alone_what_a_builder_had_in_its_place() {
    let (mut rig, ladder) = after_damage();
    rig.hear_of(&ladder, outbid_by(&[&rival()], Some(2_200)));
    rig.run_for(Duration::from_secs(20));
    rig.mine(&[]);
    assert_eq!(rig.place_of(&ladder).0, 0);
}
