//! What a node does with its old ladders when it has missed a change.

use std::thread;
use std::time::Duration;

use ferro_chain::Tx;
use serde_json::json;

use crate::gateway::{knows, until_down};
use crate::harness::*;
use crate::tap::{Gate, with_guard};

fn ladder(coin: u32) -> [Tx; 3] {
    [2_000, 20_000, 90_000].map(|fee_sat| payment(coin, fee_sat))
}

fn until_first_refill(node: &Node) {
    until("the first refill", || node.entry.datadir.join("gateway").exists());
}

/// Makes two empty blocks, and returns whether the first relay is then still on the lowest rung.
fn stays_low(network: &Network, rungs: &[Tx; 3]) -> bool {
    for _ in 0..2 {
        until("the relay", || network[1].answers() && knows(&network[1], &rungs[0]));
        // A block that is older than a rung does not pass it over, and a block's time is in seconds.
        thread::sleep(Duration::from_secs(2));
        let tip = network[0].mine_only([]);
        until("the block", || network[1].try_call("getbestblockhash", json!([])) == Ok(json!(tip)));
    }
    network[1].status(&rungs[0])["txids"] == ids([&rungs[0]])
}

fn returns_to_a_replaced_ladder(leave: fn(&Node), come_back: fn(&Node)) {
    let network = Network::start("--nodes 4 --builders 1");
    let (gateway, ended) = (network.gateway(1.., 2), ladder(0));
    gateway.call("submitladder", json!([[], hexes(&ended), 50]));
    until("every copy", || network[1..].iter().all(|node| knows(node, &ended[0])));
    until_first_refill(&network[1]);
    leave(&network[1]);
    until_down(&gateway, 0);
    let bump = payment(0, 9_000);
    gateway.accept([&bump]);
    gateway.kill();
    come_back(&network[1]);
    assert!(stays_low(&network, &ended));

    gateway.start();
    until("the refill", || !knows(&network[1], &ended[0]));
    assert!(network[0].holds([&bump]));
}

#[test]
fn a_restarted_node_climbs_no_ladder_that_has_ended_meanwhile() {
    returns_to_a_replaced_ladder(Node::kill, Node::start);
}

#[test]
fn a_paused_node_climbs_no_ladder_that_has_ended_meanwhile() {
    returns_to_a_replaced_ladder(Node::pause, Node::resume);
}

#[test]
fn two_restarted_nodes_do_not_release_each_other_while_the_one_with_the_ending_is_late() {
    let network = Network::start("--nodes 4 --builders 1");
    let (nodes, gateway, ended) = (&network[1..], network.gateway(1.., 2), ladder(0));
    gateway.call("submitladder", json!([[], hexes(&ended), 50]));
    until("every copy", || nodes.iter().all(|node| knows(node, &ended[0])));
    until_first_refill(&nodes[0]);
    nodes[0].kill();
    until_down(&gateway, 0);
    gateway.accept([&payment(0, 9_000)]);
    nodes[1..].iter().for_each(Node::kill);
    (1..3).for_each(|at| until_down(&gateway, at));
    nodes[1].wipe();
    nodes[..2].iter().for_each(Node::start);
    until("the stale copy", || nodes[1].answers() && knows(&nodes[1], &ended[0]));
    assert!(stays_low(&network, &ended));
    nodes[2].start();
    until("the ending", || nodes[..2].iter().all(|node| !knows(node, &ended[0])));
}

#[test]
fn a_gateway_that_did_not_carry_an_ending_does_not_release_a_node_by_an_emptied_one() {
    let network = Network::start("--nodes 4 --builders 1");
    let (nodes, ended) = (&network[1..], ladder(0));
    let (carrier, idle) = (network.gateway(1.., 2), network.gateway(1.., 2));
    carrier.call("submitladder", json!([[], hexes(&ended), 50]));
    until("every copy", || nodes.iter().all(|node| knows(node, &ended[0])));
    until("a sound node", || idle.try_call("getrawmempool", json!([])).is_ok());
    until_first_refill(&nodes[0]);
    nodes[0].pause();
    [&carrier, &idle].into_iter().for_each(|gateway| until_down(gateway, 0));
    carrier.accept([&payment(0, 9_000)]);
    nodes[1..].iter().for_each(Node::kill);
    (1..3).for_each(|at| until_down(&idle, at));
    nodes[1].wipe();
    nodes[1].start();
    nodes[0].resume();
    until("the stale copy", || nodes[1].answers() && knows(&nodes[1], &ended[0]));
    assert!(stays_low(&network, &ended));
    assert_eq!(idle.error("listpackages", json!([])).code, -28);
    nodes[2].start();
    until("the ending", || nodes[..2].iter().all(|node| !knows(node, &ended[0])));
}

