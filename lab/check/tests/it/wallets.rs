//! The honest story goes on. Node 1 also saves a ladder of two rungs, and a payment that its wallet
//! abandons, while that wallet listens to its events.

use bitcoin::{OutPoint, Transaction, Txid};
use ferro_check::{Check, History, Rules, judge};
use serde_json::{Value, json};

use crate::expect_of;
use crate::story::{
    COIN_SAT, SECOND, Story, accepted, block, disk_lost, genesis, hash, judge_files, spend, tip,
};

pub fn story() -> Story {
    let mut story = Story::new();
    let [base, low, top] = &ladder();
    let [parent, rungs @ ..] = ladder_txids();
    story.call("low", 1, &[base, low], accepted(&[base, low]));
    story.call("top", 1, &[base, top], Value::Null);
    let ladder = json!({"node": 1, "parent": parent, "rungs": rungs, "height": 0, "deadline": 3});
    story.set("setup", "/terrain/block_vbytes", json!(10_000));
    story.add("ladder", json!({"ladder": ladder}));
    story.add("early", lookup(2, 0, parent, on_rung(0)));
    story.add("due", lookup(22, 101, parent, on_rung(1)));
    story.add("last", block(3, 2, 3, &[parent, rungs[1]]));
    story.set("end", "/drained/tips", json!([(0, hash(3)), (1, hash(3))]));

    let txid = payment().compute_txid();
    story.call("payment", 1, &[&payment()], json!(txid));
    let receipts = json!({
        "sent_us": 0, "saved_us": 0, "asked_us": 11 * SECOND, "at_us": 11 * SECOND,
        "node": 1, "txid": txid, "total": 1, "holding": 1, "lacking": [],
    });
    story.add("receipts", json!({"receipts": receipts}));
    let call = json!({"sent_us": 99, "at_us": 99, "node": 1, "txid": txid, "ended": true});
    story.add("abandon", json!({"abandoned": call}));
    story.add("gone", lookup(22, 101, txid, Value::Null));

    let [first, bump] = &[1_000, 2_000].map(|fee_sat| spend(&[genesis(77)], COIN_SAT - fee_sat));
    story.call("outdone", 2, &[first], json!(first.compute_txid()));
    story.call("bump", 2, &[bump], json!({"outcome": "saved"}));
    story.add("superseded", lookup(22, 101, first.compute_txid(), Value::Null));
    story.set("superseded", "/statuses/node", json!(2));
    story.set("last", "/block/txids", json!([parent, rungs[1], bump.compute_txid()]));
    story.add("paired", json!({"paired": {"refused_us": 5, "at_us": 6, "node": 1, "error": null}}));

    story.add("listening", heard(0, "missed", &[]));
    story.add("saved", heard(1, "saved", &[story.child, story.victim, parent, txid]));
    story.add("ended", heard(2, "ended", &[txid]));
    story.add("conflict", heard(23, "conflicted", &[story.victim]));
    story.add("quote", json!({"quote": {"node": 1, "shortfall_sat": 9, "allowed": [false, true]}}));
    story.add("cycle", json!({"cycled": {"node": 1, "txid": story.victim, "idle_polls": 4}}));
    story.add("health", json!({"health": {"node": 1, "status": "ok", "answering": true}}));
    story
}

#[track_caller]
fn expect(broken: &[Check], doctor: impl FnOnce(&mut Story)) {
    expect_of(story(), broken, doctor);
}

#[test]
fn a_ladder_that_is_not_on_top_in_time() {
    let stay_low = |story: &mut Story| {
        story.remove("early");
        story.set("due", STATUS, on_rung(0));
    };
    expect(&[Check::Deadlines], stay_low);
    expect(&[], |story| {
        stay_low(story);
        story.set("ladder", "/ladder/deadline", json!(4));
    });
}

#[test]
fn a_ladder_that_comes_down_on_the_disk_that_it_climbed_on() {
    let [parent, low, _] = ladder_txids();
    let come_down = |story: &mut Story| {
        story.set("ladder", "/ladder/deadline", json!(9));
        story.set("early", "/statuses/tip", json!(hash(101)));
        story.set("early", STATUS, on_rung(1));
        story.set("due", STATUS, on_rung(0));
    };
    expect(&[Check::Rungs], come_down);
    expect(&[], |story| {
        come_down(story);
        story.add("", disk_lost(1, SECOND));
    });
    // A block that takes the lower rung is an excuse, but not one that is yet to be made.
    for (previous, height, broken) in [(0, 1, &[][..]), (1, 2, &[Check::Rungs])] {
        expect(broken, |story| {
            come_down(story);
            story.add("", block(102, previous, height, &[parent, low]));
        });
    }
}

