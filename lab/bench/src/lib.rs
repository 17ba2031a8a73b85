//! Benchmarks of one real node. Those of a whole network are in `ferro-load`.
//!
//! - [`throughput`] feeds a node as fast as it can take, and faster.
//! - [`watchtower`] gives a node 900,000 saved packages.

pub mod throughput;
pub mod watchtower;
