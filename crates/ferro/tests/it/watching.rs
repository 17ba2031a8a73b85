//! Watching a node: events, metrics and long polls.

use std::io::BufRead;
use std::thread;
use std::time::Instant;

use serde_json::{Value, json};

use crate::harness::*;

/// A client of `/events`.
pub struct Events {
    response: Response,
    last_id: String,
}

impl Events {
    pub fn open(node: &Node, query: &str, last_id: Option<&str>) -> Self {
        let resume = last_id.map(|id| format!("Last-Event-ID: {id}\r\n")).unwrap_or_default();
        let response = node.http(&format!("GET /events{query}"), &resume, "");
        assert_eq!(response.header("Content-Type"), Some("text/event-stream"));
        Self { response, last_id: String::new() }
    }

    /// Skips to the next event of this kind, and returns its data. Each event is one HTTP chunk, so
    /// the chunks' lengths are only lines to pass over.
    pub fn next(&mut self, kind: &str) -> Value {
        self.next_of(&[kind])
    }

    /// The same for the first of any of these kinds.
    pub fn next_of(&mut self, kinds: &[&str]) -> Value {
        let (start, kind) = (Instant::now(), kinds.join("` or `"));
        for line in (&mut self.response.stream).lines().map(Result::unwrap) {
            assert!(start.elapsed() < PATIENCE, "gave up waiting for `{kind}`");
            match line.split_once(": ") {
                Some(("id", id)) => self.last_id = id.to_owned(),
                Some(("data", data)) => {
                    let data: Value = serde_json::from_str(data).unwrap();
                    if kinds.iter().any(|kind| data["event"] == *kind) {
                        return data;
                    }
                    assert_ne!(data["event"], "missed");
                }
                _ => {}
            }
        }
        panic!("the stream ended before `{kind}`");
    }
}

#[test]
fn events_tell_a_packages_story_across_dropped_connections() {
    let network = Network::solo();
    let node = &network[0];
    let package @ [parent, child] = &rescue(0, 1, 10_000);
    let ours = format!("?txid={}", id(child));

    let mut events = Events::open(node, &ours, None);
    node.accept([&payment(9, 500)]);
    node.accept(package);
    assert_eq!(events.next("saved")["txids"], ids(package));
    let last_id = events.last_id;
    drop(events.response);

    node.accept([&bump(parent, 2, 11_000).build()]);
    node.accept([&payment(2, 12_000)]);
    until("the package to return", || node.holds(package));
    let mut events = Events::open(node, &ours, Some(&last_id));
    assert_eq!(events.next("displaced")["txid"], id(child));
    events.next("restored");
    node.mine(1);
    assert_eq!(events.next("confirmed")["height"], 1);

    node.kill();
    node.start();
    let mut events = Events::open(node, &ours, Some(&events.last_id));
    assert_eq!(events.next("missed")["reason"], "restarted");
    node.mine(144);
    assert_eq!(events.next("ended")["reason"], "buried");

    // An open stream does not keep a node from stopping.
    node.call("stop", json!([]));
    assert!(events.response.stream.lines().all(|line| line.is_ok()));
}

#[test]
fn a_builder_does_not_call_a_package_delivered_until_it_holds_it_too() {
    let network = Network::start("--nodes 2 --builders 2");
    let (own, other) = (&network[0], &network[1]);
    let package @ [parent, child] = &rescue(0, 1, 10_000);
    let mut events = Events::open(own, &format!("?txid={}", id(child)), None);
    other.call("setnetworkactive", json!([false]));
    own.accept(package);
    // The rival cannot enter the other builder, which holds a dearer spender of its second coin.
    other.accept([&payment(2, 50_050)]);
    let rival = bump(parent, 2, 50_000).build();
    own.accept([&rival]);
    events.next("displaced");
    other.call("setnetworkactive", json!([true]));
    until("the receipt", || own.status(child)["builders"]["holding"] == 1);

    own.accept([&payment(2, 90_000)]);
    assert_eq!(events.next_of(&["restored", "delivered"])["event"], "restored");
    events.next("delivered");
}

