//! The peer protocol, without sockets: links, gossip and heartbeats.
//!
//! Three of its parts are here, and blocks are in `ferro_sync`. Each is a state machine with a family of messages of its own:
//!
//! - [`peers`] finds other nodes, and opens, greets and closes links.
//! - [`gossip`] spreads packages from pool to pool.
//! - [`heartbeats`] brings the builders' word of their tips and prices.
//!
//! Every package that they receive is judged by one [`intake`], and so is what [`forks`] reads from
//! the other side of an equal-work fork.
//!
//! A part is told the time and what arrived (`handle_*`), puts what it wants done into an
//! [`Outbox`], and says when it next wants to run (`poll_timeout`). Nothing here reads a clock or
//! touches a socket, so the daemon and the simulator run the same code. [`ferro_wire`] turns messages
//! into bytes; `docs/wire.md` describes those bytes.

mod backoff;
mod budget;
mod congestion;
mod fair_queue;
pub mod forks;
pub mod gossip;
pub mod heartbeats;
pub mod intake;
mod link;
mod outbox;
mod parts;
pub mod peers;
pub mod scheduler;
mod shares;
mod waiters;

pub use backoff::Backoff;
pub use budget::Budget;
pub use congestion::{Congestion, Fellows, Strain};
pub use fair_queue::FairQueue;
pub use ferro_chain::Generations;
pub use link::{ByLink, CloseReason, Direction, Peer};
pub use outbox::{LinkAction, Outbox};
pub use parts::{childless, connected_parts};
pub use shares::Shares;
pub use waiters::Waiters;
