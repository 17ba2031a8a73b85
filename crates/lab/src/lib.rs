//! Workloads, attackers, measurements and the network launcher.

pub mod client;
pub mod measure;
pub mod network;
pub mod workload;
