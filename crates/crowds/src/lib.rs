//! Fairness among strangers, for every port that a node listens on.
//!
//! A [`Group`] is the addresses that one party is likely to hold. An [`EvictionOrder`] makes room
//! at the cost of the most crowded one.

mod eviction;
mod group;

pub use eviction::EvictionOrder;
pub use group::{Group, is_plausible};
