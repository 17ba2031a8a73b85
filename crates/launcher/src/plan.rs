//! A network that is spread over hosts, described by one small file.
//!
//! Every key and password is derived from the plan's secret, so each host writes the files of its
//! own share and nothing but the plan has to be copied. Nodes are numbered over the whole network:
//! all the builders, host by host, then the ordinary relays, and last the wallets' nodes that a
//! hostile run singles out.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Duration;

use bitcoin::hex::{DisplayHex, FromHex};
use ferro_chain::hashing::sha256;
use ferro_daemon::config::{Builder, NetworkFile, NodeFile, Override, Secret, read_text};
use ferro_transport::Region;
use ferro_wire::Contact;
use serde::{Deserialize, Serialize};

use super::directory::{node_name, write_private};
use super::hosts::{Host, resolve, share_out};
use super::options::group_setting;
use super::{Directory, NetworkError, NodeEntry, Options, Placement, at};

/// One node on each of this many hosts introduces the others, so that no single one is stormed.
const BOOTSTRAP_HOSTS: usize = 32;

/// Everything that the hosts of one network must agree on. Whoever has it has all the keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    secret: String,
    first_port: u16,
    remote_rpc: bool,
    no_courier_every: Option<NonZeroUsize>,
    /// The network file, less the builders and the bootstrap nodes.
    network: NetworkFile,
    builder_settings: toml::Table,
    relay_settings: toml::Table,
    lone: Option<Lone>,
    hosts: Vec<Host>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    exceptions: Vec<Exception>,
}

/// A node that starts from one other, and not from the network's bootstrap nodes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lone {
    /// Its number.
    pub node: usize,
    /// That of the other.
    pub bootstrap: usize,
    /// Whether it listens at `::1`, so that only its own host can dial it.
    pub is_hidden: bool,
}

/// A setting in which one node differs from the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Exception {
    node: usize,
    key: String,
    value: toml::Value,
}

/// How nodes are laid out on their hosts.
#[derive(Clone, Debug, clap::Args)]
pub struct Layout {
    /// How many relays a builder counts as, when the nodes are shared out evenly
    #[arg(long, value_name = "N", default_value_t = 3)]
    pub builder_weight: usize,
    /// A host uses this UDP port to compare clocks, and two TCP ports for each node from here up
    #[arg(long, value_name = "PORT", default_value_t = 9_000)]
    pub first_port: u16,
    /// Take JSON-RPC from other machines too. It is not encrypted
    // It lets another machine load and judge the network, which is no gain to measure. It is off because
    // passwords would travel in the clear. Turn it on for tests on a private network. See
    // `journal/judging-from-outside.md`.
    #[arg(long)]
    pub remote_rpc: bool,
    /// Turn the courier off at every K-th node, so that one run also times rescues by gossip alone.
    /// An odd K spreads those nodes over all the regions
    // It saves a second run, and no other gain was measured. It is off because those nodes lose the
    // courier's protection. Set it only to measure, as in `journal/runs/scale.md`.
    #[arg(long, value_name = "K")]
    pub no_courier_every: Option<NonZeroUsize>,
}

/// One node of a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    /// Its number in the whole network.
    pub index: usize,
    /// The number of its host.
    pub host: usize,
    /// Whether it makes blocks.
    pub builder: bool,
    /// Where it listens.
    pub placement: Placement,
}

impl Plan {
    /// Shares out the nodes of `options` over `hosts`, under a fresh secret. `hosts` has one name
    /// or address to a line, followed by any part that the host plays, and `#` begins a comment.
    pub fn new(hosts: &str, options: &Options, layout: &Layout) -> Result<Self, NetworkError> {
        options.check()?;
        let mut plan = Self {
            secret: Secret::random().0.to_lower_hex_string(),
            first_port: layout.first_port,
            remote_rpc: layout.remote_rpc,
            no_courier_every: layout.no_courier_every,
            network: options.network_file(),
            builder_settings: options.node_settings(true)?,
            relay_settings: options.node_settings(false)?,
            lone: None,
            hosts: share_out(hosts, options, layout.builder_weight)?,
            exceptions: Vec::new(),
        };
        plan.check()?;
        let group = plan.members().split_off(plan.nodes() - options.group.unwrap_or(0));
        plan.make_group(&group);
        Ok(plan)
    }

    /// Reads a plan, which may have been edited.
    pub fn load(path: &Path) -> Result<Self, NetworkError> {
        let text = read_text(path).map_err(at(path))?;
        let plan: Self = toml::from_str(&text).map_err(io::Error::other).map_err(at(path))?;
        plan.check().map(|()| plan)
    }

