//! Workloads, attackers, measurements and the network launcher.
