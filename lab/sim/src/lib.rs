//! A deterministic simulator that runs the production node.
//!
//! The [`engine`] gives every node virtual time, links and a disk. A [`Plan`] says what to run:
//! `network` starts its nodes, `traffic` plays the same workload as `ferro load` and keeps the same
//! ledger, and the [`Scenario`] adds attackers, reorganizations or faults. Meanwhile `audit` checks
//! the pools with code of its own. [`run()`] gives the [`Summary`], and a seed replays a run exactly, on
//! any number of cores.

mod audit;
mod catalogue;
pub mod engine;
mod network;
mod plan;
mod planted;
mod run;
mod scenario;
mod stage;
mod summary;
mod traffic;
mod trouble;

pub use catalogue::Scenario;
pub use plan::Plan;
pub use planted::Planted;
pub use run::{Progress, run};
pub use summary::Summary;
pub use trouble::Trouble;
