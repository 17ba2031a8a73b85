//! Peers that withhold, lie, forge and flood.

use std::sync::Arc;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Block, BuilderKey, ChainParams, SignedHeader};
use ferro_relay::CloseReason::{self, Misbehaved, Unwanted};
use ferro_relay::forks::Forks;
use ferro_wire::Fingerprint;
use ferro_wire::blocks::BlockMessage::{self, Request, Response};
use ferro_wire::blocks::{BlockRequest, BlockResponse, ShortId};

use super::rig::{Net, Node, ONE_WAY, payments, seconds};

const VICTIM: usize = 0;
const ATTACKER: usize = 1;
const HONEST: usize = 2;

/// The victim hears of a block of 10,000 transactions from the attacker first. Half are pooled, if
/// `has_pool`. Returns the network five seconds later, by when the block must have arrived.
fn race(
    has_pool: bool,
    mut answer: impl FnMut(BlockResponse) -> Option<BlockResponse> + 'static,
) -> Net {
    let mut net = Net::new(3);
    let txs = payments(0..10_000);
    if has_pool {
        net.nodes[VICTIM].pool = [&txs[..5_000], &payments(20_000..20_001)].concat();
    }
    net.mine(&[ATTACKER, HONEST], txs);
    net.nodes[ATTACKER].tamper = Box::new(move |message| match message {
        Response(response) => answer(response).map(Response),
        other => Some(other),
    });
    net.link(VICTIM, ATTACKER);
    net.link(VICTIM, HONEST);
    net.run_for(seconds(5));
    assert_eq!(net.height(VICTIM), 1);
    net
}

fn only_close(net: &Net) -> CloseReason {
    let [(VICTIM, ATTACKER, reason)] = net.closed[..] else { panic!("{:?}", net.closed) };
    reason
}

pub(super) fn tip(header: &SignedHeader) -> BlockMessage {
    BlockMessage::Tip { header: Box::new(header.clone()), pruned_height: 0, is_caught_up: true }
}

#[test]
fn requests_move_on_from_a_peer_that_falls_silent_at_any_point() {
    for answers in [0, 1, 2, 3, 20] {
        let mut count = 0;
        let mut net = race(true, move |response| {
            count += 1;
            (count <= answers).then_some(response)
        });
        assert_eq!(net.nodes[VICTIM].blocks.stats().transactions_fetched, 5_000);
        net.run_for(seconds(60));
        assert_eq!(only_close(&net), Unwanted("does not serve its blocks"));
    }
    assert!(race(true, |_| Some(BlockResponse::Unavailable)).closed.is_empty());
}

#[test]
fn a_peer_that_answers_just_in_time_loses_its_turn() {
    let mut net = Net::new(3);
    net.mine(&[ATTACKER, HONEST], payments(0..20_000));
    net.nodes[ATTACKER].lag = 37 * ONE_WAY;
    net.link(VICTIM, ATTACKER);
    net.run_for(seconds(2));
    net.link(VICTIM, HONEST);
    net.run_for(seconds(8));
    assert_eq!((net.height(VICTIM), net.nodes[VICTIM].blocks.stats().timeouts), (1, 0));
}

#[test]
fn a_wrong_witness_is_pinned_on_its_sender_at_once() {
    for has_pool in [false, true] {
        let net = race(has_pool, |mut response| {
            if let BlockResponse::Transactions(txs) = &mut response {
                txs[0] = TxBuilder::new([Utxo::genesis(0)]).fee_sat(500).bad_signature().build();
            }
            Some(response)
        });
        assert_eq!(only_close(&net), Misbehaved("forged block contents"));
        assert!(net.nodes[VICTIM].blocks.stats().transactions_fetched < 11_000);
    }
}

#[test]
fn false_short_ids_are_pinned_on_their_sender() {
    let net = race(true, |mut response| {
        if let BlockResponse::ShortIds(ids) = &mut response {
            ids.fill(ShortId::default());
        }
        Some(response)
    });
    assert_eq!(only_close(&net), Misbehaved("false short ids"));
    assert!(net.nodes[VICTIM].blocks.stats().transactions_fetched < 9_000);
}

#[test]
fn dripping_transactions_ends_the_link() {
    let net = race(false, |mut response| {
        if let BlockResponse::Transactions(txs) = &mut response {
            txs.truncate(1);
        }
        Some(response)
    });
    assert_eq!(only_close(&net), Misbehaved("block data that was not asked for"));
}

#[test]
fn a_forged_tip_ends_the_link_and_holds_nothing_back() {
    let mut net = Net::new(2);
    net.link(VICTIM, ATTACKER);
    let builders = [BuilderKey::public_key(&[9; 32])].into();
    let stranger = BuilderKey::new(&[9; 32], &ChainParams { builders, ..ChainParams::default() });
    let mut draft = net.draft(ATTACKER, Vec::new());
    draft.parent.hash = net.draft(ATTACKER, Vec::new()).assemble(&net.key).unwrap().hash();
    net.send(ATTACKER, 0, tip(draft.assemble(&stranger.unwrap()).unwrap().header()));
    net.run_for(2 * ONE_WAY);
    assert_eq!(only_close(&net), Misbehaved("forged block"));
    assert!(!net.is_behind(VICTIM));
}

