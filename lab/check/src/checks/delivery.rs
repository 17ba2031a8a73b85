//! The promises about time: the ten seconds, deadlines, and coming back at once.
//!
//! All are judged as §7 of the specification says, and [`Outages`] holds the only excuse.

use std::collections::HashMap;

use bitcoin::BlockHash;

use super::origins::{Origin, origins};
use crate::chain::Branch;
use crate::event::{Event, Measured, Receipts};
use crate::history::Package;
use crate::line::Line;
use crate::outages::{Holder, Outages};
use crate::reply::{STORAGE_FAILED, Verdict};
use crate::report::Timing;
use crate::{Check, History, Report};

const PROMISED_US: u64 = 10_000_000;
/// A block can outrun a package only until its way has been clear for this long.
const RACE_US: u64 = 2_000_000;
/// The specification says "as soon as". This allows a second.
const MAX_IDLE_POLLS: u32 = 4;

pub(super) fn judge(history: &History, outages: &Outages<'_>, report: &mut Report) {
    let mut timing = Timing::default();
    let (ending, origins) = (history.last_branch(), origins(history));
    for package in
        history.packages.iter().filter(|package| package.eligible || package.deadline.is_some())
    {
        let trip = Trip { package, holders: holders(history, outages, package), outages };
        if package.eligible {
            trip.judge_arrival(&mut timing, report);
        }
        trip.judge_deadline(ending.as_ref(), &origins, &mut timing, report);
    }
    for (event, line) in &history.observations {
        match event {
            Event::Receipts(look) => judge_retention(history, outages, look, line, report),
            Event::Cycled { node, txid, idle_polls } => {
                let problem = || format!("node {node} left {txid} waiting for nothing");
                let is_slow = *idle_polls > MAX_IDLE_POLLS;
                report.judge(Check::Promptness, is_slow.then(problem), [line]);
            }
            Event::Measured(measured) => judge_gates(measured, &timing, line, report),
            _ => {}
        }
    }
    report.timing = Some(timing);
}

/// One package's way to the builders and into a block.
struct Trip<'a> {
    package: &'a Package,
    holders: Vec<Holder>,
    outages: &'a Outages<'a>,
}

impl Trip<'_> {
    /// The clock starts when the package was scheduled. One that is refused or is never seen to
    /// arrive has taken for ever.
    fn judge_arrival(&self, timing: &mut Timing, report: &mut Report) {
        let Self { package, holders, outages } = self;
        let arrived_us = package.arrived_us.unwrap_or(u64::MAX);
        let clock = outages.clock(holders, package.scheduled_us..arrived_us);
        // A wallet that meets a full disk goes on to another node, and its clock keeps running.
        // Whether we had filled that disk is judged with the other replies.
        let refusal = package.answers.iter().find_map(|answer| match &answer.verdict {
            Verdict::Refused(refusal) if refusal.reason != STORAGE_FAILED => Some(&refusal.reason),
            _ => None,
        });
        let is_refused = package.acknowledgements().next().is_none()
            && package.answers.last().is_some_and(|answer| answer.is_refusal());
        let is_slow = arrived_us.saturating_sub(package.scheduled_us) > PROMISED_US;
        timing.eligible += 1;
        timing.never_cut_off += usize::from(clock.stopped_by.is_none());
        timing.late += usize::from(is_slow || is_refused || refusal.is_some());

        let (cause, problem) = if let Some(reason) = refusal {
            ("refused", format!("it was refused: {reason}"))
        } else if clock.running_us <= PROMISED_US {
            timing.slowest_ms = timing.slowest_ms.max(clock.running_us / 1_000);
            return match clock.stopped_by.filter(|_| is_slow) {
                Some(fault) => {
                    *timing.late_while_cut_off.entry(fault.kind.clone()).or_default() += 1;
                    report.skip(Check::Delivery);
                }
                None => report.judge(Check::Delivery, None, []),
            };
        } else if package.arrived_us.is_none() {
            ("never", "it never arrived".to_owned())
        } else {
            let running_ms = clock.running_us / 1_000;
            timing.slowest_ms = timing.slowest_ms.max(running_ms);
            let besides =
                clock.stopped_by.map(|fault| format!(", besides what a {} cost", fault.kind));
            ("late", format!("it took {running_ms} ms{}", besides.unwrap_or_default()))
        };
        report.fail(Check::Delivery, cause, problem, package.lines());
    }

    /// A deadline counts blocks as the clock counts time. A block that was made while a fault cut
    /// the package off from where it was made does not count, and every other block does.
    fn judge_deadline(
        &self,
        ending: Option<&Branch<'_>>,
        origins: &HashMap<&BlockHash, Origin>,
        timing: &mut Timing,
        report: &mut Report,
    ) {
        let Self { package, holders, outages } = self;
        let Some((deadline, child)) = package.deadline.as_ref().zip(package.txids.last()) else {
            return;
        };
        let Some(branch) = ending else { return report.skip(Check::Rescues) };
        let depth = branch.depth(child);
        let last_passed = branch.height() - depth;
        if last_passed < *deadline.end() && depth == 0 {
            return report.skip(Check::Rescues);
        }
        timing.deadlines += 1;
        if last_passed < *deadline.end() {
            return report.judge(Check::Rescues, None, []);
        }
        timing.missed += 1;
        let heights = *deadline.start()..=last_passed;
        let blocks = heights.filter_map(|height| origins.get(branch.hash_at(height)?));
        let (mut obstacles, mut rushed, mut unfilled) = (Vec::new(), 0, 0);
        for &Origin { at_us, node, is_ordered } in blocks {
            let restarted_us = outages.last_down_us(node, at_us);
            let is_racing = || {
                let span_us = package.scheduled_us..at_us;
                package.arrived_us > Some(at_us)
                    && outages.clock(holders, span_us.clone()).running_us <= RACE_US
                    && outages.clock_to(node, holders, span_us).running_us <= RACE_US
            };
            match outages.cut_off(holders, &[node], 1, at_us) {
                Some(fault) => obstacles.push(fault),
                None if is_ordered && is_racing() => rushed += 1,
                None if restarted_us > package.sent_us && at_us - restarted_us < PROMISED_US => {
                    unfilled += 1;
                }
                None => {}
            }
        }
        let unreachable = obstacles.len() as u32;
        let is_in_time_but_for = |blocks: u32| last_passed - blocks < *deadline.end();
        if let Some(fault) = obstacles.last().filter(|_| is_in_time_but_for(unreachable)) {
            *timing.missed_while_cut_off.entry(fault.kind.clone()).or_default() += 1;
            return report.skip(Check::Rescues);
        }
        // All three fail. The first two are told apart so that they cannot hide the third.
        let cause = if is_in_time_but_for(unreachable + rushed) {
            "outrun"
        } else if is_in_time_but_for(unreachable + rushed + unfilled) {
            "restarted-builder"
        } else {
            "passed-over"
        };
        let problem = format!(
            "{child} was due by block {}; blocks {} to {last_passed} left it out. It was cut off \
             from {unreachable} of them, {rushed} were ordered while it was on its way, and \
             {unfilled} came from a builder that had just restarted",
            deadline.end(),
            deadline.start(),
        );
        report.fail(Check::Rescues, cause, problem, package.lines());
    }
}

