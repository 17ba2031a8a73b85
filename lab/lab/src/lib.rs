//! Everything that stands outside a node and puts it to the test.
//!
//! - [`workload`] makes traffic, and [`measure`] judges what became of it. Neither does any I/O,
//!   so real and simulated networks are loaded and judged by the same code.
//! - [`network`] starts real nodes, one process each, and [`client`] calls them.
//! - [`load`] runs a workload against such a network, and observes it from outside.
//!   [`load::hostile`] is the main benchmark, and [`cores`] keeps its attackers apart.
//! - [`attack`] has the hostile peers, for real and simulated networks alike.
//! - [`scenario`] acts out the known attacks on a rescue, and [`demo`] narrates a few.
//! - [`throughput`] feeds a node as fast as it can take, and faster.
//! - [`watchtower`] measures one node with 900,000 saved packages.

pub mod attack;
pub mod cores;
pub mod demo;
pub mod load;
pub mod measure;
pub mod network;
pub mod scenario;
pub mod throughput;
pub mod watchtower;
pub mod workload;

/// The address of the faucet's key, to which blocks that are made on request pay.
pub const FAUCET_ADDRESS: &str = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";

pub use ferro_rpc::client;
