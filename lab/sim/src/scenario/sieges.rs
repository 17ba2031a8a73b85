//! Networks in which most links are hostile. [`Siege`] says what a hostile link does.

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_attack::pins::Contest;
use ferro_chain::wallet::TxBuilder;
use rand::seq::{IteratorRandom, SliceRandom};

use super::Script;
use crate::engine::Siege;
use crate::stage::{Role, Stage};

const ISLANDERS: usize = 4;
/// Each islander's wallet pays this often.
const PAY_EVERY: Duration = Duration::from_secs(1);

/// Each node has one honest link among all that it opens, its couriers and the links between
/// builders included. Those links are drawn at random, and then just enough of them are moved to
/// join all the nodes: a part that nothing joins would be beyond the help of any protocol.
pub(super) struct OneHonestPeer;

impl Script for OneHonestPeer {
    fn prepare(&mut self, stage: &mut Stage) {
        let (dialled, mut honest) = draw_honest_links(stage);
        let mut order: Vec<usize> = (0..stage.network.nodes).collect();
        order.shuffle(&mut stage.rng);
        // A node that all others have dialled first has no link to move, so they must be joined to it.
        let mut roots = 0..stage.network.nodes;
        let is_whole = roots.any(|root| join_to(root, &mut honest, &dialled, &order));
        assert!(is_whole, "no choice of honest links joins these nodes");
        besiege(stage, &honest, 0, |_| false);
        let builders = 0..stage.network.builders;
        let farthest = builders.map(|builder| longest_path(stage, builder, &honest)).max();
        stage.figures.insert("longest_honest_path_s", farthest.unwrap_or_default().as_secs_f64());
    }
}

/// The same for an attacker who only runs relays, and so cannot pose as a builder: couriers and the
/// links between builders work. No link is moved, so some nodes may be on islands.
pub(super) struct OneHonestRelay {
    /// One node in so many has hostile links that swallow only what is timed. The others' swallow all.
    pub(super) selective_every: usize,
}

impl Script for OneHonestRelay {
    fn prepare(&mut self, stage: &mut Stage) {
        let (_, honest) = draw_honest_links(stage);
        let builders = stage.network.builders;
        besiege(stage, &honest, builders, |index| index.is_multiple_of(self.selective_every));
        let joined: Vec<_> = (0..builders).map(|builder| joined_to(builder, &honest)).collect();
        let islanders = (0..honest.len()).filter(|index| joined.iter().all(|group| !group[*index]));
        stage.figures.insert("islanders", islanders.count() as f64);
    }
}

/// A quarter of the builders take packages and sign for them, but pass none on. Another quarter are cut from
/// every other builder.
pub(super) struct BadBuilders;

impl Script for BadBuilders {
    fn prepare(&mut self, stage: &mut Stage) {
        let builders = stage.network.builders;
        for (first, siege) in [Siege::Swallowing, Siege::CutFrom { builders }].iter().enumerate() {
            for builder in (first..builders).step_by(4) {
                stage.network.world.host_mut(builder).besiege(siege.clone());
            }
        }
    }
}

/// For each node, the nodes that it has dialled, and one of them. A builder's is a relay, if it can
/// be, so that the builders do not keep to themselves.
fn draw_honest_links(stage: &mut Stage) -> (Vec<Vec<usize>>, Vec<usize>) {
    let Stage { network, rng, .. } = stage;
    let dialled: Vec<Vec<usize>> =
        (0..network.nodes).map(|index| network.world.host(index).dialled().collect()).collect();
    let draw = |(index, peers): (usize, &Vec<usize>)| {
        let relays = peers.iter().filter(|peer| index.max(**peer) >= network.builders);
        relays.choose(rng).or(peers.first()).copied().unwrap_or(index)
    };
    let honest = dialled.iter().enumerate().map(draw).collect();
    (dialled, honest)
}

