//! What version 1.7 of the protocol adds.

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo, WITNESS_SCRIPT};

use super::*;

const FOLLOW_OUTPUT: &str = "blockchain.outpoint.subscribe";
const FOLLOW_SCRIPT: &str = "blockchain.scriptpubkey.subscribe";

fn connect(server: &Server) -> Wallet {
    let mut wallet = server.connect();
    assert_eq!(wallet.call("server.version", json!(["test", ["1.4", "1.7"]]))[1], "1.7");
    wallet
}

fn channel_script() -> Script {
    Script::p2wsh(WITNESS_SCRIPT)
}

/// Pays that script twice.
fn fund(coin: u32) -> Tx {
    TxBuilder::new([Utxo::genesis(coin)]).script(channel_script()).outputs(2).fee_sat(500).build()
}

fn output(tx: &Tx, vout: u32) -> Value {
    json!([id(tx), vout, channel_script().to_lower_hex_string()])
}

impl Wallet {
    /// The parameters of the next notification from `method`.
    #[track_caller]
    fn news(&mut self, method: &str) -> Value {
        loop {
            let at = self.notifications.iter().position(|news| news["method"] == method);
            if let Some(mut news) = at.and_then(|at| self.notifications.remove(at)) {
                return news["params"].take();
            }
            let message = self.read().expect("the connection is open");
            self.notifications.push_back(message);
        }
    }

    /// Waits to be told `status` of the first output of `funding`, which a new client must then get too.
    #[track_caller]
    fn until_told(&mut self, server: &Server, funding: &Tx, status: Value) {
        while self.news(FOLLOW_OUTPUT) != json!([id(funding), 0, status]) {}
        let asked = connect(server).call("blockchain.outpoint.get_status", output(funding, 0));
        assert_eq!(asked, status);
    }
}

#[test]
fn an_output_is_followed_through_the_pool_the_chain_and_a_reorganization() {
    let network = Network::solo();
    let (node, server) = (&network[0], Server::start(&network[0], ""));
    let (mut wallet, funding) = (connect(&server), fund(0));
    let [first, second] = [1_000, 5_000].map(|fee_sat| child_of(&funding, 0, fee_sat));
    let spent = |funder: i32, tx, spender: i32| json!({"funder_height": funder, "spender_txhash": id(tx), "spender_height": spender});
    assert_eq!(wallet.call(FOLLOW_OUTPUT, output(&funding, 0)), json!({}));
    // Following its script, and then not, changes nothing.
    let script = json!([channel_script().to_lower_hex_string()]);
    wallet.call(FOLLOW_SCRIPT, script.clone());
    assert_eq!(wallet.call("blockchain.scriptpubkey.unsubscribe", script), true);

    node.accept([&funding, &child_of(&funding, 1, 500)]);
    wallet.until_told(&server, &funding, json!({"funder_height": 0}));
    node.accept([&first]);
    wallet.until_told(&server, &funding, spent(0, &first, -1));
    node.mine_only([&funding]);
    wallet.until_told(&server, &funding, spent(1, &first, 0));
    node.accept([&second]);
    wallet.until_told(&server, &funding, spent(1, &second, 0));
    // Others' payments to the script do not hide the spender.
    let noise = Vec::from_iter((1..40).map(fund));
    let block = node.mine_only(noise.iter().chain([&first]));
    wallet.until_told(&server, &funding, spent(1, &first, 2));
    node.call("invalidateblock", json!([block]));
    node.mine_only([&second]);
    wallet.until_told(&server, &funding, spent(1, &second, 2));

    for was_followed in [true, false] {
        let params = json!([id(&funding), 0]);
        assert_eq!(wallet.call("blockchain.outpoint.unsubscribe", params), was_followed);
    }
    for params in [json!([id(&funding), 0]), json!([id(&funding), -1, "00"]), json!(["", 0, "00"])]
    {
        assert_eq!(wallet.outcome(FOLLOW_OUTPUT, params).unwrap_err()["code"], -32602);
    }
}

