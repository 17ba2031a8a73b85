//! Lines, sent to a real Electrum server in front of a real builder. Both run in this process.
//!
//! An input has the form of one for `rpc`, and `$` stands for the hash of the faucet's script.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr};
use std::sync::Mutex;
use std::thread::{self, JoinHandle};

use ferro_chain::Script;
use ferro_chain::hashing::sha256;
use ferro_electrum::{Config, Exit};
use serde_json::value::RawValue;
use tokio_util::sync::CancellationToken;

use crate::rpc::{Daemon, connect, expand, free_address, wait_for};

const MINE: &[u8] =
    br#"{"method":"generatetoaddress","params":[3,"bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"]}"#;
const ASK_FOR_TIP: &[u8] = br#"{"id":1,"method":"blockchain.headers.subscribe"}"#;

static SERVER: Mutex<Option<Server>> = Mutex::new(None);

pub(crate) fn run(input: &[u8]) {
    let mut server = SERVER.lock().unwrap();
    if let Some(worn) = server.take_if(|server| server.node.is_worn()) {
        worn.stop();
    }
    let server = server.get_or_insert_with(Server::start);
    let mut script_hash = sha256(&[&Script::faucet()]);
    script_hash.reverse();
    let text = expand(input, &mut server.node);
    let parts = Vec::from_iter(text.split(|byte| *byte == b'$'));
    for line in server.ask(&parts.join(faster_hex::hex_string(&script_hash).as_bytes())).lines() {
        assert!(serde_json::from_str::<&RawValue>(line).is_ok(), "{line}");
        assert!(!line.contains(r#""error":{"code":-32603"#), "an internal error: {line}");
    }
}

/// Stops the server and its node, and removes their files.
#[cfg(test)]
pub(crate) fn clean_up() {
    if let Some(server) = SERVER.lock().unwrap().take() {
        server.stop();
    }
}

struct Server {
    node: Daemon,
    address: SocketAddr,
    thread: JoinHandle<Exit>,
    stopping: CancellationToken,
}

impl Server {
    fn start() -> Self {
        let (mut node, stopping) = (Daemon::start(), CancellationToken::new());
        wait_for("some blocks", || (node.post(MINE).0 == 200).then_some(()));
        let address = free_address();
        let config = Config {
            url: format!("http://{}", node.address),
            auth: "a:b".to_owned(),
            dir: node.dir.path().join("index"),
            listen: address,
            ..Config::default()
        };
        let serving = ferro_electrum::run(config, stopping.clone());
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let thread = thread::spawn(|| runtime.unwrap().block_on(serving).unwrap());
        let server = Self { node, address, thread, stopping };
        wait_for("the index", || server.ask(ASK_FOR_TIP).find(r#""height":3"#));
        server
    }

    fn stop(self) {
        self.stopping.cancel();
        assert_eq!(self.thread.join().unwrap(), Exit::Stopped);
        self.node.stop();
    }

    /// All that the server says on a connection that brings these lines.
    fn ask(&self, lines: &[u8]) -> String {
        let (mut stream, mut replies) = (connect(self.address), Vec::new());
        // It may hang up before it has read everything, as it does on a client of another version.
        _ = stream
            .write_all(&[lines, b"\n"].concat())
            .and_then(|()| stream.shutdown(Shutdown::Write));
        _ = stream.read_to_end(&mut replies);
        String::from_utf8(replies).expect("replies are text")
    }
}
