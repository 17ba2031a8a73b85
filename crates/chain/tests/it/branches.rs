//! Forks, pruning and a failing store.

use std::collections::BTreeSet;
use std::sync::Arc;

use ferro_chain::{
    AcceptAllVerifier, BuilderKey, Chain, ChainEvent, ChainParams, ChainStore, ChainView,
    InvalidateError, Retention, StoreError, UndoneBlock, UndoneTxs, genesis_outpoint,
};

use crate::rig::{Rig, child_of, spend};

/// How many blocks each move of the tip disconnected and connected.
fn moves(events: Vec<ChainEvent>) -> Vec<(usize, usize)> {
    let changes = events.into_iter().filter_map(|event| match event {
        ChainEvent::MoveReady(next) => {
            Some((next.change().disconnected.len(), next.change().joined()))
        }
        _ => None,
    });
    changes.collect()
}

#[test]
fn a_tie_stays_with_the_first_seen_and_a_reorganization_is_one_move() {
    let mut rig = Rig::new();
    let genesis = rig.tip();
    rig.mine_empty(6);
    let (first, rival) = (rig.tip(), rig.branch(genesis, 6));
    assert_eq!(moves(rig.settle()), []);
    rig.restart();
    assert_eq!((moves(rig.settle()), rig.tip()), (vec![], first));
    rig.branch(rival, 1);
    assert_eq!(moves(rig.settle()), [(6, 7)]);

    let stale = rig.chain.tree().find(&first).unwrap();
    assert_eq!(rig.chain.confirmations(stale), None);
    assert_eq!(rig.chain.tree()[stale].chainwork(), 14);
    assert_eq!(rig.chain.reader(stale).unwrap().block().unwrap().hash(), first);
}

#[test]
fn a_reorganization_too_deep_for_memory_goes_in_stages() {
    let mut rig = Rig::new();
    let genesis = rig.tip();
    rig.branch(genesis, 300);
    rig.settle();
    let rival = rig.branch(genesis, 301);
    let (mut events, mut stages) = (Vec::new(), 0);
    while let Some(job) = rig.chain.poll_job() {
        let from = rig.chain.tip_id();
        events.extend(rig.chain.finish_and_move(job.run()));
        let (tree, to) = (rig.chain.tree(), rig.chain.tip_id());
        assert!(
            tree.path(tree.fork(from, to), from).len() + tree.path(tree.fork(from, to), to).len()
                <= 512
        );
        stages += usize::from(rig.chain.is_between_tips());
        assert!(rig.chain.is_between_tips() || rig.chain.tip().height >= 300);
    }
    assert!(stages > 1);
    assert_eq!(moves(events), [(300, 301)]);
    assert_eq!(rig.tip(), rival);
}

#[test]
fn pruning_keeps_the_coins_and_refuses_what_it_could_not_undo() {
    let mut rig = Rig::keeping(Retention { blocks: Some(30), bytes: None });
    let (genesis, tx) = (rig.tip(), spend(0).build());
    let first = rig.mine(vec![tx.clone()]).unwrap().hash();
    let stale = rig.branch(genesis, 1);
    let blocks = rig.mine_empty(40);
    rig.restart();
    assert_eq!(rig.chain.pruned_height(), 11);
    for hash in [first, stale] {
        assert!(rig.chain.reader(rig.chain.tree().find(&hash).unwrap()).is_none());
    }
    assert_eq!(rig.chain.confirmed_height(&tx.txid()), Some(1));
    assert_eq!(rig.chain.coin(&genesis_outpoint(0)), None);

    rig.branch(blocks[8].hash(), 50);
    assert_eq!(moves(rig.settle()), []);
    assert_eq!(rig.chain.invalidate(&blocks[9].hash()), Err(InvalidateError::Irreversible));
    assert_eq!(rig.chain.invalidate(&blocks[10].hash()), Ok(()));
    assert_eq!(moves(rig.settle()), [(30, 0)]);
}

#[test]
fn a_read_that_pruning_overtakes_is_no_fault_of_the_disk() {
    let mut rig = Rig::keeping(Retention { blocks: Some(30), bytes: None });
    let genesis = rig.tip();
    let first = rig.mine_empty(3)[0].hash();
    let hashes = [first, rig.branch(genesis, 2)];
    rig.mine_empty(20);
    rig.restart();
    let reader = |hash| rig.chain.reader(rig.chain.tree().find(&hash).unwrap()).unwrap();
    let readers = hashes.map(reader);
    rig.mine_empty(8);
    assert_eq!(rig.chain.pruned_height(), 1);
    assert_eq!(
        readers.map(|reader| reader.block().err()),
        hashes.map(|hash| Some(StoreError::Pruned(hash)))
    );
}

#[test]
fn a_limit_in_bytes_counts_stale_blocks_and_spares_only_what_is_needed() {
    let mut rig = Rig::new();
    let size = rig.mine_empty(20)[19].size();
    let mut rig = Rig::keeping(Retention { blocks: None, bytes: Some(10 * size + size / 2) });
    rig.chain.want_bodies_from(Some(1));
    let blocks = rig.mine_empty(40);
    assert_eq!(rig.chain.pruned_height(), 30);

    let stale = rig.branch(blocks[36].hash(), 3);
    rig.mine_empty(1);
    assert_eq!(rig.chain.pruned_height(), 34);

    rig.chain.need_bodies_from(Some(36));
    rig.mine_empty(20);
    let has_stale = |rig: &Rig| rig.store.open_body(&stale).is_ok();
    assert_eq!((rig.chain.pruned_height(), has_stale(&rig)), (51, true));

    rig.restart();
    rig.mine_empty(1);
    assert!(!has_stale(&rig), "nothing needs it now");
}

