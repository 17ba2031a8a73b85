//! Three nodes that a gateway of 070efa2 kept alike become a group.

use std::fs;

use serde::Deserialize;
use serde_json::json;
use tempfile::TempDir;

use super::*;
use crate::tools;

/// What the script that made the sample wrote.
#[derive(Deserialize)]
struct Expected {
    /// A transaction of each package that is shown.
    open: Vec<String>,
    confirmed: Vec<String>,
    ended: Vec<String>,
}

#[test]
fn three_nodes_of_070efa2_become_a_group_with_nothing_lost_even_if_that_is_cut_short() {
    upgrade("tests/samples/070efa2-three.tar.gz");
}

#[test]
fn a_node_of_070efa2_that_missed_endings_brings_nothing_back() {
    upgrade("tests/samples/070efa2-lagging.tar.gz");
}

fn upgrade(archive: &str) {
    let dir = TempDir::new().unwrap();
    tools::output(tools::command("tar").args(["-xzf", archive, "-C"]).arg(dir.path()));
    let expected = fs::read(dir.path().join("expected.json")).unwrap();
    let Expected { open, confirmed, ended } = serde_json::from_slice(&expected).unwrap();

    let network = Network::continue_in(dir, "--nodes 4 --builders 1 --group 3");
    for _ in 0..2 {
        network[1..].iter().for_each(Node::kill);
        network[1..].iter().for_each(Node::start);
    }
    let group = Group::of(network, 2);
    let parked = |member: &Node| member.call("getgroupinfo", json!([]))["group"]["parked"].take();
    until("the old records to be logged", || {
        group.members().iter().all(|member| parked(member) == 0)
    });

    // From now on they outlive any disk.
    for member in group.members() {
        member.kill();
        member.wipe();
        member.start();
        group.until_healthy();
    }
    let state = |txid| {
        group.insist("getpackagestatus", json!([txid])).map(|mut status| status["state"].take())
    };
    for (txids, wanted) in [(&open, "pooled"), (&confirmed, "confirmed")] {
        txids.iter().for_each(|txid| until(txid, || state(txid) == Ok(json!(wanted))));
    }
    for txid in &ended {
        assert_eq!(state(txid).unwrap_err().code, -5, "{txid}");
    }
    let is_held = |txid| group.builder().try_call("getmempoolentry", json!([txid])).is_ok();
    until("the builder to hold each on its rung", || open.iter().all(is_held));
}
