//! Kills, pauses, cuts off, empties and rolls back the gateways' nodes, and kills a gateway.

use std::collections::BTreeSet;
use std::fs;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use ferro_check::gateway::history::Entry;
use ferro_launcher::{Gateway, LocalNetwork, NodeEntry, Signal};
use ferro_rpc::unix_us;
use futures_util::future::try_join_all;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::members;
use super::proxy::Proxy;
use super::stage::Stage;
use crate::links::Links;
use crate::processes::set_disk_full;
use crate::witness::lock;
use crate::{Error, Kind, Plan, disks};

/// The faults that a group's member can be given.
pub(super) const GROUP_KINDS: &[Kind] = &[
    Kind::Kill,
    Kind::Pause,
    Kind::Partition,
    Kind::EmptyDisk,
    Kind::OldDisk,
    Kind::FullDisk,
    Kind::Isolation,
    Kind::OneWayPartition,
    Kind::Amnesia,
];
/// A lone node has only one disk to lose.
pub(super) const LONE_KINDS: &[Kind] = &[Kind::Kill, Kind::Pause, Kind::FullDisk, Kind::Isolation];
/// Long enough for an election, and for some calls after it.
const NEW_TERM: Duration = Duration::from_millis(1_500);
/// A node that takes longer than this to answer after a start will not.
const LONGEST_START: Duration = Duration::from_secs(120);
const POLL_PERIOD: Duration = Duration::from_millis(20);

pub(super) struct Saboteur<'a> {
    pub stage: &'a Stage,
    pub plan: &'a Plan,
    /// The faults to draw from.
    pub kinds: Vec<Kind>,
    /// With these, partitions drop packets, and need not cut a node off from everybody.
    pub links: Option<Links>,
    pub network: Mutex<LocalNetwork>,
    /// The place in `network` of the gateways' first node.
    pub first_node: usize,
    pub proxies: &'a [Arc<Proxy>],
    /// The gateway that is never killed.
    pub gateway: &'a NodeEntry,
    /// The nodes that have a fault.
    pub busy: Mutex<BTreeSet<usize>>,
}

