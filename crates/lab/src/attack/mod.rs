//! Hostile peers, written once: `ferro attack` gives them sockets, and the simulator virtual links.
//!
//! [`recruit`] turns a [`Brief`] into an [`Attacker`], which is one identity. There are two builds:
//!
//! - An `intruder` has no pool. It speaks just enough of the protocol to keep its links open, and
//!   its *tactic* says what to send on them.
//! - A `traitor` is a real node with a real address, which bends only some of what it says.

mod attacker;
mod brief;
mod bumps;
mod floods;
mod intruder;
mod traitor;

pub use attacker::{Attacker, Move, Tally};
pub use brief::{Brief, Kind, recruit};
