//! The commands that put a network to the test: `load`, `bench`, `demo` and `scenarios`.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use ferro_launcher::NodeEntry;
use ferro_measure::{Event, Ledger};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::Value;

use crate::harness::{FERRO, Network, until};
use crate::run_dir::RunDir;

/// Starts `ferro` with its temporary files under `scratch`.
fn start(scratch: &Path, words: &str) -> Child {
    let mut command = Command::new(FERRO);
    command.args(words.split_whitespace()).env("TMPDIR", scratch).stdout(Stdio::piped());
    command.spawn().unwrap()
}

/// The output of a command that must succeed.
fn finish(child: Child) -> String {
    let output = child.wait_with_output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{text}");
    text
}

/// Runs a command that starts its own nodes, and checks that it leaves no files.
fn run_tidily(words: &str) -> String {
    let scratch = RunDir::new();
    let output = finish(start(scratch.path(), words));
    assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 0);
    output
}

#[test]
fn a_failed_benchmark_keeps_its_logs_and_no_data() {
    let scratch = RunDir::new();
    let mut bench = start(scratch.path(), "bench --nodes 2 --builders 1 --program /bin/false");
    assert!(!bench.wait().unwrap().success());
    let entries = |path: &Path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let network = entries(scratch.path()).next().expect("the network's directory is kept");
    let nodes = Vec::from_iter(entries(&network).filter(|path| path.is_dir()));
    assert!(nodes.iter().any(|node| node.join("node.log").exists()));
    assert!(nodes.iter().all(|node| !node.join("node.key").exists()));
}

#[test]
fn every_attack_fails_against_its_defence_and_succeeds_without() {
    run_tidily("scenarios --jobs 2");
}

#[test]
fn real_signatures_pass_from_feeders_to_sinks_beside_a_flood_of_calls() {
    run_tidily("throughput --rate 1000 --seconds 2 --ecdsa --nodes 2 --callers 1");
}

#[test]
fn the_electrum_benchmark_gets_right_answers() {
    run_tidily("bench-electrum --blocks 2 --block-interval 6 --rate 200 --wallets 50");
}

#[test]
fn every_class_of_a_herd_and_of_outages_arrives() {
    let small = "--nodes 8 --builders 4 --block-interval 3 --rate 20 --json";
    for load in ["--herd 60 --blocks 2", "--outages"] {
        let scratch = RunDir::new();
        let output = start(scratch.path(), &format!("bench {load} {small}")).wait_with_output();
        let report: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        assert!((0..3).all(|class| report["rows"][class]["p50_s"].is_number()), "{report}");
        assert!(report["node_stages"]["saving"]["count"].as_f64() >= Some(100.), "{report}");
    }
}

#[test]
fn the_benchmark_passes_with_full_pools() {
    let small = "--nodes 4 --builders 2 --blocks 2 --block-interval 5 --rate 500 --rescues 5";
    let report: Value = run_tidily(&format!("bench --scarce --json {small}")).parse().unwrap();
    assert_eq!(report["pools_filled"], true);
    assert_ne!(report["gates"]["deadlines"], 0);
}

#[test]
fn load_outlives_nodes_and_its_history_gives_the_same_report() {
    let network = Network::start("--nodes 6 --builders 2");
    let words = format!("load --dir {} --rate 100 --seconds 8 --json", network.dir().display());
    let load = start(network.dir(), &words);
    until("the traffic to begin", || network[0].pool().len() > 50);
    network[1].kill();
    network[5].kill();
    let report: Value = finish(load).parse().unwrap();
    assert_eq!(report["nodes_stopped"], 2);

    let history = fs::read_to_string(network.dir().join("history.jsonl")).unwrap();
    let mut lines = history.lines();
    let mut ledger = Ledger::new(serde_json::from_str(lines.next().unwrap()).unwrap());
    lines.for_each(|line| ledger.record(serde_json::from_str::<Event>(line).unwrap()));
    let replayed = serde_json::to_string(&ledger.report(std::iter::empty().collect())).unwrap();
    let replayed: Value = replayed.parse().unwrap();
    for figures in ["times", "gates", "traffic", "delivery"] {
        assert_eq!(replayed[figures], report[figures]);
    }
}

#[test]
fn the_demo_tells_its_story_and_leaves_nothing_behind_when_interrupted() {
    let scratch = tempfile::tempdir().unwrap();
    let mut demo = start(scratch.path(), "demo --stay");
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.starts_with("Try: ")), "the story ended early");
    let dir = fs::read_dir(scratch.path()).unwrap().next().unwrap().unwrap().path();
    let nodes = NodeEntry::load_all(&dir).unwrap();

    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    demo.wait().unwrap();
    assert!(!dir.exists());
    for node in nodes {
        assert!(test_kill_process(Pid::from_raw(node.pid as i32).unwrap()).is_err());
    }
}
