//! Every block has the same work, and a tie goes to the first seen. So for as long as a node's
//! process lives, its tip changes only to a higher one.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;

use bitcoin::BlockHash;

use crate::event::Event;
use crate::line::Line;
use crate::{Check, History, Report};

/// All that any file saw of one node.
#[derive(Default)]
struct Record<'a> {
    polls: Vec<Poll<'a>>,
    /// A moment at which it had no process, and the first answer after that. A restart can be so
    /// quick that only one file shows it.
    restarts: Vec<(u64, u64)>,
    /// When each file found it down, which may mean restarted or only paused.
    outages: Vec<(&'a str, u64)>,
    /// From each file's first poll to its last.
    watches: HashMap<&'a str, RangeInclusive<u64>>,
}

/// The node was on this tip at some moment between the two times.
struct Poll<'a> {
    asked_us: u64,
    at_us: u64,
    hash: &'a BlockHash,
    height: Option<u32>,
    /// Whether it was recorded as the first after a restart.
    is_return: bool,
    /// The process that answered, if only one can have.
    process: Cell<Option<usize>>,
    line: &'a Line,
}

pub(super) fn judge(history: &History, report: &mut Report) {
    let mut records: BTreeMap<usize, Record> = BTreeMap::new();
    for (event, line) in &history.observations {
        match event {
            Event::Tip(it) | Event::Returned { sighting: it, .. } => {
                let record = records.entry(it.node).or_default();
                let (at_us, asked_us) = (it.at_us, it.at_us.saturating_sub(it.took_us));
                let height = history.chain.height(&it.hash);
                let (hash, process) = (&it.hash, Cell::new(None));
                let is_return = matches!(event, Event::Returned { .. });
                record.polls.push(Poll { asked_us, at_us, hash, height, is_return, process, line });
                let watch = record.watches.entry(line.file()).or_insert(at_us..=at_us);
                *watch = *watch.start()..=at_us;
                if let Event::Returned { absent_us, .. } = event {
                    record.restarts.push((*absent_us, at_us));
                }
            }
            Event::Liveness { at_us, node, running: false } => {
                records.entry(*node).or_default().outages.push((line.file(), *at_us));
            }
            _ => {}
        }
    }
    for record in records.values_mut() {
        record.polls.sort_by_key(|poll| poll.at_us);
        record.tell_processes_apart();
        record.polls.iter().for_each(|poll| record.judge(poll, report));
        report.totals.reorganizations += record.departures(history);
    }
}

impl Record<'_> {
    fn tell_processes_apart(&mut self) {
        let answered_between = |from_us, until_us| {
            self.polls.iter().any(|poll| poll.asked_us > from_us && poll.at_us <= until_us)
        };
        // An outage that is part of a known restart is no sign of another.
        self.outages.retain(|&(_, at_us)| {
            let mut later = self.restarts.iter().filter(|(_, back_us)| at_us <= *back_us);
            later.all(|(absent_us, _)| answered_between(at_us, *absent_us))
        });
        // Nor is one that a file which tells of restarts saw end without one.
        self.outages.retain(|&(file, at_us)| {
            let own = || self.polls.iter().filter(|poll| poll.line.file() == file);
            let next = own().find(|poll| poll.at_us > at_us);
            !own().any(|poll| poll.is_return) || next.is_none_or(|poll| poll.is_return)
        });
        // Two files may have seen one restart.
        self.restarts.sort_unstable();
        self.restarts.dedup_by(|later, earlier| !answered_between(earlier.0, later.0));
        for poll in &self.polls {
            let (first, last) = self.processes(poll).into_inner();
            poll.process.set((first == last).then_some(first));
        }
        // A poll that spans a restart may fit only one side of it, and may then rule out others.
        while let Some((poll, process)) = self.polls.iter().find_map(|poll| {
            let undecided = self.processes(poll).filter(|_| poll.process.get().is_none());
            let mut fitting = undecided.filter(|process| self.belie(poll, *process).is_none());
            Some((poll, fitting.next().filter(|_| fitting.next().is_none())?))
        }) {
            poll.process.set(Some(process));
        }
    }

    /// A poll is wrong if each process that could have answered it also gave one that belies it.
    fn judge(&self, poll: &Poll<'_>, report: &mut Report) {
        let Some(height) = poll.height else { return report.skip(Check::Tips) };
        let others: Option<Vec<_>> =
            self.processes(poll).map(|process| self.belie(poll, process)).collect();
        let problem = others.as_ref().map(|_| format!("a tip at height {height} is out of order"));
        let evidence = others.into_iter().flatten().chain([poll]).map(|poll| poll.line);
        report.judge(Check::Tips, problem, evidence);
    }

    /// An answer of this process which shows that it did not answer `poll`.
    fn belie(&self, poll: &Poll<'_>, process: usize) -> Option<&Poll<'_>> {
        self.polls.iter().find(|other| {
            other.process.get() == Some(process)
                && poll.contradicts(other)
                && !self.was_down_between(poll, other)
        })
    }

    /// The processes that could have answered a poll, numbered from the first.
    fn processes(&self, poll: &Poll<'_>) -> RangeInclusive<usize> {
        let process = |at_us| self.restarts.partition_point(|(absent_us, _)| *absent_us < at_us);
        process(poll.asked_us)..=process(poll.at_us)
    }

    /// Whether every file that was watching found the node down between two polls.
    fn was_down_between(&self, a: &Poll<'_>, b: &Poll<'_>) -> bool {
        let (from, to) = if a.at_us <= b.at_us { (a, b) } else { (b, a) };
        let saw_it_down = |file: &str| {
            let from_us = if file == from.line.file() { from.at_us } else { from.asked_us };
            self.outages
                .iter()
                .any(|(by, at_us)| *by == file && (from_us..to.asked_us).contains(at_us))
        };
        let watching = self.watches.iter().filter(|(_, watch)| watch.contains(&from.at_us));
        let files = watching.map(|(file, _)| *file);
        files.chain([to.line.file()]).all(saw_it_down)
    }

    /// How many tips one process left for another branch.
    fn departures(&self, history: &History) -> usize {
        let left = self.polls.iter().zip(self.polls.iter().skip(1)).filter(|(old, new)| {
            old.height < new.height
                && old.process == new.process
                && history.chain.branch(new.hash).is_some_and(|branch| !branch.contains(old.hash))
        });
        left.map(|(old, _)| old.hash).collect::<HashSet<_>>().len()
    }
}

impl Poll<'_> {
    /// Whether one process cannot have given both answers. Polls of two files that overlap may have
    /// been answered in either order.
    fn contradicts(&self, other: &Self) -> bool {
        let (low, high) = if self.height <= other.height { (self, other) } else { (other, self) };
        let is_same_file = low.line.file() == high.line.file();
        let fell = high.at_us <= if is_same_file { low.at_us } else { low.asked_us };
        low.height.is_some() && low.hash != high.hash && (low.height == high.height || fell)
    }
}
