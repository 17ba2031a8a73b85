//! Costs and times as they change in the course of a run. Each host reads its meters once a minute.

use std::fmt;
use std::time::Duration;

use ferro_launcher::{Member, Process};
use ferro_measure::{Ledger, Percentiles, Seconds};
use serde::{Deserialize, Serialize};
use tokio::time::sleep_until;

use super::machine::Sample;
use crate::{Run, closing};

pub(super) const MINUTE: Duration = Duration::from_secs(60);
/// A longer run is shown by periods of ten minutes.
const MOST_MINUTES: usize = 20;
const MIB: f64 = (1 << 20) as f64;

/// One host's minute, or the sum of many.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Reading {
    accepted_txs: u64,
    accepted_bytes: u64,
    /// What the relays spent, and the builders.
    spent: [Spent; 2],
    /// The host's idle time and all its time, in the kernel's ticks.
    ticks: [u64; 2],
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Spent {
    nodes: u64,
    cpu_us: u64,
    received_bytes: u64,
    peak_memory_bytes: u64,
}

/// Some minutes of the whole network. A figure that could not be measured is not a number.
#[derive(Clone, Debug, Serialize)]
struct Period {
    until_minute: usize,
    accepted_tx_per_s: f64,
    /// Full pools turn calls away, so the cost of each transaction can rise while this is level.
    relay_cores: f64,
    relay_cpu_us_per_tx: f64,
    relay_bytes_per_byte: f64,
    relay_peak_mib: f64,
    builder_cpu_us_per_tx: f64,
    builder_peak_mib: f64,
    /// Of the hosts that have relays.
    idle_percent: f64,
    rescues: Percentiles,
    rescues_by_gossip: Percentiles,
    payments: Percentiles,
}

/// A whole run's periods.
#[derive(Clone, Debug, Serialize)]
#[serde(transparent)]
pub struct Periods(Vec<Period>);

/// The minutes of a run, as the merge fills them in.
pub(super) struct Minutes(Vec<Minute>);

#[derive(Clone, Default)]
struct Minute {
    reading: Reading,
    /// Of rescues by courier, rescues by gossip, and ordinary traffic.
    times_s: [Vec<f64>; 3],
}

/// Reads the meters of the nodes that `count`, for each whole minute of the traffic from now on.
pub(super) async fn read(
    run: &Run,
    share: &[Member],
    counts: &[bool],
    record: impl Fn(usize, Reading),
) {
    let minutes = run.setup.profile.duration.as_secs() / MINUTE.as_secs();
    let first = run.start.elapsed().as_secs().div_ceil(MINUTE.as_secs());
    let mut last = None;
    for minute in first..=minutes {
        sleep_until(run.start + MINUTE * minute as u32).await;
        let ticks = Sample::since_boot().idle_and_all_ticks();
        let (tally, meters) =
            tokio::join!(run.recorder.read(Ledger::tally), closing::read_meters(&run.nodes));
        let Some((old_ticks, old_tally, old_meters)) = last.replace((ticks, tally, meters.clone()))
        else {
            continue;
        };
        let mut reading = Reading {
            accepted_txs: (tally.accepted_txs - old_tally.accepted_txs) as u64,
            accepted_bytes: tally.accepted_bytes - old_tally.accepted_bytes,
            ..Reading::default()
        };
        for (node, (then, now)) in old_meters.into_iter().zip(meters).enumerate() {
            let Some((then, now)) = then.zip(now).filter(|_| counts[node]) else { continue };
            let Some((cpu_then_us, cpu_us)) = then.cpu_us.zip(now.cpu_us) else { continue };
            let peak = run.nodes[node].process.and_then(Process::peak_memory_bytes);
            reading.spent[usize::from(share[node].builder)].add(Spent {
                nodes: 1,
                cpu_us: cpu_us.saturating_sub(cpu_then_us),
                received_bytes: now.received_bytes.saturating_sub(then.received_bytes),
                peak_memory_bytes: peak.unwrap_or(0),
            });
        }
        if reading.spent[0].nodes > 0 {
            reading.ticks = [0, 1].map(|nth| ticks[nth].saturating_sub(old_ticks[nth]));
        }
        record(minute as usize - 1, reading);
    }
}

impl Minutes {
    pub(super) fn new(duration: Duration) -> Self {
        Self(vec![Minute::default(); (duration.as_secs() / MINUTE.as_secs()) as usize])
    }

    pub(super) fn add_reading(&mut self, minute: usize, reading: Reading) {
        self.0.get_mut(minute).into_iter().for_each(|period| period.reading.add(reading));
    }

    pub(super) fn add_accepted(&mut self, package: &ferro_workload::Submission) {
        let Some(Minute { reading, .. }) = self.at(package.scheduled_us) else { return };
        reading.accepted_txs += package.txs.len() as u64;
        reading.accepted_bytes += package.txs.iter().map(|tx| u64::from(tx.size())).sum::<u64>();
    }