#[test]
fn a_withheld_body_holds_back_neither_readiness_nor_a_shorter_chain() {
    let mut net = Net::new(3);
    net.mine(&[HONEST], Vec::new());
    (0..3).for_each(|_| _ = net.mine(&[ATTACKER], Vec::new()));
    net.nodes[ATTACKER].tamper = Box::new(|message| {
        (!matches!(message, Response(BlockResponse::Outline(_)))).then_some(message)
    });
    net.link(VICTIM, ATTACKER);
    net.link(VICTIM, HONEST);
    net.run_for(seconds(1));
    assert!(net.height(VICTIM) == 1 && net.is_behind(VICTIM));
    net.run_for(seconds(6));
    assert!(!net.is_behind(VICTIM));
    // Fresh links do not start the wait over.
    for _ in 0..5 {
        net.link(ATTACKER, VICTIM);
        net.run_for(seconds(1));
    }
    assert!(!net.is_behind(VICTIM));
}

#[test]
fn nobody_is_blamed_for_passing_on_a_signed_block_that_is_invalid() {
    let mut net = Net::new(2);
    net.link(VICTIM, ATTACKER);
    let txs = vec![TxBuilder::new([Utxo::genesis(0)]).bad_signature().build()];
    net.nodes[ATTACKER].tamper = {
        let mut is_first = true;
        // Its own node would take the announcement back.
        Box::new(move |message| {
            (matches!(message, Response(_)) || std::mem::take(&mut is_first)).then_some(message)
        })
    };
    let block = net.mine(&[ATTACKER], txs);
    net.run_for(seconds(1));
    let tree = net.nodes[VICTIM].chain.tree();
    assert!(tree[tree.find(&block.hash()).unwrap()].is_invalid());
    assert!(net.closed.is_empty() && !net.is_behind(VICTIM));
}

#[test]
fn headers_must_lead_to_the_tip_that_was_announced() {
    let mut net = Net::new(2);
    let first = net.mine(&[ATTACKER], Vec::new());
    (0..2).for_each(|_| _ = net.mine(&[ATTACKER], Vec::new()));
    net.nodes[ATTACKER].tamper = Box::new(move |message| match message {
        Response(BlockResponse::Headers(_)) => {
            Some(Response(BlockResponse::Headers(vec![first.header().clone()])))
        }
        other => Some(other),
    });
    net.link(VICTIM, ATTACKER);
    net.run_for(seconds(1));
    assert_eq!(only_close(&net), Misbehaved("headers that lead nowhere"));
}

#[test]
fn floods_of_requests_and_unasked_answers_end_the_link() {
    let block = ferro_chain::Block::genesis().hash();
    let request = Request(BlockRequest::Transactions { block, positions: vec![0, 1, 2_000_000] });
    let response = Response(BlockResponse::Unavailable);
    for (message, reason) in
        [(request, "too many block requests"), (response, "unrequested block data")]
    {
        let mut net = Net::new(2);
        net.link(VICTIM, ATTACKER);
        (0..5_000).for_each(|_| net.send(ATTACKER, 0, message.clone()));
        net.run_for(ONE_WAY + ONE_WAY / 2);
        assert_eq!(only_close(&net), Misbehaved(reason));
    }
}

#[test]
fn serving_the_start_of_a_block_on_link_after_link_does_not_hold_a_node_back() {
    for (has_pool, pages) in [(false, 0), (false, 2), (true, 0), (true, 2)] {
        let (mut net, txs) = (Net::new(2), payments(0..10_000));
        if has_pool {
            net.nodes[VICTIM].pool = txs[..5_000].to_vec();
        }
        net.mine(&[ATTACKER], txs);
        for round in 0..8 {
            let mut answers = 0;
            net.nodes[ATTACKER].tamper = Box::new(move |message| {
                answers += u32::from(matches!(message, Response(BlockResponse::Transactions(_))));
                (answers <= pages).then_some(message)
            });
            net.link(ATTACKER, VICTIM);
            for _ in 0..40 {
                net.run_for(ONE_WAY);
                assert!(round < 6 || !net.is_behind(VICTIM), "{has_pool} {pages} {round}");
            }
            net.cut(round);
        }
        net.nodes[ATTACKER].tamper = Box::new(Some);
        net.link(ATTACKER, VICTIM);
        net.run_for(seconds(5));
        assert_eq!(net.height(VICTIM), 1);
    }
}

#[test]
fn a_backlog_of_requests_is_answered_over_several_turns() {
    let mut net = Net::new(2);
    let block = net.mine(&[VICTIM, ATTACKER], payments(0..200)).hash();
    net.link(ATTACKER, VICTIM);
    net.run_for(seconds(1));
    net.drive(VICTIM, |blocks, context| {
        for _ in 0..24 {
            let request = BlockRequest::Transactions { block, positions: (0..128).collect() };
            assert!(blocks.handle_request(ferro_wire::LinkId(0), request).is_ok());
        }
        let mut turns = Vec::new();
        while turns.is_empty() || blocks.poll_timeout() <= context.now {
            blocks.advance(context);
            turns.push(std::iter::from_fn(|| context.outbox.poll()).count());
        }
        assert!(turns.len() > 1 && turns.iter().sum::<usize>() == 24, "{turns:?}");
    });
}

