//! What each released program has stored opens whole. `tests/samples` has the files.

use std::fs;
use std::process::Command;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::*;
use crate::tools;

const FLAGS: &str = "--nodes 3 --builders 1";

/// `expected.json`, which the script that made the sample wrote.
#[derive(Deserialize)]
struct Expected {
    tip: String,
    stale_block: String,
    confirmed: Vec<String>,
    spent: Vec<(String, u32)>,
    unspent: Vec<(String, u32)>,
    records: Vec<Record>,
    bans: Vec<String>,
    through_gateway: Vec<String>,
}

#[derive(Deserialize)]
struct Record {
    name: String,
    state: String,
    txid: String,
    ancestors: Vec<String>,
    top_rung: Option<String>,
}

pub fn unpack<T: DeserializeOwned>(release: &str) -> (TempDir, T) {
    let dir = TempDir::new().unwrap();
    let archive = format!("tests/samples/{release}.tar.gz");
    tools::output(tools::command("tar").args(["-xzf", &archive, "-C"]).arg(dir.path()));
    let expected = serde_json::from_slice(&fs::read(dir.path().join("expected.json")).unwrap());
    (dir, expected.unwrap())
}

pub fn state(node: &Node, txid: &str) -> Value {
    node.try_call("getpackagestatus", json!([txid]))
        .map_or(Value::Null, |status| status["state"].clone())
}

pub fn is_pooled(node: &Node, txid: &str) -> bool {
    node.try_call("getmempoolentry", json!([txid])).is_ok()
}

fn check_chain(network: &Network, expected: &Expected) {
    network.until_all("the tip", |node| node.answers() && node.tip() == expected.tip);
    for node in network.iter() {
        for (coins, are_spent) in [(&expected.spent, true), (&expected.unspent, false)] {
            for (txid, vout) in coins {
                let coin = node.call("gettxout", json!([txid, vout, false]));
                assert_eq!(coin.is_null(), are_spent, "{txid}:{vout} at {}", node.entry.name);
            }
        }
    }
    for txid in &expected.confirmed {
        let tx = network[0].call("getrawtransaction", json!([txid, 1]));
        assert!(tx["confirmations"].as_u64().unwrap() > 0, "{tx}");
    }
    assert_eq!(network[0].call("getblock", json!([expected.stale_block]))["confirmations"], -1);
}

/// The pools began empty, so whatever is in one came from the records.
fn check_records(relay: &Node, expected: &Expected) {
    for Record { name, state: wanted, txid, ancestors, top_rung } in &expected.records {
        match wanted.as_str() {
            "ended" => continue,
            wanted => until(&format!("the {name} to be {wanted}"), || state(relay, txid) == wanted),
        }
        if wanted == "pooled" {
            assert!(ancestors.iter().chain([txid]).all(|txid| is_pooled(relay, txid)), "{name}");
        }
        if let Some(top_rung) = top_rung {
            assert_eq!(state(relay, top_rung), "pooled", "the top rung of the {name}");
        }
    }
    for Record { name, txid, .. } in
        expected.records.iter().filter(|record| record.state == "ended")
    {
        assert!(!is_pooled(relay, txid), "the {name} has come back");
    }
}

fn check_that_the_open_records_confirm(network: &Network, expected: &Expected) {
    let open = || expected.records.iter().filter(|record| record.state == "pooled");
    until("the builder to hold them", || open().all(|record| is_pooled(&network[0], &record.txid)));
    network.mine(1);
    until("confirmations", || open().all(|record| state(&network[1], &record.txid) == "confirmed"));
}

