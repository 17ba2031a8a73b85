//! The five methods of a chain backend.

use std::path::Path;

use super::*;
use crate::tap::Gate;

fn started(node: &NodeEntry) -> StandIn {
    let mut lightningd = StandIn::new(options(node));
    lightningd.start().unwrap();
    lightningd
}

#[test]
fn it_reads_the_chain_from_a_node_and_through_a_gateway() {
    let network = Network::start("--nodes 4 --builders 1 --group 3");
    let (gateway, paid) = (network.gateway(1.., 2), payment(0, 500));
    let hash = network[0].mine_only([&paid]);
    network.until_all("the block", |node| node.tip() == hash);
    for source in [&network[0], &gateway] {
        let mut lightningd = started(&source.entry);
        assert_eq!(
            lightningd.call("getchaininfo", json!({"last_height": 0})),
            json!({"chain": "regtest", "headercount": 1, "blockcount": 1, "ibd": false})
        );
        let block = network[0].call("getblock", json!([hash, 0]));
        let [first, second] =
            [1, 2].map(|height| lightningd.call("getrawblockbyheight", json!({"height": height})));
        assert_eq!(first, json!({"blockhash": hash, "block": block}));
        assert_eq!(second, json!({"blockhash": null, "block": null}));

        let coin = lightningd.call("getutxout", json!({"txid": id(&paid), "vout": 0}));
        let script = format!("{:x}", paid.to_bitcoin().output[0].script_pubkey);
        assert_eq!(coin, json!({"amount": 99_999_500, "script": script}));
        assert_eq!(
            lightningd.call("getutxout", funding(0)),
            json!({"amount": null, "script": null})
        );

        let rates = [2, 6, 12, 100].map(|blocks| {
            let estimate = source.call("estimatesmartfee", json!([blocks, "conservative"]));
            json!({"blocks": blocks, "feerate": sat(&estimate["feerate"])})
        });
        let floor = sat(&source.call("getmempoolinfo", json!([]))["mempoolminfee"]);
        assert_eq!(
            lightningd.call("estimatefees", json!({})),
            json!({"feerate_floor": floor, "feerates": rates})
        );
    }
}

#[test]
fn a_commitment_that_lacks_only_fee_goes_out_with_its_child_even_after_a_kill() {
    let network = Network::start("--nodes 2 --builders 1");
    let mut lightningd = started(&network[1].entry);
    let (success, close) = (json!({"success": true, "errmsg": ""}), state(0, 7, 0));
    let child =
        |fee_sat| TxBuilder::new([Utxo::of(&close, 1), Utxo::genesis(1)]).fee_sat(fee_sat).build();
    assert_eq!(lightningd.broadcast(&close), success);
    lightningd.until_logged("was refused by itself: min relay fee not met");
    let shown = &lightningd.status()["closes"][0];
    assert!(shown["package"].is_null() && shown["refusal"].is_string(), "{shown}");

    lightningd.start().unwrap();
    let refusal = lightningd.broadcast(&child(1));
    assert_eq!(refusal["success"], false);
    assert!(refusal["errmsg"].as_str().unwrap().contains("sat short"), "{refusal}");
    for fee_sat in [5_000, 9_000] {
        assert_eq!(lightningd.broadcast(&child(fee_sat)), success);
        assert_eq!(lightningd.broadcast(&close), success);
        until("a receipt", || {
            let shown = &lightningd.status()["closes"][0];
            shown["package"]["builders"]["holding"] == 1 && network[0].holds([&child(fee_sat)])
        });
        let shown = &lightningd.status()["closes"][0];
        assert!(shown["child"] == id(&child(fee_sat)) && shown["refusal"].is_null(), "{shown}");
    }
    // A child may come for a commitment that has just confirmed.
    let hash = network[0].mine_only([&close]);
    network.until_all("the block", |node| node.tip() == hash);
    assert_eq!(lightningd.broadcast(&child(20_000)), success);
    network.mine(1);
    assert_eq!(lightningd.broadcast(&close), success);

    lightningd.list(&[], &[channel(0)]);
    until("the close to be forgotten", || lightningd.status()["closes"] == json!([]));
}

