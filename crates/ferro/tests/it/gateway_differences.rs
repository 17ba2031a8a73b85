//! What a gateway says when its nodes have the same records and tip, and different pools.

use std::thread;
use std::time::Duration;

use serde_json::{Value, json};

use crate::gateway::{knows, until_healthy};
use crate::gateway_reads::cut_off;
use crate::harness::*;

#[test]
fn a_node_without_peers_does_not_overrule_those_that_have_seen_a_rival() {
    let network = Network::start("--nodes 4 --builders 1");
    let (nodes, gateway) = (&network[1..], network.gateway(1.., 2));
    until_healthy(&gateway);
    let (parent, displaced) = (commitment(0), payment(5, 1_000));
    let rungs = [2_000, 16_000].map(|fee_sat| bump(&parent, 1, fee_sat).build());
    gateway.call("submitladder", json!([hexes([&parent]), hexes(&rungs), 50]));
    gateway.accept([&displaced]);
    network.until_all("both", |node| node.holds([&rungs[0], &displaced]));
    until("every copy", || nodes.iter().all(|it| knows(it, &parent) && knows(it, &displaced)));
    cut_off(&nodes[2]);
    let rival = payment(5, 9_000);
    network[0].accept([&bump(&parent, 2, 5_000).build()]);
    network[0].accept([&rival]);
    until("the climb", || nodes[..2].iter().all(|node| node.holds([&rungs[1], &rival])));

    // On a busy machine the gateway may doubt a node, and then says so.
    let sure = |tx| Some(gateway.status(tx)).filter(|it| it["may_be_stale"] == false);
    let is_waiting = |it: Value| it["state"] == "waiting" && it["refusal"].is_object();
    until("the gateway to hear of the cut", || sure(&displaced).is_some_and(is_waiting));
    for _ in 0..50 {
        assert!(sure(&displaced).is_none_or(is_waiting));
        assert!(sure(&parent).is_none_or(|it| it["txids"] == ids([&parent, &rungs[1]])));
    }
}

#[test]
fn a_listing_stays_with_one_node_although_another_would_answer_sooner() {
    let network = Network::start("--nodes 3 --builders 1");
    let (nodes, gateway) = (&network[1..], network.gateway(1.., 2));
    until_healthy(&gateway);
    // Only the first node sees the child that lifts one payment above the other.
    cut_off(&nodes[1]);
    let (lifted, other) = (payment(0, 500), payment(1, 2_000));
    let child = child_of(&lifted, 0, 50_000);
    network[0].accept([&lifted, &child]);
    until("the child", || nodes[0].holds([&child]));
    [&lifted, &other].into_iter().for_each(|tx| _ = gateway.accept([tx]));
    let page = |node: &Node, after: &Value| {
        node.try_call("listpackages", json!([{"limit": 1, "after": after}]))
    };
    let from_gateway = |after: &Value| {
        let mut answer = None;
        until("a page", || page(&gateway, after).map(|it| answer = Some(it)).is_ok());
        answer.unwrap()
    };
    let name = |page: &Value| page["packages"][0]["id"].clone();
    let tops = [0, 1].map(|at| name(&page(&nodes[at], &Value::Null).unwrap()));
    assert_ne!(tops[0], tops[1]);

    let first = from_gateway(&Value::Null);
    let at = tops.iter().position(|it| *it == name(&first)).unwrap();
    nodes[at].pause();
    let second = thread::scope(|scope| {
        let second = scope.spawn(|| from_gateway(&first["next"]));
        thread::sleep(Duration::from_millis(300));
        nodes[at].resume();
        second.join().unwrap()
    });
    assert!(name(&second) == tops[1 - at] && second["total"] == 1, "{second}");

    // It may come back with another disk.
    nodes[at].kill();
    nodes[at].start();
    until("a refusal", || {
        gateway.error("listpackages", json!([{"after": first["next"]}])).code == -8
    });
}
