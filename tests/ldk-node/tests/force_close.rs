//! An unmodified `ldk-node` closes a channel while every pool's floor is over its commitment's feerate.
//!
//! It sends the commitment and the child that pays for it in two calls of `sendrawtransaction`, and
//! prices the child by `estimatesmartfee`. From the project's root:
//!
//!     cargo build && cargo test --manifest-path tests/ldk-node/Cargo.toml --target-dir target/ldk-node

use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Script, Tx};
use ldk_node::bitcoin::Network;
use ldk_node::bitcoin::hex::DisplayHex;
use ldk_node::{Builder, Node as Lightning};
use serde_json::{Value, json};

const FAUCET_ADDRESS: &str = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";
const NETWORK: &str = "net up --nodes 3 --builders 1 --block-interval 0 --block-vbytes 100000 \
                       --pool-vbytes 1000000 --builder-pool-vbytes 1000000 --dir";
const WALLET_SAT: u64 = 2_000_000;

#[test]
fn a_force_close_confirms_under_a_high_floor() {
    let dir = tempfile::tempdir().unwrap();
    let (_launcher, nodes) = launch(&dir.path().join("network"));
    let [builder, alices_node, bobs_node] = &nodes[..] else { panic!("three nodes") };
    let alice = alices_node.lightning(&dir.path().join("alice"));
    let bob = bobs_node.lightning(&dir.path().join("bob"));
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

    // Strangers fill every pool at 20 sat/vB, and then push some of that out at 30.
    for coin in 0..140 {
        let shape = TxBuilder::new([Utxo::genesis(10 + coin)]).pad(9_000);
        let fee_sat = u64::from(shape.vsize()) * if coin < 105 { 20 } else { 30 };
        let tx = shape.fee_sat(fee_sat).build();
        nodes.iter().for_each(|node| drop(node.send(&tx)));
    }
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

/// Stops the network when the test ends.
struct Launcher(Child);

impl Drop for Launcher {
    fn drop(&mut self) {
        let _ = Command::new("kill").arg(self.0.id().to_string()).status();
        let _ = self.0.wait();
    }
}

fn launch(dir: &Path) -> (Launcher, Vec<Ferro>) {
    let built = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/debug/ferro");
    let mut command = Command::new(std::env::var("FERRO").unwrap_or(built.into()));
    command.args(NETWORK.split_whitespace()).arg(dir).stdout(Stdio::null());
    let launcher = Launcher(command.spawn().expect("build ferro first, or set FERRO"));
    let listing = dir.join("nodes.json");
    until("the network", || listing.exists());
    let entries: Vec<Value> = serde_json::from_slice(&std::fs::read(listing).unwrap()).unwrap();
    (launcher, entries.iter().map(Ferro::new).collect())
}

struct Ferro {
    port: u16,
    user: String,
    password: String,
}

impl Ferro {
    fn new(entry: &Value) -> Self {
        let (_, port) = entry["rpc"].as_str().unwrap().rsplit_once(':').unwrap();
        let (user, password) = entry["auth"].as_str().unwrap().split_once(':').unwrap();
        Self { port: port.parse().unwrap(), user: user.into(), password: password.into() }
    }

    fn try_call(&self, method: &str, params: Value) -> Result<Value, jsonrpc::Error> {
        let url = format!("http://127.0.0.1:{}", self.port);
        let (user, password) = (Some(self.user.clone()), Some(self.password.clone()));
        let client = jsonrpc::Client::simple_http(&url, user, password).unwrap();
        client.call(method, Some(&jsonrpc::arg(params)))
    }

    fn call(&self, method: &str, params: Value) -> Value {
        self.try_call(method, params).unwrap_or_else(|error| panic!("{method}: {error}"))
    }

    fn send(&self, tx: &Tx) -> Result<Value, jsonrpc::Error> {
        self.try_call("sendrawtransaction", json!([tx.bytes().to_lower_hex_string()]))
    }

    /// Starts a Lightning node that has this node for its chain source.
    fn lightning(&self, dir: &Path) -> Lightning {
        let free = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let (user, password) = (self.user.clone(), self.password.clone());
        let mut builder = Builder::new();
        builder.set_network(Network::Regtest).set_storage_dir_path(dir.display().to_string());
        builder.set_chain_source_bitcoind_rpc("127.0.0.1".into(), self.port, user, password);
        builder.set_listening_addresses(vec![free.into()]).unwrap();
        let node = builder.build().unwrap();
        node.start().unwrap();
        node
    }
}

#[track_caller]
fn until(what: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_done() {
        assert!(Instant::now() < deadline, "timed out waiting for {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
