//! Timed requests at a steady rate, also while a block is being indexed. Every answer is checked.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, RwLock, RwLockReadGuard};
use std::time::{Duration, Instant};

use anyhow::ensure;
use bitcoin::TxMerkleNode;
use bitcoin::hashes::Hash;
use ferro_chain::Txid;
use ferro_chain::hashing::sha256d;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::wallets::{request, scripthash};

const GAP: Duration = Duration::from_millis(5);

/// What the server is known to have indexed.
#[derive(Default)]
pub struct Facts {
    /// The confirmed history of each of the wallets' scripts.
    pub histories: Vec<Vec<(Txid, u32)>>,
    /// Those that have been paid.
    pub paid: Vec<u32>,
    pub confirmed: Vec<Confirmed>,
}

/// One of the load's transactions.
#[derive(Clone, Copy)]
pub struct Confirmed {
    pub txid: Txid,
    pub height: u32,
    pub position: usize,
    pub merkle_root: TxMerkleNode,
}

/// Sends requests until `is_over`, and returns the time that each took, in seconds.
pub struct Prober {
    pub server: SocketAddr,
    pub facts: Arc<RwLock<Facts>>,
    pub is_over: Arc<AtomicBool>,
    pub seed: u64,
}

impl Prober {
    /// A request that takes no work, and so shows what the machine adds to the others.
    pub fn pings(&self) -> anyhow::Result<Vec<f64>> {
        self.run("server.ping", |facts, _| facts.paid.first().map(|_| (json!([]), Value::is_null)))
    }

    pub fn histories(&self) -> anyhow::Result<Vec<f64>> {
        self.run("blockchain.scripthash.get_history", |facts, rng| {
            let number = *facts.paid.choose(rng)?;
            let item = |(txid, height): &(Txid, u32)| json!({"tx_hash": txid, "height": height});
            let known = Vec::from_iter(facts.histories[number as usize].iter().map(item));
            // The next payment may be there too.
            let is_right = move |given: &Value| {
                let all = given.as_array().map_or(&[][..], Vec::as_slice);
                all.starts_with(&known)
                    && all.windows(2).all(|pair| pair[0]["tx_hash"] != pair[1]["tx_hash"])
            };
            Some((json!([scripthash(number)]), is_right))
        })
    }

    pub fn proofs(&self) -> anyhow::Result<Vec<f64>> {
        self.run("blockchain.transaction.get_merkle", |facts, rng| {
            let tx = *facts.confirmed.choose(rng)?;
            Some((json!([tx.txid, tx.height]), move |proof: &Value| tx.is_proved_by(proof)))
        })
    }

    fn run<C: Fn(&Value) -> bool>(
        &self,
        method: &str,
        draw: impl Fn(RwLockReadGuard<Facts>, &mut ChaCha8Rng) -> Option<(Value, C)>,
    ) -> anyhow::Result<Vec<f64>> {
        let mut stream = BufReader::new(TcpStream::connect(self.server)?);
        stream.get_ref().set_nodelay(true)?;
        let (mut rng, mut due) = (ChaCha8Rng::seed_from_u64(self.seed), Instant::now());
        let (mut times_s, mut backlog) = (Vec::new(), Duration::ZERO);
        while !self.is_over.load(Relaxed) {
            let gap = GAP.mul_f64(rng.random_range(0.5..1.5));
            due += gap;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let facts = self.facts.read().expect("nothing panics while it holds this");
            let Some((params, is_right)) = draw(facts, &mut rng) else { continue };
            let (line, mut reply, sent) = (request(method, &params), String::new(), Instant::now());
            stream.get_mut().write_all(line.as_bytes())?;
            stream.read_line(&mut reply)?;
            // A slow answer also counts against the requests that were due meanwhile.
            backlog = backlog.saturating_sub(gap) + sent.elapsed();
            times_s.push(backlog.as_secs_f64());
            ensure!(
                is_right(&serde_json::from_str::<Value>(&reply)?["result"]),
                "{line} got {reply}"
            );
        }
        Ok(times_s)
    }
}

impl Confirmed {
    fn is_proved_by(&self, proof: &Value) -> bool {
        let branch: Vec<TxMerkleNode> =
            serde_json::from_value(proof["merkle"].clone()).unwrap_or_default();
        let root = (0..).zip(branch).fold(self.txid.to_byte_array(), |node, (level, sibling)| {
            let mut pair = [&node[..], sibling.as_byte_array()];
            pair.rotate_left(self.position >> level & 1);
            sha256d(&pair)
        });
        proof["pos"] == self.position && root == self.merkle_root.to_byte_array()
    }
}
