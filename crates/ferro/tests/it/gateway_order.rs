//! A gateway answers as one node would that got the calls in order.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use serde_json::{Value, json};

use crate::gateway::{knows, until_down, until_healthy};
use crate::gateway_reads::{batch, cut_off};
use crate::harness::*;
use crate::peers::contacts;
use crate::tap::{Gate, Tap, with_guard};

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

#[test]
fn a_short_bump_is_refused_by_a_gateway_that_has_yet_to_compare_its_nodes() {
    let network = Network::start("--nodes 4 --builders 1");
    let (nodes, [first, short]) = (&network[1..], [2_000, 2_010].map(|fee| payment(0, fee)));
    cut_off(&nodes[2]);
    nodes[..2].iter().for_each(|node| drop(node.accept([&first])));
    let gate = Gate::default();
    gate.shut();
    let [a, b] = [0, 1].map(|at| gate.before(&nodes[at], "getpackagedigests"));
    let stale = with_guard(&nodes[2], |it| !it.contains("importpackage"));
    let gateway = network.gateway_with_patience(&[a, b, stale], 2, 4_000);
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_millis(500));
            gate.open();
        });
        gateway.refuse("insufficient fee", [&short]);
    });
}

#[test]
#[should_panic(expected = "known bug short-bump-is-judged-by-a-node-that-lacks-its-package")]
fn a_short_bump_is_not_acknowledged_while_the_only_node_that_has_its_package_is_down() {
    let network = Network::start("--nodes 3 --builders 1");
    let (nodes, [first, short]) = (&network[1..], [2_000, 2_010].map(|fee| payment(0, fee)));
    cut_off(&nodes[1]);
    let word = hex(&first);
    let lossy =
        with_guard(&nodes[1], move |it| !it.contains(&word) && !it.contains("importpackage"));
    let gateway = network.gateway_to(&[nodes[0].entry.clone(), lossy], 1);
    until_healthy(&gateway);
    gateway.accept([&first]);
    nodes[0].kill();
    let reply = gateway.try_call("submitpackage", json!([hexes([&short])]));
    assert!(
        !reply.is_ok_and(|it| it["package_msg"] == "success"),
        "known bug short-bump-is-judged-by-a-node-that-lacks-its-package"
    );
}

/// Gives every node `txs` as the calls of a writer that no gateway will hear of, each later than the last.
fn save_unheard_of(nodes: &[Node], txs: &[Tx]) {
    let lone = Network::solo();
    txs.iter().for_each(|tx| drop(lone[0].accept([tx])));
    for entry in lone[0].call("listpackages", json!([]))["packages"].as_array().unwrap() {
        nodes.iter().for_each(|node| drop(node.call("importpackage", json!([entry["record"]]))));
    }
    until("the pools", || nodes.iter().all(|node| node.holds(txs)));
}

#[test]
fn a_batch_keeps_its_order_when_some_of_its_calls_must_be_sent_again() {
    let network = Network::start("--nodes 4 --builders 1");
    let (nodes, gateway) = (&network[1..], network.gateway(1.., 2));
    save_unheard_of(nodes, &[payment(0, 1_000), payment(1, 1_000)]);
    // Gossip would bring a node a call's transaction before the call.
    nodes.iter().for_each(cut_off);
    until_healthy(&gateway);

    let [early_parent, late_parent] = [2, 3].map(|coin| payment(coin, 1_000));
    let [early_child, late_child] = [&early_parent, &late_parent].map(|it| child_of(it, 0, 1_000));
    let missing = "bad-txns-inputs-missingorspent";
    let calls = [
        (&early_child, missing, 0),
        (&early_parent, "success", 0),
        (&payment(0, 3_000), "success", 1),
        (&payment(0, 2_900), "insufficient fee", 0),
        (&payment(4, 1_000), "success", 0),
        (&payment(4, 3_000), "success", 1),
        (&late_child, missing, 0),
        (&late_parent, "success", 0),
        (&payment(1, 3_000), "success", 1),
    ];
    let replies = batch(&gateway, &submissions(&calls.map(|it| it.0)));
    for ((_, verdict, replaced), reply) in calls.iter().zip(&replies) {
        assert_eq!(reply["package_msg"], *verdict, "{replies:?}");
        assert_eq!(reply["replaced-transactions"].as_array().unwrap().len(), *replaced, "{reply}");
    }
}

#[test]
fn a_batch_may_have_to_be_sent_again_for_each_of_its_calls() {
    let network = Network::start("--nodes 3 --builders 1");
    let (nodes, gateway) = (&network[1..], network.gateway(1.., 2));
    let [old, bumps] = [1_000, 3_000].map(|fee| Vec::from_iter((0..20).map(|it| payment(it, fee))));
    save_unheard_of(nodes, &old);
    nodes.iter().for_each(cut_off);
    until_healthy(&gateway);

    // A node takes these two kinds apart, so it shows only one call what it has not seen.
    let mut calls = Vec::new();
    for (coin, bump) in (0..).zip(&bumps) {
        calls.push(("submitpackage", json!([hexes([bump])])));
        calls.push(("sendrawtransaction", json!([hex(&payment(coin, 5_000))])));
    }
    for pair in batch(&gateway, &calls).chunks(2) {
        assert!(pair[0]["package_msg"] == "success" && pair[1].is_string(), "{pair:?}");
    }
}

