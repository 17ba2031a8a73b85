//! Benchmarks of one real node. Those of a whole network are in `ferro-load`.
//!
//! - [`throughput`] feeds a node as fast as it can take, and faster.
//! - [`saved`] gives a node a watchtower's 900,000 saved packages.
//! - [`electrum`] puts an Electrum server in front of a node, and 10,000 wallets in front of that.
//! - [`watch`] has a group watch 900,000 channels, and punish their cheats.

pub mod electrum;
pub mod saved;
pub mod throughput;
pub mod watch;
