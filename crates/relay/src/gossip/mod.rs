//! Spreads packages from pool to pool.

mod message;

pub use message::GossipMessage;