#[test]
fn a_batch_keeps_its_order_when_only_one_node_overrules_its_first_call() {
    let network = Network::start("--nodes 3 --builders 1");
    let nodes = &network[1..];
    // The gateway hears nothing of the first node's own call, and the second gets no copy of it.
    let unheard = with_guard(&nodes[0], |request| !request.contains("sharemarks"));
    let uncopied = with_guard(&nodes[1], |request| !request.contains("importpackage"));
    let gateway = network.gateway_with_patience(&[unheard, uncopied], 2, 4_000);
    until_healthy(&gateway);
    let [old, bump, parent] = [payment(0, 2_000), payment(0, 9_000), payment(1, 2_000)];
    nodes[0].accept([&old]);
    let replies = batch(&gateway, &submissions(&[&bump, &child_of(&parent, 0, 500), &parent]));
    assert_ne!(replies[1]["package_msg"], "success");
}

#[test]
fn a_batch_keeps_its_order_when_gossip_overtakes_it_on_the_way_to_one_node() {
    let network = Network::start("--nodes 3 --builders 1");
    let late = Tap::new(&network[2], "submitpackage", Duration::from_millis(1_500));
    let gateway = network.gateway_with_patience(&[network[1].entry.clone(), late.entry], 2, 10_000);
    until_healthy(&gateway);
    let [parent, old, bump] = [payment(0, 2_000), payment(1, 2_000), payment(1, 9_000)];
    let replies =
        batch(&gateway, &submissions(&[&child_of(&parent, 0, 500), &parent, &old, &bump]));
    let verdicts: Vec<_> = replies.iter().map(|it| &it["package_msg"]).collect();
    assert_eq!(verdicts, ["bad-txns-inputs-missingorspent", "success", "success", "success"]);
}

#[test]
fn the_rest_of_a_batch_goes_at_once_when_a_node_has_held_up_its_first_part() {
    let network = Network::start("--nodes 3 --builders 1");
    let counted = Tap::new(&network[1], "submitpackage", Duration::ZERO);
    let stuck = Tap::new(&network[2], "submitpackage", Duration::from_secs(600));
    let gateway = network.gateway_with_patience(&[counted.entry.clone(), stuck.entry], 2, 400);
    until_healthy(&gateway);
    let bumps = Vec::from_iter((1..=8).map(|it| payment(0, 2_000 * it)));
    RUNTIME.block_on(gateway.client.batch(submissions(&Vec::from_iter(&bumps)))).unwrap();
    assert!(counted.count() < bumps.len(), "each has waited for the one before it");
}

/// The verdict on a payment that is too cheap, until the call behind it evicts its rival through
/// another coin. The batch begins with a bump of `payment(0, 2_000)`.
fn verdict_before_an_eviction(gateway: &Node, meanwhile: impl FnOnce()) -> Value {
    until_healthy(gateway);
    gateway.accept([&TxBuilder::new([1, 2].map(Utxo::genesis)).fee_sat(5_000).build()]);
    meanwhile();
    let [bump, cheap, evicting] = [payment(0, 9_000), payment(1, 1_000), payment(2, 20_000)];
    batch(gateway, &submissions(&[&bump, &cheap, &evicting]))[1]["package_msg"].take()
}

#[test]
fn calls_that_share_no_coin_keep_their_order_behind_one_that_every_node_overrules() {
    let network = Network::start("--nodes 3 --builders 1");
    let nodes = &network[1..];
    save_unheard_of(nodes, &[payment(0, 2_000)]);
    nodes.iter().for_each(cut_off);
    let gateway = network.gateway(1.., 2);
    assert_eq!(verdict_before_an_eviction(&gateway, || {}), "insufficient fee");
}

#[test]
#[should_panic(expected = "known bug batch-is-run-twice-behind-an-unseen-package")]
fn calls_that_share_no_coin_keep_their_order_behind_one_that_only_one_node_overrules() {
    let network = Network::start("--nodes 3 --builders 1");
    let nodes = &network[1..];
    let unheard = with_guard(&nodes[0], |request| !request.contains("sharemarks"));
    let uncopied = with_guard(&nodes[1], |request| !request.contains("importpackage"));
    let gateway = network.gateway_with_patience(&[unheard, uncopied], 2, 4_000);
    let verdict =
        verdict_before_an_eviction(&gateway, || drop(nodes[0].accept([&payment(0, 2_000)])));
    assert_ne!(verdict, "success", "known bug batch-is-run-twice-behind-an-unseen-package");
}

