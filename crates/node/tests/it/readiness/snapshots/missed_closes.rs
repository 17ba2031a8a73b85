//! A channel closes in a block that its wallet's node skips by a snapshot.

use ferro_node::Arming;

use super::*;

/// The wallet's node gets its blocks from another pruning relay.
fn behind_a_pruning_relay() -> Rig {
    let mut settings = layout(1, 2, &[(2, 0), (1, 2)]);
    settings[1..].iter_mut().for_each(|relay| relay.chain.keep_bytes = Some(1));
    chain_of(settings, 1)
}

/// It is away, loses its chain, and starts from a snapshot of about the builder's tip.
fn skip(rig: &mut Rig, close: &[Tx], blocks: u32) {
    rig.stop(1);
    rig.hosts[1].chain = Default::default();
    rig.mine_with(0, close);
    rig.mine(0, blocks);
    rig.run_s(30);
    rig.start(1);
    assert_eq!(rig.first_answer(1, 120), Some(rig.height(0)));
    assert!(rig.node(1).chain().has_forgotten());
    rig.run_s(5);
}

fn arm(rig: &mut Rig, funding: &Tx, state: u64) {
    let justice = child_of(&child_of(funding, 700 + state), 1_000);
    let (txs, funding) = (vec![justice], Some(OutPoint::new(funding.txid(), 0)));
    rig.reply_to(1, Call::Arm(Arming { txs, ladder: None, rung_is_goal: false, funding }));
}

fn follow(rig: &mut Rig, blocks: u32) {
    rig.mine(0, blocks);
    assert!(rig.happens(120, |rig| rig.height(1) == rig.height(0)));
    rig.run_s(10);
}

#[test]
fn a_skipped_close_ends_its_channels_records_and_no_others() {
    // After a long absence, the node cannot tell whether the close was its own.
    for (age, absence, state) in
        [(1_000, 30, PackageState::Conflicted), (10, 1_020, PackageState::Unknown)]
    {
        let mut rig = behind_a_pruning_relay();
        let [closed, open, future] = [0, 1, 2].map(|coin| payment(coin, 1_000));
        arm(&mut rig, &closed, 0);
        rig.mine_with(0, &[closed.clone(), open.clone()]);
        follow(&mut rig, age);
        [&closed, &open, &future].into_iter().for_each(|funding| arm(&mut rig, funding, 1));
        let loser = child_of(&closed, 1_000);
        rig.send(1, &loser);
        skip(&mut rig, &[child_of(&closed, 500)], absence);
        assert!(rig.node(1).chain().confirmed_height(&closed.txid()).is_none());
        for _ in 0..2 {
            assert_eq!((rig.state_of(1, &loser), rig.node(1).watch_stats().armed), (state, 4));
            rig.restart(1);
            rig.run_s(30);
        }
        follow(&mut rig, 150);
        assert_eq!((rig.node(1).saved_stats().bytes, rig.node(1).watch_stats().armed), (0, 2));
    }
}

#[test]
fn a_funding_whose_block_was_undone_is_not_taken_for_spent() {
    let (mut rig, funding) = (behind_a_pruning_relay(), payment(0, 1_000));
    rig.mine_with(0, std::slice::from_ref(&funding));
    follow(&mut rig, 10);
    let close = child_of(&funding, 1_000);
    arm(&mut rig, &funding, 0);
    rig.send(1, &close);
    rig.stop(1);
    rig.replace_blocks(2);
    rig.restart(0);
    rig.start(1);
    skip(&mut rig, &[], 1_020);
    follow(&mut rig, 150);
    assert_eq!(
        (rig.state_of(1, &close), rig.node(1).watch_stats().armed),
        (PackageState::Unknown, 1)
    );
}
