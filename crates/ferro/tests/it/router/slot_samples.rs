//! The slots, accounts and labels that d8508d99 has stored open whole: alone, in a group and from a backup.

use std::fs;

use serde::Deserialize;

use super::armed_samples::FLAGS;
use super::*;
use crate::samples::{is_pooled, packages, state, unpack};

const SAMPLE: &str = "d8508d99-slots";
const LOCK_HEIGHT: u32 = 5;

#[derive(Deserialize)]
struct Expected {
    lone: Vec<Owner>,
    group: Vec<Owner>,
}

/// What one account has saved.
#[derive(Deserialize)]
struct Owner {
    account: u32,
    records: Vec<Record>,
    /// Armings of a lower state, and of a higher one in a slot whose state has fired and been bumped.
    refused: Vec<Value>,
    /// The commitment of state 41, and the child of state 42.
    revoked: String,
    timed: String,
    cheat: String,
    justice: String,
}

#[derive(Deserialize)]
struct Record {
    txid: String,
    state: String,
    label: String,
}

impl Owner {
    /// The code of the error that `armpackage` gives this account.
    fn arm(&self, node: &Node, params: &Value) -> Value {
        let body = json!({"jsonrpc": "2.0", "id": 1, "method": "armpackage", "params": params});
        let mut headers = format!("Content-Length: {}\r\n", body.to_string().len());
        if self.account > 0 {
            let account = self.account;
            headers +=
                &format!("Ferro-Role: account\r\nFerro-Account: {account} 99999 99999 9\r\n");
        }
        node.http("POST /", &headers, &body.to_string()).json()["error"]["code"].take()
    }
}

/// One of `nodes` leads.
fn check_records(nodes: &[Node], owners: &[Owner]) {
    for owner in owners {
        for (node, record) in nodes.iter().flat_map(|it| owner.records.iter().map(move |r| (it, r)))
        {
            until(&record.label, || state(node, &record.txid) == record.state);
            let status = node.call("getpackagestatus", json!([record.txid]));
            assert_eq!(status["label"], record.label);
            assert_eq!(status["account"].as_u64().unwrap_or(0), u64::from(owner.account));
        }
        for params in &owner.refused {
            until("the refusal", || {
                let codes = Vec::from_iter(nodes.iter().map(|node| owner.arm(node, params)));
                assert!(!codes.contains(&Value::Null), "{params} was armed");
                codes.contains(&json!(-8))
            });
        }
    }
}

fn check_firings(builder: &Node, owners: &[Owner]) {
    let cheats = Vec::from_iter(owners.iter().map(|owner| &owner.cheat));
    builder.call("generateblock", json!([FAUCET_ADDRESS, cheats]));
    until("the justices", || owners.iter().all(|owner| is_pooled(builder, &owner.justice)));
    (1..LOCK_HEIGHT).for_each(|_| _ = builder.mine_only([]));
    until("the closes", || owners.iter().all(|owner| is_pooled(builder, &owner.timed)));
    assert!(!owners.iter().any(|owner| is_pooled(builder, &owner.revoked)));
}

#[test]
fn a_lone_node_keeps_its_slots_and_fires_them_unaided() {
    let (dir, Expected { lone, .. }) = unpack(SAMPLE);
    let network = Network::continue_in(dir, FLAGS);
    check_records(&network[1..2], &lone);
    assert_eq!(network[1].call("getstoreinfo", json!([]))["incomplete"], Value::Null);
    check_firings(&network[0], &lone);
}

#[test]
fn a_group_keeps_them_and_refills_an_empty_member() {
    let (dir, Expected { group, .. }) = unpack(SAMPLE);
    fs::remove_dir_all(dir.path().join("relay-4/data")).unwrap();
    let network = Network::continue_in(dir, FLAGS);
    check_records(&network[2..], &group);
    check_firings(&network[0], &group);
}

#[test]
fn the_backups_of_a_node_and_a_group_restore_them() {
    for file in ["backup.jsonl", "group.jsonl"] {
        let (dir, Expected { lone, group }) = unpack(SAMPLE);
        for relay in 1..=4 {
            fs::remove_dir_all(dir.path().join(format!("relay-{relay}/data"))).unwrap();
        }
        let network = Network::continue_in(dir, FLAGS);
        until("the tip", || network[1].answers() && network[1].tip() == network[0].tip());
        packages(&network, &["restore"], file);
        check_records(&network[1..2], if file == "group.jsonl" { &group } else { &lone });
    }
}
