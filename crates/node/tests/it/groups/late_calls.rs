//! Calls that arrive late, and leaders that are late for a block.

use ferro_node::{EventKind, Routing};

use super::*;

#[test]
fn a_late_call_is_void_if_a_later_one_spends_its_coin_with_another_fee_coin() {
    let with_fee_coin = |coin, fee_sat| {
        TxBuilder::new([Utxo::genesis(0), Utxo::genesis(coin)]).fee_sat(fee_sat).build()
    };
    let rungs = Vec::from_iter((0..8).map(|rung| with_fee_coin(1, 1_000 << rung)));
    for (late, is_parked) in [(ladder(&rungs, 99), false), (package(&rungs[7]), true)] {
        let (mut group, later) = (Group::new(15), with_fee_coin(2, 5_000));
        let after = group.rig.node(group.roles()[0]).committed();
        assert!(group.submit(&later));
        let reply = group.call_leader(Call::Routed(Routing { after, is_parked }, late.into()));
        assert!(matches!(reply, SavedReply::Void { has_ended: false, .. }), "{reply:?}");
        group.run_ms(1_000);
        assert_eq!(group.shown(&[later]), Some(0));
    }
}

#[test]
fn a_repeat_at_a_leader_that_lacks_the_block_confirms_no_other_rung() {
    let (mut group, rungs) = (Group::new(16), rungs_on(&Utxo::genesis(1)));
    group.call_leader(ladder(&rungs, 99));
    group.run_ms(3_000);
    group.mine(Vec::new());
    group.run_ms(3_000);
    assert_eq!(group.shown(&rungs), Some(1));
    let [leader, follower, _] = group.roles();
    group.rig.hosts[leader].hears_blocks = false;
    group.mine(vec![rungs[0].clone()]);
    group.call_leader(ladder(&rungs, 99));
    group.run_ms(500);
    let events = &group.rig.hosts[follower].events;
    assert!(events.iter().any(|event| matches!(event.kind, EventKind::Confirmed { .. })));
    assert!(!events.iter().any(|event| matches!(event.kind, EventKind::Revived)), "{events:?}");
}

#[test]
fn a_late_batch_does_not_abandon_what_a_later_call_has_saved() {
    let (mut group, tx) = (Group::new(21), spend(Utxo::genesis(1), 1_000));
    let after = group.rig.node(group.roles()[0]).committed();
    assert!(group.submit(&tx));
    for call in [package(&tx), Call::Abandon(tx.txid())] {
        let routed = Call::Routed(Routing { after, is_parked: false }, call.into());
        group.call_leader(Call::Batched(ferro_node::BatchId(1), routed.into()));
    }
    assert_eq!(group.state(group.roles()[0], &tx), Some(PackageState::Pooled));
}

#[test]
fn a_late_arming_does_not_pass_an_abandonment_that_is_being_committed() {
    for late_ms in [0, 20, 100] {
        let (mut group, cheat) = (Group::new(24), spend(Utxo::genesis(1), 500));
        let (justice, leader) = (spend(Utxo::of(&cheat, 0), 5_000), group.roles()[0]);
        let routing = Routing { after: group.rig.node(leader).committed(), is_parked: false };
        group.rig.call(leader, Call::Routed(routing, Call::Abandon(justice.txid()).into()));
        group.run_ms(late_ms);
        let arming =
            Arming { txs: vec![justice.clone()], ladder: None, funding: None, rung_is_goal: false };
        group.rig.call(leader, Call::Routed(routing, Call::Arm(arming).into()));
        group.run_ms(1_000);
        assert_eq!(group.state(leader, &justice), None, "{late_ms}");
    }
}

#[test]
fn a_bump_is_void_until_its_router_has_heard_of_the_arming() {
    let (mut group, cheat) = (Group::new(27), spend(Utxo::genesis(1), 500));
    let (rungs, bump) = (rungs_on(&Utxo::of(&cheat, 0)), spend(Utxo::of(&cheat, 0), 3_000));
    let mut after = group.rig.node(group.roles()[0]).committed();
    group.arm(Arming {
        txs: Vec::new(),
        ladder: Some((rungs, 2)),
        funding: None,
        rung_is_goal: false,
    });
    let txs = vec![cheat.clone(), bump.clone()];
    let call = || Submission { txs: txs.clone(), max_feerate: None, by_courier: true };
    let routed =
        |after| Call::Routed(Routing { after, is_parked: false }, Call::Submit(call()).into());
    while let SavedReply::Void { committed, .. } = group.call_leader(routed(after)) {
        assert!(std::mem::replace(&mut after, committed) < committed);
    }
    group.mine(vec![cheat]);
    group.run_ms(5_000);
    assert_eq!(group.shown(&[bump]), Some(0));
}

#[test]
fn a_call_that_knew_of_an_arming_knows_of_its_firing() {
    for is_submitted_too in [false, true] {
        let (mut group, cheat) = (Group::new(28), spend(Utxo::genesis(1), 500));
        let (justice, leader) = (spend(Utxo::of(&cheat, 0), 5_000), group.roles()[0]);
        group.arm(Arming {
            txs: vec![justice.clone()],
            ladder: None,
            funding: None,
            rung_is_goal: false,
        });
        let routing = Routing { after: group.rig.node(leader).committed(), is_parked: false };
        assert!(group.submit(&cheat));
        group.run_ms(2_000);
        let submission = is_submitted_too.then(|| package(&justice));
        for call in submission.into_iter().chain([Call::Abandon(justice.txid())]) {
            let routed = Call::Routed(routing, call.into());
            group.call_leader(Call::Batched(ferro_node::BatchId(1), routed.into()));
        }
        assert_eq!(group.state(leader, &justice), None, "{is_submitted_too}");
    }
}
