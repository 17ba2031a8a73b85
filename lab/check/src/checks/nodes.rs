//! The nodes themselves: their restarts, and whether they stay up and agree.

use std::collections::BTreeMap;

use crate::event::{Event, Sighting};
use crate::{Check, History, Report};

/// What was seen of one node.
#[derive(Default)]
struct Life {
    /// Each tip's height, or `None` when it stopped answering, in order of time.
    heights: BTreeMap<u64, Option<u32>>,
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
                if let Event::Returned { absent_us, .. } = event {
                    life.starts.push((*absent_us, sighting.at_us));
                }
            }
            Event::Liveness { at_us, node, running: false } => {
                lives.entry(*node).or_default().heights.insert(*at_us, None);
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
    judge_returns(history, &lives, report);
}

/// A restarted node must have the word of a ready peer, so its first tip is no lower than the lowest that
/// any such peer had when it started. With no such peer it needs every builder's tip, and so has as much as
/// any node had before.
fn judge_returns(history: &History, lives: &BTreeMap<usize, Life>, report: &mut Report) {
    for (event, line) in &history.observations {
        let Event::Returned { sighting, absent_us } = event else { continue };
        let Sighting { at_us, node, hash, .. } = sighting;
        report.totals.restart_ms.push(at_us.saturating_sub(*absent_us) / 1_000);
        let others = lives.iter().filter(|(other, _)| *other != node);
        let others = others.map(|(_, life)| life);
        let ready = others.clone().filter_map(|life| life.could_vouch(*absent_us, *at_us)).min();
        let lowest = ready.or_else(|| others.filter_map(|life| life.last_height(*absent_us)).min());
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
    /// The lowest height that this node could have vouched for between these times, if any.
    fn could_vouch(&self, from_us: u64, until_us: u64) -> Option<u32> {
        let mut starts = self.starts.iter();
        let start = starts.find(|(start, ready)| *start <= until_us && *ready >= from_us);
        let before = self.heights.range(..=from_us).next_back().map(|(_, height)| *height);
        match (before, start) {
            (Some(Some(height)), _) => Some(height),
            // One that began later has its tip from the others, and excuses nothing.
            (_, Some((start, ready))) => (*start < from_us).then(|| self.last_height(*ready))?,
            // It was down, and may have been only paused.
            (Some(None), None) => {
                let mut meanwhile = self.heights.range(from_us..=until_us.max(from_us));
                meanwhile
                    .any(|(_, answer)| answer.is_some())
                    .then(|| self.last_height(from_us).unwrap_or(0))
            }
            (None, None) => Some(0),
        }
    }

    fn last_height(&self, by_us: u64) -> Option<u32> {
        self.heights.range(..=by_us).rev().find_map(|(_, height)| *height)
    }
}
