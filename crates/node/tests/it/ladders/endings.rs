//! A ladder on two relays behind a gateway, which then ends it at only the first.

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{Call, GivenStamp, Import, LadderSubmission, Mark, Stamp, Submission};
use ferro_wire::Purpose;
use ferro_wire::courier::{CourierMessage, Ending, ParcelId, Priority, Question, Seal};

use super::FAR_DEADLINE;
use super::world::{BLOCK_VBYTES, World};
use crate::rig::{Liar, network};

const BUILDERS: usize = 2;
const REACHED: usize = BUILDERS;
const CUT_OFF: usize = BUILDERS + 1;

impl World {
    fn behind_a_gateway(deadline_height: u32) -> Self {
        let mut world = Self::refilled(64);
        world.give(&[REACHED, CUT_OFF], 1, |it| it.ladder(deadline_height));
        world
    }

    fn refilled(builders_cluster_txs: usize) -> Self {
        let mut hosts = network(BUILDERS, 2, BLOCK_VBYTES, true);
        hosts[..BUILDERS].iter_mut().for_each(|it| it.pool.cluster_txs = builders_cluster_txs);
        let mut world = Self::on(hosts, 12, 1);
        [REACHED, CUT_OFF].into_iter().for_each(|host| world.refill(host));
        world
    }

    fn ladder(&self, deadline_height: u32) -> Call {
        let (parents, children) = (vec![self.parent.clone()], self.rungs.clone());
        Call::Ladder(LadderSubmission { parents, children, deadline_height })
    }

    fn refill(&mut self, host: usize) {
        let doubts = self.rig.node(host).doubts();
        self.rig.call(host, Call::Refilled { doubts });
    }

    /// The gateway's call of this `tick` reaches these hosts.
    fn give(&mut self, hosts: &[usize], tick: u64, call: impl Fn(&Self) -> Call) {
        let given = GivenStamp { mark: Some(Mark { writer: 77, tick }), ..Stamp(tick).into() };
        for host in hosts {
            self.rig.call(*host, Call::Stamped(given.clone(), Box::new(call(self))));
        }
        self.run_ms(100);
    }

    fn abandon(&mut self, tick: u64) {
        self.give(&[REACHED], tick, |it| Call::Abandon(it.parent.txid()));
    }

    /// The first builder's rung, once a block has passed the ladder over.
    fn rung_after_a_block(&mut self) -> Option<usize> {
        self.run_s(3);
        self.pass_over(false);
        self.run_s(5);
        self.rung_at(0)
    }
}

#[test]
fn a_ladder_that_has_ended_at_another_node_waits_for_its_gateway_and_only_once() {
    let mut world = World::behind_a_gateway(FAR_DEADLINE);
    world.abandon(2);
    assert_eq!([(); 3].map(|()| world.rung_after_a_block()), [Some(0); 3]);
    world.refill(CUT_OFF);
    world.run_s(40);
    assert_eq!(world.rung_after_a_block(), Some(2));
}

#[test]
fn word_of_an_ending_does_not_keep_a_ladder_from_its_deadline() {
    let mut world = World::behind_a_gateway(4);
    world.abandon(2);
    assert_eq!([(); 2].map(|()| world.rung_after_a_block()), [Some(0), Some(11)]);
}

#[test]
fn a_replacement_that_anybody_could_have_made_is_not_outbid_by_the_ladder_that_it_ends() {
    let mut world = World::behind_a_gateway(FAR_DEADLINE);
    let child = TxBuilder::new([Utxo::genesis(0)]).fee_sat(9_000).build();
    let submission = Submission { txs: vec![child.clone()], max_feerate: None, by_courier: true };
    world.give(&[REACHED], 2, |_| Call::Submit(submission.clone()));
    assert_eq!(world.rung_after_a_block(), None);
    assert!(world.rig.node(0).pool().contains(&child.txid()));
}

#[test]
fn word_of_an_ending_reaches_a_node_whose_links_were_down_and_that_missed_a_repeat() {
    let mut world = World::behind_a_gateway(FAR_DEADLINE);
    world.set_wallet_linked(false);
    world.give(&[REACHED], 2, |it| it.ladder(FAR_DEADLINE));
    world.abandon(3);
    world.run_s(100);
    world.set_wallet_linked(true);
    world.run_s(20);
    assert_eq!(world.rung_after_a_block(), Some(0));
}

