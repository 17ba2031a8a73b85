//! Workloads, attackers, measurements and the network launcher.

pub mod client;
