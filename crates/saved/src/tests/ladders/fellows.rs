//! Other ladders that are too cheap for the next block, or that only the builders have room for.

use ferro_pool::Advice;

use super::hindrances::{FAR, assert_all_on_first_rungs, outbid_by, relay, rungs};
use crate::tests::*;
use crate::{LadderSubmission, Submitter};

#[test]
fn a_ladder_that_is_too_cheap_for_a_block_starts_no_fight_in_a_full_cluster() {
    let mut rig = relay();
    let payout = spend(&[coin(0)], 20_000).outputs(34).build();
    assert!(rig.relay(&[&payout]));
    rig.save_ladder(&[], &[spend(&[Utxo::of(&payout, 0)], 200).build()], FAR);
    rig.going_price = Some(FeeRate::new(3, 1));
    let ladders = Vec::from_iter((1..34).map(|vout| {
        let close = spend(&[Utxo::of(&payout, vout)], 0).build();
        let rungs = rungs(spend(&[Utxo::of(&close, 0)], 0), 2_000);
        rig.save_ladder(&[&close], &rungs, FAR);
        rungs
    }));
    assert_all_on_first_rungs(&mut rig, &ladders);
}

#[test]
fn calls_at_a_full_relay_raise_no_ladder_over_another() {
    for rig in [Rig::new(Limits::default()), Rig::leader()] {
        let mut rig = rig.into_relay(true);
        let cheat = spend(&[coin(0)], 1_000).outputs(4).version(3).build();
        let ladder = |vout| rungs(spend(&[Utxo::of(&cheat, vout)], 0).version(3), 1_000);
        let ladders = Vec::from_iter((0..4).map(ladder));
        for _ in 0..2 {
            ladders.iter().for_each(|rungs| rig.save_ladder(&[&cheat], rungs, FAR));
            assert_all_on_first_rungs(&mut rig, &ladders);
        }
    }
}

/// The rung of a ladder whose builder names another ladder and a payment, of which gossip may tell a little later.
fn rung_beside_a_builders_bystander(is_gossiped: bool, advice: Advice) -> usize {
    let mut rig = relay();
    let payout = spend(&[coin(0)], 20_000).outputs(3).build();
    let [own, other, payments] =
        [0, 1, 2].map(|vout| rungs(spend(&[Utxo::of(&payout, vout)], 0), 1_000));
    [&own, &other].into_iter().for_each(|rungs| rig.save_ladder(&[&payout], rungs, FAR));
    let refusal = outbid_by(&[&other[0], &payments[0]], Some(1_200));
    rig.hear_of(&own, refusal.map(|refusal| Refusal { advice, ..refusal }));
    assert!(!is_gossiped || rig.relay(&[&payments[0]]));
    rig.place_of(&own).0
}

#[test]
fn a_bystander_that_reaches_the_builder_first_starts_no_fight() {
    assert_eq!(rung_beside_a_builders_bystander(true, Advice::default()), 0);
}

#[test]
fn a_bystander_that_never_reaches_the_node_starts_no_fight() {
    // A bystander, a rival, and a pin on the other ladder's rung.
    let rungs = [(0..2, 0..0), (0..1, 0..0), (0..2, 0..1)].map(|(indirect, parents)| {
        rung_beside_a_builders_bystander(false, Advice { indirect, parents, ..Advice::default() })
    });
    assert_eq!(rungs, [0, 2, 2]);
}

#[test]
fn a_block_counts_against_a_ladder_although_it_raises_another_into_its_place() {
    let mut rig = relay();
    let first = [
        spend(&[coin(1)], 1_000).build(),
        spend(&[coin(1), coin(2)], 50_000).build(),
        spend(&[coin(1)], 900_000).build(),
    ];
    let second = rungs(spend(&[coin(2)], 0), 1_000);
    [&first[..], &second].into_iter().for_each(|rungs| rig.save_ladder(&[], rungs, FAR));
    rig.mine(&[]);
    assert_eq!(rig.place_of(&second), (1, PackageState::Waiting));
}

#[test]
fn no_ladder_pays_again_for_a_rival_that_another_has_replaced_in_its_call() {
    let mut rig = relay();
    let rival = spend(&[coin(0), coin(1)], 12_000).build();
    assert!(rig.relay(&[&rival]));
    let [first, second] = [0, 1].map(|number| rungs(spend(&[coin(number)], 0), 1_000));
    for rungs in [&first, &second] {
        rig.send_ladder(&[], rungs, FAR);
        rig.run_for(Duration::from_millis(10));
    }
    rig.hear_now(&second, outbid_by(&[&rival], Some(12_000)));
    rig.run_for(Duration::from_secs(1));
    assert!(rig.pool.contains(&first[4].txid()) && rig.pool.contains(&second[0].txid()));
    // The builders may never take the first one.
    assert_eq!(rig.place_of(&second).0, 4);
}

#[test]
fn two_accounts_that_pay_for_the_same_commitment_start_no_fight() {
    for mut rig in [relay(), Rig::leader()] {
        // The ledger's rules have no named accounts.
        rig.audit = None;
        let (commitment, _) = rescue(0, 1);
        let ladders = [1, 2].map(|id| {
            let children =
                rungs(spend(&[Utxo::anchor_of(&commitment), coin(id)], 0).version(3), 1_000);
            let ladder = LadderSubmission {
                parents: vec![commitment.clone()],
                children: children.clone(),
                deadline_height: FAR,
                rung_is_goal: false,
            };
            let sequence = Sequence { submitter: Submitter::of_account(id), ..Sequence::default() };
            let call = rig.call_in(sequence, Request::Ladder(ladder));
            assert!(matches!(rig.reply(call), Reply::Ladder(Ok(answer)) if answer.verdict.is_ok()));
            children
        });
        assert_all_on_first_rungs(&mut rig, &ladders);
    }
}
