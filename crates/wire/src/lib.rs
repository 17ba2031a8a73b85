//! What nodes say to each other, and its bytes. `docs/wire.md` is the reference.
//!
//! A [`Message`] belongs to one family, and each family has a module. They are written with one
//! [`Reader`] and one [`Writer`]. Saved records use those too, so their encodings never change.
//! The names of nodes and links are here as well, with the time that a state machine is told.

pub mod blocks;
pub mod carry;
mod codec;
pub mod courier;
mod errand;
mod fingerprint;
pub mod gossip;
pub mod group;
pub mod heartbeat;
mod lane;
mod message;
mod names;
pub mod peers;
pub mod snapshot;
mod time;

pub use codec::{Reader, WireError, Writer};
pub use errand::{Errand, ErrandBytes};
pub use fingerprint::{Fingerprint, prefix_of};
pub use lane::Lane;
pub use message::Message;
pub use names::{Contact, LinkId, NodeId, ParseNameError, Purpose};
pub use time::{Clock, Moment};

/// The version of the wire format. Both ends state it in their greeting, and refuse any other. It is not
/// to be raised again: whatever is new becomes one of the [`Features`](peers::Features).
pub const VERSION: u8 = 3;

/// No message is longer. This holds the heaviest package, and bounds what one frame can make a
/// node buffer.
pub const MAX_MESSAGE_BYTES: usize = 512 * 1024;
