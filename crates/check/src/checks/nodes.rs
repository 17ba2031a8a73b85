//! The nodes themselves: their tips, their restarts, and whether they stay up.

use std::collections::{BTreeMap, HashMap, HashSet};

use bitcoin::BlockHash;

use crate::event::Event;
use crate::history::Line;
use crate::{Check, History, Report};

/// What was seen of one node, in order of time.
#[derive(Default)]
struct Life {
    /// Each tip's height, or `None` when it stopped answering.
    heights: BTreeMap<u64, Option<u32>>,
    /// When it was starting and not yet ready.
    starts: Vec<(u64, u64)>,
}

pub(super) fn judge(history: &History, report: &mut Report) {
    let mut lives: HashMap<usize, Life> = HashMap::new();
    let mut shown: HashMap<(&str, usize), (&BlockHash, &Line, u64)> = HashMap::new();
    let mut departures = HashSet::new();
    for (event, line) in &history.observations {
        match event {
            Event::Tip { at_us, node, hash } | Event::Returned { at_us, node, hash, .. } => {
                let life = lives.entry(*node).or_default();
                life.heights.insert(*at_us, Some(history.chain.height(hash).unwrap_or(0)));
                let before = shown.insert((line.file(), *node), (hash, line, *at_us));
                if let Event::Returned { absent_us, .. } = event {
                    life.starts.push((*absent_us, *at_us));
                } else if let Some((old, old_line, since_us)) = before.filter(|it| it.0 != hash) {
                    match steps_around_restart(history, *node, line, [since_us, *at_us]) {
                        Some(steps) => {
                            for [from, to] in steps {
                                judge_step(
                                    history,
                                    [from.hash, to.hash],
                                    [from.line, to.line],
                                    report,
                                );
                            }
                        }
                        None => judge_step(history, [old, hash], [old_line, line], report),
                    }
                    let has_left = history.chain.branch(hash).is_some_and(|it| !it.contains(old));
                    departures.extend(has_left.then_some((node, old)));
                }
            }
            Event::Liveness { at_us, node, running: false } => {
                lives.entry(*node).or_default().heights.insert(*at_us, None);
                shown.remove(&(line.file(), *node));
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
    report.totals.reorganizations = departures.len();
    judge_returns(history, &lives, report);
}

/// One node's tip, as one file recorded it.
#[derive(Clone, Copy)]
struct Sighting<'a> {
    at_us: u64,
    hash: &'a BlockHash,
    line: &'a Line,
}

/// If a node was restarted between two polls, the later one on `poll`: every change of its tip that
/// any file saw, from the first poll until that file saw it again, except across a restart itself.
/// A restart can be so quick that only one file shows it.
fn steps_around_restart<'a>(
    history: &'a History,
    index: usize,
    poll: &Line,
    [from_us, until_us]: [u64; 2],
) -> Option<Vec<[Sighting<'a>; 2]>> {
    let (mut seen, mut restarts) = (Vec::new(), Vec::new());
    for (event, line) in &history.observations {
        let (Event::Tip { at_us, node, hash } | Event::Returned { at_us, node, hash, .. }) = event
        else {
            continue;
        };
        if *node == index && *at_us >= from_us {
            seen.push(Sighting { at_us: *at_us, hash, line });
            if let Event::Returned { absent_us, .. } = event {
                restarts.push((*absent_us, *at_us));
            }
        }
    }
    let between = restarts.iter().filter(|(absent_us, _)| (from_us..=until_us).contains(absent_us));
    let settled_us = between.map(|(_, back_us)| *back_us).max()?.max(until_us);
    seen.sort_by_key(|it| it.at_us);
    let again = seen.iter().find(|it| it.at_us >= settled_us && it.line.file() == poll.file());
    let end_us = again.map_or(settled_us, |it| it.at_us);
    seen.retain(|it| it.at_us <= end_us && history.chain.height(it.hash).is_some());
    let is_step = |[from, to]: &[Sighting<'_>; 2]| {
        let spans = |(absent_us, _): &(u64, u64)| (from.at_us..to.at_us).contains(absent_us);
        from.hash != to.hash && !restarts.iter().any(spans)
    };
    Some(seen.windows(2).map(|pair| [pair[0], pair[1]]).filter(is_step).collect())
}

/// Every block has the same work, and a tie goes to the first seen, so each new tip is higher.
fn judge_step(history: &History, tips: [&BlockHash; 2], lines: [&Line; 2], report: &mut Report) {
    let [Some(old), Some(new)] = tips.map(|tip| history.chain.height(tip)) else {
        return report.skip(Check::Tips);
    };
    let problem = (new <= old).then(|| format!("a node went from height {old} to {new}"));
    report.judge(Check::Tips, problem, lines);
}

/// A restarted node must have heard from a peer, so its first tip is no lower than the lowest that
/// any possible peer had when it started.
fn judge_returns(history: &History, lives: &HashMap<usize, Life>, report: &mut Report) {
    for (event, line) in &history.observations {
        let Event::Returned { at_us, node, absent_us, hash } = event else { continue };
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

impl Life {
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
