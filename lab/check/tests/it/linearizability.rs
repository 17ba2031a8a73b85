//! Short histories of one shared channel: those that one disk could give, and those that it could not.

use ferro_check::gateway::history::Entry;
use ferro_check::gateway::shared::Answer::*;
use ferro_check::gateway::shared::Ask::*;
use ferro_check::gateway::shared::{Answer, Ask, Exchange, Server};
use ferro_check::gateway::{Promise, judge};

fn exchange(sent_us: u64, answered_us: u64, calls: &[(Ask, Answer)]) -> Entry {
    let (server, calls) = (Server::Gateway(0), calls.to_vec());
    Entry::Exchange(Exchange { channel: 0, server, sent_us, answered_us, calls })
}

/// Each call is answered before the next is sent.
fn in_turn(calls: &[(Ask, Answer)]) -> Vec<Entry> {
    let turns = (1..).zip(calls.chunks(1));
    turns.map(|(turn, call)| exchange(10 * turn, 10 * turn + 5, call)).collect()
}

fn fits(history: &[Entry]) -> bool {
    let report = judge(history);
    assert_eq!(report.judged(Promise::Linearizable), 1);
    assert!(report.broken().iter().all(|promise| *promise == Promise::Linearizable), "{report}");
    report.broken().is_empty()
}

fn listed(records: &[u8]) -> (Ask, Answer) {
    (List, Found(records.to_vec()))
}

#[test]
fn an_acknowledged_record_stays_until_it_is_bumped_or_abandoned() {
    assert!(fits(&in_turn(&[(Submit(0), Done), (Submit(1), Done), listed(&[1])])));
    assert!(!fits(&in_turn(&[(Submit(0), Done), (Status(None), NotFound)])));
    assert!(!fits(&in_turn(&[(Submit(0), Done), (Submit(1), Done), listed(&[0, 1])])));
    for answer in [Done, Committed] {
        let abandoned = |last| in_turn(&[(Submit(0), Done), (Abandon(None), answer.clone()), last]);
        assert!(fits(&abandoned(listed(&[]))));
        assert!(!fits(&abandoned((Status(Some(0)), Found(vec![0])))));
    }
}

#[test]
fn a_refusal_or_error_28_saves_nothing() {
    for answer in [Refused("storage-failed".into()), NotReady] {
        assert!(fits(&in_turn(&[(Submit(0), answer.clone()), listed(&[])])));
        assert!(!fits(&in_turn(&[(Submit(0), answer), listed(&[0])])));
    }
}

#[test]
fn a_short_bump_is_not_acknowledged_and_a_good_one_is_not_refused() {
    assert!(!fits(&in_turn(&[(Submit(1), Done), (Submit(0), Done)])));
    assert!(fits(&in_turn(&[(Submit(1), Done), (Submit(0), Confirmed), listed(&[0, 1])])));
    let refused = || Refused("insufficient fee".into());
    assert!(fits(&in_turn(&[(Submit(1), Done), (Submit(0), refused())])));
    let history = in_turn(&[(Submit(0), Done), (Submit(1), refused())]);
    assert_eq!(judge(&history).broken(), [Promise::Replies]);
}

#[test]
fn overlapping_calls_take_either_order_but_only_one() {
    let history = |reads: &[(Ask, Answer)]| {
        [vec![exchange(0, 99, &[(Submit(0), Done)])], in_turn(reads)].concat()
    };
    assert!(fits(&history(&[listed(&[]), listed(&[0])])));
    assert!(!fits(&history(&[listed(&[0]), listed(&[])])));
}

#[test]
fn a_batch_runs_in_order() {
    let batch = |last| [exchange(0, 9, &[(Submit(0), Done), (Status(None), Unsure), last])];
    assert!(fits(&batch(listed(&[0]))));
    assert!(!fits(&batch(listed(&[]))));
}

#[test]
fn a_call_in_doubt_takes_effect_late_or_never_and_at_most_once() {
    let after_a_doubt =
        |rest: &[_]| in_turn(&[&[(Submit(0), Done), (Submit(1), InDoubt)], rest].concat());
    assert!(fits(&after_a_doubt(&[listed(&[0]), listed(&[0])])));
    assert!(fits(&after_a_doubt(&[listed(&[0]), listed(&[1])])));
    assert!(!fits(&after_a_doubt(&[listed(&[0, 1])])));
    assert!(!fits(&after_a_doubt(&[listed(&[1]), listed(&[0])])));
    assert!(!fits(&after_a_doubt(&[listed(&[])])));
}

#[test]
fn a_call_in_doubt_neither_abandons_a_newer_record_nor_outlives_its_abandonment() {
    assert!(!fits(&in_turn(&[(Abandon(None), InDoubt), (Submit(0), Done), listed(&[])])));
    assert!(!fits(&in_turn(&[(Submit(1), Silence), (Submit(0), Done), listed(&[0, 1])])));
    assert!(!fits(&in_turn(&[(Submit(0), InDoubt), (Abandon(Some(0)), Done), listed(&[0])])));
    assert!(!fits(&in_turn(&[(Submit(0), InDoubt), (Submit(1), Done), listed(&[0, 1])])));
}

#[test]
fn a_gateway_tells_of_each_acknowledged_record_and_its_block_or_says_missed() {
    let told = |record, name: &str, at_us| Entry::Event {
        gateway: 0,
        at_us,
        channel: 0,
        record,
        name: name.into(),
    };
    let broken = |events: &[Entry]| {
        let mut history = in_turn(&[(Submit(0), Done), (Submit(1), Done), listed(&[1])]);
        history.extend([Entry::Tip { gateway: 0, height: 1 }, Entry::Mined { at_us: 50 }]);
        judge(&[&history, events].concat()).broken()
    };
    let (first, bump) = (|| told(0, "saved", 12), || told(1, "saved", 22));
    let missed = |at_us| Entry::Missed { gateway: 0, at_us };
    assert_eq!(broken(&[first(), bump(), told(1, "confirmed", 60)]), []);
    assert_eq!(broken(&[first(), missed(30), told(1, "confirmed", 60)]), []);
    assert_eq!(broken(&[first(), missed(15), told(1, "confirmed", 60)]), [Promise::Events]);
    assert_eq!(broken(&[first(), bump(), told(1, "confirmed", 40)]), [Promise::Events]);
}

#[test]
fn a_call_in_doubt_ends_no_record_that_was_acknowledged_after_its_reply() {
    for (late, later) in [(Submit(1), Submit(0)), (Abandon(None), Keep(0)), (Disarm, Keep(0))] {
        let history = |last| in_turn(&[(later, Done), (late, InDoubt), (later, Done), last]);
        assert!(fits(&history(listed(&[0]))));
        assert!(!fits(&history((Status(Some(0)), NotFound))));
    }
}

#[test]
fn a_call_in_doubt_takes_effect_at_most_once_however_many_there_are() {
    let mut calls = Vec::from_iter((0..8).map(|record| (Keep(record), InDoubt)));
    calls.extend([(Disarm, InDoubt), listed(&[3, 4]), listed(&[4, 5])]);
    assert!(fits(&in_turn(&calls)));
    calls.push(listed(&[3, 4, 5]));
    assert!(!fits(&in_turn(&calls)));
}
