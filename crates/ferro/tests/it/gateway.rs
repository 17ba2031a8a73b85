//! The settings and the health of `ferro gateway`, and `ferro packages`. `router` has the calls.

use std::fs;
use std::process::Command;

use ferro_chain::Tx;
use serde_json::{Value, json};

use crate::harness::*;
use crate::tools;

pub fn knows(node: &Node, tx: &Tx) -> bool {
    node.try_call("getpackagestatus", json!([id(tx)])).is_ok()
}

pub fn health(gateway: &Node) -> (u16, Value) {
    let response = gateway.http_as_stranger("GET /health", "", "");
    (response.status, response.json())
}

pub fn until_healthy(gateway: &Node) {
    until("the gateway to be healthy", || health(gateway).1["status"] == "ok");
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
    let output = check
        .args(["gateway", "--check", "--offline", "--config"])
        .arg(file.path())
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("http://host:port"));
}

#[test]
fn the_sample_settings_load_and_the_alerts_name_real_metrics() {
    let mut check = tools::command(FERRO);
    tools::output(check.args(["gateway", "--check", "--offline", "--config", "docs/gateway.toml"]));
    let page = Network::solo().gateway(0.., 1).http("GET /metrics", "", "").text();
    let alerts = include_str!("../../../../deploy/gateway-alerts.yml");
    for name in crate::operating::words(alerts, "ferro_") {
        assert!(page.contains(&format!("# TYPE {name} ")), "there is no {name}");
    }
    if tools::has("promtool", &["promtool", "--version"]) {
        let mut promtool = tools::command("promtool");
        tools::output(promtool.args(["test", "rules", "deploy/gateway-alerts.test.yml"]));
    }
}
