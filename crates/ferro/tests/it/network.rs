//! Several nodes: relay, reorganizations, restarts and partitions.

use std::time::{Duration, Instant};

use ferro_chain::Tx;
use serde_json::json;

use crate::harness::*;

#[test]
fn gossip_alone_carries_a_package_with_free_parents_to_every_pool() {
    let network = Network::start("--nodes 12 --builders 2 --outbound 2 --courier off");
    let grandparent = payment(0, 0);
    let parent = child_of(&grandparent, 0, 0);
    let package = [child_of(&parent, 0, 9_000), grandparent, parent];

    network[11].accept(&package);
    network.until_all("the package", |node| node.holds(&package));
    network.mine(1);
    assert!(network.iter().all(|node| node.pool().is_empty()));
}

#[test]
fn an_acknowledged_package_survives_a_kill_and_an_abandoned_one_does_not_return() {
    let network = Network::solo();
    let node = &network[0];
    let (kept, abandoned) = (rescue(0, 1, 10_000), payment(2, 5_000));
    node.accept(&kept);
    node.accept([&abandoned]);
    node.call("abandonpackage", json!([id(&abandoned)]));
    assert_eq!(node.error("abandonpackage", json!([id(&abandoned)])).code, -5);

    node.kill();
    node.start();
    until("the saved package", || node.holds(&kept));
    assert_eq!(node.error("getpackagestatus", json!([id(&abandoned)])).code, -5);
}

#[test]
fn a_reorganization_returns_what_it_can_and_purges_what_conflicts() {
    let network = Network::start("--nodes 5 --builders 2");
    let (builder, wallet) = (&network[0], &network[4]);
    let (kept, lost) = (payment(0, 5_000), payment(1, 5_000));
    wallet.accept([&kept]);
    wallet.accept([&lost]);
    until("the builder", || builder.holds([&kept, &lost]));
    let stale = network.mine(6);
    wallet.accept([&child_of(&lost, 0, 5_000)]);

    builder.call("invalidateblock", json!([stale[0]]));
    builder.mine_only([&payment(1, 200)]);
    let branch: Vec<String> = (0..6).map(|_| builder.mine_only([])).collect();

    network.until_all("the new branch", |node| node.tip() == branch[5]);
    assert!(!network.iter().any(|node| node.holds([&lost])));
    network.until_all("the returned transaction alone", |node| node.pool() == [kept.txid()]);
    assert_eq!(wallet.status(&kept)["state"], "pooled");
    assert_eq!(wallet.status(&lost)["state"], "conflicted");
    // Wallets find the fork by reading stale blocks, whose confirmations are negative.
    assert_eq!(wallet.call("getblock", json!([stale[0]]))["confirmations"], -1);
}

#[test]
fn in_a_tie_each_builder_keeps_its_tip_and_gets_what_the_other_confirmed() {
    let network = Network::start("--nodes 4 --builders 2 --courier off");
    let builders = [&network[0], &network[1]];
    let packages = [rescue(0, 1, 10_000), rescue(2, 3, 10_000)];
    builders[1].call("setnetworkactive", json!([false]));
    let tips = [0, 1].map(|side| {
        builders[side].accept(&packages[side]);
        builders[side].mine(2).remove(1)
    });
    builders[1].call("setnetworkactive", json!([true]));

    until("the packages", || builders[0].holds(&packages[1]) && builders[1].holds(&packages[0]));
    assert_eq!(builders.map(Node::tip), tips);
}

#[test]
fn an_emptied_node_gives_no_answer_until_it_has_caught_up() {
    let network = Network::start("--nodes 4 --builders 1");
    network.mine(20);
    let pooled = payment(0, 5_000);
    network[0].accept([&pooled]);

    let node = &network[3];
    node.kill();
    node.wipe();
    node.spawn();
    until("the first answer", || match node.try_call("getblockcount", json!([])) {
        Ok(height) => (assert_eq!(height, 20), true).1,
        Err(error) => (assert!(error.node_is_down(), "{error}"), false).1,
    });
    until("the pool to refill", || node.holds([&pooled]));
}

#[test]
fn emptied_nodes_do_not_take_each_other_s_word() {
    let network = Network::start("--nodes 3 --builders 1");
    network.mine(5);
    network.iter().for_each(Node::kill);
    let relays = [&network[1], &network[2]];
    relays.iter().for_each(|node| node.wipe());
    let start = Instant::now();
    relays.iter().for_each(|node| node.spawn());
    until("five seconds", || {
        assert!(!relays[0].answers(), "it answers from an empty chain");
        start.elapsed() > Duration::from_secs(5)
    });
    network[0].spawn();
    until("an answer", || relays[0].answers());
    assert_eq!(relays[0].call("getblockcount", json!([])), 5);
}

#[test]
fn a_node_that_has_heard_from_no_peer_answers_only_about_itself() {
    let network = Network::start("--nodes 2 --builders 1");
    network.iter().for_each(Node::kill);
    let node = &network[1];
    node.spawn();
    until("the RPC port", || node.try_call("getnetworkinfo", json!([])).is_ok());

    assert_eq!(node.error("getrawmempool", json!([])).code, -28);
    assert_eq!(node.error("getblockchaininfo", json!([])).code, -28);
    assert_eq!(node.error("submitpackage", json!([[hex(&payment(0, 500))]])).code, -28);
    assert_eq!(node.http("GET /health", "", "").status, 503);

    network[0].start();
    until("the node", || node.answers());
    assert_eq!(node.http("GET /health", "", "").status, 200);
}

#[test]
fn what_was_submitted_while_cut_off_is_delivered_afterwards() {
    let network = Network::start("--nodes 4 --builders 1");
    let (builder, wallet) = (&network[0], &network[3]);
    assert_eq!(wallet.call("setnetworkactive", json!([false])), false);
    until("the links to close", || wallet.call("getpeerinfo", json!([])) == json!([]));

    let package: [Tx; 2] = rescue(0, 1, 10_000);
    wallet.accept(&package);
    let block = builder.mine(1).remove(0);
    assert!(!builder.holds(&package));

    wallet.call("setnetworkactive", json!([true]));
    until("the partition to heal", || builder.holds(&package) && wallet.tip() == block);
}

#[test]
fn only_builders_make_blocks() {
    let network = Network::start("--nodes 2 --builders 1");
    let relay = &network[1];
    assert_eq!(relay.error("generatetoaddress", json!([1, FAUCET_ADDRESS])).code, -1);
    assert_eq!(relay.error("generateblock", json!([FAUCET_ADDRESS, []])).code, -1);
    assert_eq!(relay.call("getblocktemplate", json!([{"rules": ["segwit"]}]))["height"], 1);
}

#[test]
fn stop_is_answered_before_the_node_ends() {
    let network = Network::solo();
    assert!(network[0].call("stop", json!([])).is_string());
    network[0].until_gone();
}
