//! A network that is spread over hosts, described by one small file.
//!
//! Every key and password is derived from the plan's secret, so each host writes the files of its
//! own share and nothing but the plan has to be copied. Nodes are numbered over the whole network:
//! all the builders, host by host, and then all the relays.

use std::fs;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::path::Path;

use bitcoin::hex::{DisplayHex, FromHex};
use ferro_chain::hashing::sha256;
use ferro_daemon::config::{Builder, NetworkFile, NodeFile, Override, Secret};
use ferro_relay::Contact;
use ferro_transport::Region;
use serde::{Deserialize, Serialize};

use super::directory::{node_name, write_private};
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
    hosts: Vec<Host>,
}

/// One machine, and how many nodes it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Host {
    address: IpAddr,
    builders: usize,
    relays: usize,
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
    #[arg(long)]
    pub remote_rpc: bool,
    /// Turn the courier off at every K-th node, so that one run also times rescues by gossip alone.
    /// An odd K spreads those nodes over all the regions
    #[arg(long, value_name = "K")]
    pub no_courier_every: Option<NonZeroUsize>,
}

/// One node of a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    /// Its number in the whole network.
    pub index: usize,
    /// Whether it makes blocks.
    pub builder: bool,
    /// Where it listens.
    pub placement: Placement,
}

impl Plan {
    /// Shares out the nodes of `options` over `hosts`, under a fresh secret. `hosts` has one name
    /// or address to a line, and `#` begins a comment.
    pub fn new(hosts: &str, options: &Options, layout: &Layout) -> Result<Self, NetworkError> {
        options.check()?;
        let names =
            hosts.lines().filter_map(|line| line.split('#').next()?.split_whitespace().next());
        let addresses = names.map(resolve).collect::<Result<Vec<_>, _>>()?;
        let plan = Self {
            secret: Secret::random().0.to_lower_hex_string(),
            first_port: layout.first_port,
            remote_rpc: layout.remote_rpc,
            no_courier_every: layout.no_courier_every,
            network: options.network_file(),
            builder_settings: options.node_settings(true)?,
            relay_settings: options.node_settings(false)?,
            hosts: share_out(&addresses, options, layout.builder_weight),
        };
        plan.check().map(|()| plan)
    }

    /// Reads a plan, which may have been edited.
    pub fn load(path: &Path) -> Result<Self, NetworkError> {
        let text = fs::read_to_string(path).map_err(at(path))?;
        let plan: Self = toml::from_str(&text).map_err(io::Error::other).map_err(at(path))?;
        plan.check().map(|()| plan)
    }

