//! The figures of a run. `table` shows them to people, and serde to programs.

use std::collections::BTreeMap;

use ferro_workload::Class;
use serde::{Deserialize, Serialize};

use super::event::{Setup, Usage};
use super::stats::Percentiles;

/// How long promise 3 gives an eligible package.
pub const PROMISED_S: f64 = 10.0;

/// Everything that §7 of the specification asks for, and what was checked along the way.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// What was run.
    pub setup: Setup,
    /// The headline: p99 rescue time of the worst class of rescues.
    pub p99_s: f64,
    /// What must hold before the headline counts.
    pub gates: Gates,
    /// From the scheduled moment until 95% of the running builders held a package at once.
    pub times: Vec<Row>,
    /// The time between looks at one builder: a rescue time can be that much too long.
    pub polling_gap: Percentiles,
    /// What was sent, and what was answered.
    pub traffic: Traffic,
    /// Where ordinary traffic was at the end.
    pub delivery: Delivery,
    /// The blocks that were made.
    pub blocks: Blocks,
    /// What a node that is not a builder spent.
    pub relays: Option<Costs>,
    /// What a builder spent. This includes answering the polls.
    pub builders: Option<Costs>,
    /// How many nodes were seen dead, paused or restarting.
    pub nodes_stopped: usize,
    /// Whether any pool was seen full.
    pub pools_filled: bool,
    /// What no correct network would have done.
    pub violations: Violations,
}

impl Report {
    /// Whether both gates held and every answer was right.
    pub fn passed(&self) -> bool {
        self.gates.late == 0 && self.gates.deadlines_missed == 0 && self.violations.count() == 0
    }
}

/// The two gates.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Gates {
    /// Packages that were timed.
    pub eligible: usize,
    /// Those that were refused, or took over ten seconds. Must be zero.
    pub late: usize,
    /// Rescues that were not timed, since there were too many for the pools to hold.
    pub ineligible_rescues: usize,
    /// Rescues that had a deadline.
    pub deadlines: usize,
    /// Those that were unconfirmed at it. Must be zero.
    pub deadlines_missed: usize,
    /// Those that were unconfirmed when the run ended before it.
    pub deadlines_not_reached: usize,
}

/// The delivery times of one class, or of part of it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Row {
    /// The class.
    pub class: Class,
    /// Whether these are the packages of the nodes that, unlike the others, have no courier.
    pub by_gossip: bool,
    /// What was going on when they were scheduled.
    pub condition: Condition,
    /// The times.
    #[serde(flatten)]
    pub time: Percentiles,
}

/// The circumstances in which rescues are reported apart. The last three can overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// The whole class.
    Any,
    /// None of those below.
    Calm,
    /// From a second before the first node showed a new block until the last did.
    BlockConnecting,
    /// During a burst of ordinary traffic.
    Burst,
    /// At a node that had no recent reason to open courier links.
    Cold,
}

impl Condition {
    pub(super) const ALL: [Self; 5] =
        [Self::Any, Self::Calm, Self::BlockConnecting, Self::Burst, Self::Cold];
}

/// Submissions and their answers.
#[derive(Clone, Debug, Serialize)]
pub struct Traffic {
    /// Calls scheduled.
    pub submissions: usize,
    /// Transactions in them.
    pub offered_txs: usize,
    /// Distinct transactions acknowledged. Costs are divided by this.
    pub accepted_txs: usize,
    /// Their serialized size.
    pub accepted_bytes: u64,
    /// Refused submissions, by reason.
    pub refusals: BTreeMap<String, usize>,
    /// Submissions that no node answered.
    pub unanswered: usize,
    /// From the scheduled moment to the acknowledgement.
    pub reply: Percentiles,
    /// From the scheduled moment until the generator sent the call.
    pub generator_lag: Percentiles,
}

/// Acknowledged ordinary transactions that were not bumped, by where they ended up.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Delivery {
    /// In the chain.
    pub confirmed: usize,
    /// In the pools of 95% of the running builders.
    pub at_builders: usize,
    /// Neither, which is right only for what a full pool evicted or a stopped node held.
    pub missing: usize,
}

