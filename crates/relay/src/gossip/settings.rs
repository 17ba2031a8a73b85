//! What an operator can set.

use serde::{Deserialize, Serialize};

/// Gossip's settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The time between announcements. Shorter is quicker, and costs more wake-ups.
    pub tick_ms: u64,
    /// Whether packages that the courier cannot deliver go through carriers, and this node is one itself.
    pub express: bool,
    /// Whether a relay follows one peer's batches, and any node feeds others. Off, it uses only offers.
    pub feed: bool,
    /// Whether a request moves on from a peer that does not answer. Off only to show the attack.
    pub move_on: bool,
    /// Whether each peer has its own limit on unanswered requests. Off, all share one, and offers
    /// are ignored while it is reached: only to show the attacks.
    pub limit_each_peer: bool,
    /// Whether a refusal is held only against the exact bytes. Off, it is held against the txids:
    /// only to show the attack.
    pub refuse_by_witness: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            tick_ms: 100,
            express: true,
            feed: true,
            move_on: true,
            limit_each_peer: true,
            refuse_by_witness: true,
        }
    }
}
