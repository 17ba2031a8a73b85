//! Free loopback ports that stay ours.
//!
//! A node must find its ports free when it starts, and again when it is restarted. Asking the
//! kernel for a port and letting go of it gives neither: another launcher, or any outgoing
//! connection, may take it. So ports are drawn from outside the range that outgoing connections
//! use, and a launcher claims a pair of TCP ports by holding the *UDP* port of the same number. The
//! claim ends with the process, and leaves no file behind.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use tokio::net::TcpSocket;

use super::Placement;

/// Unless told otherwise, Linux hands out ports from 32,768 and other systems from 49,152.
const PORTS: Range<u16> = 10_240..32_768;

/// A claim on two ports, which lasts until it is dropped.
#[derive(Debug)]
pub(super) struct Claim {
    pub(super) placement: Placement,
    _token: UdpSocket,
}

/// Claims ports for `nodes` nodes.
pub(super) fn claim(nodes: usize) -> io::Result<Vec<Claim>> {
    let outgoing = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
    let pairs = usable_pairs(&outgoing.unwrap_or_default());
    // Starting anywhere makes it unlikely that a port of a network that just ended is reused.
    let start = getrandom::u32().unwrap_or_default() as usize % pairs.len();
    let candidates = pairs.iter().copied().cycle().skip(start).take(pairs.len());
    let claims: Vec<Claim> =
        candidates.filter_map(|port| try_claim(port).ok()).take(nodes).collect();
    if claims.len() < nodes {
        let found = claims.len();
        return Err(io::Error::other(format!(
            "found ports for only {found} nodes: see `ulimit -n`"
        )));
    }
    Ok(claims)
}

/// Claims one address until this process ends.
pub fn claim_address() -> io::Result<SocketAddr> {
    Ok(claim(1)?.leak()[0].placement.listen)
}

/// The first port of each pair that lies outside the `outgoing` range, as the kernel prints it. If
/// that leaves none, any pair has to do.
fn usable_pairs(outgoing: &str) -> Vec<u16> {
    let bounds: Vec<u16> =
        outgoing.split_whitespace().filter_map(|port| port.parse().ok()).collect();
    let is_clear = |port: &u16| matches!(bounds[..], [low, high] if port + 1 < low || *port > high);
    let clear: Vec<u16> = PORTS.step_by(2).filter(is_clear).collect();
    if clear.is_empty() { PORTS.step_by(2).collect() } else { clear }
}

fn try_claim(port: u16) -> io::Result<Claim> {
    let [listen, rpc] = [port, port + 1].map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    let token = UdpSocket::bind(listen)?;
    drop((probe(listen)?, probe(rpc)?));
    Ok(Claim { placement: Placement { listen, rpc }, _token: token })
}

/// Fails if the port is taken. It must not listen: a program that another thread is starting holds
/// a copy of the socket for a moment, and would get the first connection that is meant for the node.
fn probe(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_probe_that_lingers_takes_no_connection_and_leaves_the_port_free() {
        let address = claim_address().unwrap();
        let _lingering = probe(address).unwrap();
        assert!(TcpStream::connect(address).is_err());
        let _node = TcpListener::bind(address).unwrap();
        assert!(probe(address).is_err());
    }

    #[test]
    fn ports_keep_clear_of_a_lowered_outgoing_range() {
        assert_eq!(usable_pairs("16384\t32767\n").last(), Some(&16_382));
        assert_eq!(usable_pairs("1024 65535"), usable_pairs(""));
    }

    #[test]
    fn claimed_ports_are_free_for_the_node_and_taken_for_other_launchers() {
        for claim in claim(3).unwrap() {
            assert!(try_claim(claim.placement.listen.port()).is_err());
            TcpListener::bind(claim.placement.listen).unwrap();
        }
    }
}
