//! JSON-RPC in Bitcoin Core's dialect, and server-sent events, over HTTP. It knows the [`methods`] by
//! name, and carries out none.
//!
//! A node and a gateway serve their clients with the same parts: the [`server`] takes connections
//! and checks credentials ([`auth`]), [`requests`] reads a body within bounds, the [`envelope`]
//! splits it into calls and addresses each reply or [`error`], whose [`text`] is bounded too, and
//! [`events`] streams a log. When clients crowd it, [`limit`] says who makes way,
//! and the [`turnstile`] who goes first.
//! The [`client`] is the other end, and [`tls`] encrypts both.

mod accept_queue;
pub mod accounts;
pub mod auth;
pub mod client;
pub mod dashboard;
pub mod envelope;
pub mod error;
pub mod events;
pub mod feed;
pub mod files;
mod half_close;
mod handshakes;
pub mod info;
pub mod limit;
pub mod methods;
pub mod params;
pub mod refusal;
mod renewal;
pub mod requests;
mod roles;
pub mod route;
pub mod server;
mod stalls;
mod strangers;
pub mod text;
pub mod tls;
pub mod turnstile;
pub mod version;

/// A reply's header that gives the node's clock, in microseconds since 1970.
pub const CLOCK_HEADER: &str = "ferro-clock";
/// A reply's header that gives the node's network, key and run.
pub const NODE_HEADER: &str = "ferro-node";

/// This machine's clock, in microseconds since 1970.
pub fn unix_us() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64)
}
