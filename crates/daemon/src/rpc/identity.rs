//! Who answers the calls.

use std::fmt;
use std::net::SocketAddr;

use ferro_wire::NodeId;

/// Names a node's process. As text, it is the header [`NODE_HEADER`](ferro_rpc::NODE_HEADER).
#[derive(Clone, Copy)]
pub(crate) struct NodeIdentity {
    /// The same for all nodes that take the same blocks to be valid.
    pub network: u64,
    pub id: NodeId,
    /// Different at every start.
    pub run: u64,
    /// Where it takes peers.
    pub listen: SocketAddr,
    pub is_member: bool,
}

impl fmt::Display for NodeIdentity {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:016x} {} {:016x}", self.network, self.id, self.run)
    }
}
