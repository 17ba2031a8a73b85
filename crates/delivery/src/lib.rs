//! Takes a node's own packages straight to the builders, and brings back receipts.
//!
//! The [`Courier`] holds the node's *parcels*, and one *route* to each builder that publishes an
//! address. A new parcel leaves on every route at once. At the other end the builder's [`Endpoint`]
//! hands it to the [`intake`](ferro_relay::intake) and says what happened. That answer is the receipt: the link proves who
//! gave it, so it needs no signature.
//!
//! No answer is believed for long. Every few seconds a *round* has each builder *check* the parcels,
//! whatever it last said, and what it lacks is offered again. A receipt that is not renewed expires.
//! Events only make that quicker: the endpoint *watches* what it has answered and sends a notice when
//! the pool changes its mind, and a block or a new link brings a round forward.
//!
//! A payment becomes a parcel only when the [`DeliveryMonitor`] has no evidence that gossip has done.
//!
//! Routes share nothing but the parcels, so a slow, dead or lying builder spoils only its own.

mod answers;
mod arrival_feed;
mod backlog;
mod courier;
mod dialer;
mod endpoint;
mod monitor;
mod parcel;
mod prefixes;
mod repeats;
mod rounds;
mod route;
mod sources;
#[cfg(test)]
mod tests;
mod turns;
mod watches;

pub use arrival_feed::ArrivalFeed;
pub use courier::{BuilderRefusal, Courier, News, Receipts};
pub use endpoint::{Endpoint, EndpointContext, EndpointStats, heavier_twin};
pub use monitor::{DeliveryMonitor, Lost};
pub use parcel::Contents;
pub use route::CourierStats;
pub use sources::BuilderLink;

/// Choices about the courier.
#[derive(Clone, Debug, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Whether this node sends its packages by courier. A builder's endpoint is open either way.
    pub enabled: bool,
    /// Whether `sendrawtransaction` uses it too, which shows the builders where a payment came from.
    ///
    /// It gains a payment the courier at once, where `when_gossip_fails` waits eight seconds. That was not
    /// measured for payments. For packages among twelve honest nodes the courier saved 40 ms at the 99th
    /// percentile (`journal/courier.md`), and it matters most where gossip is cut (`journal/islands.md`).
    /// It is off for privacy. Turn it on at a node that serves only Lightning nodes which know no other
    /// call.
    pub every_transaction: bool,
    /// Whether a `sendrawtransaction` uses it once nothing has shown for eight seconds that the builders
    /// hold it, which shows them where that payment came from. It keeps three links open for good,
    /// and one to each builder that those three do not gossip with.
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
