//! Takes a node's saved packages to the builders, keeps them there, and brings back receipts.
//!
//! [`Delivery`] only hands each event to its parts:
//!
//! | Part | What it does |
//! |---|---|
//! | `sender` | The node's own *parcels*, what the builders have said of them, and the one loop that sends, waits and tries the next way. |
//! | [`Courier`] | The direct way. It has a *route* to each builder that publishes an address, so a slow, dead or lying builder spoils only its own. |
//! | `carrier` | A relay passes its neighbours' parcels on, and the answers back. |
//! | [`Endpoint`] | A builder's end of both ways. It signs for what carriers bring, and passes that on to the other builders. |
//!
//! A builder watches what it has answered, and gives notice when its pool changes its mind. Every few seconds it
//! is asked about one or two parcels, and its answer says whether any notice has been missed. So one question keeps all
//! its receipts standing, and without that they expire. Among many builders, only a few answer for a payment that
//! nobody watches.

mod builders;
mod carrier;
mod contents;
mod context;
mod courier;
mod delivery;
mod endpoint;
mod neighbours;
mod parcel;
mod pieces;
mod refusals;
mod searches;
mod sender;
#[cfg(test)]
mod tests;
mod vouching;

pub use contents::{Contents, is_kept_for_fellows, is_left_to_fellows};
pub use context::Context;
pub use courier::{Courier, CourierStats};
pub use delivery::{Delivery, DeliveryStats};
pub use endpoint::{Endpoint, EndpointStats, heavier_twin};
pub use parcel::Majority;
pub use pieces::Pieces;
pub use sender::{BuilderRefusal, News, Receipts, SenderStats, Tally};

/// Choices about the courier.
#[derive(Clone, Debug, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Whether this node sends its packages by courier. A builder's endpoint is open either way.
    pub enabled: bool,
    /// Whether `sendrawtransaction` uses it too, which shows the builders where a payment came from.
    ///
    /// It saves a payment two links, and the wait for a carrier that drops it (`journal/carriers.md`).
    /// It is off for privacy. Turn it on at a node that serves only Lightning nodes which know no other
    /// call.
    pub every_transaction: bool,
    /// Whether a `sendrawtransaction` uses it for the builders that no carrier brings an answer from, within
    /// eight seconds. That shows those builders where it came from. It keeps three links open for good, and one
    /// to each builder that those three do not gossip with.
    pub when_gossip_fails: bool,
    /// Whether links to the builders are opened at the start, so that the first rescue does not wait
    /// for a handshake. A node with no wallet behind it can spare the builders that.
    pub warm_from_start: bool,
    /// How long links stay open with nothing to carry, after the start or a wallet's last call.
    pub warm_s: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            enabled: true,
            every_transaction: false,
            when_gossip_fails: true,
            warm_from_start: true,
            warm_s: 24 * 3600,
        }
    }
}
