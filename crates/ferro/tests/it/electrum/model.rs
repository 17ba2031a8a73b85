//! Every answer against a naive index, through random reorganizations and kills.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::hashes::{Hash, sha256};
use bitcoin::{Block, OutPoint, Transaction, TxOut, Txid};
use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::protocol::climb;
use super::*;

const SCRIPTS: u8 = 10;
const STEPS: u32 = 120;

/// All that the node has, read anew from whole blocks and transactions.
struct Model {
    blocks: Vec<Block>,
    /// In the order of a history, each with its height there.
    txs: Vec<(Txid, Transaction, i64)>,
    outputs: HashMap<OutPoint, TxOut>,
}

impl Model {
    fn read(node: &Node) -> Self {
        let text = |method, params| node.call(method, params).as_str().unwrap().to_owned();
        let tip = node.call("getblockcount", json!([])).as_i64().unwrap();
        let block_at = |height| text("getblock", json!([text("getblockhash", json!([height])), 0]));
        let blocks: Vec<Block> =
            (0..=tip).map(|at| deserialize_hex(&block_at(at)).unwrap()).collect();
        let mut txs = Vec::new();
        for (block, height) in blocks.iter().zip(0..) {
            txs.extend(block.txdata.iter().map(|tx| (tx.compute_txid(), tx.clone(), height)));
        }
        let (pool, confirmed) = (node.pool(), txs.len());
        for txid in &pool {
            let Ok(hex) = node.try_call("getrawtransaction", json!([txid])) else {
                return Self::read(node);
            };
            let tx: Transaction = deserialize_hex(hex.as_str().unwrap()).unwrap();
            let has_parent =
                tx.input.iter().any(|input| pool.contains(&input.previous_output.txid));
            txs.push((*txid, tx, -i64::from(has_parent)));
        }
        txs[confirmed..].sort_by_key(|(txid, _, height)| (-height, txid.to_string()));
        let outputs = txs.iter().flat_map(|(txid, tx, _)| {
            (0..).map(|vout| OutPoint::new(*txid, vout)).zip(tx.output.clone())
        });
        Self { outputs: outputs.collect(), blocks, txs }
    }

    fn spent<'a>(&'a self, tx: &'a Transaction) -> impl Iterator<Item = TxOut> {
        let genesis = TxOut {
            value: bitcoin::Amount::ONE_BTC,
            script_pubkey: Script::faucet().to_vec().into(),
        };
        let inputs = tx.input.iter().filter(|_| !tx.is_coinbase());
        inputs
            .map(move |input| self.outputs.get(&input.previous_output).unwrap_or(&genesis).clone())
    }

    fn history(&self, script: &[u8]) -> Vec<Value> {
        let is_ours = |output: TxOut| output.script_pubkey.as_bytes() == script;
        let ours = self
            .txs
            .iter()
            .filter(|(_, tx, _)| self.spent(tx).chain(tx.output.clone()).any(is_ours));
        let show = |(txid, tx, height): &(Txid, Transaction, i64)| {
            if *height > 0 {
                return json!({"tx_hash": txid, "height": height});
            }
            let paid: u64 = tx.output.iter().map(|output| output.value.to_sat()).sum();
            let fee = self.spent(tx).map(|output| output.value.to_sat()).sum::<u64>() - paid;
            json!({"tx_hash": txid, "height": height, "fee": fee})
        };
        ours.map(show).collect()
    }

    fn status(&self, script: &[u8]) -> Value {
        let line =
            |item: &Value| format!("{}:{}:", item["tx_hash"].as_str().unwrap(), item["height"]);
        let text: String = self.history(script).iter().map(line).collect();
        json!((!text.is_empty()).then(|| sha256::Hash::hash(text.as_bytes())))
    }

    /// The outputs of `script` that are unspent, in the chain alone or after the pool too.
    fn coins(&self, script: &[u8], with_pool: bool) -> Vec<(OutPoint, u64, i64)> {
        let txs = || self.txs.iter().filter(|(.., height)| with_pool || *height > 0);
        let spent: HashSet<_> =
            txs().flat_map(|(_, tx, _)| &tx.input).map(|input| input.previous_output).collect();
        let made = txs().flat_map(|(txid, tx, height)| {
            (0..)
                .zip(&tx.output)
                .map(move |(vout, paid)| (OutPoint::new(*txid, vout), paid, *height))
        });
        let ours = made
            .filter(|(at, paid, _)| paid.script_pubkey.as_bytes() == script && !spent.contains(at));
        ours.map(|(at, paid, height)| (at, paid.value.to_sat(), height.max(0))).collect()
    }

    fn unspent(&self, script: &[u8]) -> Value {
        let show = |(at, value, height): (OutPoint, _, _)| json!({"tx_hash": at.txid, "tx_pos": at.vout, "height": height, "value": value});
        self.coins(script, true).into_iter().map(show).collect()
    }

    fn balance(&self, script: &[u8]) -> Value {
        let sum =
            |with_pool| self.coins(script, with_pool).iter().map(|coin| coin.1 as i64).sum::<i64>();
        json!({"confirmed": sum(false), "unconfirmed": sum(true) - sum(false)})
    }
}

