//! A ladder at a node without a courier, and a pin that only nodes several links away hold.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{Call, LadderSubmission, Reply};
use ferro_pool::{Reason, Refusal};
use ferro_relay::connected_parts;
use ferro_wire::carry::{CarryMessage, Finding, digest_of};

use crate::rig::{Rig, contact, network};

const BUILDER: usize = 0;
const WALLET: usize = 3;

fn run(rig: &mut Rig, seconds: u64) {
    let end = rig.now + Duration::from_secs(seconds);
    while rig.turn(end).is_some() {}
}

fn child(parent: &Tx, coin: u32, fee_sat: u64) -> TxBuilder {
    TxBuilder::new([Utxo::anchor_of(parent), Utxo::genesis(coin)]).version(3).fee_sat(fee_sat)
}

/// A commitment and its child. No node accepts it in place of a small package with a better feerate.
fn pin(fee_sat: u64) -> Vec<Tx> {
    let revoked = commitment(3);
    let child = child(&revoked, 2, fee_sat).pad(700).ecdsa().build();
    vec![revoked, child]
}

fn commitment(outputs: usize) -> Tx {
    TxBuilder::new([Utxo::genesis(0)]).version(3).outputs(outputs).anchor().ecdsa().build()
}

/// Gives the builder at one end of a line of nodes a pin, and at once gives the node at the other end a
/// ladder. Returns the rung in the builder's pool a second later, and the rung that is shown.
fn contest(pin: Vec<Tx>, relay_is_honest: bool) -> [Option<usize>; 2] {
    contest_with([16_000, 24_000, 45_000, 90_000], pin, relay_is_honest)
}

fn contest_with(fees_sat: [u64; 4], pin: Vec<Tx>, relay_is_honest: bool) -> [Option<usize>; 2] {
    let mut settings = network(1, WALLET, 1_000_000, false);
    for (host, settings) in settings.iter_mut().enumerate() {
        settings.peers.bootstrap = host.checked_sub(1).map(contact).into_iter().collect();
        (settings.peers.outbound, settings.peers.rotate_outbound) = (host.min(1), false);
        // The pin is not announced before the first rung has passed.
        settings.gossip.tick_ms = 500;
    }
    let mut rig = Rig::new(settings, 1);
    run(&mut rig, 20);

    let parent = commitment(2);
    let rungs = fees_sat.map(|fee| child(&parent, 1, fee).ecdsa().build());
    let digest = digest_of(&[parent.clone(), rungs[0].clone()]);
    let has_forged = Rc::new(Cell::new(false));
    if relay_is_honest {
        rig.push_as_stranger(BUILDER, &connected_parts(&pin));
    } else {
        let has_forged = has_forged.clone();
        rig.tamper = Some(Box::new(move |ends, message| {
            if let ([1, 2], CarryMessage::Reply(_, statement)) = (ends, message) {
                has_forged.set(true);
                let quote = Refusal {
                    shortfall_sat: Some(20_000),
                    ..Refusal::new(Reason::InsufficientFee, String::new())
                };
                Arc::make_mut(statement).findings[0].1 = Finding::Refused(digest, Box::new(quote));
            }
            true
        }));
    }
    let (txid, parents, children) = (parent.txid(), vec![parent], rungs.to_vec());
    rig.call(
        WALLET,
        Call::Ladder(LadderSubmission {
            parents,
            children,
            deadline_height: 100,
            rung_is_goal: false,
        }),
    );
    run(&mut rig, 1);
    assert_ne!(has_forged.get(), relay_is_honest);
    let Reply::PackageStatus(Some(status)) = rig.ask(WALLET, Call::PackageStatus(txid)) else {
        panic!("it is saved")
    };
    let held = rungs.iter().position(|rung| rig.node(BUILDER).pool().contains(&rung.txid()));
    [held, rungs.iter().position(|rung| status.txids.contains(&rung.txid()))]
}

#[test]
fn a_ladder_climbs_just_over_a_pin_that_its_node_would_refuse() {
    assert_eq!(contest(pin(33_000), true), [Some(2), Some(2)]);
}

#[test]
fn a_ladder_climbs_over_two_pins_together() {
    let pin = |coin| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(16_500).pad(700).ecdsa().build();
    assert_eq!(contest(vec![pin(0), pin(1)], true), [Some(2), Some(2)]);
}

#[test]
fn a_ladder_climbs_over_a_pin_of_64_transactions() {
    let spend = |coin| TxBuilder::new([coin]).fee_sat(500).build();
    let chain = std::iter::successors(Some(spend(Utxo::genesis(0))), |parent| {
        Some(spend(Utxo::of(parent, 0)))
    });
    let [at_builder, _] = contest(chain.take(64).collect(), true);
    assert_eq!(at_builder, Some(2));
}

#[test]
fn a_ladder_climbs_over_pins_that_are_heavier_than_a_message() {
    let rung_over = |witness_bytes| {
        let pin = |coin| TxBuilder::new([Utxo::genesis(coin)]).witness_pad(witness_bytes);
        let pins = [0, 1].map(|coin| pin(coin).fee_sat(75_000).build());
        contest_with([16_000, 24_000, 200_000, 400_000], pins.into(), true)[0]
    };
    assert_eq!(rung_over(40_000), Some(2));
    assert_eq!(rung_over(280_000), Some(2));
}

#[test]
fn a_ladder_does_not_climb_for_a_pin_that_no_rung_replaces() {
    assert_eq!(contest(pin(100_000), true), [None, Some(0)]);
}

#[test]
fn a_ladder_climbs_for_no_rival_that_is_forged_or_harmless() {
    assert_eq!(contest(Vec::new(), false)[1], Some(0), "a relay has forged a quote");

    let mut forged = pin(33_000);
    let mut child = forged[1].to_bitcoin();
    child.input[1].witness = pin(34_000)[1].to_bitcoin().input[1].witness.clone();
    forged[1] = Tx::try_from(&child).unwrap();
    assert_eq!(contest(forged, true)[1], Some(0));

    // A rival with two childless members gets no quote.
    let parent = TxBuilder::new([Utxo::genesis(0)]).outputs(2).fee_sat(11_000).pad(700).build();
    let child = |vout| TxBuilder::new([Utxo::of(&parent, vout)]).fee_sat(11_000);
    let forked = |last: TxBuilder| vec![parent.clone(), child(0).build(), last.build()];
    assert_eq!(contest(forked(child(1)), true)[1], Some(2));
    assert_eq!(contest(forked(child(1).bad_signature()), true)[1], Some(0));

    let unrelated = TxBuilder::new([Utxo::genesis(9)]).fee_sat(33_000).build();
    assert_eq!(contest(vec![unrelated], true)[1], Some(0));
}