/// Each node that the wallet called, until it answered. One that acknowledged counts from then on,
/// unless we take away its disk, and the wallet calls no other until it is down.
fn holders(history: &History, outages: &Outages<'_>, package: &Package) -> Vec<Holder> {
    let (mut holders, mut called_us) = (Vec::new(), 0);
    for answer in &package.answers {
        let (node, at_us, since_us) = (answer.node, answer.at_us, called_us.min(answer.at_us));
        let until_us = if answer.is_acknowledgement() {
            called_us = outages.next_down_us(node, at_us);
            history.disk_lost_us(node, package.sent_us, at_us).unwrap_or(u64::MAX)
        } else {
            called_us = at_us;
            at_us
        };
        holders.push(Holder { node, during_us: since_us..until_us, is_only_node: false });
    }
    holders
}

/// A builder's pool is empty when it starts, so its ten seconds run from then at the earliest.
fn judge_retention(
    history: &History,
    outages: &Outages<'_>,
    look: &Receipts,
    line: &Line,
    report: &mut Report,
) {
    let Receipts { sent_us, asked_us, at_us, node, txid, .. } = *look;
    if asked_us <= sent_us + PROMISED_US {
        return;
    }
    let holders = [Holder { node, during_us: sent_us..u64::MAX, is_only_node: true }];
    let is_overdue = |builder: &&usize| {
        let since_us = sent_us.max(outages.last_down_us(**builder, at_us));
        outages.clock(&holders, since_us..asked_us).running_us > PROMISED_US
    };
    let mut lacking = look.lacking.iter().filter(|builder| **builder < history.builders).peekable();
    let is_held = lacking.peek().is_none();
    match lacking.find(is_overdue) {
        None if !is_held => report.skip(Check::Retention),
        builder => {
            let problem = builder.map(|builder| format!("builder {builder} is without {txid}"));
            report.judge(Check::Retention, problem, [line]);
        }
    }
}

/// The benchmark's own gates know nothing of faults. Whatever they count must have been judged
/// above, so that it has either failed the run or been laid to a named fault.
fn judge_gates(measured: &Measured, timing: &Timing, line: &Line, report: &mut Report) {
    for (what, counted, judged) in [
        ("late packages", measured.late, timing.late),
        ("missed deadlines", measured.deadlines_missed, timing.missed),
    ] {
        let problem = || format!("it measured {counted} {what}, and the history has {judged}");
        report.judge(Check::Gates, (counted > judged).then(problem), [line]);
    }
}
