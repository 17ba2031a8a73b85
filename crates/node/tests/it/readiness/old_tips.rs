//! A relay that knows of better blocks than its tip takes rescues, as one that is cut off does.

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{Call, LadderSubmission, Reply, SavedReply, Unready};

use super::{chain_of, generate, layout, payment};
use crate::rig::Rig;

const RELAY: usize = 1;
const BLOCKS: u32 = 100;

/// The relay has missed blocks, of which the last made a coin that it has never seen. It learns of them, and then gets no more.
fn behind(was_paused: bool) -> Rig {
    let mut rig = chain_of(layout(1, 1, &[(RELAY, 0)]), 1);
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
