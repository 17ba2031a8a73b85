//! What clients are told of a txid that both an armed and an ordinary record hold.

use super::*;

#[test]
fn a_status_describes_the_later_of_an_armed_and_an_ordinary_record() {
    for mut rig in lone_and_leader() {
        let (parent, locked) = (cheat(), justice(2_000).lock_time(100).build());
        rig.answer(lone(&parent));
        rig.arm(Arming { txs: vec![parent.clone(), locked], ..package(&parent) });
        assert_eq!(rig.state(&parent), Some(Armed));
        rig.answer(lone(&parent));
        assert_eq!(rig.state(&parent), Some(Pooled));
    }
}

#[test]
fn the_end_of_a_second_arming_is_not_told_of_a_conflicted_record() {
    for mut rig in lone_and_leader() {
        let justice = justice(1_000).build();
        rig.arm(package(&justice));
        assert!(rig.relay(&[&cheat()]));
        rig.finish();
        rig.mine(&[&spend(&[coin(0)], 900).build()]);
        rig.arm(package(&justice));
        assert_eq!(rig.state(&justice), Some(PackageState::Conflicted));
        rig.change(disarm());
        assert_eq!((rig.rows().1, rig.state(&justice)), (0, Some(PackageState::Conflicted)));
        assert_eq!(rig.story().last(), Some(&"conflicted"));
    }
}
