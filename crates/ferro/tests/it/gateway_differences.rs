//! What a gateway says when its nodes have the same records and tip, and different pools.

use std::thread;
use std::time::{Duration, Instant};

use ferro_chain::Tx;
use ferro_rpc::client::CallError;
use serde_json::{Value, json};

use crate::gateway::{health, knows, until_down, until_healthy};
use crate::gateway_reads::{FAR, cut_off};
use crate::harness::*;
use crate::peers::contacts;
use crate::tap::Tap;

#[test]
fn a_node_without_peers_does_not_overrule_those_that_have_seen_a_rival() {
    let network = Network::start("--nodes 4 --builders 1");
    let (nodes, gateway) = (&network[1..], network.gateway(1.., 2));
    until_healthy(&gateway);
    let (parent, displaced) = (commitment(0), payment(5, 1_000));
    let rungs = [2_000, 16_000].map(|fee_sat| bump(&parent, 1, fee_sat).build());
    gateway.call("submitladder", json!([hexes([&parent]), hexes(&rungs), 50]));
    gateway.accept([&displaced]);
    network.until_all("both", |node| node.holds([&rungs[0], &displaced]));
    until("every copy", || nodes.iter().all(|it| knows(it, &parent) && knows(it, &displaced)));
    cut_off(&nodes[2]);
    let rival = payment(5, 9_000);
    network[0].accept([&bump(&parent, 2, 5_000).build()]);
    network[0].accept([&rival]);
    until("the climb", || nodes[..2].iter().all(|node| node.holds([&rungs[1], &rival])));

    // On a busy machine the gateway may doubt a node, and then says so.
    let sure = |tx| Some(gateway.status(tx)).filter(|it| it["may_be_stale"] == false);
    let is_waiting = |it: Value| it["state"] == "waiting" && it["refusal"].is_object();
    until("the gateway to hear of the cut", || sure(&displaced).is_some_and(is_waiting));
    for _ in 0..50 {
        assert!(sure(&displaced).is_none_or(is_waiting));
        assert!(sure(&parent).is_none_or(|it| it["txids"] == ids([&parent, &rungs[1]])));
    }
}

#[test]
fn a_node_without_peers_does_not_win_a_read_by_finding_what_a_rival_has_displaced() {
    let network = Network::start("--nodes 3 --builders 1");
    let gateway =
        network.gateway_with_patience(&[1, 2].map(|at| network[at].entry.clone()), 1, 4_000);
    until_healthy(&gateway);
    let [tx, rival] = [2_000, 9_000].map(|fee_sat| payment(0, fee_sat));
    gateway.accept([&tx]);
    network.until_all("the payment", |node| node.holds([&tx]));
    cut_off(&network[2]);
    network[0].accept([&rival]);
    until("the rival", || network[1].holds([&rival]));
    let entry = || gateway.try_call("getmempoolentry", json!([id(&tx)]));
    let is_denied = || matches!(entry(), Err(CallError::Rpc(error)) if error.code == -5);
    until("the gateway to hear of the cut", is_denied);
    (0..20).for_each(|_| assert!(entry().is_err()));
}

#[test]
fn a_listing_stays_with_one_node_although_another_would_answer_sooner() {
    let network = Network::start("--nodes 3 --builders 1");
    let (nodes, gateway) = (&network[1..], network.gateway(1.., 2));
    until_healthy(&gateway);
    // Only the first node sees the child that lifts one payment above the other.
    cut_off(&nodes[1]);
    let (lifted, other) = (payment(0, 500), payment(1, 2_000));
    let child = child_of(&lifted, 0, 50_000);
    network[0].accept([&lifted, &child]);
    until("the child", || nodes[0].holds([&child]));
    [&lifted, &other].into_iter().for_each(|tx| _ = gateway.accept([tx]));
    let page = |node: &Node, after: &Value| {
        node.try_call("listpackages", json!([{"limit": 1, "after": after}]))
    };
    let from_gateway = |after: &Value| {
        let mut answer = None;
        until("a page", || page(&gateway, after).map(|it| answer = Some(it)).is_ok());
        answer.unwrap()
    };
    let name = |page: &Value| page["packages"][0]["id"].clone();
    let tops = [0, 1].map(|at| name(&page(&nodes[at], &Value::Null).unwrap()));
    assert_ne!(tops[0], tops[1]);

    let first = from_gateway(&Value::Null);
    let at = tops.iter().position(|it| *it == name(&first)).unwrap();
    nodes[at].pause();
    let second = thread::scope(|scope| {
        let second = scope.spawn(|| from_gateway(&first["next"]));
        thread::sleep(Duration::from_millis(300));
        nodes[at].resume();
        second.join().unwrap()
    });
    assert!(name(&second) == tops[1 - at] && second["total"] == 1, "{second}");

    // The command line sends its arguments in this way.
    let by_args = json!({"args": [{"limit": 1, "after": first["next"]}]});
    until("a page by `args`", || gateway.try_call("listpackages", by_args.clone()).is_ok());

    // It may come back with another disk.
    nodes[at].kill();
    nodes[at].start();
    until("a refusal", || {
        gateway.error("listpackages", json!([{"after": first["next"]}])).code == -8
    });
}

