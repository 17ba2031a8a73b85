//! `/health` and the alerts, with the trouble caused on real nodes.

use std::fs;
use std::net::TcpStream;

use serde_json::json;

use crate::harness::*;
use crate::tools;

fn warns(node: &Node, of: &str) -> bool {
    let response = node.http("GET /health", "", "");
    response.status == 503 && response.text().contains(of)
}

/// Whether `alert` would fire if the node's metrics stayed as they are for twenty minutes.
fn fires(alert: &str, node: &Node) -> bool {
    let is_up = TcpStream::connect(node.address()).is_ok();
    let page = if is_up { node.http("GET /metrics", "", "").text() } else { String::new() };
    let job = if node.entry.name == "gateway" { "ferro-gateway" } else { "ferro" };
    let up = format!(r#"up{{job="{job}"}} {}"#, u8::from(is_up));
    let samples = page.lines().filter(|line| line.starts_with("ferro_")).chain([up.as_str()]);
    let samples = samples.filter_map(|line| line.rsplit_once(' '));
    let finite = samples.filter(|(_, value)| value.parse::<f64>().is_ok_and(f64::is_finite));
    let series =
        finite.map(|(name, value)| json!({"series": name, "values": format!("{value}x20")}));
    let silence = json!({
        "rule_files": (["alerts.yml", "gateway-alerts.yml"].map(|file| tools::root().join("deploy").join(file))),
        "tests": [{
            "interval": "1m",
            "input_series": Vec::from_iter(series),
            "alert_rule_test": [{"alertname": alert, "eval_time": "20m"}],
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
    until("the warning", || warns(relay, "the tip is stale"));
    assert!(!has_promtool() || fires("FerroStaleTip", relay));
}

/// Each of `alerts` is silent until `cause` has been done, and then fires.
#[track_caller]
fn fire_after(alerts: &[&str], node: &Node, cause: impl FnOnce()) {
    alerts.iter().for_each(|alert| until(&format!("{alert} to be silent"), || !fires(alert, node)));
    cause();
    alerts.iter().for_each(|alert| until(&format!("{alert} to fire"), || fires(alert, node)));
}

#[test]
fn alerts_fire_for_a_node_that_is_dead_or_cannot_catch_up() {
    if has_promtool() {
        let network = Network::start("--nodes 2 --builders 1");
        let relay = &network[1];
        fire_after(&["FerroDown"], relay, || network.iter().for_each(Node::kill));
        relay.spawn();
        until("the start", || TcpStream::connect(relay.address()).is_ok());
        assert!(fires("FerroDown", relay));
    }
}

#[test]
fn alerts_fire_for_packages_that_are_in_danger() {
    if has_promtool() {
        let network = Network::start("--nodes 2 --builders 1");
        let (builder, relay) = (&network[0], &network[1]);
        let parent = commitment(0);
        let rungs = [2_000, 8_000].map(|fee_sat| bump(&parent, 1, fee_sat).build());
        relay.call("submitladder", json!([hexes([&parent]), hexes(&rungs), 4]));
        until("the ladder to reach the builder", || builder.holds([&parent]));
        fire_after(&["FerroDeadlineNear"], relay, || {
            (0..2).for_each(|_| _ = builder.mine_only([]));
        });
        fire_after(&["FerroPackagesWaiting"], relay, || {
            builder.accept([&bump(&parent, 2, 100_000).build()]);
        });
        relay.accept(&rescue(3, 4, 5_000));
        relay.call("abandonpackage", json!([id(&rungs[0])]));
        fire_after(&["FerroFewReceipts"], relay, || {
            builder.kill();
            relay.accept(&rescue(5, 6, 5_000));
        });
    }
}

#[test]
fn alerts_fire_for_a_disk_that_takes_nothing() {
    if has_promtool() {
        let network = Network::start("--nodes 2 --builders 1");
        let relay = &network[1];
        fire_after(&["FerroCannotSave", "FerroCannotWriteBlocks"], relay, || {
            relay.fill_disk();
            _ = relay.try_call("submitpackage", json!([hexes(&rescue(0, 1, 5_000))]));
            network[0].mine(1);
        });
        assert_eq!(relay.http("GET /health", "", "").status, 503);
    }
}

#[test]
fn an_alert_fires_for_a_damaged_block() {
    if has_promtool() {
        let network = Network::solo();
        let node = &network[0];
        let block = node.mine(2).remove(0);
        fire_after(&["FerroChainDamaged"], node, || {
            node.kill();
            fs::remove_file(node.entry.datadir.join(format!("chain/{block}.block"))).unwrap();
            node.start();
            _ = node.try_call("getblock", json!([block]));
        });
        assert!(warns(node, "damaged"));
    }
}

#[test]
fn a_gateway_is_not_healthy_while_its_nodes_cannot_save() {
    let network = Network::solo();
    let gateway = network.gateway(0.., 1);
    let health = || gateway.http("GET /health", "", "").text();
    until("the gateway to be healthy", || health().contains(r#""ok""#));
    network[0].fill_disk();
    until("the warning", || {
        _ = gateway.try_call("submitpackage", json!([hexes(&rescue(0, 1, 5_000))]));
        health().contains("packages cannot be saved")
    });
    assert!(!health().contains(r#""ok""#));
}

#[test]
fn a_gateways_alerts_fire_as_its_nodes_go_wrong() {
    if has_promtool() {
        let network = Network::start("--nodes 4 --builders 1 --group 3");
        let gateway = network.gateway(1.., 2);
        crate::gateway::until_healthy(&gateway);
        fire_after(&["FerroCopiesMissing"], &gateway, || network[1].kill());
        fire_after(&["FerroTooFewNodes", "FerroNoLeader"], &gateway, || {
            network[2..].iter().for_each(Node::kill)
        });
        fire_after(&["FerroGatewayDown"], &gateway, || gateway.kill());
    }
}
