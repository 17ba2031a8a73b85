//! Shows that each check can fail, and that it holds its peace where the documents allow.

mod delivery;
mod endings;
mod linearizability;
mod offers;
mod quota;
mod story;
mod tips;
mod wallets;

use bitcoin::consensus::encode::serialize_hex;
use ferro_check::{Check, History};
use serde_json::{Value, json};

use self::story::{SECOND, Story, block, disk_lost, genesis, hash, judge_files, refused, tip};

/// Doctors the honest story, and expects exactly these checks to fail, each with its evidence.
#[track_caller]
fn expect(broken: &[Check], doctor: impl FnOnce(&mut Story)) {
    expect_of(Story::new(), broken, doctor);
}

#[track_caller]
fn expect_of(mut story: Story, broken: &[Check], doctor: impl FnOnce(&mut Story)) {
    doctor(&mut story);
    let report = story.judge();
    assert_eq!(report.broken(), broken, "{report}");
    assert!(broken.iter().all(|check| !report.findings[check].examples[0].evidence.is_empty()));
}

fn forget_package(story: &mut Story) {
    story.set("audit", "/statuses/statuses/0/1", Value::Null);
}

#[test]
fn the_honest_story_passes_and_gives_every_check_something_to_judge() {
    expect(&[], |_| {});
    let report = wallets::story().judge();
    assert_eq!(report.broken(), [], "{report}");
    assert!(Check::ALL.iter().all(|(check, ..)| report.findings[check].judged > 0), "{report}");
    assert_eq!((report.totals.acknowledged, report.totals.reorganizations), (8, 1));
}

#[test]
fn a_pool_with_an_orphan_a_conflict_or_a_forgery() {
    expect(&[Check::Pools], |story| story.set("pool", "/pool/txids", json!([story.child])));
    expect(&[Check::Pools], |story| {
        story.set("pool", "/pool/tip", json!(hash(0)));
        story.set("pool", "/pool/txids", json!([story.victim, story.stranger]));
    });
    expect(&[Check::Pools, Check::Refusals], |story| {
        story.set("pool", "/pool/txids", json!([story.forged]))
    });
}

#[test]
fn a_pool_that_lags_its_chain() {
    expect(&[Check::Reorganizations], |story| {
        story.set("pool", "/pool/txids", json!([story.victim]))
    });
    expect(&[Check::Reorganizations], |story| story.set("pool", "/pool/tip", json!(hash(1))));
}

#[test]
fn an_invalid_template() {
    let expect_invalid = |txs: fn(&Story) -> Value| {
        expect(&[Check::Templates], |story| story.set("template", "/template/txs", txs(story)));
    };
    expect_invalid(|story| json!([[story.child, 1_000], [story.parent, 0]]));
    expect_invalid(|story| json!([[story.parent, 0], [story.parent, 0]]));
    expect_invalid(|story| json!([[story.victim, 1_000]]));
    expect_invalid(|story| json!([[story.parent, 1]]));
}

#[test]
fn an_invalid_block() {
    expect(&[Check::Blocks], |story| story.add("", block(3, 2, 3, &[story.stranger])));
    expect(&[Check::Blocks], |story| story.set("setup", "/terrain/block_vbytes", json!(250)));
}

#[test]
fn a_replacement_that_underpays_or_misstates_its_figures() {
    let figures = "/answered/reply/replacement";
    for (member, value) in
        [("/fee_gain_sat", json!(4_001)), ("/bytes", json!(1)), ("", Value::Null)]
    {
        expect(&[Check::Replacements], |story| {
            story.set("stranger", &[figures, member].concat(), value)
        });
    }
    expect(&[Check::Replacements], |story| story.set("totals", "/replacements/bytes", json!(10)));
}

#[test]
fn a_call_may_be_in_doubt_only_while_its_own_node_s_disk_fails() {
    for (node, broken) in [(1, &[][..]), (0, &[Check::Replies])] {
        expect(broken, |story| {
            story.set("cheap", "/answered/reply", json!({"code": -20, "message": "who knows"}));
            let fault =
                json!({"kind": "full-disk", "nodes": [node], "from_us": 0, "until_us": SECOND});
            story.add("", json!({"fault": fault}));
        });
    }
}

#[test]
fn a_refusal_without_a_true_reason() {
    let replies: [fn(&Story) -> Value; 5] = [
        |_| json!({"code": -26, "message": "no"}),
        |_| refused("because", &[], None),
        |_| refused("mempool-script-verify-flag-failed", &[], None),
        |story| refused("insufficient fee", &[story.victim], Some(1)),
        |story| json!(story.victim),
    ];
    for reply in replies {
        expect(&[Check::Replies], |story| story.set("cheap", "/answered/reply", reply(story)));
    }
}

#[test]
fn an_acknowledged_forgery() {
    expect(&[Check::Fates, Check::Admissions], |story| {
        story.set("forged", "/answered/reply", json!(story.forged));
    });
}

#[test]
fn a_refused_transaction_that_confirms() {
    expect(&[Check::Refusals], |story| {
        story.set("victim", "/answered/reply", refused("dust", &[], None));
    });
    expect(&[], |story| story.set("victim", "/answered/reply", Value::Null));
}

