//! Every kind of `ferro attack`, against a few real nodes that have only gossip to rely on.

use std::collections::BTreeSet;
use std::process::{Child, Command, Stdio};

use clap::ValueEnum;
use ferro_attack::Kind;
use ferro_attack::reorg::{self, Undone};
use ferro_launcher::Directory;
use ferro_load::hostile::ATTACKS;
use serde_json::{Value, json};

use crate::harness::{FERRO, Network, Node, RUNTIME, rescue};
use crate::run_dir::RunDir;

/// Far more than an idle node needs, and less than any attack sends if nothing holds it back.
const MAX_MEMORY_BYTES: f64 = 300e6;

/// The count that shows that an attack did what it says, or that the nodes answered it.
fn evidence(kind: Kind) -> &'static str {
    match kind {
        Kind::Bumps | Kind::BumpsSplit => "/nodes/replacements",
        Kind::BumpsUnderpaying | Kind::Conflicts | Kind::Clusters => "/nodes/refusals",
        Kind::Orphans => "/asked_for_relatives",
        Kind::Signatures | Kind::Garbage | Kind::Blocks => "/nodes/bans",
        Kind::Collisions => "/packages_pushed",
        Kind::Chatter | Kind::Addresses => "/bytes_sent",
        Kind::SlowReader => "/nodes/pauses",
        Kind::Slots => "/told_no_room",
        Kind::FeedSlots => "/told_no_room",
        upstream if upstream.is_upstream() => "/links_opened",
        Kind::Spy | Kind::CarrierDrops | Kind::CarrierLies => "/links_opened",
        Kind::Withhold
        | Kind::WithholdStall
        | Kind::WithholdGone
        | Kind::WithholdRoute
        | Kind::Parentless => "/packages_offered",
        crowd => unreachable!("{crowd:?} is tried by the hostile benchmark"),
    }
}

#[test]
fn rescues_get_through_every_attack_and_honest_links_stay() {
    let limits = "--set peers.max_inbound=12 --set peers.max_couriers=12";
    let network = Network::start(&format!("--nodes 4 --builders 1 --courier off {limits}"));
    let honest: Vec<Value> = network.iter().map(node_id).collect();
    let links = || Vec::from_iter(network.iter().map(|node| links_with(node, &honest)));
    let links_before = links();
    let mut coins = 0..;
    for &kind in Kind::value_variants().iter().filter(|kind| !kind.is_crowd()) {
        let mut attack = start(&network, kind, 2);
        while attack.try_wait().unwrap().is_none() {
            let package = rescue(coins.next().unwrap(), coins.next().unwrap(), 50_000);
            network[3].accept(&package);
            network.until_all(&format!("a rescue under {kind:?}"), |node| node.holds(&package));
        }
        let report = finish(attack);
        assert!(report.pointer(evidence(kind)).and_then(Value::as_u64) > Some(0), "{report}");
        let count = |name: &str| report["nodes"][name].as_u64().unwrap();
        assert!(count("replacement_fee_gain_sat") >= count("replacement_bytes"), "{report}");
        if kind == Kind::Chatter {
            assert!(Some(4 * count("bytes_read")) < report["bytes_sent"].as_u64(), "{report}");
        }
        assert_eq!(links(), links_before, "{report}");
        network.mine(1);
    }
    for node in network.iter() {
        let metrics = RUNTIME.block_on(node.client.metrics()).unwrap();
        assert!(metrics.sum("process_resident_memory_peak_bytes") < MAX_MEMORY_BYTES);
    }
}

