//! The dashboard: its figures against the RPC's, and the page in a real browser.

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use serde_json::{Value, json};

use crate::harness::*;
use crate::tools;

fn read(node: &Node, path: &str) -> Value {
    node.http(&format!("GET /dashboard/{path}"), "", "").json()
}

/// More than one slice of the pool and of the saved packages.
fn fill(node: &Node) -> Vec<Tx> {
    let txs: Vec<Tx> =
        (0..20_000).map(|k| payment(k, u64::from(200 + k * 7_919 % 9_000))).collect();
    let calls = txs.iter().map(|tx| ("sendrawtransaction", json!([hex(tx)])));
    RUNTIME.block_on(node.client.batch(calls)).unwrap();
    txs
}

#[test]
fn every_band_lies_on_the_exact_diagram() {
    let network = Network::start("--nodes 1 --builders 1 --block-vbytes 700000");
    fill(&network[0]);
    let exact = network[0].call("getmempoolfeeratediagram", json!([]));
    let point =
        |json: &Value| (json["weight"].as_u64().map(|weight| weight / 4), Some(sat(&json["fee"])));
    let exact: Vec<_> = exact.as_array().unwrap().iter().map(point).collect();

    let diagram = read(&network[0], "diagram");
    let bands = diagram["bands"].as_array().unwrap().iter();
    let bands: Vec<_> =
        bands.map(|band| (band["vbytes"].as_u64(), band["fee_sat"].as_u64())).collect();
    assert!((128..400).contains(&bands.len()), "{} bands", bands.len());
    assert!(bands.iter().all(|band| exact.binary_search(band).is_ok()));
    assert_eq!(bands.last(), exact.last());
}

#[test]
fn pages_give_each_package_once_newest_first() {
    let network = Network::solo();
    let (node, txs) = (&network[0], fill(&network[0]));
    // The newest take over the places of some of the oldest.
    txs[..5].iter().for_each(|tx| _ = node.call("abandonpackage", json!([id(tx)])));
    let late: Vec<Tx> = (0..5).map(|k| payment(50_000 + k, 500)).collect();
    late.iter().for_each(|tx| _ = node.accept([tx]));
    let confirmed: Vec<&Tx> = txs[5..].iter().step_by(997).chain(&late).collect();
    node.mine_only(confirmed.iter().copied());

    let (mut listed, mut before) = (Vec::new(), json!(u64::MAX));
    while !before.is_null() {
        let page = read(node, &format!("packages?state=confirmed&before={before}"));
        listed
            .extend(page["packages"].as_array().unwrap().iter().map(|entry| entry["txid"].clone()));
        before = page["next"].clone();
    }
    assert_eq!(Value::from(listed), ids(confirmed.into_iter().rev()));
}

#[test]
fn the_page_works_in_a_browser() {
    let script = "crates/ferro/tests/browser/dashboard.cjs";
    if !tools::has("Chromium and playwright-core", &["node", script, "--probe"]) {
        return;
    }
    let network = Network::start("--nodes 3 --builders 2");
    let root = TxBuilder::new([Utxo::genesis(10)]).outputs(2).fee_sat(200).build();
    let family = [child_of(&root, 0, 9_000), child_of(&root, 1, 300), root];
    let (ours, laddered) = (rescue(0, 1, 5_000), commitment(3));
    let rungs = [2_000, 4_000].map(|fee_sat| bump(&laddered, 4, fee_sat).build());
    let payments: Vec<Tx> = (20..30).map(|coin| payment(coin, 500)).collect();
    let entry = |node: &Node| json!({"rpc": node.entry.rpc, "auth": node.entry.auth});
    let group = Network::start("--nodes 4 --builders 1 --group 3");
    let gateway = group.gateway(1.., 2);
    let scene = json!({
        "gateway": entry(&gateway),
        "groupBuilder": entry(&group[0]),
        "members": [entry(&group[1]), entry(&group[2])],
        "builder": entry(&network[0]),
        "wallet": entry(&network[2]),
        "payments": hexes(&payments),
        "late": hexes(&Vec::from_iter((50..75).map(|coin| payment(coin, 500)))),
        "justice": hexes([&child_of(&payment(40, 500), 0, 500)]),
        "family": hexes(&family),
        "familyTxid": id(&family[1]),
        "rescue": hexes(&ours),
        "rival": hexes([&ours[0], &bump(&ours[0], 2, 8_000).build()]),
        "ladder": [hexes([&laddered]), hexes(&rungs), 2],
        "address": FAUCET_ADDRESS,
    });
    tools::output(tools::command("node").args([script, &scene.to_string()]));
}
