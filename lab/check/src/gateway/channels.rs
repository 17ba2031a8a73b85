//! Holds each reply, and what the nodes had on disk, to the model.

use std::collections::BTreeSet;

use super::history::{Call, Child, Entry, Held, Look, Outcome, Request};
use super::model::{Fate, fate, holds, is_open, may_take_effect, records};
use super::unseen::Faults;
use super::{Channels, Promise, Report};

pub(super) fn judge(history: &[Entry], channels: &Channels, copies: usize, report: &mut Report) {
    let faults = Faults::of(history, copies);
    for calls in channels.values() {
        for (index, call) in calls.iter().enumerate() {
            let is_nonsense = matches!(call.outcome, Outcome::Nonsense(_));
            report.note(Promise::Replies, !is_nonsense, || describe(call));
            match call.request {
                Request::Status(name) => judge_status(call, name, &calls[..index], &faults, report),
                _ => judge_change(call, copies, &calls[..index], &faults, report),
            }
        }
    }
    for entry in history {
        if let Entry::Final { channel, looks } = entry {
            judge_end(*channel, channels.get(channel).map_or(&[], |it| it), looks, &faults, report);
        }
    }
}

/// A node that did not answer, or that lost its disk meanwhile, may have had the change.
fn judge_change(
    call: &Call,
    copies: usize,
    before: &[&Call],
    faults: &Faults,
    report: &mut Report,
) {
    let has_it = |held: &[Held]| {
        let mut wanted = held.iter().filter(|it| it.state != "abandoned");
        match &call.request {
            Request::Submit(children) => {
                wanted.any(|it| it.children == *children && it.stamp >= call.least_stamp())
            }
            Request::Abandon(name) | Request::Status(name) => {
                wanted.all(|it| !holds(&it.children, *name))
            }
        }
    };
    let was_lost = |node| faults.lost_disk(node, call.sent_us, call.looked_us);
    let looks = call.looks.iter().enumerate();
    let most = looks.filter(|(node, it)| it.as_deref().is_none_or(has_it) || was_lost(*node));
    let most = most.count();
    let (promise, claimed) = match (&call.outcome, &call.request) {
        (Outcome::Done, Request::Submit(_)) => (Promise::Copies, copies),
        (Outcome::Done, _) => (Promise::Abandonments, call.looks.len()),
        (Outcome::InDoubt(claimed), _) => (Promise::Doubts, *claimed),
        _ => return,
    };
    // A disk can have an abandonment that is in doubt, and then be given a record that it never saw.
    let is_unseen = |(node, look): &(usize, &Look)| {
        let mut open =
            look.iter().flatten().filter(|it| !has_it(std::slice::from_ref(it))).peekable();
        open.peek().is_some()
            && !was_lost(*node)
            && open.all(|it| faults.can_come_unseen(it, *node, call, before))
    };
    let is_doubt = promise == Promise::Doubts && matches!(call.request, Request::Abandon(_));
    let unseen = call.looks.iter().enumerate().filter(|it| is_doubt && is_unseen(it)).count();
    let promise =
        if most < claimed && most + unseen >= claimed { Promise::Unseen } else { promise };
    report.note(promise, most >= claimed, || describe(call));
}

/// A status that claims to be sure is of the newest record with that member, and of none that has ended.
fn judge_status(
    call: &Call,
    name: Option<Child>,
    before: &[&Call],
    faults: &Faults,
    report: &mut Report,
) {
    let holders = Vec::from_iter(records(before).into_iter().filter(|record| holds(record, name)));
    let fates: Vec<Fate> = holders.iter().map(|record| fate(record, before)).collect();
    let kept = fates.iter().filter_map(|fate| match fate {
        Fate::Kept { stamp } => Some(*stamp),
        _ => None,
    });
    let is_gone = fates.iter().all(|fate| !matches!(fate, Fate::Kept { .. } | Fate::Either));
    let is_right = match call.outcome {
        Outcome::Found(stamp) => !is_gone && kept.max() <= Some(stamp),
        Outcome::NotFound => kept.count() == 0,
        _ => return,
    };
    // Such a status is true of the nodes. Any other, such as one from a node that is behind, has no excuse.
    let is_of = |record| matches!(call.outcome, Outcome::Found(stamp) if faults.stays_open(call.channel, record, stamp));
    let is_unseen = is_gone && holders.iter().any(|it| is_of(it) && faults.can_hide(it, before));
    let promise = if is_unseen { Promise::Unseen } else { Promise::Statuses };
    report.note(promise, is_right, || format!("{fates:?}, yet {}", describe(call)));
}

fn judge_end(channel: u32, calls: &[&Call], looks: &[Look], faults: &Faults, report: &mut Report) {
    let versions = |look: &Look| -> Option<BTreeSet<_>> {
        let held = look.as_ref()?.iter();
        Some(held.map(|it| (it.children.clone(), it.stamp, it.state == "abandoned")).collect())
    };
    let are_alike = looks.iter().all(|it| it.is_some() && versions(it) == versions(&looks[0]));
    report.note(Promise::Alike, are_alike, || format!("channel {channel}: {looks:?}"));

    for record in records(calls) {
        let mut copies =
            looks.iter().map(|look| look.iter().flatten().find(|it| it.children == record));
        let fate = fate(record, calls);
        let ended = if faults.can_hide(record, calls) { Promise::Unseen } else { Promise::Ended };
        let (promise, is_right) = match fate {
            Fate::Kept { stamp } => {
                let is_kept = |it: &Held| it.stamp >= stamp && it.state != "abandoned";
                (Promise::Kept, copies.all(|copy| copy.is_some_and(is_kept)))
            }
            Fate::Abandoned => (ended, copies.flatten().all(|it| it.state == "abandoned")),
            // One that the chain has settled is no longer offered, and ends with its blocks.
            Fate::Superseded => (ended, !copies.flatten().any(is_open)),
            Fate::Unsaved => (Promise::Refusals, copies.flatten().next().is_none()),
            Fate::Either => continue,
        };
        report.note(promise, is_right, || format!("channel {channel}: {record:?} is not {fate:?}"));
    }

    // Where clocks are right, a stamp shows which call saved a record.
    let seen = calls.iter().flat_map(|call| &call.looks).chain(looks).flatten().flatten();
    let stamps: BTreeSet<u64> = seen.map(|held| held.stamp).collect();
    let dated = calls.iter().filter(|call| call.clock_ahead_us.is_none());
    for call in dated.filter(|call| !may_take_effect(call) && !call.looks.is_empty()) {
        let is_saved = stamps.range(call.sent_us..=call.answered_us).next().is_some();
        report.note(Promise::Refusals, !is_saved, || describe(call));
    }
}

fn describe(Call { channel, sent_us, request, outcome, .. }: &Call) -> String {
    format!("channel {channel} at {sent_us}: {request:?} was answered {outcome:?}")
}
