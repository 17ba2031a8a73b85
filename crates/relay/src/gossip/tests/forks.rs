//! A rival block's way into the pools. The simulator's `splits` has whole nodes.

use std::sync::Arc;

use ferro_chain::{
    Block, BlockDraft, BuilderKey, Chain, ChainParams, ChainView, HeaderId, MemoryStore, Script,
    StandInVerifier,
};
use ferro_wire::{LinkId, prefix_of};

use super::mesh::Mesh;
use super::*;
use crate::forks::{ForkJob, Forks};

/// Shows a member, whose tip holds `ours`, that a neighbour's tip of the same height holds `theirs`.
fn tie(mesh: &mut Mesh, ours: (usize, &[Tx]), theirs: (u64, &[Tx])) {
    show_rival(mesh, ours, theirs, true);
}

/// The same, but only the rival's header has come unless it `is_whole`.
fn show_rival(
    mesh: &mut Mesh,
    (member, ours): (usize, &[Tx]),
    (neighbour, theirs): (u64, &[Tx]),
    is_whole: bool,
) {
    let (chain, rival) = forked_chain(ours, theirs, is_whole);
    mesh.members[member].forks.follow(&[(LinkId(neighbour), rival)], &chain, |_| &[]);
}

fn forked_chain(ours: &[Tx], theirs: &[Tx], is_whole: bool) -> (Chain, HeaderId) {
    let builders = [BuilderKey::public_key(&[7; 32])].into();
    let params = ChainParams { builders, ..ChainParams::default() };
    let (store, verifier) = (Arc::new(MemoryStore::default()), Arc::new(StandInVerifier::new(0)));
    let mut chain = Chain::open(params, store, verifier, Default::default()).unwrap();
    let [ours, theirs] = [ours, theirs].map(|txs| next_block(&chain, txs));
    chain.add_block(ours, Default::default()).unwrap();
    let rival = chain.add_header(theirs.header()).unwrap();
    if is_whole {
        chain.add_block(theirs, Default::default()).unwrap();
    }
    settle(&mut chain);
    assert_eq!(chain.tip().height, 1);
    (chain, rival)
}

fn next_block(chain: &Chain, txs: &[Tx]) -> Arc<Block> {
    let (parent, txs, payout) = (chain.tip(), txs.to_vec(), Script::faucet());
    let draft =
        BlockDraft { parent, unix_ms: 1_000 << 31, txs, fee_sat: 0, payout, extra_nonce: 0 };
    Arc::new(draft.assemble(&BuilderKey::new(&[7; 32], chain.params()).unwrap()).unwrap())
}

fn settle(chain: &mut Chain) {
    while let Some(job) = chain.poll_job() {
        chain.finish_and_move(job.run());
    }
}

/// A job that is late ends only after the next block.
#[test]
fn each_block_is_read_once_while_a_peer_stays_behind() {
    for is_late in [false, true] {
        let txs = Vec::from_iter((0..6).map(|coin| payment(coin, 900)));
        let (mut chain, rival) = forked_chain(&txs[..1], &[], false);
        let (mut forks, mut jobs, mut read) = (Forks::default(), Vec::<ForkJob>::new(), 0);
        for tx in &txs[1..] {
            chain
                .add_block(next_block(&chain, std::slice::from_ref(tx)), Default::default())
                .unwrap();
            settle(&mut chain);
            forks.handle_tip_change(false);
            forks.follow(&[(LinkId(1), rival)], &chain, |_| &[]);
            assert!(jobs.is_empty() || forks.poll_job().is_none());
            jobs.drain(..).for_each(|job| forks.handle_read(job.run()));
            assert_eq!(forks.height_of(LinkId(1)), None);
            jobs.extend(forks.poll_job().inspect(|job| read += job.tx_count()));
            jobs.extract_if(.., |_| !is_late).for_each(|job| forks.handle_read(job.run()));
        }
        jobs.into_iter().for_each(|job| forks.handle_read(job.run()));
        assert_eq!((read, forks.height_of(LinkId(1))), (2 * 6, Some(1)));
        assert!(txs.iter().all(|tx| forks.has_confirmed(prefix_of(tx.txid()), |_| true)));
    }
}

