//! The figures of a hostile run. `table` shows them to people, and serde to programs.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ferro_measure::{PROMISED_S, Percentiles};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::attackers::AttackReport;
use super::class::Class;
use super::probe::Victim;
use super::reorganization::Reorganization;
use super::rescues::Outcome;
use super::splits::Splits;
use crate::channel::Path;
use crate::stages::{NodeStages, Stages};

/// Pools that were emptier than this at the start do not count as filled.
const FILLED_PERCENT: f64 = 90.0;

/// Everything that §7 of the specification asks of `ferro bench --hostile`.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// How many machines the run was spread over.
    pub(super) hosts: usize,
    /// Whether this was the benchmark itself, and not a smaller or partial run.
    pub(super) is_full_size: bool,
    pub(super) attacker_cores: usize,
    /// Whether the builders and the measuring process had cores to themselves.
    pub(super) has_own_cores: bool,
    /// What the victims added to each check of a simulated signature.
    pub(super) signature_extra_hashes: u32,
    /// The emptiest relay's and the emptiest builder's, at the start.
    pub(super) pools_filled_percent: [f64; 2],
    /// The honest links of the node that should have one, at the end of the main phase.
    pub(super) lone_links: Option<usize>,
    pub(super) rows: Vec<Row>,
    /// The rescues that were due well before the first full block. All the nodes on one machine
    /// connect a block at once, so these show better what the attacks alone do.
    pub(super) rows_before_block: Vec<Row>,
    /// Only a run on many hosts has a herd beside the attacks.
    pub(super) herd: Vec<crate::rush::Row>,
    /// Likewise: the second at which each leader of the gateway's group took over, and its host.
    pub(super) leaders: Vec<(f64, IpAddr)>,
    pub(super) gates: Gates,
    pub(super) attacks: Vec<AttackReport>,
    /// The fees of the pins and the cycles.
    pub(super) contests_staked_sat: u64,
    pub(super) reorganization: Option<Reorganization>,
    pub(super) splits: Splits,
    pub(super) victims: Vec<Victim>,
    pub(super) node_stages: NodeStages,
    /// The ordinary traffic and the costs, up to the split attacks.
    pub(super) ordinary: ferro_measure::Report,
    pub(super) phases: Phases,
}

/// The times of one class by one path.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Row {
    pub(super) class: Class,
    pub(super) path: Path,
    #[serde(flatten)]
    pub(super) time: Percentiles,
    pub(super) late: usize,
    /// Rescues that come back by themselves have none.
    pub(super) stages: Option<Stages>,
    /// For those, their [longer time](Class::longer_time).
    pub(super) absence: Option<Percentiles>,
}

/// What must hold before the headline counts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Gates {
    pub(super) rescues: usize,
    /// Those that were refused, or took over ten seconds.
    pub(super) late: usize,
    pub(super) refusals: BTreeMap<String, usize>,
    pub(super) deadlines_missed: usize,
    pub(super) dead_nodes: usize,
}

/// How many seconds each part of the run took.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Phases {
    pub(super) seconds: Vec<(String, f64)>,
    #[serde(skip, default = "Instant::now")]
    last_end: Instant,
}

impl Report {
    /// Whether the gates held, every answer was right, and every attack really ran.
    pub fn passed(&self) -> bool {
        let Gates { late, deadlines_missed, dead_nodes, .. } = self.gates;
        let ordinary = self.ordinary.gates.late + self.ordinary.violations.count();
        let herd: usize = self.herd.iter().map(|row| row.late).sum();
        late + deadlines_missed + dead_nodes + ordinary + herd == 0 && self.not_run().is_empty()
    }

    /// The longest that any rescue took, in seconds.
    pub fn slowest_s(&self) -> f64 {
        self.rows.iter().map(|row| row.time.max_s).fold(f64::NAN, f64::max)
    }

    /// How long the herd's closes took to be acknowledged, and to reach the builders.
    pub fn herd_times(&self) -> Option<[Percentiles; 2]> {
        self.herd.first().map(|row| [row.stages.acknowledgement, row.time])
    }

    /// The parts of the benchmark that were tried and did not happen.
    pub(super) fn not_run(&self) -> Vec<String> {
        let attacks =
            self.attacks.iter().filter(|attack| !attack.has_run).map(|attack| attack.kind.name());
        let reorganization =
            self.reorganization.filter(|reorganization| !reorganization.has_run).map(|_| "reorg");
        let is_filled = self.pools_filled_percent.iter().all(|percent| *percent >= FILLED_PERCENT);
        let others = reorganization.into_iter().chain((!is_filled).then_some("filling"));
        attacks.chain(others.map(str::to_owned)).collect()
    }
}

impl Row {
    /// The row with the worst p99 among these paths. Of equals, it has the most late rescues.
    pub(super) fn worst<'a>(rows: &'a [Self], paths: &[Path]) -> Option<&'a Self> {
        let rows = rows.iter().filter(|row| paths.contains(&row.path));
        rows.max_by(|a, b| a.time.p99_s.total_cmp(&b.time.p99_s).then(a.late.cmp(&b.late)))
    }

    pub(super) fn all<'a>(outcomes: impl Iterator<Item = &'a Outcome> + Clone) -> Vec<Self> {
        let cells: BTreeSet<_> =
            outcomes.clone().map(|outcome| (outcome.class, outcome.path)).collect();
        let row = |(class, path)| {
            let own =
                outcomes.clone().filter(|outcome| (outcome.class, outcome.path) == (class, path));
            let absence: Percentiles =
                own.clone().filter_map(|outcome| outcome.absence_s).collect();
            Self {
                class,
                path,
                time: own.clone().map(|outcome| outcome.time_s).collect(),
                late: own.clone().filter(|outcome| outcome.time_s > PROMISED_S).count(),
                stages: class
                    .longer_time()
                    .is_none()
                    .then(|| Stages::of(own.clone().filter_map(|outcome| outcome.timeline))),
                absence: (absence.count > 0).then_some(absence),
            }
        };
        cells.into_iter().map(row).collect()
    }
}

impl Gates {
    pub(super) fn new(outcomes: &[Outcome], deadlines_missed: usize, dead_nodes: usize) -> Self {
        let mut refusals = BTreeMap::new();
        for reason in outcomes.iter().filter_map(|outcome| outcome.refusal.clone()) {
            *refusals.entry(reason).or_default() += 1;
        }
        let late = outcomes.iter().filter(|outcome| outcome.time_s > PROMISED_S).count();
        Self { rescues: outcomes.len(), late, refusals, deadlines_missed, dead_nodes }
    }
}

impl Phases {
    pub(super) fn begin() -> Self {
        Self { seconds: Vec::new(), last_end: Instant::now() }
    }

    /// Notes the end of a phase, and says so on standard error.
    pub(super) fn end(&mut self, name: &str) {
        let seconds = std::mem::replace(&mut self.last_end, Instant::now()).elapsed().as_secs_f64();
        eprintln!("{name}: done after {seconds:.1} s");
        self.seconds.push((name.to_owned(), seconds));
    }
}
