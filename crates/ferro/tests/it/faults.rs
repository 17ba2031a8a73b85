//! A short fault run. Every safety check is strict; only those about time are left out.

use std::process::Command;

use serde_json::Value;

use crate::harness::FERRO;

fn survive(flags: &str) {
    let dir = tempfile::tempdir().unwrap();
    let small = "--nodes 4 --rate 100 --seconds 30 --gap-ms 200 --at-once 3 --untimed --json";
    let flags = format!("{small} {flags}");
    let mut faults = Command::new(FERRO);
    let output = faults.args(["faults", "--dir"]).arg(dir.path()).args(flags.split(' ')).output();
    let output = output.unwrap();
    let printed = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "ferro faults --dir DIR {flags}\n{}", printed.concat());

    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    for check in ["pools", "templates", "records", "fates", "events", "health", "survival"] {
        assert!(report["findings"][check]["judged"].as_u64() > Some(0), "{check} saw nothing");
    }
    let mut check = Command::new(FERRO);
    assert!(
        check
            .args(["check", "--untimed", "--dir"])
            .arg(dir.path())
            .output()
            .unwrap()
            .status
            .success()
    );
}

#[test]
fn promises_hold_under_faults_with_ample_blocks() {
    survive("--seed 1");
}

#[test]
fn promises_hold_under_faults_with_full_pools() {
    survive("--seed 2 --block-vbytes 100000 --pool-vbytes 200000 --builder-pool-vbytes 400000");
}