/// This tests the instrument. How the nodes fare depends on the machine, and is for a full run to say.
#[test]
fn the_hostile_benchmark_runs_every_attack_and_times_every_class() {
    let size = "--nodes 10 --builders 4 --rate 50 --seconds 10 --scale 2";
    let arguments = format!("bench --hostile --json {size}");
    let scratch = RunDir::new();
    let output = Command::new(FERRO)
        .args(arguments.split(' '))
        .env("TMPDIR", scratch.path())
        .output()
        .unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).expect("a report, pass or fail");
    let attacks = report["attacks"].as_array().unwrap();
    assert_eq!(attacks.len(), ATTACKS.len());
    attacks.iter().for_each(|attack| assert_eq!(attack["has_run"], true, "{attack}"));
    assert_eq!(report["reorganization"]["has_run"], true);
    assert_eq!(report["gates"]["dead_nodes"], 0);
    let rows = report["rows"].as_array().unwrap();
    let classes: BTreeSet<_> = rows.iter().map(|row| row["class"].as_str().unwrap()).collect();
    assert_eq!(classes.len(), 11, "{classes:?}");
    assert!(rows.iter().any(|row| row["p50_s"].is_number()), "nothing arrived: {rows:?}");
}

#[test]
fn a_crowd_reports_in_one_line_and_fails_if_it_is_not_let_in() {
    let network = Network::start("--nodes 3 --builders 1 --pool-vbytes 500000");
    let report = finish(start(&network, Kind::SplitPin, 6));
    assert!(report["junk_bytes"].as_u64() > Some(0), "{report}");
    network.iter().for_each(|node| _ = node.call("setnetworkactive", json!([false])));
    assert!(!start(&network, Kind::DoorSignatures, 1).wait().unwrap().success());
}

#[test]
fn attacks_at_the_same_time_spend_different_coins_from_the_upper_half() {
    let network = Network::solo();
    let attacks = [start(&network, Kind::Bumps, 2), start(&network, Kind::Bumps, 2)];
    let loops: u64 = attacks.map(|attack| finish(attack)["loops"].as_u64().unwrap()).iter().sum();
    let pool = network[0].pool();
    assert_eq!(pool.len() as u64, loops);
    for txid in pool {
        let tx = network[0].call("getrawtransaction", json!([txid, true]));
        assert!(tx["vin"][0]["vout"].as_u64() >= Some(1 << 31), "{tx}");
    }
}

#[test]
fn an_attack_that_reaches_nobody_fails() {
    let network = Network::start("--nodes 2 --builders 1");
    network.iter().for_each(|node| _ = node.call("setnetworkactive", json!([false])));
    assert!(!start(&network, Kind::Orphans, 1).wait().unwrap().success());
}

#[test]
fn a_reorganization_under_a_bump_loop_leaves_valid_templates_and_no_conflict() {
    let network = Network::start("--nodes 4 --builders 3");
    let bumps = start(&network, Kind::Bumps, 5);
    let directory = Directory::new(network.dir()).unwrap();
    let report = RUNTIME.block_on(reorg::run(&directory, Undone::Rushed)).unwrap();
    assert!(
        report.passed() && report.undone_txs >= 200 && report.templates_valid > 0,
        "{report:?}"
    );
    finish(bumps);
}

fn start(network: &Network, kind: Kind, seconds: u32) -> Child {
    let name = kind.to_possible_value().unwrap();
    let mut command = Command::new(FERRO);
    command.args(["attack", name.get_name(), "--seconds", &seconds.to_string(), "--dir"]);
    command.arg(network.dir()).stdout(Stdio::piped()).spawn().unwrap()
}

#[track_caller]
fn finish(attack: Child) -> Value {
    let output = attack.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

fn node_id(node: &Node) -> Value {
    node.call("getnetworkinfo", json!([]))["node_id"].take()
}

/// The ids of a node's links with these others. A link that was closed and restored has a new id.
fn links_with(node: &Node, others: &[Value]) -> BTreeSet<u64> {
    let peers = node.call("getpeerinfo", json!([]));
    let linked = peers.as_array().unwrap().iter().filter(|peer| others.contains(&peer["node_id"]));
    linked.map(|peer| peer["id"].as_u64().unwrap()).collect()
}