#[test]
fn a_full_disk_is_no_excuse_for_a_lost_rung() {
    let failures = |node: usize, [from_s, until_s]: [u64; 2], restarts: bool| {
        let mut story = story();
        story.set("ladder", "/ladder/deadline", json!(9));
        story.set("early", "/statuses/tip", json!(hash(101)));
        story.set("early", STATUS, on_rung(1));
        story.set("due", STATUS, on_rung(0));
        let (from_us, until_us) = (from_s * SECOND, until_s * SECOND);
        let full =
            json!({"kind": "full-disk", "nodes": [node], "from_us": from_us, "until_us": until_us});
        story.add("", json!({"fault": full}));
        if !restarts {
            ["down", "return"].into_iter().for_each(|line| story.remove(line));
        }
        let report = story.judge();
        Vec::from_iter(
            report.failures().filter(|name| name.starts_with("rungs")).map(str::to_owned),
        )
    };
    // The higher rung is seen at 2 s, and the node is killed at 20 s.
    for (node, full_s) in [(1, [1, 19]), (0, [1, 19]), (1, [3, 19]), (1, [1, 17])] {
        assert_eq!(failures(node, full_s, true), ["rungs"]);
    }
    assert_eq!(failures(1, [1, 30], false), ["rungs"]);
}

#[test]
fn a_ladder_that_stays_put_when_a_block_passes_it_over() {
    let stay_put = |story: &mut Story| {
        story.set("ladder", "/ladder/deadline", json!(9));
        story.set("due", STATUS, on_rung(0));
    };
    expect(&[Check::Climbs], stay_put);
    expect(&[], |story| {
        stay_put(story);
        story.add("", disk_lost(1, SECOND));
    });
}

#[test]
fn a_block_costs_a_rung_from_the_one_that_was_shown_before_it_was_made() {
    // The ladder is on rung 0 from 1 s, and on rung 1 from 5 s. Its node gets a block after 6 s.
    let [parent, low, middle] = ladder_txids();
    let highest = spend(&[OutPoint::new(parent, 0)], COIN_SAT - 3_000);
    let climb = |story: &mut Story, block_seen_s: Option<u64>| {
        story.call("highest", 1, &[&ladder()[0], &highest], Value::Null);
        story.set("ladder", "/ladder/rungs", json!([low, middle, highest.compute_txid()]));
        story.set("ladder", "/ladder/deadline", json!(9));
        story.set("setup", "/terrain/block_vbytes", json!(500));
        story.set("early", "/statuses/asked_us", json!(6 * SECOND));
        story.set("early", STATUS, on_rung(1));
        story.add("first rung", heard(1, "saved", &[low]));
        story.add("second rung", heard(5, "climbed", &[middle]));
        block_seen_s.into_iter().for_each(|at_s| story.add("", tip(at_s * SECOND, 2, 101)));
    };
    // The builders have two seconds to give a rung its base.
    expect(&[], |story| climb(story, Some(6)));
    expect(&[Check::Climbs], |story| climb(story, Some(7)));
    expect(&[Check::Climbs], |story| climb(story, None));
    // Without its event, a rung counts as shown from the look that found it.
    for (block_seen_s, broken) in [(7, &[][..]), (8, &[Check::Climbs])] {
        expect(broken, |story| {
            climb(story, Some(block_seen_s));
            story.remove("second rung");
        });
    }
    // Two older blocks still cost two rungs.
    expect(&[Check::Climbs], |story| {
        climb(story, Some(3));
        story.add("", block(102, 101, 2, &[]));
        story.add("", tip(4 * SECOND, 2, 102));
        story.set("due", "/statuses/tip", json!(hash(102)));
    });
    // A block that is older than the ladder's first base costs nothing, and a newer one its first rung.
    for (block_seen_s, broken) in [(2, &[][..]), (3, &[Check::Climbs])] {
        expect(broken, |story| {
            climb(story, Some(block_seen_s));
            story.remove("second rung");
            ["early", "due"].into_iter().for_each(|look| story.set(look, STATUS, on_rung(0)));
        });
    }
    // A repeat's `saved` does not excuse a block that came after the ladder was seen.
    expect(&[Check::Climbs], |story| {
        climb(story, Some(8));
        story.remove("second rung");
        story.set("first rung", "", heard(9, "saved", &[low]));
        ["early", "due"].into_iter().for_each(|look| story.set(look, STATUS, on_rung(0)));
    });
}

