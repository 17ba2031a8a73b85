//! Labels and deadlines, and what an operator hears of the packages that are stuck.

use std::collections::BTreeSet;
use std::fs;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{GENESIS_TXID, Tx};
use serde_json::{Value, json};

use super::Group;
use super::spends::transfer;
use crate::harness::*;
use crate::tools::ferro;
use crate::watching::Events;

const SMALL_BLOCKS: &str = "--block-vbytes 20000";

/// Gives a builder several blocks of payments at 50 sat/vB.
fn spike(builder: &Node) {
    for coin in 1_000..1_080 {
        let shape = TxBuilder::new([Utxo::genesis(coin)]).pad(1_900);
        let tx = shape.clone().fee_sat(50 * u64::from(shape.build().vsize())).build();
        builder.accept([&tx]);
        builder.call("abandonpackage", ids([&tx]));
    }
}

/// All pages, or nothing if the node cannot answer yet.
fn at_risk(node: &Node) -> Vec<Value> {
    let (mut records, mut after) = (Vec::new(), Value::Null);
    while let Ok(mut page) = node.try_call("listatrisk", json!({"after": after, "limit": 7})) {
        records.append(page["records"].as_array_mut().unwrap());
        after = page["next"].take();
        if after.is_null() {
            return records;
        }
    }
    Vec::new()
}

fn labels(records: &[Value]) -> Vec<&str> {
    records.iter().map(|record| record["label"].as_str().unwrap()).collect()
}

