//! One node's rescues, its repeats and what it carries each have an account of their own.

use super::*;

const SECOND_OPS: u64 = 1_000_000_000 / NANOS_PER_OP;

#[test]
fn neither_repeats_nor_carried_junk_cost_a_node_its_rescues() {
    let mut rig = Rig::new();
    let [courier, rescues] =
        [Purpose::Courier, Purpose::Rescue].map(|purpose| rig.open_as(1, purpose));
    let carried = Origin::Carried(courier.link().unwrap(), Cargo::Package);
    rig.intake.charge(carried, SECOND_OPS, rig.now, &mut rig.outbox);
    assert!(rig.actions().is_empty() && rig.intake.left_ops(carried) == 0);
    assert!(rig.intake.left_ops(courier) > 0);

    rig.intake.charge(courier, SECOND_OPS, rig.now, &mut rig.outbox);
    assert!(rig.intake.paused_until(courier).is_some());
    rig.submit(rescues, &rescue(0), 0);
    rig.slice();
    let job = rig.intake.poll_job().unwrap();
    rig.finish(job);
    rig.slice();
    assert!(rig.holds(&rescue(0)));
}

#[test]
fn a_carrier_proves_what_its_own_pool_refuses() {
    let mut rig = Rig::new();
    rig.plant(&[spend([0]).fee_sat(900_000).build()]);
    let origin = Origin::Carried(rig.open(Purpose::Gossip).link().unwrap(), Cargo::Package);
    for (txs, is_proven) in [(&rescue(0)[..], true), (&rescue(2)[1..], false)] {
        let arrival =
            Arrival { origin, token: 0, txs: txs.into(), target: txs[0].txid(), priority: 0 };
        rig.intake.submit_to_carry(arrival, &rig.pool);
        let [verdict] = &rig.settle()[..] else { panic!("it gets one verdict") };
        assert!(matches!(verdict.outcome, Outcome::Refused { .. }));
        assert_eq!(verdict.is_proven, is_proven);
    }
}

#[test]
fn a_verified_fee_of_the_going_price_pays_once_at_a_full_pool() {
    for is_to_carry in [false, true] {
        let mut rig = Rig::new();
        let limits = Limits { max_vbytes: 200_000, ..Limits::default() };
        rig.pool = Pool::new(limits, rig.verifier.clone(), 1);
        for coin in 100..103 {
            rig.plant(&[spend([coin]).pad(90_000).fee_sat(9_000_000 + u64::from(coin)).build()]);
        }
        rig.intake.set_going_price(FeeRate::new(10, 1));
        let link = rig.open(Purpose::Gossip).link().unwrap();
        let origin = Origin::Carried(link, Cargo::Package);
        for (tx, paid_sat, what) in [
            (spend([0]).fee_sat(500), 0, "under the going price"),
            (spend([0]).fee_sat(5_000), 5_000, "the first spender"),
            (spend([0]).fee_sat(5_000), 0, "a replay"),
            (spend([1, 0]).fee_sat(6_000), 0, "a second spender"),
            (spend([2]).fee_sat(5_000).bad_signature(), 0, "a forgery"),
        ] {
            let tx = tx.build();
            let arrival =
                Arrival { origin, token: 0, target: tx.txid(), txs: vec![tx].into(), priority: 0 };
            let submit = if is_to_carry { Intake::submit_to_carry } else { Intake::submit };
            submit(&mut rig.intake, arrival, &rig.pool);
            let [verdict] = &rig.settle()[..] else { panic!("it gets one verdict") };
            assert!(!matches!(verdict.outcome, Outcome::Accepted(_)), "{what}");
            assert_eq!(verdict.paid_sat, paid_sat, "{what}");
        }
    }
}

#[test]
fn the_best_payments_that_builders_pass_on_overtake_a_backlog_and_none_starves() {
    let mut rig = Rig::new();
    let builders = [1, 2].map(|key| {
        let (link, id, address) =
            (rig.outbox.new_link(), NodeId([key; 32]), ([127, 0, 0, 1], 1).into());
        let (direction, purpose) = (Direction::Inbound, Purpose::Courier);
        rig.intake.handle_peer_up(
            &Peer { link, id, address, direction, purpose, is_builder: true },
            rig.now,
        );
        Origin::Carried(link, Cargo::Payment)
    });
    let payments = Vec::from_iter((0..500).map(|coin| spend([coin]).fee_sat(1_000).build()));
    let (cheap, best) = payments.split_at(480);
    for (payment, builder) in cheap.chunks(1).zip(builders.iter().cycle()) {
        rig.submit(*builder, payment, 1);
    }
    best.chunks(1).for_each(|payment| _ = rig.submit(builders[1], payment, 2));
    assert!(rig.intake.is_behind());
    let verdicts = rig.settle();
    let last_of_best = verdicts.iter().rposition(|verdict| best.contains(&verdict.target));
    assert!(last_of_best.unwrap() < 3 * best.len(), "{last_of_best:?}");
    assert!(rig.holds(&payments) && !rig.intake.is_behind());
}
