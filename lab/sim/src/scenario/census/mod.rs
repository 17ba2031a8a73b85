//! The whole network at the whole traffic, in a mass exit, with each builder's packets counted.
//!
//! Every relay has wallets, and a fifth have no courier. To fit in memory, relays are *thin*: they tell their peers to
//! offer them nothing, so each pools only what it is given or carries. Nothing confirms. So gossip is no help here, and
//! all that arrives is delivery's work.

mod load;
mod periods;

use std::time::Duration;

use ferro_chain::{ChainView, Script as Payout};
use ferro_node::{BlockCall, Call, CallId, Reply};
use rand::seq::IteratorRandom;

use self::load::Load;
use self::periods::Periods;
use super::Script;
use crate::engine::Siege;
use crate::stage::Stage;
use crate::trouble::{PERIOD_S, Trouble, has_courier};

/// The time that idle couriers take to dial 40 builders.
const WARMING: Duration = Duration::from_secs(13);
/// How long a builder's queue is.
const QUEUE: Duration = Duration::from_secs(2);
/// A run is given up once builders' lines have lost this many messages that are yet to be sent again. That bounds
/// its memory, which a collapse would otherwise take all of.
const MOST_HELD: usize = 8_000_000;
/// How many times slower a starved builder is. A close then takes it 0.1 ms, as two real signatures and a verdict do
/// on three slow cores of which nearly half is stolen.
const STARVED: u32 = 7;
/// What a short builder has of the processor time that it needs.
const SHORT: f64 = 0.55;
/// The blocks that a reorganization undoes.
const UNDONE: u32 = 6;

#[derive(Default)]
pub(super) struct Census {
    load: Load,
    periods: Periods,
    /// The whole seconds of traffic that have been acted on.
    seconds: u64,
}

impl Script for Census {
    fn prepare(&mut self, stage: &mut Stage) {
        if stage.plan.trouble == Trouble::Reorg {
            make_blocks(stage, UNDONE);
        }
        stage.wait(WARMING);
        // A line would hold everything else behind a late heartbeat.
        for builder in
            (0..stage.network.builders).filter(|_| stage.plan.trouble != Trouble::Censors)
        {
            stage.network.world.host_mut(builder).limit_packets(f64::INFINITY, QUEUE);
        }
        self.load = Load::new(stage);
    }

    fn step(&mut self, stage: &mut Stage) {
        let [begins, ends, last] = stage.plan.trouble.seconds();
        if stage.elapsed().as_secs() >= self.seconds {
            if self.seconds.is_multiple_of(PERIOD_S) && self.seconds <= last {
                self.periods.close_one(stage);
            }
            if self.seconds == begins {
                self.begin_trouble(stage);
            } else if self.seconds == ends {
                self.limit(stage, 0);
                (0..stage.network.nodes).for_each(|host| stage.network.world.set_side(host, 0));
            }
            if stage.plan.trouble == Trouble::LevelSides {
                // Each side makes a block, and the larger one wins after the ten seconds.
                let makers = [(ends - 2 * PERIOD_S, 0), (ends - 2 * PERIOD_S, 1), (last, 1)];
                let due = makers.into_iter().filter(|(at, _)| *at == self.seconds);
                due.for_each(|(_, builder)| make_full_block(stage, builder));
            }
            self.seconds += 1;
            let hosts = (0..stage.network.builders).map(|it| stage.network.world.host(it));
            if hosts.map(|host| host.held_frames()).sum::<usize>() > MOST_HELD {
                stage.violations.push(format!("the builders collapsed within {} s", self.seconds));
                stage.is_given_up = true;
            }
        }
        self.load.step(stage);
    }

    fn handle_reply(&mut self, _: &mut Stage, _: usize, id: CallId, reply: &Reply) {
        self.load.handle_reply(id, reply);
    }

    fn is_done(&self, _: &Stage) -> bool {
        self.load.is_done()
    }

    fn finish(&mut self, stage: &mut Stage) {
        self.periods.judge(stage);
        self.load.judge(stage);
    }
}

