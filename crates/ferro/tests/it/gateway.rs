//! `ferro gateway` and `ferro packages`, in front of real nodes that are killed, paused and emptied.

use std::fs;
use std::process::Command;

use ferro_chain::Tx;
use serde_json::{Value, json};

use crate::harness::*;
use crate::tools;
use crate::watching::Events;

/// One builder, and three relays for the gateway.
fn network() -> Network {
    Network::start("--nodes 4 --builders 1")
}

pub fn knows(node: &Node, tx: &Tx) -> bool {
    node.try_call("getpackagestatus", json!([id(tx)])).is_ok()
}

pub fn health(gateway: &Node) -> (u16, Value) {
    let response = gateway.http_as_stranger("GET /health", "", "");
    (response.status, response.json())
}

/// Some tests cut all the nodes off, which gives one warning.
pub fn until_healthy(gateway: &Node) {
    let cut_off = json!(["no node has a peer, so answers may be stale"]);
    until("every node to be refilled", || {
        let health = health(gateway).1;
        health["status"] == "ok" || health["warnings"] == cut_off
    });
}

pub fn until_down(gateway: &Node, index: usize) {
    until("the node to be missed", || health(gateway).1["nodes"][index]["up"] == false);
}

#[test]
fn a_destroyed_node_is_refilled_and_an_old_disk_brings_nothing_back() {
    let network = network();
    let (nodes, gateway) = (&network[1..], network.gateway(1.., 2));
    let [kept, abandoned, superseded] = [0, 2, 4].map(|coin| rescue(coin, coin + 1, 5_000));
    [&kept, &abandoned, &superseded].iter().for_each(|package| drop(gateway.accept(*package)));
    let has_all =
        |node: &Node| [&kept, &abandoned, &superseded].iter().all(|it| knows(node, &it[1]));
    until("every copy", || nodes.iter().all(has_all));

    nodes[0].kill();
    let doubt = gateway.error("abandonpackage", json!([id(&abandoned[1])]));
    assert_eq!((doubt.code, &doubt.data.unwrap()["copies"]), (-20, &json!(2)));
    let bumped = rescue(4, 5, 9_000);
    gateway.accept(&bumped);
    nodes[0].start();
    until_healthy(&gateway);
    nodes[1].kill();
    nodes[1].wipe();
    nodes[1].start();
    until("the refill", || knows(&nodes[1], &kept[1]) && knows(&nodes[1], &bumped[1]));
    until_healthy(&gateway);
    for node in nodes.iter().chain([&gateway]) {
        let known = [&kept, &bumped, &abandoned, &superseded].map(|it| knows(node, &it[1]));
        assert_eq!(known, [true, true, false, false], "{}", node.entry.name);
    }
    assert_eq!(gateway.error("getpackagestatus", json!([id(&abandoned[1])])).code, -5);
}

#[test]
fn a_paused_node_stops_no_call_and_too_few_nodes_are_reported_truthfully() {
    let network = network();
    let (nodes, gateway) = (&network[1..], network.gateway(1.., 2));
    let mut events = Events::open(&gateway, "", None);
    nodes[0].pause();
    gateway.accept(&rescue(0, 1, 5_000));
    assert_eq!(gateway.call("getblockcount", json!([])), 0);
    until_down(&gateway, 0);
    let refusal = gateway.refuse("insufficient fee", &rescue(0, 2, 5_001));
    assert!(refusal["shortfall_sat"].is_u64());
    until("the builder", || network[0].holds(&rescue(0, 1, 5_000)));
    network[0].mine(1);
    assert_eq!(events.next("confirmed")["txids"], ids(&rescue(0, 1, 5_000)));

    nodes[1].kill();
    let alone = rescue(3, 4, 5_000);
    let doubt = gateway.error("submitpackage", json!([hexes(&alone)]));
    let data = doubt.data.unwrap();
    assert_eq!((doubt.code, &data["copies"]), (-20, &json!(1)));
    assert_eq!(data["nodes"][2]["result"]["package_msg"], "success");
    until("the rescue to be sent all the same", || network[0].holds(&alone));
    until("the alarm", || health(&gateway).0 == 503);
    events.next("missed");
    assert_eq!(gateway.error("getpackagestatus", json!([id(&payment(9, 500))])).code, -28);
    nodes[0].resume();
    until("the second copy", || knows(&nodes[0], &alone[1]));
}

