//! What the merge has gathered, for the parts of the report that explain a run and do not judge it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use ferro_launcher::Plan;
use ferro_measure::{Answer, Event};
use ferro_workload::Submission;

use super::Script;
use super::machine::{Machine, Sample};
use super::presence::Presence;

/// What one host recorded of itself.
#[derive(Clone, Debug, Default)]
pub(super) struct Log {
    pub(super) machine: Machine,
    pub(super) seconds: BTreeMap<usize, Sample>,
    /// By builder, minute and kind.
    pub(super) messages: BTreeMap<(usize, usize), BTreeMap<String, u64>>,
    pub(super) absences_us: Vec<Range<u64>>,
    pub(super) silence_us: Option<Range<u64>>,
}

pub(super) struct Evidence<'a> {
    pub(super) plan: &'a Plan,
    pub(super) script: &'a Script,
    pub(super) builders: &'a [Presence],
    pub(super) logs: &'a [Log],
    /// The host of each node.
    pub(super) hosts: Vec<usize>,
    timed: &'a [Submission],
    trips: BTreeMap<u64, Trip<'a>>,
}

/// An eligible package that was sent.
pub(super) struct Trip<'a> {
    pub(super) package: &'a Submission,
    pub(super) saved_us: Option<u64>,
    pub(super) arrived_us: Option<u64>,
}

/// The three ways to the builders, in the order of [`Trip::way`].
pub(super) const WAYS: [&str; 3] = ["by courier", "without one", "by sendrawtransaction"];

impl<'a> Evidence<'a> {
    pub(super) fn new(
        plan: &'a Plan,
        script: &'a Script,
        timed: &'a [Submission],
        builders: &'a [Presence],
        logs: &'a [Log],
    ) -> Self {
        let hosts = plan.members().iter().map(|node| node.host).collect();
        Self { plan, script, builders, logs, hosts, timed, trips: BTreeMap::new() }
    }

    /// Takes the history's next event.
    pub(super) fn note(&mut self, event: &Event) {
        match *event {
            Event::Sent { ref submission, .. } if submission.eligible => {
                let package = &self.timed[submission.id as usize];
                self.trips.insert(package.id, Trip { package, saved_us: None, arrived_us: None });
            }
            Event::Answered { at_us, id, answer: Answer::Accepted, .. } => {
                self.trips.entry(id).and_modify(|trip| trip.saved_us = Some(at_us));
            }
            Event::Arrived { at_us, id } => {
                self.trips.entry(id).and_modify(|trip| trip.arrived_us = Some(at_us));
            }
            _ => {}
        }
    }

    pub(super) fn trips(&self) -> impl Iterator<Item = &Trip<'a>> + Clone {
        self.trips.values()
    }

    /// Whether a fault was on `host` at some moment of this span.
    pub(super) fn has_fault(&self, host: usize, span_us: &Range<u64>) -> bool {
        let narrow = self.script.narrow.as_ref().filter(|_| self.plan.hosts()[host].narrowed);
        let Log { absences_us, silence_us, .. } = &self.logs[host];
        let mut faults = absences_us.iter().chain(silence_us).cloned().chain(narrow.map(micros));
        faults.any(|fault| fault.start <= span_us.end && span_us.start < fault.end)
    }
}

impl Log {
    /// The sum of the seconds that this span touches.
    pub(super) fn during(&self, span_us: &Range<u64>) -> Sample {
        self.seconds_of(span_us).sum()
    }

    pub(super) fn seconds_of(&self, span_us: &Range<u64>) -> impl Iterator<Item = Sample> {
        let [first, last] = [span_us.start, span_us.end.saturating_sub(1).max(span_us.start)];
        let seconds = (first / 1_000_000) as usize..=(last / 1_000_000) as usize;
        self.seconds.range(seconds).map(|(_, sample)| *sample)
    }
}

impl Trip<'_> {
    /// Its place in [`WAYS`].
    pub(super) fn way(&self) -> usize {
        if self.package.is_package() { usize::from(self.package.by_gossip) } else { 2 }
    }

    /// From when it was due until this moment, if that came.
    pub(super) fn took_s(&self, until_us: Option<u64>) -> f64 {
        let since = |at_us: u64| at_us.saturating_sub(self.package.scheduled_us) as f64 / 1e6;
        until_us.map_or(f64::INFINITY, since)
    }
}

pub(super) fn micros(span: &Range<Duration>) -> Range<u64> {
    span.start.as_micros() as u64..span.end.as_micros() as u64
}