#[test]
fn strangers_that_fill_a_rival_block_with_junk_cost_one_fresh_start() {
    for (strangers, pad) in [(0, 0), (1, 70_000), (2, 70_000), (8, 390_000)] {
        let mut net = Net::new(3 + strangers);
        net.mine(&[VICTIM], Vec::new());
        let holders: Vec<usize> = (HONEST..3 + strangers).collect();
        let rival = net.mine(&holders, payments(0..25_000)).hash();
        net.nodes[HONEST].lag = 4 * ONE_WAY;
        net.link(VICTIM, HONEST);
        for stranger in 3..3 + strangers {
            let junk = TxBuilder::new([Utxo::genesis(0)]).witness_pad(pad).build();
            net.nodes[stranger].tamper = Box::new(move |mut message| {
                if let Response(BlockResponse::Transactions(txs)) = &mut message {
                    *txs = vec![junk.clone()];
                }
                Some(message)
            });
            net.link(stranger, VICTIM);
        }
        net.run_for(seconds(5));
        let tree = net.nodes[VICTIM].chain.tree();
        assert!(tree[tree.find(&rival).unwrap()].is_complete(), "{strangers}");
    }
}

#[test]
fn a_builder_that_signs_one_far_branch_after_another_leaves_a_bounded_list() {
    let mut net = Net::new(3);
    (0..30).for_each(|_| _ = net.mine(&[VICTIM], Vec::new()));
    net.nodes[ATTACKER].tamper =
        Box::new(|message| (!matches!(message, Request(_))).then_some(message));
    net.link(VICTIM, ATTACKER);
    net.run_for(seconds(1));
    for _ in 0..100 {
        let block = net.draft(HONEST, Vec::new()).assemble(&net.key).unwrap();
        let message = tip(block.header());
        net.nodes[ATTACKER].chain.add_block(block.into(), Default::default()).unwrap();
        net.drive(ATTACKER, |_, _| {});
        net.send(ATTACKER, 0, message);
        net.run_for(seconds(1) / 2);
        net.drive(VICTIM, |blocks, cx| blocks.finish_far_body(cx.chain, cx.now));
    }
    let blocks = &net.nodes[VICTIM].blocks;
    assert!(blocks.stats().blocks_fetched > 80, "{:?}", blocks.stats());
    assert!(blocks.far.read.len() <= 32, "{}", blocks.far.read.len());
}

/// How many transactions of its own blocks the victim reads for the peers that are on other sides now.
fn listed_txs(net: &Net, forks: &mut Forks) -> u64 {
    let Node { chain, blocks, .. } = &net.nodes[VICTIM];
    forks.follow(&blocks.rivals(chain, net.now), chain, |_| &[]);
    forks.follow_far(&blocks.far_peers(chain, net.now), None, chain);
    let Some(job) = forks.poll_job() else { return 0 };
    let count = job.tx_count();
    forks.handle_read(job.run());
    count
}

#[test]
fn a_peer_that_shows_one_older_tip_after_another_has_no_block_listed_twice() {
    let (mut net, mut forks) = (Net::new(2), Forks::default());
    let blocks =
        Vec::from_iter((0..30).map(|at| net.mine(&[VICTIM, ATTACKER], payments(at..at + 1))));
    net.link(VICTIM, ATTACKER);
    net.run_for(seconds(1));
    let show = |block: &Arc<Block>| {
        net.send(ATTACKER, 0, tip(block.header()));
        net.run_for(seconds(5));
        listed_txs(&net, &mut forks)
    };
    // Each has a coinbase and a payment.
    assert_eq!(blocks.iter().rev().map(show).sum::<u64>(), 24 * 2);
    let is_listed =
        |block: &Arc<Block>| forks.has_confirmed(Fingerprint::of(&block.txs()[1]).prefix, |_| true);
    assert!(blocks[6..].iter().all(is_listed));
}

#[test]
fn a_stranger_s_stale_header_has_nothing_listed_and_an_old_one_is_not_asked_for() {
    for (later_blocks, is_asked_for) in [(30, true), (200, false)] {
        let (mut net, mut forks) = (Net::new(3), Forks::default());
        let mut stale = net.draft(HONEST, payments(0..1));
        stale.unix_ms -= 1_000;
        let stale = stale.assemble(&net.key).unwrap();
        (0..later_blocks).for_each(|_| _ = net.mine(&[VICTIM], Vec::new()));
        net.nodes[ATTACKER].tamper =
            Box::new(|message| (!matches!(message, Request(_) | Response(_))).then_some(message));
        net.link(ATTACKER, VICTIM);
        net.run_for(seconds(1));
        net.send(ATTACKER, 0, tip(stale.header()));
        net.run_for(seconds(5));
        assert_eq!(listed_txs(&net, &mut forks), 0);
        assert_eq!(net.nodes[VICTIM].blocks.far.lacking().is_some(), is_asked_for);
    }
}