    /// Writes it to a file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), NetworkError> {
        let text = toml::to_string(self).map_err(io::Error::other)?;
        write_private(path, &format!("# Keep this secret. See lab/load/README.md.\n{text}"))
    }

    /// The hosts, in the order of their numbers.
    pub fn hosts(&self) -> &[Host] {
        &self.hosts
    }

    /// How many nodes there are, builders included.
    pub fn nodes(&self) -> usize {
        self.hosts.iter().map(Host::nodes).sum()
    }

    /// How many of them, from the last back, are wallets' nodes that a hostile run singles out.
    pub fn wallets(&self) -> usize {
        self.hosts.iter().map(|host| host.wallets).sum()
    }

    /// How many of them are builders.
    pub fn builders(&self) -> usize {
        self.hosts.iter().map(|host| host.builders).sum()
    }

    /// The number of the host that has this name or address.
    pub fn find_host(&self, name: &str) -> Result<usize, NetworkError> {
        let address = resolve(name)?;
        let found = self.hosts.iter().position(|host| host.address == address);
        found.ok_or_else(|| NetworkError::Options(format!("the plan has no host at {address}")))
    }

    /// The nodes of one host, builders first.
    pub fn share(&self, host: usize) -> Vec<Member> {
        let own = &self.hosts[host];
        let numbers = |first: usize, count: fn(&Host) -> usize| {
            (first + self.hosts[..host].iter().map(count).sum::<usize>()..).take(count(own))
        };
        let indices = numbers(0, |host| host.builders)
            .chain(numbers(self.builders(), |host| host.relays))
            .chain(numbers(self.nodes() - self.wallets(), |host| host.wallets));
        // Hosts that are loopback addresses of one machine must not share a port.
        let is_open = self.remote_rpc || own.address.is_loopback();
        let rpc_address = if is_open { own.address } else { Ipv4Addr::LOCALHOST.into() };
        let member = |(slot, index): (usize, usize)| {
            let port = self.first_port + 2 * slot as u16;
            let is_hidden = self.lone.is_some_and(|lone| lone.node == index && lone.is_hidden);
            let address = if is_hidden { Ipv6Addr::LOCALHOST.into() } else { own.address };
            let (listen, rpc) = ((address, port).into(), (rpc_address, port + 1).into());
            let (builder, placement) = (slot < own.builders, Placement { listen, rpc });
            Member { index, host, builder, placement }
        };
        indices.enumerate().map(member).collect()
    }

    /// Every node, in the order of their numbers.
    pub fn members(&self) -> Vec<Member> {
        let mut nodes: Vec<_> = (0..self.hosts.len()).flat_map(|host| self.share(host)).collect();
        nodes.sort_by_key(|node| node.index);
        nodes
    }

    /// Gives one node a setting of its own.
    pub fn make_exception(&mut self, node: usize, Override { key, value }: Override) {
        self.exceptions.push(Exception { node, key, value });
    }

    /// Gives three or five nodes the list that makes them a group.
    pub fn make_group(&mut self, group: &[Member]) {
        let contacts = Vec::from_iter(group.iter().map(|member| self.contact(member)));
        group.iter().for_each(|member| self.make_exception(member.index, group_setting(&contacts)));
    }

    /// Whether a node is in a group, so that wallets cannot count on it to take their calls.
    pub fn is_in_group(&self, node: usize) -> bool {
        let key = group_setting(&[]).key;
        self.exceptions.iter().any(|exception| exception.node == node && exception.key == key)
    }

    /// Sets one node apart.
    pub fn set_lone(&mut self, lone: Lone) {
        self.lone = Some(lone);
    }

    /// The size of the largest block.
    pub fn block_vbytes(&self) -> u64 {
        self.network.block_vbytes
    }

    /// The time between blocks, unless they are made only on request.
    pub fn block_interval(&self) -> Option<Duration> {
        Some(Duration::from_secs(self.network.block_interval_s.into()))
            .filter(|interval| !interval.is_zero())
    }

    /// The cap of a builder's pool, or of a relay's.
    pub fn pool_vbytes(&self, is_builder: bool) -> Result<u64, NetworkError> {
        let settings = if is_builder { &self.builder_settings } else { &self.relay_settings };
        match settings.clone().try_into::<NodeFile>() {
            Ok(node) => Ok(node.pool.max_vbytes),
            Err(error) => Err(NetworkError::Options(format!("a setting is wrong: {error}"))),
        }
    }

    /// Whether this node is one of those that the layout leaves to gossip alone.
    pub fn lacks_courier(&self, node: usize) -> bool {
        let is_singled_out = node + self.wallets() >= self.nodes();
        !is_singled_out && self.no_courier_every.is_some_and(|every| node % every == 0)
    }

    /// For a node in each region, the delay that the network adds on the way to each builder.
    pub fn delays_to_builders(&self) -> [Vec<Duration>; Region::ALL.len()] {
        let builders = Vec::from_iter((0..self.builders()).map(|node| self.key(node).id()));
        std::array::from_fn(|region| {
            let from = self.key(self.nodes() + region).id();
            builders.iter().map(|to| self.network.latency.one_way(from, *to)).collect()
        })
    }

    /// Where a host tells the time.
    pub fn clock_address(&self, host: usize) -> SocketAddr {
        (self.hosts[host].address, self.first_port).into()
    }

    /// Where a builder's host polls it for others. These ports follow those of the host's nodes.
    pub fn post_address(&self, builder: &Member) -> SocketAddr {
        let host = &self.hosts[builder.host];
        let slot = (builder.placement.listen.port() - self.first_port) / 2;
        (host.address, self.first_port + 2 * host.nodes() as u16 + slot).into()
    }

    /// The network file, with every builder.
    pub fn network_file(&self) -> NetworkFile {
        let mut network = self.network.clone();
        let every = self.hosts.len().div_ceil(BOOTSTRAP_HOSTS);
        for (number, host) in self.hosts.iter().enumerate() {
            let share = self.share(number);
            let (builders, relays) = share[..host.builders + host.relays].split_at(host.builders);
            let contact = |node: &Member| self.contact(node);
            let builder = |Contact { id, address }| Builder { id, address: Some(address.into()) };
            network.builders.extend(builders.iter().map(contact).map(builder));
            if number.is_multiple_of(every) {
                network
                    .bootstrap
                    .extend(relays.first().or(builders.first()).map(|node| contact(node).into()));
            }
        }
        network
    }

    /// Writes the network file and the files of `nodes`, and returns their names. Data is kept.
    pub fn write(&self, to: &Directory, nodes: &[Member]) -> Result<Vec<String>, NetworkError> {
        let mut names = Vec::new();
        for node in nodes {
            let name = node_name(node.index, node.builder);
            let settings = if node.builder { &self.builder_settings } else { &self.relay_settings };
            let mut settings = settings.clone();
            if !node.builder && self.hosts[node.host].nodes() > 1 {
                settings.entry("gossip_verifiers").or_insert(1.into());
            }
            if self.lacks_courier(node.index) {
                Override::new("courier.enabled", false).apply(&mut settings)?;
            }
            for it in self.exceptions.iter().filter(|exception| exception.node == node.index) {
                Override::new(&it.key, it.value.clone()).apply(&mut settings)?;
            }
            let lone = self.lone.filter(|lone| lone.node == node.index);
            if let Some(other) = lone.and_then(|lone| self.members().get(lone.bootstrap).copied()) {
                let bootstrap = vec![self.contact(&other).to_string()];
                Override::new("peers.bootstrap", bootstrap).apply(&mut settings)?;
            }
            let password = self.derive("password", node.index, 0);
            to.write_node_file(&name, node.placement, &password, &settings)?;
            let key = self.key(node.index).0.to_lower_hex_string();
            write_private(&to.key_path(&name), &(key + "\n"))?;
            names.push(name);
        }
        to.write_network_file(&self.network_file())?;
        Ok(names)
    }

    /// Makes `to` look like the directory of a network of `nodes`, for tools on another machine.
    pub fn write_overview(
        &self,
        to: &Directory,
        nodes: &[Member],
        program: &Path,
    ) -> Result<Vec<NodeEntry>, NetworkError> {
        let _lock = to.lock()?;
        let names = self.write(to, nodes)?;
        let entries = names.iter().map(|name| to.entry(name, program));
        let entries = entries.collect::<Result<Vec<_>, _>>()?;
        to.write_listing(&entries).map(|()| entries)
    }

    fn contact(&self, node: &Member) -> Contact {
        Contact { id: self.key(node.index).id(), address: node.placement.listen }
    }

    /// A node's key, which puts the nodes into the eight regions in turn.
    fn key(&self, index: usize) -> Secret {
        let region = Region::ALL[index % Region::ALL.len()];
        let mut draws = (0..).map(|draw| self.derive("key", index, draw));
        draws.find(|key| Region::of(key.id()) == region).expect("the draws never end")
    }

    fn derive(&self, purpose: &str, index: usize, draw: u64) -> Secret {
        let numbers = [index as u64, draw].map(u64::to_le_bytes);
        Secret(sha256(&[self.secret.as_bytes(), purpose.as_bytes(), numbers.as_flattened()]))
    }

    fn check(&self) -> Result<(), NetworkError> {
        let mut addresses: Vec<_> = self.hosts.iter().map(|host| host.address).collect();
        addresses.sort_unstable();
        let free_ports = usize::from(u16::MAX - self.first_port);
        let problem = if <[u8; 32]>::from_hex(&self.secret).is_err() {
            "the secret must be 64 hexadecimal digits"
        } else if addresses.windows(2).any(|pair| pair[0] == pair[1]) {
            "a host is listed twice"
        } else if self.hosts.iter().any(|host| 2 * host.nodes() + host.builders > free_ports) {
            "a host has more nodes than ports"
        } else if self.hosts.iter().any(|host| host.attacks && host.nodes() > 0) {
            "a host that attacks runs no node"
        } else if self.hosts.iter().any(|host| host.attacks) && !self.remote_rpc {
            "the attackers need --remote-rpc"
        } else if self.hosts.iter().any(|host| !host.attacks && host.nodes() == 0) {
            "there are more hosts than nodes"
        } else if self.hosts.iter().any(|host| host.stands_in > 0 && host.relays == 0) {
            "a host that stands in needs relays"
        } else if self.hosts.iter().find(|host| host.builders > 0).is_some_and(|host| host.cut_off)
        {
            "the first builder keeps the time, so it may not be cut off"
        } else if self.builders() == 0 {
            "there must be a host, with a builder"
        } else {
            // Reading one setting checks them all, before the plan is copied anywhere.
            return self.pool_vbytes(true).and(self.pool_vbytes(false)).map(drop);
        };
        Err(NetworkError::Options(problem.to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(hosts: &str, nodes: usize, builders: usize) -> Result<Plan, NetworkError> {
        let no_courier_every = NonZeroUsize::new(5);
        let layout =
            Layout { builder_weight: 3, first_port: 9_000, remote_rpc: false, no_courier_every };
        Plan::new(hosts, &Options { nodes, builders, ..Options::default() }, &layout)
    }

    #[test]
    fn builders_get_more_room_and_the_first_numbers() {
        let plan = plan("# ours\n192.0.2.1\n\n192.0.2.2 # slow\n192.0.2.3", 8, 2).unwrap();
        let numbers = |host| plan.share(host).iter().map(|node| node.index).collect::<Vec<_>>();
        assert_eq!([0, 1, 2].map(numbers), [vec![0, 2], vec![1, 3], vec![4, 5, 6, 7]]);
        assert!(plan.share(0).iter().all(|node| node.placement.rpc.ip().is_loopback()));
    }

    #[test]
    fn a_host_with_a_part_runs_nothing_else() {
        let hosts = "192.0.2.1 wallets=2\n192.0.2.2 builders=2 loses-power\n192.0.2.3";
        let plan = plan(hosts, 7, 3).unwrap();
        let numbers = |host| plan.share(host).iter().map(|node| node.index).collect::<Vec<_>>();
        assert_eq!([0, 1, 2].map(numbers), [vec![5, 6], vec![0, 1], vec![2, 3, 4]]);
        assert!(plan.hosts()[1].loses_power && !plan.lacks_courier(5));
    }

    #[test]
    fn hosts_derive_the_same_network_from_a_copy_of_the_plan() {
        let dir = tempfile::tempdir().unwrap();
        let original = plan("192.0.2.1\n192.0.2.2", 6, 2).unwrap();
        original.save(&dir.path().join("plan.toml")).unwrap();
        let copy = Plan::load(&dir.path().join("plan.toml")).unwrap();
        let second = Directory::new(dir.path()).unwrap();
        let names = copy.write(&second, &copy.share(1)).unwrap();
        assert_eq!(names, ["builder-1", "relay-4", "relay-5"]);
        let builder = second.config("builder-1").unwrap();
        assert_eq!(builder.id(), original.network_file().builders[1].id);
        let has_courier = |name| second.config(name).unwrap().node.courier.enabled;
        assert_eq!(["relay-4", "relay-5"].map(has_courier), [true, false]);
        let verifiers = |name| second.config(name).unwrap().node.gossip_verifiers;
        assert_eq!(["builder-1", "relay-4"].map(verifiers), [0, 1]);
    }

    #[test]
    fn impossible_plans_are_refused() {
        for (hosts, nodes) in [
            ("", 2),
            ("192.0.2.1\n192.0.2.1", 2),
            ("192.0.2.1\n192.0.2.2", 1),
            ("192.0.2.1 builders=2", 2),
            ("192.0.2.1 builders=1", 2),
            ("192.0.2.1 builder", 2),
            ("192.0.2.1 cut-off", 2),
            ("192.0.2.1 builders=1 stands-in=9\n192.0.2.2", 2),
            ("192.0.2.1\n192.0.2.2 attacks", 2),
        ] {
            assert!(matches!(plan(hosts, nodes, 1), Err(NetworkError::Options(_))), "{hosts}");
        }
    }
}
