//! The nodes themselves: their tips, their restarts, and whether they stay up.

use std::collections::{BTreeMap, HashSet};

use crate::event::{Event, Sighting};
use crate::history::Line;
use crate::{Check, History, Report};

/// What was seen of one node.
#[derive(Default)]
struct Life<'a> {
    /// Its tips, from every file.
    tips: Vec<(&'a Sighting, &'a Line)>,
    /// Each tip's height, or `None` when it stopped answering, in order of time.
    heights: BTreeMap<u64, Option<u32>>,
    /// When each file found it down.
    outages: Vec<(&'a str, u64)>,
    /// Moments at which it had no process.
    absences: Vec<u64>,
    /// When it was starting and not yet ready.
    starts: Vec<(u64, u64)>,
}

pub(super) fn judge(history: &History, report: &mut Report) {
    let mut lives: BTreeMap<usize, Life> = BTreeMap::new();
    for (event, line) in &history.observations {
        match event {
            Event::Tip(sighting) | Event::Returned { sighting, .. } => {
                let life = lives.entry(sighting.node).or_default();
                let height = history.chain.height(&sighting.hash).unwrap_or(0);
                life.heights.insert(sighting.at_us, Some(height));
                life.tips.push((sighting, line));
                if let Event::Returned { absent_us, .. } = event {
                    life.absences.push(*absent_us);
                    life.starts.push((*absent_us, sighting.at_us));
                }
            }
            Event::Liveness { at_us, node, running: false } => {
                let life = lives.entry(*node).or_default();
                life.heights.insert(*at_us, None);
                life.outages.push((line.file(), *at_us));
            }
            Event::Fault(fault) => {
                *report.totals.faults.entry(fault.kind.clone()).or_default() += 1;
                report.judge(Check::Survival, None, []);
            }
            Event::Exited { at_us, node, damaged: true, .. } => {
                // It may have been starting, and meeting peers, ever since it last answered.
                let life = lives.entry(*node).or_default();
                let last_seen_us = life.heights.range(..at_us).next_back().map_or(0, |(at, _)| *at);
                life.starts.push((last_seen_us, *at_us));
                report.skip(Check::Survival);
            }
            Event::Exited { node, log, .. } => {
                report.judge(Check::Survival, Some(format!("node {node} stopped: {log}")), [line]);
            }
            Event::Drained { tips, .. } => {
                let agree = tips.iter().all(|(_, tip)| tip.is_some() && *tip == tips[0].1);
                let problem = (!agree).then(|| format!("the healed network ends on {tips:?}"));
                report.judge(Check::Tips, problem, [line]);
            }
            _ => {}
        }
    }
    for life in lives.values_mut() {
        life.tips.sort_by_key(|(sighting, _)| sighting.at_us);
        judge_tips(history, life, report);
    }
    judge_returns(history, &lives, report);
}

/// Every block has the same work, and a tie goes to the first seen, so a process's tip only ever
/// changes to a higher one. Each sighting is held to all that surely came before it, in any file.
fn judge_tips(history: &History, life: &Life<'_>, report: &mut Report) {
    let heights: Vec<_> = life.tips.iter().map(|(it, _)| history.chain.height(&it.hash)).collect();
    let mut departures = HashSet::new();
    for (place, later @ (new, new_line)) in life.tips.iter().enumerate() {
        let mut earlier = (life.tips[..place].iter().zip(&heights).rev())
            .filter(|(earlier, _)| earlier.0.hash != new.hash && life.is_step(earlier, later))
            .peekable();
        let Some(((last, _), _)) = earlier.peek() else { continue };
        let (Some(height), branch) = (heights[place], history.chain.branch(&new.hash)) else {
            report.skip(Check::Tips);
            continue;
        };
        departures.extend(branch.filter(|it| !it.contains(&last.hash)).map(|_| last.hash));
        let fall =
            earlier.find_map(|((_, line), old)| Some((old.filter(|it| *it >= height)?, *line)));
        let problem = fall.map(|(old, _)| format!("a node went from height {old} to {height}"));
        report.judge(
            Check::Tips,
            problem,
            fall.map(|(_, line)| line).into_iter().chain([*new_line]),
        );
    }
    report.totals.reorganizations += departures.len();
}

/// A restarted node must have heard from a peer, so its first tip is no lower than the lowest that
/// any possible peer had when it started.
fn judge_returns(history: &History, lives: &BTreeMap<usize, Life<'_>>, report: &mut Report) {
    for (event, line) in &history.observations {
        let Event::Returned { sighting, absent_us } = event else { continue };
        let Sighting { at_us, node, hash, .. } = sighting;
        report.totals.restart_ms.push(at_us.saturating_sub(*absent_us) / 1_000);
        let others = lives.iter().filter(|(other, _)| *other != node);
        let lowest = others.filter_map(|(_, life)| life.could_show(*absent_us, *at_us)).min();
        match (history.chain.height(hash), lowest) {
            (Some(height), Some(lowest @ 1..)) => {
                let problem =
                    || format!("node {node} answered at {height}; all peers had {lowest}");
                report.judge(Check::Readiness, (height < lowest).then(problem), [line]);
            }
            _ => report.skip(Check::Readiness),
        }
    }
    report.totals.restart_ms.sort_unstable();
}

impl Life<'_> {
    /// Whether one process surely showed these two tips in this order. Polls of two files that
    /// overlap may have been answered in either, and a restart can be so quick that one misses it.
    fn is_step(&self, from: &(&Sighting, &Line), to: &(&Sighting, &Line)) -> bool {
        let asked_us = |it: &Sighting| it.at_us.saturating_sub(it.took_us);
        let files = [from.1.file(), to.1.file()];
        let between = asked_us(from.0)..to.0.at_us;
        let saw_it_down = |file: &&str| {
            self.outages.iter().any(|(seen_by, at_us)| seen_by == file && between.contains(at_us))
        };
        (files[0] == files[1] || from.0.at_us <= asked_us(to.0))
            && !self.absences.iter().any(|absent_us| between.contains(absent_us))
            && !files.iter().all(saw_it_down)
    }

    /// The lowest height that this node could have shown a peer between these times, if any.
    fn could_show(&self, from_us: u64, until_us: u64) -> Option<u32> {
        if self.starts.iter().any(|(start, ready)| *start <= until_us && *ready >= from_us) {
            return Some(0);
        }
        let mut earlier = self.heights.range(..=from_us).rev().map(|(_, height)| *height);
        match earlier.next() {
            Some(Some(height)) => Some(height),
            // It was down, and may have been only paused.
            Some(None) => {
                let mut meanwhile = self.heights.range(from_us..=until_us.max(from_us));
                meanwhile.any(|(_, it)| it.is_some()).then(|| earlier.flatten().next().unwrap_or(0))
            }
            None => Some(0),
        }
    }
}
