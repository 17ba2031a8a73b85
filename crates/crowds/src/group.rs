//! Addresses that one party is likely to hold together.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

/// A block of addresses: a /16 of public IPv4, a /32 of public IPv6, or a single private or
/// loopback host. Identities cost nothing and groups cost money, so fairness is between groups.
/// No rule refuses anything for its group alone, because a whole network may sit in one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Group(u64);

impl Group {
    /// The group that `address` is in.
    pub fn of(address: SocketAddr) -> Self {
        let ip = address.ip().to_canonical();
        let (kind, bits) = match (ip, Scope::of(ip)) {
            (IpAddr::V4(ip), Scope::Public) => (0, ip.to_bits() >> 16),
            (IpAddr::V6(ip), Scope::Public) => (1, (ip.to_bits() >> 96) as u32),
            (IpAddr::V4(ip), _) => (2, ip.to_bits()),
            (IpAddr::V6(ip), _) => (3, ip.to_bits() as u32),
        };
        Self(kind << 32 | u64::from(bits))
    }

    /// The group that occurs most often, and of equals the one that occurs last.
    pub fn most_crowded(groups: impl Iterator<Item = Self>) -> Option<Self> {
        let mut crowds = BTreeMap::<Self, (usize, usize)>::new();
        for (position, group) in groups.enumerate() {
            let (count, last) = crowds.entry(group).or_default();
            (*count, *last) = (*count + 1, position);
        }
        crowds.into_iter().max_by_key(|(_, crowd)| *crowd).map(|(group, _)| group)
    }
}

/// Whether `address`, heard from `teller`, is worth dialling. A stranger on the internet must not
/// be able to point us at our own machine or our private network.
pub fn is_plausible(address: SocketAddr, teller: SocketAddr) -> bool {
    let ip = address.ip().to_canonical();
    address.port() != 0
        && !ip.is_unspecified()
        && !ip.is_multicast()
        && Scope::of(ip) >= Scope::of(teller.ip().to_canonical())
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Loopback,
    Private,
    Public,
}

impl Scope {
    fn of(ip: IpAddr) -> Self {
        match ip {
            _ if ip.is_loopback() => Self::Loopback,
            IpAddr::V4(ip) if ip.is_private() || ip.is_link_local() => Self::Private,
            IpAddr::V6(ip) if ip.is_unique_local() || ip.is_unicast_link_local() => Self::Private,
            _ => Self::Public,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(text: &str) -> SocketAddr {
        text.parse().unwrap()
    }

    #[test]
    fn public_addresses_group_by_prefix_and_private_ones_by_host() {
        let same = |a, b| Group::of(at(a)) == Group::of(at(b));
        assert!(same("8.8.1.1:1", "8.8.200.7:2") && !same("8.8.1.1:1", "8.9.1.1:1"));
        assert!(same("8.8.1.1:1", "[::ffff:8.8.2.2]:1"));
        assert!(same("[2a00:1::1]:1", "[2a00:1:ffff::2]:1"));
        assert!(same("10.0.0.1:1", "10.0.0.1:2") && !same("10.0.0.1:1", "10.0.0.2:1"));
    }

    #[test]
    fn strangers_cannot_point_inward() {
        assert!(is_plausible(at("127.0.0.1:1"), at("127.0.0.1:2")));
        assert!(is_plausible(at("8.8.8.8:1"), at("10.0.0.1:2")));
        for inward in ["127.0.0.1:1", "[::ffff:127.0.0.1]:1", "10.0.0.1:1", "0.0.0.0:1"] {
            assert!(!is_plausible(at(inward), at("8.8.8.8:1")), "{inward}");
        }
    }
}
