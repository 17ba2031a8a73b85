//! Random faults, and then a healed network in which nothing acknowledged may be missing and the
//! pools must agree.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_chain::wallet::TxBuilder;
use ferro_chain::{ChainView, Script as Payout, Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_node::{BlockCall, Call, Node, Reply, SavedReply};
use ferro_pool::Pool;
use ferro_wire::Purpose;
use rand::Rng;

use super::Script;
use crate::engine::Storage;
use crate::network::Network;
use crate::stage::{Stage, Submitted, holds};

/// The time that a healed network is given.
const HEALING: Duration = Duration::from_secs(45);
/// No block is made in this last part of it. Two routine sweeps of each link fit in here.
const QUIET: Duration = Duration::from_secs(25);

#[derive(Default)]
pub(super) struct Faults {
    next_fault: Duration,
    next_block: Duration,
    repairs: Vec<(Duration, Repair)>,
    /// The hosts whose saved packages were taken from them, and so are excused from promise 4.
    robbed: BTreeSet<usize>,
    injected: u32,
}

pub(super) enum Repair {
    Restart(usize),
    /// Restarts a host with these records and no chain.
    Replace(usize, Box<Storage>),
    MendDisk(usize),
    Heal,
}

impl Script for Faults {
    fn step(&mut self, stage: &mut Stage) {
        let (now, is_stormy) = (stage.elapsed(), stage.elapsed() < stage.duration());
        stage.submissions.get_or_insert_default();
        stage.calm_from = stage.calm_from.max(Some(stage.duration()));
        if is_stormy && now >= self.next_fault {
            self.next_fault = now + Duration::from_millis(stage.rng.random_range(50..1_500));
            self.injected += 1;
            self.inject(stage);
        }
        if now >= self.next_block && now + QUIET < stage.duration() + HEALING {
            self.next_block = now + Duration::from_millis(stage.rng.random_range(300..12_000));
            let builder = stage.rng.random_range(0..stage.network.builders);
            let block = BlockCall::Generate { payout: Payout::faucet(), txs: None, submit: true };
            stage.call(builder, Call::Block(block));
        }
        let due = self.repairs.extract_if(.., |(at, _)| *at <= now || !is_stormy);
        due.for_each(|(_, repair)| repair.carry_out(stage));
    }

    fn is_done(&self, stage: &Stage) -> bool {
        stage.elapsed() >= stage.duration() + HEALING
    }

    fn finish(&mut self, stage: &mut Stage) {
        stage.figures.insert("faults", self.injected.into());
        let submissions = stage.submissions.take().unwrap_or_default();
        let sent = submissions.values().flat_map(|submitted| &submitted.txs);
        let sent: BTreeMap<_, _> = sent.map(|tx| (tx.txid(), tx.clone())).collect();
        let acknowledged: Vec<_> =
            submissions.into_values().filter(|submitted| submitted.is_acknowledged).collect();
        stage.figures.insert("acknowledged", acknowledged.len() as f64);
        for saved in acknowledged.iter().filter(|submitted| !self.robbed.contains(&submitted.host))
        {
            check_saved(stage, saved, &sent, &acknowledged);
        }
        let heights = stage.network.world.survey(|_, host| {
            host.node().filter(|node| node.is_ready()).map(|node| node.chain().tip().height)
        });
        if heights.iter().any(|height| height.is_none() || *height != heights[0]) {
            stage.violations.push(format!("not all nodes have caught up: {heights:?}"));
        }
        let links = gossip_links(stage);
        // Comparing along links says nothing about nodes that no path joins.
        if reached_from(0, &links, |_| true).len() < stage.network.nodes {
            stage.violations.push("the healed network's gossip links leave it in parts".to_owned());
        }
        for (index, other) in pairs_that_must_agree(stage, links.clone()) {
            compare(stage, index, other, &links);
        }
        check_records_survive(stage, &acknowledged);
    }
}

impl Faults {
    fn inject(&mut self, stage: &mut Stage) {
        let index = stage.rng.random_range(0..stage.network.nodes);
        let span = Duration::from_millis(stage.rng.random_range(1..8_000));
        let (kind, draw) = (stage.rng.random_range(0..12), stage.rng.random::<u32>());
        let host = stage.network.world.host_mut(index);
        let repair = match kind {
            0..=2 => {
                host.cut_power();
                Repair::Restart(index)
            }
            // Builders keep their chain: if the last holder of a block lost it, none could know.
            3 if index >= stage.network.builders => {
                let storage = if draw % 2 == 0 { Storage::default() } else { host.storage.clone() };
                self.robbed.insert(index);
                Repair::Replace(index, Box::new(storage))
            }
            3 | 4 => {
                // Freezes add up, so only the host's own clock says when the last one ends.
                host.freeze(span);
                stage.calm_from = stage.calm_from.max(Some(host.clock().now - stage.start));
                return;
            }
            5 => {
                return (0..=draw % 8)
                    .for_each(|turn| host.drop_connection((draw + turn) as usize));
            }
            6 => {
                host.storage.is_full = true;
                stage.network.set_chain_disk_full(index, true);
                Repair::MendDisk(index)
            }
            7 => {
                host.storage.slowness = span / 8;
                Repair::MendDisk(index)
            }
            8 => return host.skew_ms = i64::from(draw % 600_000) - 300_000,
            9 => {
                for other in 0..stage.network.nodes {
                    stage.network.world.set_side(other, stage.rng.random_range(0..2));
                }
                Repair::Heal
            }
            _ => return race(stage, index),
        };
        self.repairs.push((stage.elapsed() + span, repair));
    }
}

impl Repair {
    pub(super) fn carry_out(self, stage: &mut Stage) {
        let network = &mut stage.network;
        match self {
            Self::Restart(index) => network.start(index),
            Self::Replace(index, storage) => {
                network.world.host_mut(index).storage =
                    Storage { is_full: false, slowness: Duration::ZERO, ..*storage };
                network.wipe_chain(index);
                network.start(index);
            }
            Self::MendDisk(index) => {
                let storage = &mut network.world.host_mut(index).storage;
                (storage.is_full, storage.slowness) = (false, Duration::ZERO);
                network.set_chain_disk_full(index, false);
            }
            Self::Heal => (0..network.nodes).for_each(|index| network.world.set_side(index, 0)),
        }
    }
}

/// Cuts every node's power at once. Each must come back with the records that it had, so a disk
/// that loses them is caught even if the seed drew no crash at the right moment.
fn check_records_survive(stage: &mut Stage, acknowledged: &[Submitted]) {
    let has_record = |stage: &mut Stage, Submitted { host, txs, .. }: &Submitted| {
        let status = Call::PackageStatus(txs[txs.len() - 1].txid());
        matches!(
            stage.network.world.host_mut(*host).ask(status),
            Some(Reply::PackageStatus(Some(_)))
        )
    };
    let kept: Vec<_> =
        acknowledged.iter().filter(|submitted| has_record(stage, submitted)).collect();
    (0..stage.network.nodes).for_each(|index| stage.network.start(index));
    stage.wait_until(HEALING, |Stage { network, .. }| {
        (0..network.nodes).all(|index| network.world.host(index).node().is_some_and(Node::is_ready))
    });
    stage.figures.insert("records_through_last_power_cut", kept.len() as f64);
    for saved in kept {
        if !has_record(stage, saved) {
            let (host, txid) = (saved.host, saved.txs[0].txid());
            stage.violations.push(format!("promise 4: node {host} lost the record of {txid}"));
        }
    }
}

/// Gives two nodes conflicting payments at once.
fn race(stage: &mut Stage, first: usize) {
    let (coin, second) = (stage.coin(), stage.rng.random_range(0..stage.network.nodes));
    for host in [first, second] {
        let fee_sat = stage.rng.random_range(5_000..5_600);
        stage.submit(host, &[TxBuilder::new([coin.clone()]).fee_sat(fee_sat).build()]);
    }
}

/// The two ends of every gossip link, as each end sees it.
fn gossip_links(stage: &Stage) -> BTreeSet<(usize, usize)> {
    let Network { world, nodes, .. } = &stage.network;
    let index_of = |id| world.contacts().iter().position(|contact| contact.id == id);
    let mut links = BTreeSet::new();
    for (index, node) in (0..*nodes).filter_map(|index| Some((index, world.host(index).node()?))) {
        let peers = node.peers().iter().filter(|info| info.peer.purpose == Purpose::Gossip);
        links.extend(peers.filter_map(|info| Some((index, index_of(info.peer.id)?))));
    }
    links
}

/// The nodes that something can get to from `start`, if it goes on only from those that pass it.
fn reached_from(
    start: usize,
    links: &BTreeSet<(usize, usize)>,
    passes: impl Fn(usize) -> bool,
) -> BTreeSet<usize> {
    let (mut reached, mut edge) = (BTreeSet::from([start]), vec![start]);
    while let Some(index) = edge.pop() {
        let peers = links.range((index, 0)..(index + 1, 0)).map(|&(_, peer)| peer);
        edge.extend(peers.filter(|peer| reached.insert(*peer) && passes(*peer)));
    }
    reached
}

/// Those that are linked. Unless a pool is full, and so does not pass on what others have room for,
/// also each node with the next, linked or not.
fn pairs_that_must_agree(
    stage: &Stage,
    mut pairs: BTreeSet<(usize, usize)>,
) -> BTreeSet<(usize, usize)> {
    let Network { world, nodes, .. } = &stage.network;
    let mut running = (0..*nodes).filter_map(|index| world.host(index).node());
    if running.all(|node| node.pool().totals().vbytes < stage.plan.pool_vbytes() / 2) {
        pairs.extend((0..*nodes).map(|index| (index, (index + 1) % nodes)));
    }
    pairs
}

/// The other node must have all that this one has and it would accept, unless a floor that is still
/// raised shuts every path between them.
fn compare(stage: &mut Stage, index: usize, other: usize, links: &BTreeSet<(usize, usize)>) {
    let node_at = |index| stage.network.world.host(index).node();
    let [Some(node), Some(next)] = [index, other].map(node_at) else { return };
    if node.chain().tip() != next.chain().tip() {
        return;
    }
    let has_path = |(package, feerate): &(Vec<Tx>, FeeRate)| {
        let shuts_out = |node: &Node| {
            let minimum = node.pool().limits().min_relay_feerate();
            [minimum, *feerate].iter().all(|rate| node.pool().floor().cmp_rate(*rate).is_gt())
                && !package.iter().all(|tx| holds(node, &tx.txid()))
        };
        reached_from(index, links, |between| !node_at(between).is_some_and(shuts_out))
            .contains(&other)
    };
    let is_lacking =
        |(package, _): &(Vec<Tx>, _)| package.iter().any(|tx| !holds(next, &tx.txid()));
    let wanted: Vec<_> = packages_of(node.pool()).filter(is_lacking).filter(has_path).collect();
    for (package, _) in wanted {
        check_not_wanting(stage, other, package, "pools disagree: another node's package");
    }
}

/// Each chunk's last transaction with its ancestors, and the chunk's feerate.
fn packages_of(pool: &Pool) -> impl Iterator<Item = (Vec<Tx>, FeeRate)> {
    let with_ancestors =
        |key| pool.ancestors(key).chain([key]).filter_map(|key| pool.tx(key).cloned());
    pool.chunks().filter_map(move |chunk| {
        Some((with_ancestors(chunk.keys().last()?).collect(), chunk.feerate()))
    })
}

/// A saved package is pooled if the pool would take it. If it beats only the going price, it waits, and
/// delivery must have brought it to every builder that would take it (§4).
fn check_saved(stage: &mut Stage, saved: &Submitted, sent: &BTreeMap<Txid, Tx>, all: &[Submitted]) {
    let host = stage.network.world.host_mut(saved.host);
    let Some(node) = host.node() else { return };
    let mut family = saved.txs.clone();
    let lacking_parent = |family: &[Tx]| {
        let parents = family.iter().flat_map(Tx::outpoints).filter_map(|coin| sent.get(&coin.txid));
        parents.filter(|tx| !holds(node, &tx.txid())).find(|tx| !family.contains(tx))
    };
    while let Some(parent) = lacking_parent(&family) {
        family.push(parent.clone());
    }
    if !host.keeps_out(&family) && !host.keeps_out(&with_siblings(&family, saved, all)) {
        check_not_wanting(stage, saved.host, saved.txs.clone(), "promise 4 or 6: a saved package");
    } else if stage.plan.courier {
        for builder in 0..stage.network.builders {
            check_not_wanting(stage, builder, family.clone(), "§4: a package that waits for room");
        }
    }
}

/// Adds what the same node has saved together with the ancestors in `family`, and what so may pay for them (§4).
fn with_siblings(family: &[Tx], saved: &Submitted, all: &[Submitted]) -> Vec<Tx> {
    let mut joined = family.to_vec();
    for ancestor in &family[saved.txs.len()..] {
        let holders =
            all.iter().filter(|other| other.host == saved.host && other.txs.contains(ancestor));
        for tx in holders.flat_map(|holder| &holder.txs) {
            joined.extend((!joined.contains(tx)).then(|| tx.clone()));
        }
    }
    joined
}

/// A node may lack a package only if its pool would refuse it.
fn check_not_wanting(stage: &mut Stage, index: usize, txs: Vec<Tx>, what: &str) {
    let host = stage.network.world.host_mut(index);
    let lacking = host.node().and_then(|node| txs.iter().map(Tx::txid).find(|id| !holds(node, id)));
    if let Some(txid) = lacking
        && !host.keeps_out(&txs)
        && !host.finds_too_cheap(&txs)
        && let Some(Reply::Saved(SavedReply::Judged(Ok(_)))) =
            host.ask(Call::Test { txs, max_feerate: None })
    {
        stage.violations.push(format!("{what} is acceptable to node {index}, which lacks {txid}"));
    }
}
