//! A node whose gossip leads to no builder.

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{Call, Submission};
use ferro_wire::Purpose;
use ferro_wire::courier::CourierMessage;

use crate::rig::{Rig, network};

const RELAY: usize = 3;

fn run(rig: &mut Rig, seconds: u64) {
    let end = rig.now + Duration::from_secs(seconds);
    while rig.turn(end).is_some() {}
}

#[test]
fn a_payment_leaves_by_courier_even_if_a_stranger_brought_it_first() {
    let mut settings = network(RELAY, 1, 1_000_000, true);
    settings[RELAY].peers.outbound = 1;
    settings[RELAY].membership.listen_port = 0;
    let mut rig = Rig::new(settings, 1);
    rig.carries_gossip = false;
    run(&mut rig, 20);
    for (coin, is_known) in [(0, false), (1, true)] {
        let txs = vec![TxBuilder::new([Utxo::genesis(coin)]).fee_sat(5_000).build()];
        let txid = txs[0].txid();
        if is_known {
            rig.push_as_stranger(RELAY, std::slice::from_ref(&txs));
            run(&mut rig, 1);
            assert!(rig.node(RELAY).pool().contains(&txid));
        }
        rig.call(RELAY, Call::Submit(Submission { txs, max_feerate: None, by_courier: false }));
        run(&mut rig, 10);
        assert!((0..RELAY).all(|builder| rig.node(builder).pool().contains(&txid)), "{is_known}");
    }
}

#[test]
fn a_payment_leaves_by_courier_although_strangers_subscribed_to_every_builder_first() {
    let mut settings = network(RELAY, 1, 1_000_000, true);
    settings[RELAY].peers.outbound = 1;
    settings[RELAY].membership.listen_port = 0;
    let mut rig = Rig::new(settings, 1);
    rig.carries_gossip = false;
    rig.kill(RELAY, 0);
    run(&mut rig, 5);
    for builder in (0..RELAY).flat_map(|builder| [builder; 2_048]) {
        rig.say_as_stranger(builder, Purpose::Courier, [CourierMessage::Check(Vec::new()).into()]);
        run(&mut rig, 0);
    }
    rig.start(RELAY);
    run(&mut rig, 10);
    let txs = vec![TxBuilder::new([Utxo::genesis(0)]).fee_sat(5_000).build()];
    let txid = txs[0].txid();
    rig.call(RELAY, Call::Submit(Submission { txs, max_feerate: None, by_courier: false }));
    run(&mut rig, 10);
    assert!(rig.node(RELAY).pool().contains(&txid));
    assert!((0..RELAY).all(|builder| rig.node(builder).pool().contains(&txid)));
}
