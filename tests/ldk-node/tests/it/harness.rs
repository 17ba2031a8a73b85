//! Real networks, and Lightning nodes on them.

use std::mem::ManuallyDrop;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use jsonrpc::simple_http::SimpleHttpTransport;
use ldk_node::bitcoin::Network;
use ldk_node::bitcoin::hex::DisplayHex;
use ldk_node::{Builder, Node};
use serde_json::{Value, json};

/// Only a guard against hanging. No test is about speed.
const PATIENCE: Duration = Duration::from_secs(120);

/// A Lightning node that is never dropped, since that waits for all its threads. When two of them share
/// a connection, electrum-client can leave one asleep beside its unread reply until the next call.
pub type Lightning = ManuallyDrop<Node>;

/// Stops a process when the test ends.
pub struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = Command::new("kill").arg(self.0.id().to_string()).status();
        let _ = self.0.wait();
    }
}

/// The program.
pub fn ferro() -> Command {
    let built = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/debug/ferro");
    Command::new(std::env::var("FERRO").unwrap_or(built.into()))
}

/// Runs `ferro net up` with `flags`. Blocks come only on request.
pub fn launch(dir: &Path, flags: &str) -> (Running, Vec<Ferro>) {
    let mut command = ferro();
    command.args(["net", "up", "--block-interval=0", "--dir"]).arg(dir);
    command.args(flags.split_whitespace()).stdout(Stdio::null());
    let launcher = Running(command.spawn().expect("build ferro first, or set FERRO"));
    let listing = dir.join("nodes.json");
    until("the network", || listing.exists());
    let entries: Vec<Value> = serde_json::from_slice(&std::fs::read(listing).unwrap()).unwrap();
    (launcher, entries.iter().map(Ferro::new).collect())
}

/// Strangers fill pools of a million vbytes at 20 sat/vB, and then push some of that out at 30.
pub fn fill_pools(nodes: &[Ferro]) {
    for coin in 0..140 {
        let shape = TxBuilder::new([Utxo::genesis(10 + coin)]).pad(9_000);
        let fee_sat = u64::from(shape.vsize()) * if coin < 105 { 20 } else { 30 };
        let tx = shape.fee_sat(fee_sat).build();
        nodes.iter().for_each(|node| drop(node.send(&tx)));
    }
}

pub struct Ferro {
    pub port: u16,
    pub user: String,
    pub password: String,
}

impl Ferro {
    fn new(entry: &Value) -> Self {
        let (_, port) = entry["rpc"].as_str().unwrap().rsplit_once(':').unwrap();
        let (user, password) = entry["auth"].as_str().unwrap().split_once(':').unwrap();
        Self { port: port.parse().unwrap(), user: user.into(), password: password.into() }
    }

    fn try_call(&self, method: &str, params: Value) -> Result<Value, jsonrpc::Error> {
        let url = format!("http://127.0.0.1:{}", self.port);
        let transport = SimpleHttpTransport::builder().url(&url).unwrap().timeout(PATIENCE);
        let transport = transport.auth(&self.user, Some(&self.password)).build();
        jsonrpc::Client::with_transport(transport).call(method, Some(&jsonrpc::arg(params)))
    }

    pub fn call(&self, method: &str, params: Value) -> Value {
        self.try_call(method, params).unwrap_or_else(|error| panic!("{method}: {error}"))
    }

    pub fn send(&self, tx: &Tx) -> Result<Value, jsonrpc::Error> {
        self.try_call("sendrawtransaction", json!([tx.bytes().to_lower_hex_string()]))
    }
}

fn free_address() -> SocketAddr {
    TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap()
}

/// Starts a Lightning node with its default settings, and the chain source that `choose_source` gives it.
pub fn start_lightning(dir: &Path, choose_source: impl FnOnce(&mut Builder)) -> Lightning {
    let mut builder = Builder::new();
    builder.set_network(Network::Regtest).set_storage_dir_path(dir.display().to_string());
    builder.set_listening_addresses(vec![free_address().into()]).unwrap();
    choose_source(&mut builder);
    let node = builder.build().unwrap();
    node.start().unwrap();
    ManuallyDrop::new(node)
}

#[track_caller]
pub fn until(what: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !is_done() {
        assert!(Instant::now() < deadline, "timed out waiting for {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
