//! A short fault run. Every safety check is strict; only those about time are left out.

use std::io::{self, Write};
use std::path::Path;
use std::process::{Command, Output, Stdio};

use serde_json::{Value, json};

use crate::harness::FERRO;
use crate::run_dir::RunDir;

pub const EXPECTED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/expected-failures");

fn run(command: &str, dir: &Path, flags: &str) -> Output {
    let mut ferro = Command::new(FERRO);
    ferro.args([command, "--expect", EXPECTED, "--json", "--dir"]).arg(dir);
    ferro.args(flags.split_whitespace()).output().unwrap()
}

fn survive(flags: &str) -> RunDir {
    let dir = RunDir::new();
    let small = "--nodes 4 --rate 100 --seconds 30 --gap-ms 200 --at-once 3 --untimed";
    let flags = format!("{small} {flags}");
    let output = run("faults", dir.path(), &flags);
    let printed = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "ferro faults --dir DIR {flags}\n{}", printed.concat());
    // Written past the test harness, which would hide it.
    for line in printed[1].lines().filter(|line| line.contains("expected")) {
        _ = writeln!(io::stderr(), "ferro faults {flags}: {line}");
    }

    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let checks =
        "pools templates records fates events health survival gates supersessions pairings";
    for check in checks.split(' ') {
        assert!(report["findings"][check]["judged"].as_u64() > Some(0), "{check} saw nothing");
    }
    assert!(run("check", dir.path(), "--untimed").status.success());
    dir
}

#[test]
fn promises_hold_under_faults_with_ample_blocks() {
    let dir = survive("--seed 1");

    // The judge reads what the load really writes: without its arrivals, the record must fail.
    let path = dir.path().join("history.jsonl");
    let history = std::fs::read_to_string(&path).unwrap();
    let kept = history.split_inclusive('\n').filter(|line| !line.starts_with(r#"{"arrived""#));
    std::fs::write(&path, kept.collect::<String>()).unwrap();
    let output = run("check", dir.path(), "");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(!output.status.success() && report["timing"]["deadlines"].as_u64() > Some(0));
    let never = report["findings"]["delivery"]["failures"]["delivery/never"].as_u64().unwrap();
    assert!(2 * never > report["timing"]["eligible"].as_u64().unwrap(), "{}", report["timing"]);
}

#[test]
fn promises_hold_under_faults_with_full_pools() {
    survive("--seed 2 --block-vbytes 100000 --pool-vbytes 200000 --builder-pool-vbytes 400000");
}

#[test]
fn the_judge_fails_an_empty_history_and_outlives_its_reader() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("history.jsonl");
    let check = |lines: &[&Value], stdout: Stdio| {
        std::fs::write(&path, lines.iter().map(|line| format!("{line}\n")).collect::<String>())
            .unwrap();
        Command::new(FERRO).arg("check").arg(&path).stdout(stdout).output().unwrap()
    };
    let setup = json!({"unix_us": 0});
    let empty = check(&[&setup], Stdio::piped());
    assert!(!empty.status.success() && empty.stdout.is_empty());

    let (reader, closed) = io::pipe().unwrap();
    drop(reader);
    let health = json!({"health": {"node": 0, "status": "ok", "answering": true}});
    let unread = check(&[&setup, &health], closed.into());
    assert!(unread.status.success() && unread.stderr.is_empty(), "{unread:?}");
}