struct Run {
    network: Network,
    server: Server,
    wallet: Wallet,
    /// What the wallet was last told of each script.
    statuses: BTreeMap<String, Value>,
    /// The node's states since the server was last seen to match it.
    models: Vec<Model>,
    rng: SmallRng,
    next_coin: u32,
}

#[test]
fn histories_match_a_naive_index_through_reorganizations_and_kills() {
    let seed = std::env::var("FERRO_SEED")
        .map_or_else(|_| ferro_rpc::unix_us(), |seed| seed.parse().unwrap());
    println!("replay with FERRO_SEED={seed}");
    let network = Network::solo();
    let (server, models) = (Server::start(&network[0], ""), vec![Model::read(&network[0])]);
    let (wallet, rng) = (server.connect(), SmallRng::seed_from_u64(seed));
    let mut run =
        Run { network, server, wallet, statuses: BTreeMap::new(), models, rng, next_coin: 0 };
    run.subscribe();
    for _ in 0..STEPS {
        let is_killed = run.rng.random_ratio(1, 8);
        run.change_the_node();
        if is_killed {
            run.kill_and_restart();
        }
        run.check_that_nothing_is_missing();
        if run.rng.random_ratio(1, 3) {
            run.check_everything();
        }
    }
    run.check_everything();
}

/// A node tells of so many changes to its pool in slices, after its tip has moved.
#[test]
fn a_history_stays_whole_while_a_large_block_comes_and_goes() {
    const TXS: u32 = 40_000;
    let (network, is_over) = (Network::solo(), AtomicBool::new(false));
    let (node, server) = (&network[0], Server::start(&network[0], ""));
    let pay = |coin: u32| {
        TxBuilder::new([Utxo::genesis(coin)])
            .script(script((coin % 250) as u8))
            .fee_sat(500)
            .build()
    };
    let mut block = node.mine_only(&Vec::from_iter((0..TXS).map(pay)));
    let mut wallet = server.connect();
    wallet.follow(node);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for _ in 0..3 {
                node.call("invalidateblock", json!([block]));
                server.connect().follow(node);
                block = node.mine(1).remove(0);
                server.connect().follow(node);
            }
            is_over.store(true, Relaxed);
        });
        for coin in (TXS..).take_while(|_| !is_over.load(Relaxed)) {
            // A broadcast has the server look at the node at once.
            wallet.call(BROADCAST, json!([hex(&payment(coin, 500))]));
            assert_eq!(wallet.history(&script(0)).as_array().unwrap().len() as u32, TXS / 250);
        }
    });
}

impl Run {
    fn model(&self) -> &Model {
        self.models.last().unwrap()
    }

    /// Spends a genesis coin, and perhaps a coin of one of the scripts. The pool may have spent that already.
    fn payment(&mut self, is_confirmed: bool) -> Tx {
        let owner = self.rng.random_range(0..SCRIPTS);
        let coins = self.model().coins(&script(owner), !is_confirmed);
        let owned = coins.choose(&mut self.rng).map(|&(outpoint, value_sat, _)| Utxo {
            outpoint,
            value_sat,
            script: script(owner),
        });
        self.next_coin += 1;
        let builder = TxBuilder::new([Utxo::genesis(self.next_coin)].into_iter().chain(owned));
        let builder = builder.key(1, [owner; 33]).fee_sat(1_000 + 50 * u64::from(self.next_coin));
        let payees = [0, 1, 2].map(|_| script(self.rng.random_range(0..SCRIPTS)));
        payees.into_iter().fold(builder, |builder, payee| builder.pay(10_000, payee)).build()
    }

    fn change_the_node(&mut self) {
        let height = self.model().blocks.len() - 1;
        match self.rng.random_range(0..10) {
            0..5 => {
                let is_rival = self.rng.random_ratio(1, 3);
                let tx = self.payment(is_rival);
                self.network[0].submit([&tx]);
            }
            5 => drop(self.network[0].mine(1)),
            6 => {
                // Often a block of several pages of txids, and one that conflicts with the pool.
                let fillers = self.next_coin + 1..self.next_coin + self.rng.random_range(1..300);
                self.next_coin = fillers.end;
                let mut txs = Vec::from_iter(fillers.map(|coin| payment(coin, 500)));
                txs.insert(self.rng.random_range(0..=txs.len()), self.payment(true));
                self.network[0].mine_only(&txs);
            }
            7 => {
                // Parents confirm without their children.
                let roots = self.model().txs.iter().skip(1).filter(|(.., height)| *height == 0);
                let roots = Vec::from_iter(roots.map(|(txid, ..)| *txid));
                _ = self.network[0].try_call("generateblock", json!([FAUCET_ADDRESS, roots]));
            }
            _ if height > 0 => {
                let undone = height + 1 - self.rng.random_range(1..=height.min(3));
                self.network[0]
                    .call("invalidateblock", json!([self.model().blocks[undone].block_hash()]));
            }
            _ => {}
        }
        self.models.push(Model::read(&self.network[0]));
    }

