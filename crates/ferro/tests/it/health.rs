//! `/health` and the alerts, with the trouble caused on real nodes.

use std::fs;

use serde_json::json;

use crate::harness::*;
use crate::tools;

fn warns(node: &Node, of: &str) -> bool {
    let response = node.http("GET /health", "", "");
    response.status == 503 && response.text().contains(of)
}

/// Whether `alert` would fire if the node's metrics stayed as they are for ten minutes.
fn fires(alert: &str, node: &Node) -> bool {
    let page = node.http("GET /metrics", "", "").text();
    let samples = page.lines().filter(|line| line.starts_with("ferro_"));
    let samples = samples.filter_map(|line| line.rsplit_once(' '));
    let finite = samples.filter(|(_, value)| value.parse::<f64>().is_ok_and(f64::is_finite));
    let series =
        finite.map(|(name, value)| json!({"series": name, "values": format!("{value}x10")}));
    let silence = json!({
        "rule_files": [tools::root().join("deploy/alerts.yml")],
        "tests": [{
            "interval": "1m",
            "input_series": Vec::from_iter(series),
            "alert_rule_test": [{"alertname": alert, "eval_time": "10m"}],
        }],
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, silence.to_string()).unwrap();
    let output =
        tools::command("promtool").args(["test", "rules"]).arg(file.path()).output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() || said.contains(alert), "{said}");
    !output.status.success()
}

fn has_promtool() -> bool {
    tools::has("promtool", &["promtool", "--version"])
}

#[test]
fn a_full_quota_is_not_healthy_until_a_block_frees_it() {
    let network = Network::start("--nodes 1 --builders 1 --set saved.quota_bytes=20000");
    let node = &network[0];
    assert!(!warns(node, "quota"));
    let is_refused =
        |at: u32| node.submit(&rescue(2 * at, 2 * at + 1, 5_000))["package_msg"] != "success";
    assert!((0..200).any(is_refused));
    assert!(warns(node, "quota") && (!has_promtool() || fires("FerroCannotSave", node)));
    node.mine(1);
    until("room", || !warns(node, "quota"));
}

#[test]
fn an_alert_fires_when_no_builder_at_all_can_be_reached() {
    if has_promtool() {
        let network = Network::start("--nodes 2 --builders 1");
        let (relay, links) = (&network[1], r#"ferro_links{kind="courier_out"}"#);
        until("the courier", || relay.metric(links) == 1.);
        assert!(!fires("FerroBuildersUnreachable", relay));
        network[0].kill();
        until("the loss", || relay.metric(links) == 0.);
        assert!(fires("FerroBuildersUnreachable", relay));
    }
}

#[test]
fn a_couriers_link_is_no_peer_since_it_brings_no_blocks() {
    let network = Network::start("--nodes 2 --builders 1");
    let relay = &network[1];
    relay.kill();
    relay.spawn_with("--set peers.outbound=0 --set peers.max_inbound=0");
    until("the courier", || {
        relay.answers() && relay.metric(r#"ferro_links{kind="courier_out"}"#) == 1.
    });
    assert!(warns(relay, "no peers"));
}

#[test]
fn a_tip_from_the_future_grows_stale_like_any_other() {
    let network = Network::start("--nodes 2 --builders 1 --block-interval 1");
    let (builder, relay) = (&network[0], &network[1]);
    // Each block's time must pass the median of the last eleven, so these run minutes ahead.
    let last = builder.mine(1_500).pop();
    until("the blocks", || relay.try_call("getblock", json!([last])).is_ok());
    builder.kill();
    until("the warning", || warns(relay, "stale"));
    assert!(!has_promtool() || fires("FerroStaleTip", relay));
}
