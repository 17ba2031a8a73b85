//! Which member may choose a ladder's rung.

use ferro_chain::ChainView;

use super::*;

#[test]
fn a_follower_that_is_late_for_a_block_raises_no_ladder() {
    let (mut group, rungs) = (Group::new(8), rungs_on(&Utxo::genesis(1)));
    let [leader, followers @ ..] = group.roles();
    let rival = TxBuilder::new([1, 2].map(Utxo::genesis)).fee_sat(50_000).build();
    group.call(BUILDER, package(&rival));
    group.run_ms(3_000);
    followers.into_iter().for_each(|host| group.rig.cut(BUILDER, host));
    group.rig.delay = Duration::from_millis(200);
    group.mine(vec![spend(Utxo::genesis(2), 1_000)]);
    while group.rig.node(leader).chain().tip().height < 2 {
        group.run_ms(1);
    }
    group.call_leader(ladder(&rungs, 99));
    group.run_ms(5_000);
    assert_eq!(group.shown(&rungs), Some(0));
}

#[test]
fn a_ladder_that_fires_without_a_leader_starts_on_an_acceptable_rung() {
    let (mut group, cheat) = (Group::new(9), spend(Utxo::genesis(1), 500));
    let (rungs, sweep) = (rungs_on(&Utxo::of(&cheat, 0)), spend(Utxo::of(&cheat, 0), 5_000));
    group.arm(Arming { txs: Vec::new(), ladder: Some((rungs.clone(), 99)), funding: None });
    group.run_ms(500);
    group.roles()[..2].iter().for_each(|host| group.rig.kill(*host, 0));
    group.run_ms(3_000);
    let txs = vec![cheat, sweep];
    group.call(BUILDER, Call::Submit(Submission { txs, max_feerate: None, by_courier: true }));
    group.run_ms(5_000);
    assert_eq!(group.shown(&rungs), Some(3));
}

#[test]
fn each_block_without_a_leader_costs_a_rung_once_there_is_one() {
    for restarts in [false, true] {
        let (mut group, rungs) = (Group::new(10), rungs_on(&Utxo::genesis(1)));
        group.call_leader(ladder(&rungs, 99));
        group.run_ms(2_000);
        [[1, 2], [1, 3], [2, 3]].into_iter().for_each(|[a, b]| group.rig.cut(a, b));
        for block in 0..5 {
            for host in MEMBERS.into_iter().filter(|_| restarts && block == 3) {
                group.rig.kill(host, 0);
                group.rig.start(host);
            }
            group.run_ms(6_000);
            group.mine(Vec::new());
        }
        group.run_ms(2_000);
        assert_eq!(group.shown(&rungs), Some(0));
        group.rig.cuts.clear();
        group.run_ms(20_000);
        assert_eq!(group.shown(&rungs), Some(5), "{restarts}");
    }
}
