//! Real networks for the tests: `ferro net up` in a temporary directory, and blocking clients.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::ops::{Deref, RangeFrom};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::Amount;
use bitcoin::hex::DisplayHex;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Tx, Txid};
use ferro_launcher::NodeEntry;
use ferro_rpc::client::{CallError, Client, RpcError};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

pub const FERRO: &str = env!("CARGO_BIN_EXE_ferro");
pub const FAUCET_ADDRESS: &str = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";
/// Only a guard against hanging. No test is about speed.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap());

/// Spends genesis coin `coin` with this fee.
pub fn payment(coin: u32, fee_sat: u64) -> Tx {
    TxBuilder::new([Utxo::genesis(coin)]).fee_sat(fee_sat).build()
}

/// Spends output `vout` of `parent` with this fee.
pub fn child_of(parent: &Tx, vout: u32, fee_sat: u64) -> Tx {
    TxBuilder::new([Utxo::of(parent, vout)]).fee_sat(fee_sat).build()
}

/// A channel's presigned close: version 3, no fee, and an anchor that anyone can spend.
pub fn commitment(funding_coin: u32) -> Tx {
    TxBuilder::new([Utxo::genesis(funding_coin)]).version(3).fee_sat(0).outputs(2).anchor().build()
}

/// The child that pays for `commitment` out of a genesis coin.
pub fn bump(commitment: &Tx, wallet_coin: u32, fee_sat: u64) -> TxBuilder {
    TxBuilder::new([Utxo::anchor_of(commitment), Utxo::genesis(wallet_coin)])
        .version(3)
        .fee_sat(fee_sat)
}

/// A commitment and its child.
pub fn rescue(funding_coin: u32, wallet_coin: u32, fee_sat: u64) -> [Tx; 2] {
    let parent = commitment(funding_coin);
    let child = bump(&parent, wallet_coin, fee_sat).build();
    [parent, child]
}

pub fn hex(tx: &Tx) -> String {
    tx.bytes().to_lower_hex_string()
}

pub fn hexes<'a>(txs: impl IntoIterator<Item = &'a Tx>) -> Value {
    txs.into_iter().map(hex).collect()
}

pub fn id(tx: &Tx) -> String {
    tx.txid().to_string()
}

pub fn ids<'a>(txs: impl IntoIterator<Item = &'a Tx>) -> Value {
    txs.into_iter().map(id).collect()
}

/// An amount in a reply, in sat.
#[track_caller]
pub fn sat(coins: &Value) -> u64 {
    Amount::from_btc(coins.as_f64().unwrap()).unwrap().to_sat()
}