#[test]
fn a_ladder_may_stay_where_a_tip_that_its_node_has_lost_put_it() {
    let is_thrifty = |sighting: Value| {
        let (mut story, mut history) = (story(), History::default());
        story.set("early", STATUS, on_rung(1));
        story.add("", sighting);
        history.read("story", story.text().as_bytes()).unwrap();
        !judge(&history, Rules::default()).broken().contains(&Check::Thrift)
    };
    assert!(is_thrifty(tip(SECOND, 1, 1)));
    // Another node's tip explains nothing, nor does one from before the call or after the look.
    for (at_us, node) in [(SECOND, 2), (0, 1), (3 * SECOND, 1)] {
        assert!(!is_thrifty(tip(at_us, node, 1)));
    }
}

#[test]
fn a_ladder_may_be_on_top_ahead_of_its_tip_only_once_most_builders_call_for_that() {
    // The ladder is seen at 2 s, and only builder 0 gets the block by 20 s.
    let is_thrifty = |builders: usize, made_s: u64, seen_s: u64| {
        let mut story = story();
        story.set("setup", "/builders", json!(builders));
        story.set("early", STATUS, on_rung(1));
        let mut dated = block(1, 0, 1, &[story.parent]);
        dated["block"]["dated_us"] = json!(made_s * SECOND);
        story.set("first", "", dated);
        story.set("builder's tip", "", tip(seen_s * SECOND, 0, 1));
        let mut history = History::default();
        history.read("story", story.text().as_bytes()).unwrap();
        !judge(&history, Rules::default()).broken().contains(&Check::Thrift)
    };
    assert!(is_thrifty(1, 1, 1) && is_thrifty(1, 1, 3));
    assert!(!is_thrifty(2, 1, 1), "half of the builders are not most");
    assert!(!is_thrifty(1, 3, 3), "the block came after the look");
    assert!(!is_thrifty(1, 1, 4), "the builder got it later");
}

#[test]
fn a_timestamp_dates_a_block_on_the_clock_of_its_own_file() {
    // The ladder is saved at 5 s and seen at 6 s, and no block has raised it when it is next seen.
    let failures = |origin_s: u64, dated_ms: u64, cut_until_s: u64| {
        let mut story = story();
        let cut = json!({"kind": "isolation", "nodes": [], "side": [1], "from_us": 0, "until_us": cut_until_s * SECOND});
        story.add("", json!({"fault": cut}));
        story.set("setup", "/unix_us", json!(100 * SECOND));
        story.set("setup", "/terrain/block_vbytes", json!(500));
        story.set("ladder", "/ladder/deadline", json!(9));
        story.set("early", "/statuses/asked_us", json!(6 * SECOND));
        ["early", "due"].into_iter().for_each(|look| story.set(look, STATUS, on_rung(0)));
        story.add("", heard(5, "saved", &[ladder_txids()[1]]));
        let mut dated = block(101, 0, 1, &[story.stranger]);
        dated["block"]["dated_us"] = json!(dated_ms * 1_000);
        let notes = format!("{}\n{dated}\n", json!({"unix_us": origin_s * SECOND}));
        let report = judge_files(&[story.text(), notes]);
        Vec::from_iter(
            report.failures().filter(|name| name.starts_with("climbs")).map(str::to_owned),
        )
    };
    assert!(failures(100, 6_500, 0).is_empty());
    assert_eq!(failures(100, 7_500, 0), ["climbs"]);
    assert_eq!(failures(102, 5_500, 0), ["climbs"]);
    assert!(failures(100, 12_500, 6).is_empty(), "a relay that is out of touch gets no base");
    assert_eq!(failures(100, 13_500, 6), ["climbs"]);
}

