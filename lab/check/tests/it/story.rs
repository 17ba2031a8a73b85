//! A short, honest history, and the means to doctor it.
//!
//! Node 0 is a builder. Node 1 saves a parent and child, and a victim that a stranger cycles out.
//! It sees the stranger's transaction confirmed, is restarted, and follows a longer branch.

use bitcoin::consensus::encode::serialize_hex;
use bitcoin::hashes::{Hash, sha256};
use bitcoin::{
    Amount, BlockHash, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, WPubkeyHash, Witness,
    absolute, transaction,
};
use ferro_check::{History, Report, Rules, judge};
use serde_json::{Value, json};

pub const SECOND: u64 = 1_000_000;
const KEY: &str = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";
pub const COIN_SAT: u64 = 100_000_000;

pub struct Story {
    /// Each line has a name, by which a test finds it.
    lines: Vec<(String, Value)>,
    pub parent: Txid,
    pub child: Txid,
    pub victim: Txid,
    pub stranger: Txid,
    pub retreat: Txid,
    pub forged: Txid,
}

impl Story {
    pub fn new() -> Self {
        let parent = spend(&[genesis(0)], COIN_SAT);
        let child = spend(&[OutPoint::new(parent.compute_txid(), 0)], COIN_SAT - 1_000);
        let victim = spend(&[genesis(1)], COIN_SAT - 1_000);
        let cheap = spend(&[genesis(1)], COIN_SAT - 1_001);
        let stranger = spend(&[genesis(1), genesis(2)], 2 * COIN_SAT - 5_000);
        let retreat = spend(&[genesis(2)], COIN_SAT - 9_000);
        let mut forged = spend(&[genesis(3)], COIN_SAT - 1_000);
        forged.input[0].witness = victim.input[0].witness.clone();
        let setup =
            json!({"unix_us": 7, "builders": 1, "height": 0, "terrain": {"block_vbytes": 1000}});
        let mut story = Self {
            lines: vec![("setup".to_owned(), setup)],
            parent: parent.compute_txid(),
            child: child.compute_txid(),
            victim: victim.compute_txid(),
            stranger: stranger.compute_txid(),
            retreat: retreat.compute_txid(),
            forged: forged.compute_txid(),
        };
        story.call("package", 1, &[&parent, &child], accepted(&[&parent, &child]));
        story.add("arrival", json!({"arrived": {"at_us": SECOND, "id": 1}}));
        story.call("victim", 1, &[&victim], json!(story.victim));
        let refusal = refused("insufficient fee", &[story.victim], Some(cheap.total_size() - 1));
        story.call("cheap", 1, &[&cheap], refusal);
        story.call("stranger", 0, &[&stranger], replaced(&stranger, story.victim, 4_000));
        story.call("retreat", 0, &[&retreat], replaced(&retreat, story.stranger, 4_000));
        story.call(
            "forged",
            1,
            &[&forged],
            refused("mempool-script-verify-flag-failed", &[], None),
        );
        story.add_chain();
        story
    }

    fn add_chain(&mut self) {
        let Self { parent, child, victim, stranger, retreat, .. } = *self;
        self.add("stale", block(101, 0, 1, &[stranger]));
        self.add("first", block(1, 0, 1, &[parent]));
        self.add("second", block(2, 1, 2, &[child, victim, retreat]));
        self.add("builder's tip", tip(SECOND, 0, 1));
        self.add("down", json!({"liveness": {"at_us": 20 * SECOND, "node": 1, "running": false}}));
        let times = [20 * SECOND, 21 * SECOND];
        let kill = json!({"kind": "kill", "nodes": [1], "from_us": times[0], "until_us": times[1]});
        self.add("kill", json!({"fault": kill}));
        let back = json!({"at_us": times[1], "node": 1, "absent_us": times[0], "hash": hash(101)});
        self.add("return", json!({"returned": back}));
        self.add("pool", json!({"pool": {"node": 1, "tip": hash(101), "txids": [child, parent]}}));
        let txs = [(parent, 0), (child, 1_000)];
        self.add("template", json!({"template": {"node": 1, "previous": hash(101), "txs": txs}}));
        let status =
            |state, txids, depth| json!({"state": state, "txids": txids, "confirmations": depth});
        let statuses = json!([
            [child, status("pooled", vec![parent, child], 0)],
            [victim, status("conflicted", vec![victim], 0)],
        ]);
        let audit =
            json!({"asked_us": 22 * SECOND, "node": 1, "tip": hash(101), "statuses": statuses});
        self.add("audit", json!({"statuses": audit}));
        self.add("totals", json!({"replacements": {"node": 0, "fee_gain_sat": 9, "bytes": 9}}));
        self.add("reorganization", tip(23 * SECOND, 1, 2));
        self.add(
            "gates",
            json!({"measured": {"late": 0, "deadlines_missed": 0, "violations": []}}),
        );
        let tips = [(0, hash(2)), (1, hash(2))];
        self.add("end", json!({"drained": {"at_us": 30 * SECOND, "tips": tips}}));
    }

