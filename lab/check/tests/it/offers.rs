//! What a bump leaves of a package is still owed.

use bitcoin::{Amount, OutPoint, Transaction};
use ferro_check::Check;
use serde_json::json;

use crate::expect;
use crate::story::{COIN_SAT, Story, accepted, block, genesis, hash, spend};

const BROKEN: &[Check] = &[Check::Offers];

/// Node 1 saves a parent with a claim, and then a dearer rival of the parent.
fn replace_the_parent(story: &mut Story) -> [Transaction; 3] {
    let [parent, rival] = [1_000, 9_000].map(|fee_sat| spend(&[genesis(7)], COIN_SAT - fee_sat));
    let value = parent.output[0].value - Amount::from_sat(1_000);
    let claim = spend(&[OutPoint::new(parent.compute_txid(), 0)], value.to_sat());
    story.call("family", 1, &[&parent, &claim], accepted(&[&parent, &claim]));
    story.call("bump", 1, &[&rival], accepted(&[&rival]));
    [parent, claim, rival]
}

fn end_with(story: &mut Story, txs: &[&Transaction]) {
    let txids: Vec<_> = txs.iter().map(|tx| tx.compute_txid()).collect();
    story.add("", block(3, 2, 3, &txids));
    story.set("end", "/drained/tips", json!([(0, hash(3)), (1, hash(3))]));
}

#[test]
fn only_what_a_bump_double_spends_may_be_dropped() {
    for (missing, broken) in [(0, &[][..]), (1, BROKEN)] {
        expect(broken, |story| {
            let txs = replace_the_parent(story);
            story.set("audit", "/statuses/statuses", json!([[txs[missing].compute_txid(), null]]));
            end_with(story, &[&txs[2]]);
        });
    }
}

#[test]
fn a_claim_must_follow_its_replaced_parent_into_the_chain() {
    for (confirmed, broken) in [(2, &[][..]), (1, BROKEN)] {
        expect(broken, |story| {
            let [parent, claim, _] = replace_the_parent(story);
            end_with(story, &[&parent, &claim][..confirmed]);
        });
    }
}
