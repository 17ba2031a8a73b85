//! A side member that stays out costs a ladder little, and hides nothing of it.

use super::hindrances::{FAR, relay, rungs};
use crate::tests::*;

/// Saves a ladder from 1,000 sat up, beside a cheap spend of its parent's first output.
fn with_side_member(rig: &mut Rig) -> (Tx, Vec<Tx>) {
    let parent = spend(&[coin(0)], 300).outputs(2).anchor().build();
    let side = spend(&[Utxo::of(&parent, 0)], 220).build();
    let rungs = rungs(spend(&[Utxo::anchor_of(&parent), coin(1)], 0), 1_000);
    rig.save_ladder(&[&parent, &side], &rungs, FAR);
    assert_eq!(rig.place_of(&rungs).0, 0);
    (parent, rungs)
}

#[test]
fn a_rung_that_pays_as_much_as_a_side_members_rival_does_not_outbid_it() {
    for mut rig in [Rig::new(Limits::default()), relay(), Rig::leader()] {
        let (parent, rungs) = with_side_member(&mut rig);
        let rival = spend(&[Utxo::of(&parent, 0)], 2_500).build();
        for _ in 0..5 {
            rig.relay(&[&rival]);
            rig.settle();
            assert_eq!(rig.place_of(&rungs).0, 2);
        }
        assert!(rig.pool.contains(&rival.txid()));
    }
}

#[test]
fn only_the_first_rung_is_left_for_a_side_members_rival() {
    for mut rig in [Rig::new(Limits::default()), relay(), Rig::leader()] {
        let (parent, rungs) = with_side_member(&mut rig);
        for fee_sat in [2_500, 4_500, 4_501, 9_000] {
            rig.relay(&[&spend(&[Utxo::of(&parent, 0)], fee_sat).build()]);
            rig.settle();
            assert_eq!(rig.place_of(&rungs).0, 2, "{fee_sat}");
        }
    }
}

#[test]
fn a_ladder_whose_goal_has_confirmed_rests_on_a_rung_that_the_chain_allows() {
    for confirmed in [0, 1, 3] {
        for mut rig in [Rig::new(Limits::default()), relay(), Rig::leader()] {
            let (parent, rungs) = with_side_member(&mut rig);
            rig.mine(&[]);
            assert_eq!(rig.place_of(&rungs).0, 1);
            rig.mine(&[&parent, &rungs[confirmed]]);
            assert_eq!(rig.place_of(&rungs), (confirmed, PackageState::Pooled));
        }
    }
}

#[test]
fn a_member_without_a_leader_shows_a_rung_that_has_confirmed_above_the_logged_one() {
    let mut rig = Rig::leader();
    let (parent, rungs) = with_side_member(&mut rig);
    rig.lead(false);
    rig.mine(&[&parent, &rungs[3]]);
    assert_eq!(rig.place_of(&rungs), (3, PackageState::Pooled));
}
