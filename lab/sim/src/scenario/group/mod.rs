//! Wallets that share channels call a group through two routers, while its members fail.
//!
//! What they saw must be linearizable. Once all is mended, the members must agree and have nothing parked.
//! Then all but one are killed, and that one must meet a ladder's deadline alone. Last, blocks settle every
//! channel, and all members must end its records.
//!
//! The scenario `tower` adds a watchtower's calls and three kinds of fault, and judges what the builder is shown.

mod aftermath;
mod channel;
mod routers;
mod sabotage;
mod shown;
mod tower;

use std::time::Duration;

use ferro_chain::ChainView;
use ferro_check::gateway::history::Entry;
use ferro_check::gateway::judge;
use ferro_check::gateway::shared::{Answer, Ask};
use ferro_node::{CallId, GroupRole, Node, Reply};
use ferro_wire::Moment;
use rand::Rng;
use rand::seq::IteratorRandom;

use self::channel::{Channel, Kind, RECORDS};
use self::routers::{ROUTERS, Routers, role_of};
use self::sabotage::{BUILDER, Sabotage, confirm, make_block};
use self::shown::Shown;
use self::tower::Tower;
use super::Script;
use crate::Scenario;
use crate::stage::{Stage, holds};

/// How many channels are being bumped at any time.
const BUSY_CHANNELS: usize = 3;
const NO_DEADLINE: u32 = 10_000;
/// The record that the last channel is given.
const LADDER: u8 = 2;
/// The time that a mended group has to come to rest, and a sole survivor to show its top rung.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Group {
    routers: Routers,
    sabotage: Sabotage,
    tower: Option<Tower>,
    shown: Shown,
    stepped_at: Moment,
    busy: Vec<usize>,
    /// The channels that got one rescue, and no other call.
    rescues: Vec<usize>,
    next_call: Duration,
    act: Act,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Act {
    #[default]
    Storm,
    /// The tower's last cheats and conflicts have been confirmed at this time.
    Triggered(Duration),
    /// Every channel is listed, and the last ladder is saved.
    LastCalls,
    Done,
}

impl Script for Group {
    fn prepare(&mut self, stage: &mut Stage) {
        if stage.plan.scenario == Scenario::Tower {
            self.tower = Some(Tower::new(stage, &mut self.routers));
        }
        self.busy = (0..BUSY_CHANNELS).map(|_| self.open_busy_channel(stage)).collect();
    }

    fn step(&mut self, stage: &mut Stage) {
        let since = std::mem::replace(&mut self.stepped_at, stage.network.world.now());
        self.shown.observe(stage, &self.sabotage, since);
        self.sabotage.step(stage, &mut self.routers);
        let (now, is_stormy) = (stage.elapsed(), stage.elapsed() < stage.duration());
        if let Some(tower) = self.tower.as_mut().filter(|_| is_stormy) {
            tower.step(stage, &mut self.routers);
        }
        match self.act {
            Act::Storm if is_stormy && now >= self.next_call => {
                self.next_call = now + Duration::from_millis(stage.rng.random_range(0..120));
                self.make_call(stage);
            }
            Act::Storm if is_stormy || !self.routers.is_idle() => {}
            Act::Storm if let Some(tower) = self.tower.as_mut().filter(|_| is_at_rest(stage)) => {
                tower.trigger_all(stage, &self.routers);
                self.act = Act::Triggered(now);
            }
            Act::Triggered(at) if now < at + Duration::from_secs(1) => {}
            Act::Storm | Act::Triggered(_)
                if is_at_rest(stage) && self.routers.are_members_done(stage) =>
            {
                self.make_last_calls(stage);
                self.act = Act::LastCalls;
            }
            Act::Storm | Act::Triggered(_) if now >= stage.duration() + PATIENCE => {
                let members = Vec::from_iter(
                    members(stage).map(|node| (node.group(), node.saved_stats().parked)),
                );
                stage
                    .violations
                    .push(format!("the mended group did not come to rest: {members:?}"));
                self.act = Act::Done;
            }
            Act::LastCalls if self.routers.is_idle() => self.act = Act::Done,
            _ => {}
        }
        self.routers.step(stage);
    }

    fn handle_reply(&mut self, stage: &mut Stage, host: usize, id: CallId, reply: &Reply) {
        self.routers.handle_reply(stage, host, id, reply);
    }

    fn is_done(&self, _: &Stage) -> bool {
        self.act == Act::Done
    }

