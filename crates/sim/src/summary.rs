//! What a run showed.

use std::fmt;

use ferro_lab::measure::Report;
use serde::Serialize;

use crate::Plan;
use crate::network::Network;
use crate::plan::PEAK_TX_PER_S;

/// The outcome of a run. Every figure in it is simulated.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// Honest nodes.
    pub nodes: usize,
    /// Broken promises and wrong answers.
    pub violations: usize,
    /// Packages that were timed.
    pub eligible: usize,
    /// Those that were refused, or took over ten seconds.
    pub late: usize,
    /// The p99 rescue time of the worst class.
    pub p99_s: f64,
    /// The longest that any eligible package took.
    pub max_s: f64,
    /// A hash of the whole run.
    pub digest: String,
    /// The share of peak traffic that was offered. Under 1, the background was thinned.
    pub traffic_share: f64,
    /// Transactions downloaded for each one that was new, over all nodes.
    pub downloads_per_tx: f64,
    /// What was run.
    pub plan: Plan,
    /// The same report that `ferro load` gives of a real network.
    pub report: Report,
}

impl Summary {
    pub(crate) fn new(plan: &Plan, report: Report, network: &mut Network) -> Self {
        let hosts = network.world.survey(|_, host| {
            let stats = host.node().map(|node| node.gossip().stats());
            (host.usage().digest, stats.map_or((0, 0), |stats| (stats.bodies, stats.accepted)))
        });
        let digests: Vec<u8> = hosts.iter().flat_map(|host| host.0.to_le_bytes()).collect();
        let digest = ferro_chain::hashing::sha256(&[&digests]);
        let total =
            |pick: fn((u64, u64)) -> u64| hosts.iter().map(|h| pick(h.1)).sum::<u64>() as f64;
        Self {
            nodes: plan.nodes,
            violations: report.violations.count() + report.gates.deadlines_missed,
            eligible: report.gates.eligible,
            late: report.gates.late,
            p99_s: report.p99_s,
            max_s: report.times.iter().map(|row| row.time.max_s).fold(0.0, f64::max),
            digest: digest[..16].iter().map(|byte| format!("{byte:02x}")).collect(),
            traffic_share: plan.tx_per_s() / PEAK_TX_PER_S,
            downloads_per_tx: total(|pair| pair.0) / total(|pair| pair.1),
            plan: plan.clone(),
            report,
        }
    }

    /// Whether no promise was broken and nothing was late.
    pub fn passed(&self) -> bool {
        self.violations == 0 && self.late == 0
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "SIMULATED, with {:.1}% of peak traffic", self.traffic_share * 100.0)?;
        writeln!(f, "{}", self.report)?;
        write!(
            f,
            "{:.3} downloads for each transaction; digest {}",
            self.downloads_per_tx, self.digest
        )
    }
}
