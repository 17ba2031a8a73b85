//! A relay that knows of better blocks than its tip takes rescues, as one that is cut off does.

use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{Call, LadderSubmission, Reply, SavedReply, Unready};

use super::{chain_of, generate, layout, payment};
use crate::rig::Rig;

const RELAY: usize = 1;
const BLOCKS: u32 = 100;

/// The relay has missed blocks, of which the last made a coin that it has never seen. It learns of them, and then gets no more.
fn behind(was_paused: bool) -> Rig {
    behind_after(was_paused, |_| {})
}

fn behind_after(was_paused: bool, prepare: impl FnOnce(&mut Rig)) -> Rig {
    let mut rig = chain_of(layout(1, 1, &[(RELAY, 0)]), 1);
    prepare(&mut rig);
    match was_paused {
        true => rig.hosts[RELAY].is_paused = true,
        false => drop(rig.ask(RELAY, Call::SetNetworkActive(false))),
    }
    for coin in 1..=BLOCKS {
        let order = rig.call(0, generate(Some(vec![payment(coin, 1_000)])));
        rig.block_for(order, 30).unwrap();
    }
    rig.run_s(2);
    (rig.hosts[RELAY].is_paused, rig.delay) = (false, Duration::from_millis(900));
    rig.call(RELAY, Call::SetNetworkActive(true));
    assert!(rig.happens(20, |rig| !rig.node(RELAY).is_ready()));
    rig
}

#[test]
fn a_relay_that_is_behind_or_has_woken_saves_and_sends_and_refuses_nothing_for_its_tip() {
    for was_paused in [false, true] {
        let mut rig = behind(was_paused);
        rig.run_s(1);
        let rescue = payment(0, 1_000);
        let reply = rig.submit(RELAY, &rescue, true);
        assert!(matches!(reply, Reply::Saved(SavedReply::Judged(Ok(_)))), "{reply:?}");
        let orphan = TxBuilder::new([Utxo::of(&payment(BLOCKS, 1_000), 0)]).fee_sat(1_000).build();
        assert!(matches!(rig.submit(RELAY, &orphan, true), Reply::NotReady(Unready::Stale)));
        assert!(rig.happens(5, |rig| rig.node(0).pool().contains(&rescue.txid())));
        assert!(!rig.node(RELAY).is_ready(), "{was_paused}");
        assert_eq!(rig.first_answer(RELAY, 600), Some(1 + BLOCKS));
    }
}

#[test]
fn a_relay_that_is_behind_climbs_by_the_builders_height() {
    let mut rig = behind(false);
    let rungs = Vec::from_iter((0..4).map(|rung| payment(0, 1_000 << rung)));
    let (children, deadline_height) = (rungs.clone(), BLOCKS + 5);
    let ladder =
        LadderSubmission { parents: Vec::new(), children, deadline_height, rung_is_goal: false };
    rig.hosts[RELAY].hears_blocks = false;
    rig.delay = Duration::from_millis(10);
    rig.call(RELAY, Call::Ladder(ladder));
    assert!(rig.happens(2, |rig| rig.node(0).pool().contains(&rungs[0].txid())));
    rig.mine(0, 3);
    assert!(rig.happens(5, |rig| rig.node(0).pool().contains(&rungs[3].txid())));
    assert!(!rig.node(RELAY).is_ready());
}

#[test]
fn only_the_first_of_a_row_of_pauses_holds_rescues_back() {
    let mut rig = behind(true);
    assert_eq!(rig.node(RELAY).why_no_rescues(), Some(Unready::Woken));
    rig.hosts[RELAY].is_paused = true;
    rig.run_s(2);
    rig.hosts[RELAY].is_paused = false;
    let reply = rig.submit(RELAY, &payment(0, 1_000), true);
    assert!(matches!(reply, Reply::Saved(SavedReply::Judged(Ok(_)))), "{reply:?}");
}

/// The relay has a rival of 100,000 sat for coin 0, which spends this coin too. It gets no block.
fn beside_a_rival(was_paused: bool, other_coin: u32) -> Rig {
    let rival = TxBuilder::new([0, other_coin].map(Utxo::genesis)).fee_sat(100_000).build();
    let mut rig = behind_after(was_paused, |rig| {
        rig.submit(0, &rival, true);
        assert!(rig.happens(10, |rig| rig.node(RELAY).pool().contains(&rival.txid())));
    });
    rig.run_s(1);
    assert!(rig.node(RELAY).pool().contains(&rival.txid()) && !rig.node(RELAY).is_ready());
    rig
}

/// Gives the relay a ladder on this coin whose deadline is far off, and returns its rungs.
fn hand_ladder(rig: &mut Rig, coin: u32) -> Vec<Tx> {
    let rungs = Vec::from_iter((0..10).map(|rung| payment(coin, 1_000 << rung)));
    let (children, deadline_height) = (rungs.clone(), 5 * BLOCKS);
    let ladder =
        LadderSubmission { parents: Vec::new(), children, deadline_height, rung_is_goal: false };
    rig.call(RELAY, Call::Ladder(ladder));
    rungs
}

#[test]
fn a_relay_that_catches_up_outbids_only_the_rivals_that_builders_have() {
    for was_paused in [false, true] {
        for (other_coin, rung) in [(BLOCKS, 0), (BLOCKS + 1, 7)] {
            let mut rig = beside_a_rival(was_paused, other_coin);
            let rungs = hand_ladder(&mut rig, 0);
            let shown =
                |rig: &Rig| rungs.iter().position(|it| rig.node(0).pool().contains(&it.txid()));
            assert!(rig.happens(8, |rig| shown(rig).is_some()), "{was_paused} {rung}");
            assert_eq!((shown(&rig), rig.node(RELAY).is_ready()), (Some(rung), false));
            assert_eq!(rig.first_answer(RELAY, 600), Some(1 + BLOCKS));
            rig.run_s(10);
            assert_eq!(shown(&rig), Some(rung));
        }
    }
}

#[test]
fn a_relay_that_catches_up_counts_blocks_only_once_it_has_them_all() {
    for was_paused in [false, true] {
        for (coin, is_confirmed) in [(BLOCKS, true), (0, false)] {
            let mut rig = behind_after(was_paused, |rig| {
                hand_ladder(rig, coin);
                rig.run_s(5);
            });
            assert_eq!(rig.first_answer(RELAY, 600), Some(1 + BLOCKS));
            rig.run_s(10);
            let has_climbed =
                rig.hosts[RELAY].events.iter().any(|it| it.kind.as_str() == "climbed");
            assert_eq!(has_climbed, !is_confirmed, "{was_paused}");
        }
    }
}

#[test]
fn a_relay_that_catches_up_quotes_no_price_for_a_rival() {
    for was_paused in [false, true] {
        let reply = beside_a_rival(was_paused, BLOCKS).submit(RELAY, &payment(0, 1_000), true);
        assert!(matches!(reply, Reply::NotReady(Unready::Stale)), "{reply:?}");
    }
}
