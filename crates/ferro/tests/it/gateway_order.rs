//! A gateway answers as one node would that got the calls in order.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use ferro_chain::Tx;
use serde_json::{Value, json};

use crate::gateway::{knows, until_healthy};
use crate::gateway_reads::{batch, cut_off};
use crate::harness::*;
use crate::tap::with_guard;

fn submissions(txs: &[&Tx]) -> Vec<(&'static str, Value)> {
    txs.iter().map(|tx| ("submitpackage", json!([hexes([*tx])]))).collect()
}

/// The last node gets neither the first payment nor a copy of it until the wallet has bumped it.
fn bumps_too_little_before_a_node_has_the_payment(is_lost: bool) {
    let network = Network::start("--nodes 4 --builders 1");
    let nodes = &network[1..];
    cut_off(&nodes[2]);
    let [first, short, other] = [payment(0, 2_000), payment(0, 2_010), payment(1, 2_000)];
    let (is_shut, word) = (Arc::new(AtomicBool::new(true)), hex(&first));
    let gate = is_shut.clone();
    let late = with_guard(&nodes[2], move |request| {
        let is_held = request.contains(&word) || request.contains("importpackage");
        while is_held && gate.load(Relaxed) {
            if is_lost {
                return false;
            }
            thread::sleep(Duration::from_millis(10));
        }
        true
    });
    let entries = [nodes[0].entry.clone(), nodes[1].entry.clone(), late];
    let gateway = network.gateway_with_patience(&entries, 2, 4_000);
    until_healthy(&gateway);
    gateway.accept([&first]);

    gateway.refuse("insufficient fee", [&short]);
    let replies = batch(&gateway, &submissions(&[&short, &other]));
    let verdicts: Vec<_> = replies.iter().map(|it| &it["package_msg"]).collect();
    assert_eq!(verdicts, ["insufficient fee", "success"], "{replies:?}");
    until("the call that was accepted", || knows(&nodes[2], &other));
    is_shut.store(false, Relaxed);
    until("every copy", || nodes.iter().all(|node| knows(node, &first)));
    assert!(nodes.iter().all(|node| !knows(node, &short)));
}

#[test]
fn a_short_bump_that_overtakes_its_package_on_the_way_to_one_node_is_refused() {
    bumps_too_little_before_a_node_has_the_payment(false);
}

#[test]
fn a_short_bump_is_refused_though_one_node_has_missed_its_package() {
    bumps_too_little_before_a_node_has_the_payment(true);
}