#[test]
fn a_block_outlasts_the_limit_until_it_has_been_scanned_for_spends() {
    let mut rig = Rig::keeping(Retention { blocks: None, bytes: Some(1) });
    rig.chain.set_scanned_height(5);
    rig.mine_empty(20);
    assert_eq!(rig.chain.pruned_height(), 5);
    rig.chain.set_scanned_height(20);
    rig.mine_empty(1);
    assert_eq!(rig.chain.pruned_height(), 19);
}

#[test]
fn blocks_are_not_fetched_far_ahead_of_a_tip_that_must_prune_them() {
    let mut rig = Rig::keeping(Retention { blocks: None, bytes: Some(1) });
    let mut parent = rig.tip();
    for coin in 0..12 {
        assert!(rig.chain.has_room());
        let block = rig.build(parent, vec![spend(coin).witness_pad(350_000).build()]);
        parent = block.hash();
        rig.chain.add_block(block, Default::default()).unwrap();
    }
    assert!(!rig.chain.has_room());
    rig.settle();
    assert!(rig.chain.has_room());
}

#[test]
fn a_branch_that_forks_below_the_pruned_blocks_costs_no_coins() {
    let mut rig = Rig::keeping(Retention { blocks: None, bytes: Some(0) });
    let (genesis, tx) = (rig.tip(), spend(0).build());
    rig.mine(vec![tx.clone()]).unwrap();
    let blocks = rig.mine_empty(9);
    rig.chain.invalidate(&blocks[8].hash()).unwrap();
    rig.settle();
    assert_eq!((rig.chain.tip().height, rig.chain.pruned_height()), (9, 8));

    let tie = rig.branch(genesis, 9);
    rig.branch(tie, 1);
    rig.settle();
    rig.restart();
    assert_eq!((rig.tip(), rig.chain.confirmed_height(&tx.txid())), (blocks[7].hash(), Some(1)));
    let tree = rig.chain.tree();
    assert!(tree[tree.find(&blocks[8].hash()).unwrap()].is_invalid());
}

#[test]
fn a_full_disk_costs_bounded_memory_and_heals() {
    let mut rig = Rig::new();
    rig.store.set_full(true);
    let tx = spend(0).build();
    rig.mine(vec![tx.clone()]).unwrap();
    assert!(rig.chain.is_store_failing() && !rig.chain.is_stuck());
    assert_eq!(rig.chain.confirmed_height(&tx.txid()), Some(1));

    let last = rig.branch(rig.tip(), 400);
    rig.settle();
    assert!(rig.chain.is_stuck() && rig.chain.tip().height < 400);

    rig.store.set_full(false);
    rig.chain.tick();
    rig.settle();
    assert!(rig.chain.is_saved() && !rig.chain.is_store_failing());
    (0..3).for_each(|_| rig.chain.tick());
    assert!(!rig.chain.needs_tick(), "no body stays in memory");
    rig.restart();
    assert_eq!((rig.tip(), rig.chain.confirmed_height(&tx.txid())), (last, Some(1)));
}

#[test]
fn an_undone_block_can_be_read_without_its_file() {
    let mut rig = Rig::new();
    let txs: Vec<_> = (0..2).map(|coin| spend(coin).witness_pad(20_000).build()).collect();
    let hash = rig.mine(txs.clone()).unwrap().hash();
    rig.restart();
    let block = UndoneBlock::new(rig.chain.reader(rig.chain.tip_id()).unwrap()).unwrap();
    rig.store.lose_body(&hash);
    assert_eq!(block.read(1..3), txs);
}

#[test]
fn an_undone_block_names_its_transactions_and_their_coins_in_slices_of_any_size() {
    let mut rig = Rig::new();
    let mut txs: Vec<_> = (0..5).map(|coin| spend(coin).witness_pad(20_000).build()).collect();
    txs.push(child_of(&txs[1]).build());
    let txs = rig.mine(txs).unwrap().txs().to_vec();
    rig.restart();
    let block = UndoneBlock::new(rig.chain.reader(rig.chain.tip_id()).unwrap()).unwrap();
    let names = |block: &dyn UndoneTxs, step: u32| {
        let slices =
            (0..txs.len() as u32).step_by(step as usize).map(|at| block.names(at..at + step));
        let (txids, coins): (Vec<_>, Vec<_>) = slices.unzip();
        let coins = coins.concat().into_iter().filter(|coin| !coin.is_null());
        (txids.concat(), BTreeSet::from_iter(coins))
    };
    for step in 1..9 {
        assert_eq!(names(&block, step), names(&txs, 1));
    }
}

#[test]
fn the_chain_of_other_builders_is_refused() {
    let mut rig = Rig::new();
    let hash = rig.mine_empty(1)[0].hash();
    let builders = [BuilderKey::public_key(&[8; 32])].into();
    let params = ChainParams { builders, ..rig.chain.params().clone() };
    let opened = Chain::open(params, rig.store, Arc::new(AcceptAllVerifier), Retention::default());
    assert_eq!(opened.err(), Some(StoreError::Foreign(hash)));
}

#[test]
fn a_reorganization_reads_each_undone_block_once_if_they_are_short_together() {
    let mut rig = Rig::new();
    let genesis = rig.tip();
    for coin in 0..6 {
        rig.mine(vec![spend(coin).witness_pad(50_000).build()]).unwrap();
    }
    rig.restart();
    rig.branch(genesis, 7);
    let held = rig.settle().into_iter().filter_map(|event| match event {
        ChainEvent::MoveReady(next) => {
            let undone = next.change().disconnected.iter();
            Some(undone.filter(|block| block.reader().in_memory().is_some()).count())
        }
        _ => None,
    });
    assert_eq!(held.collect::<Vec<_>>(), [6]);
}