/// Whether `is_wrong` ever holds. A gateway on a busy machine may answer -28 for a while first.
pub fn ever(mut is_wrong: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while start.elapsed() < PATIENCE {
        if is_wrong() {
            return true;
        }
        thread::sleep(Duration::from_millis(20));
    }
    false
}

/// A payment that only this node refuses. The node is cut off, and pools a rival that is not saved.
/// No gateway may run yet, or it could copy the rival first.
fn refused_by(node: &Node, coin: u32) -> Tx {
    let rival = payment(coin, 5_000);
    cut_off(node);
    node.accept([&rival]);
    node.call("abandonpackage", json!([id(&rival)]));
    payment(coin, 2_000)
}

/// A node that is behind with the last change is not asked once another has refused.
fn until_accepted(gateway: &Node, tx: &Tx) {
    until("the payment", || gateway.submit([tx])["package_msg"] == "success");
}

#[test]
fn a_payment_is_not_denied_while_only_a_node_that_refused_it_is_up() {
    let network = Network::start("--nodes 2 --builders 1");
    let tx = refused_by(&network[1], 0);
    let gateway = network.gateway(0.., 2);
    until_healthy(&gateway);
    gateway.accept([&tx]);
    network[0].kill();
    until_down(&gateway, 0);
    let is_denied = || gateway.try_call("gettxout", json!([id(&tx), 0])) == Ok(Value::Null);
    assert!(!ever(is_denied));
}

#[test]
fn only_the_reads_of_a_refused_payment_are_closed_and_only_while_another_pool_may_hold_it() {
    let network = Network::start("--nodes 3 --builders 1");
    let txs = [refused_by(&network[1], 0), refused_by(&network[2], 1)];
    let gateway = network.gateway(1.., 2);
    until_healthy(&gateway);
    txs.iter().for_each(|tx| until_accepted(&gateway, tx));
    let coin = |tx: &Tx| gateway.try_call("gettxout", json!([id(tx), 0]));
    let is_null = |tx: &Tx| coin(tx) == Ok(Value::Null);
    until("one of them", || txs.iter().any(|tx| coin(tx).is_ok()));
    (0..20).for_each(|_| assert!(!txs.iter().any(is_null)));

    // Now both pools lack the first.
    let rival = payment(0, 9_000);
    network[2].accept([&rival]);
    until("a denial that both bear out", || is_null(&txs[0]));
    network[2].kill();
    until_down(&gateway, 1);
    until("the other reads", || is_null(&payment(7, 1_000)) && coin(&txs[1]).is_ok());
}

#[test]
#[should_panic(expected = "known bug pool-that-refused-a-payment-is-read")]
fn a_coin_is_not_called_unspent_by_a_node_that_refused_its_spender() {
    let network = Network::start("--nodes 2 --builders 1");
    let parent = refused_by(&network[1], 0);
    let child = child_of(&parent, 0, 500);
    let gateway = network.gateway(0.., 2);
    until_healthy(&gateway);
    gateway.accept([&parent, &child]);
    network[0].kill();
    until_down(&gateway, 0);
    let is_unspent = |it: Value| it[0]["spendingtxid"].is_null();
    let coins = json!([[{"txid": id(&parent), "vout": 0}]]);
    let is_wrong = || gateway.try_call("gettxspendingprevout", coins.clone()).is_ok_and(is_unspent);
    assert!(!ever(is_wrong), "known bug pool-that-refused-a-payment-is-read");
}

#[test]
#[should_panic(expected = "known bug pool-that-refused-a-payment-is-read")]
fn no_payment_is_left_out_when_each_node_has_refused_another() {
    let network = Network::start("--nodes 3 --builders 1");
    let txs = [refused_by(&network[1], 0), refused_by(&network[2], 1)];
    let gateway = network.gateway(1.., 2);
    until_healthy(&gateway);
    txs.iter().for_each(|tx| until_accepted(&gateway, tx));
    let lacks_one = |pool: Value| txs.iter().any(|tx| !pool.to_string().contains(&id(tx)));
    let is_short = || gateway.try_call("getrawmempool", json!([])).is_ok_and(lacks_one);
    assert!(!ever(is_short), "known bug pool-that-refused-a-payment-is-read");
}

