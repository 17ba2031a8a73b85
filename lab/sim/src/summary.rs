//! What a run showed.

use std::collections::BTreeMap;
use std::fmt;

use ferro_attack::Tally;
use ferro_chain::hashing::sha256;
use ferro_measure::{PROMISED_S, Percentiles, Report, Seconds};
use serde::Serialize;

use crate::Plan;
use crate::engine::{Probe, Process};
use crate::plan::PEAK_TX_PER_S;
use crate::stage::{Role, Stage};

/// The violations that are described. The rest are only counted.
const EXAMPLES: usize = 5;

/// The outcome of a run. Every figure in it is simulated.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// Honest nodes.
    pub nodes: usize,
    /// Broken promises, wrong answers and missed deadlines.
    pub violations: usize,
    /// Packages that were timed.
    pub eligible: usize,
    /// Those that were refused, or took over ten seconds.
    pub late: usize,
    /// The p99 rescue time of the worst class; `null` in JSON if that is never.
    pub p99_s: f64,
    /// The longest that any eligible package took.
    pub max_s: f64,
    /// A hash of the whole run: when each node received how much.
    pub digest: String,
    /// The share of peak traffic that was offered. Under 1, the background was thinned.
    pub traffic_share: f64,
    /// How often the average relay downloaded each of the workload's transactions by gossip.
    pub downloads_per_tx: f64,
    /// The first few violations.
    pub examples: Vec<String>,
    /// What the scenario measured of its own.
    pub figures: BTreeMap<&'static str, f64>,
    /// The times of the scenario's own packages.
    pub contested: BTreeMap<&'static str, Percentiles>,
    /// What the attackers sent, and what the nodes did about it.
    pub attackers: Tally,
    /// What was run.
    pub plan: Plan,
    /// The same report that `ferro load` gives of a real network.
    pub report: Report,
}

impl Summary {
    pub(crate) fn new(stage: Stage, mut report: Report) -> Self {
        let plan = stage.plan.clone();
        report.violations.0.retain(|kind, _| !plan.scenario.excuses(*kind));
        let mut examples: Vec<String> = stage.violations.iter().take(EXAMPLES).cloned().collect();
        examples.extend(
            report.violations.0.iter().map(|(kind, (_, case))| format!("{kind:?}: {case}")),
        );

        let times = |wanted: fn(Role) -> bool| {
            let classes = stage.times.iter().filter(move |(_, (role, _))| wanted(*role));
            classes.map(|(label, (_, took_s))| (*label, took_s.iter().copied()))
        };
        let own = || times(|role| role != Role::Reported).flat_map(|(_, took_s)| took_s);
        let spread = |(label, took_s)| (label, Percentiles::from_iter(took_s));
        let contested = times(|_| true).map(spread).collect();
        let rescues = times(|role| role == Role::Rescue).map(spread);
        let (digest, downloads, attackers) = take_stock(&stage);
        Self {
            nodes: plan.nodes,
            violations: stage.violations.len()
                + report.violations.count()
                + report.gates.deadlines_missed,
            eligible: report.gates.eligible + own().count(),
            late: report.gates.late + own().filter(|took_s| *took_s > PROMISED_S).count(),
            p99_s: rescues.map(|(_, time)| time.p99_s).fold(report.p99_s, f64::max),
            max_s: report.times.iter().map(|row| row.time.max_s).chain(own()).fold(0.0, f64::max),
            digest,
            traffic_share: plan.tx_per_s() / PEAK_TX_PER_S,
            downloads_per_tx: downloads / report.traffic.accepted_txs as f64,
            examples,
            figures: stage.figures.clone(),
            contested,
            attackers,
            plan,
            report,
        }
    }

    /// Whether no promise was broken and nothing was late.
    pub fn passed(&self) -> bool {
        self.violations == 0 && self.late == 0
    }
}

/// The digest, the average relay's downloads of honest transactions, and the attackers' counts.
fn take_stock(Stage { network, .. }: &Stage) -> (String, f64, Tally) {
    let hosts = (0..network.world.contacts().len()).map(|index| network.world.host(index));
    let digests: Vec<u8> =
        hosts.clone().flat_map(|host| host.usage().digest.to_le_bytes()).collect();
    let digest = sha256(&[&digests])[..16].iter().map(|byte| format!("{byte:02x}")).collect();
    let relays = hosts.clone().take(network.nodes).skip(network.builders);
    let downloads: u64 = relays.map(|host| host.usage().probed[Probe::Workload as usize]).sum();
    let mut tally = Tally::default();
    for host in hosts {
        if let Some(Process::Hostile(attacker)) = host.process() {
            tally.merge(attacker.tally());
        }
    }
    (digest, downloads as f64 / (network.nodes - network.builders) as f64, tally)
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percent = self.traffic_share * 100.0;
        write!(f, "SIMULATED: {} nodes, with {percent:.1}% of peak traffic", self.nodes)?;
        writeln!(f, " and a mass exit of {} packages a second\n", self.plan.exits_per_s())?;
        writeln!(f, "{}\n", self.report)?;
        for (label, time) in &self.contested {
            let (p99, max) = (Seconds(time.p99_s), Seconds(time.max_s));
            writeln!(f, "{label}: {} timed, p99 {p99} s, max {max} s", time.count)?;
        }
        writeln!(f, "downloads_per_tx: {:.3}", self.downloads_per_tx)?;
        self.figures.iter().try_for_each(|(name, value)| writeln!(f, "{name}: {value:.3}"))?;
        self.examples.iter().try_for_each(|example| writeln!(f, "VIOLATION: {example}"))?;
        let Self { violations, late, eligible, digest, .. } = self;
        write!(f, "{violations} violations, {late} of {eligible} late, digest {digest}")
    }
}