#[test]
fn a_node_that_was_refilled_from_too_few_does_not_say_that_a_package_is_unknown() {
    let network = network();
    let (nodes, package) = (&network[1..], rescue(0, 1, 5_000));
    // The only copy that is left is on a node that is down.
    nodes[0].accept(&package);
    nodes[0].kill();
    let gateway = network.gateway(1.., 2);
    until("the refills", || (1..3).all(|at| health(&gateway).1["nodes"][at]["refilled"] == true));
    assert_eq!(gateway.error("getpackagestatus", json!([id(&package[1])])).code, -28);
    nodes[0].start();
    until("a sure status", || {
        let status = gateway.try_call("getpackagestatus", json!([id(&package[1])]));
        status.is_ok_and(|status| status["may_be_stale"] == false)
    });
}

#[test]
fn a_superseded_ladder_stays_ended_when_its_successor_is_superseded_too() {
    let network = network();
    let (nodes, gateway, parent) = (&network[1..], network.gateway(1.., 2), commitment(0));
    let [first, second, third] = [[2_000, 9_000], [4_000, 7_000], [8_000, 9_000]]
        .map(|fees_sat| fees_sat.map(|fee_sat| bump(&parent, 1, fee_sat).build()));
    let submit = |rungs: &[Tx; 2]| {
        let reply = gateway.call("submitladder", json!([hexes([&parent]), hexes(rungs), 50]));
        assert_eq!(reply["package_msg"], "success");
    };
    submit(&first);
    until("every copy", || nodes.iter().all(|node| knows(node, &first[0])));
    nodes[0].kill();
    // The third shares its top rung with the first, so only the second ends that.
    [&second, &third].into_iter().for_each(submit);
    nodes[0].start();
    until("the refill", || knows(&nodes[0], &third[0]));
    until_healthy(&gateway);
    assert!(nodes.iter().all(|node| !knows(node, &first[0]) && !knows(node, &second[0])));
}

#[test]
fn a_node_whose_pool_refuses_still_gets_its_copy() {
    let network = Network::start("--nodes 3 --builders 1");
    let (nodes, gateway) = (&network[1..], network.gateway(1.., 2));
    nodes[1].call("setnetworkactive", json!([false]));
    let [parent, child] = &rescue(3, 4, 5_000);
    // Only the first node hears of the parent, so the other lacks the child's input.
    let funding = payment(5, 500);
    network[0].accept([&funding]);
    until("the parent", || nodes[0].holds([&funding]));
    let orphan = child_of(&funding, 0, 500);
    assert_eq!(gateway.call("sendrawtransaction", json!([hex(&orphan)])), id(&orphan));
    assert!(nodes.iter().all(|node| knows(node, &orphan)));

    let batch = json!([
        {"id": 1, "method": "submitpackage", "params": [hexes([parent, child])]},
        {"id": 2, "method": "sendrawtransaction", "params": ["00"]},
        {"id": 3, "method": "getpackagestatus", "params": {"txid": id(child)}},
        {"id": 4, "method": "invalidateblock", "params": []},
    ]);
    let replies = gateway.post(&batch.to_string()).json();
    assert_eq!(replies[0]["result"]["package_msg"], "success");
    assert_eq!([&replies[1]["error"]["code"], &replies[3]["error"]["code"]], [-22, -1]);
    assert_eq!(replies[2]["result"]["state"], "pooled");
}

