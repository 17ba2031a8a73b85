//! Spreads blocks and catches up with the chain.

mod message;

pub use message::BlockMessage;
