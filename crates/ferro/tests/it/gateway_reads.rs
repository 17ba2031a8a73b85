//! Which nodes a gateway believes: not a twin, a stranger, or one that lacks a block or a change.

use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use ferro_chain::Tx;
use ferro_launcher::NodeEntry;
use serde_json::{Value, json};

use crate::gateway::{health, knows, until_down, until_healthy};
use crate::harness::*;
use crate::tap::{Gate, Tap, with_guard, with_hung_disk, with_wrong_clock};
use crate::watching::Events;

/// Longer than a read is left to one node.
pub const FAR: Duration = Duration::from_millis(500);

pub fn cut_off(node: &Node) {
    node.call("setnetworkactive", json!([false]));
}

fn until_warned(gateway: &Node, words: &str) {
    until(words, || health(gateway).1["warnings"].to_string().contains(words));
}

/// The results of one batch.
pub fn batch(node: &Node, calls: &[(&str, Value)]) -> Vec<Value> {
    let replies = RUNTIME.block_on(node.client.batch(calls.iter().cloned())).unwrap();
    replies.into_iter().map(|reply| reply.parse().unwrap()).collect()
}

#[test]
fn a_node_with_two_addresses_is_one_copy() {
    let network = Network::solo();
    let twin = Tap::new(&network[0], "submitpackage", Duration::ZERO);
    let gateway = network.gateway_to(&[network[0].entry.clone(), twin.entry.clone()], 2);
    let doubt = gateway.error("submitpackage", json!([hexes([&payment(0, 500)])]));
    assert_eq!((doubt.code, &doubt.data.unwrap()["copies"]), (-20, &json!(1)));
    until_warned(&gateway, "one disk is not two");
}

#[test]
fn a_node_of_another_network_is_neither_read_nor_given_packages() {
    let (network, other) = (Network::start("--nodes 2 --builders 1"), Network::solo());
    network.mine(2);
    other.mine(9);
    let entries = [&other[0], &network[0], &network[1]].map(|node| node.entry.clone());
    let gateway = network.gateway_to(&entries, 2);
    assert_eq!(gateway.tip(), network[0].tip());
    until_warned(&gateway, "network file");
    gateway.accept([&payment(0, 500)]);
    assert!(!knows(&other[0], &payment(0, 500)));
}

#[test]
fn a_node_of_another_network_is_not_believed_for_being_the_only_one_up() {
    let (network, other) = (Network::start("--nodes 2 --builders 1"), Network::solo());
    other.mine(9);
    network.iter().for_each(Node::kill);
    let entries = [&other[0], &network[0], &network[1]].map(|node| node.entry.clone());
    let gateway = network.stopped_gateway(&entries, 1, 1_000);
    gateway.spawn();
    until("the gateway", || TcpStream::connect(gateway.address()).is_ok());
    until("the stranger", || health(&gateway).1["nodes"][0]["up"] == true);
    assert_eq!(gateway.error("getblockcount", json!([])).code, -28);
    // It may as well be one of ours, so it still gets a rescue.
    let doubt = gateway.error("submitpackage", json!([hexes([&payment(0, 500)])]));
    assert!(doubt.code == -20 && other[0].holds([&payment(0, 500)]));
    assert_eq!(health(&gateway).1["status"], "failing");

    network.iter().for_each(Node::spawn);
    until("our own chain", || gateway.try_call("getblockcount", json!([])) == Ok(json!(0)));
}

#[test]
fn a_node_whose_machine_has_rebooted_is_not_tried_on_each_old_connection() {
    const CONNECTIONS: usize = 64;
    let network = Network::solo();
    let tap = Tap::new(&network[0], "getblockcount", 2 * FAR);
    let gateway = network.gateway_to(std::slice::from_ref(&tap.entry), 1);
    until_healthy(&gateway);
    thread::scope(|scope| {
        (0..CONNECTIONS)
            .for_each(|_| _ = scope.spawn(|| gateway.try_call("getblockcount", json!([]))));
    });
    tap.reboot();
    let tip = network[0].mine_only([]);
    until("the node to be heard", || {
        gateway.try_call("waitfornewblock", json!([1])).unwrap_or_default()["hash"] == tip
    });
    assert!(tap.resets() < CONNECTIONS / 2, "{} calls were lost", tap.resets());
}

#[test]
fn a_node_whose_clock_is_wrong_is_named_and_still_used() {
    let network = Network::solo();
    let entry = with_wrong_clock(&network[0]);
    let warning = format!("the clock of {}", entry.rpc);
    let gateway = network.gateway_to(&[entry], 1);
    until_warned(&gateway, &warning);
    gateway.accept([&payment(0, 500)]);
}

