//! What a node says, and what it still does, while it hears no builder.

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{ChainView, Script, Tx};
use ferro_node::{Call, Input, Reply, SavedReply, Settings, Submission, Unready};
use ferro_wire::heartbeat::{HeartbeatMessage, Nonce, Proof};
use ferro_wire::{Message, Purpose};

use super::{chain_of, layout, payment, publish, scheduled};
use crate::rig::Rig;

/// A builder, and a row of relays that know no builder's address. The first relay names the builder.
fn row(relays: usize) -> Vec<Settings> {
    let mut settings = layout(1, relays, &Vec::from_iter((0..relays).map(|at| (at + 1, at))));
    settings.iter_mut().for_each(|node| publish(node, &[]));
    settings
}

impl Rig {
    pub(super) fn submit(&mut self, host: usize, tx: &Tx, by_courier: bool) -> Reply {
        let txs = vec![tx.clone()];
        let id = self.call(host, Call::Submit(Submission { txs, max_feerate: None, by_courier }));
        self.run_s(1);
        let at = self.replies.iter().position(|reply| reply.0 == id).expect("it is answered");
        self.replies.remove(at).expect("it was found").1
    }

    fn is_stale(&self, host: usize) -> bool {
        self.node(host).freshness().is_stale
    }
}

#[test]
fn a_relay_behind_a_cut_says_so_within_15_s_and_stops_its_reads_after_a_minute() {
    for (settings, interval_s) in [(layout(1, 2, &[(1, 0), (2, 1)]), 0), (row(2), 0), (row(2), 100)]
    {
        let mut rig = chain_of(scheduled(settings, interval_s), 1);
        rig.ask(0, Call::SetNetworkActive(false));
        assert!(!rig.happens(10, |rig| rig.is_stale(2)));
        rig.run_s(5);
        assert_eq!((rig.is_stale(2), rig.node(2).freshness().heard), (true, 0));
        let reads_s = u64::from(interval_s).max(60);
        assert!(!rig.happens(reads_s - 20, |rig| rig.node(2).why_no_reads().is_some()));
        rig.run_s(6);
        assert_eq!(rig.node(2).why_no_reads(), Some(Unready::CutOff));

        rig.mine(0, 2);
        rig.ask(0, Call::SetNetworkActive(true));
        assert_eq!(rig.first_answer(2, 60), Some(rig.height(0)));
        assert!(!rig.is_stale(2));
    }
}

#[test]
fn a_relay_that_is_cut_off_saves_what_it_can_judge_and_refuses_nothing_for_its_tip() {
    let mut rig = chain_of(layout(1, 1, &[(1, 0)]), 1);
    let orphan = TxBuilder::new([Utxo::of(&payment(1, 1_000), 0)]).fee_sat(1_000).build();
    assert!(matches!(rig.submit(1, &orphan, true), Reply::Saved(SavedReply::Judged(Err(_)))));
    rig.cut(0, 1);
    rig.run_s(120);

    assert!(matches!(rig.submit(1, &orphan, true), Reply::NotReady(Unready::Stale)));
    let forged = TxBuilder::new([Utxo::genesis(2)]).fee_sat(1_000).bad_signature().build();
    assert!(matches!(rig.submit(1, &forged, true), Reply::Saved(SavedReply::Judged(Err(_)))));
    let rescue = payment(0, 1_000);
    assert!(matches!(rig.submit(1, &rescue, true), Reply::Saved(SavedReply::Judged(Ok(_)))));
    let Reply::PackageStatus(Some(status)) = rig.ask(1, Call::PackageStatus(rescue.txid())) else {
        panic!("no status")
    };
    assert!(status.builders.freshness.is_stale);

    rig.cuts.clear();
    assert!(rig.happens(10, |rig| rig.node(0).pool().contains(&rescue.txid())));
}

