//! Armed packages: what a wallet is told, and what the builders get while it is away.

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{GENESIS_TXID, Tx};
use serde_json::{Value, json};

use super::Group;
use super::spends::transfer;
use crate::harness::*;
use crate::watching::Events;

fn funding(coin: u32) -> Value {
    json!({"txid": *GENESIS_TXID, "vout": coin})
}

/// A revoked state of the channel on this coin, and its justice.
fn revoked(coin: u32, number: u64) -> [Tx; 2] {
    let cheat = payment(coin, 1_000 + number);
    let justice = child_of(&cheat, 0, 5_000);
    [cheat, justice]
}

fn arm(node: &Node, justice: &Tx, coin: u32) -> Value {
    node.call("armpackage", json!([hexes([justice]), funding(coin)]))["package_msg"].take()
}

fn armed_count(node: &Node, coin: u32) -> usize {
    node.call("listarmed", json!([funding(coin)]))["armed"].as_array().unwrap().len()
}

#[test]
fn a_sole_survivor_with_no_quota_punishes_a_cheat() {
    let network = Network::start("--nodes 4 --builders 1 --group 3 --set saved.quota_bytes=1");
    let group = Group { gateway: network.gateway(1.., 2), network };
    let [[cheat, justice], [pardoned, mercy]] = [revoked(0, 0), revoked(1, 0)];
    for (coin, tx) in (0..).zip([&justice, &mercy]) {
        assert_eq!(
            group.insist("armpackage", json!([hexes([tx]), funding(coin)])).unwrap()["package_msg"],
            "success"
        );
    }
    assert_eq!(group.insist("getpackagestatus", json!([id(&justice)])).unwrap()["state"], "armed");
    group.insist("abandonpackage", ids([&mercy])).unwrap();
    assert!(!group.has(&mercy));
    let members = group.by_rank();
    until("every member to have one", || {
        members.iter().all(|member| {
            member.try_call("listspends", json!([])).is_ok()
                && member.metric("ferro_armed_records") == 1.0
        })
    });

    members[..2].iter().for_each(|member| member.kill());
    group.builder().mine_only([&pardoned, &cheat]);
    until("the justice", || group.builder().holds([&justice]));

    members[..2].iter().for_each(|member| member.spawn());
    until("it to be an ordinary record", || members[2].metric("ferro_armed_records") == 0.0);
    assert!(group.has(&justice));
    assert_eq!(group.builder().pool(), [justice.txid()]);
}

#[test]
fn a_channels_records_are_restored_listed_and_ended_together() {
    let network = Network::start("--nodes 2 --builders 1 --set saved.keep_blocks=6");
    let (builder, node) = (&network[0], &network[1]);
    for (coin, number) in (0..3).flat_map(|coin| (0..4).map(move |number| (coin, number % 3))) {
        assert_eq!(arm(node, &revoked(coin, number)[1], coin), "success");
    }
    transfer("backup", &network);
    node.kill();
    node.wipe();
    node.start();
    transfer("restore", &network);
    let mut events = Events::open(node, "", None);
    node.call("abandonarmed", json!([funding(0)]));
    assert_eq!([0, 1, 2].map(|coin| armed_count(node, coin)), [0, 3, 3]);

    let [cheat, justice] = revoked(1, 2);
    builder.accept([&cheat]);
    until("the justice", || builder.holds([&justice]) && armed_count(node, 1) == 2);
    network.mine(6);
    let status = node.status(&revoked(1, 0)[1]);
    assert_eq!((&status["state"], &status["builders"]["asked"]), (&json!("armed"), &json!(false)));
    network.mine(1);
    until("the other states to end", || armed_count(node, 1) == 0);
    node.call("abandonpackage", ids([&revoked(2, 0)[1]]));
    assert_eq!(armed_count(node, 2), 2);
    let unfired = std::iter::repeat_with(|| events.next("ended"))
        .filter(|event| event["txids"] != ids([&justice]));
    let endings = Vec::from_iter(unfired.take(6).map(|mut event| event["reason"].take()));
    assert_eq!(endings, ["abandoned", "abandoned", "abandoned", "buried", "buried", "abandoned"]);
}