    fn finish(&mut self, stage: &mut Stage) {
        let report = judge(&self.routers.history);
        if !report.broken().is_empty() {
            stage.violations.push(format!("the group did not answer as one node would\n{report}"));
        }
        self.shown.judge(stage, &self.routers);
        self.count(stage);
        if stage.violations.is_empty() {
            stage.wait(Duration::from_secs(1));
            self.check_members_agree(stage);
            self.check_rescues_arrived(stage);
            if self.tower.is_some() {
                aftermath::check_offers(stage, &self.routers);
            }
            self.check_sole_survivor(stage);
            self.check_records_end(stage);
        }
        if self.tower.is_some() && stage.violations.is_empty() {
            if stage.plan.seed.is_multiple_of(7) {
                aftermath::check_many_firings(stage, &mut self.routers);
            }
            aftermath::check_last_arming(stage, &mut self.routers);
        }
    }
}

impl Group {
    fn open_channel(&mut self, stage: &mut Stage, deadline_height: u32) -> usize {
        self.routers.open_channel(Channel::of_bumps([stage.coin(), stage.coin()], deadline_height))
    }

    /// A deadline that is near has each member climb by itself.
    fn open_busy_channel(&mut self, stage: &mut Stage) -> usize {
        let is_near = self.tower.is_some() && stage.rng.random();
        self.open_channel(stage, if is_near { builder_height(stage) + 5 } else { NO_DEADLINE })
    }

    fn make_call(&mut self, stage: &mut Stage) {
        let (place, roll) =
            (stage.rng.random_range(0..BUSY_CHANNELS), stage.rng.random_range(0..100));
        if self.routers.channels[self.busy[place]].sent == RECORDS
            || self.tower.is_some() && tower::is_worn_out(&self.routers, self.busy[place])
        {
            self.busy[place] = self.open_busy_channel(stage);
        }
        let (mut channel, sent) = (self.busy[place], self.routers.channels[self.busy[place]].sent);
        let recent = (sent.saturating_sub(3)..sent).choose(&mut stage.rng);
        let name = recent.filter(|_| stage.rng.random_bool(0.7));
        let ask = match roll {
            0..10 => {
                channel = self.open_channel(stage, NO_DEADLINE);
                self.rescues.push(channel);
                Ask::Submit(0)
            }
            10..20 if sent + 1 < RECORDS => {
                let second =
                    if roll < 16 { Ask::Submit(sent + 1) } else { Ask::Abandon(Some(sent)) };
                let (router, now) = (stage.rng.random_range(0..ROUTERS), stage.network.world.now());
                return self.routers.begin_batch(router, channel, [Ask::Submit(sent), second], now);
            }
            10..40 => Ask::Submit(sent),
            40..55 => Ask::Submit(recent.unwrap_or(0)),
            55..67 => Ask::Abandon(name),
            67..82 => Ask::Status(name),
            _ => Ask::List,
        };
        self.routers.begin(
            stage.rng.random_range(0..ROUTERS),
            channel,
            ask,
            stage.network.world.now(),
        );
    }

    fn make_last_calls(&mut self, stage: &mut Stage) {
        let now = stage.network.world.now();
        (0..self.routers.channels.len())
            .for_each(|channel| self.routers.begin(0, channel, Ask::List, now));
        let height = members(stage).map(|node| node.chain().tip().height).max().unwrap_or(0);
        let channel = self.open_channel(stage, height + 4);
        self.routers.begin(0, channel, Ask::Submit(LADDER), now);
    }

    fn answers(&self) -> impl Iterator<Item = (usize, &(Ask, Answer))> {
        self.routers.history.iter().filter_map(|entry| match entry {
            Entry::Exchange(exchange) => Some((exchange.channel as usize, &exchange.calls[0])),
            _ => None,
        })
    }

    fn count(&self, stage: &mut Stage) {
        let count = |picks: fn(&Answer) -> bool| {
            self.answers().filter(|(_, (_, answer))| picks(answer)).count() as f64
        };
        stage.figures.extend([
            ("calls", count(|_| true)),
            ("acknowledged", count(Answer::is_effective)),
            ("in_doubt", count(Answer::is_doubtful)),
            ("not_ready", count(|answer| *answer == Answer::NotReady)),
            ("faults", self.sabotage.injected.into()),
            ("bad_disks", self.sabotage.bad_disks.into()),
        ]);
    }

    fn check_members_agree(&self, stage: &mut Stage) {
        for (number, channel) in self.routers.channels.iter().enumerate() {
            let listings = Vec::from_iter(members(stage).map(|node| channel.listed_by(node)));
            if listings.iter().any(|listing| listing.is_none() || *listing != listings[0]) {
                stage
                    .violations
                    .push(format!("the members differ on channel {number}: {listings:?}"));
            }
        }
    }