#[test]
fn a_node_that_is_behind_is_not_read_however_near_it_is() {
    let network = Network::start("--nodes 2 --builders 1");
    let far = Tap::new(&network[0], "getblockcount", FAR);
    cut_off(&network[1]);
    network[0].mine(20);
    let gateway = network.gateway_to(&[network[1].entry.clone(), far.entry.clone()], 2);
    assert_eq!(gateway.call("getblockcount", json!([])), 20);
}

#[test]
fn a_lost_branch_neither_moves_the_tip_on_a_tie_nor_confirms_a_payment() {
    let network = Network::start("--nodes 2 --builders 2");
    let gateway = network.gateway(0.., 2);
    let (winner, loser, lost) = (&network[0], &network[1], payment(1, 1_000));
    cut_off(loser);
    let first = winner.mine_only([&payment(1, 2_000)]);
    until("the first block", || gateway.tip() == first);
    loser.mine_only([&lost]);
    assert_eq!(gateway.call("waitfornewblock", json!([1_000, first]))["hash"], first);
    winner.mine(5);
    until_warned(&gateway, "not on the best tip");
    assert_eq!(gateway.error("getrawtransaction", json!([id(&lost), 1])).code, -5);
}

#[test]
fn a_lost_branch_tells_of_no_confirmation() {
    let network = Network::start("--nodes 2 --builders 2");
    let (gateway, tx) = (network.gateway(0.., 2), payment(1, 1_000));
    until_healthy(&gateway);
    gateway.accept([&tx]);
    let mut events = Events::open(&gateway, "", None);
    cut_off(&network[1]);
    network[0].mine_only([]);
    let tip = network[0].mine_only([]);
    until("the blocks", || gateway.tip() == tip);
    network[1].mine_only([&tx]);
    network[0].mine_only([&tx]);
    assert_eq!(events.next("confirmed")["height"], 3);
}

/// Three builders that are cut off from each other, a stream, and a payment that only the first has confirmed.
fn confirmed_at_one_of_three(network: &Network) -> (Node, Events, Tx) {
    let (gateway, tx) = (network.gateway(0.., 2), payment(1, 1_000));
    until_healthy(&gateway);
    let mut events = Events::open(&gateway, "", None);
    gateway.accept([&tx]);
    network.until_all("the payment", |node| knows(node, &tx));
    network.iter().for_each(cut_off);
    network[0].mine_only([&tx]);
    while events.next_of(&["missed", "confirmed"])["event"] == "missed" {}
    (gateway, events, tx)
}

#[test]
fn a_node_on_a_losing_branch_tells_of_no_displacement() {
    let network = Network::start("--nodes 3 --builders 3");
    let (gateway, mut events, _) = confirmed_at_one_of_three(&network);
    until_warned(&gateway, "tip");
    network[1].accept([&payment(1, 9_000)]);
    thread::sleep(FAR);
    let mark = payment(3, 1_000);
    gateway.accept([&mark]);
    let told = std::iter::repeat_with(|| events.next_of(&["saved", "displaced", "missed"]));
    let mut told = told.take_while(|it| it["txids"] != ids([&mark]));
    assert_eq!(told.find(|it| it["node"] == network[1].entry.rpc), None);
}

#[test]
fn a_confirmation_that_was_told_is_not_taken_back_by_a_read() {
    let network = Network::start("--nodes 3 --builders 3");
    let (gateway, _, _) = confirmed_at_one_of_three(&network);
    network[0].kill();
    assert_eq!(gateway.error("getblockcount", json!([])).code, -28);
}

#[test]
fn a_gap_is_told_when_the_tip_moves_to_nodes_that_never_had_the_last() {
    let network = Network::start("--nodes 3 --builders 3");
    let (_gateway, mut events, _) = confirmed_at_one_of_three(&network);
    (0..2).for_each(|_| _ = network[1].mine_only([]));
    events.next("missed");
}

#[test]
fn a_node_that_cannot_save_what_it_lacks_is_not_heard() {
    let network = Network::start("--nodes 3 --builders 1");
    let (gateway, [old, new]) =
        (network.gateway(0.., 2), [1_000, 5_000].map(|fee| payment(0, fee)));
    until_healthy(&gateway);
    gateway.accept([&old]);
    network.until_all("the payment", |node| knows(node, &old));
    let mut events = Events::open(&gateway, "", None);
    network[2].fill_disk();
    gateway.accept([&new]);
    until_warned(&gateway, "storage-failed");
    network.mine(1);
    until("the conflict", || network[2].status(&old)["state"] == "conflicted");
    thread::sleep(FAR);
    let mark = payment(3, 1_000);
    gateway.accept([&mark]);
    let told = std::iter::repeat_with(|| events.next_of(&["saved", "conflicted", "missed"]));
    let told = Vec::from_iter(told.take_while(|it| it["txids"] != ids([&mark])));
    assert!(told.iter().all(|it| it["event"] != "conflicted"), "{told:?}");
    // It may have told of a displacement before that, and no ending will follow.
    assert!(told.iter().any(|it| it["event"] == "missed"), "{told:?}");
}

