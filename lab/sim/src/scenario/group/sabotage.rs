//! Faults that are aimed at the members and their routers, with one bad disk at a time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use ferro_chain::{ChainView, Script as Payout, Tx};
use ferro_node::{BlockCall, Call, GroupRole, Loss};
use ferro_wire::Moment;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::routers::{ROUTERS, Routers, role_of};
use crate::Scenario;
use crate::engine::Storage;
use crate::scenario::faults::Repair;
use crate::stage::Stage;

/// The builder that makes every block. Those of the storm have no saved transaction, so that no record is settled.
pub(super) const BUILDER: usize = 0;

/// How long a parked record takes to reach a sound disk, and one that has just been mended.
const WRITTEN_WITHIN: Duration = Duration::from_millis(50);
const RETRIED_WITHIN: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub(super) struct Sabotage {
    next_fault: Duration,
    repairs: Vec<(Duration, Repair)>,
    routers_mended_at: Duration,
    /// When each member's reads and links are sound again.
    sound_at: BTreeMap<usize, Duration>,
    /// When each member's disk was last emptied or rolled back.
    pub(super) spoilt_at: BTreeMap<usize, Moment>,
    /// An earlier copy of each member's disk.
    copies: BTreeMap<usize, Storage>,
    /// The last member whose disk was spoilt, and what had been committed by then.
    victim: Option<(usize, u64)>,
    /// Members, each with a time in which what it parked may not have lasted.
    lapses: Vec<(usize, Range<Moment>)>,
    pub(super) bad_disks: u32,
    pub(super) injected: u32,
}

impl Sabotage {
    pub(super) fn step(&mut self, stage: &mut Stage, routers: &mut Routers) {
        let (now, is_stormy) = (stage.elapsed(), stage.elapsed() < stage.duration());
        if is_stormy && now >= self.next_fault {
            self.next_fault = now + span(stage, 20..1_500);
            self.injected += 1;
            self.inject(stage, routers);
        }
        if now >= self.routers_mended_at || !is_stormy {
            routers.cuts.clear();
        }
        for (member, _) in self.sound_at.extract_if(.., |_, at| *at <= now || !is_stormy) {
            let host = stage.network.world.host_mut(member);
            host.group_byte_time = Duration::ZERO;
            host.storage.saved.fail_reads(0);
        }
        let due = self.repairs.extract_if(.., |(at, _)| *at <= now || !is_stormy);
        due.for_each(|(_, repair)| repair.carry_out(stage));
    }

    /// Whether what `member` parked at that moment must have reached its disk, and stayed there.
    pub(super) fn spares(&self, (member, at): (usize, Moment)) -> bool {
        !self.lapses.iter().any(|(victim, time)| *victim == member && time.contains(&at))
    }

    fn inject(&mut self, stage: &mut Stage, routers: &mut Routers) {
        let leads = |member: &usize| {
            role_of(stage.network.world.host(*member).node()) == Some(GroupRole::Leader)
        };
        let (leader, any) =
            (stage.network.members().find(leads), stage.network.members().choose(&mut stage.rng));
        let member = leader.filter(|_| stage.rng.random()).or(any).expect("a group has members");
        let (lasts, draw) = (span(stage, 1..2_500), stage.rng.random_range(0..1_000));
        let (now, ends_at) = (stage.network.world.now(), stage.elapsed() + lasts);
        let kinds = if stage.plan.scenario == Scenario::Tower { 20 } else { 14 };
        let (kind, calm_at) = (stage.rng.random_range(0..kinds), stage.start + stage.duration());
        let host = stage.network.world.host_mut(member);
        match kind {
            0 | 1 => self.kill(stage, member, lasts),
            2 => host.freeze(lasts),
            3 => (0..8).for_each(|turn| host.drop_connection(draw + turn)),
            4 => host.skew_ms = (draw as i64 - 500) * 1_000,
            5 | 6 => {
                (host.storage.is_full, host.storage.slowness) = (kind == 5, lasts / 8);
                self.repairs.push((ends_at, Repair::MendDisk(member)));
                self.lapses
                    .push((member, now.earlier_by(WRITTEN_WITHIN)..now + lasts + RETRIED_WITHIN));
            }
            7 | 8 => {
                // It may keep the builders, and leave the other members without.
                stage.network.world.set_side(member, 1);
                (0..stage.network.members().start)
                    .for_each(|node| stage.network.world.set_side(node, u8::from(draw < 300)));
                self.repairs.push((ends_at, Repair::Heal));
            }
            9 => {
                routers
                    .cuts
                    .extend((0..ROUTERS).take(1 + draw % ROUTERS).map(|router| (router, member)));
                routers.committed[draw % ROUTERS] = 0;
                self.routers_mended_at = ends_at;
            }
            10 => self.spoil_disk(stage, member),
            11 => {
                stage.network.members().for_each(|member| self.kill(stage, member, lasts / 4));
                self.spoil_disk(stage, member);
            }
            12 => reorganize(stage),
            13 => make_block(stage),
            14 | 15 => {
                host.storage.saved.fail_reads([1, 1, 2, 5, u64::MAX][draw % 5]);
                self.sound_at.insert(member, ends_at);
            }
            16 => {
                host.group_byte_time = Duration::from_micros(1 + draw as u64 / 20);
                self.sound_at.insert(member, ends_at + lasts);
            }
            _ => routers.held_until[draw % ROUTERS] = calm_at.min(now + lasts),
        }
        if draw % 4 == 0 {
            self.copies = stage
                .network
                .members()
                .map(|member| (member, stage.network.world.host(member).storage.image()))
                .collect();
        }
    }

