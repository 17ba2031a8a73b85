//! The one excuse for lateness: a package's clock stops while a recorded fault cuts it off.
//!
//! A package is cut off while a split keeps every node that has it from 95% of the running builders,
//! or while no builder runs at all. Nothing else stops the clock, and nothing restarts it. So lost
//! packets, a dead builder and the time that links take to come back are all charged to the nodes.
//! So is the death of the wallet's own node, unless that wallet cannot turn to another.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use crate::History;
use crate::event::{Event, Fault};

/// How long the builders have to answer a node, when no fault is in the way.
const ROUND_TRIP_US: u64 = 2_000_000;
/// How long links have to come back after a fault.
const RELINK_US: u64 = 5_000_000;

/// The faults of a history, and when each node was seen to be down.
pub(crate) struct Outages<'a> {
    history: &'a History,
    faults: Vec<&'a Fault>,
    down_us: HashMap<usize, Vec<Range<u64>>>,
    /// Every moment at which a fault or an outage began or ended.
    changes_us: BTreeSet<u64>,
}

/// A node that has a package, or that is being offered it.
#[derive(Clone, Debug)]
pub(crate) struct Holder {
    pub node: usize,
    /// When it counts.
    pub during_us: Range<u64>,
    /// Whether the wallet has no other node, so that the package is cut off while this one is down.
    pub is_only_node: bool,
}

/// How a stretch of a package's life was spent.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Clock<'a> {
    /// The time during which it was not cut off.
    pub running_us: u64,
    /// The fault that cut it off for longest, if any did.
    pub stopped_by: Option<&'a Fault>,
}

impl<'a> Outages<'a> {
    pub fn new(history: &'a History) -> Self {
        let (mut faults, mut down_us) = (Vec::new(), HashMap::<_, Vec<_>>::new());
        let (mut changes_us, mut down_since_us) = (BTreeSet::new(), HashMap::new());
        for (event, line) in &history.observations {
            match *event {
                Event::Fault(ref fault) => {
                    changes_us.extend([fault.from_us, fault.until_us]);
                    faults.push(fault);
                }
                Event::Liveness { at_us, node, running } => {
                    changes_us.insert(at_us);
                    if !running {
                        down_since_us.entry((line.file(), node)).or_insert(at_us);
                    } else if let Some(since_us) = down_since_us.remove(&(line.file(), node)) {
                        down_us.entry(node).or_default().push(since_us..at_us);
                    }
                }
                // A restart can be too quick for any poll to fail.
                Event::Returned { sighting, absent_us } => {
                    changes_us.extend([absent_us, sighting.at_us]);
                    down_us.entry(sighting.node).or_default().push(absent_us..sighting.at_us);
                }
                _ => {}
            }
        }
        for ((_, node), since_us) in down_since_us {
            down_us.entry(node).or_default().push(since_us..u64::MAX);
        }
        Self { history, faults, down_us, changes_us }
    }

