//! Takes a node's own packages straight to the builders, and brings back receipts.

mod message;
mod parcel;

pub use message::CourierMessage;
pub use parcel::{Priority, connected_parts};