#[test]
fn a_node_that_is_behind_holds_copies_but_judges_nothing() {
    let network = Network::start("--nodes 2 --builders 1");
    let (gateway, paid) = (network.gateway(0.., 2), payment(1, 1_000));
    gateway.accept([&paid]);
    cut_off(&network[1]);
    network[0].mine(6);
    until("the blocks", || gateway.tip() == network[0].tip());
    gateway.refuse("bad-txns-inputs-missingorspent", [&payment(1, 2_000)]);
    assert_eq!(gateway.status(&paid)["confirmations"], 6);
    gateway.accept([&payment(2, 1_000)]);
    assert!(knows(&network[1], &payment(2, 1_000)));

    // With nobody else to take it, a rescue is still sent, but not vouched for.
    network[0].kill();
    let doubt = gateway.error("submitpackage", json!([hexes([&payment(3, 1_000)])]));
    assert!(doubt.code == -20 && network[1].holds([&payment(3, 1_000)]));
}

#[test]
fn a_record_that_blocks_have_ended_is_not_told_again_for_a_node_on_an_old_tip() {
    let network = Network::start("--nodes 2 --builders 1");
    let imports = Tap::new(&network[0], "importpackage", Duration::ZERO);
    let gateway = network.gateway_to(&[imports.entry.clone(), network[1].entry.clone()], 2);
    let [ended, marker] = [0, 1].map(|coin| payment(coin, 500));
    until_healthy(&gateway);
    gateway.call("sendrawtransaction", json!([hex(&ended)]));
    cut_off(&network[1]);
    let (mut events, before) = (Events::open(&network[0], "", None), imports.count());
    network[0].mine(30);
    events.next("ended");
    until("the old copy to be offered", || imports.count() > before);
    thread::sleep(FAR);
    network[0].accept([&marker]);
    assert_eq!(events.next("saved")["txids"], ids([&marker]));
}

#[test]
fn a_parent_is_paired_with_its_child_by_a_node_that_was_behind_when_it_came() {
    let network = Network::start("--nodes 2 --builders 2");
    let (gateway, [parent, child]) = (network.gateway(0.., 2), rescue(0, 1, 5_000));
    cut_off(&network[1]);
    network[0].mine_only([]);
    until("the first branch", || gateway.tip() == network[0].tip());
    assert_eq!(gateway.error("sendrawtransaction", json!([hex(&parent)])).code, -26);
    network[1].mine(2);
    until("the other branch", || gateway.tip() == network[1].tip());
    assert_eq!(gateway.call("sendrawtransaction", json!([hex(&child)])), id(&child));
}

#[test]
fn a_paired_parent_is_abandoned_with_its_child_though_a_node_had_forgotten_it() {
    let network = Network::start("--nodes 2 --builders 1");
    let gateway = network.gateway(0.., 2);
    let [parent, child] = rescue(0, 1, 5_000);
    until_healthy(&gateway);
    assert_eq!(gateway.error("sendrawtransaction", json!([hex(&parent)])).code, -26);
    network[1].kill();
    network[1].start();
    until("the restart", || network[1].answers() && health(&gateway).1["status"] == "ok");
    // Gossip gets there before the call does.
    network[0].accept([&parent, &child]);
    until("gossip", || network[1].holds([&parent, &child]));
    gateway.call("sendrawtransaction", json!([hex(&child)]));
    gateway.call("abandonpackage", json!([id(&parent)]));
    network.until_all("the child to end", |node| !knows(node, &child));
}