fn opens_whole(release: &str) {
    let (dir, expected) = unpack(release);
    let ledgers = ["builder-0", "relay-1", "relay-2"].map(|node| {
        let path = dir.path().join(node).join("data/chain/ledger");
        (fs::read(&path).unwrap(), path)
    });
    let network = Network::continue_in(dir, FLAGS);
    check_chain(&network, &expected);
    check_records(&network[1], &expected);
    let bans = network[1].call("listbanned", json!([]));
    let bans: Vec<_> = bans.as_array().unwrap().iter().map(|ban| &ban["address"]).collect();
    assert_eq!(json!(bans), json!(expected.bans));
    for txid in &expected.through_gateway {
        until("the gateway's record", || state(&network[2], txid) == "pooled");
    }
    until("health", || network[1].http_as_stranger("GET /health", "", "").status == 200);
    check_that_the_open_records_confirm(&network, &expected);

    // What this program has added to the old files opens too.
    let tip = network[0].tip();
    network[1].kill();
    network[1].start();
    until("the new tip", || network[1].tip() == tip);
    for record in expected.records.iter().filter(|record| record.state == "pooled") {
        until(&record.name, || state(&network[1], &record.txid) == "confirmed");
    }
    for (old, path) in ledgers {
        assert!(fs::read(&path).unwrap().starts_with(&old), "{path:?} was made again");
    }
}

/// Runs `ferro packages` at the first relay, on a file beside the nodes' directories.
pub fn packages(network: &Network, words: &[&str], file: &str) {
    let (relay, mut command) = (&network[1].entry, Command::new(FERRO));
    command.arg("packages").args(words).args(["--url", &relay.rpc, "--auth", &relay.auth]);
    tools::output(command.arg(network.dir().join(file)));
}

fn restores_whole(release: &str) {
    let (dir, expected) = unpack(release);
    fs::remove_dir_all(dir.path().join("relay-1/data")).unwrap();
    let network = Network::continue_in(dir, FLAGS);
    check_chain(&network, &expected);
    packages(&network, &["restore"], "backup.jsonl");
    check_records(&network[1], &expected);
    check_that_the_open_records_confirm(&network, &expected);
}

#[test]
fn the_directories_of_e160449_open_whole() {
    opens_whole("e160449");
}

#[test]
fn a_store_of_e160449_whose_table_will_not_open_is_salvaged() {
    let (dir, expected) = unpack("e160449");
    let table = dir.path().join("relay-1/data/saved/packages.redb");
    let mut bytes = fs::read(&table).unwrap();
    bytes[..512].fill(0);
    fs::write(table, bytes).unwrap();
    let network = Network::continue_in(dir, FLAGS);
    check_chain(&network, &expected);
    assert_eq!(network[1].call("getstoreinfo", json!([]))["incomplete"], "damaged");
    check_records(&network[1], &expected);
    check_that_the_open_records_confirm(&network, &expected);
}

#[test]
fn the_directories_of_33d1d67_open_whole() {
    opens_whole("33d1d67");
}

#[test]
fn the_directories_of_070efa2_open_whole() {
    opens_whole("070efa2");
}

#[test]
fn the_directories_of_5c6418f6_open_whole() {
    opens_whole("5c6418f6");
}

#[test]
fn the_directories_of_f7429a71_open_whole() {
    opens_whole("f7429a71");
}

#[test]
fn the_directories_of_d8508d99_open_whole() {
    opens_whole("d8508d99");
}

/// The new coins are named by SipHash, while the old blocks still have their outputs in the old pages.
#[test]
fn the_coins_of_070efa2_can_be_made_again_from_its_blocks() {
    let (dir, expected) = unpack("070efa2");
    for node in ["builder-0", "relay-1"] {
        fs::write(dir.path().join(node).join("data/chain/damaged"), []).unwrap();
    }
    let network = Network::continue_in(dir, FLAGS);
    check_chain(&network, &expected);
    network[0].call("stop", json!([]));
    network[0].until_gone();
    network[0].start();
    check_chain(&network, &expected);
}

#[test]
fn a_backup_of_33d1d67_restores_whole() {
    restores_whole("33d1d67");
}

#[test]
fn a_backup_of_070efa2_restores_whole() {
    restores_whole("070efa2");
}

#[test]
fn a_backup_of_5c6418f6_restores_whole() {
    restores_whole("5c6418f6");
}

#[test]
fn a_backup_of_f7429a71_restores_whole() {
    restores_whole("f7429a71");
}

#[test]
fn a_backup_of_d8508d99_restores_whole() {
    restores_whole("d8508d99");
}
