//! Without couriers, payments cross between builders that an `invalidateblock` keeps on different branches.

use ferro_chain::{ChainView, Script, Tx};
use ferro_node::{BlockCall, Call};

use crate::fallback::{payment, run_ms, send_raw};
use crate::rig::{Rig, network};

/// More than a new link is offered first.
const PAYMENTS: u32 = 700;

fn make_block(rig: &mut Rig, builder: usize, txs: &[Tx]) {
    let (payout, txs) = (Script::faucet(), Some(txs.to_vec()));
    rig.call(builder, Call::Block(BlockCall::Generate { payout, txs, submit: true }));
    run_ms(rig, 500);
}

/// Builder 1 has ruled out the first of builder 0's blocks. While they are cut off, each is sent payments, and
/// builder 0 confirms some. Returns how many of those are lacking on the other side ten seconds afterwards.
fn lacking_across(blocks: usize, does_ruler_build: bool) -> usize {
    let mut rig = Rig::new(network(2, 0, 1_000_000, false), 1);
    run_ms(&mut rig, 20_000);
    (0..blocks).for_each(|_| make_block(&mut rig, 0, &[]));
    let first = rig.node(1).chain().hash_at(1).unwrap();
    rig.call(1, Call::Block(BlockCall::Invalidate(first)));
    run_ms(&mut rig, 30_000);
    rig.call(0, Call::SetNetworkActive(false));
    let sent =
        [0, PAYMENTS].map(|at| Vec::from_iter((at..at + PAYMENTS).map(|it| payment(it, 5_000))));
    for (builder, txs) in sent.iter().enumerate() {
        txs.iter().for_each(|tx| send_raw(&mut rig, builder, tx));
        run_ms(&mut rig, 10_000);
        if builder == 0 || does_ruler_build {
            make_block(&mut rig, builder, &txs[..10]);
        }
    }
    rig.call(0, Call::SetNetworkActive(true));
    run_ms(&mut rig, 10_000);
    assert_eq!(rig.node(1).chain().tip().height, u32::from(does_ruler_build));
    let lacks = |builder: usize, tx: &Tx| !rig.node(builder).pool().contains(&tx.txid());
    (0..2).map(|from| sent[from].iter().filter(|tx| lacks(1 - from, tx)).count()).sum()
}

#[test]
fn payments_cross_both_ways_between_builders_that_a_ruling_keeps_apart() {
    for (blocks, does_ruler_build) in [(1, false), (1, true), (10, false), (10, true)] {
        assert_eq!(lacking_across(blocks, does_ruler_build), 0, "{blocks} {does_ruler_build}");
    }
}

#[test]
#[should_panic(expected = "known bug long-ruled-out-branch-hides-its-payments")]
fn payments_cross_between_builders_that_have_been_apart_for_thirty_blocks() {
    assert!(lacking_across(30, true) == 0, "known bug long-ruled-out-branch-hides-its-payments");
}