impl Saboteur<'_> {
    /// Only one lane loses disks, and it waits for each refill: a group promises no more.
    /// That lane also has the links to itself, if they drop packets. A group's leader gets most faults.
    pub async fn run(&self, seed: u64) -> Result<(), Error> {
        let lanes = (0..self.plan.at_once).map(|lane| async move {
            let mut rng = ChaCha8Rng::seed_from_u64(seed << 8 | lane);
            let kinds: Vec<_> =
                self.kinds.iter().filter(|kind| lane == 0 || !self.is_exclusive(**kind)).collect();
            // Only an amnesia tries the rule for recovery, so no run leaves it to chance. It comes
            // second, when there may be an old disk to go back to.
            let mut due = vec![kinds.iter().find(|kind| ***kind == Kind::Amnesia), None];
            while let Some(&&kind) = due
                .pop()
                .flatten()
                .or_else(|| kinds.choose(&mut rng))
                .filter(|_| self.stage.is_on())
            {
                sleep(about(self.plan.gap_ms, &mut rng)).await;
                let mut node = rng.random_range(0..self.stage.nodes.len());
                if self.stage.is_group() && (kind == Kind::Amnesia || rng.random_bool(0.4)) {
                    node = members::leader(&self.stage.nodes).await.unwrap_or(node);
                }
                if kind == Kind::Amnesia {
                    self.induce_amnesia(node, &mut rng).await?;
                } else if lock(&self.busy).insert(node) {
                    let length = about(self.plan.silence_ms, &mut rng);
                    self.strike(kind, node, length, &mut rng).await?;
                    lock(&self.busy).remove(&node);
                    if loses_disk(kind) {
                        self.stage.await_recovery(node).await;
                    }
                }
            }
            Ok(())
        });
        try_join_all(lanes).await.map(drop)
    }

    fn is_exclusive(&self, kind: Kind) -> bool {
        loses_disk(kind) || kind == Kind::Amnesia || self.drops_packets(kind)
    }

    fn drops_packets(&self, kind: Kind) -> bool {
        self.links.is_some() && matches!(kind, Kind::Partition | Kind::OneWayPartition)
    }

    /// Records that a node has stopped unasked, if it has, and starts it again.
    pub async fn check_pulse(&self, node: usize) -> Result<(), Error> {
        if !lock(&self.network).is_running(self.first_node + node) {
            self.stage.record(Entry::Exited { node, at_us: unix_us() });
            self.restart(node).await?;
        }
        Ok(())
    }

    /// Now and then kills `gateway`, whose number that is, and starts it again.
    pub async fn harass(
        &self,
        gateway: &mut Gateway,
        number: usize,
        seed: u64,
    ) -> Result<(), Error> {
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        while self.stage.is_on() {
            sleep(about(self.plan.gap_ms + self.plan.silence_ms, &mut rng)).await;
            block_in_place(|| gateway.kill());
            // Its last answers must be in the history before its end is.
            sleep(Duration::from_millis(200)).await;
            self.stage.record(Entry::Restart { gateway: number, at_us: unix_us() });
            block_in_place(|| gateway.restart())?;
        }
        Ok(())
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        lock(&self.network).signal(self.first_node + node, signal);
    }

    /// Starts a node again, and waits for its first answer.
    pub async fn restart(&self, node: usize) -> Result<(), Error> {
        self.start(node)?;
        self.await_answer(node).await
    }

    fn start(&self, node: usize) -> Result<(), Error> {
        Ok(block_in_place(|| lock(&self.network).restart(self.first_node + node))?)
    }

    async fn await_answer(&self, node: usize) -> Result<(), Error> {
        let start = Instant::now();
        while self.stage.nodes[node].call::<u32>("getblockcount", ()).await.is_err() {
            if !lock(&self.network).is_running(self.first_node + node)
                || start.elapsed() > LONGEST_START
            {
                return Err(Error::Plan("a node will not start"));
            }
            sleep(POLL_PERIOD).await;
        }
        Ok(())
    }

    async fn strike(
        &self,
        kind: Kind,
        node: usize,
        length: Duration,
        rng: &mut impl Rng,
    ) -> Result<(), Error> {
        self.check_pulse(node).await?;
        let at_us = unix_us();
        match kind {
            _ if self.drops_packets(kind) => self.split(kind, node, length, rng).await?,
            Kind::FullDisk => {
                set_disk_full(&lock(&self.network), self.first_node + node, true)?;
                sleep(length).await;
                set_disk_full(&lock(&self.network), self.first_node + node, false)?;
            }
            Kind::Isolation | Kind::OneWayPartition => {
                self.set_active(node, false).await?;
                sleep(length).await;
                self.set_active(node, true).await?;
            }
            Kind::Pause => {
                self.signal(node, Signal::STOP);
                sleep(length).await;
                self.signal(node, Signal::CONT);
            }
            Kind::Partition => {
                self.set_cut(node, true).await?;
                sleep(length).await;
                self.set_cut(node, false).await?;
            }
            _ => {
                block_in_place(|| self.kill(kind, node))?;
                sleep(length / 4).await;
                self.restart(node).await?;
            }
        }
        self.note(kind, node, at_us, loses_disk(kind));
        Ok(())
    }

    fn note(&self, kind: Kind, node: usize, at_us: u64, loses_disk: bool) {
        let (until_us, kind) = (unix_us(), kind.name());
        self.stage.record(Entry::Fault { node, at_us, until_us, kind, loses_disk });
    }

    /// Drops the packets between `node` and some of the network: all of it, the other members, or
    /// only one of them. Half the time the gateways go on reaching it.
    async fn split(
        &self,
        kind: Kind,
        node: usize,
        length: Duration,
        rng: &mut impl Rng,
    ) -> Result<(), Error> {
        let Some(links) = &self.links else { return Ok(()) };
        let (count, own) = (self.first_node + self.stage.nodes.len(), self.first_node + node);
        let first = if rng.random() { 0 } else { self.first_node };
        let mut sides = [vec![own], (first..count).filter(|other| *other != own).collect()];
        if rng.random_ratio(1, 4) {
            sides[1] = sides[1].pop().into_iter().collect();
        }
        sides.shuffle(rng);
        block_in_place(|| links.cut(&sides[0], &sides[1]))?;
        if kind == Kind::Partition {
            block_in_place(|| links.cut(&sides[1], &sides[0]))?;
        }
        self.proxies[node].is_cut.send_replace(rng.random());
        sleep(length).await;
        self.proxies[node].is_cut.send_replace(false);
        Ok(block_in_place(|| links.heal())?)
    }

    /// The fault that plain Raft does not survive. While a minority is down, the rest commit. One of
    /// those then loses its disk, and comes back with the minority while the others are paused.
    async fn induce_amnesia(&self, leader: usize, rng: &mut impl Rng) -> Result<(), Error> {
        let count = self.stage.nodes.len();
        for node in 0..count {
            while !lock(&self.busy).insert(node) {
                sleep(POLL_PERIOD).await;
            }
            self.check_pulse(node).await?;
        }
        if self.stage.is_group() {
            self.stage.await_rest("the faults before an amnesia").await;
        }
        let mut nodes: Vec<_> = (0..count).filter(|node| *node != leader).collect();
        nodes.shuffle(rng);
        let isolated = self.stage.isolated();
        // An isolated member belongs in the minority, or the rest could commit nothing.
        nodes.sort_by_key(|node| Some(*node) != isolated);
        nodes.push(leader);
        let (returning, silent) = nodes.split_at((count - 1) / 2 + 1);
        let (&victim, minority) =
            returning.split_last().expect("it has one more than the minority");
        let (at_us, loss) = (unix_us(), if rng.random() { Kind::EmptyDisk } else { Kind::OldDisk });
        minority.iter().try_for_each(|node| block_in_place(|| self.kill(Kind::Kill, *node)))?;
        sleep(NEW_TERM).await;
        silent.iter().for_each(|node| self.signal(*node, Signal::STOP));
        block_in_place(|| self.kill(loss, victim))?;
        returning.iter().try_for_each(|node| self.start(*node))?;
        sleep(2 * NEW_TERM + about(self.plan.silence_ms, rng)).await;
        silent.iter().for_each(|node| self.signal(*node, Signal::CONT));
        for node in nodes {
            self.await_answer(node).await?;
            self.note(Kind::Amnesia, node, at_us, node == victim);
        }
        lock(&self.busy).clear();
        self.stage.await_recovery(victim).await;
        Ok(())
    }

    /// Cuts a node off from the gateways and from its peers.
    async fn set_cut(&self, node: usize, is_cut: bool) -> Result<(), Error> {
        self.proxies[node].is_cut.send_replace(is_cut);
        self.set_active(node, !is_cut).await
    }

    async fn set_active(&self, node: usize, is_active: bool) -> Result<(), Error> {
        self.stage.nodes[node].call::<Value>("setnetworkactive", [is_active]).await?;
        Ok(())
    }

    /// A rollback goes to the disk that the node had when it was last killed, or else an empty one.
    fn kill(&self, kind: Kind, node: usize) -> std::io::Result<()> {
        let network = lock(&self.network);
        network.kill(self.first_node + node);
        let data = &network.nodes()[self.first_node + node].datadir;
        let old = data.with_extension("old");
        if kind == Kind::Kill {
            _ = fs::remove_dir_all(&old);
            return disks::copy(data, &old);
        }
        fs::remove_dir_all(data)?;
        if kind == Kind::OldDisk && old.exists() { disks::copy(&old, data) } else { Ok(()) }
    }
}

fn loses_disk(kind: Kind) -> bool {
    matches!(kind, Kind::EmptyDisk | Kind::OldDisk)
}

pub(super) fn about(mean_ms: u64, rng: &mut impl Rng) -> Duration {
    Duration::from_millis(rng.random_range(0..=2 * mean_ms))
}
