//! The clients, and the history that they write.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use bitcoin::hex::DisplayHex;
use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_chain::{BlockHash, Tx, Txid};
use ferro_check::event::{Event, Ladder, Setup, Sighting, Submission};
use ferro_launcher::NodeEntry;
use ferro_rpc::client::{CallError, Client, Reply, RpcError};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::sync::Notify;

use crate::Error;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const NOT_FOUND: i32 = -5;

/// What the tasks of one run share. It keeps every acknowledgement and block hash of the run.
pub(crate) struct Witness {
    pub nodes: Vec<Node>,
    pub builders: usize,
    pub start_height: u32,
    pub blocks: Mutex<Blocks>,
    /// The txids that it sent itself, as opposed to the ordinary traffic.
    pub sent: Mutex<HashSet<Txid>>,
    /// Set once no more statuses will be asked for.
    pub is_over: AtomicBool,
    start: Instant,
    next_id: AtomicU64,
    path: PathBuf,
    /// After a failed write it takes no more, so the history never has a hole.
    file: Mutex<io::Result<BufWriter<File>>>,
}

pub(crate) struct Node {
    pub client: Client,
    pub address: String,
    /// When it was last known not to exist, until it has answered again.
    pub absent_us: Mutex<Option<u64>>,
    pub returned: Notify,
    /// How often it has been started again.
    pub restarts: Mutex<u32>,
    /// A txid of each package that it acknowledged, oldest first.
    owed: Mutex<Vec<Txid>>,
    /// Those of them that the witness sent itself.
    pub followed: Mutex<Vec<Txid>>,
}

#[derive(Default)]
pub(crate) struct Blocks {
    pub recorded: HashSet<BlockHash>,
    /// Those still to be read, each with a node that had it.
    pub wanted: HashMap<BlockHash, usize>,
}

#[derive(Deserialize)]
struct ChainInfo {
    bestblockhash: BlockHash,
    blocks: u32,
}

impl Witness {
    pub async fn open(dir: &Path) -> Result<Arc<Self>, Error> {
        let entries = NodeEntry::load_all(dir)?;
        let nodes = entries.iter().map(Node::new).collect::<Result<Vec<_>, _>>()?;
        let first = nodes.first().ok_or(Error::Plan("the network has no nodes"))?;
        let tip: ChainInfo = first.client.call("getblockchaininfo", ()).await?;
        let path = dir.join("faults.jsonl");
        let unix_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let witness = Self {
            start: Instant::now(),
            builders: entries.iter().filter(|entry| entry.builder).count(),
            nodes,
            start_height: tip.blocks,
            blocks: Mutex::new(Blocks {
                recorded: [tip.bestblockhash].into(),
                ..Blocks::default()
            }),
            sent: Mutex::default(),
            is_over: AtomicBool::new(false),
            next_id: AtomicU64::new(0),
            file: Mutex::new(Ok(BufWriter::new(File::create(&path)?))),
            path,
        };
        let unix_us = unix_time.as_micros() as u64;
        witness.write(&Setup { unix_us, height: Some(tip.blocks), ..Setup::default() });
        Ok(Arc::new(witness))
    }

    pub fn now_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub fn record(&self, event: Event) {
        self.write(&event);
    }

    /// Ends the history, and says where it is.
    pub fn close(&self) -> io::Result<PathBuf> {
        let closed = Err(io::Error::other("the history is closed"));
        std::mem::replace(&mut *lock(&self.file), closed)?.flush()?;
        Ok(self.path.clone())
    }

    /// Has the chain that ends in `hash` recorded, in due course.
    pub fn want(&self, hash: BlockHash, node: usize) {
        let mut blocks = lock(&self.blocks);
        if !blocks.recorded.contains(&hash) {
            blocks.wanted.insert(hash, node);
        }
    }

    /// Submits a package, and returns the reply if there was one.
    pub async fn submit(&self, node: usize, txs: &[Tx]) -> Option<Value> {
        let id = self.note_sent(txs);
        let reply = self.reply_to(node, "submitpackage", json!([hex(txs), 0])).await;
        self.note_answer(id, node, txs[txs.len() - 1].txid(), reply.clone());
        reply
    }

    /// Submits a ladder. It is recorded as a package for each rung, of which the reply answers one.
    /// Audits ask for it by its parent, unless that `is_shared` with another record.
    pub async fn submit_ladder(
        &self,
        node: usize,
        (parent, is_shared): (&Tx, bool),
        rungs: &[Tx],
        blocks_left: u32,
    ) -> Option<()> {
        let height: u32 = self.nodes[node].client.call("getblockcount", ()).await.ok()?;
        let deadline = height + blocks_left;
        // The checks go by the rung, even if a block has only the parent.
        let (max_burn, rung_is_goal) = (0, true);
        let parents = hex(std::slice::from_ref(parent));
        let params = json!([parents, hex(rungs), deadline, max_burn, rung_is_goal]);
        let ids = rungs.iter().map(|rung| self.note_sent(&[parent.clone(), rung.clone()]));
        let ids: Vec<_> = ids.collect();
        let reply = self.reply_to(node, "submitladder", params).await;
        if reply.as_ref().is_some_and(is_acknowledgement) {
            let (parent, rungs) = (parent.txid(), rungs.iter().map(Tx::txid).collect());
            self.record(Event::Ladder(Ladder { node, parent, rungs, height, deadline }));
        }
        for (rung, id) in rungs.iter().zip(ids) {
            let is_named =
                |reply: &Value| reply["tx-results"].get(rung.wtxid().to_string()).is_some();
            let reply = reply.clone().filter(is_named);
            match is_shared {
                true => self.record(Event::Answered { at_us: self.now_us(), id, node, reply }),
                false => self.note_answer(id, node, parent.txid(), reply),
            }
        }
        Some(())
    }