#[test]
fn metrics_total_the_replacements_that_came_from_peers() {
    let network = Network::start("--nodes 2 --builders 1");
    let (builder, wallet) = (&network[0], &network[1]);
    let versions = [payment(0, 1_000), payment(0, 3_000)];
    for tx in &versions {
        wallet.call("sendrawtransaction", json!([hex(tx)]));
        until("the builder", || builder.holds([tx]));
    }
    wallet.refuse("insufficient fee", &versions[..1]);

    let bytes = f64::from(versions[1].size());
    assert_eq!(builder.metric("ferro_replacement_fee_gain_sat_total"), 2_000.);
    assert_eq!(builder.metric("ferro_replacement_bytes_total"), bytes);
    assert_eq!(builder.metric("ferro_accepted_bytes_total"), 2. * bytes);
    assert!(builder.metric("ferro_peer_received_bytes_total") > 2. * bytes);
    assert!(builder.metric("process_cpu_seconds_total") > 0.);
    assert_eq!(wallet.metric(r#"ferro_submissions_total{result="success"}"#), 2.);
    assert_eq!(wallet.metric(r#"ferro_submissions_total{result="insufficient fee"}"#), 1.);
    assert_eq!(wallet.metric(r#"ferro_saved_packages{state="pooled"}"#), 1.);
}

#[test]
fn a_long_poll_is_answered_with_the_template_for_the_next_tip() {
    let network = Network::solo();
    let template = |longpollid: &Value| {
        network[0]
            .call("getblocktemplate", json!([{"rules": ["segwit"], "longpollid": longpollid}]))
    };
    let first = template(&Value::Null);
    thread::scope(|scope| {
        let waiting = scope.spawn(|| template(&first["longpollid"]));
        let tip = network[0].mine(1).remove(0);
        assert_eq!(waiting.join().unwrap()["previousblockhash"], tip);
    });
}

#[test]
fn a_wallet_can_wait_for_a_block_and_find_what_took_its_coin_there() {
    let network = Network::solo();
    let node = &network[0];
    let [old, recent, pooled] = [0, 1, 2].map(|coin| payment(coin, 500));
    let genesis = node.tip();
    node.mine_only([&old]);
    node.mine(144);
    let block = node.mine_only([&recent]);
    node.accept([&pooled]);
    let tip = json!({"hash": block, "height": 146});
    assert_eq!(node.call("waitfornewblock", json!([0, genesis])), tip);
    assert_eq!(node.call("waitfornewblock", json!([1])), tip);

    let coin = |vout: u32| json!({"txid": ferro_chain::GENESIS_TXID.to_string(), "vout": vout});
    let options = json!({"mempool_only": false, "return_spending_tx": true});
    let outputs = json!([coin(1), coin(2), coin(3), {"txid": id(&recent), "vout": 9}]);
    let spends = node.call("gettxspendingprevout", json!([outputs, options]));
    assert_eq!([&spends[0]["spendingtx"], &spends[0]["blockhash"]], [&hex(&recent), &block]);
    assert_eq!(spends[1]["spendingtxid"], id(&pooled));
    assert!(spends[2]["spendingtxid"].is_null() && spends[3]["spendingtxid"].is_null());
    assert_eq!(node.error("gettxspendingprevout", json!([[coin(0)], options])).code, -1);
    assert_eq!(node.call("decoderawtransaction", json!([hex(&old)]))["txid"], id(&old));

    node.call("invalidateblock", json!([block]));
    let tips = node.call("getchaintips", json!([]));
    assert_eq!(tips[0], json!({"height": 146, "hash": block, "branchlen": 1, "status": "invalid"}));
    assert_eq!(tips[1]["status"], "active");
}

#[test]
fn a_stream_follows_a_ladder_by_a_rung_that_it_has_left() {
    let network = Network::solo();
    let (node, gateway) = (&network[0], network.gateway(0.., 1));
    crate::gateway::until_healthy(&gateway);
    let rungs = [2_000, 4_000, 8_000].map(|fee_sat| payment(0, fee_sat));
    let query = format!("?txid={}", id(&rungs[0]));
    let streams = [node, &gateway].map(|server| Events::open(server, &query, None));
    node.call("submitladder", json!([[], hexes(&rungs), 20]));
    node.mine_only([]);
    until("the climb", || node.holds([&rungs[1]]));
    let rival = payment(0, 50_000);
    node.mine_only([&rival]);
    for mut events in streams {
        let event = events.next("conflicted");
        assert_eq!((&event["by"], &event["children"]), (&hexes([&rival]), &ids(&rungs)));
    }
}