#[test]
fn a_node_without_peers_does_not_accept_what_another_refuses_for_a_rival() {
    let network = Network::start("--nodes 3 --builders 1");
    let [sound, cut] = [&network[1], &network[2]];
    cut_off(cut);
    until("the cut", || cut.call("getblockchaininfo", json!([])).to_string().contains("no peers"));
    let rival = payment(0, 8_000);
    network[0].accept([&rival]);
    until("the rival", || sound.holds([&rival]));
    let gateway =
        network.gateway_with_patience(&[cut.entry.clone(), sound.entry.clone()], 2, 4_000);
    until_healthy(&gateway);
    gateway.refuse("insufficient fee", [&payment(0, 2_000)]);
    gateway.accept([&payment(0, 20_000)]);
    sound.kill();
    until_down(&gateway, 1);
    let tx = payment(1, 2_000);
    assert_eq!(gateway.error("submitpackage", json!([hexes([&tx])])).code, -20);
    assert!(knows(cut, &tx), "with no other to go first, it is still given a rescue");
}

#[test]
fn nodes_without_peers_acknowledge_what_the_one_with_peers_cannot_save() {
    let network = Network::start("--nodes 4 --builders 1");
    network[2..].iter().for_each(cut_off);
    let is_cut =
        |it: &Node| it.call("getblockchaininfo", json!([])).to_string().contains("no peers");
    until("the cut", || network[2..].iter().all(is_cut));
    let entries = [1, 2, 3].map(|at| network[at].entry.clone());
    let gateway = network.gateway_with_patience(&entries, 2, 4_000);
    until_healthy(&gateway);
    network[1].fill_disk();
    gateway.accept(&rescue(0, 1, 5_000));
}

/// A gateway to nodes 1 and 2, which both have peers. A rival of 8,000 sat has reached only the first.
fn with_a_rival_on_one_side() -> (Network, Node) {
    let network = Network::start("--nodes 4 --builders 1 --courier off");
    network.iter().for_each(Node::kill);
    [0, 3].into_iter().for_each(|at| start_beside(&network, at, None));
    [(1, 0), (2, 3)].into_iter().for_each(|(at, peer)| start_beside(&network, at, Some(peer)));
    let entries = [1, 2].map(|at| network[at].entry.clone());
    let gateway = network.gateway_with_patience(&entries, 2, 4_000);
    until_healthy(&gateway);
    let rival = payment(0, 8_000);
    network[0].accept([&rival]);
    until("the rival", || network[1].holds([&rival]));
    (network, gateway)
}

/// Starts a node that dials nobody but `peer`.
fn start_beside(network: &Network, at: usize, peer: Option<usize>) {
    let node = &network[at];
    node.spawn_with("--set peers.outbound=0");
    until("the start", || node.try_call("assumeready", json!([])).is_ok());
    if let Some(peer) = peer.map(|it| contacts(network)[it]) {
        node.call("addnode", json!([format!("{}@{}", peer.id, peer.address), "add"]));
        until("the link", || node.call("getpeerinfo", json!([])) != json!([]));
    }
}

#[test]
fn a_node_that_has_just_restarted_does_not_accept_what_another_refuses_for_a_rival() {
    let (network, gateway) = with_a_rival_on_one_side();
    network[2].kill();
    until_down(&gateway, 1);
    start_beside(&network, 2, Some(3));
    until_healthy(&gateway);
    gateway.refuse("insufficient fee", [&payment(0, 2_000)]);
}

#[test]
fn nor_does_one_that_starts_just_after_its_gateway() {
    let (network, _) = with_a_rival_on_one_side();
    let (start, probes) = (Gate::default(), Arc::new(AtomicUsize::new(0)));
    let (is_starting, count) = (start.clone(), probes.clone());
    start.shut();
    let late = with_guard(&network[2], move |_| {
        count.fetch_add(1, Relaxed);
        !is_starting.is_shut()
    });
    let gateway = network.stopped_gateway(&[network[1].entry.clone(), late], 2, 4_000);
    gateway.spawn();
    until("some failed probes", || probes.load(Relaxed) > 3);
    start.open();
    until_healthy(&gateway);
    gateway.refuse("insufficient fee", [&payment(0, 2_000)]);
}

#[test]
#[should_panic(expected = "known bug node-that-lacks-a-rival-overrules-a-refusal")]
fn a_node_on_an_island_does_not_accept_what_another_refuses_for_a_rival() {
    let (_network, gateway) = with_a_rival_on_one_side();
    let reply = gateway.call("submitpackage", json!([hexes([&payment(0, 2_000)])]));
    assert_ne!(
        reply["package_msg"], "success",
        "known bug node-that-lacks-a-rival-overrules-a-refusal"
    );
}