#[test]
fn word_of_an_ending_does_not_hold_a_later_submission_of_the_same_ladder() {
    let mut world = World::behind_a_gateway(FAR_DEADLINE);
    world.abandon(2);
    world.give(&[CUT_OFF], 3, |it| it.ladder(FAR_DEADLINE));
    world.run_s(40);
    assert_eq!(world.rung_after_a_block(), Some(1));
}

#[test]
fn a_strangers_word_holds_no_ladder() {
    let mut world = World::behind_a_gateway(FAR_DEADLINE);
    let (rung, seal) = (world.rungs[0].txid(), Seal { tick: 9, code: [0; 16] });
    let word = CourierMessage::Ended(Ending { rung, seals: [seal].into() });
    world.rig.say_as_stranger(0, Purpose::Courier, [word.into()]);
    assert_eq!(world.rung_after_a_block(), Some(1));
}

#[test]
fn a_builders_forged_word_holds_no_ladder() {
    let mut world = World::refilled(64);
    world.rig.liar = Some(Liar::new(0));
    world.give(&[CUT_OFF], 1, |it| it.ladder(FAR_DEADLINE));
    world.run_s(1);
    let (rung, seal) = (world.rungs[0].txid(), Seal { tick: 9, code: [0; 16] });
    world.rig.say_as_liar(CourierMessage::Ended(Ending { rung, seals: [seal].into() }));
    assert_eq!(world.rung_after_a_block(), Some(1));
}

#[test]
fn word_of_an_ending_reaches_a_ladder_that_no_builder_holds() {
    let rung_after = |has_ended: bool| {
        let mut world = World::refilled(1);
        world.give(&[REACHED, CUT_OFF], 1, |it| it.ladder(FAR_DEADLINE));
        has_ended.then(|| world.abandon(2));
        assert_eq!([(); 2].map(|()| world.rung_after_a_block()), [None; 2]);
        world.listed().ladder.map(|it| it.rung)
    };
    assert_eq!([false, true].map(rung_after), [Some(2), Some(0)]);
}

#[test]
fn a_stranger_who_watches_the_rung_does_not_keep_word_of_its_ending_out() {
    let mut world = World::behind_a_gateway(FAR_DEADLINE);
    world.set_wallet_linked(false);
    for builder in 0..BUILDERS {
        let ask = |serial| {
            let id = ParcelId { priority: Priority(0), serial };
            CourierMessage::Check(Vec::from_iter(Question::new(id, &world.rungs[..1]))).into()
        };
        world.rig.say_as_stranger(builder, Purpose::Courier, Vec::from_iter((0..16).map(ask)));
    }
    world.set_wallet_linked(true);
    world.run_s(3);
    world.abandon(2);
    assert_eq!(world.rung_after_a_block(), Some(0));
}

#[test]
fn a_ladder_that_was_restored_behind_another_gateway_outlives_its_abandonment_at_the_first() {
    let mut world = World::refilled(64);
    world.give(&[REACHED], 1, |it| it.ladder(FAR_DEADLINE));
    world.wallet = REACHED;
    let import = Import::decode(&world.listed().export().unwrap().unwrap().bytes).unwrap();
    world.rig.call(CUT_OFF, Call::ShareMarks(vec![Mark { writer: 99, tick: 1 }]));
    world.rig.call(CUT_OFF, Call::Import(Box::new(import)));
    world.run_s(5);
    world.abandon(2);
    assert_eq!(world.rung_after_a_block(), Some(1));
}

/// The node has the same messages if the other dies just before the abandonment, and must then climb.
#[test]
#[should_panic(expected = "known bug cut-off-node-climbs-ended-ladders")]
fn a_ladder_does_not_climb_once_it_has_ended_at_a_node_that_can_tell_nobody() {
    let mut world = World::behind_a_gateway(FAR_DEADLINE);
    (0..BUILDERS).chain([CUT_OFF]).for_each(|host| world.rig.cut(REACHED, host));
    world.abandon(2);
    assert_eq!(world.rung_after_a_block(), Some(0), "known bug cut-off-node-climbs-ended-ladders");
}
