//! Draws faults from a seed, makes them, and undoes them.

use std::fs;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use ferro_check::event::{Event, Fault};
use ferro_launcher::Signal;
use futures_util::future::{join_all, try_join_all};
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tokio::sync::Mutex;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::links::Links;
use crate::processes::Processes;
use crate::rivals::Fight;
use crate::witness::Witness;
use crate::{Error, Kind, Plan, disks};

/// The traffic starts first, since it needs a builder to answer.
const HEAD_START: Duration = Duration::from_secs(2);
const MASS_OUTAGE: Duration = Duration::from_secs(20);
const OUTAGE_MS: Range<u64> = 0..2_000;

pub(crate) struct Saboteur {
    witness: Arc<Witness>,
    processes: Processes,
    links: Option<Links>,
    /// A node suffers one fault at a time, and so do the links. Taken in that order: links first.
    claims: Vec<Mutex<()>>,
    links_claim: Mutex<()>,
    plan: Plan,
    seed: u64,
    next_fight: AtomicU32,
}

impl Saboteur {
    pub fn new(
        witness: Arc<Witness>,
        processes: Processes,
        links: Option<Links>,
        plan: Plan,
        seed: u64,
    ) -> Self {
        let claims = witness.nodes.iter().map(|_| Mutex::new(())).collect();
        let next_fight = AtomicU32::new(Fight::FIRST_SPARE_NUMBER);
        Self {
            witness,
            processes,
            links,
            claims,
            links_claim: Mutex::new(()),
            plan,
            seed,
            next_fight,
        }
    }

    /// Returns once `duration` has passed and every fault is undone. The seed fixes the order of
    /// the faults, their victims and their lengths, but not how the system interleaves with them.
    pub async fn run(&self, kinds: &[Kind], duration: Duration) -> Result<(), Error> {
        let end = Instant::now() + duration;
        sleep(HEAD_START).await;
        let lane = async |lane| {
            let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
            rng.set_stream(lane + 1);
            let mut deck = kinds.to_vec();
            loop {
                deck.shuffle(&mut rng);
                for kind in &deck {
                    wait(&mut rng, around(self.plan.gap_ms)).await;
                    if Instant::now() > end {
                        return Ok::<_, Error>(());
                    }
                    self.inject(*kind, &mut ChaCha8Rng::from_rng(&mut rng)).await?;
                }
            }
        };
        try_join_all((0..self.plan.at_once).map(lane)).await.map(drop)
    }

    /// Notes and restarts, for ever, any node that stops by itself.
    pub async fn supervise(&self) -> Error {
        loop {
            sleep(Duration::from_millis(200)).await;
            for (node, claim) in self.claims.iter().enumerate() {
                let Ok(_claim) = claim.try_lock() else { continue };
                if !self.processes.is_running(node) {
                    self.processes.note_exit(&self.witness, node);
                    if let Err(error) = self.processes.bring_up(&self.witness, node).await {
                        return error;
                    }
                }
            }
        }
    }

    async fn inject(&self, kind: Kind, rng: &mut impl Rng) -> Result<(), Error> {
        let _links = if kind.is_global() { Some(self.links_claim.lock().await) } else { None };
        let victims = self.draw_victims(kind, rng);
        let mut claims = Vec::new();
        for victim in &victims {
            claims.push(self.claims[*victim].lock().await);
        }
        if kind.is_global() {
            return self.break_links(kind, &victims, rng).await;
        }
        let from_us = self.witness.now_us();
        if kind == Kind::MassKill {
            join_all(victims.iter().map(|node| self.kill(*node))).await;
            sleep(MASS_OUTAGE).await;
            try_join_all(victims.iter().map(|node| self.bring_up(*node))).await?;
        } else {
            self.break_node(kind, victims[0], rng).await?;
        }
        self.note(kind, &victims, &[], from_us);
        Ok(())
    }

