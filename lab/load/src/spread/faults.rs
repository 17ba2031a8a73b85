//! The faults of a run as its hosts met them, which need not be as they were planned, and how the others fared.

use std::fmt;
use std::net::IpAddr;
use std::ops::Range;

use ferro_launcher::{Host, Plan};
use ferro_measure::{Gates, Percentiles, Seconds};
use serde::Serialize;
use serde_json::{Value, json};

use super::evidence::{Evidence, WAYS, micros};
use super::machine::Counter;
use super::presence::arrival_us;

/// What a narrow network carried is compared with this much time before it.
const BEFORE_NARROW_US: u64 = 30_000_000;

/// What happened to the hosts.
#[derive(Clone, Debug, Serialize)]
pub struct Faults {
    absences: Vec<Absence>,
    narrow: Option<Narrow>,
    cut: Option<Cut>,
}

#[derive(Clone, Debug, Serialize)]
struct Absence {
    host: usize,
    address: IpAddr,
    builders: usize,
    from_s: u64,
    /// Unless it never came back.
    until_s: Option<u64>,
}

#[derive(Clone, Debug, Serialize)]
struct Narrow {
    /// What one of those hosts received in the median second: before, and meanwhile.
    received_mbit: [f64; 2],
    #[serde(flatten)]
    spared: Spared,
}

#[derive(Clone, Debug, Serialize)]
struct Cut {
    /// For how long all of those hosts were silent at once.
    whole_s: f64,
    #[serde(flatten)]
    spared: Spared,
}

/// The packages that other hosts sent during a fault, timed to 95% of the builders that it spared.
#[derive(Clone, Debug, Serialize)]
struct Spared {
    hosts_struck: usize,
    span_us: Range<u64>,
    /// By each of [`WAYS`].
    times: [Percentiles; 3],
}

impl Faults {
    pub(super) fn new(evidence: &Evidence<'_>) -> Self {
        let hosts = evidence.plan.hosts().iter().zip(evidence.logs).enumerate();
        let absences = hosts.flat_map(|(host, (&Host { address, builders, .. }, log))| {
            log.absences_us.iter().map(move |span_us| {
                let until_s = (span_us.end < u64::MAX).then_some(span_us.end / 1_000_000);
                Absence { host, address, builders, from_s: span_us.start / 1_000_000, until_s }
            })
        });
        Self {
            absences: absences.collect(),
            narrow: Narrow::new(evidence),
            cut: Cut::new(evidence),
        }
    }

    pub(super) fn has_cut(&self) -> bool {
        self.cut.is_some()
    }

    /// The lines by which `ferro check` knows of the cut, and of what the `gates` counted, all of
    /// which it must then lay to the cut or fail.
    pub(super) fn history(&self, plan: &Plan, gates: Gates) -> Vec<Value> {
        let Some(Cut { spared: Spared { span_us, .. }, .. }) = &self.cut else { return Vec::new() };
        let side = plan.members().into_iter().filter(|node| plan.hosts()[node.host].cut_off);
        let side = Vec::from_iter(side.map(|node| node.index));
        let (Range { start, end }, Gates { late, deadlines_missed, .. }) = (span_us, gates);
        vec![
            json!({"fault": {"kind": "partition", "nodes": [], "side": side, "from_us": start, "until_us": end}}),
            json!({"measured": {"late": late, "deadlines_missed": deadlines_missed, "violations": []}}),
        ]
    }
}

impl Narrow {
    fn new(evidence: &Evidence<'_>) -> Option<Self> {
        let span_us = micros(evidence.script.narrow.as_ref()?);
        let logs = evidence.plan.hosts().iter().zip(evidence.logs).filter(|(it, _)| it.narrowed);
        let mbit = |span_us: &Range<u64>| {
            let seconds = logs.clone().flat_map(|(_, log)| log.seconds_of(span_us));
            let rates = seconds.map(|second| second.per_second(Counter::ReceivedKb) / 125.0);
            rates.collect::<Percentiles>().p50_s
        };
        let before_us = span_us.start.saturating_sub(BEFORE_NARROW_US)..span_us.start;
        let received_mbit = [mbit(&before_us), mbit(&span_us)];
        Some(Self { received_mbit, spared: Spared::new(evidence, span_us, |host| host.narrowed) })
    }
}