#[test]
fn a_commitment_goes_out_with_its_child_past_any_rival() {
    let network = Network::solo();
    let mut lightningd = started(&network[0].entry);
    // A revoked state without a penalty, one with the same number, and a mutual close.
    for (coin, rival) in [(0, state(0, 1, 900)), (1, state(1, 2, 2_000)), (2, payment(2, 900))] {
        network[0].accept([&rival]);
        let close = state(coin, 2, 900);
        let inputs = [Utxo::of(&close, 1), Utxo::genesis(10 + coin)];
        let child = TxBuilder::new(inputs).fee_sat(9_000).build();
        assert_eq!(lightningd.broadcast(&close)["success"], true);
        assert!(network[0].holds([&rival]));
        assert_eq!(lightningd.broadcast(&child)["success"], true);
        assert!(network[0].holds([&close, &child]));
    }
}

#[test]
fn lightningd_conceals_the_password_and_no_other_option() {
    let network = Network::solo();
    let manifest = StandIn::new(options(&network[0].entry)).start().unwrap();
    let options = manifest["options"].as_array().unwrap().iter();
    let concealed = options.filter(|option| option["type"] == "string-conceal");
    assert_eq!(Vec::from_iter(concealed.map(|option| &option["name"])), ["ferro-auth"]);
}

#[test]
fn every_other_refusal_is_passed_on() {
    let network = Network::solo();
    let mut lightningd = started(&network[0].entry);
    let (confirmed, dear) = (payment(3, 500), payment(4, 50_000_000));
    network[0].mine_only([&confirmed]);
    network[0].accept([&payment(1, 5_000)]);
    for (tx, words) in [
        (payment(0, 0), "min relay fee not met"),
        (payment(1, 1_000), "insufficient fee"),
        (state(3, 1, 1_000), "missingorspent"),
        (dear.clone(), "fee"),
    ] {
        let reply = lightningd.broadcast(&tx);
        let is_told = reply["errmsg"].as_str().unwrap().contains(words);
        assert!(reply["success"] == false && is_told, "{words}: {reply}");
    }
    assert_eq!(lightningd.call("sendrawtransaction", json!({"tx": "00"}))["success"], false);
    assert_eq!(lightningd.broadcast(&confirmed)["success"], true);
    let params = json!({"tx": hex(&dear), "allowhighfees": true});
    assert_eq!(lightningd.call("sendrawtransaction", params)["success"], true);
    assert!(network[0].holds([&dear]));
}

#[test]
fn a_broadcast_outlasts_a_restart_that_changes_the_cookie() {
    let network = Network::solo();
    let (node, gate) = (&network[0], Gate::default());
    let settings = std::fs::read_to_string(&node.entry.command[3]).unwrap();
    let lines = Vec::from_iter(settings.lines().filter(|line| !line.starts_with("auth =")));
    std::fs::write(&node.entry.command[3], lines.join("\n")).unwrap();
    node.mine(1);
    node.kill();
    let cookie = Path::new(&node.entry.datadir).join(".cookie");
    let url = gate.before(node, "submitpackage").rpc;
    let mut lightningd = StandIn::new(json!({"ferro-url": url, "ferro-cookie": cookie}));
    lightningd.start().unwrap();
    node.spawn();
    assert_eq!(lightningd.call("getchaininfo", json!({}))["blockcount"], 1);

    let close = state(0, 1, 1_000);
    gate.shut();
    lightningd.ask("sendrawtransaction", json!({"tx": hex(&close)}));
    until("the broadcast", || gate.count() > 0);
    node.kill();
    gate.open();
    node.spawn();
    assert_eq!(lightningd.hear().unwrap()["success"], true);
    assert_eq!(lightningd.status()["closes"][0]["package"]["state"], "pooled");
}

#[test]
fn a_wrong_option_stops_the_start() {
    let network = Network::solo();
    let NodeEntry { rpc, auth, .. } = &network[0].entry;
    for (options, complaint) in [
        (json!({"ferro-auth": auth}), "ferro-url is missing"),
        (json!({"ferro-url": rpc}), "either ferro-auth or ferro-cookie"),
        (json!({"ferro-url": rpc, "ferro-auth": "a:b"}), "Wrong or missing credentials"),
        (json!({"ferro-url": "nowhere", "ferro-auth": auth}), "ferro-url is wrong"),
        (
            json!({"ferro-url": rpc, "ferro-auth": auth, "ferro-ca": "none.pem"}),
            "ferro-ca is wrong",
        ),
    ] {
        let words = StandIn::new(options).start().unwrap_err();
        assert!(words.contains(complaint), "{words}");
    }
}