    /// Records a fault that has just been undone: one done to `nodes`, or a split around `side`.
    fn note(&self, kind: Kind, nodes: &[usize], side: &[usize], from_us: u64) {
        let (kind, nodes, side) = (kind.name(), nodes.to_vec(), side.to_vec());
        let until_us = self.witness.now_us();
        self.witness.record(Event::Fault(Fault { kind, nodes, side, from_us, until_us }));
    }

    /// In rising order. For a split, they are one side of it, with a builder first.
    fn draw_victims(&self, kind: Kind, rng: &mut impl Rng) -> Vec<usize> {
        let (builders, nodes) = (self.witness.builders, self.witness.nodes.len());
        let relays = nodes - builders;
        let (of_builders, of_relays) = match kind {
            Kind::MassKill => (builders.div_ceil(10), relays.div_ceil(4)),
            _ if kind.is_loss() => (0, 0),
            Kind::Isolation => (1, 0),
            _ if kind.is_global() => (1, if self.links.is_some() { relays / 2 } else { 0 }),
            _ => return vec![rng.random_range(0..nodes)],
        };
        let mut victims = (0..builders).choose_multiple(rng, of_builders);
        victims.extend((builders..nodes).choose_multiple(rng, of_relays));
        victims.sort_unstable();
        victims
    }

    async fn break_node(&self, kind: Kind, node: usize, rng: &mut impl Rng) -> Result<(), Error> {
        let Self { witness, processes, .. } = self;
        match kind {
            Kind::Pause => {
                processes.signal(node, Signal::STOP);
                wait(rng, around(self.plan.silence_ms)).await;
                processes.signal(node, Signal::CONT);
                return Ok(());
            }
            Kind::FullDisk => {
                processes.set_disk_full(node, true)?;
                tokio::join!(
                    witness.mine(self.draw_builder(rng)),
                    wait(rng, around(self.plan.silence_ms))
                );
                // Half the time it dies with its disk still full.
                if rng.random() {
                    return Ok(processes.set_disk_full(node, false)?);
                }
            }
            Kind::Restart => processes.stop(witness, node, Signal::TERM).await,
            Kind::KillAfterAck => _ = self.fight(node, node).rescue(witness).await,
            Kind::KillInBlock => {
                let block = witness.mine(self.draw_builder(rng));
                tokio::join!(block, async {
                    wait(rng, 0..200).await;
                    self.kill(node).await;
                });
            }
            _ => {}
        }
        if !matches!(kind, Kind::Restart | Kind::KillInBlock) {
            self.kill(node).await;
        }
        self.break_disk(kind, node, rng).await?;
        wait(rng, OUTAGE_MS).await;
        self.bring_up(node).await
    }

    async fn break_disk(&self, kind: Kind, node: usize, rng: &mut impl Rng) -> Result<(), Error> {
        let Self { witness, processes, .. } = self;
        let datadir = processes.datadir(node);
        match kind {
            Kind::EmptyDisk => processes.wipe(witness, node)?,
            Kind::DamagedFile => {
                let damage = block_in_place(|| disks::damage(&datadir, rng))?;
                damage.into_iter().for_each(|damage| processes.note_damage(node, damage));
            }
            Kind::OldDisk => {
                let backup = datadir.with_extension("old");
                block_in_place(|| disks::copy(&datadir, &backup))?;
                let from_us = witness.now_us();
                self.bring_up(node).await?;
                tokio::join!(witness.mine(self.draw_builder(rng)), wait(rng, 1_000..3_000));
                self.kill(node).await;
                processes.lose_disk(witness, node, from_us)?;
                fs::rename(backup, datadir)?;
            }
            _ => {}
        }
        Ok(())
    }

