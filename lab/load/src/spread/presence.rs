//! Works out afterwards when enough builders held a package at once.

use std::ops::Range;

use ferro_measure::quorum;

/// What is known of one builder.
#[derive(Clone, Debug, Default)]
pub(super) struct Presence {
    /// When it was not running, in order.
    outages_us: Vec<Range<u64>>,
    /// For each timed package, when it was first seen there.
    held_us: Vec<Option<u64>>,
}

impl Presence {
    /// A builder that runs throughout and holds none of `packages`.
    pub(super) fn new(packages: usize) -> Self {
        Self { outages_us: Vec::new(), held_us: vec![None; packages] }
    }

    pub(super) fn set_running(&mut self, running: bool, at_us: u64) {
        match (self.outages_us.last_mut().filter(|outage| outage.end == u64::MAX), running) {
            (Some(outage), true) => outage.end = at_us,
            (None, false) => self.outages_us.push(at_us..u64::MAX),
            _ => {}
        }
    }

    pub(super) fn set_held(&mut self, package: usize, at_us: Option<u64>) {
        let held_us = &mut self.held_us[package];
        // A second sighting, after a restart, does not undo the first.
        *held_us = at_us.map(|at_us| held_us.unwrap_or(at_us));
    }

    /// When it was first seen to hold the package.
    pub(super) fn held_us(&self, package: usize) -> Option<u64> {
        self.held_us[package]
    }

    pub(super) fn is_running(&self, at_us: u64) -> bool {
        !self.outages_us.iter().any(|outage| outage.contains(&at_us))
    }

    /// A builder that has stopped since it was seen with the package gets no credit for it.
    fn holds(&self, package: usize, at_us: u64) -> bool {
        self.held_us[package].is_some_and(|since_us| {
            let interrupts = |outage: &Range<u64>| outage.start <= at_us && outage.end > since_us;
            since_us <= at_us && !self.outages_us.iter().any(interrupts)
        })
    }
}

/// The first moment at which 95% of the running builders held `package`. That is when one of them
/// got it, or when one that lacked it stopped.
pub(super) fn arrival_us<'a>(
    builders: impl IntoIterator<Item = &'a Presence, IntoIter: Clone>,
    package: usize,
) -> Option<u64> {
    let builders = builders.into_iter();
    let sightings = builders.clone().filter_map(|builder| builder.held_us[package]);
    let stops = builders.clone().flat_map(|builder| &builder.outages_us).map(|outage| outage.start);
    let mut moments: Vec<u64> = sightings.chain(stops).collect();
    moments.sort_unstable();
    moments.into_iter().find(|&at_us| {
        let running = builders.clone().filter(|builder| builder.is_running(at_us));
        running.clone().filter(|builder| builder.holds(package, at_us)).count()
            >= quorum(running.count())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn builders(held_us: impl IntoIterator<Item = Option<u64>>) -> Vec<Presence> {
        held_us.into_iter().map(|at| Presence { outages_us: vec![], held_us: vec![at] }).collect()
    }

    #[test]
    fn two_builders_of_forty_may_lag() {
        assert_eq!(arrival_us(&builders((1..=40).map(Some)), 0), Some(38));
        assert_eq!(arrival_us(&builders((1..=40).map(|at| (at > 3).then_some(at))), 0), None);
    }

    #[test]
    fn a_builder_is_waited_for_until_it_stops() {
        let mut builders = builders([Some(10), None]);
        builders[1].set_running(false, 500);
        assert_eq!(arrival_us(&builders, 0), Some(500));
    }

    #[test]
    fn what_was_dropped_or_lost_in_a_restart_does_not_count() {
        let mut restarted = builders([Some(10), Some(50)]);
        let mut dropped = restarted.clone();
        restarted[0].set_running(false, 20);
        restarted[0].set_running(true, 30);
        assert_eq!(arrival_us(&restarted, 0), None);
        dropped[0].set_held(0, None);
        dropped[0].set_held(0, Some(70));
        assert_eq!(arrival_us(&dropped, 0), Some(70));
    }
}
