//! The builders' heartbeats: their tips and prices, and the proof that those are new.
//!
//! A builder's [`Beacon`] signs a heartbeat. Every node's [`Listener`] keeps the last of each builder.
//!
//! - On a link to the builder itself, the listener asks once. The beacon then sends a heartbeat every
//!   few seconds and at each change, and the link shows that it is new.
//! - For any other builder the listener asks a gossip peer every few seconds. The peer puts the nonces that
//!   it has gathered into a `tree`, asks on with the root, and hands each asker its path.
//!
//! So no clock is trusted, and a recording passes for nothing. A node with a courier link to every
//! builder checks no signature and adds nothing to gossip.

mod beacon;
mod freshness;
mod history;
mod listener;
mod rounds;
#[cfg(test)]
mod tests;
mod tree;

use std::time::Duration;

pub use beacon::Beacon;
use ferro_wire::courier::BuilderSet;
pub use freshness::{Freshness, HOLD};
pub use history::{BeatHistory, ReceivedBeat};
pub use listener::{Context, Listener};
pub use rounds::Round;
pub use tree::Tree;

/// How often a builder is heard, if nothing changes.
const PERIOD: Duration = Duration::from_secs(3);
/// A builder with thousands of listeners goes round them at this pace. Those that ask through peers wait as long, up to
/// two periods.
const WAIT_PER_LISTENER: Duration = Duration::from_micros(800);

/// A heartbeat counts for this long. It leaves a second to say within 15 that no builder is heard.
pub const FRESH_FOR: Duration = Duration::from_secs(14);

/// The set that has only the builder at this position.
pub fn bit_of(builder: u16) -> BuilderSet {
    BuilderSet::checked_shl(1, builder.into()).unwrap_or(0)
}
