//! A running node that gets blocks faster than it can fetch them.

use std::time::Duration;

use ferro_chain::ChainView;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{BlockCall, Call};

use super::{chain_of, generate, layout};
use crate::rig::Rig;

const RELAY: usize = 1;

/// A relay whose link is a minute old, and so slow that a block takes two seconds to fetch.
fn far_relay() -> Rig {
    let mut rig = chain_of(layout(1, 1, &[(RELAY, 0)]), 1);
    rig.run_s(60);
    rig.carries_previews = false;
    rig.delay = Duration::from_millis(700);
    rig
}

/// Makes blocks this far apart, and says after how many the relay first ceased to be ready.
fn rush(rig: &mut Rig, blocks: u32, gap_ms: u64) -> Option<u32> {
    (1..=blocks).find(|_| {
        rig.mine(0, 1);
        let end = rig.now + Duration::from_millis(gap_ms);
        while rig.node(RELAY).is_ready() && rig.turn(end).is_some() {}
        !rig.node(RELAY).is_ready()
    })
}

#[test]
fn a_node_that_was_never_away_serves_its_wallets_through_a_rush_of_blocks() {
    let mut rig = far_relay();
    for _ in 0..2 {
        assert_eq!(rush(&mut rig, 30, 300), None);
        assert!(!rig.happens(60, |rig| !rig.node(RELAY).is_ready()));
        assert_eq!(rig.height(RELAY), rig.height(0));
    }
}

#[test]
fn a_rush_is_no_excuse_on_a_new_link() {
    let mut rig = far_relay();
    rig.ask(RELAY, Call::SetNetworkActive(false));
    rig.ask(RELAY, Call::SetNetworkActive(true));
    assert!(rush(&mut rig, 30, 300).is_some());
}

/// The relay's own link never breaks. Its peer was cut off, and passes on what it has missed as that comes.
#[test]
fn a_rush_is_no_excuse_for_blocks_that_were_made_behind_a_cut() {
    assert_old_blocks_are_no_rush(far_relay());
}

fn assert_old_blocks_are_no_rush(mut rig: Rig) {
    let missed = rig.branch(0, rig.node(0).chain().tip(), 12, &[]);
    // No word of their builder crosses the cut.
    rig.carries_heartbeats = false;
    rig.run_s(30);
    for block in missed {
        rig.call(0, Call::Block(BlockCall::Submit(block.encode())));
        let end = rig.now + Duration::from_millis(300);
        while rig.turn(end).is_some() {}
    }
    assert!(rig.happens(60, |rig| !rig.node(RELAY).is_ready()));
    rig.carries_heartbeats = true;
    assert_eq!(rig.first_answer(RELAY, 60), Some(13));
}

#[test]
fn a_rush_is_no_excuse_for_many_blocks_or_for_over_a_minute() {
    assert!(rush(&mut far_relay(), 200, 20).is_some());
    let blocks = rush(&mut far_relay(), 300, 300);
    assert!(blocks.is_some_and(|blocks| blocks > 150), "{blocks:?}");
}

#[test]
fn blocks_cease_to_give_way_once_the_tip_is_late() {
    let mut rig = far_relay();
    rush(&mut rig, 30, 300);
    assert_eq!(rig.hosts[RELAY].overdue_jobs, 0);
    rush(&mut rig, 150, 300);
    assert!(rig.hosts[RELAY].overdue_jobs > 0);
}

#[test]
fn a_small_reorganization_does_not_give_way_as_a_rush_does() {
    let mut rig = chain_of(layout(1, 1, &[(RELAY, 0)]), 1);
    let fork = rig.node(0).chain().tip();
    rig.mine(0, 6);
    rig.run_s(60);
    let before = rig.hosts[RELAY].yielding_moves;
    for block in rig.branch(0, fork, 7, &[]) {
        rig.call(0, Call::Block(BlockCall::Submit(block.encode())));
    }
    assert!(rig.happens(10, |rig| rig.height(RELAY) == 8));
    assert_eq!(rig.hosts[RELAY].yielding_moves, before);

    let mut rig = far_relay();
    let before = rig.hosts[RELAY].yielding_moves;
    rush(&mut rig, 30, 300);
    assert!(rig.hosts[RELAY].yielding_moves > before);
}

#[test]
fn what_waits_for_a_slow_relay_s_pool_is_not_fetched_again_with_its_block() {
    let mut rig = chain_of(layout(1, 1, &[(RELAY, 0)]), 1);
    rig.run_s(10);
    rig.hosts[RELAY].signature_time = Duration::from_millis(50);
    let payment = |coin| vec![TxBuilder::new([Utxo::genesis(coin)]).fee_sat(2_000).ecdsa().build()];
    for first in (0..2_000).step_by(100) {
        rig.push_as_stranger(0, &Vec::from_iter((first..first + 100).map(payment)));
        assert!(rig.happens(5, |rig| rig.node(0).pool().len() == first as usize + 100));
    }
    assert!(rig.happens(30, |rig| rig.node(RELAY).pool().len() > 150));
    assert!(rig.node(RELAY).pool().len() < 400);
    rig.call(0, generate(None));
    assert!(rig.happens(10, |rig| rig.height(RELAY) == 2));
    let stats = rig.node(RELAY).blocks().stats();
    assert!(stats.transactions_matched > 1_000, "{stats:?}");
}

/// The same as [`far_relay`], with a clock that is wrong by this much.
fn far_relay_off_by(error_ms: i64) -> Rig {
    let mut rig = chain_of(layout(1, 1, &[(RELAY, 0)]), 1);
    rig.hosts[RELAY].clock_error_ms = error_ms;
    rig.restart(RELAY);
    rig.run_s(60);
    rig.carries_previews = false;
    rig.delay = Duration::from_millis(700);
    rig
}

#[test]
fn a_slow_clock_does_not_make_old_blocks_a_rush() {
    assert_old_blocks_are_no_rush(far_relay_off_by(-60_000));
}

#[test]
fn a_fast_clock_does_not_make_a_rush_old() {
    assert_eq!(rush(&mut far_relay_off_by(60_000), 30, 300), None);
}

/// Otherwise its whole pool would be read after each block, just when it has no time for that.
#[test]
fn a_neighbour_that_is_slow_to_follow_is_not_taken_for_a_fork() {
    for (blocks, gap_ms, delay_ms) in [(1, 10_000, 1_500), (120, 300, 700)] {
        let mut rig = chain_of(layout(2, 0, &[(1, 0)]), 1);
        rig.run_s(60);
        rig.carries_previews = false;
        rig.delay = Duration::from_millis(delay_ms);
        for _ in 0..blocks {
            rig.mine(0, 1);
            let end = rig.now + Duration::from_millis(gap_ms);
            while rig.turn(end).is_some() {
                let node = rig.node(0);
                assert_eq!(node.blocks().rivals(node.chain(), rig.now), [], "{blocks}");
            }
        }
    }
}