#[test]
fn a_relay_that_is_cut_off_refuses_nothing_for_what_its_pool_may_have_lost_to_a_block() {
    let mut rig = chain_of(layout(1, 1, &[(1, 0)]), 1);
    let commitment =
        TxBuilder::new([Utxo::genesis(200)]).version(3).fee_sat(0).pay(0, Script::faucet()).build();
    let spend = |vouts: &[u32]| {
        let coins = vouts.iter().map(|vout| Utxo::of(&commitment, *vout));
        TxBuilder::new(coins.chain([Utxo::genesis(201)])).version(3).fee_sat(5_000).build()
    };
    let dust = commitment.outputs().position(|output| output.value_sat == 0).unwrap() as u32;
    let txs = vec![commitment.clone(), spend(&[dust])];
    rig.call(1, Call::Submit(Submission { txs, max_feerate: None, by_courier: true }));
    (0..101).for_each(|coin| _ = rig.submit(1, &payment(coin, 1_000), true));
    rig.cut(0, 1);
    rig.run_s(30);

    let merger = TxBuilder::new((0..101).map(Utxo::genesis)).fee_sat(500_000).build();
    for tx in [spend(&[1 - dust]), merger] {
        assert!(matches!(rig.submit(1, &tx, true), Reply::NotReady(Unready::Stale)));
    }
    let Reply::Saved(cheap) = rig.submit(1, &payment(0, 1_001), true) else { panic!("no verdict") };
    assert!(cheap.refusal().unwrap().shortfall_sat.is_some());
}

#[test]
fn a_relay_that_restarts_while_the_builders_are_down_saves_rescues_and_gives_no_reads() {
    let mut rig = chain_of(layout(1, 2, &[(1, 0), (2, 1)]), 1);
    rig.kill(0, 0);
    rig.restart(2);
    assert_eq!(rig.first_answer(2, 10), None);
    assert!(matches!(
        rig.submit(2, &payment(0, 1_000), true),
        Reply::Saved(SavedReply::Judged(Ok(_)))
    ));
}

#[test]
fn a_long_row_of_relays_stays_fresh_whatever_the_clocks_say() {
    // The seed sets when each relay asks.
    for seed in 0..10 {
        let mut rig = Rig::new(row(7), seed);
        for (host, hours) in [(0, -24), (3, 5), (7, 24)] {
            rig.hosts[host].clock_error_ms = hours * 3_600_000;
            rig.restart(host);
        }
        rig.delay = Duration::from_millis(100);
        assert_eq!(rig.first_answer(7, 30), Some(0));
        assert!(!rig.happens(120, |rig| rig.is_stale(7)), "seed {seed}");
    }
}

#[test]
fn a_node_hears_a_builder_by_another_peer_when_its_first_falls_silent() {
    for silent in [1, 2] {
        let mut settings = layout(1, 3, &[(1, 0), (2, 0), (3, 1), (3, 2)]);
        settings.iter_mut().for_each(|node| publish(node, &[]));
        let mut rig = chain_of(settings, 1);
        // Its link stays up, and it has nothing more to pass on.
        rig.cut(0, silent);
        assert!(!rig.happens(60, |rig| rig.is_stale(3)));
    }
}

#[test]
fn a_recorded_heartbeat_passes_for_nothing() {
    let mut rig = chain_of(row(1), 1);
    let ask = HeartbeatMessage::Ask(Nonce([7; 16]), 1);
    let link = rig.say_as_stranger(1, Purpose::Gossip, [ask.into()]);
    rig.run_s(1);
    let heard = |rig: &mut Rig| {
        let said = rig.to_strangers.replace(Vec::new()).unwrap_or_default();
        let to_us = said.into_iter().filter(move |(end, _)| *end == (1, link));
        to_us.filter_map(|(_, message)| match message {
            Message::Heartbeat(message) => Some(message),
            _ => None,
        })
    };
    let Some(HeartbeatMessage::Answer(heartbeat, proof)) = heard(&mut rig).last() else {
        panic!("the relay has passed on no answer")
    };
    assert!(proof.root() == heartbeat.root && heartbeat.is_genuine(rig.node(1).chain().params()));

    rig.kill(0, 0);
    let mut nonces = Vec::new();
    for _ in 0..20 {
        rig.say_on(1, link, HeartbeatMessage::Beat(heartbeat.clone()));
        rig.say_on(1, link, HeartbeatMessage::Answer(heartbeat.clone(), proof.clone()));
        rig.run_s(1);
        nonces.extend(heard(&mut rig).filter_map(|message| match message {
            HeartbeatMessage::Ask(nonce, _) => Some(nonce),
            _ => None,
        }));
    }
    assert!(rig.is_stale(1));

    // Nor does it pass for the answer to a new question. That ends the link.
    let proof = Proof { nonce: *nonces.last().expect("the relay asks"), ..proof };
    assert!(rig.say_on(1, link, HeartbeatMessage::Answer(heartbeat.clone(), proof)));
    rig.run_s(1);
    assert!(rig.is_stale(1) && !rig.say_on(1, link, HeartbeatMessage::Beat(heartbeat)));
}