#[test]
fn reads_do_not_go_back_to_less_work() {
    let network = Network::start("--nodes 3 --builders 1");
    let (nodes, gateway) = (&network[1..], network.gateway(1.., 1));
    until_healthy(&gateway);
    nodes[0].call("setnetworkactive", json!([false]));
    network[0].mine(2);
    until("the better tip", || gateway.call("getblockcount", json!([])) == 2);
    nodes[1].kill();
    assert_eq!(gateway.error("getblockcount", json!([])).code, -28);
    nodes[0].call("setnetworkactive", json!([true]));
    until("the other node to catch up", || {
        gateway.try_call("getblockcount", json!([])) == Ok(json!(2))
    });
}

#[test]
fn a_call_is_stamped_again_above_a_clock_that_ran_ahead() {
    let network = Network::start("--nodes 3 --builders 1");
    let (nodes, gateway) = (&network[1..], network.gateway(1.., 2));
    let package = &rescue(0, 1, 5_000);
    let stamp = (ferro_rpc::unix_us() + 3_600_000_000).into();
    let abandon =
        nodes[0].client.stamped_batch(Some(&stamp), [("abandonpackage", [id(&package[1])])]);
    RUNTIME.block_on(abandon).unwrap().replies.remove(0).parse::<()>().unwrap();
    gateway.accept(package);
    assert!(nodes.iter().all(|node| knows(node, &package[1])));
}

#[test]
fn a_backup_restores_ladders_and_a_short_one_says_so() {
    let network = Network::start("--nodes 2 --builders 1");
    let (node, file) = (&network[1], network.dir().join("backup"));
    let parent = commitment(0);
    let rungs = [2_000, 8_000].map(|fee_sat| bump(&parent, 1, fee_sat).build());
    node.call("submitladder", json!([hexes([&parent]), hexes(&rungs), 50]));
    node.accept([&payment(2, 500)]);
    let packages = |verb: &str| {
        let mut command = Command::new(FERRO);
        command.args(["packages", verb, "--node", "1", "--dir"]).arg(network.dir()).arg(&file);
        command
    };
    assert!(tools::output(&mut packages("backup")).contains("Wrote 2 records"));
    node.kill();
    node.wipe();
    node.start();
    assert!(tools::output(&mut packages("restore")).contains("Restored 2 records, 2 saved"));
    assert!(knows(node, &rungs[1]));

    let text = fs::read_to_string(&file).unwrap();
    fs::write(&file, text.lines().next().unwrap()).unwrap();
    assert!(!packages("restore").output().unwrap().status.success());
}

#[test]
fn a_check_refuses_an_address_that_the_start_would() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let sample = include_str!("../../../../docs/gateway.toml");
    fs::write(&file, sample.replace("192.0.2.1:", "192.0.2.1 :")).unwrap();
    let mut check = tools::command(FERRO);
    let output = check.args(["gateway", "--check", "--config"]).arg(file.path()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("http://host:port"));
}

#[test]
fn the_sample_settings_load_and_the_alerts_name_real_metrics() {
    let mut check = tools::command(FERRO);
    tools::output(check.args(["gateway", "--check", "--config", "docs/gateway.toml"]));
    let network = Network::start("--nodes 4 --builders 1 --group 3");
    let gateways = [network.gateway_to(&[network[0].entry.clone()], 1), network.gateway(1.., 2)];
    let page = String::from_iter(gateways.map(|it| it.http("GET /metrics", "", "").text()));
    let alerts = include_str!("../../../../deploy/gateway-alerts.yml");
    for name in crate::operating::words(alerts, "ferro_") {
        assert!(page.contains(&format!("# TYPE {name} ")), "there is no {name}");
    }
    if tools::has("promtool", &["promtool", "--version"]) {
        let mut promtool = tools::command("promtool");
        tools::output(promtool.args(["test", "rules", "deploy/gateway-alerts.test.yml"]));
    }
}
