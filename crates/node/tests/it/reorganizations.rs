//! Neither what a reorganization gives back, nor a pause, keeps a wallet's package out of a block.

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{ChainView, Script, Tx};
use ferro_node::{BlockCall, Call, PackageState, Reply, SavedReply, Submission};
use ferro_wire::Moment;

use crate::rig::{Rig, network};

pub const BUILDER: usize = 0;
pub const RELAY: usize = 1;

pub fn run(rig: &mut Rig) {
    run_ms(rig, 5_000);
}

fn run_ms(rig: &mut Rig, ms: u64) {
    let end = rig.now + Duration::from_millis(ms);
    while rig.turn(end).is_some() {}
}

pub fn call(rig: &mut Rig, host: usize, call: Call) -> Reply {
    rig.call(host, call);
    run(rig);
    rig.replies.pop_back().expect("the call is answered").1
}

fn payment(coin: u32, fee_sat: u64) -> Tx {
    TxBuilder::new([Utxo::genesis(coin)]).fee_sat(fee_sat).build()
}

fn make_block(rig: &mut Rig, txs: Vec<Tx>) {
    let block = BlockCall::Generate { payout: Script::faucet(), txs: Some(txs), submit: true };
    assert!(matches!(call(rig, BUILDER, Call::Block(block)), Reply::Block(Ok(_))));
}

/// Whether the relay acknowledges a cheap payment. If so, the builder must get it.
fn takes(rig: &mut Rig, coin: u32) -> bool {
    let tx = payment(coin, 1_000);
    let submission = Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: true };
    let is_taken = matches!(
        call(rig, RELAY, Call::Submit(submission)),
        Reply::Saved(SavedReply::Judged(Ok(_)))
    );
    assert_eq!(rig.node(BUILDER).pool().contains(&tx.txid()), is_taken);
    is_taken
}

#[test]
fn a_relay_that_undone_blocks_overfill_goes_on_sending_what_it_took_before() {
    let mut settings = network(1, 1, 2_000, true);
    settings[RELAY].pool.max_vbytes = 2_500;
    let mut rig = Rig::new(settings, 1);
    run(&mut rig);
    for block in 0..3 {
        make_block(&mut rig, (0..12).map(|at| payment(12 * block + at, 10_000)).collect());
    }
    assert!(takes(&mut rig, 100));

    let first = rig.node(BUILDER).chain().hash_at(1).unwrap();
    call(&mut rig, BUILDER, Call::Block(BlockCall::Invalidate(first)));
    (0..4).for_each(|_| make_block(&mut rig, Vec::new()));
    let relay = rig.node(RELAY);
    assert_eq!(relay.chain().tip().height, 4);
    assert!(relay.pool().floor().cmp_rate(relay.saving_price()).is_gt());
    assert!(relay.going_price().cmp_rate(relay.saving_price()).is_gt());
    assert!(takes(&mut rig, 101));

    // A payment that gossip does not carry goes by courier, as it would from an island.
    rig.carries_gossip = false;
    let txs = vec![payment(103, 1_000)];
    let txid = txs[0].txid();
    call(&mut rig, RELAY, Call::Submit(Submission { txs, max_feerate: None, by_courier: false }));
    run(&mut rig);
    assert_eq!(rig.node(RELAY).delivery().stats().own.payments_by_courier, 1);
    assert!(rig.node(BUILDER).pool().contains(&txid));

    // A backlog that outlasts as many blocks as were undone is the market's.
    (0..3).for_each(|_| make_block(&mut rig, Vec::new()));
    assert!(!takes(&mut rig, 102));
}

