//! Nodes without a `[group]`: one is served, and several are told what to add.

use serde_json::json;

use super::*;
use crate::gateway::{knows, until_healthy};
use crate::watching::Events;

#[test]
fn a_lone_node_is_served_through_a_pause_and_the_loss_of_its_disk() {
    let network = Network::start("--nodes 2 --builders 1");
    let (node, gateway) = (&network[1], network.gateway(1.., 1));
    let [first, short, bump] = [2_000, 2_010, 9_000].map(|fee| payment(0, fee));
    until_healthy(&gateway);
    let mut events = Events::open(&gateway, "", None);
    let verdicts = verdicts_of_batch(&gateway, &[&first, &short, &bump]);
    assert_eq!(verdicts, ["success", "insufficient fee", "success"]);
    assert_eq!(events.next("saved")["txids"], ids([&first]));
    assert_eq!(gateway.status(&bump)["copies"], 1);
    assert_eq!(gateway.error("getpackagestatus", json!([id(&first)])).code, -5);
    assert_eq!(gateway.call("getrawmempool", json!([])), ids([&bump]));
    assert_eq!(gateway.error("invalidateblock", json!([])).code, -1);

    node.pause();
    assert!(!is_clear(&gateway.error("submitpackage", json!([hexes([&payment(1, 2_000)])]))));
    until("the alarm", || health(&gateway).0 == 503);
    assert_eq!(gateway.error("abandonpackage", json!([id(&bump)])).code, -28);

    // Its index begins anew.
    node.kill();
    node.wipe();
    node.start();
    until_healthy(&gateway);
    let [first, bump] = [2_000, 9_000].map(|fee| payment(2, fee));
    [&first, &bump].into_iter().for_each(|tx| _ = gateway.accept([tx]));
    assert_eq!([&first, &bump].map(|tx| knows(&gateway, tx)), [false, true]);
}

#[test]
fn several_nodes_get_no_call_until_they_have_the_list_that_their_gateway_prints() {
    let network = Network::start("--nodes 4 --builders 1");
    let nodes = &network[1..];
    let entries = Vec::from_iter(nodes.iter().map(|node| node.entry.clone()));
    let gateway = network.stopped_gateway(&entries, 2, 1_000);
    gateway.spawn();
    gateway.until_it_is_not_ready();
    let [old, new] = [0, 1].map(|coin| payment(coin, 2_000));
    nodes[1].accept([&old]);
    let mut advice = String::new();
    until("the whole list", || {
        let error = gateway.error("getblockcount", json!([]));
        advice = error.message;
        error.code == -28 && advice.contains("[group]") && !advice.contains("ID@")
    });
    let error = gateway.error("submitpackage", json!([hexes([&new])]));
    assert_eq!((error.code, &error.message), (-28, &advice));
    let (status, report) = health(&gateway);
    assert!(status == 503 && report["warnings"].as_array().unwrap().contains(&json!(advice)));

    let list = advice.lines().last().unwrap().replace(' ', "");
    for node in nodes {
        node.kill();
        node.spawn_with(&format!("--set group.{list}"));
    }
    let group = Group { gateway, network };
    assert!(group.has(&old) && !group.has(&new));
}
