//! Ladders that a member has parked, and that the log then brings.

use ferro_delivery::{Receipts, Tally};
use ferro_wire::NodeId;

use super::hindrances::{FAR, outbid_by, rungs};
use crate::LadderSubmission;
use crate::tests::*;

/// A relay whose group has no leader.
fn member() -> Rig {
    let mut rig = Rig { going_price: Some(FeeRate::new(1, 1)), ..Rig::leader() };
    rig.lead(false);
    rig
}

fn park(rig: &mut Rig, parents: &[&Tx], rungs: &[Tx]) {
    let (parents, children) = (parents.iter().copied().cloned().collect(), rungs.to_vec());
    let ladder = LadderSubmission { parents, children, deadline_height: FAR, rung_is_goal: false };
    rig.route(Request::Ladder(ladder), 0, true);
    rig.run_for(Duration::from_millis(10));
}

#[test]
fn the_refusal_of_a_parked_rung_says_nothing_of_the_logged_one() {
    let rungs = rungs(spend(&[coin(0)], 0), 1_000);
    let mut leader = Rig { going_price: Some(FeeRate::new(50, 1)), ..Rig::leader() };
    leader.send_ladder(&[], &rungs, FAR);
    assert_eq!(leader.place_of(&rungs).0, 3);

    let mut member = member();
    park(&mut member, &[], &rungs);
    assert!(member.pool.contains(&rungs[0].txid()));
    let txid = rungs[0].txid();
    let id = member.with(|saved, cx| saved.status(txid, cx)).unwrap().unwrap().parcel.unwrap();
    member.log().entries.clone_from(&leader.log().entries);
    member.log().is_catching_up = true;
    member.apply_entries();
    let refusal = outbid_by(&[&rungs[3]], Some(7_200)).unwrap();
    let receipts = Receipts { holding: 0, refusing: vec![(NodeId([0; 32]), refusal)] };
    member.with(|saved, cx| saved.handle_tally(&Tally { id, txid, receipts }, 1, cx));
    member.log().is_catching_up = false;
    member.lead(true);
    member.run_for(Duration::from_secs(2));
    assert_eq!(member.place_of(&rungs).0, 3);
}

#[test]
fn members_that_have_picked_different_payers_pay_for_one_rival_once() {
    pay_for_one_rival_once(Duration::from_millis(1_100), &[[0].as_slice(), &[1]]);
}

#[test]
fn ladders_that_have_long_had_no_leader_pay_for_one_rival_once() {
    pay_for_one_rival_once(Duration::from_secs(20), &[[0, 1].as_slice(), &[1, 0]]);
}

/// Two members hear refusals of two ladders, each in its own order, and then go so long without a leader.
fn pay_for_one_rival_once(leaderless: Duration, orders: &[&[usize]; 2]) {
    let parent = spend(&[coin(0)], 500).outputs(2).build();
    let ladders = [0, 1].map(|vout| rungs(spend(&[Utxo::of(&parent, vout)], 0), 1_000));
    let rival = spend(&[coin(0), coin(1)], 12_000).build();
    let [mut leader, mut follower] = orders.map(|order| {
        let mut rig = member();
        ladders.iter().for_each(|rungs| park(&mut rig, &[&parent], rungs));
        ladders.iter().for_each(|rungs| rig.hear_now(rungs, None));
        order.iter().for_each(|at| rig.hear_now(&ladders[*at], outbid_by(&[&rival], Some(20_000))));
        rig.run_for(leaderless);
        rig
    });
    leader.lead(true);
    follower.log().has_other_leader = true;
    follower.lead(false);
    for _ in 0..30 {
        let notes = std::mem::take(&mut follower.log().notes);
        leader.log().notes.extend(notes);
        leader.deliver_notes();
        follower.log().entries.clone_from(&leader.log().entries);
        for rig in [&mut leader, &mut follower] {
            rig.apply_entries();
            rig.run_for(Duration::from_millis(50));
        }
    }
    let has_climbed = |rungs: &&Vec<Tx>| {
        !leader.status(rungs[0].txid()).unwrap().txids.contains(&rungs[0].txid())
    };
    let count = ladders.iter().filter(has_climbed).count();
    assert_eq!(count, 1);
}
