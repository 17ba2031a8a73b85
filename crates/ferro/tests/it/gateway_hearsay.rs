//! Calls that end a package which none of their nodes has, because they have heard of its call.

use std::fs;
use std::time::{Duration, Instant};

use ferro_launcher::NodeEntry;
use ferro_rpc::stamp::{Marks, SPREAD, Stamp};
use serde_json::{Value, json};

use crate::gateway::knows;
use crate::harness::*;
use crate::tap::Tap;

/// An address at which `node` is given no package, and is asked for none.
fn without_packages(node: &Node) -> NodeEntry {
    Tap::new(node, "package", Duration::from_secs(600)).entry
}

fn only_record(node: &Node) -> Value {
    node.call("listpackages", json!([]))["packages"][0].clone()
}

/// Waits until `node` has heard all that `other` has.
fn until_told(node: &Node, other: &Node) {
    let [heard, known] = [node, other].map(|it| move || it.call("sharemarks", json!([""])));
    until("the news", || {
        let (heard, known) = (heard().to_string(), known());
        known.as_str().unwrap().split(',').all(|mark| heard.contains(mark))
    });
}

/// Leaves a package on one node, does something to the other, and then bumps it there through a new gateway.
fn bumps_a_package_in_doubt(meanwhile: fn(&Node)) {
    let network = Network::start("--nodes 3 --builders 1");
    let (nodes, [old, bumped]) = (&network[1..], [5_000, 9_000].map(|fee| rescue(0, 1, fee)));
    let first = network.gateway_to(&[nodes[0].entry.clone(), without_packages(&nodes[1])], 2);
    until("the first copy", || {
        _ = first.try_call("submitpackage", json!([hexes(&old)]));
        knows(&nodes[0], &old[1])
    });
    until_told(&nodes[1], &nodes[0]);
    first.kill();
    let record = only_record(&nodes[0]);
    meanwhile(&nodes[1]);

    network.gateway_with_patience(&[nodes[1].entry.clone()], 1, 10_000).accept(&bumped);
    assert_eq!(nodes[1].call("importpackage", json!([record]))["outcome"], "superseded");
}

#[test]
fn a_bump_ends_a_package_that_an_earlier_gateway_left_in_doubt_on_another_node() {
    bumps_a_package_in_doubt(|_| {});
}

#[test]
fn a_bump_ends_a_package_that_its_node_heard_of_before_a_restart() {
    bumps_a_package_in_doubt(|node| {
        until("the write", || {
            let file = fs::read(node.entry.datadir.join("writers")).unwrap_or_default();
            file.starts_with(node.call("sharemarks", json!([""])).as_str().unwrap().as_bytes())
        });
        node.kill();
        node.start();
    });
}

#[test]
fn a_bump_ends_a_package_that_a_hundred_other_writers_have_followed() {
    bumps_a_package_in_doubt(|node| {
        (1..=100).for_each(|writer| drop(node.call("sharemarks", json!([format!("{writer}:7")]))));
    });
}

#[test]
fn an_abandonment_at_one_node_ends_the_copy_that_another_was_given_before() {
    let network = Network::start("--nodes 3 --builders 1");
    let (nodes, package) = (&network[1..], rescue(0, 1, 5_000));
    let _gateway = network.gateway_to(&[without_packages(&nodes[0]), nodes[1].entry.clone()], 1);
    nodes.iter().for_each(|node| drop(node.accept(&package)));
    until_told(&nodes[1], &nodes[0]);
    let start = Instant::now();
    nodes[1].call("abandonpackage", json!([id(&package[1])]));
    assert!(start.elapsed() >= SPREAD, "it would have missed a call that was just made");
    nodes[1].call("importpackage", json!([only_record(&nodes[0])]));
    assert!(!knows(&nodes[1], &package[1]));
}

#[test]
fn a_call_is_in_doubt_no_sooner_than_other_gateways_can_have_heard_of_it() {
    let network = Network::start("--nodes 3 --builders 1");
    let gateway = network.gateway(1.., 2);
    network[2].kill();
    until("a call in doubt", || {
        let start = Instant::now();
        let answer = gateway.error("submitpackage", json!([hexes(&rescue(0, 1, 5_000))]));
        assert!(answer.code != -20 || start.elapsed() >= SPREAD);
        answer.code == -20
    });
}

#[test]
fn a_node_that_is_stopped_keeps_the_news_of_its_last_second() {
    let network = Network::solo();
    let node = &network[0];
    node.call("sharemarks", json!(["5:7"]));
    until("the write", || node.entry.datadir.join("writers").exists());
    node.call("sharemarks", json!(["5:8"]));
    node.call("stop", json!([]));
    node.until_gone();
    node.start();
    assert_eq!(node.call("sharemarks", json!([""])), "5:8");
}

#[test]
fn an_abandonment_ends_the_packages_of_more_writers_than_one_call_can_name() {
    let network = Network::solo();
    let node = &network[0];
    let packages = Vec::from_iter((1..=300).map(|run| rescue(0, run, 5_000 * u64::from(run))));
    for (package, writer) in packages.iter().zip(1..) {
        let mut stamp = Stamp { unix_us: writer, marks: Marks(vec![(writer, writer)]) };
        stamp.marks.0.extend((1..writer).rev().take(255).map(|it| (it, it)));
        let calls = [("submitpackage", json!([hexes(package)]))];
        RUNTIME.block_on(node.client.stamped_batch(Some(&stamp), calls)).unwrap();
    }
    assert!(packages.iter().all(|it| knows(node, &it[1])));
    network.gateway(0.., 1).call("abandonpackage", json!([id(&packages[0][0])]));
    assert!(!packages.iter().any(|it| knows(node, &it[1])));
}
