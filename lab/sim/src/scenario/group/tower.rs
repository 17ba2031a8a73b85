//! A watchtower's calls during the storm, and the cheats and conflicts that blocks confirm meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_chain::ChainView;
use ferro_check::gateway::shared::Ask;
use rand::Rng;

use super::channel::{Channel, Kind};
use super::routers::{ROUTERS, Routers};
use super::sabotage::{BUILDER, confirm, make_block};
use super::{PATIENCE, builder_height};
use crate::stage::Stage;

const RECORDS: u8 = 3;
/// Their coins are spent before the storm, so that `listspends` tells which are watched.
const WATCHED_CHANNELS: usize = 24;
/// The search for an order doubles with each call that is open or in doubt.
const MOST_OPEN: usize = 4;

#[derive(Default)]
pub(super) struct Tower {
    /// The channels that get calls.
    busy: Vec<usize>,
    spare_watches: Vec<usize>,
    /// The channels whose triggers have been given to the builder, with its height then.
    triggered: BTreeMap<usize, u32>,
    next_call: Duration,
}

impl Tower {
    pub(super) fn new(stage: &mut Stage, routers: &mut Routers) -> Self {
        let mut tower = Self::default();
        for _ in 0..WATCHED_CHANNELS {
            let channel = Channel::of_watches((0..RECORDS).map(|_| stage.coin()).collect());
            tower.spare_watches.push(routers.open_channel(channel));
        }
        tower.triggered.extend(tower.spare_watches.iter().map(|channel| (*channel, 0)));
        tower.confirm_triggers(stage, routers);
        // A reorganization undoes only the last block.
        make_block(stage);
        stage.wait_until(PATIENCE, |stage| {
            super::members(stage).all(|node| node.chain().tip().height == 2)
        });
        let justices = [(); 2].map(|()| routers.open_channel(justices(stage)));
        let conflicted = routers.open_channel(Channel::of_conflict([stage.coin(), stage.coin()]));
        tower.busy = justices.into_iter().chain([conflicted]).collect();
        tower.busy.extend(tower.spare_watches.pop());
        tower
    }

    pub(super) fn step(&mut self, stage: &mut Stage, routers: &mut Routers) {
        if stage.elapsed() < self.next_call {
            return;
        }
        self.next_call = stage.elapsed() + Duration::from_millis(stage.rng.random_range(0..100));
        let place = stage.rng.random_range(0..self.busy.len());
        let number = self.busy[place];
        if is_worn_out(routers, number) || stage.rng.random_bool(0.04) {
            self.busy[place] = match routers.channels[number].kind {
                Kind::Watches => self.spare_watches.pop().unwrap_or(number),
                Kind::Justices => routers.open_channel(justices(stage)),
                _ => routers.open_channel(Channel::of_conflict([stage.coin(), stage.coin()])),
            };
        } else if stage.rng.random_bool(0.06) {
            self.trigger(stage, routers, number);
        } else if routers.open_calls(number).count() < MOST_OPEN {
            let (router, now) = (stage.rng.random_range(0..ROUTERS), stage.network.world.now());
            let ask = self.draw(stage, &routers.channels[number], number);
            routers.begin(router, number, ask, now);
        }
    }

    /// Confirms again what reorganizations have undone.
    pub(super) fn confirm_triggers(&self, stage: &mut Stage, routers: &Routers) {
        let builder = stage.network.world.host(BUILDER).node().expect("no fault stops it");
        let all = self.triggered.keys().filter_map(|channel| routers.channels[*channel].trigger());
        let undone = all.filter(|tx| builder.chain().confirmed_height(&tx.txid()).is_none());
        confirm(stage, Some(undone.cloned().collect()));
    }

    /// Every cheat and conflict that has not come yet does so now.
    pub(super) fn trigger_all(&mut self, stage: &mut Stage, routers: &Routers) {
        self.triggered = (0..routers.channels.len()).map(|channel| (channel, 0)).collect();
        self.confirm_triggers(stage, routers);
    }

    fn trigger(&mut self, stage: &mut Stage, routers: &Routers, number: usize) {
        if !self.triggered.contains_key(&number)
            && routers.open_calls(number).all(|ask| ask != Ask::Disarm)
        {
            self.triggered.insert(number, builder_height(stage));
            confirm(stage, Some(routers.channels[number].trigger().into_iter().cloned().collect()));
        }
    }

    fn draw(&self, stage: &mut Stage, channel: &Channel, number: usize) -> Ask {
        let record = stage.rng.random_range(0..channel.record_count());
        let depth = self.triggered.get(&number).map(|at| builder_height(stage).saturating_sub(*at));
        // Once a conflicted record has been buried, its child's txid no longer names the remainder.
        let may_be_buried = depth > Some(stage.plan.scenario.keep_blocks() / 2);
        match (&channel.kind, stage.rng.random_range(0..100)) {
            (Kind::Conflicted { .. }, 0..60) if depth.is_none() => Ask::Submit(record),
            (Kind::Conflicted { .. }, 60..70) if !may_be_buried => Ask::Abandon(Some(record)),
            (Kind::Conflicted { .. }, 70..73) => Ask::Abandon(None),
            (Kind::Conflicted { .. }, 73..) => Ask::Status(None),
            (Kind::Conflicted { .. }, _) => Ask::List,
            (_, 0..40) => Ask::Keep(record),
            (_, 40..57) => Ask::Abandon(Some(record)),
            (Kind::Watches, 57..65) => Ask::Abandon(None),
            (Kind::Justices, 57..65) if depth.is_none() => Ask::Disarm,
            (Kind::Justices, 65..80) => Ask::Status(Some(record)),
            _ => Ask::List,
        }
    }
}

pub(super) fn is_worn_out(routers: &Routers, channel: usize) -> bool {
    routers.exchanges(channel).filter(|it| it.calls[0].1.is_doubtful()).count() >= MOST_OPEN
}

fn justices(stage: &mut Stage) -> Channel {
    let bytes = if stage.rng.random_bool(0.2) { 3_000 } else { 0 };
    Channel::of_justices(stage.coin(), RECORDS, bytes)
}
