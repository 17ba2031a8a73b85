//! Benchmarks of one real node. Those of a whole network are in `ferro-load`.
//!
//! - [`throughput`] feeds a node as fast as it can take, and faster.
//! - [`saved`] gives a node a watchtower's 900,000 saved packages.

pub mod saved;
pub mod throughput;