/// The builder and node 1 hear only each other, and so do nodes 2 and 3. A gateway fronts 1 and 2,
/// and its reads of the pool are slow at 1. Returns it, and a payment that is displaced but on the island.
fn displaced_but_on_an_island() -> (Network, Tap, Node, Tx) {
    let network = Network::start("--nodes 4 --builders 1 --courier off");
    network.iter().for_each(Node::kill);
    network.iter().for_each(|node| node.spawn_with("--set peers.outbound=0"));
    network.until_all("the restart", |node| node.try_call("assumeready", json!([])).is_ok());
    for (from, to) in [(1, 0), (2, 3)] {
        let peer = contacts(&network)[to];
        network[from].call("addnode", json!([format!("{}@{}", peer.id, peer.address), "add"]));
    }
    network.until_all("the links", |node| node.call("getpeerinfo", json!([])) != json!([]));
    let far = Tap::new(&network[1], "getrawmempool", FAR);
    let gateway = network.gateway_to(&[network[2].entry.clone(), far.entry.clone()], 2);
    until_healthy(&gateway);
    let [tx, rival] = [2_000, 9_000].map(|fee_sat| payment(0, fee_sat));
    gateway.accept([&tx]);
    until("the payment", || network[1..3].iter().all(|node| node.holds([&tx])));
    network[0].accept([&rival]);
    until("the rival", || network[1].holds([&rival]));
    (network, far, gateway, tx)
}

#[test]
fn a_node_on_an_island_does_not_overrule_one_that_has_seen_a_rival() {
    let (_network, _far, gateway, tx) = displaced_but_on_an_island();
    let is_surely_pooled = |it: Value| it["state"] == "pooled" && it["may_be_stale"] == false;
    let is_wrong =
        || gateway.try_call("getpackagestatus", json!([id(&tx)])).is_ok_and(is_surely_pooled);
    assert!(!ever(is_wrong));
}

#[test]
#[should_panic(expected = "known bug node-on-an-island-hides-a-rival")]
fn the_pool_of_a_node_on_an_island_is_not_read_while_another_has_seen_a_rival() {
    let (_network, _far, gateway, tx) = displaced_but_on_an_island();
    let is_stale = || gateway.try_call("getrawmempool", json!([])) == Ok(ids([&tx]));
    assert!(!ever(is_stale), "known bug node-on-an-island-hides-a-rival");
}

#[test]
#[should_panic(expected = "known bug node-on-an-island-hides-a-rival")]
fn an_island_is_not_preferred_to_a_node_that_has_restarted_since_it_saw_a_rival() {
    let (network, _far, gateway, tx) = displaced_but_on_an_island();
    // It must hear of the rival before it gets its record back.
    gateway.kill();
    network[1].kill();
    network[1].wipe();
    network[1].spawn_with("--set peers.outbound=0");
    until("the restart", || network[1].try_call("assumeready", json!([])).is_ok());
    let peer = contacts(&network)[0];
    _ = network[1].try_call("addnode", json!([format!("{}@{}", peer.id, peer.address), "add"]));
    until("the rival", || network[1].holds([&payment(0, 9_000)]));
    gateway.start();
    until("the refusal", || network[1].call("getblockchaininfo", json!([]))["refused"] == 1);
    until_healthy(&gateway);
    // This read is as quick at either node.
    let is_stale =
        || gateway.try_call("gettxout", json!([id(&tx), 0])).is_ok_and(|it| !it.is_null());
    assert!(!ever(is_stale), "known bug node-on-an-island-hides-a-rival");
}

#[test]
fn a_gateway_warns_when_none_of_its_nodes_has_a_peer() {
    let network = Network::start("--nodes 3 --builders 1");
    network[1..].iter().for_each(cut_off);
    let has_none = |node: &Node| node.call("getpeerinfo", json!([])) == json!([]);
    until("the cut", || network[1..].iter().all(has_none));
    let gateway = network.gateway(1.., 2);
    until_healthy(&gateway);
    assert_eq!(health(&gateway).1["status"], "degraded");

    network[1].call("setnetworkactive", json!([true]));
    until("health", || health(&gateway).1["status"] == "ok");
}

#[test]
fn the_nodes_agree_on_packages_that_were_soon_bumped_at_one_of_them() {
    let network = Network::start("--nodes 4 --builders 1");
    let (nodes, gateway) = (&network[1..], network.gateway(1.., 2));
    until_healthy(&gateway);
    // Some comparison is sure to come between the two calls of one of these.
    thread::scope(|scope| {
        for at in 0..40 {
            scope.spawn(move || {
                thread::sleep(Duration::from_millis(110) * at);
                nodes[0].accept(&rescue(2 * at, 2 * at + 1, 2_000));
                thread::sleep(Duration::from_millis(100) * (2 + at % 11));
                nodes[0].accept(&rescue(2 * at, 2 * at + 1, 5_000));
            });
        }
    });
    let digests = |node: &Node| node.call("getpackagedigests", json!([1]));
    until("the same records", || nodes.iter().all(|it| digests(it) == digests(&nodes[0])));
}
