//! A node sends nothing for which a peer would ban it. The rig fails if one host blames another.

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{ChainView, Script, Tx};
use ferro_node::{BlockCall, Call, Import, LadderSubmission, Listing, Query, Submission};

use crate::rig::{Rig, network};

const BUILDER: usize = 0;
const RELAY: usize = 1;

fn call(rig: &mut Rig, host: usize, call: Call) {
    rig.call(host, call);
    run(rig);
}

fn run(rig: &mut Rig) {
    let end = rig.now + Duration::from_secs(5);
    while rig.turn(end).is_some() {}
}

fn make_block(rig: &mut Rig, txs: Vec<Tx>) {
    let block = BlockCall::Generate { payout: Script::faucet(), txs: Some(txs), submit: true };
    call(rig, BUILDER, Call::Block(block));
}

fn assert_delivers_a_rescue(rig: &mut Rig) {
    let rescue = TxBuilder::new([Utxo::genesis(9)]).fee_sat(9_000).build();
    let submission = Submission { txs: vec![rescue.clone()], max_feerate: None, by_courier: true };
    call(rig, RELAY, Call::Submit(submission));
    assert!(rig.node(BUILDER).pool().contains(&rescue.txid()));
}

/// A pruned relay has no copy of an old parent, and so saves the witness that it is given.
fn record_with_a_forged_parent(by_courier: bool) -> Import {
    let mut settings = network(1, 1, 1_000_000, true);
    settings[RELAY].chain.keep_blocks = Some(24);
    let mut rig = Rig::new(settings, 1);
    run(&mut rig);
    let parent = TxBuilder::new([Utxo::genesis(0)]).fee_sat(1_000);
    make_block(&mut rig, vec![parent.build()]);
    (0..30).for_each(|_| make_block(&mut rig, Vec::new()));
    let child = TxBuilder::new([Utxo::of(&parent.build(), 0)]).fee_sat(5_000).build();
    let txs = vec![parent.bad_signature().build(), child];
    call(&mut rig, RELAY, Call::Submit(Submission { txs, max_feerate: None, by_courier }));

    let mut listing = Listing::new(Query::default(), 1);
    while !rig.node(RELAY).list_saved(&mut listing).unwrap() {}
    Import::decode(&listing.into_page()[0].export().unwrap().unwrap().bytes).unwrap()
}

#[test]
fn an_imported_forgery_is_sent_to_nobody() {
    for (has_courier, by_courier) in [(true, true), (true, false), (false, true)] {
        let mut rig = Rig::new(network(1, 1, 1_000_000, has_courier), 1);
        run(&mut rig);
        call(&mut rig, RELAY, Call::Import(Box::new(record_with_a_forged_parent(by_courier))));
        make_block(&mut rig, Vec::new());
        (0..8).for_each(|_| run(&mut rig));
        assert_delivers_a_rescue(&mut rig);
    }
}

#[test]
fn a_ladder_climbs_without_an_undone_ancestor_that_has_dust() {
    let mut rig = Rig::new(network(1, 1, 1_000_000, false), 1);
    run(&mut rig);
    let dusty = TxBuilder::new([Utxo::genesis(0)]).fee_sat(1).pay(293, Script::faucet()).build();
    make_block(&mut rig, vec![dusty.clone()]);
    let rung = |step: u32| TxBuilder::new([Utxo::of(&dusty, 0)]).fee_sat(1_000 << step).build();
    let children = (0..8).map(rung).collect();
    let ladder =
        LadderSubmission { parents: Vec::new(), children, deadline_height: 5, rung_is_goal: false };
    call(&mut rig, RELAY, Call::Ladder(ladder));
    assert!(rig.node(BUILDER).pool().contains(&rung(0).txid()));

    let undone = rig.node(BUILDER).chain().hash_at(1).unwrap();
    call(&mut rig, BUILDER, Call::Block(BlockCall::Invalidate(undone)));
    (0..5).for_each(|_| make_block(&mut rig, Vec::new()));
    assert_delivers_a_rescue(&mut rig);
}
