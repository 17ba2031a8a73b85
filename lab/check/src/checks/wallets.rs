//! What a wallet relies on beside its package being kept: ladders, abandonment, receipts, events,
//! quotes and health.

use std::collections::{HashMap, HashSet};

use bitcoin::Txid;

use super::ladders::Ladders;
use super::lookup::Lookup;
use crate::event::{Abandonment, Event, Notice, Receipts, State};
use crate::line::Line;
use crate::outages::Outages;
use crate::{Check, History, Report};

/// Keyed by a node, and a txid that names a package there.
type ByPackage<T> = HashMap<(usize, Txid), Vec<T>>;

pub(super) fn judge(history: &History, outages: &Outages<'_>, report: &mut Report) {
    let lookups = lookups(history);
    let ladders = Ladders::new(history, outages);
    let of = |node, txid| lookups.get(&(node, txid)).map_or(&[][..], Vec::as_slice);
    for (event, line) in &history.observations {
        match event {
            Event::Ladder(ladder) => {
                ladders.judge(ladder, of(ladder.node, ladder.parent), line, report)
            }
            &Event::Abandoned(Abandonment { sent_us, at_us, node, txid, ended: Some(true) }) => {
                let was_undone = history.lost_disk(node, sent_us, at_us);
                let is_after =
                    |lookup: &&Lookup<'_>| lookup.sent_us < sent_us && lookup.asked_us > at_us;
                for lookup in of(node, txid).iter().filter(is_after) {
                    match lookup.status {
                        Some(_) if was_undone => report.skip(Check::Abandonments),
                        status => {
                            let problem = status.map(|_| format!("node {node} still has {txid}"));
                            report.judge(Check::Abandonments, problem, [line, lookup.line]);
                        }
                    }
                }
            }
            Event::Receipts(receipts) => judge_receipts(history, receipts, line, report),
            Event::Quote { shortfall_sat, allowed, .. } => {
                let problem = || format!("{shortfall_sat} sat was not the exact price");
                report.judge(Check::Quotes, (*allowed != [false, true]).then(problem), [line]);
            }
            Event::Health { node, status, answering, .. } => {
                let lie = if *answering { "starting" } else { "ok" };
                let problem = || format!("node {node} was wrongly `{status}`");
                report.judge(Check::Health, (status == lie).then(problem), [line]);
            }
            _ => {}
        }
    }
    judge_events(history, &lookups, report);
}

/// The lookups of packages that were sent and asked about in the same file, in its order.
fn lookups(history: &History) -> ByPackage<Lookup<'_>> {
    let audits =
        history.observations.iter().filter(|(event, _)| matches!(event, Event::Statuses { .. }));
    let files: HashSet<_> = audits.map(|(_, line)| line.file()).collect();
    let packages = history.packages.iter().filter(|package| files.contains(package.line.file()));
    let sent: HashMap<_, _> = packages
        .flat_map(|package| package.txids.iter().map(|txid| (txid, package.sent_us)))
        .collect();
    let mut lookups = ByPackage::new();
    for (event, line) in &history.observations {
        let Event::Statuses { asked_us, took_us, node, tip, statuses } = event else { continue };
        for (txid, status) in statuses {
            let Some(&sent_us) = sent.get(txid) else { continue };
            let (asked_us, answered_us) = (*asked_us, asked_us.saturating_add(*took_us));
            let lookup =
                Lookup { sent_us, asked_us, answered_us, tip, status: status.as_ref(), line };
            lookups.entry((*node, *txid)).or_default().push(lookup);
        }
    }
    lookups
}

/// Nobody fights these packages, so a node that once held one holds it until it restarts.
fn judge_receipts(history: &History, receipts: &Receipts, line: &Line, report: &mut Report) {
    let Receipts { sent_us, asked_us, at_us, node, txid, total, holding, ref lacking, .. } =
        *receipts;
    let lacks = |who: &usize, since_us| {
        lacking.contains(who)
            && !history.observations.iter().any(|(event, _)| match event {
                Event::Returned { sighting, absent_us } => {
                    sighting.node == *who && (since_us..=at_us).contains(absent_us)
                }
                _ => false,
            })
    };
    let builders = history.builders;
    let at_most = builders - (0..builders).filter(|builder| lacks(builder, sent_us)).count();
    let problem = if lacks(&node, asked_us) {
        Some(format!("node {node} calls {txid} pooled, and does not have it"))
    } else {
        let problem =
            || format!("{at_most} of {builders} can hold {txid}, not {holding} of {total}");
        (total != builders || holding > at_most).then(problem)
    };
    report.judge(Check::Receipts, problem, [line]);
}

/// A wallet that only listens learns all that one that asks does: each status is what the last
/// event before it implies, or what a later one does, unless the stream says that it missed some.
fn judge_events(history: &History, lookups: &ByPackage<Lookup<'_>>, report: &mut Report) {
    let (mut heard, mut last_gaps) = (ByPackage::new(), HashMap::new());
    for (event, line) in &history.observations {
        let Event::Heard { at_us, node, event, txids, .. } = event else { continue };
        let last_gap_us = last_gaps.entry(*node).or_insert(None);
        match event {
            Notice::Missed => *last_gap_us = Some(*at_us),
            Notice::Other => {}
            _ => txids.iter().for_each(|txid| {
                heard.entry((*node, *txid)).or_default().push((*at_us, *event, line));
            }),
        }
    }
    for (key @ (node, txid), lookups) in lookups {
        let Some(&last_gap_us) = last_gaps.get(node) else { continue };
        let heard = heard.get(key).map_or(&[][..], Vec::as_slice);
        for lookup in lookups {
            let earlier = heard.partition_point(|(at_us, ..)| *at_us < lookup.asked_us);
            let last = heard[..earlier].last();
            let state = lookup.status.map(|status| status.state);
            let mut candidates = last.into_iter().chain(&heard[earlier..]);
            let is_told = candidates.any(|(_, notice, _)| implies(*notice, state));
            let since_us = last.map_or(lookup.sent_us, |(at_us, ..)| *at_us);
            if !is_told && last_gap_us >= Some(since_us) {
                report.skip(Check::Events);
                continue;
            }
            let problem = || format!("node {node} never told that {txid} was {state:?}");
            let evidence = last.map(|last| last.2).into_iter().chain([lookup.line]);
            report.judge(Check::Events, (!is_told).then(problem), evidence);
        }
    }
}

/// A package that is saved although the pool does not take it must also be told to be `waiting`.
fn implies(notice: Notice, state: Option<State>) -> bool {
    match notice {
        Notice::Saved | Notice::Restored => state == Some(State::Pooled),
        Notice::Displaced | Notice::Waiting => state == Some(State::Waiting),
        Notice::Unknown => state == Some(State::Unknown),
        Notice::Revived | Notice::Climbed => state.is_some_and(State::is_open),
        Notice::Confirmed => state == Some(State::Confirmed),
        Notice::Conflicted => state == Some(State::Conflicted),
        Notice::Ended => state.is_none(),
        Notice::Missed | Notice::Other => false,
    }
}
