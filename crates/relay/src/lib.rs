//! The peer protocol, without sockets: links, gossip, blocks and the courier.
//!
//! The protocol has four parts. Each is a state machine with a family of messages of its own:
//!
//! - [`peers`] finds other nodes, and opens, greets and closes links.
//! - [`gossip`] spreads packages from pool to pool.
//! - [`blocks`] spreads blocks and catches up with the chain.
//! - [`courier`] takes a node's own packages straight to the builders, and brings back receipts.
//!
//! A part is told the time and what arrived (`handle_*`), puts what it wants done into an
//! [`Outbox`], and says when it next wants to run (`poll_timeout`). Nothing here reads a clock or
//! touches a socket, so the daemon and the simulator run the same code. [`wire`] turns messages
//! into bytes; `docs/wire.md` describes those bytes.

pub mod blocks;
mod budget;
pub mod courier;
pub mod gossip;
mod link;
mod outbox;
pub mod peers;
mod time;
pub mod wire;

pub use link::{CloseReason, Contact, Direction, LinkId, NodeId, ParseNameError, Peer, Purpose};
pub use outbox::{LinkAction, Outbox};
pub use time::{Clock, Moment};