#[test]
fn subscribers_hear_of_a_reorganization_that_changes_no_status() {
    let network = Network::solo();
    let (node, server, funding) = (&network[0], Server::start(&network[0], ""), fund(0));
    let (mut wallet, block) = (connect(&server), node.mine_only([&funding]));
    wallet.follow(node);
    let status = wallet.call(FOLLOW_SCRIPT, json!([channel_script().to_lower_hex_string()]));
    assert_eq!(wallet.call(FOLLOW_OUTPUT, output(&funding, 0)), json!({"funder_height": 1}));
    // It must not see the moment between the two blocks.
    server.signal(Signal::STOP);
    node.call("invalidateblock", json!([block]));
    node.mine_only([&funding, &payment(1, 500)]);
    server.signal(Signal::CONT);
    while wallet.news(FOLLOW_SCRIPT) != json!([scripthash(&channel_script()), status]) {}
    wallet.until_told(&server, &funding, json!({"funder_height": 1}));
}

#[test]
fn a_whole_script_gets_what_its_hash_does_in_the_new_shapes() {
    let network = Network::solo();
    let (node, server) = (&network[0], Server::start(&network[0], "limits.history = 3"));
    let (mut wallet, whole) = (connect(&server), channel_script().to_lower_hex_string());
    node.mine_only([&fund(0)]);
    wallet.call(BROADCAST, json!([hex(&fund(1))]));
    let methods = [
        ("get_history", "/history"),
        ("get_mempool", "/history"),
        ("listunspent", "/utxos"),
        ("get_balance", ""),
        ("subscribe", ""),
    ];
    for (name, field) in methods {
        let hash = scripthash(&channel_script());
        let old = wallet.call(&format!("blockchain.scripthash.{name}"), json!([hash]));
        let method = format!("blockchain.scriptpubkey.{name}");
        let new = wallet.call(&method, json!({"scriptpubkey": whole}));
        assert!(new.pointer(field) == Some(&old) && !old.is_null() && old != json!([]), "{new}");
    }
    let mut wallet = connect(&server);
    (2..6).for_each(|coin| _ = wallet.call(BROADCAST, json!([hex(&fund(coin))])));
    for (name, _) in methods {
        let error = wallet.outcome(&format!("blockchain.scriptpubkey.{name}"), json!([whole]));
        assert_eq!(error.unwrap_err()["code"], 10_001, "{name}");
    }
}

#[test]
fn it_has_dry_runs_recent_transactions_and_padded_pings() {
    let network = Network::solo();
    let server = Server::start(&network[0], "");
    let (mut wallet, [parent, child]) = (connect(&server), rescue(0, 1, 10_000));
    let txs = [parent, payment(2, 0), payment(3, 500), child, payment(4, 500), payment(4, 600)];
    let verdicts = wallet.call("blockchain.transaction.testmempoolaccept", json!([hexes(&txs)]));
    for (at, is_allowed) in [true, false, true, true, false, false].into_iter().enumerate() {
        let verdict = &verdicts[at];
        assert!(verdict["txid"] == id(&txs[at]) && verdict["allowed"] == is_allowed, "{verdicts}");
    }
    assert_eq!(verdicts[1]["reason"], "min relay fee not met");
    assert_eq!(wallet.call("mempool.recent", json!([])), json!([]));

    for coin in 10..22 {
        let tx = payment(coin, 500);
        wallet.call(BROADCAST, json!([hex(&tx)]));
        let recent = wallet.call("mempool.recent", json!([]));
        assert_eq!(recent[0], json!({"txid": id(&tx), "fee": 500, "vsize": tx.vsize()}));
        assert_eq!(recent.as_array().unwrap().len() as u32, (coin - 9).min(10));
    }

    wallet.send(json!({"jsonrpc": "2.0", "method": "server.ping", "params": ["dead"]}));
    assert_eq!(wallet.call("server.ping", json!([5, "beef"])), json!({"data": "00000"}));
    assert!(wallet.notifications.is_empty());
    wallet.outcome("server.ping", json!([1 << 30])).unwrap_err();
    let features = wallet.call("server.features", json!([]));
    assert!(features["protocol_max"] == "1.7" && features.get("hash_function").is_none());
    assert_eq!(server.connect().call("server.ping", json!([5])), Value::Null);
}