#[test]
fn a_block_in_the_place_of_a_lost_one_explains_a_rung_only_if_it_was_made_after_the_restart() {
    let is_thrifty = |absent_s: u64, made_s: u64| {
        let (mut story, mut history) = (story(), History::default());
        story.set("ladder", "/ladder/height", json!(1));
        story.set("ladder", "/ladder/deadline", json!(9));
        story.set("early", STATUS, on_rung(1));
        story.set("early", "/statuses/tip", json!(hash(111)));
        story.set("early", "/statuses/asked_us", json!(6 * SECOND));
        story.add("", block(111, 0, 1, &[]));
        let back = json!({"at_us": 5 * SECOND, "node": 1, "absent_us": absent_s * SECOND, "hash": hash(111)});
        story.add("", json!({"returned": back}));
        story.add("", tip(made_s * SECOND, 0, 111));
        story.remove("due");
        history.read("story", story.text().as_bytes()).unwrap();
        !judge(&history, Rules::default()).broken().contains(&Check::Thrift)
    };
    assert!(is_thrifty(3, 4) && !is_thrifty(4, 3));
}

#[test]
fn a_ladder_that_climbs_with_no_block_or_rival_to_make_it() {
    let overpay = |story: &mut Story| story.set("early", STATUS, on_rung(1));
    expect(&[Check::Thrift], overpay);
    let excuses: [fn(&mut Story); 3] = [
        |story| story.add("", json!({"pool_full": {"at_us": 0, "node": 0}})),
        |story| story.set("setup", "/terrain/block_vbytes", json!(500)),
        |story| story.call("rival", 0, &[&spend(&[genesis(4)], 1_000)], Value::Null),
    ];
    for excuse in excuses {
        expect(&[], |story| {
            overpay(story);
            excuse(story);
        });
    }
}

#[test]
fn a_ladder_is_owed_although_its_rungs_conflict() {
    expect(&[Check::Fates], |story| story.set("last", "/block/txids", json!([])));
    expect(&[Check::Records, Check::Events], |story| story.set("due", STATUS, Value::Null));
}

#[test]
fn an_abandoned_package_that_comes_back() {
    let come_back = |story: &mut Story| {
        let txids = [payment().compute_txid()];
        story.set("gone", STATUS, json!({"state": "pooled", "txids": txids, "confirmations": 0}));
        story.remove("ended");
    };
    expect(&[Check::Abandonments], come_back);
    expect(&[], |story| {
        come_back(story);
        story.set("abandon", "/abandoned/ended", Value::Null);
    });
    expect(&[], |story| {
        come_back(story);
        story.add("", disk_lost(1, 0));
    });
}

#[test]
fn abandonment_excuses_only_what_it_may_have_ended() {
    let lost = [Check::Records, Check::Fates];
    expect(&lost, |story| story.remove("abandon"));
    expect(&lost, |story| story.set("abandon", "/abandoned/ended", json!(false)));
    // The record is found missing at 22 s.
    expect(&[Check::Records], |story| {
        story.set("abandon", "/abandoned/sent_us", json!(25 * SECOND));
        story.set("abandon", "/abandoned/at_us", json!(25 * SECOND));
    });
    expect(&lost, |story| {
        story.call("again", 1, &[&payment()], json!(payment().compute_txid()));
        story.set("again sent", "/sent/at_us", json!(5 * SECOND));
        story.set("again", "/answered/at_us", json!(5 * SECOND + 1));
    });
}

#[test]
fn receipts_that_their_holders_belie() {
    for (member, value) in [
        ("lacking", json!([0])),
        ("lacking", json!([1])),
        ("holding", json!(2)),
        ("total", json!(2)),
    ] {
        expect(&[Check::Receipts], |story| {
            story.set("receipts", "/receipts/asked_us", json!(SECOND));
            story.set("receipts", &format!("/receipts/{member}"), value);
        });
    }
    // Node 1 is restarted at 20 s, and its pool is not kept.
    expect(&[], |story| {
        story.set("receipts", "/receipts/lacking", json!([1]));
        story.set("receipts", "/receipts/at_us", json!(21 * SECOND));
    });
}

#[test]
fn a_builder_has_ten_seconds_from_its_restart_to_get_a_package_again() {
    for (node, until_s, broken) in
        [(0, 0, &[Check::Retention][..]), (0, 1, &[]), (2, 1, &[Check::Retention])]
    {
        expect(broken, |story| {
            story.set("receipts", "/receipts/holding", json!(0));
            story.set("receipts", "/receipts/lacking", json!([0]));
            for (at_us, running) in [(0, false), (until_s * SECOND, true)] {
                story.add(
                    "",
                    json!({"liveness": {"at_us": at_us, "node": node, "running": running}}),
                );
            }
        });
    }
}

