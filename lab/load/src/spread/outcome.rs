//! What the merge makes of a run, and how that is shown.

use std::fmt;

use ferro_measure::{Report, Seconds, Setup};
use serde::Serialize;

use super::accounts::Accounts;
use super::faults::Faults;
use super::hosts::Hosts;
use super::periods::Periods;
use super::phases::Phases;
use crate::hostile;

/// The outcome of a run on many hosts.
#[derive(Clone, Debug, Serialize)]
pub struct Merged {
    /// How many hosts the plan has.
    pub hosts: usize,
    /// Hosts without a record. Their builders count as running and holding nothing.
    pub hosts_missing: usize,
    /// Hosts whose records stop short, though they were to keep their power.
    pub hosts_unfinished: usize,
    /// Hosts that were absent for part of the run. Their untimed traffic until then is not counted.
    pub hosts_interrupted: usize,
    /// Transactions that those hosts acknowledged shortly before, and were asked about on their return.
    pub recalled_txs: usize,
    /// Timed packages that were not sent, or not recorded, since their wallet's host was absent.
    pub unsent: usize,
    /// Times that a builder had a package, and ten seconds later did not.
    pub dropped: usize,
    /// Transactions that the script's reorganization undid.
    pub reorganized_txs: usize,
    /// Nodes whose processes ended, though their hosts ran.
    pub nodes_died: Vec<usize>,
    /// The costs and times of each minute, or each ten.
    pub periods: Periods,
    /// What became of the untimed traffic.
    pub accounts: Accounts,
    /// The nodes that have parts in a hostile run. Their costs are in no mean.
    pub victims: Vec<Victim>,
    /// Whether the run was hostile.
    pub was_hostile: bool,
    /// The benchmark's own report, if its director left one.
    pub hostile: Option<hostile::Report>,
    /// Whether the mass exit had simulated signatures.
    pub simulates_exits: bool,
    /// Where the time went.
    pub phases: Phases,
    /// Each host's idle time, and each builder's packets.
    pub by_host: Hosts,
    /// The faults, as the hosts met them.
    pub faults: Faults,
    /// What the builders that ended on another tip, or dropped a package, said of themselves.
    pub answers: Vec<Answers>,
    /// How well the hosts' clocks agreed.
    pub clocks: Clocks,
    /// The figures and the checks.
    #[serde(flatten)]
    pub report: Report,
}

/// What one node with a part spent.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Victim {
    pub(super) role: &'static str,
    pub(super) cores: f64,
    pub(super) read_mb_per_s: f64,
    pub(super) peak_memory_mib: f64,
}

/// What one builder said at one moment.
#[derive(Clone, Debug, Serialize)]
pub struct Answers {
    pub(super) builder: usize,
    pub(super) at_s: f64,
    pub(super) answers: Vec<String>,
}

/// The hosts' clocks, against the first builder's.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Clocks {
    /// The largest difference that was found, and corrected.
    pub largest_offset_ms: f64,
    /// The most that any host's corrected times can be off, drift included.
    pub error_ms: f64,
    /// Comparisons that got no answer, to which that bound does not apply.
    pub unanswered: usize,
}

impl Merged {
    /// Whether every host reported, both gates held, every answer was right, no node died, all the
    /// traffic is accounted for, and every attack ran. The gates know nothing of a cut, so with one
    /// `ferro check` judges them instead, from the history.
    pub fn passed(&self) -> bool {
        let has_withstood =
            self.hostile.as_ref().map_or(!self.was_hostile, |report| report.passed());
        let is_whole =
            self.hosts_missing + self.hosts_unfinished == 0 && self.nodes_died.is_empty();
        let is_right = match self.faults.has_cut() {
            true => self.report.violations.count() == 0,
            false => self.report.passed(),
        };
        is_whole && has_withstood && self.accounts.balance() && is_right
    }

    /// The longest that any eligible package took.
    fn slowest_s(&self) -> f64 {
        let timed = self.report.times.iter().map(|row| row.time.max_s);
        timed.chain(self.hostile.as_ref().map(hostile::Report::slowest_s)).fold(f64::NAN, f64::max)
    }

    fn write_hostile(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Victim { role, cores, read_mb_per_s, peak_memory_mib } in &self.victims {
            writeln!(
                f,
                "{role}: {cores:.1} cores, read {read_mb_per_s:.0} MB/s, peak {peak_memory_mib:.0} MiB"
            )?;
        }
        match &self.hostile {
            Some(report) => writeln!(f, "{report}\n\n{}\n", hostile::hosts::LEFT_OUT),
            None => writeln!(f, "The director left no report, so the run FAILS\n"),
        }
    }
}

impl fmt::Display for Merged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            hosts, hosts_missing, hosts_interrupted, unsent, dropped, clocks, report, ..
        } = self;
        let Clocks { largest_offset_ms, error_ms, unanswered } = clocks;
        let Setup { nodes, builders, .. } = report.setup;
        writeln!(f, "{}", self.by_host)?;
        for Answers { builder, at_s, answers } in &self.answers {
            writeln!(f, "Builder {builder} is counted wrong. At {at_s:.1} s it answered")?;
            answers.iter().try_for_each(|answer| writeln!(f, "    {answer}"))?;
        }
        if self.was_hostile {
            self.write_hostile(f)?;
        }
        writeln!(f, "Network   {nodes} nodes on {hosts} hosts; {builders} are builders")?;
        for (count, remark) in [
            (hosts_missing, "hosts left no record, so the run FAILS"),
            (&self.hosts_unfinished, "hosts' records stop short, so the run FAILS"),
            (hosts_interrupted, "hosts were absent for a time, and lost count of untimed traffic"),
            (
                &self.recalled_txs,
                "transactions from before that were asked about, and are in the accounts",
            ),
            (&self.nodes_died.len(), "nodes died, so the run FAILS"),
            (
                &self.victims.len(),
                "nodes have parts in a hostile run, and are left out of the costs",
            ),
            (unsent, "timed packages were not sent, since their wallet's host was absent"),
            (dropped, "times a builder no longer had a package after ten seconds"),
            (&self.reorganized_txs, "transactions were undone by the reorganization"),
            (unanswered, "comparisons of clocks got no answer"),
        ] {
            if *count > 0 {
                writeln!(f, "          {count} {remark}")?;
            }
        }
        writeln!(
            f,
            "Clocks    up to {largest_offset_ms:.1} ms from the first builder's; \
             within {error_ms:.1} ms once corrected"
        )?;
        writeln!(
            f,
            "Slowest   of all eligible packages, in seconds: {}",
            Seconds(self.slowest_s())
        )?;
        let but = if self.simulates_exits { ", but the mass exit's are simulated" } else { "" };
        writeln!(f, "Rescues   have real signatures{but}")?;
        write!(f, "{}{}\n{}{}", self.faults, self.accounts, self.periods, self.phases)?;
        report.write(f, self.passed())
    }
}