#[test]
fn a_relay_that_hears_the_builders_and_gets_none_of_their_blocks_is_stale_too() {
    let mut rig = Rig::new(layout(1, 1, &[]), 1);
    assert_eq!(rig.first_answer(1, 5), Some(0));
    rig.mine(0, 1);
    rig.run_s(31);
    assert_eq!((rig.is_stale(1), rig.node(1).freshness().heard), (true, 1));
    rig.run_s(30);
    assert_eq!(rig.node(1).why_no_reads(), Some(Unready::CutOff));
}

#[test]
fn heartbeats_that_waited_through_a_pause_are_as_old_as_the_pause() {
    for (pause_s, has_reads) in [(7, true), (70, false)] {
        let mut rig = chain_of(layout(1, 2, &[(1, 0)]), 1);
        rig.hosts[1].is_paused = true;
        rig.run_s(4);
        rig.hosts[0].is_paused = true;
        rig.run_s(pause_s - 4);
        rig.hosts[1].is_paused = false;
        rig.run_s(15_u64.saturating_sub(pause_s).max(1));
        assert!(rig.is_stale(1), "{pause_s}");
        assert_eq!(rig.first_answer(1, 30).is_some(), has_reads);
    }
}

#[test]
fn heartbeats_that_were_held_up_on_the_builders_own_link_are_not_new() {
    let mut rig = chain_of(layout(1, 1, &[]), 0);
    rig.delay = Duration::from_secs(20);
    rig.run_s(4);
    rig.hosts[0].is_paused = true;
    rig.run_s(11);
    assert!(!rig.happens(30, |rig| !rig.is_stale(1)));
}

#[test]
fn words_from_before_a_suspension_do_not_count() {
    let mut rig = chain_of(layout(1, 1, &[(1, 0)]), 1);
    rig.kill(0, 0);
    rig.hosts[1].clock_error_ms = 3_600_000;
    let mut clock = rig.clock();
    clock.unix_ms += 3_600_000;
    rig.node_mut(1).handle(clock, Input::Timer);
    assert_eq!(rig.first_answer(1, 30), None);
}

#[test]
fn a_builder_that_hears_no_other_says_so_and_goes_on() {
    let mut rig = chain_of(layout(2, 1, &[(2, 0)]), 1);
    rig.kill(1, 0);
    rig.run_s(120);
    assert!(rig.is_stale(0) && !rig.is_stale(2) && !rig.node(2).freshness().hears_most());
    rig.mine(0, 1);
    assert_eq!(rig.first_answer(0, 0), Some(2));
}

#[test]
fn no_record_ends_by_depth_until_most_builders_have_its_blocks() {
    let mut rig = chain_of(layout(2, 0, &[]), 0);
    let tx = payment(0, 1_000);
    rig.ask(0, Call::SetNetworkActive(false));
    rig.submit(0, &tx, false);
    let order = rig.call(0, super::generate(Some(vec![tx.clone()])));
    rig.block_for(order, 10);
    rig.mine(0, 200);
    rig.run_s(5);
    let is_saved = |rig: &mut Rig| {
        matches!(rig.ask(0, Call::PackageStatus(tx.txid())), Reply::PackageStatus(Some(_)))
    };
    assert!(is_saved(&mut rig));

    rig.ask(0, Call::SetNetworkActive(true));
    rig.run_s(30);
    assert!(rig.node(1).chain().confirmed_height(&tx.txid()).is_some() && !is_saved(&mut rig));
}