    /// Asks a builder for a block, which it may be in no state to make.
    pub async fn mine(&self, builder: usize) -> Option<BlockHash> {
        let asked_us = self.now_us();
        let call = self.nodes[builder].client.call("generatetoaddress", (1, FAUCET_ADDRESS));
        let [hash]: [BlockHash; 1] = call.await.ok()?;
        let at_us = self.now_us();
        let took_us = at_us - asked_us;
        self.record(Event::Mined(Sighting { at_us, took_us, node: builder, hash }));
        self.want(hash, builder);
        Some(hash)
    }

    pub async fn tip(&self, node: usize) -> Result<BlockHash, CallError> {
        self.nodes[node].client.call("getbestblockhash", ()).await
    }

    /// Makes calls between two readings of the tip. Gives their replies if it did not move.
    pub async fn at_one_tip(
        &self,
        node: usize,
        calls: impl Iterator<Item = (&'static str, Value)>,
    ) -> Option<(BlockHash, Vec<Reply>)> {
        let ask_tip = || [("getbestblockhash", json!([]))].into_iter();
        let calls: Vec<_> = ask_tip().chain(calls).chain(ask_tip()).collect();
        let mut replies = self.nodes[node].client.batch(calls).await.ok()?;
        let (before, after) = (replies.remove(0).parse().ok()?, replies.pop()?.parse().ok()?);
        self.want(after, node);
        (after == before).then_some((before, replies))
    }

    /// A call's result or error, or none if the node was silent.
    pub async fn reply_to(&self, node: usize, method: &str, params: Value) -> Option<Value> {
        match self.nodes[node].client.call(method, params).await {
            Ok(result) => Some(result),
            Err(CallError::Rpc(error)) => Some(json!(error)),
            Err(_) => None,
        }
    }

    /// Records a submission that is about to be made, and returns its id.
    pub fn note_sent(&self, txs: &[Tx]) -> u64 {
        lock(&self.sent).extend(txs.iter().map(Tx::txid));
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let submission = Submission {
            id,
            txs: hex(txs),
            eligible: false,
            scheduled_us: None,
            deadline_blocks: None,
        };
        self.record(Event::Sent { at_us: self.now_us(), submission });
        id
    }

    /// If it is an acknowledgement, audits will ask for the package by the txid `name`.
    pub fn note_answer(&self, id: u64, node: usize, name: Txid, reply: Option<Value>) {
        let name = reply.as_ref().is_some_and(is_acknowledgement).then_some(name);
        self.record(Event::Answered { at_us: self.now_us(), id, node, reply });
        name.into_iter().for_each(|txid| self.follow(node, txid));
    }

    /// Has audits ask for a transaction that `node` has acknowledged.
    pub fn follow(&self, node: usize, txid: Txid) {
        self.nodes[node].owed().push(txid);
        lock(&self.nodes[node].followed).push(txid);
    }

    fn write(&self, line: &impl Serialize) {
        let mut line = serde_json::to_vec(line).expect("events have no maps");
        line.push(b'\n');
        let mut file = lock(&self.file);
        if let Ok(Err(error)) = file.as_mut().map(|file| file.write_all(&line)) {
            *file = Err(error);
        }
    }
}

impl Node {
    fn new(entry: &NodeEntry) -> Result<Self, CallError> {
        Ok(Self {
            client: entry.client()?.with_timeout(CALL_TIMEOUT),
            address: entry.rpc.trim_start_matches("http://").to_owned(),
            absent_us: Mutex::default(),
            returned: Notify::new(),
            restarts: Mutex::default(),
            owed: Mutex::default(),
            followed: Mutex::default(),
        })
    }

    pub fn owed(&self) -> MutexGuard<'_, Vec<Txid>> {
        lock(&self.owed)
    }
}

pub(crate) fn is_acknowledgement(reply: &Value) -> bool {
    reply["package_msg"] == "success" || reply.is_string() || reply["outcome"].is_string()
}

pub(crate) fn is_not_found(error: &CallError) -> bool {
    matches!(error, CallError::Rpc(RpcError { code: NOT_FOUND, .. }))
}

pub(crate) fn hex(txs: &[Tx]) -> Vec<String> {
    txs.iter().map(|tx| tx.bytes().to_lower_hex_string()).collect()
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds a lock")
}