#[test]
fn what_can_never_be_valid_is_refused_and_so_is_what_is_over_the_quota() {
    let network = Network::start("--nodes 1 --set saved.armed_quota_bytes=500");
    let (node, [cheat, justice]) = (&network[0], revoked(0, 0));
    node.mine_only([&payment(9, 500)]);
    let spending = |coins: &[Utxo]| TxBuilder::new(coins.to_vec()).fee_sat(5_000);
    for (tx, reason) in [
        (spending(&[Utxo::of(&cheat, 0)]).version(4), "version"),
        (spending(&[Utxo::of(&cheat, 0), Utxo::genesis(9)]), "bad-txns-inputs-missingorspent"),
        (
            spending(&[Utxo::genesis(1)]).lock_time(99).bad_signature(),
            "mempool-script-verify-flag-failed",
        ),
    ] {
        assert_eq!(arm(node, &tx.build(), 0), reason);
    }
    let falling = hexes([&justice, &child_of(&cheat, 0, 4_000)]);
    assert_eq!(node.error("armladder", json!([[], falling, 10])).code, -8);

    assert_eq!(
        [&justice, &revoked(0, 1)[1], &justice].map(|tx| arm(node, tx, 0)),
        ["success", "storage-failed", "success"]
    );
    node.accept(&rescue(2, 3, 5_000));
}

#[test]
fn lone_nodes_bring_what_they_watch_and_have_armed_into_their_group() {
    let network = Network::start("--nodes 4 --builders 1 --group 3");
    let nodes = &network[1..];
    for (coin, node) in (0..).zip(nodes) {
        node.kill();
        node.wipe();
        node.spawn_with("--set group.members=[]");
        until("the start", || node.try_call("listspends", json!([])).is_ok());
        let outpoints = Vec::from_iter((1_000 * coin..).take(3_000).map(funding));
        node.call("watchoutpoints", json!([outpoints]));
        assert_eq!([coin, 9].map(|coin| arm(node, &revoked(coin, 0)[1], coin)), ["success"; 2]);
    }
    for _ in 0..2 {
        nodes.iter().for_each(Node::kill);
        nodes.iter().for_each(Node::start);
    }
    let group = Group::of(network, 2);
    let parked = |member: &Node| member.call("getgroupinfo", json!([]))["group"]["parked"].take();
    until("the rows to be logged", || group.members().iter().all(|member| parked(member) == 0));
    let emptied = &group.members()[0];
    emptied.kill();
    emptied.wipe();
    emptied.start();
    let counts = |member: &Node| {
        ["ferro_watched_outpoints", "ferro_armed_records"].map(|name| member.metric(name))
    };
    until("the refill", || group.members().iter().all(|member| counts(member) == [5_000.0, 4.0]));

    let states = [0, 1, 2, 9].map(|coin| revoked(coin, 0));
    group.builder().mine_only(states.iter().map(|[cheat, _]| cheat));
    until("the justice", || group.builder().holds(states.iter().map(|[_, justice]| justice)));
    let spends = || group.insist("listspends", json!([])).unwrap()["spends"].take();
    until("the spends", || spends().as_array().unwrap().len() == 4);
}

#[test]
fn armed_records_are_listed_by_their_state_and_can_be_imported_elsewhere() {
    let group = Group::start();
    let justice = Vec::from_iter((0..5).map(|coin| child_of(&payment(coin, 500), 0, 2_000)));
    group.save([&payment(9, 500)]);
    for tx in &justice {
        group.insist("armpackage", json!([hexes([tx])])).unwrap();
    }
    let (mut listed, mut after) = (Vec::new(), Value::Null);
    for total in [5, 3, 1] {
        let mut page = group
            .insist("listpackages", json!([{"state": "armed", "limit": 2, "after": after}]))
            .unwrap();
        assert_eq!(page["total"], total);
        listed.extend(
            page["packages"].as_array().unwrap().iter().map(|entry| entry["txids"][0].clone()),
        );
        after = page["next"].take();
    }
    assert_eq!((Value::from(listed), after), (ids(&justice), Value::Null));

    let page =
        group.insist("listpackages", json!([{"state": "armed", "txid": id(&justice[3])}])).unwrap();
    assert_eq!(page["total"], 1);
    group.builder().call("importpackage", json!([page["packages"][0]]));
    assert_eq!(group.builder().status(&justice[3])["state"], "armed");
}