    /// The kills fall anywhere in a start or a write, and the node moves on meanwhile.
    fn kill_and_restart(&mut self) {
        for _ in 0..self.rng.random_range(1..4) {
            std::thread::sleep(Duration::from_millis(self.rng.random_range(0..60)));
            self.server.kill();
            (0..self.rng.random_range(0..4)).for_each(|_| self.change_the_node());
            if self.rng.random_ratio(1, 8) {
                _ = fs::remove_dir_all(self.server.dir.path().join("index"));
            }
            self.server.restart();
        }
        // What it had before the kill is no excuse.
        self.models.drain(..self.models.len() - 1);
        self.wallet = self.server.connect();
        self.check_that_nothing_is_missing();
        self.subscribe();
    }

    fn subscribe(&mut self) {
        for hash in (0..SCRIPTS).map(|number| scripthash(&script(number))) {
            self.wallet.call(SUBSCRIBE, json!([hash]));
        }
        for hash in (0..SCRIPTS).map(|number| scripthash(&script(number))) {
            let status = self.wallet.call(SUBSCRIBE, json!([hash]));
            self.take_notifications();
            self.statuses.insert(hash, status);
        }
    }

    fn take_notifications(&mut self) {
        for told in self.wallet.notifications.drain(..).filter(|told| told["method"] == SUBSCRIBE) {
            self.statuses
                .insert(told["params"][0].as_str().unwrap().into(), told["params"][1].clone());
        }
    }

    /// Without waiting: each history has the confirmed part of one of the node's states, and every
    /// transaction that all of them have, once.
    fn check_that_nothing_is_missing(&mut self) {
        let confirmed = |history: &[Value]| {
            Vec::from_iter(history.iter().filter(|item| item["fee"].is_null()).cloned())
        };
        let count = |history: &[Value], item: &Value| {
            history.iter().filter(|other| other["tx_hash"] == item["tx_hash"]).count()
        };
        for script in (0..SCRIPTS).map(script) {
            let Value::Array(given) = self.wallet.history(&script) else { panic!("a list") };
            let states = Vec::from_iter(self.models.iter().map(|model| model.history(&script)));
            assert!(
                states.iter().any(|state| confirmed(state) == confirmed(&given)),
                "{given:?} is none of {states:?}"
            );
            let lasting =
                states[0].iter().filter(|item| states.iter().all(|state| count(state, item) == 1));
            lasting
                .chain(&given)
                .for_each(|item| assert_eq!(count(&given, item), 1, "{item} in {given:?}"));
        }
    }

    /// Waits until every answer is the model's. Saved packages come back by themselves, so that is read again too.
    fn check_everything(&mut self) {
        self.wallet.follow(&self.network[0]);
        until("the server to match the node", || {
            self.models = vec![Model::read(&self.network[0])];
            (0..SCRIPTS).all(|number| self.matches(&script(number)))
        });
        let height = self.rng.random_range(0..self.model().blocks.len());
        let block = self.model().blocks[height].clone();
        let last = block.txdata.len() - 1;
        for position in [0, self.rng.random_range(0..=last), last] {
            let txid = block.txdata[position].compute_txid();
            let proof =
                self.wallet.call("blockchain.transaction.get_merkle", json!([txid, height]));
            assert_eq!((&proof["pos"], &proof["block_height"]), (&json!(position), &json!(height)));
            assert_eq!(
                climb(txid.to_byte_array(), position, &proof["merkle"]),
                block.header.merkle_root
            );
            let found = self
                .wallet
                .call("blockchain.transaction.id_from_pos", json!([height, position, true]));
            assert_eq!(found, json!({"tx_hash": txid, "merkle": proof["merkle"]}));
        }
    }

    fn matches(&mut self, script: &[u8]) -> bool {
        let hash = scripthash(script);
        let [history, unspent, balance] =
            ["get_history", "listunspent", "get_balance"].map(|method| {
                self.wallet.call(&format!("blockchain.scripthash.{method}"), json!([hash]))
            });
        self.take_notifications();
        let (given, model) =
            ([history, unspent, balance, self.statuses[&hash].clone()], self.model());
        let wanted = [
            model.history(script).into(),
            model.unspent(script),
            model.balance(script),
            model.status(script),
        ];
        if given != wanted {
            println!("not yet:\n{}\n{}", json!(given), json!(wanted));
        }
        given == wanted
    }
}
