//! A relay that is full of what blocks pass over.

use std::time::Duration;

use ferro_chain::Script;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{BlockCall, Call};

use crate::fallback::{payment, run_ms, send_raw};
use crate::rig::{Rig, contact, network};

const RELAY: usize = 2;
const HOUR_MS: i64 = 3_600_000;

fn settle(rig: &mut Rig) -> usize {
    let end = rig.now + Duration::from_secs(10);
    while rig.turn(end).is_some() {}
    rig.node(RELAY).pool().len()
}

/// A network in which these hosts have started with a clock that is wrong by this much.
fn started(hosts: &[usize], error_ms: i64) -> Rig {
    let mut settings = network(RELAY, 1, 1_000_000, true);
    settings[RELAY].pool.max_vbytes = 11_000;
    let mut rig = Rig::new(settings, 1);
    hosts.iter().for_each(|host| rig.hosts[*host].clock_error_ms = error_ms);
    settle(&mut rig);
    rig
}

/// Fills the relay, and returns how much it holds before and after these builders have each made an empty block.
fn junk_around(rig: &mut Rig, builders: &[usize]) -> (usize, usize) {
    let junk = |coin| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(6_000 + u64::from(coin));
    rig.push_as_stranger(RELAY, &Vec::from_iter((0..150).map(|coin| vec![junk(coin).build()])));
    let full = settle(rig);
    for builder in builders {
        let (payout, txs) = (Script::faucet(), Some(Vec::new()));
        rig.call(*builder, Call::Block(BlockCall::Generate { payout, txs, submit: true }));
        settle(rig);
    }
    (full, rig.node(RELAY).pool().len())
}

#[test]
fn a_relay_drops_junk_although_its_clock_is_an_hour_ahead() {
    for (at_start_ms, later_ms) in [(0, 0), (HOUR_MS, HOUR_MS), (0, HOUR_MS)] {
        let mut rig = started(&[RELAY], at_start_ms);
        rig.hosts[RELAY].clock_error_ms = later_ms;
        let (full, left) = junk_around(&mut rig, &[0, 1]);
        assert!(
            left < full * 2 / 3,
            "{left} of {full} are left, at {at_start_ms} and {later_ms} ms"
        );
    }
}

#[test]
fn a_relay_drops_junk_after_the_builders_clocks_have_been_put_right() {
    let mut rig = started(&[0, 1], HOUR_MS);
    (0..RELAY).for_each(|builder| rig.hosts[builder].clock_error_ms = 0);
    let (full, left) = junk_around(&mut rig, &[0, 1, 0, 1]);
    assert!(left < full * 2 / 3, "{left} of {full} are left");
}

#[test]
fn a_rescue_that_a_relay_has_dropped_as_junk_crosses_it_when_its_pin_goes() {
    const WALLET: usize = RELAY + 1;
    let mut settings = network(RELAY, 2, 1_000_000, false);
    settings[RELAY].pool.max_vbytes = 11_000;
    let own = &mut settings[WALLET];
    (own.peers.bootstrap, own.peers.addnode) = (Vec::new(), vec![contact(RELAY)]);
    (own.peers.outbound, own.membership.listen_port) = (0, 0);
    let (mut rig, rescue) = (Rig::new(settings, 1), payment(500, 6_070));
    settle(&mut rig);
    let pin = TxBuilder::new([500, 501].map(Utxo::genesis)).fee_sat(50_000).pad(25_000).build();
    (0..RELAY).for_each(|builder| rig.push_as_stranger(builder, &[vec![pin.clone()]]));
    send_raw(&mut rig, WALLET, &rescue);
    junk_around(&mut rig, &[0, 1]);
    let holds = |rig: &Rig| [0, RELAY].map(|host| rig.node(host).pool().contains(&rescue.txid()));
    assert!(rig.node(RELAY).pool().is_barred(&Utxo::genesis(500).outpoint));
    assert_eq!(holds(&rig), [false, false]);

    (0..RELAY).for_each(|builder| rig.push_as_stranger(builder, &[vec![payment(501, 60_000)]]));
    run_ms(&mut rig, 3_000);
    assert_eq!(holds(&rig), [true, false]);
}
