//! What a transport is told.

use std::net::IpAddr;
use std::time::Duration;

use ferro_wire::NodeId;

use crate::Latency;

/// The limits of a [`Transport`](crate::Transport).
#[derive(Clone, Debug)]
pub struct Config {
    /// Delay added to the links that this end dials.
    pub latency: Latency,
    /// The address to dial from, on a host that has several.
    pub source: Option<IpAddr>,
    /// Whether transactions are sent in their compact form. Both forms are read.
    ///
    /// It gains a tenth of a relay's traffic: 1.10 bytes for each byte accepted, from 1.22, in one run
    /// (`journal/compact-transactions.md`). It is off only in this default, which tools and tests use. A
    /// node always turns it on, and so should anything else that carries many transactions.
    pub compact: bool,
    /// How long a dial may take to connect, and a caller to say something. Stops sockets that say nothing. The rest of a
    /// handshake gets up to twice as long, since giving it up on a slow path would only bring another.
    pub handshake_timeout: Duration,
    /// The identities of the builders, whose links never wait behind strangers.
    pub builders: Vec<NodeId>,
    /// Inbound handshakes that wait for our answer. Twice as many may wait for the caller's.
    pub max_handshakes: usize,
    /// Bytes buffered for one link. A peer that asks and does not read loses its link.
    pub max_link_bytes: usize,
    /// Memory allocated to the buffers of all links. Stops thousands of slow readers, half-sent
    /// records and half-sent messages.
    pub max_total_bytes: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            latency: Latency::None,
            source: None,
            compact: false,
            handshake_timeout: Duration::from_secs(5),
            builders: Vec::new(),
            max_handshakes: 1024,
            max_link_bytes: 32 << 20,
            max_total_bytes: 128 << 20,
        }
    }
}
