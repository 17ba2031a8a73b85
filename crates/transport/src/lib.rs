//! Authenticated, encrypted links between nodes.
//!
//! A [`Transport`] holds all of one node's connections and is polled by one task. It does what a
//! state machine asks for ([`Transport::apply`]) and reports what happened ([`Event`]). From the
//! wire up, a link is:
//!
//! 1. a TCP socket that counts its bytes (`socket`) and can pretend to be far away (`delay`,
//!    [`Region`]);
//! 2. libp2p's Noise handshake, which proves each end's [`Identity`] (`handshake`);
//! 3. two lanes, so that the contents of a block never hold up a package (`lanes`);
//! 4. length-prefixed messages in each lane (`frames`).
//!
//! Sending only queues. [`Transport::flush`] then writes everything queued for a link at once, so
//! a caller that handles all that is ready before it flushes pays one system call for each link.
//! Links that have something to read take turns, one message each, and couriers get more (`ready`).

mod backlog;
mod delay;
mod frames;
mod handshake;
mod identity;
mod lanes;
mod link;
mod listener;
mod ready;
mod socket;
mod transport;
mod world;

pub use identity::Identity;
pub use link::LinkError;
pub use listener::Incoming;
pub use socket::Traffic;
pub use transport::{Config, Event, Transport};
pub use world::{Latency, Region};
