//! Request bodies, sent over HTTP to a real builder that runs in this process.
//!
//! An input is a body, then a zero byte, then choices for a wallet. In the body, `@` and a letter
//! stand for one of the wallet's transactions, `#` and a letter for its txid, and `%` for the tip.
//! The node lives as long as the process, so a finding may need the inputs before it.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Mutex;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use ferro_daemon::config::{Config, Secret};
use serde_json::value::RawValue;
use tempfile::TempDir;

use crate::choices::Choices;
use crate::wallet::Wallet;

/// These end the node or take as long as the caller likes, by design. An escape could spell them.
const AVOIDED: [&str; 5] = ["stop", "longpollid", "generatetoaddress", "\\u006", "\\u007"];
/// A builder reads enough for a block in hex. It refuses more unread, which ends the connection.
const MAX_BODY_BYTES: usize = 8 * 30_000_000 + (1 << 10);
/// A fresh node now and then keeps the genesis coins spendable, and the chain short.
const INPUTS_PER_NODE: u32 = 50_000;

static NODE: Mutex<Option<Daemon>> = Mutex::new(None);

pub(crate) fn run(input: &[u8]) {
    let mut node = NODE.lock().unwrap();
    if let Some(worn) = node.take_if(|node| node.inputs >= INPUTS_PER_NODE) {
        worn.stop();
    }
    let node = node.get_or_insert_with(Daemon::start);
    node.inputs += 1;
    let body = expand(input, node);
    if body.len() > MAX_BODY_BYTES
        || AVOIDED.iter().any(|word| String::from_utf8_lossy(&body).contains(word))
    {
        return;
    }
    let (status, reply) = node.post(&body);
    assert!(matches!(status, 200 | 204 | 400 | 404 | 500), "status {status}");
    assert!(status == 204 || serde_json::from_str::<&RawValue>(&reply).is_ok(), "{reply}");
    assert!(!reply.contains(r#""error":{"code":-32603"#), "an internal error: {reply}");
}

/// Stops the node, and removes its files.
#[cfg(test)]
pub(crate) fn clean_up() {
    if let Some(node) = NODE.lock().unwrap().take() {
        node.stop();
    }
}

fn expand(input: &[u8], node: &mut Daemon) -> Vec<u8> {
    let (template, choices) = input.split_at(input.iter().take_while(|byte| **byte != 0).count());
    let (mut choices, mut wallet) = (Choices(choices.get(1..).unwrap_or(&[])), Wallet::default());
    for _ in 0..4 {
        wallet.package(&mut choices);
    }
    let (mut body, mut template) = (Vec::new(), template.iter());
    while let Some(&byte) = template.next() {
        let mut tx = || wallet.txs.get(usize::from(template.next()? % 8) % wallet.txs.len().max(1));
        match byte {
            b'@' => body.extend(
                tx().map(|tx| faster_hex::hex_string(tx.bytes())).unwrap_or_default().bytes(),
            ),
            b'#' => body.extend(tx().map(|tx| tx.txid().to_string()).unwrap_or_default().bytes()),
            b'%' => {
                let (_, reply) = node.post(br#"{"method":"getbestblockhash"}"#);
                body.extend(reply.split('"').nth(3).unwrap_or_default().bytes());
            }
            _ => body.push(byte),
        }
    }
    body
}

struct Daemon {
    connection: BufReader<TcpStream>,
    thread: JoinHandle<ferro_daemon::Exit>,
    inputs: u32,
    _dir: TempDir,
}

impl Daemon {
    fn start() -> Self {
        let (dir, secret) = (tempfile::tempdir().unwrap(), Secret([1; 32]));
        let rpc: SocketAddr = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let network = format!("block_interval_s = 0\n[[builders]]\nid = '{}'", secret.id());
        let node = format!(
            "network = 'network.toml'\nkey_file = 'key'\ndatadir = 'data'\nlog = 'off'\n\
             listen = '127.0.0.1:0'\n[rpc]\nlisten = '{rpc}'\nauth = 'a:b'"
        );
        fs::write(dir.path().join("network.toml"), network).unwrap();
        fs::write(dir.path().join("node.toml"), node).unwrap();
        secret.create(&dir.path().join("key")).unwrap();
        let config = Config::load(&dir.path().join("node.toml"), &[]).unwrap();
        let thread = thread::spawn(|| ferro_daemon::run(config).unwrap());
        let stream = loop {
            assert!(!thread.is_finished(), "the node did not start");
            match TcpStream::connect(rpc) {
                Ok(stream) => break stream,
                Err(_) => thread::sleep(Duration::from_millis(10)),
            }
        };
        stream.set_nodelay(true).unwrap();
        Self { connection: BufReader::new(stream), thread, inputs: 0, _dir: dir }
    }

    fn stop(mut self) {
        self.post(br#"{"method":"stop"}"#);
        drop(self.connection);
        self.thread.join().unwrap();
    }

    fn post(&mut self, body: &[u8]) -> (u16, String) {
        let head = format!(
            "POST / HTTP/1.1\r\nHost: a\r\nAuthorization: Basic YTpi\r\nContent-Length: {}\r\n\r\n",
            body.len()
        );
        self.connection.get_mut().write_all(&[head.as_bytes(), body].concat()).unwrap();
        let lines = self.connection.by_ref().lines().map(Result::unwrap);
        let head: Vec<String> = lines.take_while(|line| !line.is_empty()).collect();
        let len = head
            .iter()
            .find_map(|line| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok());
        let mut reply = vec![0; len.unwrap_or(0)];
        self.connection.read_exact(&mut reply).unwrap();
        (head[0][9..12].parse().unwrap(), String::from_utf8(reply).unwrap())
    }
}
