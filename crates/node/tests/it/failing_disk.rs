//! What a node does while the disk of its chain fails.

use ferro_chain::{BlockHash, ChainStore, ChainView, InvalidateError, Script};
use ferro_node::{BlockCall, BlockRefusal, Call, Reply};

use crate::reorganizations::{BUILDER, RELAY, call, run};
use crate::rig::{Rig, network};

fn try_block(rig: &mut Rig) -> Result<BlockHash, BlockRefusal> {
    let order = BlockCall::Generate { payout: Script::faucet(), txs: None, submit: true };
    let Reply::Block(made) = call(rig, BUILDER, Call::Block(order)) else { panic!("not ready") };
    made.map(|block| block.hash())
}

fn invalidate(rig: &mut Rig, block: BlockHash) -> Result<(), InvalidateError> {
    let reply = call(rig, RELAY, Call::Block(BlockCall::Invalidate(block)));
    let Reply::Invalidated(outcome) = reply else { panic!("{reply:?}") };
    outcome
}

/// A builder and a relay that share three blocks.
fn pair() -> (Rig, [BlockHash; 3]) {
    let mut rig = Rig::new(network(1, 1, 100_000, true), 1);
    run(&mut rig);
    let blocks = [(); 3].map(|()| try_block(&mut rig).unwrap());
    (rig, blocks)
}

fn restart(rig: &mut Rig, host: usize) {
    rig.kill(host, 0);
    rig.start(host);
    run(rig);
}

fn heights(rig: &Rig) -> [u32; 2] {
    [BUILDER, RELAY].map(|host| rig.node(host).chain().tip().height)
}

#[test]
fn a_builder_that_cannot_write_shows_no_block() {
    let (mut rig, _) = pair();
    rig.hosts[BUILDER].chain.set_full(true);
    for _ in 0..2 {
        assert_eq!(try_block(&mut rig), Err(BlockRefusal::StorageFailed));
        assert_eq!(heights(&rig), [3, 3]);
    }
    assert!(rig.node(BUILDER).chain().is_store_failing());

    rig.hosts[BUILDER].chain.set_full(false);
    run(&mut rig);
    try_block(&mut rig).unwrap();
    assert_eq!(heights(&rig), [4, 4]);
}

#[test]
fn an_invalidation_is_refused_unless_it_is_on_the_disk() {
    let (mut rig, blocks) = pair();
    rig.hosts[RELAY].chain.set_full(true);
    assert_eq!(invalidate(&mut rig, blocks[2]), Err(InvalidateError::StorageFailed));
    assert_eq!(heights(&rig), [3, 3]);
}

#[test]
fn an_invalidation_outlasts_the_chain() {
    let (mut rig, blocks) = pair();
    invalidate(&mut rig, blocks[2]).unwrap();
    rig.hosts[RELAY].chain.clear().unwrap();
    restart(&mut rig, RELAY);
    assert_eq!(heights(&rig), [3, 2]);
}