#[test]
fn what_was_being_listed_at_a_reorganization_does_not_count_as_confirmed() {
    let (tx, mut forks) = (payment(0, 900), Forks::default());
    let (chain, rival) = forked_chain(std::slice::from_ref(&tx), &[], false);
    forks.follow(&[(LinkId(1), rival)], &chain, |_| &[]);
    let job = forks.poll_job().unwrap();
    forks.handle_tip_change(true);
    forks.handle_read(job.run());
    assert!(!forks.has_confirmed(prefix_of(tx.txid()), |_| true));
    forks.follow(&[(LinkId(1), rival)], &chain, |_| &[]);
    assert!(forks.poll_job().is_some());
}

#[test]
fn a_rival_block_s_packages_are_put_together_again_and_spread() {
    let mut mesh = Mesh::line(2);
    let commitment = payment(0, 0);
    let heavy = TxBuilder::new([Utxo::genesis(1)]).outputs(2).pad(1_000).build();
    let packages = [
        commitment.clone(),
        heavy.clone(),
        child(&heavy, 0, 800),
        child(&commitment, 0, 2_000),
        child(&heavy, 1, 800),
    ];
    let block: Vec<Tx> = (10..10_000).map(|coin| payment(coin, 500)).chain(packages).collect();
    tie(&mut mesh, (0, &[]), (9, &block));
    assert!(mesh.members[0].pool.is_empty());
    mesh.run_ms(3);
    assert!((1..1_000).contains(&mesh.members[0].pool.len()), "it is done in slices");
    mesh.run_ms(3_000);
    assert!(mesh.members.iter().all(|member| member.pool.len() == block.len()));
}

#[test]
fn a_relay_that_is_short_of_time_takes_the_best_of_a_rival_block_at_once_and_the_rest_slowly() {
    let mut mesh = Mesh::new(1);
    let block: Vec<Tx> = (0..12_000).map(|coin| payment(coin, 500)).collect();
    mesh.members[0].is_short_of_time = true;
    tie(&mut mesh, (0, &[]), (9, &block));
    mesh.run_ms(500);
    assert!(mesh.holds(0, &[&block[4_000]]) && mesh.members[0].pool.len() < 5_000);
    mesh.run_ms(20_000);
    assert_eq!(mesh.members[0].pool.len(), block.len());
}

#[test]
fn a_child_crosses_the_tie_with_a_parent_that_confirmed_alone_and_pays_nothing() {
    let mut mesh = Mesh::line(2);
    let parent = [payment(0, 0)];
    let paying = child(&parent[0], 0, 2_000);
    mesh.mine(0, &parent);
    mesh.mine(1, &[]);
    mesh.submit(0, &[&paying]);
    mesh.run_ms(1_000);
    assert!(mesh.members[1].pool.is_empty());
    tie(&mut mesh, (1, &[]), (0, &parent));
    mesh.run_ms(100);
    assert!(mesh.holds(1, &[&parent[0], &paying]));
}

#[test]
fn what_the_other_side_takes_from_our_branch_is_not_downloaded_again() {
    let mut mesh = Mesh::line(2);
    let [ours, theirs] =
        [0..500, 300..800].map(|coins| coins.map(|coin| payment(coin, 500)).collect::<Vec<_>>());
    mesh.mine(0, &ours);
    mesh.mine(1, &theirs);
    tie(&mut mesh, (0, &ours), (1, &theirs));
    tie(&mut mesh, (1, &theirs), (0, &ours));
    mesh.run_ms(2_000);
    for member in &mesh.members {
        assert_eq!((member.pool.len(), member.gossip.stats().bodies), (300, 0));
    }
}

