//! A wallet's bump of its own ladder, which some members meet before the leader has the call.

use ferro_node::Routing;

use super::*;

/// A group with a ladder on its first rung, and a bump that its third rung would outbid.
struct Race {
    group: Group,
    rungs: Vec<Tx>,
    bump: Tx,
    after: u64,
}

impl Race {
    fn new(seed: u64) -> Self {
        let (mut group, rungs) = (Group::new(seed), rungs_on(&Utxo::genesis(1)));
        group.call_leader(ladder(&rungs, 99));
        group.run_ms(1_000);
        let after = group.rig.node(group.roles()[0]).committed();
        Self { group, rungs, bump: spend(Utxo::genesis(1), 2_500), after }
    }

    fn call(&self, is_parked: bool) -> Call {
        Call::Routed(Routing { after: self.after, is_parked }, package(&self.bump).into())
    }

    fn park_at(&mut self, host: usize) {
        let reply = self.group.call(host, self.call(true));
        assert!(matches!(reply, Reply::Saved(SavedReply::Parked)), "{reply:?}");
    }

    /// Returns whether the leader acknowledges the bump, and the rung that the builder has in the end.
    fn finish(&mut self) -> (bool, Option<usize>) {
        let reply = self.group.call_leader(self.call(false));
        self.group.run_ms(2_000);
        (matches!(reply, SavedReply::Judged(Ok(_))), self.group.shown(&self.rungs))
    }
}

#[test]
fn a_ladder_does_not_outbid_a_bump_that_a_follower_has_parked() {
    for (is_cut_off, late_ms) in [(false, 10), (false, 200), (false, 3_000), (true, 400)] {
        let mut race = Race::new(21);
        let [leader, follower, _] = race.group.roles();
        if is_cut_off {
            race.group.rig.cut(leader, follower);
        }
        race.park_at(follower);
        race.group.run_ms(late_ms);
        assert_eq!(race.finish(), (true, None), "{is_cut_off} {late_ms}");
    }
}

#[test]
fn a_bump_that_meets_a_climb_is_acknowledged_only_if_it_stops_that() {
    let mut outcomes = Vec::new();
    for late_ms in (0..200).step_by(15) {
        let mut race = Race::new(22);
        race.group.call(BUILDER, package(&race.bump));
        race.group.run_ms(late_ms);
        outcomes.push(race.finish());
    }
    outcomes.dedup();
    assert_eq!(outcomes, [(true, None), (false, Some(2))]);
}

#[test]
fn a_ladder_that_has_just_fired_does_not_outbid_its_bump() {
    for (fired_ms, late_ms) in [(20, 0), (20, 120), (100, 0), (100, 30), (100, 120)] {
        let (mut group, cheat) = (Group::new(23), spend(Utxo::genesis(1), 500));
        let (rungs, bump) = (rungs_on(&Utxo::of(&cheat, 0)), spend(Utxo::of(&cheat, 0), 2_500));
        group.arm(Arming {
            txs: Vec::new(),
            ladder: Some((rungs.clone(), 99)),
            funding: None,
            rung_is_goal: false,
        });
        group.run_ms(500);
        let [leader, followers @ ..] = group.roles();
        let after = group.rig.node(leader).committed();
        group.generate(vec![cheat]);
        group.run_ms(fired_ms);
        let mut race = Race { group, rungs, bump, after };
        followers.into_iter().for_each(|host| race.park_at(host));
        race.group.run_ms(late_ms);
        assert_eq!(race.finish(), (true, None), "{fired_ms} {late_ms}");
    }
}
