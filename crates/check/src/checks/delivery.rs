//! The promises about time: the ten seconds, and coming back at once.

use std::collections::HashMap;

use crate::event::{Event, Fault};
use crate::{Check, History, Report};

const PROMISED_US: u64 = 10_000_000;
/// How long `ferro load` watches for a package. It stops sooner if a second node refuses it.
const WATCHED_US: u64 = 30_000_000;
/// The specification says "as soon as". This allows a second.
const MAX_IDLE_POLLS: u32 = 4;

pub(super) fn judge(history: &History, report: &mut Report) {
    let disturbances = disturbances(history);
    judge_arrivals(history, &disturbances, report);
    for (event, line) in &history.observations {
        match event {
            Event::Receipts(look) if look.asked_us > look.saved_us + PROMISED_US => {
                let builder = look.lacking.iter().find(|node| **node < history.builders);
                let is_excused = concerning(history, &disturbances, look.node).any(|fault| {
                    fault.from_us <= look.at_us
                        && look.asked_us <= fault.until_us.saturating_add(PROMISED_US)
                });
                if builder.is_some() && is_excused {
                    report.skip(Check::Retention);
                    continue;
                }
                let problem = builder.map(|it| format!("builder {it} is without {}", look.txid));
                report.judge(Check::Retention, problem, [line]);
            }
            Event::Cycled { node, txid, idle_polls } => {
                let problem = || format!("node {node} left {txid} waiting for nothing");
                let is_slow = *idle_polls > MAX_IDLE_POLLS;
                report.judge(Check::Promptness, is_slow.then(problem), [line]);
            }
            _ => {}
        }
    }
}

/// The clock starts at the acknowledgement. A fault may cost time, so one that comes before the
/// time is up starts the clock again when it ends.
fn judge_arrivals(history: &History, disturbances: &[Fault], report: &mut Report) {
    for package in history.packages.iter().filter(|package| package.eligible) {
        let Some(answer) = package.acknowledgements().last() else {
            report.skip(Check::Delivery);
            continue;
        };
        let mut due_us = answer.at_us + PROMISED_US;
        for fault in concerning(history, disturbances, answer.node) {
            if fault.from_us <= due_us {
                due_us = due_us.max(fault.until_us.saturating_add(PROMISED_US));
            }
        }
        let refusal = package.answers.iter().find(|answer| answer.is_refusal());
        let watched_until_us = refusal.map_or(package.sent_us + WATCHED_US, |it| it.at_us);
        let problem = match package.arrived_us {
            Some(at_us) if at_us <= answer.at_us + PROMISED_US => None,
            Some(at_us) if at_us > due_us => {
                Some(format!("it arrived {} ms late", (at_us - due_us) / 1_000))
            }
            None if due_us < watched_until_us => Some("it never arrived".to_owned()),
            _ => {
                report.skip(Check::Delivery);
                continue;
            }
        };
        report.judge(Check::Delivery, problem, [&package.line, &answer.line]);
    }
}

/// The faults that touch a wallet's node, a builder or the links. Any other relay is no excuse.
fn concerning<'a>(
    history: &'a History,
    faults: &'a [Fault],
    home: usize,
) -> impl Iterator<Item = &'a Fault> {
    let matters = move |node: &usize| *node == home || *node < history.builders;
    faults.iter().filter(move |it| it.nodes.is_empty() || it.nodes.iter().any(matters))
}

/// The noted faults and the times that nodes were seen down, earliest first.
fn disturbances(history: &History) -> Vec<Fault> {
    let (mut faults, mut down) = (Vec::new(), HashMap::new());
    for (event, line) in &history.observations {
        match *event {
            Event::Fault(ref fault) => faults.push(fault.clone()),
            Event::Liveness { at_us, node, running: false } => {
                down.insert((line.file(), node), faults.len());
                let (kind, nodes) = (String::new(), vec![node]);
                faults.push(Fault { kind, nodes, from_us: at_us, until_us: at_us });
            }
            Event::Liveness { at_us, node, running: true } => {
                down.remove(&(line.file(), node))
                    .into_iter()
                    .for_each(|it| faults[it].until_us = at_us);
            }
            _ => {}
        }
    }
    faults.sort_by_key(|fault| fault.from_us);
    faults
}