#[test]
fn nodes_that_were_only_paused_together_climb_and_are_read_while_the_third_is_down() {
    let network = Network::start("--nodes 4 --builders 1");
    let (nodes, gateway, rungs) = (&network[1..], network.gateway(1.., 2), ladder(0));
    nodes.iter().for_each(until_first_refill);
    gateway.call("submitladder", json!([[], hexes(&rungs), 1_000_000]));
    nodes[2].kill();
    until_down(&gateway, 2);
    nodes[..2].iter().for_each(Node::pause);
    (0..2).for_each(|at| until_down(&gateway, at));
    nodes[..2].iter().for_each(Node::resume);
    until("the climb", || {
        network[0].mine_only([]);
        network[0].holds([&rungs[2]])
    });
    until("a listing", || gateway.try_call("listpackages", json!([])).is_ok());
}

#[test]
fn a_node_climbs_again_once_its_gateway_has_refilled_it() {
    let network = Network::start("--nodes 2 --builders 1");
    let (node, _gateway) = (&network[1], network.gateway(1.., 1));
    let rungs = ladder(0);
    node.call("submitladder", json!([[], hexes(&rungs), 1_000_000]));
    until_first_refill(node);
    node.kill();
    node.start();
    until("the climb", || {
        network[0].mine_only([]);
        network[0].holds([&rungs[2]])
    });
}

#[test]
fn a_node_that_is_cut_off_from_its_gateway_does_not_outbid_the_replacement_of_a_ladder() {
    // A builder's refusal would start a wait for gossip, which a busy machine could outlast.
    let network = Network::start("--nodes 3 --builders 1 --courier off");
    let (first, ended) = (network.gateway(1.., 2), ladder(0));
    first.call("submitladder", json!([[], hexes(&ended), 50]));
    until_first_refill(&network[1]);
    first.kill();
    let bump = payment(0, 9_000);
    network.gateway(2.., 1).accept([&bump]);
    until("the bump", || network[1].holds([&bump]) || network[1].holds([&ended[1]]));
    assert!(stays_low(&network, &ended) && network[0].holds([&bump]));
}

#[test]
fn a_ladder_outbids_its_own_wallet_once_the_gateway_has_found_that_it_has_not_ended() {
    let network = Network::start("--nodes 2 --builders 1");
    let (gateway, rungs) = (network.gateway(1.., 1), ladder(0));
    gateway.call("submitladder", json!([[], hexes(&rungs), 50]));
    until_first_refill(&network[1]);
    network[0].accept([&payment(0, 9_000)]);
    until("the climb", || network[0].holds([&rungs[1]]));
}

#[test]
fn a_node_that_is_cut_off_from_its_gateway_hears_of_an_abandonment_through_a_builder() {
    let network = Network::start("--nodes 3 --builders 1");
    let (first, ended) = (network.gateway(1.., 2), ladder(0));
    first.call("submitladder", json!([[], hexes(&ended), 50]));
    network[1..].iter().for_each(until_first_refill);
    first.kill();
    let identity = || network[1].post("{}").header("Ferro-Node").map(str::to_owned);
    let before = identity();
    network.gateway(2.., 1).call("abandonpackage", json!([id(&ended[0])]));
    until("its doubt", || identity() != before);
    assert!(stays_low(&network, &ended));
}

#[test]
fn a_gateway_beside_a_node_brings_it_the_news_that_neither_the_wallets_nor_a_builder_can() {
    let network = Network::start("--nodes 3 --builders 1 --courier off");
    let (nodes, cut, ended) = (&network[1..], Gate::default(), ladder(0));
    let is_cut = cut.clone();
    let far = with_guard(&nodes[0], move |_| !is_cut.is_shut());
    let (gateway, _beside) =
        (network.gateway_to(&[far, nodes[1].entry.clone()], 1), network.gateway(1.., 1));
    gateway.call("submitladder", json!([[], hexes(&ended), 50]));
    network.until_all("the rung", |node| node.holds([&ended[0]]));
    until("both copies", || nodes.iter().all(|node| knows(node, &ended[0])));
    cut.shut();
    until_down(&gateway, 0);
    assert_eq!(gateway.error("abandonpackage", json!([id(&ended[0])])).code, -20);
    until("the ending", || !knows(&nodes[0], &ended[0]));

    let [old, bump] = [5_000, 9_000].map(|fee_sat| payment(1, fee_sat));
    nodes[0].accept([&old]);
    until("the copy", || knows(&nodes[1], &old));
    gateway.accept([&bump]);
    until("the bump", || nodes.iter().all(|node| knows(node, &bump) && !knows(node, &old)));
}

/// Nothing tells this node that it has a gateway. If the wallet had only moved the ladder to it, it must climb.
#[test]
#[should_panic(expected = "known bug cut-off-node-climbs-ended-ladders")]
fn a_running_node_that_its_gateway_cannot_reach_climbs_no_ladder_that_has_ended() {
    let network = Network::start("--nodes 3 --builders 1");
    let ended = ladder(0);
    // No gateway refills the first relay here, or a stall of the machine would make it wait for another.
    for node in &network[1..] {
        node.call("submitladder", json!([[], hexes(&ended), 50]));
    }
    network.gateway(2.., 1).call("abandonpackage", json!([id(&ended[0])]));
    assert!(stays_low(&network, &ended), "known bug cut-off-node-climbs-ended-ladders");
}
