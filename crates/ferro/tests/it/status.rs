//! `ferro status`, and the other commands that take a gateway's file.

use std::fs;

use serde_json::{Value, json};

use crate::harness::*;
use crate::tools::ferro;

#[test]
fn a_node_shows_its_tip_records_deadline_and_disk() {
    let network = Network::start("--nodes 2 --builders 1");
    let (node, parent) = (&network[1], commitment(0));
    let status = |flags: &str| {
        ferro(network.dir(), &format!("status --config {} {flags}", node.entry.command[3]))
    };
    let block = network[0].mine_only([&payment(9, 500)]);
    until("the block", || node.tip() == block);
    let rungs = [2_000, 4_000].map(|fee_sat| bump(&parent, 1, fee_sat).build());
    node.call("submitladder", json!([hexes([&parent]), hexes(&rungs), 8]));
    node.call("armpackage", json!([hexes([&child_of(&payment(5, 500), 0, 500)])]));

    let screen = status("--wait 120").unwrap();
    for words in
        ["block 1, ", "1 of 1 heard", "1 armed, 1 pooled", "block 8, in 7 blocks", " free, for "]
    {
        assert!(screen.contains(words), "{screen}");
    }
    let json: Value = serde_json::from_str(&status("--wait 120 --json").unwrap()).unwrap();
    assert_eq!(json["node"]["tip"]["hash"], block);
    assert!(json["node"]["disk"]["growth_bytes_per_day"].as_u64() > Some(1_440 * 200));

    network.iter().for_each(Node::kill);
    assert!(status("").unwrap_err().contains("cannot be reached"));
    node.spawn();
    node.until_it_is_not_ready();
    let screen = status("--wait 0").unwrap_err();
    assert!(screen.contains("starting") && screen.contains("Catching up"), "{screen}");
}

#[test]
fn every_server_gives_the_commit_in_its_status_and_its_metrics() {
    let network = Network::solo();
    let (gateway, words) = (network.gateway(0.., 1), ferro(network.dir(), "--version").unwrap());
    let version = words.trim().strip_prefix("ferro ").unwrap();
    let commit = version.strip_prefix(concat!(env!("CARGO_PKG_VERSION"), "+")).unwrap();
    assert!(!commit.is_empty());
    for server in [&network[0], &gateway] {
        assert_eq!(server.metric(&format!("ferro_build_info{{version=\"{version}\"}}")), 1.0);
        let words = format!("status --wait 120 --config {}", server.entry.command[3]);
        let screen = ferro(network.dir(), &words).unwrap();
        assert!(screen.contains(&format!("Version      {version}\n")), "{screen}");
    }
    until("the member's own", || {
        gateway.call("getstatus", json!([]))["members"][0]["node"]["version"] == version
    });
}

#[test]
fn a_gateway_shows_its_members_and_checks_their_passwords() {
    let network = Network::start(
        "--nodes 4 --builders 1 --group 3 --set rpc.wallet_auth=w:1 --set rpc.read_only_auth=r:1",
    );
    let gateway = network.gateway(1.., 2);
    let file = &gateway.entry.command[3];
    let run = |words: &str| ferro(network.dir(), &format!("{words} --config {file}"));
    let status: Value = serde_json::from_str(&run("status --json --wait 120").unwrap()).unwrap();
    let members = status["members"].as_array().unwrap();
    let follower = members.iter().position(|member| member["state"] == "follower").unwrap();
    assert_eq!(members.iter().filter(|member| member["state"] == "leader").count(), 1);
    assert_eq!(run("rpc --wait getblockcount").unwrap(), "0\n");

    let (paused, other) = (&network[1 + follower], &network[1 + (follower + 1) % 3]);
    paused.pause();
    until("a commit", || {
        gateway.try_call("sendrawtransaction", json!([hex(&payment(0, 500))])).is_ok()
    });
    let is_shown = |line: &str| line.contains(&paused.entry.rpc) && line.contains("  down");
    until("the outage", || {
        run("status")
            .is_err_and(|screen| screen.lines().any(is_shown) && screen.contains("1 pooled"))
    });
    until("a member to see it", || {
        other.call("getstatus", json!([]))["members"].to_string().contains("down")
    });
    paused.kill();

    let settings = fs::read_to_string(file).unwrap();
    let check_with = |password| {
        fs::write(file, settings.replace(&other.entry.auth, password)).unwrap();
        run("gateway --check")
    };
    assert!(check_with("w:1").unwrap().contains(&format!("{}: ok for wallets", other.entry.rpc)));
    assert!(check_with("r:1").unwrap_err().contains("role cannot save packages"));
    assert!(check_with("w:2").unwrap_err().contains("Wrong or missing credentials"));
}
