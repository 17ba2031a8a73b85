//! Everything that can be chosen about a node.

use ferro_relay::peers::{self, Membership};

/// A node's settings: one section for each part.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Who this node is, and in which network.
    pub membership: Membership,
    /// How many links it opens and takes.
    pub peers: peers::Settings,
}
