//! Kills, pauses, cuts off, empties and rolls back the gateways' nodes, and kills a gateway.

use std::collections::BTreeSet;
use std::fs;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ferro_check::gateway::history::Entry;
use ferro_launcher::{Gateway, LocalNetwork, Signal};
use ferro_rpc::unix_us;
use futures_util::future::try_join_all;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::proxy::Proxy;
use super::stage::Stage;
use crate::witness::lock;
use crate::{Error, Kind, Plan, disks};

/// The faults that a gateway's node can be given.
pub(super) const KINDS: [Kind; 5] =
    [Kind::Kill, Kind::Pause, Kind::Partition, Kind::EmptyDisk, Kind::OldDisk];
const POLL_PERIOD: Duration = Duration::from_millis(20);

pub(super) struct Saboteur<'a> {
    pub stage: &'a Stage,
    pub plan: &'a Plan,
    pub network: Mutex<LocalNetwork>,
    /// The place in `network` of the gateways' first node.
    pub first_node: usize,
    pub proxies: &'a [Arc<Proxy>],
    /// The nodes that have a fault.
    pub busy: Mutex<BTreeSet<usize>>,
}

impl Saboteur<'_> {
    /// Only one lane loses disks, and it waits for each refill: two copies promise no more.
    pub async fn run(&self, seed: u64) -> Result<(), Error> {
        let kinds = if self.plan.kinds.is_empty() { &KINDS[..] } else { &self.plan.kinds };
        let lanes = (0..self.plan.at_once).map(|lane| async move {
            let mut rng = ChaCha8Rng::seed_from_u64(seed << 8 | lane);
            let kinds: Vec<_> = kinds.iter().filter(|it| lane == 0 || !loses_disk(**it)).collect();
            while let Some(&&kind) = kinds.choose(&mut rng).filter(|_| self.stage.is_on()) {
                sleep(about(self.plan.gap_ms, &mut rng)).await;
                let node = rng.random_range(0..self.stage.nodes.len());
                if lock(&self.busy).insert(node) {
                    self.strike(kind, node, about(self.plan.silence_ms, &mut rng)).await?;
                    lock(&self.busy).remove(&node);
                    if loses_disk(kind) {
                        self.stage.await_refill("a disk was lost").await;
                    }
                }
            }
            Ok(())
        });
        try_join_all(lanes).await.map(drop)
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
        block_in_place(|| lock(&self.network).restart(self.first_node + node))?;
        while self.stage.nodes[node].call::<u32>("getblockcount", ()).await.is_err() {
            if !lock(&self.network).is_running(self.first_node + node) {
                return Err(Error::Plan("a node will not start"));
            }
            sleep(POLL_PERIOD).await;
        }
        Ok(())
    }

    async fn strike(&self, kind: Kind, node: usize, length: Duration) -> Result<(), Error> {
        let at_us = unix_us();
        match kind {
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
        let (loses_disk, until_us) = (loses_disk(kind), unix_us());
        self.stage.record(Entry::Fault { node, at_us, until_us, kind: kind.name(), loses_disk });
        Ok(())
    }

    /// Cuts a node off from the gateways and from its peers.
    async fn set_cut(&self, node: usize, is_cut: bool) -> Result<(), Error> {
        self.proxies[node].is_cut.send_replace(is_cut);
        self.stage.nodes[node].call::<Value>("setnetworkactive", [!is_cut]).await?;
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
