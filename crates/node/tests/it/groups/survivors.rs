//! The last member of a group.

use super::*;

#[test]
fn a_sole_survivor_fires_an_arming_that_it_does_not_know_to_be_committed() {
    for restarts in [false, true] {
        let (mut group, cheat) = (Group::new(10), spend(Utxo::genesis(1), 500));
        let ([leader, survivor, third], rungs) = (group.roles(), rungs_on(&Utxo::of(&cheat, 0)));
        group.rig.kill(third, 0);
        group.arm(Arming { txs: Vec::new(), ladder: Some((rungs.clone(), 3)), funding: None });
        group.rig.cut(survivor, leader);
        group.rig.kill(leader, 0);
        if restarts {
            group.rig.kill(survivor, 0);
            group.rig.start(survivor);
        }
        group.run_ms(3_000);
        assert_eq!(group.rig.node(survivor).watch_stats().armed, 0);
        group.mine(vec![cheat]);
        group.mine(Vec::new());
        group.run_ms(1_000);
        assert_eq!(group.shown(&rungs), Some(rungs.len() - 1));
    }
}