#[test]
fn a_refill_does_not_wait_for_a_source_whose_disk_hangs() {
    let network = Network::start("--nodes 3 --builders 1");
    let hung = Tap::new(&network[0], r#""ids""#, 2 * PATIENCE);
    let tx = payment(0, 500);
    network.gateway_to(&[0, 1].map(|at| network[at].entry.clone()), 2).accept([&tx]);
    let entries = [&hung.entry, &network[1].entry, &network[2].entry].map(Clone::clone);
    let gateway = network.gateway_to(&entries, 2);
    until("the copy", || knows(&network[2], &tx));
    until("the end of the refill", || health(&gateway).1["nodes"][2]["refilled"] == true);
}

#[test]
fn a_record_that_only_a_hung_disk_has_holds_up_no_refill_and_no_later_repair() {
    let network = Network::start("--nodes 3 --builders 1");
    let hung = Tap::new(&network[0], r#""ids""#, 2 * PATIENCE);
    let entries = [&hung.entry, &network[1].entry, &network[2].entry].map(Clone::clone);
    let gateway = network.gateway_to(&entries, 2);
    until_healthy(&gateway);
    network[0].accept([&payment(0, 500)]);
    until_warned(&gateway, "gives no records");
    network[2].kill();
    until_down(&gateway, 2);
    network[2].start();
    until("the refill", || health(&gateway).1["nodes"][2]["refilled"] == true);
    network[1].accept([&payment(1, 500)]);
    until("the copy", || knows(&network[2], &payment(1, 500)));
}

#[test]
fn nodes_are_refilled_while_the_disk_of_the_only_refilled_one_hangs() {
    let network = Network::start("--nodes 3 --builders 1");
    let entries = [with_hung_disk(&network[0]), network[1].entry.clone(), network[2].entry.clone()];
    let gateway = network.gateway_with_patience(&entries, 2, 200);
    until_healthy(&gateway);
    network[0].accept([&payment(0, 500)]);
    // If the first node misses a probe, the others go on. It then lacks this for ever, so that
    // chance cannot pass for a cure.
    network[1..].iter().for_each(|node| drop(node.accept([&payment(1, 500)])));
    for at in 1..3 {
        network[at].kill();
        until_down(&gateway, at);
    }
    network[1..].iter().for_each(Node::start);
    until("the restarts", || network[1..].iter().all(Node::answers));
    let are_refilled = || {
        let report = health(&gateway).1;
        (0..3).all(|at| report["nodes"][at]["refilled"] == true)
    };
    // Three times as long as a page is waited for.
    let end = Instant::now() + Duration::from_secs(15);
    until("the refills", || are_refilled() || Instant::now() > end);
    assert!(are_refilled());
}

/// Has `txs` acknowledged by the first two of three nodes, and restarts the other two without them.
fn leave_only_with_the_first(network: &Network, gateway: &Node, txs: &[Tx]) {
    until_healthy(gateway);
    network[2].kill();
    until_down(gateway, 2);
    txs.iter().for_each(|tx| drop(gateway.accept([tx])));
    network[1].kill();
    until_down(gateway, 1);
    network[1].wipe();
    network[1..].iter().for_each(Node::start);
}

fn are_refilled(gateway: &Node, mut nodes: std::ops::Range<usize>) -> bool {
    let report = health(gateway).1;
    nodes.all(|at| report["nodes"][at]["refilled"] == true)
}

#[test]
fn nodes_that_were_refilled_without_a_hung_one_do_not_answer_in_its_place() {
    let network = Network::start("--nodes 3 --builders 1");
    let hung = with_guard(&network[0], |request| {
        if request.contains(r#""ids""#) {
            thread::sleep(4 * PATIENCE);
        } else if request.contains("listpackages") {
            thread::sleep(FAR);
        }
        true
    });
    let entries = [hung, network[1].entry.clone(), network[2].entry.clone()];
    let gateway = network.gateway_with_patience(&entries, 2, 600);
    leave_only_with_the_first(&network, &gateway, &[payment(0, 500)]);
    until("the refills", || are_refilled(&gateway, 0..3));
    assert_eq!(gateway.call("listpackages", json!([]))["total"], 1);
}

#[test]
fn the_only_refilled_node_is_waited_for_if_it_is_merely_slow() {
    let network = Network::start("--nodes 3 --builders 1");
    let streams = Arc::new(AtomicUsize::new(0));
    let opened = streams.clone();
    let slow = with_guard(&network[0], move |request| {
        opened.fetch_add(request.starts_with("GET /events").into(), Relaxed);
        // Longer than a page and a record are waited for together.
        if request.contains(r#""ids""#) && !request.contains(r#""limit":1,"#) {
            thread::sleep(Duration::from_secs(12));
        }
        true
    });
    let entries = [slow, network[1].entry.clone(), network[2].entry.clone()];
    let gateway = network.gateway_with_patience(&entries, 2, 300);
    let txs = [0, 1].map(|coin| payment(coin, 500));
    leave_only_with_the_first(&network, &gateway, &txs);
    until("a refill", || are_refilled(&gateway, 1..3));
    // On a busy machine it can miss a probe. It is then down, and its stream is opened anew.
    until("the first node", || are_refilled(&gateway, 0..1));
    let has_all = |node| txs.iter().all(|tx| knows(node, tx));
    assert!(network[1..].iter().all(has_all) || streams.load(Relaxed) > 1);
}

/// Of the two relays that have acknowledged a payment, the first is down and the second is empty.
fn gateway_whose_nodes_lack_a_payment(network: &Network) -> Node {
    let (nodes, gateway) = (&network[1..], network.gateway(1.., 2));
    until_healthy(&gateway);
    nodes[2].kill();
    until_down(&gateway, 2);
    gateway.accept([&payment(0, 500)]);
    nodes[..2].iter().for_each(Node::kill);
    (0..2).for_each(|at| until_down(&gateway, at));
    nodes[1].wipe();
    // The builder forgets it too, so that no pool has it.
    network[0].kill();
    network[0].wipe();
    network[0].spawn();
    until("the builder", || network[0].try_call("assumeready", json!([])).is_ok());
    nodes[1..].iter().for_each(Node::start);
    until("the refills", || are_refilled(&gateway, 1..3));
    gateway
}

#[test]
fn nothing_is_listed_while_no_node_that_is_up_has_what_was_acknowledged() {
    let network = Network::start("--nodes 4 --builders 1");
    let gateway = gateway_whose_nodes_lack_a_payment(&network);
    assert_eq!(gateway.error("listpackages", json!([])).code, -28);
    network[1].start();
    let mut listing = Value::Null;
    until("a listing", || {
        gateway.try_call("listpackages", json!([])).map(|it| listing = it).is_ok()
    });
    assert_eq!(listing["total"], 1);
}

#[test]
fn a_node_that_missed_a_change_is_not_taken_to_have_it_from_an_emptied_one() {
    let network = Network::start("--nodes 4 --builders 1");
    let (nodes, cut) = (&network[1..], Gate::default());
    let is_cut = cut.clone();
    let far = with_guard(&nodes[2], move |_| !is_cut.is_shut());
    let gateway = network.gateway_to(&[nodes[0].entry.clone(), nodes[1].entry.clone(), far], 2);
    until_healthy(&gateway);
    cut.shut();
    until_down(&gateway, 2);
    gateway.accept([&payment(0, 500)]);
    nodes[..2].iter().for_each(Node::kill);
    (0..2).for_each(|at| until_down(&gateway, at));
    nodes[1].wipe();
    nodes[1].start();
    cut.open();
    until("the refills", || are_refilled(&gateway, 1..3));
    assert_eq!(gateway.error("listpackages", json!([])).code, -28);
}

#[test]
fn no_pool_is_read_while_no_node_that_is_up_has_what_was_acknowledged() {
    let network = Network::start("--nodes 4 --builders 1");
    let (gateway, tx) = (gateway_whose_nodes_lack_a_payment(&network), payment(0, 500));
    let coin = tx.outpoints().next().unwrap();
    let refused = [
        ("getrawmempool", json!([])),
        ("gettxout", json!([coin.txid, coin.vout])),
        ("getrawtransaction", json!([id(&tx)])),
        ("sendrawtransaction", json!([hex(&child_of(&tx, 0, 500))])),
    ];
    thread::scope(|scope| {
        for (method, params) in refused {
            let gateway = &gateway;
            scope.spawn(move || assert_eq!(gateway.error(method, params).code, -28, "{method}"));
        }
    });
    until_warned(&gateway, "pool is not read");
    // A rescue can still be priced and sent.
    gateway.call("gettxout", json!([coin.txid, coin.vout, false]));
    gateway.call("estimatesmartfee", json!([2]));
    gateway.accept([&payment(1, 500)]);
    network[1].start();
    until("the payment", || gateway.try_call("getrawtransaction", json!([id(&tx)])).is_ok());
}

#[test]
fn a_pool_is_not_read_while_its_node_is_offering_its_records_again() {
    const PAYMENTS: u32 = 10_000;
    let network = Network::solo();
    let gateway = network.gateway(0.., 1);
    let send = |coin| ("sendrawtransaction", json!([hex(&payment(coin, 500))]));
    batch(&gateway, &Vec::from_iter((0..PAYMENTS).map(send)));
    for _ in 0..3 {
        network[0].kill();
        network[0].spawn();
        let mut pool = Value::Null;
        until("a read", || {
            gateway.try_call("getmempoolinfo", json!([])).map(|it| pool = it).is_ok()
        });
        assert_eq!(pool["size"], PAYMENTS);
    }
}

#[test]
fn a_gateway_that_starts_later_reads_no_pool_from_those_nodes_either() {
    let network = Network::start("--nodes 4 --builders 1");
    let gateway = gateway_whose_nodes_lack_a_payment(&network);
    gateway.kill();
    gateway.start();
    until("the refills", || are_refilled(&gateway, 1..3));
    assert_eq!(gateway.error("getrawmempool", json!([])).code, -28);
}

#[test]
fn a_node_that_is_complete_for_a_gateway_with_fewer_nodes_is_not_so_for_ours() {
    let network = Network::start("--nodes 4 --builders 1");
    let gateway = gateway_whose_nodes_lack_a_payment(&network);
    let other = network.gateway(2.., 2);
    until("the other's listing", || other.try_call("listpackages", json!([])).is_ok());
    // The first wait gives its word time to spread.
    (0..2).for_each(|_| assert_eq!(gateway.error("getrawmempool", json!([])).code, -28));
}

#[test]
fn a_gateway_that_starts_while_one_node_is_down_reads_the_pool_of_those_that_kept_running() {
    let network = Network::start("--nodes 4 --builders 1");
    let (gateway, tx) = (network.gateway(1.., 2), payment(0, 500));
    gateway.accept([&tx]);
    for node in &network[2..] {
        let run = node.post("{}").header("Ferro-Node").map(str::to_owned);
        until("a complete refill", || node.call("notecomplete", json!([run])) != json!([]));
    }
    [&gateway, &network[1]].into_iter().for_each(Node::kill);
    gateway.start();
    until("the pool", || gateway.try_call("getrawmempool", json!([])) == Ok(ids([&tx])));
}

#[test]
fn nodes_on_an_old_tip_do_not_cover_for_the_one_that_has_the_blocks() {
    let network = Network::start("--nodes 3 --builders 1");
    let (gateway, tx) = (network.gateway(0.., 2), payment(0, 500));
    until_healthy(&gateway);
    gateway.accept([&tx]);
    network[1..].iter().for_each(cut_off);
    network[0].mine_only([]);
    until("the block", || gateway.tip() == network[0].tip());
    let mut events = Events::open(&gateway, "", None);
    network[0].kill();
    events.next("missed");
}

#[test]
fn a_gap_in_the_events_is_told_for_as_long_as_a_refill_keeps_it_open() {
    let network = Network::start("--nodes 2 --builders 1");
    network[0].accept([&payment(0, 500)]);
    let unrepaired = Tap::new(&network[1], "importpackage", 2 * PATIENCE);
    let entries = [network[0].entry.clone(), unrepaired.entry.clone()];
    let gateway = network.gateway_with_patience(&entries, 1, 400);
    let mut events = Events::open(&gateway, "", None);
    (0..4).for_each(|_| _ = events.next("missed"));
}

/// Has a payment acknowledged while only the first builder is on the tip. The second then overtakes it.
fn parent_that_the_tip_lacks(network: &Network, gateway: &Node) -> Tx {
    until_healthy(gateway);
    cut_off(&network[1]);
    network[0].mine_only([]);
    until("the first branch", || gateway.tip() == network[0].tip());
    let parent = payment(0, 500);
    gateway.accept([&parent]);
    network[1].mine(2);
    until("the other branch", || gateway.tip() == network[1].tip());
    parent
}

#[test]
fn a_child_is_not_refused_for_an_acknowledged_parent_that_the_node_on_the_tip_lacks() {
    let network = Network::start("--nodes 2 --builders 2");
    let unrepaired = Tap::new(&network[1], "importpackage", PATIENCE);
    let gateway = network.gateway_to(&[network[0].entry.clone(), unrepaired.entry.clone()], 1);
    let parent = parent_that_the_tip_lacks(&network, &gateway);
    let child = json!([hex(&child_of(&parent, 0, 500))]);
    assert_eq!(gateway.error("sendrawtransaction", child).code, -28);
}

#[test]
fn a_child_waits_for_the_repair_that_brings_its_parent_to_the_node_on_the_tip() {
    let network = Network::start("--nodes 2 --builders 2");
    let slow = Tap::new(&network[1], "importpackage", 6 * FAR);
    let entries = [network[0].entry.clone(), slow.entry.clone()];
    let gateway = network.gateway_with_patience(&entries, 1, 4_000);
    let parent = parent_that_the_tip_lacks(&network, &gateway);
    gateway.accept([&child_of(&parent, 0, 500)]);
}

#[test]
fn a_child_that_waits_for_a_repair_does_not_come_after_the_rest_of_its_batch() {
    let network = Network::start("--nodes 2 --builders 2");
    let slow = Tap::new(&network[1], "importpackage", 6 * FAR);
    let entries = [network[0].entry.clone(), slow.entry.clone()];
    let gateway = network.gateway_with_patience(&entries, 1, 4_000);
    parent_that_the_tip_lacks(&network, &gateway);
    let parent = payment(1, 500);
    let calls = [&child_of(&parent, 0, 500), &parent].map(|it| ("sendrawtransaction", [hex(it)]));
    let replies = RUNTIME.block_on(gateway.client.batch(calls)).unwrap();
    let are_accepted = replies.into_iter().map(|it| it.parse::<String>().is_ok());
    assert_eq!(Vec::from_iter(are_accepted), [false, true]);
}

#[test]
fn a_read_waits_for_a_node_that_has_what_was_acknowledged() {
    let network = Network::start("--nodes 2 --builders 1");
    cut_off(&network[1]);
    let late = Tap::new(&network[0], "sendrawtransaction", FAR);
    let gateway = network.gateway_to(&[late.entry.clone(), network[1].entry.clone()], 1);
    until_healthy(&gateway);
    let tx = payment(0, 500);
    let calls = [("sendrawtransaction", json!([hex(&tx)])), ("gettxout", json!([id(&tx), 0]))];
    assert_eq!(batch(&gateway, &calls)[1]["confirmations"], 0);
}

#[test]
fn a_far_pool_that_has_a_payment_is_waited_for_though_a_near_one_that_refused_it_answers() {
    let network = Network::start("--nodes 2 --builders 1");
    let (far, near) = (Tap::new(&network[0], "gettxout", FAR), &network[1]);
    let gateway = network.gateway_to(&[near.entry.clone(), far.entry.clone()], 2);
    until_healthy(&gateway);
    cut_off(near);
    let [tx, rival] = [2_000, 5_000].map(|fee_sat| payment(0, fee_sat));
    near.accept([&rival]);
    near.call("abandonpackage", json!([id(&rival)]));
    gateway.accept([&tx]);
    assert_eq!(gateway.call("gettxout", json!([id(&tx), 0]))["confirmations"], 0);

    // A gateway that has not seen the refusal goes by what the nodes count.
    gateway.kill();
    gateway.start();
    until_healthy(&gateway);
    assert_eq!(gateway.call("gettxout", json!([id(&tx), 0]))["confirmations"], 0);
}

#[test]
fn a_node_is_not_read_first_for_having_heard_of_no_rival() {
    let network = Network::start("--nodes 3 --builders 1");
    let (gateway, linked) = (network.gateway(1.., 2), &network[1]);
    let [tx, rival] = [2_000, 5_000].map(|fee_sat| payment(0, fee_sat));
    until_healthy(&gateway);
    gateway.accept([&tx]);
    cut_off(&network[2]);
    network[0].accept([&rival]);
    until("the rival", || linked.holds([&rival]));
    assert!(linked.call("getblockchaininfo", json!([]))["refused"].is_null());
    until("the rival to be read", || gateway.call("getrawmempool", json!([])) == ids([&rival]));
}

#[test]
fn a_block_that_one_node_has_pruned_is_read_from_another() {
    let network = Network::start("--nodes 2 --builders 1 --set chain.keep_blocks=24");
    let gateway = network.gateway_to(&[1, 0].map(|at| network[at].entry.clone()), 1);
    let first = network.mine(1).remove(0);
    (0..40).for_each(|_| _ = network.mine(1));
    until("pruning", || network[1].try_call("getblock", json!([first])).is_err());
    until("the tip", || gateway.tip() == network[0].tip());
    assert_eq!(gateway.call("getblock", json!([first]))["height"], 1);
}

#[test]
fn a_block_that_two_nodes_have_pruned_is_read_from_the_third() {
    let network = Network::start("--nodes 3 --builders 1 --set chain.keep_blocks=24");
    let slow = Tap::new(&network[0], r#""getblock""#, Duration::from_secs(6));
    let entries = [&network[1].entry, &network[2].entry, &slow.entry].map(Clone::clone);
    let gateway = network.gateway_with_patience(&entries, 2, 2_000);
    until_healthy(&gateway);
    let first = network.mine(1).remove(0);
    (0..40).for_each(|_| _ = network.mine(1));
    let has_pruned = |node: &Node| node.try_call("getblock", json!([first])).is_err();
    until("pruning", || network[1..].iter().all(has_pruned));
    until("the tip", || gateway.tip() == network[0].tip());
    assert_eq!(gateway.call("getblock", json!([first]))["height"], 1);

    // A keeper whose disk hangs is not waited for without end.
    let hung = Tap::new(&network[0], r#""getblock""#, PATIENCE / 2);
    let entries = [&network[1].entry, &network[2].entry, &hung.entry].map(Clone::clone);
    let gateway = network.gateway_with_patience(&entries, 2, 200);
    until_healthy(&gateway);
    assert_eq!(gateway.error("getblock", json!([first])).code, -28);
}

#[test]
fn a_stale_block_that_only_one_node_of_three_has_is_found() {
    let network = Network::start("--nodes 3 --builders 1");
    let (builder, relays) = (&network[0], &network[1..]);
    relays.iter().for_each(Node::kill);
    let stale = builder.mine_only([&payment(0, 1_000)]);
    builder.call("invalidateblock", json!([stale]));
    builder.mine(2);
    relays.iter().for_each(Node::start);
    network.until_all("the tip", |node| node.tip() == builder.tip());

    // A new gateway asks its nodes in the order of its list.
    let entries = [1, 2, 0].map(|at| network[at].entry.clone());
    let gateway = network.gateway_with_patience(&entries, 2, 10_000);
    until_healthy(&gateway);
    assert!(relays.iter().all(|it| it.error("getblockheader", json!([stale])).code == -5));
    assert_eq!(gateway.call("getblockheader", json!([stale]))["confirmations"], -1);
}

#[test]
fn a_block_is_not_denied_while_its_only_holder_is_still_on_it() {
    let network = Network::start("--nodes 3 --builders 2");
    let (loser, winner) = (&network[0], &network[1]);
    cut_off(loser);
    let stale = loser.mine_only([&payment(0, 1_000)]);
    winner.mine(2);
    until("the relay", || network[2].tip() == winner.tip());
    let gateway = network.gateway(0.., 2);
    until("the tip", || gateway.answers() && gateway.tip() == winner.tip());
    until("the loser", || health(&gateway).1["nodes"][0]["up"] == true);
    let code = |hash: &str| gateway.error("getblockheader", json!([hash])).code;
    until("a doubt", || code(&stale) == -28);
    until("a denial", || code(&"1".repeat(64)) == -5);

    loser.kill();
    until_down(&gateway, 0);
    assert_eq!(code(&stale), -28);
}

#[test]
fn long_polls_reach_no_node_and_later_calls_of_a_batch_wait_for_them() {
    let network = Network::solo();
    let tap = Tap::new(&network[0], "waitfornewblock", Duration::ZERO);
    let polled = Tap::new(&network[0], r#""longpollid":""#, Duration::ZERO);
    let [gateway, other] =
        [&tap, &polled].map(|it| network.gateway_to(std::slice::from_ref(&it.entry), 1));
    let genesis = gateway.tip();
    let request = json!([{"rules": ["segwit"], "longpollid": genesis}]);
    thread::scope(|scope| {
        let calls = [("waitfornewblock", json!([0, genesis])), ("getblockcount", json!([]))];
        let gateway = &gateway;
        let results = scope.spawn(move || batch(gateway, &calls));
        let template = scope.spawn(|| other.call("getblocktemplate", request));
        thread::sleep(FAR);
        network.mine(1);
        let results = results.join().unwrap();
        assert_eq!([&results[0]["height"], &results[1]], [1, 1]);
        assert_eq!(template.join().unwrap()["height"], 2);
    });
    assert_eq!([tap.count(), polled.count()], [0, 0]);
}

#[test]
fn a_record_that_only_a_full_disk_holds_is_not_called_sure() {
    let network = Network::start("--nodes 3 --builders 1");
    let (gateway, first) = (network.gateway(0.., 2), payment(0, 1_000));
    until_healthy(&gateway);
    gateway.accept([&first]);
    network.until_all("every copy", |node| knows(node, &first));
    until("a sure status", || gateway.status(&first)["may_be_stale"] == false);
    network[2].fill_disk();
    gateway.accept([&payment(0, 2_000)]);
    let status = gateway.try_call("getpackagestatus", json!([id(&first)]));
    assert!(status.is_err() || status.unwrap()["may_be_stale"] == true);
}

#[test]
fn two_emptied_nodes_do_not_make_each_other_sure() {
    let network = Network::start("--nodes 4 --builders 1");
    let (nodes, gateway, tx) = (&network[1..], network.gateway(1.., 3), payment(0, 1_000));
    gateway.accept([&tx]);
    nodes.iter().for_each(Node::kill);
    (0..3).for_each(|index| until_down(&gateway, index));
    nodes[..2].iter().for_each(Node::wipe);
    nodes[..2].iter().for_each(Node::start);
    until("the refills", || (0..2).all(|at| health(&gateway).1["nodes"][at]["refilled"] == true));
    assert_eq!(gateway.error("getpackagestatus", json!([id(&tx)])).code, -28);
}

#[test]
fn a_password_in_a_nodes_address_is_refused_and_not_repeated() {
    let network = Network::solo();
    let NodeEntry { rpc, .. } = &network[0].entry;
    let (rpc, file) = (rpc.replace("//", "//user:hidden@"), network.dir().join("gateway.toml"));
    let node = format!("[[nodes]]\nrpc = '{rpc}'\nauth = 'user:other'");
    let settings = format!("listen = '127.0.0.1:1'\nauth = 'wallet:secret'\ncopies = 1\n{node}");
    std::fs::write(&file, settings).unwrap();
    let mut check = std::process::Command::new(program());
    let output = check.args(["gateway", "--check", "--config"]).arg(file).output().unwrap();
    assert!(
        !output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("hidden")
    );
}
