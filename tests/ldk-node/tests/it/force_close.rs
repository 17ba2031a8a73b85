//! An unmodified `ldk-node` closes a channel while every pool's floor is over its commitment's feerate.
//!
//! It sends the commitment and the child that pays for it in two calls of `sendrawtransaction`, and
//! prices the child by `estimatesmartfee`.

use ferro_chain::Script;
use ferro_chain::wallet::{FAUCET_ADDRESS, TxBuilder, Utxo};
use serde_json::json;

use crate::harness::{Lightning, fill_pools, launch, start_lightning, until};

const NETWORK: &str = "--nodes 3 --builders 1 --block-vbytes 100000 \
                       --pool-vbytes 1000000 --builder-pool-vbytes 1000000";
const WALLET_SAT: u64 = 2_000_000;

#[test]
fn a_force_close_confirms_under_a_high_floor() {
    let dir = tempfile::tempdir().unwrap();
    let (_launcher, nodes) = launch(&dir.path().join("network"), NETWORK);
    let [builder, alices_node, bobs_node] = &nodes[..] else { panic!("three nodes") };
    let [alice, bob] = [("alice", alices_node), ("bob", bobs_node)].map(|(name, node)| {
        start_lightning(&dir.path().join(name), |builder| {
            let (user, password) = (node.user.clone(), node.password.clone());
            builder.set_chain_source_bitcoind_rpc("127.0.0.1".into(), node.port, user, password);
        })
    });
    let mine = |blocks: u32| {
        builder.call("generatetoaddress", json!([blocks, FAUCET_ADDRESS]));
        let height = builder.call("getblockcount", json!([]));
        let follows = |it: &Lightning| height == it.status().current_best_block.height;
        until("the wallets to follow", || follows(&alice) && follows(&bob));
    };

    for (coin, wallet) in [(0, &alice), (1, &bob)] {
        let script = wallet.onchain_payment().new_address().unwrap().script_pubkey();
        let payment = TxBuilder::new([Utxo::genesis(coin)]).fee_sat(1_000);
        builder.send(&payment.pay(WALLET_SAT, Script::new(script.as_bytes())).build()).unwrap();
    }
    mine(1);
    let is_funded = |it: &Lightning| it.list_balances().spendable_onchain_balance_sats > 0;
    until("the funds", || is_funded(&alice) && is_funded(&bob));
    let address = bob.listening_addresses().unwrap().remove(0);
    let channel = alice.open_channel(bob.node_id(), address, 1_000_000, None, None).unwrap();
    until("the funding", || builder.call("getmempoolinfo", json!([]))["size"] == 1);
    mine(6);
    until("the channel", || alice.list_channels().iter().any(|it| it.is_usable));
    let details = alice.list_channels().remove(0);
    let funding = details.funding_txo.unwrap();

    fill_pools(&nodes);
    let info = |field| alices_node.call("getmempoolinfo", json!([]))[field].as_f64().unwrap() * 1e5;
    let commitment_sat_per_vbyte = f64::from(details.feerate_sat_per_1000_weight) / 250.0;
    assert!(info("mempoolminfee") > 10.0 * commitment_sat_per_vbyte);
    until("the builder's report", || info("goingprice") > 30.0);
    // Left alone, it asks for estimates only every ten minutes.
    alice.sync_wallets().unwrap();

    bob.stop().unwrap();
    alice.force_close_channel(&channel, bob.node_id(), None).unwrap();
    let outpoint = json!([[{"txid": funding.txid.to_string(), "vout": funding.vout}]]);
    let spender =
        || builder.call("gettxspendingprevout", outpoint.clone())[0]["spendingtxid"].clone();
    until("the commitment to reach the builder", || spender().is_string());
    let commitment = spender();
    let status = || alices_node.call("getpackagestatus", json!([commitment]));
    assert_eq!(status()["txids"].as_array().unwrap().len(), 2, "it is saved with its child");

    // It asked for an estimate of six blocks.
    builder.call("generatetoaddress", json!([6, FAUCET_ADDRESS]));
    until("the close to confirm", || status()["state"] == "confirmed");
    alice.stop().unwrap();
}
