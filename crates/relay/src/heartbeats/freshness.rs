//! The label on a node's answers that says how new they are.

use std::time::Duration;

/// A driver keeps the clients of a node that has ceased to be ready waiting for this long, before they are told
/// so. After a pause it is usually ready again within a round trip.
pub const HOLD: Duration = Duration::from_secs(3);

/// What a node has heard of the builders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Freshness {
    /// How many the network has.
    pub builders: usize,
    /// How many of them were ready, and heard, in the last 14 s. A builder counts itself.
    pub heard: usize,
    /// The age of the newest heartbeat of a ready builder other than this node, if there has been one since the start.
    pub age: Option<Duration>,
    /// Whether the node may have missed blocks: it hears no other builder, or has long been behind those that it hears.
    pub is_stale: bool,
}

impl Freshness {
    /// Whether it hears more than half of the builders. If not, it may be on the losing side of a partition.
    pub fn hears_most(&self) -> bool {
        2 * self.heard > self.builders
    }
}
