//! Each host's idle time and each builder's packets, by the minute.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use ferro_launcher::{Host, Plan};
use serde::Serialize;

use super::Script;
use super::evidence::{Log, micros};
use super::machine::{Counter, Machine};
use super::periods::MINUTE;

/// The two tables. A figure that could not be measured is not a number.
#[derive(Clone, Debug, Serialize)]
pub struct Hosts {
    hosts: Vec<HostRow>,
    builders: Vec<BuilderRow>,
}

#[derive(Clone, Debug, Serialize)]
struct HostRow {
    #[serde(flatten)]
    host: Host,
    #[serde(flatten)]
    machine: Machine,
    stolen_percent: f64,
    idle_percent: Vec<f64>,
}

/// One minute, with every figure for a second. The first three are those of the builder's host.
#[derive(Clone, Debug, Serialize)]
struct BuilderRow {
    builder: usize,
    until_minute: usize,
    packets: f64,
    resent: f64,
    received_mbit: f64,
    messages: BTreeMap<String, u64>,
}

impl Hosts {
    pub(super) fn new(plan: &Plan, script: &Script, logs: &[Log]) -> Self {
        let minutes = 0..script.profile.duration.as_secs().div_ceil(MINUTE.as_secs()) as usize;
        let during = |log: &Log, minute: usize| {
            log.during(&micros(&(MINUTE * minute as u32..MINUTE * (minute as u32 + 1))))
        };
        let hosts = plan.hosts().iter().zip(logs).map(|(host, log)| HostRow {
            host: *host,
            machine: log.machine,
            stolen_percent: log.during(&(0..u64::MAX)).percent(Counter::Stolen),
            idle_percent: minutes.clone().map(|nth| during(log, nth).idle_percent()).collect(),
        });
        let members = plan.members().into_iter().filter(|node| node.builder);
        let builders = members.flat_map(|node| minutes.clone().map(move |minute| (node, minute)));
        let builders = builders.map(|(node, minute)| {
            let (log, sample) = (&logs[node.host], during(&logs[node.host], minute));
            let mut messages = log.messages.get(&(node.index, minute)).cloned().unwrap_or_default();
            messages.values_mut().for_each(|count| *count /= MINUTE.as_secs());
            BuilderRow {
                builder: node.index,
                until_minute: minute + 1,
                packets: sample.per_second(Counter::Packets),
                resent: sample.per_second(Counter::ResentSegments),
                received_mbit: sample.per_second(Counter::ReceivedKb) / 125.0,
                messages,
            }
        });
        Self { hosts: hosts.collect(), builders: builders.collect() }
    }
}

impl fmt::Display for Hosts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Host  runs             cores  µs a signature  stolen  idle % in each minute")?;
        for (number, row) in self.hosts.iter().enumerate() {
            let runs = match row.host {
                Host { attacks: true, .. } => "attackers".to_owned(),
                Host { stands_in: 1.., relays, .. } => format!("{relays} stand-ins"),
                Host { wallets: count @ 1.., .. } => format!("{count} wallets"),
                Host { builders: 0, relays, .. } => format!("{relays} relays"),
                Host { builders, relays, .. } => {
                    format!("{builders} of {} build", builders + relays)
                }
            };
            let Machine { cores, signature_us, .. } = row.machine;
            write!(f, "{number:>4}  {runs:<17}{cores:>5}{signature_us:>16.0}")?;
            write!(f, "{:>7.0}%", row.stolen_percent)?;
            row.idle_percent.iter().try_for_each(|idle| write!(f, "{idle:>4.0}"))?;
            writeln!(f)?;
        }
        let kinds = BTreeSet::from_iter(self.builders.iter().flat_map(|row| row.messages.keys()));
        let (errands, kinds): (Vec<_>, Vec<_>) = kinds.into_iter().partition(|it| it.contains(' '));
        let minutes = BTreeSet::from_iter(self.builders.iter().map(|row| row.until_minute));
        writeln!(f, "\nThe median builder's kB a second, in each minute")?;
        for errand in errands {
            write!(f, "  {errand:<20}")?;
            for minute in &minutes {
                let rows = self.builders.iter().filter(|row| row.until_minute == *minute);
                let mut all = Vec::from_iter(rows.filter_map(|row| row.messages.get(errand)));
                all.sort_unstable();
                write!(f, "{:>7}", all.get(all.len() / 2).map_or(0, |bytes| **bytes / 1_000))?;
            }
            writeln!(f)?;
        }
        writeln!(f, "\nIn a second      its host's              messages received")?;
        write!(f, "Builder minute  packets  resent Mbit in")?;
        kinds.iter().try_for_each(|kind| write!(f, "{kind:>10}"))?;
        writeln!(f)?;
        for BuilderRow { builder, until_minute, packets, resent, received_mbit, messages } in
            &self.builders
        {
            write!(
                f,
                "{builder:>7}{until_minute:>7}{packets:>9.0}{resent:>8.0}{received_mbit:>8.0}"
            )?;
            for kind in kinds.iter().filter(|_| !messages.is_empty()) {
                write!(f, "{:>10}", messages.get(*kind).unwrap_or(&0))?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
