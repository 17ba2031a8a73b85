//! Takes a node's own packages straight to the builders, and brings back receipts.

mod message;

pub use message::CourierMessage;
