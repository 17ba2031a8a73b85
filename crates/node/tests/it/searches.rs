//! A node with no courier, whose only way to the builder begins with a link that the other side has dialled.

use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{Call, Submission};

use crate::fallback::{payment, run_ms};
use crate::rig::{Rig, contact, network};

const BUILDER: usize = 0;
const DEAD_END: usize = 1;
const WALLET: usize = 2;
const RELAY: usize = 3;

/// The relay's full pool holds gossip back, and the wallet's node has just saved a package.
fn off_the_routes(when_gossip_fails: bool) -> (Rig, Tx) {
    let mut hosts = network(1, 3, 1_000_000, false);
    for (host, dialled) in hosts.iter_mut().zip([&[][..], &[], &[DEAD_END], &[WALLET, BUILDER]]) {
        host.peers.bootstrap.clear();
        (host.peers.outbound, host.peers.addnode) =
            (0, dialled.iter().copied().map(contact).collect());
    }
    hosts[WALLET].courier.when_gossip_fails = when_gossip_fails;
    hosts[RELAY].pool.max_vbytes = 20_000;
    let (mut rig, tx) = (Rig::new(hosts, 1), payment(0, 5_000));
    rig.delay = Duration::from_millis(20);
    run_ms(&mut rig, 30_000);
    let filler =
        |coin| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(200_000 + u64::from(coin) * 2_000);
    let fillers = Vec::from_iter((1..40).map(|coin| vec![filler(coin).pad(890).build()]));
    rig.push_as_stranger(RELAY, &fillers);
    run_ms(&mut rig, 5_000);
    let submission = Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: true };
    rig.call(WALLET, Call::Submit(submission));
    run_ms(&mut rig, 100);
    (rig, tx)
}

fn is_held_after(rig: &mut Rig, tx: &Tx, millis: u64) -> bool {
    run_ms(rig, millis);
    rig.node(BUILDER).pool().contains(&tx.txid())
}

#[test]
fn a_package_is_searched_for_whatever_the_privacy_of_payments() {
    let (mut rig, tx) = off_the_routes(false);
    assert!(!is_held_after(&mut rig, &tx, 1_000));
    assert!(is_held_after(&mut rig, &tx, 2_000));
}

#[test]
fn a_package_is_searched_for_after_its_node_restarts() {
    let (mut rig, tx) = off_the_routes(true);
    rig.kill(WALLET, usize::MAX);
    assert!(!is_held_after(&mut rig, &tx, 2_500));
    rig.start(WALLET);
    assert!(is_held_after(&mut rig, &tx, 10_000));
}

#[test]
fn a_search_that_is_lost_is_made_again() {
    let (mut rig, tx) = off_the_routes(true);
    rig.carries_gossip = false;
    assert!(!is_held_after(&mut rig, &tx, 2_500));
    rig.carries_gossip = true;
    assert!(is_held_after(&mut rig, &tx, 10_000));
}

#[test]
fn a_search_brings_a_package_back_to_a_builder_that_restarts() {
    for age_ms in [3_000, 60_000] {
        let (mut rig, tx) = off_the_routes(true);
        assert!(is_held_after(&mut rig, &tx, age_ms));
        rig.kill(BUILDER, usize::MAX);
        rig.start(BUILDER);
        assert!(is_held_after(&mut rig, &tx, 10_000), "{age_ms}");
    }
}
