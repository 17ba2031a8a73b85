//! What a ladder behind a gateway does about a rival that may be its own replacement.

use ferro_pool::Reason;
use ferro_wire::NodeId;
use ferro_wire::courier::Seal;

use super::copies::rig;
use super::ladders::with_ladder;
use super::*;
use crate::saved::PackageState::{Pooled, Waiting};
use crate::{LadderSubmission, Mark};

/// A ladder at a node that a gateway has refilled, and then says no more to.
fn behind_a_gateway(deadline: u32) -> Rig {
    let mut rig = with_ladder(Limits::default(), deadline);
    rig.saved.release_ladders(0);
    rig
}

fn replacement() -> Tx {
    rescue(10_000, 1).1
}

impl Rig {
    fn hear_of(&mut self, rival: &Tx, shortfall_sat: u64) {
        let (conflicts, shortfall_sat) = (vec![rival.txid()], Some(shortfall_sat));
        let refusal =
            Refusal { conflicts, shortfall_sat, ..Refusal::new(Reason::InsufficientFee, "") };
        self.hear(vec![(NodeId([0; 32]), refusal)], 1);
        self.run_for(Duration::from_secs(1));
    }

    fn shows(&self, index: usize) -> bool {
        self.pool.contains(&ladders::rung(index).txid())
    }
}

#[test]
fn a_ladder_outbids_its_own_wallet_only_on_its_gateways_word_or_near_its_deadline() {
    let [mut answered, mut pressed] = [50, 4].map(behind_a_gateway);
    for rig in [&mut answered, &mut pressed] {
        let before = rig.saved.doubts();
        assert!(rig.relay(&[&replacement()]));
        rig.mine(&[]);
        rig.saved.release_ladders(before);
        assert_eq!(rig.rung(), (0, Waiting));
    }
    answered.saved.release_ladders(answered.saved.doubts());
    assert_eq!(answered.rung(), (2, Pooled));
    pressed.mine(&[]);
    assert_eq!(pressed.rung(), (4, Pooled));
}

#[test]
fn a_ladder_that_a_refill_brings_climbs_only_after_the_next_comparison() {
    let (source, mut target) = (with_ladder(Limits::default(), 50), rig());
    target.saved.hold_imports();
    target.import(&source.exports()[0]);
    target.mine(&[]);
    assert_eq!(target.rung().0, 0);
    target.saved.release_ladders(target.saved.doubts());
    target.mine(&[]);
    assert!(target.rung().0 > 0);
}

#[test]
fn a_builder_may_name_the_replacement_before_gossip_brings_it() {
    let mut rig = behind_a_gateway(50);
    rig.hear_of(&replacement(), 9_000);
    assert!(rig.relay(&[&replacement()]));
    assert_eq!(rig.rung(), (0, Waiting));

    let mut rig = behind_a_gateway(50);
    let rival = [rescue(0, 1).0, replacement()].into_iter().collect();
    rig.with(|saved, cx| saved.handle_rival(ladders::rung(0).txid(), rival, cx));
    assert_eq!(rig.rung(), (0, Pooled));
}

#[test]
fn neither_a_stranger_nor_a_builder_can_stop_a_ladder_whose_gateway_is_gone() {
    let (other_child, other_parent) = (rescue(10_000, 2).1, spend(&[coin(0)], 10_000).build());
    let with_own_coin = spend(&[coin(1), coin(2)], 10_000).build();
    for rival in [other_child, other_parent, with_own_coin] {
        let mut rig = behind_a_gateway(50);
        rig.hear_of(&rival, 9_000);
        assert!(rig.relay(&[&rival]));
        rig.run_for(Duration::from_millis(100));
        assert!(rig.shows(2));
    }

    let mut rig = behind_a_gateway(50);
    rig.hear_of(&rescue(3_000, 2).1, 2_000);
    rig.run_for(Duration::from_secs(2));
    assert!(rig.shows(1));
    rig.hear_of(&rescue(9_000, 2).1, 2_000);
    assert!(rig.shows(2), "it waits only once in a block");
}

