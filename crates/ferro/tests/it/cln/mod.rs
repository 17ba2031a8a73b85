//! `ferro cln-plugin`, under a stand-in for `lightningd` and under the real one.

mod backend;
mod penalties;
mod real;

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixListener;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Script, Tx};
use ferro_launcher::NodeEntry;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::*;

/// A commitment as BOLT 3 marks one, with an anchor as its output 1.
fn state(funding_coin: u32, number: u32, fee_sat: u64) -> Tx {
    let tx = TxBuilder::new([Utxo::genesis(funding_coin)]).fee_sat(fee_sat);
    tx.pay(330, Script::faucet()).lock_time(0x2000_0000 + number).sequence(0x8000_0000).build()
}

fn funding(coin: u32) -> Value {
    json!({"txid": Utxo::genesis(coin).outpoint.txid, "vout": coin})
}

/// As `lightningd` lists the channel that this coin funds.
fn channel(coin: u32) -> Value {
    let txid = &funding(coin)["txid"];
    json!({"channel_id": format!("{coin:064x}"), "funding_txid": txid, "funding_outnum": coin})
}

fn options(node: &NodeEntry) -> Value {
    json!({"ferro-url": node.rpc, "ferro-auth": node.auth})
}

/// Runs the plugin as `lightningd` does, and answers its questions.
pub struct StandIn {
    dir: TempDir,
    options: Value,
    /// Its `channels` and `closedchannels`.
    listings: Arc<Mutex<Value>>,
    process: Arc<Mutex<Option<Child>>>,
    output: Option<BufReader<ChildStdout>>,
    log: Vec<String>,
}

impl StandIn {
    pub fn new(options: Value) -> Self {
        Self::observed(options, Arc::default(), || ())
    }

    /// `on_question` comes before each answer on the socket.
    fn observed(
        options: Value,
        process: Arc<Mutex<Option<Child>>>,
        on_question: impl Fn() + Send + 'static,
    ) -> Self {
        let dir = TempDir::new().unwrap();
        let socket = UnixListener::bind(dir.path().join("lightning-rpc")).unwrap();
        let listings = Arc::new(Mutex::new(json!({"channels": [], "closedchannels": []})));
        let shared = listings.clone();
        thread::spawn(move || {
            for mut stream in socket.incoming().flatten() {
                let Some(request) = read_message(&mut BufReader::new(&stream)) else { continue };
                on_question();
                let mut result = shared.lock().unwrap().clone();
                let open = result["channels"].as_array_mut().unwrap();
                open.retain(|channel| channel["channel_id"] == request["params"]["channel_id"]);
                _ = write!(stream, "{}\n\n", json!({"id": request["id"], "result": result}));
            }
        });
        Self { dir, options, listings, process, output: None, log: Vec::new() }
    }

    /// Starts the plugin, and gives its manifest or its last words.
    pub fn start(&mut self) -> Result<Value, String> {
        self.kill();
        let mut plugin = Command::new(FERRO);
        plugin.arg("--developer").env("LIGHTNINGD_PLUGIN", "1").stderr(Stdio::piped());
        let mut plugin = plugin.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut complaints = plugin.stderr.take().unwrap();
        self.output = plugin.stdout.take().map(BufReader::new);
        *self.process.lock().unwrap() = Some(plugin);
        let manifest = self.try_call("getmanifest", json!({})).unwrap();
        let configuration = json!({
            "lightning-dir": self.dir.path(), "rpc-file": "lightning-rpc",
            "startup": true, "network": "regtest", "feature_set": {},
        });
        let init = json!({"options": self.options, "configuration": configuration});
        self.try_call("init", init).map(|_| manifest).ok_or_else(|| {
            let mut words = String::new();
            complaints.read_to_string(&mut words).unwrap();
            words
        })
    }

    fn kill(&self) {
        kill(&self.process);
    }

    fn send(&self, message: Value) -> Option<()> {
        let mut process = self.process.lock().unwrap();
        write!(process.as_mut()?.stdin.as_ref()?, "{message}\n\n").ok()
    }

    fn ask(&self, method: &str, params: Value) -> Option<()> {
        self.send(json!({"jsonrpc": "2.0", "id": "cln:1", "method": method, "params": params}))
    }

    /// The next result, or `None` if the plugin has died.
    fn hear(&mut self) -> Option<Value> {
        loop {
            let mut message = read_message(self.output.as_mut()?)?;
            if message["method"] != "log" {
                assert!(message.get("error").is_none(), "lightningd would die of {message}");
                return Some(message["result"].take());
            }
            self.log.push(message["params"]["message"].as_str().unwrap().to_owned());
        }
    }

    fn try_call(&mut self, method: &str, params: Value) -> Option<Value> {
        self.ask(method, params)?;
        self.hear()
    }

    #[track_caller]
    pub fn call(&mut self, method: &str, params: Value) -> Value {
        self.try_call(method, params).expect("the plugin has died")
    }

    fn broadcast(&mut self, tx: &Tx) -> Value {
        self.call("sendrawtransaction", json!({"tx": hex(tx), "allowhighfees": false}))
    }

    fn status(&mut self) -> Value {
        self.call("ferro-status", json!([]))
    }

    #[track_caller]
    fn until_logged(&mut self, words: &str) {
        until(words, || {
            self.status();
            self.log.iter().any(|line| line.contains(words))
        });
    }

    fn list(&self, open: &[Value], closed: &[Value]) {
        *self.listings.lock().unwrap() = json!({"channels": open, "closedchannels": closed});
        let block = json!({"block_added": {"hash": "00".repeat(32), "height": 1}});
        self.send(json!({"jsonrpc": "2.0", "method": "block_added", "params": block}));
    }
}

impl Drop for StandIn {
    fn drop(&mut self) {
        self.kill();
    }
}

fn kill(process: &Mutex<Option<Child>>) {
    if let Some(mut process) = process.lock().unwrap().take() {
        process.kill().and_then(|()| process.wait()).unwrap();
    }
}

/// A message ends with an empty line.
fn read_message(stream: &mut impl BufRead) -> Option<Value> {
    let mut text = String::new();
    while !text.ends_with("\n\n") {
        stream.read_line(&mut text).ok().filter(|bytes| *bytes > 0)?;
    }
    Some(serde_json::from_str(&text).unwrap())
}