    /// Writes it to a file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), NetworkError> {
        let text = toml::to_string(self).map_err(io::Error::other)?;
        write_private(path, &format!("# Keep this secret. See docs/deploy.md.\n{text}"))
    }

    /// How many hosts there are.
    pub fn hosts(&self) -> usize {
        self.hosts.len()
    }

    /// How many nodes there are, builders included.
    pub fn nodes(&self) -> usize {
        self.hosts.iter().map(|host| host.builders + host.relays).sum()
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
        let Host { address, builders, relays } = self.hosts[host];
        let earlier = &self.hosts[..host];
        let first_builder: usize = earlier.iter().map(|host| host.builders).sum();
        let first_relay = self.builders() + earlier.iter().map(|host| host.relays).sum::<usize>();
        // Hosts that are loopback addresses of one machine must not share a port.
        let is_open = self.remote_rpc || address.is_loopback();
        let rpc_address = if is_open { address } else { Ipv4Addr::LOCALHOST.into() };
        let indices = (first_builder..).take(builders).chain((first_relay..).take(relays));
        let member = |(slot, index): (usize, usize)| {
            let port = self.first_port + 2 * slot as u16;
            let (listen, rpc) = ((address, port).into(), (rpc_address, port + 1).into());
            Member { index, builder: slot < builders, placement: Placement { listen, rpc } }
        };
        indices.enumerate().map(member).collect()
    }

    /// The cap of the smallest pool.
    pub fn smallest_pool_vbytes(&self) -> Result<u64, NetworkError> {
        let cap = |settings: &toml::Table| match settings.clone().try_into::<NodeFile>() {
            Ok(node) => Ok(node.pool.max_vbytes),
            Err(error) => Err(NetworkError::Options(format!("a setting is wrong: {error}"))),
        };
        Ok(cap(&self.builder_settings)?.min(cap(&self.relay_settings)?))
    }

    /// Whether this node is one of those that the layout leaves to gossip alone.
    pub fn lacks_courier(&self, node: usize) -> bool {
        self.no_courier_every.is_some_and(|every| node % every == 0)
    }

    /// Where a host tells the time.
    pub fn clock_address(&self, host: usize) -> SocketAddr {
        (self.hosts[host].address, self.first_port).into()
    }

    /// The network file, with every builder.
    pub fn network_file(&self) -> NetworkFile {
        let mut network = self.network.clone();
        let every = self.hosts().div_ceil(BOOTSTRAP_HOSTS);
        for host in 0..self.hosts() {
            let share = self.share(host);
            let (builders, relays) = share.split_at(self.hosts[host].builders);
            let contact = |node: &Member| Contact {
                id: self.key(node.index).id(),
                address: node.placement.listen,
            };
            let builder = |Contact { id, address }| Builder { id, address: Some(address.into()) };
            network.builders.extend(builders.iter().map(contact).map(builder));
            if host.is_multiple_of(every) {
                network
                    .bootstrap
                    .extend(relays.first().or(builders.first()).map(|it| contact(it).into()));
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
            if self.lacks_courier(node.index) {
                Override::new("courier.enabled", false).apply(&mut settings)?;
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

    /// Makes `to` look like the directory of the whole network, for tools on another machine.
    pub fn write_overview(&self, to: &Directory, program: &Path) -> Result<(), NetworkError> {
        let _lock = to.lock()?;
        let mut nodes: Vec<_> = (0..self.hosts()).flat_map(|host| self.share(host)).collect();
        nodes.sort_by_key(|node| node.index);
        let names = self.write(to, &nodes)?;
        let entries = names.iter().map(|name| to.entry(name, program));
        to.write_listing(&entries.collect::<Result<Vec<NodeEntry>, _>>()?)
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
        let sizes = || self.hosts.iter().map(|host| host.builders.saturating_add(host.relays));
        let problem = if <[u8; 32]>::from_hex(&self.secret).is_err() {
            "the secret must be 64 hexadecimal digits"
        } else if addresses.windows(2).any(|pair| pair[0] == pair[1]) {
            "a host is listed twice"
        } else if sizes().any(|nodes| nodes > free_ports / 2) {
            "a host has more nodes than ports"
        } else if sizes().any(|nodes| nodes == 0) {
            "there are more hosts than nodes"
        } else if self.builders() == 0 {
            "there must be a host, with a builder"
        } else {
            // Reading one setting checks them all, before the plan is copied anywhere.
            return self.smallest_pool_vbytes().map(drop);
        };
        Err(NetworkError::Options(problem.to_owned()))
    }
}

fn resolve(name: &str) -> Result<IpAddr, NetworkError> {
    let found = (name, 0).to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    let unknown = || NetworkError::Options(format!("cannot find the host `{name}`"));
    found.map(|address| address.ip()).ok_or_else(unknown)
}

/// Gives each node, builders first, to the host that has the least to do so far.
fn share_out(addresses: &[IpAddr], options: &Options, builder_weight: usize) -> Vec<Host> {
    let empty = |&address| Host { address, builders: 0, relays: 0 };
    let mut hosts: Vec<Host> = addresses.iter().map(empty).collect();
    for index in 0..options.nodes {
        let work = |host: &&mut Host| host.builders * builder_weight.max(1) + host.relays;
        match hosts.iter_mut().min_by_key(work) {
            Some(host) if index < options.builders => host.builders += 1,
            Some(host) => host.relays += 1,
            None => break,
        }
    }
    hosts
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
    }

    #[test]
    fn impossible_plans_are_refused() {
        for (hosts, nodes) in [("", 2), ("192.0.2.1\n192.0.2.1", 2), ("192.0.2.1\n192.0.2.2", 1)] {
            assert!(matches!(plan(hosts, nodes, 1), Err(NetworkError::Options(_))), "{hosts}");
        }
    }
}
