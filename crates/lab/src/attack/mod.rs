//! Hostile peers, written once: `ferro attack` gives them sockets, and the simulator virtual links.
//!
//! [`recruit`] turns a [`Brief`] into an [`Attacker`], which is one identity. There are two builds:
//!
//! - An `intruder` has no pool. It speaks just enough of the protocol to keep its links open, and
//!   its *tactic* says what to send on them: `bumps`, `floods`, `forgeries` and `nuisances`.
//! - A `traitor` is a real node with a real address, which bends only some of what it says.
//!
//! Neither does any I/O. [`run`] sets a crowd of them on a running network, [`besiege`] has
//! its nodes dial them, [`reorg`] undoes six of its blocks, and [`pins`] contests some closes.

mod attacker;
mod brief;
mod bumps;
mod campaign;
mod counters;
mod floods;
mod forgeries;
mod intruder;
mod nuisances;
pub mod pins;
pub mod reorg;
mod siege;
mod sockets;
mod traitor;

pub use attacker::{Attacker, Move, Tally};
pub use brief::{Brief, Kind, recruit};
pub use campaign::{AttackError, Options, Report, run};
pub use siege::besiege;