#[test]
fn the_bulk_of_a_rival_block_is_not_gossiped_to_a_neighbour_that_fetches_it_too() {
    let block: Vec<Tx> = (0..20_000).map(|coin| payment(coin, 500)).collect();
    for arrives in [true, false] {
        let mut mesh = Mesh::line(2);
        mesh.run_ms(1_000);
        show_rival(&mut mesh, (1, &[]), (9, &block), false);
        tie(&mut mesh, (0, &[]), (9, &block));
        mesh.run_ms(2_000);
        if arrives {
            tie(&mut mesh, (1, &[]), (9, &block));
        }
        // If its source withholds the block, it gets the rest from the pool after all.
        mesh.run_ms(4_000);
        assert!(mesh.members.iter().all(|member| member.pool.len() == block.len()));
        assert_eq!(mesh.members[1].gossip.stats().bodies < 6_000, arrives);
    }
}

#[test]
fn a_rival_s_pool_crosses_ahead_of_its_block_and_its_orphans_follow_that() {
    let mut mesh = Mesh::new(2);
    let block: Vec<Tx> = (1..=3_000).map(|coin| payment(coin, 500)).collect();
    mesh.mine(0, &block);
    mesh.mine(1, &[]);
    block.iter().for_each(|parent| mesh.submit(0, &[&child(parent, 0, 500)]));
    let cheapest = payment(5_000, 200);
    mesh.submit(0, &[&cheapest]);
    mesh.run_ms(200);
    mesh.link(1, 0);
    show_rival(&mut mesh, (1, &[]), (0, &block), false);
    mesh.run_ms(2_000);
    let rescue = payment(0, 9_000);
    mesh.submit(0, &[&rescue]);
    mesh.run_ms(400);
    assert!(mesh.holds(1, &[&rescue, &cheapest]));
    assert_eq!(mesh.members[1].gossip.stats().bodies, 3_002);
    tie(&mut mesh, (1, &[]), (0, &block));
    mesh.run_ms(2_000);
    assert_eq!(mesh.members[1].pool.len(), 6_002);
    // The price of crossing ahead: orphans that were too many to park cross once more.
    assert!(mesh.members[1].gossip.stats().bodies < 3_002 + 2_500);
}

#[test]
fn early_orphans_that_were_too_many_to_keep_do_not_wait_for_a_sync() {
    let mut mesh = Mesh::new(2);
    for tx in (10_000..60_000).map(|coin| payment(coin, 5_000)) {
        (0..2).for_each(|index| mesh.submit(index, &[&tx]));
    }
    let block: Vec<Tx> = (1..=4_500).map(|coin| payment(coin, 500)).collect();
    mesh.mine(0, &block);
    mesh.mine(1, &[]);
    mesh.link(1, 0);
    show_rival(&mut mesh, (1, &[]), (0, &block), false);
    mesh.run_ms(100);
    block.iter().for_each(|parent| mesh.submit(0, &[&child(parent, 0, 500)]));
    mesh.run_ms(5_000);
    assert!(mesh.members[1].gossip.stats().bodies >= 4_500);
    tie(&mut mesh, (1, &[]), (0, &block));
    mesh.run_ms(500);
    assert_eq!(mesh.members[1].pool.len(), 59_000);
}

/// The rescue came long before the block that it spends from, and many offers outbid it.
#[test]
fn a_third_tip_that_nobody_serves_does_not_put_off_the_sync_after_a_tie() {
    let mut mesh = Mesh::line(2);
    let block: Vec<Tx> = (0..4_000).map(|coin| payment(coin, 500)).collect();
    mesh.mine(0, &block);
    mesh.mine(1, &[]);
    block[1..].iter().for_each(|parent| mesh.submit(0, &[&child(parent, 0, 5_000)]));
    let rescue = child(&block[0], 0, 2_000);
    mesh.submit(0, &[&rescue]);
    mesh.run_ms(14_000);
    let (mut chain, rival) = forked_chain(&[], &block, true);
    let third = forked_chain(&[], &[payment(5_000, 500)], false);
    let third = chain.add_header(third.0.tree()[third.1].header()).unwrap();
    mesh.members[1].forks.follow(&[(LinkId(0), rival), (LinkId(9), third)], &chain, |_| &[]);
    super::jamming::assert_arrives(&mut mesh, (1, &[&rescue]), 2_000, |_| {});
}