    fn kill(&mut self, stage: &mut Stage, member: usize, lasts: Duration) {
        let host = stage.network.world.host_mut(member);
        stage
            .network
            .witnesses
            .extend(host.node().and_then(|it| it.testimony()).map(|it| (member, it)));
        host.cut_power();
        self.lapses.push((
            member,
            host.clock().now.earlier_by(WRITTEN_WITHIN)..host.clock().now + WRITTEN_WITHIN,
        ));
        self.repairs.push((stage.elapsed() + lasts, Repair::Restart(member)));
    }

    /// Empties a member's disk or rolls it back, unless the last victim is still catching up.
    fn spoil_disk(&mut self, stage: &mut Stage, member: usize) {
        let status = |member: usize| stage.network.world.host(member).node()?.group();
        let has_caught_up = |(victim, committed): (usize, u64)| {
            status(victim).is_some_and(|status| {
                let id = stage.network.world.contacts()[victim].id;
                let has_all =
                    status.members.iter().any(|own| own.id == id && own.applied >= Some(committed));
                has_all && matches!(status.role, GroupRole::Follower | GroupRole::Leader)
            })
        };
        if !self.victim.is_none_or(has_caught_up) {
            return;
        }
        let committed =
            stage.network.members().filter_map(status).map(|status| status.committed).max();
        self.victim = Some((member, committed.unwrap_or(0)));
        self.bad_disks += 1;
        self.spoilt_at.insert(member, stage.network.world.now());
        self.lapses.push((member, Moment::START..stage.network.world.horizon()));
        let old = self.copies.get(&member).filter(|_| stage.rng.random()).map(Storage::image);
        if stage.rng.random() {
            stage.network.wipe_chain(member);
        }
        let only_records = stage.rng.random_bool(0.25);
        let storage = &mut stage.network.world.host_mut(member).storage;
        let log = std::mem::replace(storage, old.unwrap_or_default()).log;
        // A daemon notices when its records alone have been swapped.
        if only_records {
            storage.log = log;
            storage.saved.set_loss(Some(Loss::Replaced));
        }
        let lasts = span(stage, 1..300);
        self.kill(stage, member, lasts);
    }
}

pub(super) fn make_block(stage: &mut Stage) {
    confirm(stage, Some(Vec::new()));
}

/// Has the builder make a block of `txs`, or else of its pool.
pub(super) fn confirm(stage: &mut Stage, txs: Option<Vec<Tx>>) {
    let block = BlockCall::Generate { payout: Payout::faucet(), txs, submit: true };
    stage.call(BUILDER, Call::Block(block));
}

fn reorganize(stage: &mut Stage) {
    let tip = stage.network.world.host(BUILDER).node().map(|node| node.chain().tip());
    if let Some(tip) = tip.filter(|tip| tip.height > 0) {
        stage.call(BUILDER, Call::Block(BlockCall::Invalidate(tip.hash)));
    }
    (0..2).for_each(|_| make_block(stage));
}

fn span(stage: &mut Stage, millis: Range<u64>) -> Duration {
    Duration::from_millis(stage.rng.random_range(millis))
}
