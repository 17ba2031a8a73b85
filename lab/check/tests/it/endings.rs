//! The three ways in which a record may end.

use bitcoin::{OutPoint, Transaction, Txid};
use ferro_check::Check;
use serde_json::{Value, json};

use crate::story::{COIN_SAT, SECOND, Story, accepted, block, genesis, hash, spend, tip};
use crate::{expect, forget_package};

const LOST: &[Check] = &[Check::Records];

/// Has node 1 answer about one txid when block 2, which holds the child and the victim, is this deep.
fn look_at_depth(story: &mut Story, depth: u8, txid: Txid, status: Value) {
    (3..=depth + 1).for_each(|height| story.add("", deep_block(height)));
    story.set("audit", "/statuses/tip", json!(deep_hash(depth + 1)));
    story.set("audit", "/statuses/statuses", json!([[txid, status]]));
}

/// Block 101 is the story's stale one, so the long chain's numbers go round it.
fn number(height: u8) -> u8 {
    height + u8::from(height > 100)
}

fn deep_block(height: u8) -> Value {
    block(number(height), number(height - 1), height, &[])
}

fn deep_hash(height: u8) -> bitcoin::BlockHash {
    hash(number(height))
}

#[test]
fn a_package_may_end_at_144_confirmations_and_a_raw_transaction_at_24() {
    for (depth, broken) in [(24, LOST), (143, LOST), (144, &[])] {
        expect(broken, |story| look_at_depth(story, depth, story.child, Value::Null));
    }
    for (depth, broken) in [(23, LOST), (24, &[])] {
        expect(broken, |story| look_at_depth(story, depth, story.victim, Value::Null));
    }
}

#[test]
fn a_conflicted_raw_transaction_is_kept_as_long_as_a_package() {
    for (depth, broken) in [(143, LOST), (144, &[])] {
        expect(broken, |story| {
            story.set("second", "/block/txids", json!([story.child, story.stranger]));
            look_at_depth(story, depth, story.victim, Value::Null);
        });
    }
}

#[test]
fn a_record_must_end_with_the_next_block() {
    let overdue = &[Check::Expiries][..];
    for (is_raw, depth, broken) in
        [(false, 144, &[][..]), (false, 145, overdue), (true, 24, &[]), (true, 25, overdue)]
    {
        expect(broken, |story| {
            let txid = if is_raw { story.victim } else { story.child };
            let status = json!({"state": "confirmed", "txids": [txid], "confirmations": depth});
            look_at_depth(story, depth, txid, status);
        });
    }
}

#[test]
fn a_record_outlives_its_blocks_only_until_the_builders_can_have_been_heard() {
    for (seen_s, broken) in [(19, &[][..]), (10, &[Check::Expiries])] {
        expect(broken, |story| {
            let status =
                json!({"state": "confirmed", "txids": [story.victim], "confirmations": 25});
            look_at_depth(story, 25, story.victim, status);
            story.add("", tip(seen_s * SECOND, 2, number(26)));
            story.remove("reorganization");
            story.remove("return");
        });
    }
}

#[test]
fn a_record_that_its_own_node_saw_buried_stays_ended_after_a_deeper_reorganization() {
    for (depth, node, at_s, broken) in
        [(144, 1, 10, &[][..]), (143, 1, 10, LOST), (144, 2, 10, LOST), (144, 1, 25, LOST)]
    {
        expect(broken, |story| {
            (3..=145).for_each(|height| story.add("", deep_block(height)));
            story.add("", tip(at_s * SECOND, node, number(depth + 1)));
            story.remove("reorganization");
            story.remove("return");
            forget_package(story);
        });
    }
}

#[test]
fn a_package_must_confirm_when_its_conflict_is_undone_however_deep_that_was() {
    for depth in [23, 24, 37, 150] {
        expect(&[Check::Comebacks], |story| {
            // The victim is conflicted from block 101 on, and is not in the chain that wins.
            story.set("second", "/block/txids", json!([story.child, story.retreat]));
            (2..=depth)
                .for_each(|height| story.add("", block(100 + height, 99 + height, height, &[])));
            story.add("", tip(10 * SECOND, 1, 100 + depth));
            story.remove("reorganization");
            story.remove("return");
        });
    }
}

/// Spends these genesis coins. The victim spends coin 1, and pays 1,000 sat.
fn paying(fee_sat: u64, coins: &[u32]) -> Transaction {
    let coins: Vec<OutPoint> = coins.iter().copied().map(genesis).collect();
    spend(&coins, coins.len() as u64 * COIN_SAT - fee_sat)
}

/// Sends each to node 1, which does not answer, and then finds the record of `gone` missing there.
fn replace(story: &mut Story, later: &[&Transaction], gone: Txid) {
    later.iter().for_each(|tx| story.call("later", 1, &[tx], Value::Null));
    story.set("audit", "/statuses/tip", json!(hash(0)));
    story.set("audit", "/statuses/statuses", json!([[gone, null]]));
}

fn ladder(rungs: [&Transaction; 2]) -> Value {
    let rungs = rungs.map(Transaction::compute_txid);
    json!({"ladder": {"node": 1, "parent": rungs[0], "rungs": rungs, "deadline": 99}})
}

#[test]
fn only_a_dearer_double_spend_from_the_same_coins_supersedes_a_record() {
    for (later, broken) in
        [(paying(1_002, &[1]), &[][..]), (paying(999, &[1]), LOST), (paying(9_000, &[1, 7]), LOST)]
    {
        expect(broken, |story| replace(story, &[&later], story.victim));
    }
    // One that was sent after the record was found missing cannot be why.
    expect(LOST, |story| {
        replace(story, &[&paying(1_002, &[1])], story.victim);
        story.set("later sent", "/sent/at_us", json!(25 * SECOND));
        story.set("later", "/answered/at_us", json!(25 * SECOND));
    });
}

#[test]
fn a_later_ladder_counts_at_its_dearest_rung() {
    for (top_sat, broken) in [(1_002, &[][..]), (999, LOST)] {
        expect(broken, |story| {
            let rungs = [&paying(500, &[1]), &paying(top_sat, &[1])];
            replace(story, &rungs, story.victim);
            story.add("", ladder(rungs));
        });
    }
}

#[test]
fn an_earlier_ladder_counts_at_its_cheapest_rung_and_ends_only_if_every_rung_is_spent() {
    let rungs = [&paying(1_000, &[7, 8]), &paying(9_000, &[7, 9])];
    for (later, broken) in
        [(paying(2_000, &[7]), &[][..]), (paying(900, &[7]), LOST), (paying(20_000, &[8]), LOST)]
    {
        expect(broken, |story| {
            story.call("low", 1, &rungs[..1], accepted(&rungs[..1]));
            story.call("top", 1, &rungs[1..], Value::Null);
            story.add("", ladder(rungs));
            replace(story, &[&later], rungs[0].compute_txid());
            let txids = [story.child, story.victim, story.retreat, later.compute_txid()];
            story.set("second", "/block/txids", json!(txids));
        });
    }
}
