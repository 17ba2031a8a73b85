//! Where the time goes: each phase beside the least that the hosts could need, what they did
//! meanwhile, and why the last were last.
//!
//! Each wait is laid to one host, and explained by that host's seconds. A second is long beside
//! most waits, so this says what kind of second they met, and no more.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use ferro_measure::{Ledger, Percentiles, Seconds, quorum};
use serde::Serialize;

use super::evidence::{Evidence, Trip, WAYS};
use super::machine::{Counter, Machine, Sample};
use crate::hostile::{self, hosts::Parts};

/// A close has a signature in its commitment, and one in its child.
const SIGNATURES: f64 = 2.0;
/// Each node must find each of a block's transactions in its pool, which misses the cache once.
const CACHE_MISS_S: f64 = 100e-9;
/// A host that is less idle than this is full.
const FULL_IDLE_PERCENT: f64 = 15.0;
/// A full host is a slower machine if a signature takes it this many times as long as the median host.
const SLOWER: f64 = 1.3;
/// A wait for the disk in this share of the time, or as much stolen, is a cause.
const MUCH_PERCENT: f64 = 20.0;
/// A wait that never ended is explained by this much of it.
const LONGEST_S: f64 = 30.0;
const SHARES: [Counter; 7] = [
    Counter::Computing,
    Counter::Kernel,
    Counter::Disk,
    Counter::Idle,
    Counter::Stolen,
    Counter::CoreWaitMs,
    Counter::DiskWaitMs,
];

/// The table.
#[derive(Clone, Debug, Serialize)]
#[serde(transparent)]
pub struct Phases(Vec<Phase>);

#[derive(Clone, Debug, Serialize)]
struct Phase {
    name: String,
    limit_s: f64,
    #[serde(flatten)]
    time: Percentiles,
    /// Of the hosts' time during the waits up to the p90, by [`SHARES`].
    percent: [f64; 7],
    /// Of the waits from the p99 on.
    causes: BTreeMap<&'static str, usize>,
    hosts: BTreeMap<usize, usize>,
}

struct Wait {
    host: usize,
    from_us: u64,
    took_s: f64,
}

/// The evidence, and the median host.
struct Judge<'a> {
    evidence: &'a Evidence<'a>,
    signature_s: f64,
}

impl Phases {
    pub(super) fn new(
        evidence: &Evidence<'_>,
        ledger: &Ledger,
        most_block_txs: usize,
        hostile: Option<&hostile::Report>,
    ) -> Self {
        let machines = || evidence.logs.iter().map(|log| log.machine);
        let signature_s = median(machines().map(|machine| machine.signature_us)) / 1e6;
        let sync_s = median(machines().map(|machine| machine.sync_us)) / 1e6;
        let judge = Judge { evidence, signature_s };
        let mut delays = evidence.plan.delays_to_builders();
        delays.iter_mut().for_each(|delays| delays.sort_unstable());
        let far_s = median(delays.iter().map(|to| to[quorum(to.len()) - 1].as_secs_f64()));
        let hop_s = median(delays.iter().flatten().map(|delay| delay.as_secs_f64()));
        let checks_s = SIGNATURES * signature_s;

        let saving = evidence.trips().map(|trip| judge.wait(trip, trip.saved_us));
        let mut phases = vec![judge.phase("saving", checks_s + sync_s, saving.collect())];
        for (way, name) in WAYS.iter().enumerate() {
            let trips = evidence.trips().filter(|trip| trip.way() == way);
            let waits = trips.map(|trip| judge.wait_for_builders(trip)).collect();
            phases.push(judge.phase(&format!("builders, {name}"), far_s + 2.0 * checks_s, waits));
        }
        let blocks = Vec::from_iter(ledger.large_blocks_reached_us());
        let waits = blocks.iter().flat_map(|reached| {
            reached.iter().map(|&(at_us, node)| {
                let (host, from_us) = (evidence.hosts[node], reached[0].0);
                Wait { host, from_us, took_s: (at_us - from_us) as f64 / 1e6 }
            })
        });
        let crowd = |host: &usize| {
            evidence.plan.hosts()[*host].nodes() as f64 / evidence.logs[*host].machine.cores as f64
        };
        let lookups_s =
            most_block_txs as f64 * CACHE_MISS_S * median(evidence.hosts.iter().map(crowd));
        phases.push(judge.phase("a large block, to each node", hop_s + lookups_s, waits.collect()));
        phases.extend(hostile.and_then(|report| judge.herd(report, far_s)));
        phases.retain(|phase| phase.time.count > 0);
        Self(phases)
    }
}