impl Cut {
    /// Nothing, unless there was a time at which every host that was to be cut off was silent.
    fn new(evidence: &Evidence<'_>) -> Option<Self> {
        let logs = evidence.plan.hosts().iter().zip(evidence.logs).filter(|(it, _)| it.cut_off);
        let silences = logs.map(|(_, log)| log.silence_us.clone()).collect::<Option<Vec<_>>>()?;
        let (span_us, whole_us) = extent(&silences)?;
        let spared = Spared::new(evidence, span_us, |host| host.cut_off);
        Some(Self { whole_s: whole_us as f64 / 1e6, spared })
    }
}

/// From the first start to the last end, and how long all the spans overlap, if they do.
fn extent(spans: &[Range<u64>]) -> Option<(Range<u64>, u64)> {
    let (starts, ends) = (spans.iter().map(|it| it.start), spans.iter().map(|it| it.end));
    let whole =
        ends.clone().min()?.checked_sub(starts.clone().max()?).filter(|whole| *whole > 0)?;
    Some((starts.min()?..ends.max()?, whole))
}

impl Spared {
    fn new(evidence: &Evidence<'_>, span_us: Range<u64>, is_struck: fn(&Host) -> bool) -> Self {
        let hosts = evidence.plan.hosts();
        let is_spared = |node: usize| !is_struck(&hosts[evidence.hosts[node]]);
        let builders = evidence.builders.iter().enumerate().filter(|(node, _)| is_spared(*node));
        let builders = builders.map(|(_, builder)| builder);
        let trips = evidence.trips().filter(|trip| {
            span_us.contains(&trip.package.scheduled_us) && is_spared(trip.package.entry_node)
        });
        let times = std::array::from_fn(|way| {
            let own = trips.clone().filter(|trip| trip.way() == way);
            own.map(|it| it.took_s(arrival_us(builders.clone(), it.package.id as usize))).collect()
        });
        Self { hosts_struck: hosts.iter().filter(|host| is_struck(host)).count(), span_us, times }
    }

    fn write(&self, f: &mut fmt::Formatter<'_>, name: &str, remark: &str) -> fmt::Result {
        let [from_s, until_s] = [self.span_us.start, self.span_us.end].map(|us| us as f64 / 1e6);
        let hosts = self.hosts_struck;
        writeln!(f, "{name:<10}{hosts} hosts from {from_s:.1} to {until_s:.1} s; {remark}")?;
        write!(f, "          the others' p99 meanwhile, to their own builders:")?;
        for (way, time) in WAYS.iter().zip(self.times) {
            write!(f, " {} s {way} ({});", Seconds(time.p99_s), time.count)?;
        }
        writeln!(f)
    }
}

impl fmt::Display for Faults {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Absence { host, builders, from_s, until_s, .. } in &self.absences {
            let until = until_s.map_or("the end".to_owned(), |until_s| format!("{until_s} s"));
            writeln!(
                f,
                "Absent    host {host}, with {builders} builders, from {from_s} s to {until}"
            )?;
        }
        if let Some(Narrow { received_mbit: [before, during], spared }) = &self.narrow {
            let remark = format!("each received {during:.0} Mbit/s, and {before:.0} before");
            spared.write(f, "Narrowed", &remark)?;
        }
        if let Some(Cut { whole_s, spared }) = &self.cut {
            spared.write(f, "Cut off", &format!("all of them for {whole_s:.1} s"))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_counts_only_if_all_its_hosts_were_silent_at_once() {
        assert_eq!(extent(&[10..70, 12..71]), Some((10..71, 58)));
        assert_eq!(extent(&[10..70, 80..81]), None);
        assert_eq!(extent(&[10..70, 30..30]), None);
        assert_eq!(extent(&[]), None);
    }
}
