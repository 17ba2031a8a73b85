//! Hostile peers, written once: `ferro attack` gives them sockets, and the simulator virtual links.
//!
//! [`recruit()`] turns a [`Brief`] into an [`Attacker`], of one of two builds:
//!
//! - An `intruder` has no pool. It speaks just enough of the protocol to keep its links open, and
//!   its *tactic* says what to send on them: `bumps`, `floods`, `forgeries` and `nuisances`.
//!   Those of `clog`, `doors`, `jam`, `junk`, `splits` and `twins` are *crowds*, with an identity for each link.
//! - A `traitor` is a real node with a real address, which bends only some of what it says. An `upstream` bends its
//!   feed, and a `spy` nothing.
//!
//! Neither does any I/O. Only the attacks in `exhaustion` do, since they work below the level of
//! messages. They and the crowds have a `connection` of their own, which shares no code with a node's.
//!
//! [`run`] sets any of these on a running network, [`besiege`] has
//! its nodes dial them, [`reorg`] undoes six of its blocks, and [`pins`] contests some closes.

mod attacker;
mod brief;
mod bumps;
mod campaign;
mod clog;
pub mod connection;
mod counters;
mod crowd;
mod doors;
mod exhaustion;
mod floods;
mod forgeries;
mod intruder;
mod jam;
mod junk;
mod liar;
mod meter;
mod nuisances;
pub mod oddities;
pub mod pins;
mod recruit;
pub mod reorg;
mod siege;
mod sockets;
mod splits;
mod spy;
mod traitor;
mod twins;
mod upstream;

pub use attacker::{Attacker, Move, Sighting, Tally};
pub use brief::{Aim, Brief, Kind, Strength};
pub use campaign::{AttackError, COIN_COUNTER, Options, Report, run};
pub use doors::funding;
pub use recruit::recruit;
pub use siege::besiege;
pub use traitor::looks_like_a_rescue;
