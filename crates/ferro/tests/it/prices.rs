//! The floor, the going price, and wallets that send a parent and its child apart.

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use serde_json::json;

use crate::harness::*;

/// A transaction of about `pad` vbytes that pays exactly `sat_per_vbyte`.
fn paying(coin: u32, sat_per_vbyte: u64, pad: usize) -> Tx {
    let shape = TxBuilder::new([Utxo::genesis(coin)]).pad(pad);
    shape.clone().fee_sat(sat_per_vbyte * u64::from(shape.build().vsize())).build()
}

/// A feerate of `getmempoolinfo`, in sat for 1,000 vbytes.
fn info(node: &Node, field: &str) -> u64 {
    sat(&node.call("getmempoolinfo", json!([]))[field])
}

#[test]
fn the_floor_falls_to_the_price_of_a_block() {
    let network =
        Network::start("--nodes 1 --builders 1 --block-vbytes 100000 --builder-pool-vbytes 200000");
    let node = &network[0];
    for coin in 0..120 {
        let tx = paying(coin, 100 + u64::from(coin), 1_900);
        node.accept([&tx]);
        node.call("abandonpackage", json!([id(&tx)]));
    }
    let floor = info(node, "mempoolminfee");
    assert!(floor > 100_000);
    node.mine(1);
    assert_eq!(info(node, "mempoolminfee"), floor);

    let block: Vec<Tx> = (0..49).map(|at| paying(1_000 + at, 60 - u64::from(at), 1_900)).collect();
    node.mine_only(&block);
    assert_eq!(info(node, "mempoolminfee"), 13_000, "the 48th reaches 95% of the limit");
    node.mine_only([]);
    assert_eq!(info(node, "mempoolminfee"), 1_000);
}

#[test]
fn a_relay_hears_the_builders_reports_and_remembers_what_blocks_cost() {
    let network = Network::start("--nodes 4 --builders 3 --block-vbytes 20000");
    let relay = &network[3];
    until("reports", || relay.metric("ferro_price_reports") == 3.0);
    assert_eq!(info(relay, "goingprice"), 1_000);

    let backlog: Vec<Tx> = (0..70).map(|coin| paying(coin, 7, 850)).collect();
    backlog.iter().for_each(|tx| drop(network[0].accept([tx])));
    network.until_all("the price", |node| info(node, "goingprice") == 7_001);
    network.mine(2);

    // The blocks' prices are kept on its disk.
    relay.call("stop", json!([]));
    relay.until_gone();
    relay.start();
    assert_eq!(info(relay, "blockprice"), 7_000);
}

#[test]
fn a_parent_and_its_child_sent_apart_are_saved_and_sent_as_a_package() {
    let network = Network::start("--nodes 3 --builders 2");
    let wallet = &network[2];
    let [parent, child] = &rescue(0, 1, 10_000);
    assert_eq!(wallet.error("sendrawtransaction", json!([hex(parent)])).code, -26);
    assert_eq!(wallet.pool(), []);

    let verdict = wallet.call("testmempoolaccept", json!([[hex(child)]]));
    assert_eq!((verdict.as_array().unwrap().len(), &verdict[0]["allowed"]), (1, &json!(true)));
    assert_eq!(verdict[0]["vsize"], child.vsize());
    assert_eq!(wallet.call("sendrawtransaction", json!([hex(child)])), id(child));
    assert_eq!(wallet.status(child)["txids"], ids([parent, child]));
    until("receipts", || wallet.status(child)["builders"]["holding"] == 2);
}

#[test]
fn a_setting_sends_every_transaction_by_courier() {
    let network = Network::start("--nodes 3 --builders 2 --set courier.every_transaction=true");
    let (wallet, tx) = (&network[2], payment(0, 1_000));
    wallet.call("sendrawtransaction", json!([hex(&tx)]));
    until("receipts", || wallet.status(&tx)["builders"]["holding"] == 2);
}
