//! A quota explains `storage-failed` only when it can have been full, and never to a bump.

use bitcoin::{OutPoint, Transaction};
use ferro_check::{Check, History, Rules, judge};
use serde_json::json;

use crate::story::{COIN_SAT, SECOND, Story, accepted, block, genesis, refused, spend, tip};

/// Whether it passes that node 1 had no room for `tx` at this time. The records that it is sent first
/// take about 1,000 bytes, and a block has settled them all by 23 s.
fn passes(tx: &Transaction, at_s: u64, quota_bytes: u64) -> bool {
    passes_in(Story::new(), tx, at_s, quota_bytes)
}

fn passes_in(mut story: Story, tx: &Transaction, at_s: u64, quota_bytes: u64) -> bool {
    let mut history = History::default();
    story.add("", tip(0, 1, 0));
    story.call("full", 1, &[tx], refused("storage-failed", &[], None));
    put_off(&mut story, "full", at_s);
    history.read("story", story.text().as_bytes()).unwrap();
    let rules = Rules { quota_bytes: Some(quota_bytes), ..Rules::default() };
    match &judge(&history, rules).broken()[..] {
        [] => true,
        [Check::Replies] => false,
        other => panic!("{other:?}"),
    }
}

fn put_off(story: &mut Story, call: &str, at_s: u64) {
    story.set(&format!("{call} sent"), "/sent/at_us", json!(at_s * SECOND));
    story.set(call, "/answered/at_us", json!(at_s * SECOND + 1));
}

#[test]
fn only_open_records_fill_it() {
    let payment = spend(&[genesis(7)], COIN_SAT - 1_000);
    assert!(passes(&payment, 5, 1_000));
    assert!(!passes(&payment, 5, 1_400));
    assert!(!passes(&payment, 25, 1_000));
}

#[test]
fn a_bump_that_ends_a_record_always_fits() {
    assert!(!passes(&spend(&[genesis(1)], COIN_SAT - 9_000), 5, 1));
    assert!(passes(&spend(&[genesis(1), genesis(7)], 2 * COIN_SAT - 9_000), 5, 1));
}

#[test]
fn a_record_keeps_the_ancestors_that_were_shallow_when_it_was_saved() {
    let passes_if_saved_at = |at_s| {
        let mut story = Story::new();
        story.remove("end");
        let child = spend(&[OutPoint::new(story.retreat, 0)], COIN_SAT - 10_000);
        story.call("child", 1, &[&child], accepted(&[&child]));
        put_off(&mut story, "child", at_s);
        (3..=9).for_each(|height| story.add("", block(height, height - 1, height, &[])));
        story.add("", tip(26 * SECOND, 1, 9));
        passes_in(story, &spend(&[genesis(7)], COIN_SAT - 1_000), 29, 600)
    };
    assert!(passes_if_saved_at(25));
    assert!(!passes_if_saved_at(28));
}
