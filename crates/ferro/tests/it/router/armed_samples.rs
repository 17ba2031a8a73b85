//! The armed records and watches that earlier releases have stored open whole: alone, in a group and from a backup.

use std::collections::BTreeMap;
use std::fs;

use ferro_chain::GENESIS_TXID;
use serde::Deserialize;

use super::*;
use crate::samples::{is_pooled, packages, state, unpack};

const SAMPLE: &str = "5c6418f6-armed";
/// The same calls, in the first form of `ferro data 2`.
const STAMPED: &str = "6cbef27b-armed";
/// These also have [`Parts`], and a backup of their group.
const WITH_PARTS: [&str; 2] = ["f7429a71-armed", "d8508d99-armed"];
const ALL: [&str; 4] = [SAMPLE, STAMPED, WITH_PARTS[0], WITH_PARTS[1]];
pub const FLAGS: &str = "--nodes 5 --builders 1 --group 3";

#[derive(Deserialize)]
struct Expected {
    lone: Stored,
    group: Stored,
}

#[derive(Deserialize)]
struct Stored {
    armed: Vec<String>,
    /// The parents of the armed and the ended records, in hex.
    cheats: Vec<String>,
    /// The first is a ladder that has fired, and has this deadline.
    pooled: Vec<String>,
    deadline_height: u32,
    ended: Vec<String>,
    watched: usize,
    #[serde(default)]
    parts: Parts,
}

/// Remainders, a raised ladder and repeats.
#[derive(Default, Deserialize)]
struct Parts {
    states: BTreeMap<String, String>,
    /// What the records must bring back to empty pools, and what they must not.
    shown: Vec<String>,
    beaten: Vec<String>,
}

fn check(network: &Network, nodes: &[Node], stored: &Stored) {
    let until_all = |txids: &[String], wanted: &str| {
        let has_all = |node| txids.iter().all(|txid| state(node, txid) == wanted);
        until(&format!("{txids:?} to be {wanted}"), || nodes.iter().all(has_all));
    };
    let until_each = |method: &str, params: Value, is_right: &dyn Fn(Value) -> bool| {
        let is_right = |node: &Node| node.try_call(method, params.clone()).is_ok_and(is_right);
        until(method, || nodes.iter().all(is_right));
    };
    let until_spends = |count| {
        until_each("listspends", json!([]), &|page| {
            page["spends"].as_array().unwrap().len() == count
        })
    };
    until_all(&stored.armed, "armed");
    until_all(&stored.pooled, "pooled");
    for (txid, wanted) in &stored.parts.states {
        until_all(std::slice::from_ref(txid), wanted);
    }
    until("the parts", || stored.parts.shown.iter().all(|txid| is_pooled(&network[0], txid)));
    until_spends(1);
    until_each("listpackages", json!([{"txid": stored.pooled[0]}]), &|page| {
        page["packages"][0]["ladder"]["deadline_height"] == stored.deadline_height
    });

    network[0].call("generateblock", json!([FAUCET_ADDRESS, stored.cheats]));
    until_all(&stored.armed, "pooled");
    until_spends(stored.watched);
    for node in nodes {
        assert!(stored.ended.iter().all(|txid| state(node, txid).is_null()));
        assert!(!stored.parts.beaten.iter().any(|txid| is_pooled(node, txid)));
    }
}

#[test]
fn a_lone_node_of_each_release_keeps_its_armed_records_and_watches() {
    for sample in ALL {
        let (dir, Expected { lone, .. }) = unpack(sample);
        let network = Network::continue_in(dir, FLAGS);
        check(&network, &network[1..2], &lone);
    }
}

#[test]
fn a_group_of_each_release_keeps_them_and_refills_an_empty_member() {
    for sample in ALL {
        let (dir, Expected { group, .. }) = unpack(sample);
        fs::remove_dir_all(dir.path().join("relay-4/data")).unwrap();
        let network = Network::continue_in(dir, FLAGS);
        check(&network, &network[2..], &group);
    }
}

#[test]
fn a_backup_of_each_release_restores_them() {
    for sample in ALL {
        let (dir, Expected { lone, .. }) = unpack(sample);
        fs::remove_dir_all(dir.path().join("relay-1/data")).unwrap();
        let network = Network::continue_in(dir, FLAGS);
        network.until_all("the tip", |node| node.answers() && node.tip() == network[0].tip());
        packages(&network, &["restore"], "backup.jsonl");
        network[1].call("markcomplete", json!([]));
        check(&network, &network[1..2], &lone);
    }
}

#[test]
fn a_backup_of_a_group_restores_them_at_a_lone_node() {
    for sample in WITH_PARTS {
        let (dir, Expected { group, .. }) = unpack(sample);
        for relay in 1..=4 {
            fs::remove_dir_all(dir.path().join(format!("relay-{relay}/data"))).unwrap();
        }
        let network = Network::continue_in(dir, FLAGS);
        until("the tip", || network[1].answers() && network[1].tip() == network[0].tip());
        packages(&network, &["restore"], "group.jsonl");
        network[1].call("markcomplete", json!([]));
        check(&network, &network[1..2], &group);
    }
}

#[test]
fn what_was_removed_since_stays_so_when_a_new_backup_and_the_old_one_are_restored() {
    let (dir, Expected { lone, .. }) = unpack(SAMPLE);
    let network = Network::continue_in(dir, FLAGS);
    let (relay, funding) = (&network[1], json!({"txid": GENESIS_TXID.to_string(), "vout": 0}));
    until("the relay", || state(relay, &lone.armed[0]) == "armed");
    relay.call("abandonarmed", json!([funding]));
    packages(&network, &["backup"], "new.jsonl");
    relay.kill();
    relay.wipe();
    relay.start();
    until("the tip", || relay.answers() && relay.tip() == network[0].tip());
    packages(&network, &["restore"], "new.jsonl");
    packages(&network, &["restore", "--merge"], "backup.jsonl");
    let states = Vec::from_iter(lone.armed.iter().map(|txid| state(relay, txid)));
    assert_eq!(json!(states), json!([null, "armed", "armed"]));
}