#[track_caller]
pub fn until(what: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// `FERRO_PROGRAM` names another build to run, for comparisons.
pub fn program() -> String {
    std::env::var("FERRO_PROGRAM").unwrap_or(FERRO.into())
}

/// A running network, builders first. Blocks come only on request, unless the flags give an interval.
pub struct Network {
    nodes: Vec<Node>,
    launcher: Child,
    dir: TempDir,
}

impl Network {
    /// One builder.
    pub fn solo() -> Self {
        Self::start("--nodes 1 --builders 1")
    }

    /// `flags` go to `ferro net up`.
    pub fn start(flags: &str) -> Self {
        Self::continue_in(TempDir::new().unwrap(), flags)
    }

    /// The same, with the keys and data that are in `dir`.
    pub fn continue_in(dir: TempDir, flags: &str) -> Self {
        let launcher = Command::new(program())
            .args(["net", "up", "--dir"])
            .arg(dir.path())
            .args((!flags.contains("--block-interval")).then_some("--block-interval=0"))
            .args(flags.split_whitespace())
            .stdout(Stdio::null())
            .spawn()
            .unwrap();
        let mut network = Self { nodes: Vec::new(), launcher, dir };
        let listing = network.dir().join("nodes.json");
        until("nodes.json", || {
            assert_eq!(network.launcher.try_wait().unwrap(), None, "the launcher gave up");
            listing.exists()
        });
        let entries = NodeEntry::load_all(network.dir()).unwrap();
        network.nodes = entries.into_iter().map(Node::new).collect();
        network
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// Starts `ferro gateway` in front of these nodes. It is patient, since the machine may be slow.
    pub fn gateway(&self, nodes: RangeFrom<usize>, copies: usize) -> Node {
        let entries: Vec<_> = self[nodes].iter().map(|node| node.entry.clone()).collect();
        self.gateway_to(&entries, copies)
    }

    /// The same for any addresses.
    pub fn gateway_to(&self, nodes: &[NodeEntry], copies: usize) -> Node {
        self.gateway_with_patience(nodes, copies, 1_000)
    }

    pub fn gateway_with_patience(&self, nodes: &[NodeEntry], copies: usize, ms: u64) -> Node {
        let gateway = self.stopped_gateway(nodes, copies, ms);
        gateway.start();
        gateway
    }

    pub fn stopped_gateway(&self, nodes: &[NodeEntry], copies: usize, ms: u64) -> Node {
        let listen = ferro_launcher::claim_address().unwrap();
        let mut settings = format!(
            "listen = '{listen}'\nauth = 'wallet:secret'\ncopies = {copies}\npatience_ms = {ms}\n"
        );
        for NodeEntry { rpc, auth, .. } in nodes {
            settings += &format!("[[nodes]]\nrpc = '{rpc}'\nauth = '{auth}'\n");
        }
        let file = self.dir().join(format!("gateway-{}.toml", listen.port()));
        fs::write(&file, settings).unwrap();
        Node::new(NodeEntry {
            name: "gateway".into(),
            rpc: format!("http://{listen}"),
            auth: "wallet:secret".into(),
            command: [&program(), "gateway", "--config", file.to_str().unwrap()]
                .map(String::from)
                .into(),
            ..self[0].entry.clone()
        })
    }

    /// Waits until `condition` holds of every node.
    #[track_caller]
    pub fn until_all(&self, what: &str, condition: impl Fn(&Node) -> bool) {
        until(what, || self.iter().all(&condition));
    }

    /// Has the first builder make `count` blocks, and waits until every node has them.
    #[track_caller]
    pub fn mine(&self, count: u32) -> Vec<String> {
        let blocks = self[0].mine(count);
        self.until_all("the blocks", |node| Some(&node.tip()) == blocks.last());
        blocks
    }
}

impl Deref for Network {
    type Target = [Node];

    fn deref(&self) -> &[Node] {
        &self.nodes
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.nodes.clear();
        kill_process(Pid::from_child(&self.launcher), Signal::TERM).ok();
        self.launcher.wait().ok();
    }
}

pub struct Node {
    pub entry: NodeEntry,
    pub client: Client,
    /// The process, if a test started it again.
    restarted: Mutex<Option<Child>>,
}

impl Node {
    pub fn new(entry: NodeEntry) -> Self {
        let client = Client::new(&entry.rpc, &entry.auth).unwrap().with_timeout(PATIENCE);
        Self { entry, client, restarted: Mutex::default() }
    }

    pub fn try_call(&self, method: &str, params: Value) -> Result<Value, CallError> {
        RUNTIME.block_on(self.client.call(method, params))
    }

    #[track_caller]
    pub fn call(&self, method: &str, params: Value) -> Value {
        self.try_call(method, params).unwrap()
    }

    /// The error of a call that must fail.
    #[track_caller]
    pub fn error(&self, method: &str, params: Value) -> RpcError {
        match self.try_call(method, params) {
            Err(CallError::Rpc(error)) => error,
            other => panic!("{method} gave {other:?}"),
        }
    }

    #[track_caller]
    pub fn submit<'a>(&self, txs: impl IntoIterator<Item = &'a Tx>) -> Value {
        self.call("submitpackage", json!([hexes(txs), 0]))
    }

    #[track_caller]
    pub fn accept<'a>(&self, txs: impl IntoIterator<Item = &'a Tx>) -> Value {
        let result = self.submit(txs);
        assert_eq!(result["package_msg"], "success", "{result:#}");
        result
    }

    /// Returns the refusal.
    #[track_caller]
    pub fn refuse<'a>(&self, reason: &str, txs: impl IntoIterator<Item = &'a Tx>) -> Value {
        let mut result = self.submit(txs);
        assert!(
            result["package_msg"] == reason && result["refusal"]["reason"] == reason,
            "{result:#}"
        );
        result["refusal"].take()
    }

    #[track_caller]
    pub fn pool(&self) -> Vec<Txid> {
        serde_json::from_value(self.call("getrawmempool", json!([]))).unwrap()
    }

    #[track_caller]
    pub fn holds<'a>(&self, txs: impl IntoIterator<Item = &'a Tx>) -> bool {
        let pool = self.pool();
        txs.into_iter().all(|tx| pool.contains(&tx.txid()))
    }

    #[track_caller]
    pub fn status(&self, tx: &Tx) -> Value {
        self.call("getpackagestatus", json!([id(tx)]))
    }

    #[track_caller]
    pub fn tip(&self) -> String {
        serde_json::from_value(self.call("getbestblockhash", json!([]))).unwrap()
    }

    #[track_caller]
    pub fn mine(&self, count: u32) -> Vec<String> {
        serde_json::from_value(self.call("generatetoaddress", json!([count, FAUCET_ADDRESS])))
            .unwrap()
    }

    /// Makes a block of exactly `txs`.
    #[track_caller]
    pub fn mine_only<'a>(&self, txs: impl IntoIterator<Item = &'a Tx>) -> String {
        let block = self.call("generateblock", json!([FAUCET_ADDRESS, hexes(txs)]));
        block["hash"].as_str().unwrap().to_owned()
    }

    /// The value of one series of `/metrics`.
    #[track_caller]
    pub fn metric(&self, series: &str) -> f64 {
        let page = self.http("GET /metrics", "", "").text();
        let value = page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("no {series} in {page}")).parse().unwrap()
    }

    pub fn answers(&self) -> bool {
        self.try_call("getblockcount", json!([])).is_ok()
    }

    pub fn address(&self) -> SocketAddr {
        self.entry.rpc.trim_start_matches("http://").trim_end_matches('/').parse().unwrap()
    }

    /// Sends an authenticated request on a new connection. `headers` each end in CRLF.
    pub fn http(&self, request_line: &str, headers: &str, body: &str) -> Response {
        let token = BASE64_STANDARD.encode(&self.entry.auth);
        self.http_as_stranger(
            request_line,
            &format!("Authorization: Basic {token}\r\n{headers}"),
            body,
        )
    }

    pub fn http_as_stranger(&self, request_line: &str, headers: &str, body: &str) -> Response {
        let mut stream = TcpStream::connect(self.address()).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let request = format!("{request_line} HTTP/1.1\r\nHost: ferro\r\n{headers}\r\n{body}");
        stream.write_all(request.as_bytes()).unwrap();
        let mut stream = BufReader::new(stream);
        let lines = stream.by_ref().lines().map(Result::unwrap);
        let head: Vec<String> = lines.take_while(|line| !line.is_empty()).collect();
        Response { status: head[0][9..12].parse().unwrap(), head, stream }
    }

    pub fn post(&self, body: &str) -> Response {
        self.http("POST /", &format!("Content-Length: {}\r\n", body.len()), body)
    }

    /// Kills the process without warning, and waits until it is gone.
    pub fn kill(&self) {
        if !self.kill_restarted() {
            kill_process(self.pid(), Signal::KILL).unwrap();
            self.until_gone();
        }
    }

    /// Makes every write of the original process fail.
    pub fn fill_disk(&self) {
        let limit = Rlimit { current: Some(0), ..getrlimit(Resource::Fsize) };
        prlimit(Some(self.pid()), Resource::Fsize, limit).unwrap();
    }

    /// Freezes the original process.
    pub fn pause(&self) {
        kill_process(self.pid(), Signal::STOP).unwrap();
        // The signal goes to one thread, and the others work on until that one gets a core.
        until("every thread to stop", || {
            let threads = fs::read_dir(format!("/proc/{}/task", self.entry.pid)).unwrap().flatten();
            let mut states = threads.flat_map(|it| fs::read_to_string(it.path().join("status")));
            states.all(|status| status.contains("State:\tT"))
        });
    }

    pub fn resume(&self) {
        kill_process(self.pid(), Signal::CONT).unwrap();
    }

    /// Waits for error -28.
    pub fn until_it_is_not_ready(&self) {
        until("-28", || {
            let reply = self.try_call("getblockcount", json!([]));
            matches!(reply, Err(CallError::Rpc(error)) if error.code == -28)
        });
    }

    /// Waits for the launcher to reap the original process.
    pub fn until_gone(&self) {
        until("the process to end", || rustix::process::test_kill_process(self.pid()).is_err());
    }

    pub fn wipe(&self) {
        fs::remove_dir_all(&self.entry.datadir).unwrap();
        fs::create_dir(&self.entry.datadir).unwrap();
        self.forget_its_past();
    }

    /// Deletes what it has noted beside its key, as a new disk would.
    pub fn forget_its_past(&self) {
        for entry in fs::read_dir(self.entry.datadir.parent().unwrap()).unwrap().flatten() {
            if entry.file_name().to_string_lossy().starts_with("node.key.") {
                fs::remove_file(entry.path()).unwrap();
            }
        }
    }

    /// Runs the node's command again, without waiting for it.
    pub fn spawn(&self) {
        self.spawn_with("");
    }

    pub fn spawn_with(&self, flags: &str) {
        self.spawn_as(self.command().args(flags.split_whitespace()));
    }

    /// The same, from a shell that has run `prelude`.
    pub fn spawn_after(&self, prelude: &str) {
        let mut shell = Command::new("sh");
        self.spawn_as(
            shell.args(["-c", &format!(r#"{prelude}; exec "$@""#), "-"]).args(&self.entry.command),
        );
    }

    /// The same under a wall clock that is fast. `faketime` would run it as a child, out of reach.
    pub fn spawn_ahead_by(&self, seconds: u32) {
        let mut faketime = crate::tools::command("faketime");
        faketime.args(["-m", "-f", "+0", "printenv", "LD_PRELOAD"]);
        // It fails if a killed process with the same id has left its semaphore behind.
        let mut tries = (0..100).map(|_| faketime.output().unwrap());
        let found = tries.find(|output| output.status.success()).expect("faketime runs");
        let library = String::from_utf8(found.stdout).unwrap();
        let mut command = self.command();
        command.env("LD_PRELOAD", library.trim()).env("FAKETIME", format!("+{seconds}"));
        self.spawn_as(command.env("FAKETIME_DONT_FAKE_MONOTONIC", "1"));
    }

    fn command(&self) -> Command {
        let mut command = Command::new(&self.entry.command[0]);
        command.args(&self.entry.command[1..]);
        command
    }

    fn spawn_as(&self, command: &mut Command) {
        command.stdout(Stdio::null()).stderr(Stdio::null());
        *self.restarted.lock().unwrap() = Some(command.spawn().unwrap());
    }

    #[track_caller]
    pub fn start(&self) {
        self.spawn();
        until("the restart", || self.answers());
    }

    /// The same for a node that has been emptied, and that begins a new chain if it is a builder.
    #[track_caller]
    pub fn start_anew(&self) {
        self.spawn_with("--new-network");
        until("the restart", || self.answers());
    }

    fn pid(&self) -> Pid {
        Pid::from_raw(self.entry.pid.cast_signed()).unwrap()
    }

    fn kill_restarted(&self) -> bool {
        let process = self.restarted.lock().unwrap().take();
        process.is_some_and(|mut process| process.kill().and_then(|()| process.wait()).is_ok())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill_restarted();
    }
}

/// An HTTP response whose head has been read.
pub struct Response {
    pub status: u16,
    head: Vec<String>,
    pub stream: BufReader<TcpStream>,
}

impl Response {
    pub fn header(&self, name: &str) -> Option<&str> {
        self.head.iter().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
    }

    /// The body, whose length must have been announced: some clients cannot read chunks.
    pub fn text(mut self) -> String {
        let mut body = vec![0; self.header("Content-Length").unwrap().parse().unwrap()];
        self.stream.read_exact(&mut body).unwrap();
        String::from_utf8(body).unwrap()
    }

    pub fn json(self) -> Value {
        serde_json::from_str(&self.text()).unwrap()
    }
}
