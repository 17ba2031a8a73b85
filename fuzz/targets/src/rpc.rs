//! Request bodies, sent over HTTP to a real builder that runs in this process.
//!
//! An input is a body, then a zero byte, then choices for a wallet. In the body, `@` and a letter
//! stand for one of the wallet's transactions, `#` and a letter for its txid, and `%` for the tip.
//! The node lives as long as the process, so a finding may need the inputs before it.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::Mutex;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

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
    if let Some(worn) = node.take_if(|node| node.is_worn()) {
        worn.stop();
    }
    let node = node.get_or_insert_with(Daemon::start);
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

pub(crate) fn expand(input: &[u8], node: &mut Daemon) -> Vec<u8> {
    node.inputs += 1;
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

pub(crate) struct Daemon {
    pub address: SocketAddr,
    connection: BufReader<TcpStream>,
    thread: JoinHandle<ferro_daemon::Exit>,
    inputs: u32,
    pub dir: TempDir,
}

impl Daemon {
    pub fn start() -> Self {
        let (dir, secret) = (tempfile::tempdir().unwrap(), Secret([1; 32]));
        let rpc = free_address();
        let network = format!("block_interval_s = 0\n[[builders]]\nid = '{}'", secret.id());
        let node = format!(
            "network = 'network.toml'\nkey_file = 'key'\ndatadir = 'data'\nlog = 'off'\n\
             listen = '127.0.0.1:0'\n[rpc]\nlisten = '{rpc}'\nauth = 'a:b'"
        );
        fs::write(dir.path().join("network.toml"), network).unwrap();
        fs::write(dir.path().join("node.toml"), node).unwrap();
        secret.create(&dir.path().join("key")).unwrap();
        let config = Config::load(&dir.path().join("node.toml"), &[]).unwrap();
        let thread = thread::spawn(move || {
            ferro_daemon::run(Config { is_new_network: true, ..config }).unwrap()
        });
        let stream = connect(rpc);
        let mut node =
            Self { address: rpc, connection: BufReader::new(stream), thread, inputs: 0, dir };
        // Until then nearly every call gets the same error.
        wait_for("the node to be ready", || {
            (node.post(br#"{"method":"getblockcount"}"#).0 == 200).then_some(())
        });
        node
    }

    pub fn is_worn(&self) -> bool {
        self.inputs >= INPUTS_PER_NODE
    }

    pub fn stop(mut self) {
        self.post(br#"{"method":"stop"}"#);
        drop(self.connection);
        self.thread.join().unwrap();
    }

    pub fn post(&mut self, body: &[u8]) -> (u16, String) {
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

/// On a loopback address of this process's own, so that no other test takes the port meanwhile.
pub(crate) fn free_address() -> SocketAddr {
    let host = Ipv4Addr::from_bits(0x7f80_0000 | std::process::id());
    // Not every system has all of 127/8.
    TcpListener::bind(&[host, Ipv4Addr::LOCALHOST].map(|host| SocketAddr::from((host, 0)))[..])
        .unwrap()
        .local_addr()
        .unwrap()
}

pub(crate) fn connect(address: SocketAddr) -> TcpStream {
    let stream = wait_for("the server to listen", || TcpStream::connect(address).ok());
    stream.set_nodelay(true).unwrap();
    stream
}

pub(crate) fn wait_for<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        if let Some(outcome) = attempt() {
            return outcome;
        }
        assert!(Instant::now() < deadline, "waited in vain for {what}");
        thread::sleep(Duration::from_millis(10));
    }
}
