//! The commands of `lab/load/README.md`, with loopback addresses for hosts.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::time::{SystemTime, UNIX_EPOCH};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{FERRO, until};
use crate::run_dir::RunDir;

/// A directory with a plan in it.
struct Deployment {
    dir: RunDir,
    hosts: Vec<String>,
}

/// A command that is stopped when this is dropped.
struct Running(Child);

impl Deployment {
    /// One host for each of `parts`, at addresses from `first` on.
    fn plan(first: usize, parts: &[&str], flags: &str) -> Self {
        // Addresses that no other test process uses.
        let [.., high, low] = std::process::id().to_be_bytes();
        let hosts = (first..).take(parts.len()).map(|host| format!("127.{high}.{low}.{host}"));
        let deployment = Self { dir: RunDir::new(), hosts: hosts.collect() };
        let lines =
            deployment.hosts.iter().zip(parts).map(|(host, part)| format!("{host} {part}\n"));
        fs::write(deployment.dir.path().join("hosts"), lines.collect::<String>()).unwrap();
        let flags = format!("--hosts hosts --block-interval 0 {flags}");
        assert!(deployment.ferro("plan", &flags).status().unwrap().success());
        deployment
    }

    fn ferro(&self, verb: &str, flags: &str) -> Command {
        let mut command = Command::new(FERRO);
        command.args(["net", verb, "--plan", "plan.toml"]).args(flags.split(' '));
        command.current_dir(self.dir.path()).stdout(Stdio::piped());
        command
    }

    fn on(&self, host: usize, verb: &str, flags: &str) -> Running {
        let flags = format!("--host {} --dir {host} {flags}", self.hosts[host]);
        Running(self.ferro(verb, &flags).spawn().unwrap())
    }

    fn start(&self, host: usize) -> Running {
        let running = self.on(host, "host", "--stagger-ms 10");
        until("the listing", || self.dir.path().join(format!("{host}/nodes.json")).exists());
        running
    }

    fn has_recorded(&self, host: usize, what: &str) -> bool {
        let record = fs::read_to_string(self.dir.path().join(format!("{host}.jsonl")));
        record.is_ok_and(|record| record.contains(what))
    }

    fn merge(&self, records: &str) -> (bool, Value) {
        let output = self.ferro("merge", &format!("--json {records}")).output().unwrap();
        (output.status.success(), serde_json::from_slice(&output.stdout).unwrap_or_default())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
            self.0.wait().unwrap();
        }
    }
}

fn unix_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs()
}

