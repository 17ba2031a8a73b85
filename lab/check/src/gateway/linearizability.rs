//! Whether one node with one disk could have given a channel's answers, taking each call at some
//! moment between its sending and its reply. `todc_utils` does the search, by the algorithm of Wing,
//! Gong and Lowe. Channels share no coin, so each is searched by itself.
//!
//! A call in doubt may take effect at any later time, whole, with three limits. An abandonment never
//! ends a record that was first sent after its reply. A submission saves nothing once a call that
//! was sent after its reply has abandoned its record, or outbid it. And once a gateway has answered
//! -20, the call ends no record that a later call has had acknowledged.

use std::cell::Cell;
use std::collections::BTreeMap;

use todc_utils::linearizability::WGLChecker;
use todc_utils::linearizability::history::{Action, History};

use super::history::Entry;
use super::one_disk::{Claim, Doubt, Effect, OneDisk, Records, Step};
use super::shared::{Answer, Ask, Exchange, Server};
use super::{Promise, Report};

/// Steps of one search, whose memory is at most this many times a channel's length.
const FUEL: u64 = 5_000_000;
/// How many exchanges are quoted with the answer that fits no order.
const CONTEXT: usize = 16;
const NEVER: u64 = u64::MAX;

#[derive(Clone, Copy)]
struct Call<'a> {
    exchange: &'a Exchange,
    ask: Ask,
    answer: &'a Answer,
}

#[derive(PartialEq)]
enum Verdict {
    Fits,
    NoOrder,
    OutOfFuel,
}

pub(super) fn judge(history: &[Entry], report: &mut Report) {
    let mut channels = BTreeMap::<_, Vec<_>>::new();
    for entry in history {
        if let Entry::Exchange(exchange) = entry {
            let calls =
                exchange.calls.iter().map(|(ask, answer)| Call { exchange, ask: *ask, answer });
            channels.entry(exchange.channel).or_default().extend(calls);
        }
    }
    for (channel, calls) in channels {
        for call in &calls {
            report.note(Promise::Replies, is_plausible(call, &calls), || describe(call.exchange));
        }
        let verdict = search(&calls, NEVER);
        report.note(Promise::Searched, verdict != Verdict::OutOfFuel, || {
            format!("channel {channel}")
        });
        report.note(Promise::Linearizable, verdict != Verdict::NoOrder, || explain(&calls));
    }
}

/// Pools keep what has been abandoned, so a refusal for fee needs only some dearer record to have
/// been sent.
fn is_plausible(call: &Call<'_>, calls: &[Call<'_>]) -> bool {
    match (call.ask, call.answer) {
        (_, Answer::Nonsense(_)) => false,
        (Ask::Submit(record), Answer::Refused(reason)) if reason == "insufficient fee" => {
            calls.iter().any(|other| {
                matches!(other.ask, Ask::Submit(rival) if rival > record)
                    && other.exchange.sent_us <= call.exchange.answered_us
            })
        }
        (Ask::Status(Some(record)), Answer::Found(found)) => *found == [record],
        _ => true,
    }
}

/// Only answers that came by `until_us` are held to their claims.
fn search(calls: &[Call<'_>], until_us: u64) -> Verdict {
    let fuel = Cell::new(FUEL);
    let mut steps: Vec<Step<'_>> = Vec::new();
    let mut last_in_order: Option<usize> = None;
    for (number, call) in calls.iter().enumerate() {
        let effect = effect(call, calls);
        let claim =
            if call.exchange.answered_us <= until_us { claim(call) } else { Claim::Nothing };
        if matches!((effect, claim), (Effect::None, Claim::Nothing)) {
            continue;
        }
        let mut has_predecessor = false;
        if !call.answer.is_doubtful()
            && let Some(last) = last_in_order.replace(steps.len())
            && std::ptr::eq(calls[steps[last].number].exchange, call.exchange)
        {
            (steps[last].successor, has_predecessor) = (Some(number), true);
        }
        let voids = voids(call, calls);
        steps.push(Step {
            number,
            effect,
            claim,
            voids,
            outlasts: outlasts(call, calls),
            has_predecessor,
            successor: None,
            fuel: &fuel,
        });
    }
    let mut actions = Vec::new();
    for (client, step) in steps.into_iter().enumerate() {
        let Call { exchange, answer, .. } = calls[step.number];
        // The model keeps a call in doubt from its sending on. To leave it open would multiply the search.
        let over_us = if answer.is_doubtful() { exchange.sent_us } else { exchange.answered_us };
        actions.push(((exchange.sent_us, false), client, Action::Call(step.clone())));
        actions.push(((over_us, true), client, Action::Response(step)));
    }
    actions.sort_by_key(|(moment, ..)| *moment);
    let actions: Vec<_> = actions.into_iter().map(|(_, client, action)| (client, action)).collect();
    if actions.is_empty()
        || WGLChecker::<OneDisk<'_>>::is_linearizable(History::from_actions(actions))
    {
        Verdict::Fits
    } else if fuel.get() == 0 {
        Verdict::OutOfFuel
    } else {
        Verdict::NoOrder
    }
}

fn effect(call: &Call<'_>, calls: &[Call<'_>]) -> Effect {
    let (saves, ends) = call.ask.effects();
    if saves | ends == 0 {
        Effect::None
    } else if call.answer.is_effective() {
        Effect::Change { saves, ends }
    } else if call.answer.is_doubtful() && saves != 0 {
        Effect::Doubt(Doubt { saves, ends, ..Doubt::default() })
    } else if call.answer.is_doubtful() {
        let earlier =
            calls.iter().filter(|other| other.exchange.sent_us <= call.exchange.answered_us);
        let (known, later) = (
            submitted(earlier),
            calls.iter().filter(|other| other.exchange.answered_us >= call.exchange.sent_us),
        );
        // Any record may have fired by the time that `abandonarmed` arrives.
        let spared = if call.ask == Ask::Disarm { known } else { submitted(later) };
        Effect::Doubt(Doubt {
            ends: ends & known & !spared,
            may_end: ends & known,
            ..Doubt::default()
        })
    } else {
        Effect::None
    }
}

