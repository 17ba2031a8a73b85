//! Finds other nodes, and opens, greets and closes links.

mod message;

pub use message::PeerMessage;
