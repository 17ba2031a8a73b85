//! What a builder waits for before it makes a block, and what it does not.

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{BlockDraft, BlockHash, ChainView, Script};
use ferro_node::{BlockCall, Call, Reply, Submission};
use ferro_wire::blocks::{BlockRequest, BlockResponse};

use super::{chain_of, generate, layout, payment, scheduled, tip};
use crate::rig::builder_key;

#[test]
fn trickled_junk_does_not_stop_a_builder() {
    let mut rig = chain_of(layout(1, 0, &[]), 3);
    let txs: Vec<_> = (0..100).map(|coin| payment(coin, 1_000)).collect();
    let lost = &rig.branch(0, rig.node(0).chain().tip(), 1, &txs)[0];
    let junk = TxBuilder::new([Utxo::genesis(200)]).pad(50_000).build();
    rig.show(0, [lost.header().clone()]);
    rig.run_s(0);
    let order = rig.call(0, generate(None));
    let is_made = (0..10).any(|_| {
        rig.serve(|request| match request {
            BlockRequest::Outline(_) => Some(BlockResponse::Outline(lost.outline().clone())),
            _ => Some(BlockResponse::Transactions(vec![junk.clone()])),
        });
        rig.block_for(order, 1).is_some()
    });
    assert!(is_made);
}

#[test]
fn headers_of_withheld_blocks_do_not_stop_a_builder() {
    let mut rig = chain_of(scheduled(layout(1, 0, &[]), 10), 0);
    let before = rig.height(0);
    let withheld = rig.branch(0, rig.node(0).chain().tip(), 100, &[]);
    let link = rig.show(0, []);
    for block in withheld {
        rig.say_on(0, link, tip(block.header()));
        rig.happens(1, |rig| (rig.serve(|_| Some(BlockResponse::Unavailable)), false).1);
        assert!(rig.node(0).is_ready());
    }
    assert!(rig.height(0) >= before + 9, "{}", rig.height(0));
}

#[test]
fn lost_headers_do_not_speed_up_the_chain() {
    let mut rig = chain_of(scheduled(layout(4, 0, &[]), 6), 0);
    let lost = rig.branch(0, rig.node(0).chain().tip(), 60, &[]);
    (0..4).for_each(|host| _ = rig.show(host, lost.iter().map(|block| block.header().clone())));
    rig.run_s(1);
    rig.dismiss_strangers();
    let before = rig.height(0);
    rig.run_s(60);
    assert!((9..=11).contains(&(rig.height(0) - before)), "{}", rig.height(0) - before);
}

#[test]
fn a_call_that_is_refused_as_a_turn_comes_does_not_end_the_turns() {
    let mut rig = chain_of(scheduled(layout(1, 0, &[]), 10), 0);
    let before = rig.height(0);
    rig.run_s(9);
    rig.happens(1, |rig| rig.clock().unix_ms % 10_000 >= 9_750);
    rig.now += Duration::from_millis(10_000 - rig.clock().unix_ms % 10_000);
    let unknown: BlockHash = "11".repeat(32).parse().unwrap();
    rig.ask(0, Call::Block(BlockCall::Invalidate(unknown)));
    rig.run_s(35);
    assert_eq!(rig.height(0), before + 4);
}

/// The tip of a lone builder, after six blocks of another's whose clock says `unix_s`.
fn after_blocks_dated(unix_s: u32) -> crate::rig::Rig {
    let mut settings = layout(2, 0, &[]);
    settings.iter_mut().for_each(|node| super::publish(node, &[]));
    let mut rig = chain_of(settings, 0);
    let key = builder_key(1, &rig.hosts[1].settings.params);
    for _ in 0..8 {
        let (parent, payout) = (rig.node(0).chain().tip(), Script::faucet());
        let unix_ms = 1_000 * u64::from(unix_s);
        let draft =
            BlockDraft { parent, unix_ms, txs: Vec::new(), fee_sat: 0, payout, extra_nonce: 0 };
        let block = draft.assemble(&key).unwrap();
        rig.show(0, [block.header().clone()]);
        rig.happens(1, |rig| {
            rig.serve(|_| Some(BlockResponse::Outline(block.outline().clone())));
            false
        });
    }
    rig
}

#[test]
fn another_builders_wrong_clock_stops_no_blocks() {
    for unix_s in [1_800_100_000, u32::MAX] {
        let mut rig = after_blocks_dated(unix_s);
        let draft = BlockCall::Generate { payout: Script::faucet(), txs: None, submit: false };
        let order = rig.call(0, Call::Block(draft));
        let bytes = rig.block_for(order, 10).unwrap().encode();
        rig.call(0, Call::Block(BlockCall::Submit(bytes)));
        rig.run_s(1);
        let reply = rig.replies.pop_back();
        assert!(matches!(reply, Some((_, Reply::Block(Ok(_))))), "{reply:?}");
    }
}

#[test]
fn a_builder_reads_its_peers_pools_down_to_what_its_block_holds() {
    for is_restarted in [true, false] {
        let mut settings = layout(1, 1, &[(0, 1)]);
        settings.iter_mut().for_each(|node| node.params.block_vbytes = 3_000_000);
        settings[1].courier.enabled = false;
        let mut rig = chain_of(settings, 1);
        rig.hosts[0].is_paused = true;
        for coin in 0..15_000 {
            let txs = vec![payment(coin, 20_000 - u64::from(coin))];
            rig.call(1, Call::Submit(Submission { txs, max_feerate: None, by_courier: false }));
        }
        rig.run_s(20);
        (rig.hosts[0].is_paused, rig.delay) = (false, Duration::from_millis(300));
        if is_restarted {
            rig.restart(0);
            rig.first_answer(0, 10);
        }
        let order = rig.call(0, generate(None));
        assert_eq!(rig.block_for(order, 30).unwrap().txs().len(), 15_001);
    }
}

#[test]
fn a_restarted_builder_gives_senders_time_to_dial_again() {
    let mut rig = chain_of(layout(1, 1, &[(0, 1)]), 1);
    rig.restart(0);
    rig.first_answer(0, 10);
    let (started, order) = (rig.clock().now, rig.call(0, generate(None)));
    rig.block_for(order, 10).unwrap();
    assert!(rig.clock().now - started >= Duration::from_millis(1_500));
}

#[test]
fn a_woken_builder_waits_for_pools_only_once_it_has_the_chain() {
    let mut rig = chain_of(layout(2, 0, &[]), 1);
    rig.hosts[1].is_paused = true;
    rig.mine(0, 900);
    let funding = payment(0, 1_000);
    let order = rig.call(0, generate(Some(vec![funding.clone()])));
    rig.block_for(order, 5);
    let rescue = TxBuilder::new([Utxo::of(&funding, 0)]).fee_sat(50_000).build();
    let txs = vec![rescue.clone()];
    rig.call(0, Call::Submit(Submission { txs, max_feerate: None, by_courier: false }));
    rig.run_s(10);
    (rig.hosts[1].is_paused, rig.delay) = (false, Duration::from_millis(150));
    let order = rig.call(1, generate(None));
    assert!(rig.block_for(order, 60).unwrap().position(&rescue.txid()).is_some());
}
