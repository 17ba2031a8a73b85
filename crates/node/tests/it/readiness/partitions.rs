//! How fast each side's branch grows when builders that take turns are cut apart.

use super::{chain_of, layout, scheduled};
use crate::rig::Rig;

fn taking_turns(builders: usize, interval_s: u32) -> Rig {
    let mut rig = chain_of(scheduled(layout(builders, 0, &[]), interval_s), 0);
    assert!(rig.happens(180, |rig| (0..builders).all(|host| rig.height(host) > 0)));
    rig
}

#[test]
fn a_minority_of_builders_never_has_a_branch_that_would_undo_settled_blocks() {
    // The last two have more neighbours in the minority than a round has room for.
    for (builders, few, interval_s, depth) in
        [(3, 1, 3, 1), (3, 1, 60, 1), (5, 2, 6, 1), (7, 3, 3, 3), (13, 6, 12, 3)]
    {
        for first_turn in [0, few] {
            let mut rig = taking_turns(builders, interval_s);
            let interval_s = u64::from(interval_s);
            rig.happens(builders as u64 * interval_s, |rig| {
                let round = (rig.clock().unix_ms + 500) / (1_000 * interval_s);
                round as usize % builders == first_turn
            });
            (0..few).for_each(|a| (few..builders).for_each(|b| rig.cut(a, b)));
            let settled = rig.height(few) + depth;
            let would_undo =
                |rig: &mut Rig| rig.height(few) > settled && rig.height(0) > rig.height(few);
            assert!(!rig.happens(16 * interval_s, would_undo), "{few} of {builders}");
            assert!(rig.height(few) > rig.height(0) + 3, "{few} of {builders}");
        }
    }
}

#[test]
fn the_chain_keeps_its_pace_with_half_of_the_builders_and_half_its_pace_with_fewer() {
    for (builders, alive, blocks) in [(2, 1, 20), (14, 7, 20), (3, 1, 10), (14, 1, 10)] {
        let mut rig = taking_turns(builders, 6);
        (alive..builders).for_each(|host| rig.kill(host, 0));
        rig.run_s(30);
        rig.happens(6, |rig| rig.clock().unix_ms % 6_000 >= 5_500);
        let before = rig.height(0);
        rig.run_s(120);
        assert_eq!(rig.height(0) - before, blocks, "{alive} of {builders}");
    }
}