impl Census {
    fn begin_trouble(&mut self, stage: &mut Stage) {
        let (builders, nodes) = (stage.network.builders, stage.network.nodes);
        let world = &mut stage.network.world;
        match stage.plan.trouble {
            Trouble::SomeSlow | Trouble::AllSlow | Trouble::SomeShort | Trouble::AllShort => {
                self.limit(stage, stage.plan.trouble.slowed(builders));
            }
            Trouble::ShortAndCensors => {
                (0..builders / 4).for_each(|it| world.host_mut(it).besiege(Siege::Swallowing));
                self.limit(stage, stage.plan.trouble.slowed(builders));
            }
            Trouble::Reorg => {
                let chain = world.host(0).node().expect("it runs").chain();
                let first = chain.active_at(chain.tip().height + 1 - UNDONE).expect("it was made");
                let undo = Call::Block(BlockCall::Invalidate(chain.tree()[first].hash()));
                stage.call(0, undo);
                make_blocks(stage, UNDONE + 1);
            }
            Trouble::Cut => (builders / 2 + 1..builders).for_each(|builder| {
                world.host_mut(builder).besiege(Siege::CutFrom { builders: builders / 2 + 1 })
            }),
            Trouble::Censors => {
                swallow_at_a_quarter(stage);
                leave_one_honest_carrier(stage);
            }
            Trouble::Herd => {
                swallow_at_a_quarter(stage);
                self.load.send_herd(stage);
            }
            Trouble::StarvedHerd => {
                let starved = (builders * 6).div_ceil(40);
                (builders - starved..builders).for_each(|it| world.host_mut(it).slowness = STARVED);
                make_full_block(stage, 0);
                self.load.send_herd(stage);
            }
            Trouble::LevelSides => {
                (0..nodes).step_by(4).for_each(|host| world.set_side(host, 1));
                (4..builders).step_by(12).for_each(|it| world.host_mut(it).slowness = STARVED);
            }
            Trouble::Partition => (0..nodes).for_each(|host| world.set_side(host, host as u8 % 2)),
        }
    }

    /// Slows the last builders, and gives the others their room.
    fn limit(&self, stage: &mut Stage, slowed: usize) {
        let (builders, trouble) = (stage.network.builders, stage.plan.trouble);
        for builder in (0..builders).filter(|_| trouble.slowed(builders) > 0) {
            let (host, is_slowed) =
                (stage.network.world.host_mut(builder), builder >= builders - slowed);
            if trouble.is_of_time() {
                let times = 1.0 / (SHORT * self.periods.time_of(builder));
                host.slowness = if is_slowed { times.round() as u32 } else { 1 };
            } else {
                let room = trouble.room()[usize::from(!is_slowed)];
                host.limit_packets(room * self.periods.need_of(builder), QUEUE);
            }
        }
    }
}

fn make_blocks(stage: &mut Stage, count: u32) {
    for _ in 0..count {
        let (payout, txs) = (Payout::faucet(), Some(Vec::new()));
        stage.call(0, Call::Block(BlockCall::Generate { payout, txs, submit: true }));
    }
}

fn make_full_block(stage: &mut Stage, builder: usize) {
    let payout = Payout::faucet();
    stage.call(builder, Call::Block(BlockCall::Generate { payout, txs: None, submit: true }));
}

fn swallow_at_a_quarter(stage: &mut Stage) {
    for builder in (0..stage.network.builders).step_by(4) {
        stage.network.world.host_mut(builder).besiege(Siege::Swallowing);
    }
}

/// The honest one has a courier, since thin relays would pass nothing on by gossip.
fn leave_one_honest_carrier(stage: &mut Stage) {
    let Stage { network, rng, .. } = stage;
    let (builders, world) = (network.builders, &mut network.world);
    (0..builders).for_each(|it| world.host_mut(it).heartbeat_delay = Duration::from_secs(1));
    for relay in builders..network.nodes {
        let is_carrier = |peer: &usize| *peer >= builders && has_courier(*peer, builders);
        if let Some(peer) = world.host(relay).dialled().filter(is_carrier).choose(rng) {
            let siege = Siege::OneHonest { peer, spared_builders: builders, is_selective: false };
            world.host_mut(relay).besiege(siege);
        }
    }
}