    /// A rescue that was acknowledged, or parked on a disk that lasted, is saved and at the builder.
    fn check_rescues_arrived(&self, stage: &mut Stage) {
        let acknowledged = self
            .answers()
            .filter(|(_, (ask, answer))| *ask == Ask::Submit(0) && answer.is_effective());
        let parked = self
            .routers
            .parked
            .iter()
            .filter(|(_, places)| places.iter().any(|place| self.sabotage.spares(*place)));
        let promised =
            acknowledged.map(|(channel, _)| channel).chain(parked.map(|(channel, ..)| *channel));
        let promised = Vec::from_iter(promised.filter(|channel| self.rescues.contains(channel)));
        let is_lost = |stage: &Stage, number: &usize| {
            let channel = &self.routers.channels[*number];
            members(stage).any(|node| channel.listed_by(node) != Some(vec![0]))
                || !builder_holds(stage, channel, 0)
        };
        stage.wait_until(PATIENCE, |stage| !promised.iter().any(|channel| is_lost(stage, channel)));
        if let Some(channel) = promised.iter().find(|channel| is_lost(stage, channel)) {
            stage.violations.push(format!("promise 4: the rescue on channel {channel} is lost"));
        }
    }

    fn check_sole_survivor(&self, stage: &mut Stage) {
        let (number, channel) =
            (self.routers.channels.len() - 1, self.routers.channels.last().expect("there is one"));
        if !self.answers().any(|(of, (_, answer))| of == number && answer.is_effective()) {
            return stage.violations.push("the mended group did not save a ladder".into());
        }
        let survivor = stage.network.members().choose(&mut stage.rng).expect("a group has members");
        stage.network.members().for_each(|member| {
            if member != survivor {
                stage.network.world.host_mut(member).cut_power();
            }
        });
        if stage.rng.random() {
            stage.network.start(survivor);
        }
        (0..2).for_each(|_| make_block(stage));
        stage.wait_until(PATIENCE, |stage| builder_holds(stage, channel, LADDER));
        if !builder_holds(stage, channel, LADDER) {
            stage.violations.push(format!("node {survivor}, left alone, missed a deadline"));
        }
    }

    fn check_records_end(&self, stage: &mut Stage) {
        stage.network.members().for_each(|member| stage.network.start(member));
        let has_ended = |stage: &Stage| {
            let channels =
                || self.routers.channels.iter().filter(|it| !matches!(it.kind, Kind::Watches));
            let is_empty = |node| channels().all(|it| it.listed_by(node) == Some(Vec::new()));
            is_at_rest(stage) && members(stage).all(is_empty)
        };
        let keep_blocks = stage.plan.scenario.keep_blocks();
        for _ in 0..8 * keep_blocks {
            confirm(stage, None);
            stage.wait(Duration::from_secs(2) / keep_blocks);
            if has_ended(stage) {
                return;
            }
        }
        // A distant member cannot keep up with blocks that come so fast.
        stage.wait_until(PATIENCE, has_ended);
        if !has_ended(stage) {
            stage.violations.push("a member has kept a record that blocks have buried".into());
        }
    }
}

fn members(stage: &Stage) -> impl Iterator<Item = &Node> {
    stage.network.members().filter_map(|member| stage.network.world.host(member).node())
}

fn builder_height(stage: &Stage) -> u32 {
    stage.network.world.host(BUILDER).node().map_or(0, |node| node.chain().tip().height)
}

/// Every member runs and is ready, has applied the same log, and has nothing parked.
fn is_at_rest(stage: &Stage) -> bool {
    let world = &stage.network.world;
    let leader = members(stage).find(|node| role_of(Some(node)) == Some(GroupRole::Leader));
    let committed = leader.map(Node::committed);
    stage.network.members().all(|member| {
        let is_level = |node: &Node| {
            let has_all = node
                .group()
                .is_some_and(|status| Some(status.applied) == committed && status.is_fit);
            has_all && node.saved_stats().parked == 0 && node.incomplete().is_none()
        };
        world.host(member).clock().now <= world.horizon()
            && world.host(member).node().is_some_and(is_level)
    })
}

/// Whether the builder has the dearest child of a record.
fn builder_holds(stage: &Stage, channel: &Channel, record: u8) -> bool {
    let (builder, child) =
        (stage.network.world.host(BUILDER).node(), channel.children(record).last());
    builder.zip(child).is_some_and(|(builder, child)| holds(builder, &child.txid()))
}