#[test]
fn a_lost_record_is_excused_only_by_the_loss_of_the_disk_that_held_it() {
    expect(&[Check::Records], forget_package);
    for (loss, broken) in
        [((1, 0), &[][..]), ((0, 0), &[Check::Records]), ((1, SECOND), &[Check::Records])]
    {
        expect(broken, |story| {
            forget_package(story);
            story.add("", disk_lost(loss.0, loss.1));
        });
    }
}

#[test]
fn a_salvage_excuses_only_the_records_whose_bytes_were_harmed() {
    let coins = |range: std::ops::Range<u32>| range.map(|it| serialize_hex(&genesis(it))).collect();
    let cases: [(Vec<_>, &[Check]); 2] = [(coins(0..10), &[]), (coins(90..99), &[Check::Records])];
    for (harmed, broken) in cases {
        expect(broken, |story| {
            forget_package(story);
            story.add("", json!({"salvaged": {"node": 1, "at_us": 20 * SECOND, "harmed": harmed}}));
        });
    }
}

#[test]
fn a_record_ends_when_its_own_wallet_replaces_it_but_not_when_a_stranger_does() {
    expect(&[], |story| {
        story.set("audit", "/statuses/node", json!(0));
        story.set("audit", "/statuses/statuses", json!([[story.stranger, null]]));
    });
    expect(&[Check::Records], |story| {
        story.set("stranger", "/answered/node", json!(1));
        story.set("audit", "/statuses/statuses", json!([[story.victim, null]]));
    });
}

#[test]
fn a_status_that_the_chain_belies() {
    for (entry, state) in [(0, "confirmed"), (0, "conflicted"), (1, "pooled"), (1, "waiting")] {
        let pointer = format!("/statuses/statuses/{entry}/1/state");
        expect(&[Check::Statuses], |story| story.set("audit", &pointer, json!(state)));
    }
}

#[test]
fn a_package_that_never_confirms() {
    expect(&[Check::Fates], |story| {
        story.set("second", "/block/txids", json!([story.victim, story.retreat]))
    });
    expect(&[Check::Comebacks], |story| {
        story.set("second", "/block/txids", json!([story.child, story.retreat]))
    });
}

#[test]
fn without_a_drain_a_calm_network_must_still_hold_what_is_unconfirmed() {
    let end_with_pool = |story: &mut Story, txids: Value| {
        ["end", "down", "kill"].into_iter().for_each(|name| story.remove(name));
        story.set("second", "/block/txids", json!([story.victim, story.retreat]));
        story.add("", tip(24 * SECOND, 0, 2));
        story.add("", json!({"pool": {"node": 0, "txids": txids}}));
    };
    expect(&[], |story| end_with_pool(story, json!([story.child])));
    expect(&[Check::Fates], |story| end_with_pool(story, json!([])));
}

#[test]
fn a_node_that_answers_before_it_has_caught_up() {
    expect(&[Check::Readiness], |story| story.set("return", "/returned/hash", json!(hash(0))));
}

#[test]
fn a_peer_that_is_starting_too_excuses_no_low_answer() {
    let mut story = Story::new();
    story.set("return", "/returned/hash", json!(hash(0)));
    story.add("", json!({"liveness": {"at_us": 20 * SECOND, "node": 0, "running": false}}));
    let back =
        json!({"at_us": 22 * SECOND, "node": 0, "absent_us": 20 * SECOND, "hash": hash(101)});
    story.add("", json!({"returned": back}));
    assert!(story.judge().broken().contains(&Check::Readiness));
}

#[test]
fn a_node_may_stop_only_over_damage() {
    let exit = |damaged| json!({"exited": {"at_us": 0, "node": 1, "damaged": damaged, "log": ""}});
    expect(&[Check::Survival], |story| story.add("", exit(false)));
    expect(&[], |story| story.add("", exit(true)));
}

#[test]
fn files_are_merged_onto_one_clock() {
    let mut story = Story::new();
    forget_package(&mut story);
    for (unix_us, broken) in [(0, &[][..]), (SECOND, &[Check::Records])] {
        let notes = format!("{}\n{}\n", json!({"unix_us": unix_us}), disk_lost(1, 0));
        assert_eq!(judge_files(&[story.text(), notes]).broken(), broken);
    }
}

#[test]
fn a_file_that_is_not_a_history_is_an_error_that_names_the_line() {
    let unsent = r#"{"arrived": {"at_us": 0, "id": 5}}"#;
    for line in ["{\"sent\": ", "{\"gossip\": {}}", unsent] {
        let text = format!("{{\"unix_us\": 0}}\n{line}");
        let error = History::default().read("notes", text.as_bytes()).unwrap_err();
        assert!(error.to_string().starts_with("notes:2: "), "{error}");
    }
}

#[test]
fn unknown_must_name_an_ancestor_that_is_neither_confirmed_nor_a_member() {
    let say_unknown = |story: &mut Story, txids: Value, missing: Value| {
        let status =
            json!({"state": "unknown", "txids": txids, "confirmations": 0, "missing": missing});
        story.set("audit", "/statuses/statuses/0/1", status);
    };
    expect(&[], |story| say_unknown(story, json!([story.child]), json!(story.parent)));
    expect(&[Check::Statuses], |story| say_unknown(story, json!([story.child]), Value::Null));
    expect(&[Check::Statuses], |story| {
        say_unknown(story, json!([story.parent, story.child]), json!(story.parent))
    });
}
