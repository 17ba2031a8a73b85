//! The machines of a plan, and how the nodes are shared out over them.

use std::net::{IpAddr, ToSocketAddrs};
use std::ops::Not;

use serde::{Deserialize, Serialize};

use super::{NetworkError, Options};

/// One machine, and what it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    /// Where the others reach it.
    pub address: IpAddr,
    /// How many builders it runs.
    pub builders: usize,
    /// How many ordinary relays.
    pub relays: usize,
    /// How many of the wallets' nodes that a hostile run singles out.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub wallets: usize,
    /// Whether it runs the attackers of a hostile run, and no node.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub attacks: bool,
    /// Whether it is going to lose power, so that no wallet should depend on it alone.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub loses_power: bool,
    /// Whether its network is going to be narrowed for a time.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub narrowed: bool,
    /// Whether it is on the smaller side of a cut that is going to be made.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub cut_off: bool,
    /// For how many relays that the network lacks its own take the wallets' traffic. Such a host is not measured.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub stands_in: usize,
}

impl Host {
    /// How many nodes it runs in all.
    pub fn nodes(&self) -> usize {
        self.builders.saturating_add(self.relays).saturating_add(self.wallets)
    }

    /// Reads a name or an address, and the words after it.
    fn parse(line: &str) -> Result<Self, NetworkError> {
        let mut words = line.split_whitespace();
        let address = resolve(words.next().unwrap_or_default())?;
        let mut host = Self {
            address,
            builders: 0,
            relays: 0,
            wallets: 0,
            attacks: false,
            loses_power: false,
            narrowed: false,
            cut_off: false,
            stands_in: 0,
        };
        for word in words {
            match word.split_once('=').map_or((word, None), |(key, n)| (key, n.parse().ok())) {
                ("builders", Some(count)) => host.builders = count,
                ("relays", Some(count)) => host.relays = count,
                ("wallets", Some(count)) => host.wallets = count,
                ("attacks", None) => host.attacks = true,
                ("loses-power", None) => host.loses_power = true,
                ("narrowed", None) => host.narrowed = true,
                ("cut-off", None) => host.cut_off = true,
                ("stands-in", Some(count)) => host.stands_in = count,
                _ => {
                    return Err(NetworkError::Options(format!(
                        "`{word}` is none of builders=N, relays=N, wallets=N, stands-in=N, attacks, \
                         loses-power, narrowed and cut-off"
                    )));
                }
            }
        }
        Ok(host)
    }
}

/// Reads a list of hosts. Those that it gives a part run nothing else. Each node that is left,
/// builders first, goes to whichever of the others has the least to do so far.
pub(super) fn share_out(
    list: &str,
    options: &Options,
    builder_weight: usize,
) -> Result<Vec<Host>, NetworkError> {
    let lines = list.lines().filter_map(|line| line.split('#').next());
    let lines = lines.filter(|line| !line.trim().is_empty());
    let mut hosts = lines.map(Host::parse).collect::<Result<Vec<_>, _>>()?;
    let placed = |count: fn(&Host) -> usize| hosts.iter().map(count).fold(0, usize::saturating_add);
    let builders = options.builders.checked_sub(placed(|host| host.builders));
    let relays =
        (options.nodes - options.builders).checked_sub(placed(|host| host.nodes() - host.builders));
    let problem = |text: &str| NetworkError::Options(text.to_owned());
    let (builders, relays) = builders
        .zip(relays)
        .ok_or_else(|| problem("the hosts have more parts than there are nodes"))?;

    let mut free: Vec<_> =
        hosts.iter_mut().filter(|host| host.nodes() == 0 && !host.attacks).collect();
    for nth in 0..builders + relays {
        let work = |host: &&mut &mut Host| host.builders * builder_weight.max(1) + host.relays;
        match free.iter_mut().min_by_key(work) {
            Some(host) if nth < builders => host.builders += 1,
            Some(host) => host.relays += 1,
            None => return Err(problem("no host is left for the other nodes")),
        }
    }
    Ok(hosts)
}

pub(super) fn resolve(name: &str) -> Result<IpAddr, NetworkError> {
    let found = (name, 0).to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    let unknown = || NetworkError::Options(format!("cannot find the host `{name}`"));
    found.map(|address| address.ip()).ok_or_else(unknown)
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}
