//! What a run found, and how it is printed.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use ferro_measure::{Percentiles, Seconds};

use super::peers::Receipts;
use super::traffic::Traffic;

/// The traffic is reported in this many bands of feerate.
const BANDS: usize = 5;
/// A chunk that reaches every sink this soon was not shed.
const PROMPT: Duration = Duration::from_secs(2);

/// The findings of one run.
#[derive(Debug)]
pub struct Report {
    pub(super) passage: Passage,
    /// From `submitpackage` at the last node to the builder's pool.
    pub(super) local_rescues: Percentiles,
    pub(super) calls_per_s: f64,
    /// How long after the traffic ended every pool held all that is over its floor.
    pub(super) settled_after: Option<Duration>,
    pub(super) nodes: Vec<Usage>,
}

/// How the feeders' traffic reached the sinks. A chunk has arrived once every sink has all of it.
#[derive(Debug)]
pub(super) struct Passage {
    offered: usize,
    offered_per_s: f64,
    /// In the last three quarters of the traffic, when the queues have filled.
    passed_per_s: f64,
    arrived: usize,
    /// The chunks over the last node's floor that some sink never got.
    missing: usize,
    all: Percentiles,
    rescues: Percentiles,
    /// The share that was prompt, from the dearest band to the cheapest.
    prompt_shares: Vec<f64>,
}

/// What one node used, over the whole run.
#[derive(Debug)]
pub(super) struct Usage {
    pub(super) name: String,
    pub(super) accepted: f64,
    pub(super) cpu_s: f64,
    pub(super) main_loop_s: f64,
    pub(super) longest_turn_s: f64,
    pub(super) peak_memory_bytes: u64,
    pub(super) pauses: f64,
    pub(super) timeouts: f64,
    pub(super) duplicates: f64,
}

impl Report {
    /// Whether the pools caught up by themselves, and passed on all that they must.
    pub fn has_passed(&self) -> bool {
        self.settled_after.is_some() && self.passage.missing == 0
    }
}

impl Passage {
    pub(super) fn new(
        traffic: &Traffic,
        sinks: &[Arc<Receipts>],
        floor_sat_per_kvb: f64,
        duration: Duration,
    ) -> Self {
        let items = &traffic.items;
        let arrival = |index: usize| {
            let mut times = sinks.iter().map(|sink| sink.complete_at(index));
            times.try_fold(Duration::ZERO, |last, at| Some(last.max(at?)))
        };
        let took_s = |index: usize| {
            arrival(index).map_or(f64::INFINITY, |at| (at - items[index].due).as_secs_f64())
        };
        let count_txs = |is_counted: &dyn Fn(Duration) -> bool| -> usize {
            let counted = (0..items.len()).filter(|&index| arrival(index).is_some_and(is_counted));
            counted.map(|index| items[index].txs.len()).sum()
        };
        let prompt_share = |band: &[usize]| {
            let prompt = band.iter().filter(|&&index| took_s(index) <= PROMPT.as_secs_f64());
            prompt.count() as f64 / band.len() as f64
        };
        let steady = duration / 4..duration;
        let bands = traffic.best_first.chunks(items.len().div_ceil(BANDS).max(1));
        Self {
            offered: traffic.by_txid.len(),
            offered_per_s: traffic.by_txid.len() as f64 / duration.as_secs_f64(),
            passed_per_s: count_txs(&|at| steady.contains(&at)) as f64
                / (steady.end - steady.start).as_secs_f64(),
            arrived: count_txs(&|_| true),
            missing: count_missing(traffic, sinks, floor_sat_per_kvb),
            all: (0..items.len()).map(took_s).collect(),
            rescues: (0..items.len()).filter(|&at| items[at].is_rescue).map(took_s).collect(),
            prompt_shares: bands.map(prompt_share).collect(),
        }
    }
}

/// The chunks over a floor that some sink has yet to get.
pub(super) fn count_missing(
    traffic: &Traffic,
    sinks: &[Arc<Receipts>],
    floor_sat_per_kvb: f64,
) -> usize {
    let owed = (0..traffic.items.len())
        .filter(|&at| traffic.items[at].sat_per_kvb as f64 > floor_sat_per_kvb);
    owed.filter(|&at| sinks.iter().any(|sink| sink.complete_at(at).is_none())).count()
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Passage { offered, offered_per_s, passed_per_s, arrived, .. } = self.passage;
        writeln!(f, "offered {offered_per_s:.0} tx/s, passed on {passed_per_s:.0} tx/s")?;
        writeln!(f, "{arrived} of {offered} reached every sink, each checked byte for byte")?;
        write!(f, "within {PROMPT:?}, by fifths from the dearest:")?;
        for share in &self.passage.prompt_shares {
            write!(f, " {:.1}%", 100.0 * share)?;
        }
        writeln!(f)?;
        for (name, times) in [
            ("everything, feeders to sinks", self.passage.all),
            ("rescues, feeders to sinks", self.passage.rescues),
            ("rescues, wallet to builder", self.local_rescues),
        ] {
            let [p50, p99, max] = [times.p50_s, times.p99_s, times.max_s].map(Seconds);
            writeln!(f, "{name:<29} p50 {p50}  p99 {p99}  max {max}  (s, of {})", times.count)?;
        }
        if self.calls_per_s > 0.0 {
            writeln!(f, "callers sent {:.0} payments a second", self.calls_per_s)?;
        }
        self.nodes.iter().try_for_each(|node| writeln!(f, "{node}"))?;
        if let missing @ 1.. = self.passage.missing {
            writeln!(f, "FAILED: {missing} chunks over the floor never reached some sink")?;
        }
        match self.settled_after {
            Some(after) => writeln!(f, "settled {:.1} s after the traffic", after.as_secs_f64()),
            None => writeln!(f, "FAILED: the pools did not settle"),
        }
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, accepted, pauses, timeouts, duplicates, .. } = self;
        let [cpu_us, main_us] = [self.cpu_s, self.main_loop_s].map(|s| s * 1e6 / accepted);
        let (turn_ms, memory_mib) = (self.longest_turn_s * 1e3, self.peak_memory_bytes >> 20);
        write!(
            f,
            "{name}: {accepted} accepted at {cpu_us:.1} µs of CPU, {main_us:.1} µs of main loop; \
             longest turn {turn_ms:.0} ms; {memory_mib} MiB; {pauses} pauses, {timeouts} timeouts, \
             {duplicates} duplicates"
        )
    }
}