impl Judge<'_> {
    fn wait(&self, trip: &Trip<'_>, until_us: Option<u64>) -> Wait {
        let host = self.evidence.hosts[trip.package.entry_node];
        Wait { host, from_us: trip.package.scheduled_us, took_s: trip.took_s(until_us) }
    }

    /// The wallet's host answers for it if most of the time passed before any builder had it. Otherwise
    /// the host of the builder that it waited for does.
    fn wait_for_builders(&self, trip: &Trip<'_>) -> Wait {
        let (wait, id) = (self.wait(trip, trip.arrived_us), trip.package.id as usize);
        let builders = self.evidence.builders;
        let first_s = trip.took_s(builders.iter().filter_map(|builder| builder.held_us(id)).min());
        let last = builders.iter().position(|builder| {
            builder.held_us(id) == trip.arrived_us && builder.is_running(wait.from_us)
        });
        match last.filter(|_| 2.0 * first_s < wait.took_s) {
            Some(builder) => Wait { host: self.evidence.hosts[builder], ..wait },
            None => wait,
        }
    }

    /// Only the herd's percentiles are known. It is laid to the largest operator's host, or to the
    /// builders' if most of its time came after the acknowledgements.
    fn herd(&self, report: &hostile::Report, far_s: f64) -> Option<Phase> {
        let Evidence { plan, script, hosts, logs, .. } = self.evidence;
        let [saved, time] = report.herd_times()?;
        let builders = &hosts[..plan.builders()];
        let operator = [Parts::of(plan).ok()??.largest_operator().host];
        let answerable = if 2.0 * saved.p99_s < time.p99_s { builders } else { &operator };
        let from_us = script.blocks(plan).nth(1)?.as_micros() as u64;
        let waits = answerable.iter().flat_map(|&host| {
            [time.p90_s, time.max_s].map(|took_s| Wait { host, from_us, took_s })
        });
        let cores = median(builders.iter().map(|host| logs[*host].machine.cores as f64));
        let checks_s = f64::from(script.hostility?.herd) * SIGNATURES * self.signature_s / cores;
        Some(self.explain("the herd", far_s + checks_s, time, &Vec::from_iter(waits)))
    }

    fn phase(&self, name: &str, limit_s: f64, waits: Vec<Wait>) -> Phase {
        self.explain(name, limit_s, waits.iter().map(|wait| wait.took_s).collect(), &waits)
    }

    fn explain(&self, name: &str, limit_s: f64, time: Percentiles, waits: &[Wait]) -> Phase {
        let early = waits.iter().filter(|wait| wait.took_s <= time.p90_s);
        let spent: Sample = early.map(|it| self.evidence.logs[it.host].during(&it.span_us())).sum();
        let (mut causes, mut hosts) = (BTreeMap::new(), BTreeMap::new());
        for wait in waits.iter().filter(|wait| wait.took_s >= time.p99_s) {
            *causes.entry(self.cause(wait)).or_default() += 1;
            *hosts.entry(wait.host).or_default() += 1;
        }
        let percent = SHARES.map(|counter| spent.percent(counter));
        Phase { name: name.to_owned(), limit_s, time, percent, causes, hosts }
    }

    fn cause(&self, wait: &Wait) -> &'static str {
        let (log, span_us) = (&self.evidence.logs[wait.host], wait.span_us());
        let (Machine { signature_us, .. }, spent) = (log.machine, log.during(&span_us));
        let is_slower = signature_us / 1e6 > SLOWER * self.signature_s
            || spent.percent(Counter::Stolen) > MUCH_PERCENT;
        match spent.idle_percent() < FULL_IDLE_PERCENT {
            _ if self.evidence.has_fault(wait.host, &span_us) => "a fault",
            true if is_slower => "a slower machine",
            true => "a full host",
            false if spent.percent(Counter::DiskWaitMs) > MUCH_PERCENT => "the disk",
            false => "waiting for others",
        }
    }
}

impl Wait {
    fn span_us(&self) -> Range<u64> {
        self.from_us..self.from_us + (1e6 * self.took_s.min(LONGEST_S)) as u64
    }
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    values.collect::<Percentiles>().p50_s
}

/// The three largest of some counts, as shares of all.
fn leading(counts: &BTreeMap<impl fmt::Display, usize>) -> String {
    let (mut rows, all) = (Vec::from_iter(counts), counts.values().sum::<usize>());
    rows.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
    let shares =
        rows.iter().take(3).map(|(name, count)| format!("{name} ({}%)", 100 * **count / all));
    Vec::from_iter(shares).join(", ")
}

impl fmt::Display for Phases {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{:<73}Up to the p90, % of the cores' time{:>19}",
            "Where the time goes", "A task waited for"
        )?;
        write!(f, "{:<32}  limit s     p50     p90     p99    last", "")?;
        writeln!(f, " computing kernel disk idle stolen   a core the disk")?;
        for Phase { name, limit_s, time, percent, .. } in &self.0 {
            write!(f, "{name:<32}{limit_s:>9.4}")?;
            let times = [time.p50_s, time.p90_s, time.p99_s, time.max_s];
            times.iter().try_for_each(|time_s| write!(f, "{:>8}", Seconds(*time_s)))?;
            let mut columns = percent.iter().zip([10, 7, 5, 5, 7, 9, 9]);
            columns.try_for_each(|(percent, width)| write!(f, "{percent:>width$.0}"))?;
            writeln!(f)?;
        }
        writeln!(f, "Why the slowest 1% were last")?;
        for Phase { name, causes, hosts, .. } in &self.0 {
            writeln!(f, "{name:<32}{}; hosts {}", leading(causes), leading(hosts))?;
        }
        writeln!(f)
    }
}