#[test]
fn a_replacement_is_known_by_any_rungs_key_if_it_leaves_no_rung_standing() {
    let rungs = [rescue(2_000, 1).1, rescue(32_000, 2).1];
    for (rival, is_outbid) in [(replacement(), false), (spend(&[coin(1)], 10_000).build(), true)] {
        let mut rig = Rig::new(Limits::default());
        rig.try_ladder(&rungs, 50).unwrap();
        rig.saved.release_ladders(0);
        assert!(rig.relay(&[&rival]));
        rig.run_for(Duration::from_secs(1));
        assert_eq!(rig.pool.contains(&rungs[1].txid()), is_outbid);
    }
}

#[test]
fn a_replacement_is_known_although_it_shares_no_coin_with_the_rung_that_is_shown() {
    let rungs = [rescue(2_000, 1).1, rescue(32_000, 2).1];
    let mut rig = Rig::new(Limits::default());
    rig.try_ladder(&rungs, 50).unwrap();
    rig.saved.release_ladders(0);
    assert!(rig.relay(&[&spend(&[coin(0), coin(2)], 10_000).build()]));
    rig.run_for(Duration::from_secs(1));
    assert!(!rig.pool.contains(&rungs[1].txid()));
    rig.saved.release_ladders(rig.saved.doubts());
    rig.run_for(Duration::from_secs(1));
    assert!(rig.pool.contains(&rungs[1].txid()));
}

/// A node that this call has given the usual ladder.
fn given_by(writer: u64, tick: u64) -> Rig {
    let (parents, children) = (vec![rescue(0, 1).0], (0..5).map(ladders::rung).collect());
    let ladder = Request::Ladder(LadderSubmission { parents, children, deadline_height: 50 });
    let mut rig = rig();
    let mark = Some(Mark { writer, tick }).filter(|_| writer != 0);
    rig.answer(ladder, Some(GivenStamp { mark, ..Stamp(tick).into() }));
    rig
}

/// What such a node tells the builders once the ladder is abandoned.
fn seals_of(writer: u64, tick: u64) -> Vec<Seal> {
    let mut rig = given_by(writer, tick);
    rig.saved.release_ladders(0);
    rig.answer(Request::Abandon(rescue(0, 1).0.txid()), None);
    rig.saved.poll_ending(rig.now).map_or(Vec::new(), |it| it.seals.to_vec())
}

#[test]
fn only_a_copy_of_the_same_submission_or_a_later_one_can_hold_a_ladder_behind_a_gateway() {
    let is_held = |writer, has_gateway: bool, seals: Vec<Seal>| {
        let mut rig = given_by(writer, 100);
        has_gateway.then(|| rig.saved.release_ladders(0));
        rig.saved.handle_ending(&ferro_wire::courier::Ending {
            rung: ladders::rung(0).txid(),
            seals: seals.into(),
        });
        rig.mine(&[]);
        rig.rung().0 == 0
    };
    assert!(is_held(7, true, seals_of(7, 100)) && is_held(7, true, seals_of(7, 101)));
    assert!(!is_held(7, false, seals_of(7, 100)), "the wallet may have moved it here");
    assert!(!is_held(7, true, seals_of(9, 100)), "to have every rung is not enough");
    assert!(!is_held(7, true, seals_of(7, 99)), "it has been submitted again");
    assert!(!is_held(7, true, vec![Seal { tick: 100, ..seals_of(7, 99)[0] }]));
    assert!(!is_held(0, true, seals_of(0, 100)), "a stamp can be guessed");
}

#[test]
fn the_builders_are_told_of_an_ending_ever_more_seldom_and_until_it_confirms() {
    let mut rig = behind_a_gateway(50);
    rig.answer(Request::Abandon(rescue(0, 1).0.txid()), None);
    assert!(rig.saved.poll_circle(rig.now).is_some());
    let count = |rig: &mut Rig| {
        let is_told = |_: &u32| {
            rig.run_for(Duration::from_millis(100));
            rig.saved.poll_ending(rig.now).is_some()
        };
        (0..600).filter(is_told).count()
    };
    assert_eq!([count(&mut rig), count(&mut rig)], [8, 4]);
    rig.mine(&[&rescue(0, 1).0, &ladders::rung(0)]);
    assert_eq!((count(&mut rig), rig.saved.poll_ending_timeout()), (0, Moment::NEVER));
}
