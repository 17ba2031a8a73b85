//! Who plays which part, when the network is that of a [`Plan`].

use std::collections::BTreeSet;

use ferro_attack::{Aim, Kind};
use ferro_launcher::{Lone, Member, NetworkError, Plan};

use super::ATTACKS;
use super::cast::{self, Cast, LATECOMERS};
use super::splits::is_split;

/// About this many ordinary relays take the rescues, and are dialled by the split attacks.
const LISTED_RELAYS: usize = 200;
/// The gateway has a group of this many, and acknowledges once all but one have saved a call.
pub(super) const GATEWAY_NODES: usize = 3;

/// The cast of a plan. Every host works out the same one.
pub struct Parts {
    /// The nodes that the cast's places refer to: every builder, some relays, and the wallets' nodes.
    pub(super) listed: Vec<Member>,
    pub(super) cast: Cast,
    /// On different hosts where there are enough. Those that may lose power come first.
    pub(super) gateway_nodes: Vec<Member>,
    /// The hosts that attack. The first one sends and times the rescues.
    attackers: Vec<usize>,
}

impl Parts {
    /// Nothing, if no host of the plan attacks.
    pub fn of(plan: &Plan) -> Result<Option<Self>, NetworkError> {
        let hosts = plan.hosts();
        let attackers: Vec<_> = (0..hosts.len()).filter(|host| hosts[*host].attacks).collect();
        if attackers.is_empty() {
            return Ok(None);
        }
        let (members, builders) = (plan.members(), plan.builders());
        let (relays, wallets) =
            members[builders..].split_at(plan.nodes() - builders - plan.wallets());
        let is_safe = |node: &Member| !hosts[node.host].loses_power;

        // The victims are those with the most room. The first builder keeps the time, and comes last.
        let mut listed = members[..builders].to_vec();
        listed.sort_by_key(|node| {
            let crowd = hosts[node.host].nodes();
            (node.index == 0, !is_safe(node), crowd, node.placement.listen.port(), node.host)
        });

        // A wallet of the benchmark never turns to another node, so its own must keep its power.
        let relays = relays.iter().copied().filter(|node| !plan.lacks_courier(node.index));
        let relays = relays.filter(|node| hosts[node.host].stands_in == 0);
        let (mut safe, doomed): (Vec<_>, Vec<_>) = relays.partition(is_safe);
        let mut seen = BTreeSet::new();
        let firsts = doomed.iter().chain(&safe).filter(|node| seen.insert(node.host));
        let others = safe.iter().rev().take(GATEWAY_NODES - 1);
        let mut gateway_nodes = Vec::new();
        for node in firsts.chain(others) {
            if gateway_nodes.len() < GATEWAY_NODES && !gateway_nodes.contains(node) {
                gateway_nodes.push(*node);
            }
        }
        // Members take no other wallet's calls. Without relays to spare, the gateway has a lone node.
        match safe.len() >= 2 * GATEWAY_NODES {
            true => safe.retain(|node| !gateway_nodes.contains(node)),
            false => gateway_nodes.truncate(1),
        }
        // An odd step goes round the regions.
        listed.extend(safe.iter().step_by((safe.len() / LISTED_RELAYS) | 1));
        listed.extend(wallets);

        let problem = if wallets.len() != LATECOMERS {
            "a plan with attackers needs four wallets' nodes: give some hosts `wallets=N`"
        } else if !(wallets.iter().chain(&members[..1])).all(is_safe) {
            "neither the first builder nor the wallets' nodes may lose power"
        } else if members[..builders].iter().filter(|node| is_safe(node)).count() < 4
            || safe.len() < GATEWAY_NODES
        {
            "a plan with attackers needs four builders, and three relays with couriers, that keep their power"
        } else {
            let cast = Cast {
                block_vbytes: plan.block_vbytes(),
                relay_pool_vbytes: plan.pool_vbytes(false)?,
                builder_pool_vbytes: plan.pool_vbytes(true)?,
                ..Cast::new(listed.len(), builders)
            };
            return Ok(Some(Self { listed, cast, gateway_nodes, attackers }));
        };
        Err(NetworkError::Options(problem.to_owned()))
    }

    /// The nodes whose costs are no ordinary node's, even in a calm: what each is, and its number.
    pub fn victims(&self) -> Vec<(&'static str, usize)> {
        let Cast { flooded_builders, jammed_builders, flooded_wallets, gossiper, lone, .. } =
            self.cast.clone();
        (flooded_builders.map(|place| ("flooded builder", place)))
            .chain(jammed_builders.map(|place| ("jammed builder", place)))
            .chain(flooded_wallets.map(|place| ("flooded wallet", place)))
            .chain([("wallet without a courier", gossiper), ("wallet with one link", lone)])
            .map(|(role, place)| (role, self.listed[place].index))
            .collect()
    }

