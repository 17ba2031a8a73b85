//! Members whose links carry little.

use super::*;

#[test]
fn a_group_commits_while_it_adopts_more_firings_than_its_links_carry_in_a_second() {
    let mut group = Group::new(3);
    let cheats = Vec::from_iter((0..300).map(|coin| spend(Utxo::genesis(coin), 500)));
    for cheat in &cheats {
        let justice = TxBuilder::new([Utxo::of(cheat, 0)]).fee_sat(50_000).pad(10_000).build();
        group.arm(Arming { txs: vec![justice], ladder: None, funding: None, rung_is_goal: false });
    }
    group.rig.group_byte_time = Duration::from_micros(1);
    group.mine(cheats);
    for coin in 1_000..1_030 {
        assert!(group.submit(&spend(Utxo::genesis(coin), 1_000)), "call {coin} failed");
        group.run_ms(200);
    }
    for host in MEMBERS {
        let stats = group.rig.node(host).saved_stats();
        assert_eq!((stats.parked, stats.pooled), (0, 330));
    }
}

/// Those of a ladder of 2.2 MB.
fn large_rungs() -> Vec<Tx> {
    let rung = |rung: u64| TxBuilder::new([Utxo::genesis(1)]).fee_sat(100_000 * rung).pad(90_000);
    (1..=24).map(|number| rung(number).build()).collect()
}

#[test]
fn a_member_is_refilled_with_a_ladder_that_fills_its_link_for_nine_seconds() {
    let (mut group, rungs) = (Group::with_short_log(30), large_rungs());
    let away = group.roles()[2];
    group.rig.kill(away, 0);
    group.call_leader(ladder(&rungs, 99));
    group.run_ms(2_000);
    group.rig.group_byte_time = Duration::from_micros(4);
    group.rig.start(away);
    group.run_ms(12_000);
    assert_eq!(group.rig.node(away).group().unwrap().role, GroupRole::Follower);
}

#[test]
fn a_ladder_that_fills_the_links_for_seconds_is_acknowledged_and_deposes_nobody() {
    let (mut group, rungs) = (Group::new(29), large_rungs());
    let term = |group: &Group| group.rig.node(MEMBERS[0]).group().unwrap().term;
    let before = term(&group);
    group.rig.group_byte_time = Duration::from_micros(1);
    let routing = ferro_node::Routing { after: 0, is_parked: true };
    group.call(group.roles()[1], Call::Routed(routing, ladder(&rungs, 99).into()));
    let reply = group.call_leader(ladder(&rungs, 99));
    assert!(matches!(&reply, SavedReply::Ladder(Ok(it)) if it.verdict.is_ok()), "{reply:?}");
    assert!(group.submit(&spend(Utxo::genesis(2), 1_000)));
    assert_eq!(term(&group), before);
}