    async fn break_links(
        &self,
        kind: Kind,
        side: &[usize],
        rng: &mut impl Rng,
    ) -> Result<(), Error> {
        let rest: Vec<_> = (0..self.claims.len()).filter(|node| !side.contains(node)).collect();
        let links = self.links.as_ref().filter(|_| kind != Kind::Isolation);
        let from_us = self.witness.now_us();
        match (links, kind) {
            (Some(links), Kind::PacketLoss) => links.lose_an_eighth()?,
            (Some(links), Kind::NoHandshakes) => links.lose_an_eighth_and_handshakes()?,
            (Some(links), Kind::OneWayPartition) if rng.random() => links.cut(side, &rest)?,
            (Some(links), Kind::OneWayPartition) => links.cut(&rest, side)?,
            (Some(links), _) => links.cut(side, &rest).and_then(|()| links.cut(&rest, side))?,
            (None, _) => self.set_network_active(side[0], false).await,
        }
        let silence = wait(rng, around(self.plan.silence_ms));
        if kind.is_loss() {
            silence.await;
        } else {
            // The side that is to be killed in a reorganization must be the one that loses.
            let (winner, loser) = if kind == Kind::KillInReorg || rng.random() {
                (&rest[..], side)
            } else {
                (side, &rest[..])
            };
            tokio::join!(silence, self.fork(winner, loser, rng.random_range(1..=3)));
        }
        match links {
            Some(links) => links.heal()?,
            None => self.set_network_active(side[0], true).await,
        }
        let split = if links.is_some() { Kind::Partition } else { Kind::Isolation };
        self.note(if kind == Kind::KillInReorg { split } else { kind }, &[], side, from_us);
        if kind == Kind::KillInReorg {
            let victim = side[rng.random_range(0..side.len())];
            self.await_rival_block(victim, rest[0]).await;
            wait(rng, 0..100).await;
            let from_us = self.witness.now_us();
            self.kill(victim).await;
            self.bring_up(victim).await?;
            self.note(kind, &[victim], &[], from_us);
        }
        Ok(())
    }

    /// Has each side of a split confirm its own half of some double spends.
    async fn fork(&self, winner: &[usize], loser: &[usize], depth: u32) {
        for _ in 0..depth {
            let fights = [(winner[0], loser[0]), (winner[0], loser[loser.len() - 1])];
            let fights = fights.map(|(home, away)| self.fight(home, away));
            join_all(fights.iter().map(|fight| fight.double_spend(&self.witness))).await;
            sleep(Duration::from_millis(300)).await;
            tokio::join!(self.witness.mine(winner[0]), self.witness.mine(loser[0]));
        }
        self.witness.mine(winner[0]).await;
    }

    /// Waits, though not for ever, until `node` has heard of the tip that `other` has now.
    async fn await_rival_block(&self, node: usize, other: usize) {
        let Ok(tip) = self.witness.tip(other).await else { return };
        let (client, start) = (&self.witness.nodes[node].client, Instant::now());
        while client.call::<Value>("getblockheader", [tip]).await.is_err()
            && start.elapsed() < Duration::from_secs(10)
        {
            sleep(Duration::from_millis(5)).await;
        }
    }

    /// Tries until the node has heard. One that dies meanwhile forgets the setting anyway.
    async fn set_network_active(&self, node: usize, is_active: bool) {
        let client = &self.witness.nodes[node].client;
        while client.call::<bool>("setnetworkactive", [is_active]).await.is_err()
            && self.processes.is_running(node)
        {
            sleep(Duration::from_millis(100)).await;
        }
    }

    fn fight(&self, home: usize, away: usize) -> Fight {
        Fight::new(self.seed, self.next_fight.fetch_add(1, Ordering::Relaxed), home, away)
    }

    fn draw_builder(&self, rng: &mut impl Rng) -> usize {
        rng.random_range(0..self.witness.builders)
    }

    async fn kill(&self, node: usize) {
        self.processes.stop(&self.witness, node, Signal::KILL).await;
    }

    async fn bring_up(&self, node: usize) -> Result<(), Error> {
        self.processes.bring_up(&self.witness, node).await
    }
}

/// A wait whose length is drawn at once, so that the draws stay in order.
fn wait<R: Rng>(rng: &mut R, ms: Range<u64>) -> impl Future<Output = ()> + use<R> {
    sleep(Duration::from_millis(rng.random_range(ms)))
}

fn around(mean: u64) -> Range<u64> {
    mean / 5..2 * mean - mean / 5 + 1
}
