//! Hostile peers, written once: `ferro attack` gives them sockets, and the simulator virtual links.

mod attacker;

pub use attacker::{Attacker, Move};