#[test]
fn the_stuck_half_of_forty_justices_is_named_everywhere() {
    let group = Group::with(3, 2, SMALL_BLOCKS);
    let (gateway, mut events) = (&group.gateway, Events::open(&group.gateway, "", None));
    let cheats = Vec::from_iter((0..40).map(|coin| payment(coin, 1_000)));
    let (mut stuck, mut tops) = (Vec::new(), Vec::new());
    for (coin, cheat) in (0..).zip(&cheats) {
        // The odd channels cannot pay for a spike, and the later of them have less time.
        let (is_weak, label) = (coin % 2 == 1, format!("channel {coin}"));
        let fees_sat = if is_weak { [500, 2_000] } else { [500, 20_000] };
        let rungs = fees_sat.map(|fee_sat| child_of(cheat, 0, fee_sat));
        let funding = json!({"txid": *GENESIS_TXID, "vout": coin});
        let params = json!({"parents": [], "children": hexes(&rungs), "blocks": 41 - coin, "funding": funding, "label": label});
        assert_eq!(group.insist("armladder", params).unwrap()["package_msg"], "success");
        if is_weak {
            stuck.insert(0, label);
            tops.insert(0, rungs[1].clone());
        }
    }
    assert!(at_risk(gateway).is_empty());
    spike(group.builder());
    until("the weak armings", || at_risk(gateway).len() == 20);
    let armed = at_risk(gateway);
    assert!(
        armed.iter().all(|it| it["state"] == "armed" && stuck.iter().any(|s| it["label"] == *s))
    );

    group.builder().mine_only(&cheats);
    until("the stuck justices, each on its top rung", || {
        let listed = at_risk(gateway);
        labels(&listed) == stuck && listed.iter().all(|it| it["ladder"]["rung"] == 1)
    });
    let worst = at_risk(gateway).remove(0);
    assert_eq!((&worst["txids"], &worst["reason"]), (&ids([&tops[0]]), &json!("under-price")));
    assert_eq!((&worst["deadline_height"], &worst["funding"]["vout"]), (&json!(3), &json!(39)));
    let at_price_sat = 50 * u64::from(tops[0].vsize()) - 2_000;
    assert!(worst["shortfall_sat"].as_u64().unwrap().abs_diff(at_price_sat) < 200, "{worst}");
    let mut untold = BTreeSet::from_iter(stuck.iter().cloned());
    while !untold.is_empty() {
        untold.remove(events.next("at-risk")["label"].as_str().unwrap());
    }
    let page = gateway.http("GET /dashboard/risks", "", "").json();
    assert_eq!(page["records"][0]["label"], "channel 39");

    let status = |flags: &str| {
        ferro(group.network.dir(), &format!("status --config {} {flags}", gateway.entry.command[3]))
    };
    assert!(status("--wait 120").unwrap().contains(r#"worst: "channel 39""#));
    // A whole block would have room for them beside its last large payment.
    (0..2).for_each(|_| _ = group.builder().mine_only([]));
    let missed = events.next("missed-deadline");
    assert_eq!((&missed["label"], &missed["deadline_height"]), (&json!("channel 39"), &json!(3)));
    group.members().iter().for_each(|member| {
        until("each member to count it", || member.metric("ferro_saved_missed_deadlines") == 1.0);
    });
    until("the status", || status("").is_err_and(|it| it.contains("has missed its deadline")));
    assert_eq!(gateway.http("GET /health", "", "").status, 200);

    // One member is enough to tell.
    let members = group.by_rank();
    members[..2].iter().for_each(|member| member.kill());
    until("the last member's word", || labels(&at_risk(gateway)) == stuck);
    assert_eq!(gateway.call("listatrisk", json!([]))["may_be_stale"], true);
    members[..2].iter().for_each(|member| member.spawn());
    group.insist("abandonpackage", ids([&tops[0]])).unwrap();
    assert!(status("--wait 120").unwrap().contains(r#"worst: "channel 37""#));
}

#[test]
fn labels_deadlines_and_fees_outlast_a_restart_and_a_restore() {
    let network = Network::start(&format!("--nodes 2 --builders 1 {SMALL_BLOCKS}"));
    let (builder, node) = (&network[0], &network[1]);
    let [paid, close, cheat, other_cheat] = [0, 1, 2, 3].map(|coin| payment(coin, 700));
    let [justice, sleeper]: [Tx; 2] = [&cheat, &other_cheat].map(|it| child_of(it, 0, 900));
    node.call("sendrawtransaction", json!({"hexstring": hex(&paid), "label": "rent ☂"}));
    node.call("submitpackage", json!([hexes([&close]), null, null, "close", 2]));
    node.call("armpackage", json!({"package": hexes([&justice]), "label": "justice", "blocks": 5}));
    node.call(
        "armpackage",
        json!({"package": hexes([&sleeper]), "label": "sleeper", "fee_sat": 900}),
    );
    builder.mine_only([&paid, &cheat]);
    spike(builder);
    builder.mine_only([]);

    let check = || {
        until("the list", || labels(&at_risk(node)) == ["close", "justice", "sleeper"]);
        until("the deadlines", || {
            Value::from_iter(at_risk(node).iter().map(|it| it["deadline_height"].clone()))
                == json!([2, 6, null])
        });
        until("the miss", || node.call("getstatus", json!([]))["node"]["risks"]["missed"] == 1);
        assert_eq!(node.call("getstatus", json!([]))["status"], "degraded");
        assert_eq!(node.metric("ferro_armed_under_price"), 1.0);
        let status = node.status(&paid);
        assert_eq!(
            [&status["state"], &status["label"], &status["fee_sat"]],
            [&json!("confirmed"), &json!("rent ☂"), &json!(700)]
        );
    };
    check();
    until("the log", || {
        let log = fs::read_to_string(node.entry.datadir.with_file_name("node.log")).unwrap();
        log.lines().any(|line| line.contains("has missed its deadline") && line.contains("close"))
    });
    transfer("backup", &network);
    node.kill();
    node.start();
    check();
    node.kill();
    node.wipe();
    node.start();
    transfer("restore", &network);
    check();
    builder.mine_only([&close]);
    until("the miss to be settled", || node.call("getstatus", json!([]))["status"] == "ok");
}

#[test]
fn a_bad_label_deadline_or_page_is_refused_and_saves_nothing() {
    let network = Network::solo();
    let (node, tx) = (&network[0], payment(0, 700));
    for (name, value, code) in [
        ("label", json!(""), -8),
        ("label", json!("x".repeat(129)), -8),
        ("label", json!("two\nlines"), -8),
        ("label", json!("\u{1b}[2J"), -8),
        ("label", json!(7), -3),
        ("deadline_height", json!(-1), -8),
        ("deadline_height", json!("soon"), -3),
    ] {
        let error = node.error("submitpackage", json!({"package": hexes([&tx]), name: value}));
        assert!(error.code == code && error.message.starts_with(name), "{value}: {error:?}");
    }
    let arming = json!({"package": hexes([&child_of(&tx, 0, 900)]), "fee_sat": u64::MAX});
    assert_eq!(node.error("armpackage", arming).code, -8);
    for params in [json!(["z"]), json!(["f".repeat(32)]), json!([null, 0]), json!([null, 1_001])] {
        assert_eq!(node.error("listatrisk", params).code, -8);
    }
    let call = json!({"method": "sendrawtransaction", "params": [hex(&tx), null, null, null, 1]});
    let headers = format!("Ferro-Role: stranger\r\nContent-Length: {}\r\n", call.to_string().len());
    let reply = node.http("POST /", &headers, &call.to_string()).json();
    assert_eq!(reply["error"]["code"], -8);
    assert!(node.pool().is_empty());
}