#[test]
fn a_pruned_relay_keeps_an_undone_block_until_it_has_read_it() {
    let mut settings = network(1, 1, 1_000_000, true);
    settings[RELAY].chain.keep_blocks = Some(24);
    let mut rig = Rig::new(settings, 1);
    run(&mut rig);
    // It takes several slices to read, and the saved payment is in the last.
    let saved = payment(0, 1_000);
    let submission = Submission { txs: vec![saved.clone()], max_feerate: None, by_courier: false };
    call(&mut rig, RELAY, Call::Submit(submission));
    make_block(&mut rig, (0..5_000).rev().map(|coin| payment(coin, 1_000)).collect());
    (1..24).for_each(|_| make_block(&mut rig, Vec::new()));

    // One move undoes the block and leaves it deep enough to be pruned.
    call(&mut rig, RELAY, Call::SetNetworkActive(false));
    let first = rig.node(BUILDER).chain().hash_at(1).unwrap();
    call(&mut rig, BUILDER, Call::Block(BlockCall::Invalidate(first)));
    (0..40).for_each(|_| make_block(&mut rig, Vec::new()));
    call(&mut rig, RELAY, Call::SetNetworkActive(true));
    (0..4).for_each(|_| run(&mut rig));
    assert_eq!(rig.node(RELAY).chain().tip().height, 40);
    let status = call(&mut rig, RELAY, Call::PackageStatus(saved.txid()));
    assert!(matches!(status, Reply::PackageStatus(Some(it)) if it.state == PackageState::Pooled));

    make_block(&mut rig, Vec::new());
    assert_eq!(rig.node(RELAY).chain().pruned_height(), 41 - 24);
}

#[test]
fn an_ancestor_from_an_undone_block_outlasts_a_kill() {
    for keep_blocks in [None, Some(24)] {
        let mut settings = network(1, 1, 1_000_000, true);
        settings[RELAY].chain.keep_blocks = keep_blocks;
        let mut rig = Rig::new(settings, 1);
        run(&mut rig);
        // It is too large to be saved with its child while it is confirmed.
        let parent = TxBuilder::new([Utxo::genesis(0)]).fee_sat(50_000).pad(42_000).build();
        let child = TxBuilder::new([Utxo::of(&parent, 0)]).fee_sat(1_000).build();
        make_block(&mut rig, vec![parent.clone()]);
        let txs = vec![child.clone()];
        call(
            &mut rig,
            RELAY,
            Call::Submit(Submission { txs, max_feerate: None, by_courier: true }),
        );

        // The chain is written, and pruned if it may be, long before the record is.
        rig.hosts[RELAY].saved.delay = Duration::from_secs(3_600);
        let first = rig.node(BUILDER).chain().hash_at(1).unwrap();
        call(&mut rig, BUILDER, Call::Block(BlockCall::Invalidate(first)));
        (0..30).for_each(|_| make_block(&mut rig, Vec::new()));
        [RELAY, BUILDER].into_iter().for_each(|host| rig.kill(host, 0));
        rig.hosts[RELAY].saved.delay = Duration::ZERO;
        [RELAY, BUILDER].into_iter().for_each(|host| rig.start(host));
        (0..4).for_each(|_| run(&mut rig));
        assert!(rig.node(BUILDER).pool().contains(&child.txid()), "keeping {keep_blocks:?}");

        make_block(&mut rig, Vec::new());
        assert_eq!(
            rig.node(RELAY).chain().pruned_height(),
            keep_blocks.map_or(0, |kept| 31 - kept)
        );
    }
}

/// A builder that is paused for five seconds, and the payment that its only peer takes meanwhile.
fn miss_a_payment(rig: &mut Rig) -> Tx {
    rig.carries_parcels = false;
    rig.tamper = Some(Box::new(|_, _| false));
    rig.hosts[BUILDER].is_paused = true;
    let tx = payment(0, 1_000);
    let submission = Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: false };
    call(rig, RELAY, Call::Submit(submission));
    rig.hosts[BUILDER].is_paused = false;
    tx
}

fn order_a_block(rig: &mut Rig) {
    let order = BlockCall::Generate { payout: Script::faucet(), txs: None, submit: true };
    rig.call(BUILDER, Call::Block(order));
}

fn pause_for(rig: &mut Rig, host: usize, ms: u64) {
    rig.hosts[host].is_paused = true;
    run_ms(rig, ms);
    rig.hosts[host].is_paused = false;
}

#[test]
fn a_builder_that_was_paused_fetches_what_it_missed_before_it_makes_a_block() {
    let just_started = |rig: &mut Rig| {
        rig.kill(BUILDER, 0);
        rig.start(BUILDER);
        while !rig.node(BUILDER).is_ready() {
            rig.turn(Moment::NEVER);
        }
    };
    let just_woken = |rig: &mut Rig| {
        pause_for(rig, BUILDER, 2_500);
        run_ms(rig, 500);
    };
    for prepare in [|_: &mut Rig| {}, just_started, just_woken] {
        let mut rig = Rig::new(network(1, 1, 2_000, true), 1);
        run(&mut rig);
        prepare(&mut rig);
        let tx = miss_a_payment(&mut rig);
        order_a_block(&mut rig);
        run(&mut rig);
        assert_eq!(rig.node(BUILDER).chain().confirmed_height(&tx.txid()), Some(1));
    }
}