    /// Gives the nodes of the plan the settings of their parts.
    pub(super) fn cast_into(mut self, plan: &mut Plan) {
        self.cast.signature_extra_hashes = cast::hashes_per_signature();
        for (place, setting) in self.cast.exceptions() {
            plan.make_exception(self.listed[place].index, setting);
        }
        if self.gateway_nodes.len() > 1 {
            plan.make_group(&self.gateway_nodes);
        }
        let (node, bootstrap) = (self.lone().index, self.listed[self.cast.next_hop].index);
        plan.set_lone(Lone { node, bootstrap, is_hidden: cast::has_hiding_place() });
    }

    /// The places of the relays at which the herd comes, from the largest operator's down.
    pub(super) fn operators(&self) -> [usize; 4] {
        let relays = &self.cast.relays;
        [0, 1, 2, 3].map(|nth| relays.start + nth * relays.len() / 4)
    }

    /// The node that takes most of the herd.
    pub fn largest_operator(&self) -> Member {
        self.listed[self.operators()[0]]
    }

    pub(super) fn lone(&self) -> Member {
        self.listed[self.cast.lone]
    }

    pub(super) fn director(&self) -> usize {
        self.attackers[0]
    }

    /// What a host does of each attack. The lone node's own host attacks its route, since no other
    /// can dial it.
    pub(super) fn attacks_of(&self, host: usize) -> Vec<(Kind, Vec<usize>)> {
        let helpers = &self.attackers[usize::from(self.attackers.len() > 1)..];
        let flooded: Vec<_> = self.cast.targets(Kind::Bytes);
        let helper = |nth: usize| helpers[nth % helpers.len()];
        let own_part = |kind: Kind| {
            let mut targets = self.cast.targets(kind);
            let is_own = match kind {
                _ if kind.aim() == Aim::Route => false,
                // These need word of the rescues, or make blocks.
                _ if is_split(kind) || matches!(kind, Kind::FlightJam | Kind::DoorQuotes) => {
                    host == self.director()
                }
                _ if kind.aim() == Aim::Relays => host == helper(flooded.len()),
                _ => {
                    let flooder =
                        |node: &usize| flooded.iter().position(|other| other == node).map(helper);
                    targets.retain(|node| flooder(node) == Some(host));
                    !targets.is_empty()
                }
            };
            is_own.then_some((kind, targets))
        };
        ATTACKS.into_iter().filter_map(own_part).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroUsize;

    use ferro_launcher::{Layout, Options};

    use super::*;

    #[test]
    fn every_attack_of_the_benchmark_is_made_once_at_each_of_its_targets() {
        let mut parts = vec!["builders=33", "builders=4 loses-power", "wallets=4", "loses-power"];
        parts.extend([["builders=1"; 3].as_slice(), &["attacks"; 4], &[""; 20]].concat());
        let line = |(nth, part)| format!("192.0.2.{nth} {part}\n");
        let hosts: String = parts.into_iter().enumerate().map(line).collect();
        let no_courier_every = NonZeroUsize::new(5);
        let layout =
            Layout { builder_weight: 3, first_port: 9_000, remote_rpc: true, no_courier_every };
        let options = Options { nodes: 1_200, builders: 40, ..Options::default() };
        let plan = Plan::new(&hosts, &options, &layout).unwrap();
        let parts = Parts::of(&plan).unwrap().unwrap();

        let hosts_of = |nodes: &[Member]| nodes.iter().map(|node| node.host).collect::<Vec<_>>();
        assert_eq!(hosts_of(&parts.listed[parts.cast.flooded_builders.clone()]), [4, 5, 6]);
        assert_eq!(parts.listed[parts.cast.reorganizer()].index, 0);
        assert_eq!(hosts_of(&parts.gateway_nodes), [3, 11, 12]);
        assert!(!hosts_of(&parts.listed[parts.cast.relays.clone()]).contains(&3));

        let made: Vec<_> =
            (0..plan.hosts().len()).flat_map(|host| parts.attacks_of(host)).collect();
        for kind in ATTACKS.into_iter().filter(|kind| kind.aim() != Aim::Route) {
            let shares: Vec<_> = made.iter().filter(|(other, _)| *other == kind).collect();
            let mut struck: Vec<_> = shares.iter().flat_map(|(_, nodes)| nodes.clone()).collect();
            let mut wanted = parts.cast.targets(kind);
            struck.sort_unstable();
            wanted.sort_unstable();
            assert!(!shares.is_empty() && struck == wanted, "{kind:?}");
        }
    }
}