impl Delivery {
    /// The share that was delivered, in percent.
    pub fn percent(&self) -> f64 {
        let delivered = (self.confirmed + self.at_builders) as f64;
        100.0 * delivered / (delivered + self.missing as f64)
    }
}

/// The blocks of a run.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Blocks {
    /// Blocks added to the best chain.
    pub count: usize,
    /// Blocks that ended up outside it.
    pub stale: usize,
    /// This run's transactions in the best chain.
    pub confirmed_txs: usize,
    /// Other transactions there, coinbases aside.
    pub foreign_txs: usize,
    /// From the first node showing a block until the last.
    pub spread: Percentiles,
    /// The same until half of the nodes, for the blocks that are at least half as large as the largest.
    pub to_median: Percentiles,
}

/// What one kind of node spent.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Costs {
    /// How many nodes ran throughout, and so were measured.
    pub nodes: usize,
    /// CPU of the whole process per distinct transaction accepted.
    pub cpu_us_per_tx: AcrossNodes,
    /// Peer bytes received per transaction byte accepted.
    pub bytes_per_byte: AcrossNodes,
    /// Peak resident memory.
    pub peak_memory_mib: AcrossNodes,
}

impl Costs {
    pub(super) fn new(usage: &[Usage], traffic: &Traffic) -> Option<Self> {
        let across = |figure: fn(&Usage) -> Option<u64>, unit: f64| {
            let values = usage.iter().filter_map(figure).map(|value| value as f64 / unit);
            AcrossNodes {
                mean: values.clone().sum::<f64>() / values.clone().count() as f64,
                max: values.fold(f64::NAN, f64::max),
            }
        };
        (!usage.is_empty()).then(|| Self {
            nodes: usage.len(),
            cpu_us_per_tx: across(|node| node.cpu_us, traffic.accepted_txs as f64),
            bytes_per_byte: across(|node| Some(node.received_bytes), traffic.accepted_bytes as f64),
            peak_memory_mib: across(|node| node.peak_memory_bytes, f64::from(1 << 20)),
        })
    }
}

/// One figure over several nodes. It is not a number where it could not be measured.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct AcrossNodes {
    /// The mean.
    pub mean: f64,
    /// The worst node.
    pub max: f64,
}

/// The ways in which a run can show the network to be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    /// A submission got a verdict that nothing in the run explains.
    WrongAnswer,
    /// An acknowledged transaction never reached the builders, though no pool was full.
    Undelivered,
    /// A block holds a transaction that nobody submitted.
    UnknownTransaction,
    /// A block holds a transaction before its parent.
    ChildBeforeParent,
    /// The chain holds a transaction twice, or with one that conflicts with it.
    ConflictInChain,
    /// Running nodes ended on different tips.
    TipsDisagree,
    /// A node stopped, though nothing was done to it.
    NodeStopped,
}

/// The cases of one kind of violation that are described.
const EXAMPLES: usize = 8;

/// For each kind of violation that occurred: how often, and the first few cases.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations(pub BTreeMap<Violation, (usize, String)>);

impl Violations {
    /// How many there were in all.
    pub fn count(&self) -> usize {
        self.0.values().map(|(count, _)| count).sum()
    }

    /// Drops those of one kind that are over `most`, and says how many are left.
    pub fn keep_at_most(&mut self, kind: Violation, most: usize) -> usize {
        let Some((count, examples)) = self.0.remove(&kind).filter(|_| most > 0) else { return 0 };
        self.0.insert(kind, (count.min(most), examples));
        count.min(most)
    }

    pub(super) fn add(&mut self, kind: Violation, example: impl FnOnce() -> String) {
        let (count, examples) = self.0.entry(kind).or_default();
        if *count < EXAMPLES {
            examples.extend([if *count > 0 { "; " } else { "" }, &example()]);
        }
        *count += 1;
    }
}