    pub fn call(&mut self, name: &str, node: usize, txs: &[&Transaction], reply: Value) {
        let (id, hex) = (self.lines.len(), txs.iter().map(serialize_hex).collect::<Vec<_>>());
        let (eligible, deadline) = (id == 1, (id == 1).then_some(3));
        let submission =
            json!({"id": id, "txs": hex, "eligible": eligible, "deadline_blocks": deadline});
        self.add(&format!("{name} sent"), json!({"sent": {"at_us": id, "submission": submission}}));
        self.add(
            name,
            json!({"answered": {"at_us": id + 1, "id": id, "node": node, "reply": reply}}),
        );
    }

    pub fn add(&mut self, name: &str, line: Value) {
        self.lines.push((name.to_owned(), line));
    }

    pub fn remove(&mut self, name: &str) {
        self.lines.retain(|(label, _)| label != name);
    }

    /// Changes what a JSON pointer names in one line.
    pub fn set(&mut self, name: &str, pointer: &str, value: Value) {
        let (_, line) = self.lines.iter_mut().find(|(label, _)| label == name).unwrap();
        *line.pointer_mut(pointer).unwrap() = value;
    }

    pub fn text(&self) -> String {
        self.lines.iter().map(|(_, line)| format!("{line}\n")).collect()
    }

    pub fn judge(&self) -> Report {
        judge_files(&[self.text()])
    }
}

pub fn judge_files(files: &[String]) -> Report {
    let mut history = History::default();
    for (number, text) in files.iter().enumerate() {
        history.read(&format!("file-{number}"), text.as_bytes()).unwrap();
    }
    judge(&history, Rules::default())
}

pub fn hash(number: u8) -> BlockHash {
    BlockHash::from_byte_array([number; 32])
}

pub fn block(number: u8, previous: u8, height: u8, txids: &[Txid]) -> Value {
    let (hash, previous) = (hash(number), hash(previous));
    json!({"block": {"hash": hash, "previous": previous, "height": height, "txids": txids}})
}

pub fn tip(at_us: u64, node: usize, number: u8) -> Value {
    json!({"tip": {"at_us": at_us, "node": node, "hash": hash(number)}})
}

pub fn disk_lost(node: usize, from_us: u64) -> Value {
    json!({"disk_lost": {"node": node, "from_us": from_us, "until_us": 20 * SECOND}})
}

pub fn refused(reason: &str, conflicts: &[Txid], shortfall_sat: Option<usize>) -> Value {
    let refusal = json!({"reason": reason, "conflicts": conflicts, "shortfall_sat": shortfall_sat});
    json!({"code": -26, "message": reason, "data": refusal})
}

pub fn accepted(txs: &[&Transaction]) -> Value {
    let members = txs.iter().map(|tx| {
        let member = json!({"txid": tx.compute_txid(), "fees": {"effective-feerate": 0.0001}});
        (tx.compute_wtxid().to_string(), member)
    });
    json!({"package_msg": "success", "tx-results": Value::Object(members.collect())})
}

fn replaced(tx: &Transaction, old: Txid, fee_gain_sat: u64) -> Value {
    let mut reply = accepted(&[tx]);
    reply["replaced-transactions"] = json!([old]);
    reply["replacement"] = json!({"fee_gain_sat": fee_gain_sat, "bytes": tx.total_size()});
    reply
}

pub fn genesis(coin: u32) -> OutPoint {
    let txid = sha256::Hash::hash(b"ferrocoin genesis").to_byte_array();
    OutPoint::new(Txid::from_byte_array(txid), coin)
}

/// Pays `value_sat` back to the faucet, with simulated signatures.
pub fn spend(coins: &[OutPoint], value_sat: u64) -> Transaction {
    let key = ScriptBuf::from_hex(KEY).unwrap().into_bytes();
    let script_pubkey = ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(&key));
    let mut tx = Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: coins
            .iter()
            .map(|coin| TxIn { previous_output: *coin, ..TxIn::default() })
            .collect(),
        output: vec![TxOut { value: Amount::from_sat(value_sat), script_pubkey }],
    };
    let txid = tx.compute_txid();
    for (index, input) in (0_u32..).zip(&mut tx.input) {
        let digest = sha256::Hash::hash(&[&key, &txid[..], &index.to_le_bytes()[..]].concat());
        input.witness = Witness::from_slice(&[[&[0], &digest[..]].concat(), key.clone()]);
    }
    tx
}