#[test]
fn an_idle_builder_notices_a_pause_of_just_over_a_second() {
    for idle_ms in (0..1_000).step_by(100) {
        let mut rig = Rig::new(network(1, 1, 2_000, true), 1);
        run(&mut rig);
        run_ms(&mut rig, idle_ms);
        pause_for(&mut rig, BUILDER, 1_050);
        order_a_block(&mut rig);
        run_ms(&mut rig, 900);
        assert_eq!(rig.node(BUILDER).chain().tip().height, 0, "after {idle_ms} ms");
        run(&mut rig);
        assert_eq!(rig.node(BUILDER).chain().tip().height, 1);
    }
}

#[test]
fn a_builder_waits_for_peers_that_are_slow_but_not_for_ever() {
    for (slow_ms, height) in [(4_000, Some(1)), (8_500, None)] {
        let mut rig = Rig::new(network(1, 1, 2_000, true), 1);
        run(&mut rig);
        let tx = miss_a_payment(&mut rig);
        order_a_block(&mut rig);
        pause_for(&mut rig, RELAY, slow_ms);
        run(&mut rig);
        let chain = rig.node(BUILDER).chain();
        assert_eq!((chain.tip().height, chain.confirmed_height(&tx.txid())), (1, height));
    }
}

/// Confirms a chain of twenty, and submits a payment on its end as soon as the relay shows that block.
/// The relay's commit of the block takes `commit_time`.
fn pay_on_a_new_block(commit_time: Duration) -> (Rig, Tx) {
    let mut rig = Rig::new(network(1, 1, 1_000_000, true), 1);
    run(&mut rig);
    let mut txs = vec![payment(0, 1_000)];
    for at in 0..20 {
        txs.push(TxBuilder::new([Utxo::of(&txs[at], 0)]).fee_sat(1_000).build());
    }
    let ours = txs.pop().unwrap();
    rig.hosts[RELAY].commit_time = commit_time;
    let block = BlockCall::Generate { payout: Script::faucet(), txs: Some(txs), submit: true };
    rig.call(BUILDER, Call::Block(block));
    let end = rig.now + Duration::from_secs(5);
    while rig.node(RELAY).chain().tip().height == 0 {
        rig.turn(end).expect("the block arrives");
    }
    let submission = Submission { txs: vec![ours.clone()], max_feerate: None, by_courier: true };
    let id = rig.call(RELAY, Call::Submit(submission));
    while !rig
        .replies
        .iter()
        .any(|reply| reply.0 == id && matches!(reply.1, Reply::Saved(SavedReply::Judged(Ok(_)))))
    {
        rig.turn(end).expect("it is acknowledged, whatever the chain's disk does");
    }
    (rig, ours)
}

/// What that payment is said to be, if the relay is killed at once and the chain's root is then replaced.
fn state_after_a_kill(commit_time: Duration) -> PackageState {
    let (mut rig, ours) = pay_on_a_new_block(commit_time);
    rig.kill(RELAY, 0);
    rig.hosts[RELAY].commit_time = Duration::ZERO;
    let first = rig.node(BUILDER).chain().hash_at(1).unwrap();
    call(&mut rig, BUILDER, Call::Block(BlockCall::Invalidate(first)));
    make_block(&mut rig, vec![payment(0, 900)]);
    make_block(&mut rig, Vec::new());
    rig.start(RELAY);
    run_ms(&mut rig, 30_000);
    match call(&mut rig, RELAY, Call::PackageStatus(ours.txid())) {
        Reply::PackageStatus(Some(status)) => status.state,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_kill_just_after_a_block_does_not_hide_the_conflict_of_an_ancestor_in_it() {
    assert_eq!(state_after_a_kill(Duration::from_secs(1)), PackageState::Conflicted);
}

#[test]
fn a_kill_while_the_disk_is_far_behind_leaves_its_state_unknown() {
    assert_eq!(state_after_a_kill(Duration::from_secs(60)), PackageState::Unknown);
}