#[test]
fn hosts_run_their_shares_and_one_report_is_made_of_their_records() {
    let deployment = Deployment::plan(
        201,
        &["", "", "loses-power"],
        "--nodes 7 --builders 2 --no-courier-every 2",
    );
    let [_first, _second, third] = [0, 1, 2].map(|host| deployment.start(host));
    let run = format!("--start {} --seconds 10 --settle 24 --rate 100 --reorg-at 1", unix_s() + 8);
    let load = |host| deployment.on(host, "load", &format!("{run} --record {host}.jsonl"));
    let [first_load, second_load, third_load] = [0, 1, 2].map(load);

    // The third host goes down in the middle, and comes back with the same commands.
    until("the first call", || deployment.has_recorded(2, "call"));
    let vouchers = || fs::read_to_string(deployment.dir.path().join("2.vouchers")).unwrap();
    until("the first voucher", || vouchers().contains("Acknowledged"));
    drop((third_load, third));
    let _third = deployment.start(2);
    for mut load in [first_load, second_load, load(2)] {
        assert!(load.0.wait().unwrap().success());
    }

    let (_, report) = deployment.merge("0.jsonl 1.jsonl 2.jsonl");
    let count = |pointer| report.pointer(pointer).and_then(Value::as_u64).expect(pointer);
    assert_eq!((count("/hosts_missing"), count("/setup/nodes")), (0, 7), "{report}");
    assert!(count("/hosts_interrupted") >= 1 && count("/clocks/unanswered") == 0, "{report}");
    assert_eq!(report["violations"], serde_json::json!({}), "{report}");
    assert!(count("/gates/eligible") > 0 && report["times"][0]["p50_s"].is_number(), "{report}");
    let rows = report["times"].as_array().unwrap();
    assert!(
        rows.iter().any(|row| row["by_gossip"] == true && row["p50_s"].is_number()),
        "{report}"
    );
    assert!(count("/reorganized_txs") > 0 && count("/blocks/stale") == 6, "{report}");
    assert_eq!(count("/check/findings/tips/broken"), 0, "{report}");
    assert!(count("/check/findings/replies/judged") > 0, "{report}");
    assert!(count("/delivery/confirmed") > 0 && count("/delivery/missing") == 0, "{report}");
    assert!(count("/accounts/fates/confirmed") > 0 && report["accounts"]["first_lost"].is_null());
    assert_eq!(report["faults"]["absences"][0]["host"], 2, "{report}");
    assert!(report["by_host"]["hosts"][1]["idle_percent"][0].is_number(), "{report}");
    assert!(count("/recalled_txs") > 0, "{report}");
    let saving = &report["phases"][0];
    assert!(saving["limit_s"].as_f64() > Some(0.0) && saving["p90_s"].is_number(), "{report}");

    // A record that stops short would have its builder count as stopped.
    let record = fs::read_to_string(deployment.dir.path().join("1.jsonl")).unwrap();
    fs::write(deployment.dir.path().join("short.jsonl"), record.replace("\"ended\"", "")).unwrap();
    let (passed, report) = deployment.merge("0.jsonl short.jsonl 2.jsonl");
    assert!(!passed && report["hosts_unfinished"] == 1, "{report}");

    // A builder that is counted wrong is quoted.
    let dropped = record + "{\"dropped\": {\"builder\": 1, \"id\": 0}}\n";
    fs::write(deployment.dir.path().join("dropped.jsonl"), dropped).unwrap();
    let (_, report) = deployment.merge("0.jsonl dropped.jsonl 2.jsonl");
    let answers = report["answers"].to_string();
    assert!(answers.contains("bestblockhash") && !answers.contains("not found"), "{report}");

    // Leaving out a builder's record cannot make a run look better.
    let refusal = deployment.ferro("merge", "0.jsonl 2.jsonl").output().unwrap();
    assert!(!refusal.status.success() && refusal.stdout.is_empty());
    assert!(String::from_utf8(refusal.stderr).unwrap().contains(&deployment.hosts[1]));
    let (passed, report) = deployment.merge("--despite-missing 0.jsonl 2.jsonl");
    assert!(!passed && report["hosts_missing"] == 1 && report["p99_s"].is_null(), "{report}");
    let text =
        deployment.ferro("merge", "--despite-missing 0.jsonl 1.jsonl").output().unwrap().stdout;
    assert!(String::from_utf8(text).unwrap().contains("\nFAIL "));
    assert_eq!(deployment.merge("0.jsonl 0.jsonl"), (false, Value::Null));
}

#[test]
fn hosts_play_the_hostile_benchmark_between_them() {
    // The lone node listens at `::1`, whose ports every test process shares.
    let port = 10_000 + std::process::id() % 500 * 10;
    let flags = format!(
        "--nodes 11 --builders 4 --remote-rpc --first-port {port} --block-vbytes 600000 \
         --pool-vbytes 1500000 --builder-pool-vbytes 6000000"
    );
    let deployment = Deployment::plan(211, &["", "wallets=4", "attacks", "attacks"], &flags);
    let _nodes = [0, 1].map(|host| deployment.start(host));
    let run = format!(
        "--start {} --hostile --scale 2 --fill 10 --seconds 30 --settle 20 --rate 50 --reorg-at 29",
        unix_s() + 15
    );
    let load = |host| deployment.on(host, "load", &format!("{run} --record {host}.jsonl"));
    for mut load in [0, 1, 2, 3].map(load) {
        assert!(load.0.wait().unwrap().success());
    }

    let (_, report) = deployment.merge("0.jsonl 1.jsonl 2.jsonl 3.jsonl");
    let list = |name| report["hostile"][name].as_array().unwrap();
    assert!(list("attacks").iter().all(|attack| attack["has_run"] == true), "{report}");
    for class in ["storm", "flooded", "one-peer", "cycled", "gateway", "reorg", "split-flush"] {
        let has_arrived = |row: &Value| row["class"] == class && row["p50_s"].is_number();
        assert!(list("rows").iter().any(has_arrived), "{class}: {report}");
    }
    // Junk that the relays refuse flushes nothing. Theirs pays 60 sat/vB.
    assert!(report["hostile"]["splits"]["floors"][0].as_f64() > Some(50.0), "{report}");
    assert_eq!(report["hostile"]["reorganization"]["has_run"], true, "{report}");
    assert_eq!(report["check"]["findings"]["tips"]["broken"], 0, "{report}");

    // An attack of which no record tells has not run.
    let (passed, report) = deployment.merge("--despite-missing 0.jsonl 1.jsonl 2.jsonl");
    assert!(!passed && report["hostile"]["attacks"][0]["has_run"] == false, "{report}");
}
