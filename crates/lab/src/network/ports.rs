//! Free loopback ports that stay ours.
//!
//! A node must find its ports free when it starts, and again when it is restarted. Asking the
//! kernel for a port and letting go of it gives neither: another launcher, or any outgoing
//! connection, may take it. So ports are drawn from below the range that outgoing connections use,
//! and a launcher claims a pair of TCP ports by holding the *UDP* port of the same number. The
//! claim ends with the process, and leaves no file behind.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use super::Placement;

/// Linux hands out ports from 32,768 and other systems from 49,152.
const PORTS: Range<u16> = 10_240..32_768;

/// A claim on two ports, which lasts until it is dropped.
#[derive(Debug)]
pub(super) struct Claim {
    pub(super) placement: Placement,
    _token: UdpSocket,
}

/// Claims ports for `nodes` nodes.
pub(super) fn claim(nodes: usize) -> io::Result<Vec<Claim>> {
    let pairs = PORTS.step_by(2);
    // Starting anywhere makes it unlikely that a port of a network that just ended is reused.
    let start = getrandom::u32().unwrap_or_default() as usize % pairs.len();
    let candidates = pairs.clone().cycle().skip(start).take(pairs.len());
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

fn try_claim(port: u16) -> io::Result<Claim> {
    let [listen, rpc] = [port, port + 1].map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    let token = UdpSocket::bind(listen)?;
    drop((TcpListener::bind(listen)?, TcpListener::bind(rpc)?));
    Ok(Claim { placement: Placement { listen, rpc }, _token: token })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claimed_ports_are_free_for_the_node_and_taken_for_other_launchers() {
        for claim in claim(3).unwrap() {
            assert!(try_claim(claim.placement.listen.port()).is_err());
            TcpListener::bind(claim.placement.listen).unwrap();
        }
    }
}