fn claim(call: &Call<'_>) -> Claim {
    let set = |found: &[u8]| found.iter().fold(0, |set: Records, record| set | 1 << record);
    match (call.ask, call.answer) {
        (Ask::Submit(record), Answer::Done) => Claim::Best(1 << record),
        (Ask::Abandon(name) | Ask::Status(name), Answer::NotFound) => {
            Claim::Live { among: named(name), live: 0 }
        }
        (Ask::Status(_), Answer::Found(found)) => {
            Claim::Live { among: set(found), live: set(found) }
        }
        (Ask::List, Answer::Found(found)) => Claim::Live { among: Records::MAX, live: set(found) },
        _ => Claim::Nothing,
    }
}

/// The submissions in doubt that were over before `call` began, and whose records it ends. A repeat
/// may be no new change, and so overtakes nothing.
fn voids(call: &Call<'_>, calls: &[Call<'_>]) -> Vec<usize> {
    let Effect::Change { saves, ends } = effect(call, calls) else { return Vec::new() };
    let is_before = |other: &&Call<'_>| {
        other.exchange.sent_us <= call.exchange.answered_us
            && !std::ptr::eq(other.answer, call.answer)
    };
    if saves & submitted(calls.iter().filter(is_before)) != 0 {
        return Vec::new();
    }
    let is_overtaken = |other: &Call<'_>| {
        other.answer.is_doubtful()
            && other.exchange.answered_us < call.exchange.sent_us
            && submitted([other].into_iter()) & ends != 0
    };
    (0..calls.len()).filter(|number| is_overtaken(&calls[*number])).collect()
}

/// The calls that a gateway had given up on before `call` began.
fn outlasts(call: &Call<'_>, calls: &[Call<'_>]) -> Vec<usize> {
    let is_over = |other: &Call<'_>| {
        matches!((other.answer, other.exchange.server), (Answer::InDoubt, Server::Gateway(_)))
            && other.exchange.answered_us < call.exchange.sent_us
    };
    (0..calls.len()).filter(|number| is_over(&calls[*number])).collect()
}

fn named(name: Option<u8>) -> Records {
    name.map_or(Records::MAX, |record| 1 << record)
}

fn submitted<'a>(calls: impl Iterator<Item = &'a Call<'a>>) -> Records {
    calls.fold(0, |set, call| set | call.ask.effects().0)
}

/// Quotes the first answer that leaves no order, and what led up to it.
fn explain(calls: &[Call<'_>]) -> String {
    let mut exchanges: Vec<_> = calls.iter().map(|call| call.exchange).collect();
    exchanges.dedup_by(|one, other| std::ptr::eq(*one, *other));
    exchanges.sort_by_key(|exchange| exchange.answered_us);
    let first =
        exchanges.partition_point(|last| search(calls, last.answered_us) != Verdict::NoOrder);
    let quoted = exchanges[first.saturating_sub(CONTEXT)..=first].iter().copied().map(describe);
    let lines: Vec<_> =
        ["no order explains the last of these:".to_owned()].into_iter().chain(quoted).collect();
    lines.join(&format!("\n{:23}", ""))
}

fn describe(Exchange { channel, server, sent_us, answered_us, calls }: &Exchange) -> String {
    format!("channel {channel}, {server:?}, {sent_us} to {answered_us}: {calls:?}")
}
