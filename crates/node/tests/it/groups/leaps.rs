//! A member whose wall clock leaps ahead, as it does when a snapshot of its memory is resumed.

use super::*;

#[test]
fn a_member_whose_clock_leaps_recovers_again_only_if_its_links_break_too() {
    for (leap_ms, breaks) in [(60_000, true), (60_000, false), (0, true)] {
        let mut group = Group::new(28);
        let [leader, follower, dead] = group.roles();
        group.rig.kill(dead, 0);
        group.run_ms(1_000);
        group.rig.hosts[follower].clock_error_ms = leap_ms;
        if breaks {
            group.rig.cut(leader, follower);
            group.rig.cuts.clear();
        }
        group.run_ms(5_000);
        let role = group.rig.node(follower).group().unwrap().role;
        assert_eq!(role == GroupRole::Recovering, leap_ms > 0 && breaks, "{leap_ms} {breaks}");
        group.rig.start(dead);
        group.run_ms(3_000);
        assert!(group.submit(&spend(Utxo::genesis(1), 1_000)));
    }
}
