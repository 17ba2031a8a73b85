//! Spends from long before a watch, and cursors from before a loss.

use super::*;

const RELAY: usize = 1;

/// A lone node that watches a coin, whose spend has so many blocks above it.
fn watching_a_spend(depth: u32) -> (World, Tx) {
    let (mut world, spender) = (World::new(0, 1), TxBuilder::new([Utxo::genesis(0)]).build());
    world.until_sure(RELAY);
    for height in 0..=depth {
        let txs = Some(Vec::from_iter((height == 0).then(|| spender.clone())));
        let block = BlockCall::Generate { payout: Script::faucet(), txs, submit: true };
        world.call(BUILDER, Call::Block(block));
    }
    world.insist(|world| (world.rig.node(RELAY).chain().tip().height > depth).then_some(()));
    world.call(RELAY, Call::Watch(WatchChange::watch(vec![genesis_outpoint(0)])));
    (world, spender)
}

#[test]
fn a_spender_is_named_however_deep_its_block_is() {
    let (mut world, spender) = watching_a_spend(4_400);
    let page =
        world.insist(|world| world.rig.node(RELAY).spends(None, 9).filter(|it| !it.is_searching));
    let named = page.read().unwrap().pop().and_then(|spend| spend.spender);
    assert_eq!(named.map(|it| it.txid), Some(spender.txid()));
}

#[test]
fn a_node_that_has_lost_every_watch_is_not_sure_of_an_old_cursor() {
    let (mut world, _) = watching_a_spend(1);
    let cursor = Some(world.insist(|world| world.rig.node(RELAY).spends(None, 9)).cursor);
    world.rig.kill(RELAY, 0);
    world.rig.hosts[RELAY].saved.wipe();
    world.rig.start(RELAY);
    world.until_sure(RELAY);
    world.insist(|world| world.rig.node(RELAY).spends(None, 9));
    assert!(world.rig.node(RELAY).spends(cursor, 9).is_none());
    world.call(RELAY, Call::Watch(WatchChange::watch(vec![genesis_outpoint(0)])));
    let page = world.insist(|world| world.rig.node(RELAY).spends(cursor, 9));
    assert_eq!(page.read().unwrap().len(), 1);
}
