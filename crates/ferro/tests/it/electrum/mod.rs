//! `ferro electrum`, in front of real nodes.

mod faults;
mod genesis;
mod limits;
mod long_replies;
mod model;
mod operating;
mod private;
mod protocol;
mod version_1_7;
mod wallet;

use std::collections::VecDeque;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::{Child, Command, Stdio};

use bitcoin::hex::DisplayHex;
use ferro_chain::Script;
use ferro_chain::hashing::sha256;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::*;

const HISTORY: &str = "blockchain.scripthash.get_history";
const SUBSCRIBE: &str = "blockchain.scripthash.subscribe";
const BROADCAST: &str = "blockchain.transaction.broadcast";
const CATCHING_UP: i32 = -28;

/// A script that nobody else pays.
fn script(number: u8) -> Script {
    Script::p2wpkh(&[number; 33])
}

fn scripthash(script: &[u8]) -> String {
    let mut hash = sha256(&[script]);
    hash.reverse();
    hash.to_lower_hex_string()
}

fn free_address() -> SocketAddr {
    ferro_launcher::claim_address().unwrap()
}

/// A server, which ends with the test.
pub struct Server {
    address: SocketAddr,
    dir: TempDir,
    process: Option<Child>,
}

impl Server {
    /// Its settings are in a file, which ends with `more`.
    pub fn start(node: &Node, more: &str) -> Self {
        Self::start_at(&node.entry.rpc, &node.entry.auth, more)
    }

    fn start_at(url: &str, auth: &str, more: &str) -> Self {
        let (address, dir) = (free_address(), TempDir::new().unwrap());
        let settings =
            format!("url = '{url}'\nauth = '{auth}'\nlisten = '{address}'\ndir = 'index'\n{more}");
        fs::write(dir.path().join("electrum.toml"), settings).unwrap();
        let mut server = Self { address, dir, process: None };
        server.restart();
        server
    }

    fn kill(&mut self) {
        self.process.take().map(|mut process| process.kill().and_then(|()| process.wait()));
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(self.process.as_ref().unwrap()), signal).unwrap();
    }

    fn restart(&mut self) {
        self.kill();
        let mut command = Command::new(program());
        command.args(["electrum", "--config"]).arg(self.dir.path().join("electrum.toml"));
        self.process = Some(command.stderr(Stdio::null()).spawn().unwrap());
    }

    pub fn connect(&self) -> Wallet {
        Wallet::connect(self.address)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill();
    }
}

/// One connection.
pub struct Wallet {
    stream: BufReader<TcpStream>,
    notifications: VecDeque<Value>,
}

impl Wallet {
    fn connect(address: SocketAddr) -> Self {
        let mut stream = None;
        until("the server", || {
            stream = TcpStream::connect(address).ok();
            stream.is_some()
        });
        let stream = stream.unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.set_nodelay(true).unwrap();
        Self { stream: BufReader::new(stream), notifications: VecDeque::new() }
    }

    fn send(&mut self, line: impl std::fmt::Display) {
        _ = self.stream.get_mut().write_all(format!("{line}\n").as_bytes());
    }

    /// The next message, or `None` if the server has closed the connection.
    #[track_caller]
    fn read(&mut self) -> Option<Value> {
        let mut line = String::new();
        match self.stream.read_line(&mut line) {
            Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => {
                panic!("no message came")
            }
            _ => line.ends_with('\n').then(|| serde_json::from_str(&line).unwrap()),
        }
    }

    /// The result, or the error.
    #[track_caller]
    pub fn try_call(&mut self, method: &str, params: Value) -> Result<Value, Value> {
        self.send(request(7, method, params));
        loop {
            let mut message = self.read().expect("the connection is open");
            match message.get("error") {
                _ if message["id"] != 7 => self.notifications.push_back(message),
                Some(error) => return Err(error.clone()),
                None => return Ok(message["result"].take()),
            }
        }
    }

    /// The same, once the server has caught up.
    #[track_caller]
    fn outcome(&mut self, method: &str, params: Value) -> Result<Value, Value> {
        let mut outcome = Ok(Value::Null);
        until("the index", || {
            outcome = self.try_call(method, params.clone());
            !outcome.as_ref().is_err_and(|error| error["code"] == CATCHING_UP)
        });
        outcome
    }

    #[track_caller]
    fn call(&mut self, method: &str, params: Value) -> Value {
        self.outcome(method, params).unwrap()
    }

    #[track_caller]
    fn history(&mut self, script: &[u8]) -> Value {
        self.call(HISTORY, json!([scripthash(script)]))
    }

    /// Waits until the server has the node's tip.
    #[track_caller]
    fn follow(&mut self, node: &Node) {
        let header = node.call("getblockheader", json!([node.tip(), false]));
        until("the tip", || self.call("blockchain.headers.subscribe", json!([]))["hex"] == header);
    }
}

fn request(id: usize, method: &str, params: Value) -> Value {
    json!({"jsonrpc": "2.0", "id": id, "method": method, "params": params})
}
