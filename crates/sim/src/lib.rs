//! A deterministic simulator that runs the production node.
//!
//! The [`engine`] gives every node virtual time, links and a disk. A [`Plan`] says what to run:
//! `network` starts its nodes, `traffic` plays the same workload as `ferro load` and keeps the same
//! ledger, and [`run`] gives the [`Summary`]. A seed replays a run exactly, on any number of cores.

pub mod engine;
mod network;
mod plan;
mod run;
mod summary;
mod traffic;

pub use plan::{Plan, Scenario};
pub use run::{Progress, run};
pub use summary::Summary;