    /// Times a package that these nodes hold, on its way to the builders.
    pub fn clock(&self, holders: &[Holder], span_us: Range<u64>) -> Clock<'a> {
        self.time(holders, span_us, |at_us| self.cut_off_from_builders(holders, at_us))
    }

    /// The same on its way to one builder.
    pub fn clock_to(&self, builder: usize, holders: &[Holder], span_us: Range<u64>) -> Clock<'a> {
        self.time(holders, span_us, |at_us| self.cut_off(holders, &[builder], 1, at_us))
    }

    fn time(
        &self,
        holders: &[Holder],
        span_us: Range<u64>,
        obstacle_at: impl Fn(u64) -> Option<&'a Fault>,
    ) -> Clock<'a> {
        let mut clock = Clock::default();
        if span_us.is_empty() {
            return clock;
        }
        let own = holders.iter().flat_map(|holder| [holder.during_us.start, holder.during_us.end]);
        let mut moments: BTreeSet<_> = own.filter(|at_us| span_us.contains(at_us)).collect();
        moments.extend(self.changes_us.range(span_us.clone()));
        moments.extend([span_us.start, span_us.end]);
        let mut stops: Vec<(&Fault, u64)> = Vec::new();
        for (&from_us, &until_us) in moments.iter().zip(moments.iter().skip(1)) {
            let length_us = until_us - from_us;
            let Some(fault) = obstacle_at(from_us) else {
                clock.running_us += length_us;
                continue;
            };
            match stops.iter_mut().find(|(known, _)| std::ptr::eq(*known, fault)) {
                Some((_, total_us)) => *total_us += length_us,
                None => stops.push((fault, length_us)),
            }
        }
        clock.stopped_by =
            stops.into_iter().max_by_key(|(_, total_us)| *total_us).map(|total| total.0);
        clock
    }

    /// The fault that keeps every holder from `needed` of the `targets` at this moment, if one does.
    pub fn cut_off(
        &self,
        holders: &[Holder],
        targets: &[usize],
        needed: usize,
        at_us: u64,
    ) -> Option<&'a Fault> {
        let is_down = |holder: &Holder| self.is_down(holder.node, at_us);
        let obstacle = |holder: &Holder| {
            if holder.is_only_node && is_down(holder) {
                return self.fault_on(holder.node, at_us);
            }
            self.in_force(at_us).find(|split| {
                let side = |node: &usize| split.side.contains(node);
                targets.iter().filter(|target| side(target) == side(&holder.node)).count() < needed
            })
        };
        let present = holders.iter().filter(|holder| holder.during_us.contains(&at_us));
        // A node that is down passes nothing on, so it counts only while there is no other.
        let any_runs = !present.clone().all(is_down);
        let mut obstacles = present.filter(|holder| !(any_runs && is_down(holder))).map(obstacle);
        let first = obstacles.next()??;
        obstacles.all(|obstacle| obstacle.is_some()).then_some(first)
    }

    /// The fault that had filled a node's disk at some moment between these times, if one had.
    pub fn full_disk(&self, node: usize, from_us: u64, until_us: u64) -> Option<&'a Fault> {
        self.faults.iter().copied().find(|fault| {
            fault.kind == Fault::FULL_DISK
                && fault.nodes.contains(&node)
                && fault.from_us <= until_us
                && from_us <= fault.until_us
        })
    }

    /// By when `node` must have heard every builder, if it began to ask at `from_us`.
    pub fn heard_builders_us(&self, node: usize, from_us: u64) -> u64 {
        let is_involved = |other: &usize| *other == node || *other < self.history.builders;
        let mut faults: Vec<_> = self
            .faults
            .iter()
            .filter(|fault| {
                fault.nodes.is_empty()
                    || !fault.side.is_empty()
                    || fault.nodes.iter().any(is_involved)
            })
            .collect();
        faults.sort_by_key(|fault| fault.from_us);
        faults.into_iter().fold(
            from_us.saturating_add(ROUND_TRIP_US),
            |heard_us, fault| match fault.from_us < heard_us {
                true => heard_us.max(fault.until_us.saturating_add(RELINK_US + ROUND_TRIP_US)),
                false => heard_us,
            },
        )
    }

    /// The first moment, from `at_us` on, at which a node was down.
    pub fn next_down_us(&self, node: usize, at_us: u64) -> u64 {
        let unended =
            self.down_us.get(&node).into_iter().flatten().filter(|outage| outage.end > at_us);
        unended.map(|down| down.start.max(at_us)).min().unwrap_or(u64::MAX)
    }

    /// The last moment, up to `at_us`, at which a node was down.
    pub fn last_down_us(&self, node: usize, at_us: u64) -> u64 {
        let begun =
            self.down_us.get(&node).into_iter().flatten().filter(|outage| outage.start <= at_us);
        begun.map(|down| down.end.min(at_us)).max().unwrap_or(0)
    }

    fn cut_off_from_builders(&self, holders: &[Holder], at_us: u64) -> Option<&'a Fault> {
        let builders = 0..self.history.builders;
        let running: Vec<_> =
            builders.clone().filter(|builder| !self.is_down(*builder, at_us)).collect();
        if running.is_empty() {
            return builders
                .map(|builder| self.fault_on(builder, at_us))
                .collect::<Option<Vec<_>>>()?
                .pop();
        }
        self.cut_off(holders, &running, (95 * running.len()).div_ceil(100), at_us)
    }

    fn is_down(&self, node: usize, at_us: u64) -> bool {
        self.down_us.get(&node).into_iter().flatten().any(|down| down.contains(&at_us))
    }

    fn fault_on(&self, node: usize, at_us: u64) -> Option<&'a Fault> {
        self.in_force(at_us).find(|fault| fault.nodes.contains(&node))
    }

    fn in_force(&self, at_us: u64) -> impl Iterator<Item = &'a Fault> {
        self.faults
            .iter()
            .copied()
            .filter(move |fault| (fault.from_us..fault.until_us).contains(&at_us))
    }
}