fn besiege(
    stage: &mut Stage,
    honest: &[usize],
    spared_builders: usize,
    is_selective: impl Fn(usize) -> bool,
) {
    for (index, &peer) in honest.iter().enumerate() {
        stage.network.world.host_mut(index).besiege(Siege::OneHonest {
            peer,
            spared_builders,
            is_selective: is_selective(index),
        });
    }
}

/// Moves honest links, in this order of nodes, until no more can be joined to `root`. Says whether all are.
fn join_to(root: usize, honest: &mut [usize], dialled: &[Vec<usize>], order: &[usize]) -> bool {
    let mut is_joined = joined_to(root, honest);
    while let Some((index, peer)) = (order.iter().filter(|index| !is_joined[**index]))
        .find_map(|&index| Some((index, *dialled[index].iter().find(|peer| is_joined[**peer])?)))
    {
        honest[index] = peer;
        is_joined = joined_to(root, honest);
    }
    !is_joined.contains(&false)
}

/// Which nodes are joined to `start` by honest links.
fn joined_to(start: usize, honest: &[usize]) -> Vec<bool> {
    let distances = distances_from(start, honest, |_, _| Duration::ZERO);
    distances.iter().map(Option::is_some).collect()
}

/// The delay of the links alone, from the node that is farthest from `builder`.
fn longest_path(stage: &Stage, builder: usize, honest: &[usize]) -> Duration {
    let distances = distances_from(builder, honest, |a, b| stage.network.world.one_way(a, b));
    distances.into_iter().flatten().max().unwrap_or_default()
}

/// Shortest paths over the honest links, which carry packages both ways.
fn distances_from(
    start: usize,
    honest: &[usize],
    delay: impl Fn(usize, usize) -> Duration,
) -> Vec<Option<Duration>> {
    let mut peers: Vec<Vec<usize>> = honest.iter().map(|peer| vec![*peer]).collect();
    honest.iter().enumerate().for_each(|(index, peer)| peers[*peer].push(index));
    let mut distances = vec![None; honest.len()];
    let mut edge = BTreeSet::from([(Duration::ZERO, start)]);
    while let Some((distance, index)) = edge.pop_first() {
        if distances[index].is_none() {
            distances[index] = Some(distance);
            edge.extend(peers[index].iter().map(|&peer| (distance + delay(index, peer), peer)));
        }
    }
    distances
}

/// A few relays whose only honest gossip links lead to each other. Their other peers offer, deliver
/// and acknowledge as usual, and pass on nothing that comes from them. Their couriers work.
#[derive(Default)]
pub(super) struct SharedIsland {
    members: Vec<usize>,
    next_payment: Duration,
}

impl Script for SharedIsland {
    fn prepare(&mut self, stage: &mut Stage) {
        let (world, builders) = (&mut stage.network.world, stage.network.builders);
        // A path of outbound links, from the last node.
        self.members.push(stage.network.nodes - 1);
        while let Some(last) = self.members.last().filter(|_| self.members.len() < ISLANDERS)
            && let Some(next) = world
                .host(*last)
                .dialled()
                .find(|peer| *peer >= builders && !self.members.contains(peer))
        {
            self.members.push(next);
        }
        for member in &self.members {
            let companions = self.members.clone();
            world.host_mut(*member).besiege(Siege::Marooned { builders, companions });
        }
        stage.figures.insert("islanders", self.members.len() as f64);
    }

    fn step(&mut self, stage: &mut Stage) {
        if stage.elapsed() < self.next_payment || stage.elapsed() >= stage.duration() {
            return;
        }
        self.next_payment += PAY_EVERY;
        for member in &self.members {
            let payment = vec![TxBuilder::new([stage.coin()]).fee_sat(10_000).build()];
            stage.submit(*member, &payment);
            stage.watch("island, sendrawtransaction", Role::Promised, payment);
        }
        let rescue = Contest::new([(); 4].map(|()| stage.coin()), 1).rescue;
        stage.submit(self.members[0], &rescue);
        stage.watch("island, submitpackage", Role::Rescue, rescue.to_vec());
    }
}
