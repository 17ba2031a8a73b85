//! Real signatures, which only jobs verify, on each way by which a wallet's package reaches the pool.

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{ChainView, Script, Tx};
use ferro_node::{
    BlockCall, BlockRefusal, Call, Import, LadderSubmission, Listing, Query, Reply, SavedReply,
    Submission,
};
use ferro_pool::Reason;

use crate::rig::{Rig, network};

fn signed(coins: impl IntoIterator<Item = Utxo>, fee_sat: u64) -> TxBuilder {
    TxBuilder::new(coins).fee_sat(fee_sat).ecdsa()
}

/// The same transaction, with the witness of another.
fn forged(builder: TxBuilder) -> Tx {
    let mut tx = builder.clone().build().to_bitcoin();
    tx.input[0].witness = builder.lock_time(1).build().to_bitcoin().input[0].witness.clone();
    Tx::try_from(&tx).unwrap()
}

fn submit(tx: &Tx) -> Call {
    Call::Submit(Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: true })
}

fn run(rig: &mut Rig) {
    let end = rig.now + Duration::from_secs(5);
    while rig.turn(end).is_some() {}
}

fn started() -> Rig {
    let mut rig = Rig::new(network(1, 0, 1_000_000, false), 1);
    run(&mut rig);
    rig
}

fn holds(rig: &Rig, tx: &Tx) -> bool {
    rig.node(0).pool().contains(&tx.txid())
}

#[test]
fn calls_wait_for_their_checks_and_keep_their_order() {
    let mut rig = started();
    let parent = signed((0..40).map(Utxo::genesis), 9_000).build();
    let child = signed([Utxo::of(&parent, 0)], 900).build();
    let bad = forged(signed([Utxo::genesis(50)], 900));
    let test = Call::Test { txs: vec![bad.clone()], max_feerate: None };
    let calls = [submit(&parent), submit(&child), submit(&bad), test].map(|call| rig.call(0, call));
    assert!(rig.replies.is_empty());
    run(&mut rig);
    let reason = |call| match rig.replies.iter().find(|(id, _)| *id == call) {
        Some((_, Reply::Saved(SavedReply::Judged(verdict)))) => {
            verdict.as_ref().err().map(|refusal| refusal.reason)
        }
        other => panic!("{other:?}"),
    };
    let failed = Some(Reason::ScriptFailed);
    assert_eq!(calls.map(reason), [None, None, failed, failed]);
    assert!(holds(&rig, &child));

    rig.kill(0, 0);
    rig.start(0);
    run(&mut rig);
    assert!(holds(&rig, &child));
    assert_eq!(rig.node(0).intake().stats().signatures, 0, "a saved record was verified once");
}

#[test]
fn a_ladder_and_its_import_are_verified_before_they_are_pooled() {
    let mut rig = started();
    let parent = signed([Utxo::genesis(0)], 0).version(3).anchor().build();
    let rung =
        |fee_sat| signed([Utxo::anchor_of(&parent), Utxo::genesis(1)], fee_sat).version(3).build();
    let (parents, children) = (vec![parent.clone()], vec![rung(5_000), rung(9_000)]);
    rig.call(
        0,
        Call::Ladder(LadderSubmission {
            parents,
            children,
            deadline_height: 100,
            rung_is_goal: false,
        }),
    );
    run(&mut rig);
    assert!(holds(&rig, &parent));
    assert_eq!(rig.node(0).intake().stats().signatures, 3);

    let mut listing = Listing::new(Query::default(), 1);
    while !rig.node(0).list_saved(&mut listing).unwrap() {}
    let export = listing.into_page()[0].export().unwrap().unwrap();
    let mut other = started();
    other.call(0, Call::Import(Box::new(Import::decode(&export.bytes).unwrap())));
    run(&mut other);
    assert!(holds(&other, &parent));
    assert_eq!(other.node(0).intake().stats().signatures, 3);
}

#[test]
fn a_child_that_does_not_wait_for_its_parents_refusal_is_paired_with_it() {
    let mut rig = started();
    let parent = signed([Utxo::genesis(0)], 0).build();
    let child = signed([Utxo::of(&parent, 0)], 5_000).build();
    for tx in [&parent, &child] {
        rig.call(
            0,
            Call::Submit(Submission {
                txs: vec![tx.clone()],
                max_feerate: None,
                by_courier: false,
            }),
        );
    }
    run(&mut rig);
    assert!(holds(&rig, &child));
}

#[test]
fn a_block_that_is_only_to_be_returned_is_validated_too() {
    let mut rig = started();
    let payment = |fee_sat| signed([Utxo::genesis(0)], fee_sat);
    let (sound, rival) = (payment(900).build(), payment(901).build());
    let blocks = [vec![sound.clone()], vec![sound, rival], vec![forged(payment(900))]];
    let are_returned = blocks.map(|txs| {
        let order = BlockCall::Generate { payout: Script::faucet(), txs: Some(txs), submit: false };
        rig.call(0, Call::Block(order));
        run(&mut rig);
        match rig.replies.pop_back() {
            Some((_, Reply::Block(Ok(_)))) => true,
            Some((_, Reply::Block(Err(BlockRefusal::Invalid(_))))) => false,
            other => panic!("{other:?}"),
        }
    });
    assert_eq!(are_returned, [true, false, false]);
    assert_eq!(rig.node(0).chain().tip().height, 0);
}