#[test]
fn the_time_that_its_only_node_was_killed_for_is_not_held_against_a_package() {
    expect(&[], |story| {
        story.set("receipts", "/receipts/holding", json!(0));
        story.set("receipts", "/receipts/lacking", json!([0]));
        story.set("receipts", "/receipts/sent_us", json!(11 * SECOND));
        story.set("receipts", "/receipts/asked_us", json!(22 * SECOND));
        story.set("receipts", "/receipts/at_us", json!(22 * SECOND));
    });
}

#[test]
fn a_package_that_is_saved_as_waiting_is_told_to_be_even_by_a_full_pool() {
    let wait =
        |story: &mut Story| story.set("audit", "/statuses/statuses/0/1/state", json!("waiting"));
    expect(&[Check::Events], |story| {
        wait(story);
        story.add("", json!({"pool_full": {"at_us": 0, "node": 1}}));
    });
    expect(&[], |story| {
        wait(story);
        story.add("", heard(1, "waiting", &[story.child]));
    });
}

#[test]
fn a_superseded_record_that_goes_on() {
    let txid = spend(&[genesis(77)], COIN_SAT - 1_000).compute_txid();
    let go_on = |story: &mut Story| {
        story.set(
            "superseded",
            STATUS,
            json!({"state": "waiting", "txids": [txid], "confirmations": 0}),
        )
    };
    expect(&[Check::Supersessions], go_on);
    let mut doctored = story();
    go_on(&mut doctored);
    let failures = &doctored.judge().findings[&Check::Supersessions].failures;
    assert_eq!(Vec::from_iter(failures.keys()), ["supersessions/open"]);
    expect(&[], |story| {
        go_on(story);
        story.add("", disk_lost(2, 0));
    });
}

#[test]
fn a_refused_parent_that_is_forgotten_with_no_restart() {
    let forget = |story: &mut Story| story.set("paired", "/paired/error", json!(-25));
    expect(&[Check::Pairings], forget);
    expect(&[], |story| {
        forget(story);
        story.set("paired", "/paired/at_us", json!(22 * SECOND));
    });
}

#[test]
fn a_victim_that_is_kept_waiting_for_nothing() {
    expect(&[Check::Promptness], |story| story.set("cycle", "/cycled/idle_polls", json!(5)));
}

#[test]
fn a_stream_that_keeps_something_back_without_saying_so() {
    expect(&[Check::Events], |story| story.remove("conflict"));
    expect(&[Check::Events], |story| story.remove("saved"));
    expect(&[Check::Events], |story| story.add("", heard(3, "displaced", &[story.child])));
    expect(&[], |story| story.set("conflict", "/heard/event", json!("missed")));
}

#[test]
fn a_quote_that_is_too_high_or_too_low() {
    for allowed in [[true, true], [false, false]] {
        expect(&[Check::Quotes], |story| story.set("quote", "/quote/allowed", json!(allowed)));
    }
}

#[test]
fn health_that_the_answers_belie() {
    expect(&[Check::Health], |story| story.set("health", "/health/answering", json!(false)));
    expect(&[Check::Health], |story| story.set("health", "/health/status", json!("starting")));
}

const STATUS: &str = "/statuses/statuses/0/1";

fn lookup(asked_s: u64, tip: u8, txid: Txid, status: Value) -> Value {
    let (asked_us, statuses) = (asked_s * SECOND, [(txid, status)]);
    json!({"statuses": {"asked_us": asked_us, "node": 1, "tip": hash(tip), "statuses": statuses}})
}

fn heard(at_s: u64, event: &str, txids: &[Txid]) -> Value {
    json!({"heard": {"at_us": at_s * SECOND, "node": 1, "event": event, "txids": txids}})
}

fn on_rung(rung: usize) -> Value {
    let [parent, rungs @ ..] = ladder_txids();
    json!({"state": "pooled", "txids": [parent, rungs[rung]], "confirmations": 0})
}

/// The parent, then the rungs.
fn ladder() -> [Transaction; 3] {
    let parent = spend(&[genesis(4)], COIN_SAT);
    let anchor = [OutPoint::new(parent.compute_txid(), 0)];
    [parent, spend(&anchor, COIN_SAT - 1_000), spend(&anchor, COIN_SAT - 2_000)]
}

fn ladder_txids() -> [Txid; 3] {
    ladder().map(|tx| tx.compute_txid())
}

fn payment() -> Transaction {
    spend(&[genesis(5)], COIN_SAT - 1_000)
}
