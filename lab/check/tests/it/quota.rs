//! A quota explains `storage-failed` only when it can have been full, and never to a bump.

use bitcoin::Transaction;
use ferro_check::{Check, History, Rules, judge};
use serde_json::json;

use crate::story::{COIN_SAT, SECOND, Story, genesis, refused, spend, tip};

/// Whether it passes that node 1 had no room for `tx` at this time. The records that it is sent first
/// take about 1,000 bytes, and a block has settled them all by 23 s.
fn passes(tx: &Transaction, at_s: u64, quota_bytes: u64) -> bool {
    let (mut story, mut history) = (Story::new(), History::default());
    story.add("", tip(0, 1, 0));
    story.call("full", 1, &[tx], refused("storage-failed", &[], None));
    story.set("full sent", "/sent/at_us", json!(at_s * SECOND));
    story.set("full", "/answered/at_us", json!(at_s * SECOND + 1));
    history.read("story", story.text().as_bytes()).unwrap();
    let rules = Rules { quota_bytes: Some(quota_bytes), ..Rules::default() };
    match &judge(&history, rules).broken()[..] {
        [] => true,
        [Check::Replies] => false,
        other => panic!("{other:?}"),
    }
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