    pub(super) fn add_time(&mut self, package: &ferro_workload::Submission, time_s: f64) {
        let column = if package.class.is_rescue() { usize::from(package.by_gossip) } else { 2 };
        self.at(package.scheduled_us)
            .into_iter()
            .for_each(|period| period.times_s[column].push(time_s));
    }

    pub(super) fn into_periods(self) -> Periods {
        let length = if self.0.len() > MOST_MINUTES { 10 } else { 1 };
        let period = |(nth, minutes): (usize, &[Minute])| Period::new(nth * length, minutes);
        Periods(self.0.chunks(length).enumerate().map(period).collect())
    }

    fn at(&mut self, at_us: u64) -> Option<&mut Minute> {
        self.0.get_mut((u128::from(at_us) / MINUTE.as_micros()) as usize)
    }
}

impl Period {
    fn new(first_minute: usize, minutes: &[Minute]) -> Self {
        let mut sum = Reading::default();
        minutes.iter().for_each(|minute| sum.add(minute.reading));
        let (Reading { spent: [relays, builders], ticks, .. }, count) = (sum, minutes.len() as f64);
        let each = |total: u64, kind: Spent| total as f64 / kind.nodes as f64;
        let [txs, bytes] = [sum.accepted_txs, sum.accepted_bytes].map(|all| all as f64 / count);
        let times = |column: usize| {
            minutes.iter().flat_map(|period| &period.times_s[column]).copied().collect()
        };
        Self {
            until_minute: first_minute + minutes.len(),
            accepted_tx_per_s: txs / MINUTE.as_secs_f64(),
            relay_cores: each(relays.cpu_us, relays) / MINUTE.as_micros() as f64,
            relay_cpu_us_per_tx: each(relays.cpu_us, relays) / txs,
            relay_bytes_per_byte: each(relays.received_bytes, relays) / bytes,
            relay_peak_mib: each(relays.peak_memory_bytes, relays) / MIB,
            builder_cpu_us_per_tx: each(builders.cpu_us, builders) / txs,
            builder_peak_mib: each(builders.peak_memory_bytes, builders) / MIB,
            idle_percent: 100.0 * ticks[0] as f64 / ticks[1] as f64,
            rescues: times(0),
            rescues_by_gossip: times(1),
            payments: times(2),
        }
    }
}

impl Reading {
    fn add(&mut self, other: Self) {
        self.accepted_txs += other.accepted_txs;
        self.accepted_bytes += other.accepted_bytes;
        for nth in [0, 1] {
            self.spent[nth].add(other.spent[nth]);
            self.ticks[nth] += other.ticks[nth];
        }
    }
}

impl Spent {
    fn add(&mut self, other: Self) {
        self.nodes += other.nodes;
        self.cpu_us += other.cpu_us;
        self.received_bytes += other.received_bytes;
        self.peak_memory_bytes += other.peak_memory_bytes;
    }
}

impl fmt::Display for Periods {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return Ok(());
        }
        writeln!(
            f,
            "Until   Taken  A relay's mean             Hosts  A builder's   p99 s                    Slowest"
        )?;
        writeln!(
            f,
            "minute   tx/s  cores  µs/tx   B/B   MiB    idle  µs/tx   MiB   courier  gossip ordinary       s"
        )?;
        for it in &self.0 {
            write!(f, "{:>6}{:>7.0}", it.until_minute, it.accepted_tx_per_s)?;
            write!(f, "{:>7.3}", it.relay_cores)?;
            write!(f, "{:>7.1}{:>6.2}", it.relay_cpu_us_per_tx, it.relay_bytes_per_byte)?;
            write!(f, "{:>6.0}{:>7.0}%", it.relay_peak_mib, it.idle_percent)?;
            write!(f, "{:>7.1}{:>6.0}  ", it.builder_cpu_us_per_tx, it.builder_peak_mib)?;
            let times = [it.rescues, it.rescues_by_gossip, it.payments];
            times.iter().try_for_each(|time| write!(f, "{:>8}", Seconds(time.p99_s)))?;
            writeln!(
                f,
                "{:>9}",
                Seconds(times.iter().map(|column| column.max_s).fold(f64::NAN, f64::max))
            )?;
        }
        writeln!(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_hour_is_shown_by_ten_minutes_and_a_node_that_was_not_read_lowers_no_mean() {
        let mut minutes = Minutes::new(60 * MINUTE);
        for minute in 0..60 {
            let (nodes, cpu_us) = (1 + minute % 2, if minute < 50 { 3_000 } else { 6_000 });
            let relays = Spent { nodes, cpu_us: nodes * cpu_us, ..Spent::default() };
            let spent = [relays, Spent::default()];
            minutes.add_reading(
                minute as usize,
                Reading { accepted_txs: 100, spent, ..Reading::default() },
            );
        }
        let costs = minutes.into_periods().0.into_iter().map(|period| period.relay_cpu_us_per_tx);
        assert_eq!(costs.collect::<Vec<_>>(), [30.0, 30.0, 30.0, 30.0, 30.0, 60.0]);
    }
}
