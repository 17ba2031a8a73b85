//! Anyone can make a script's history long, or ask for a long reply. Neither stops a wallet.

use ferro_chain::wallet::{TxBuilder, Utxo};

use super::*;

#[test]
fn a_history_of_any_length_is_given_whole_and_can_be_followed() {
    let network = Network::solo();
    let (server, busy) = (Server::start(&network[0], ""), script(1));
    let (mut items, mut coins) = (Vec::new(), 0..);
    let mut pay = || {
        let coin = Utxo::genesis(coins.next().unwrap());
        TxBuilder::new([coin]).script(busy.clone()).fee_sat(500).build()
    };
    for (height, count) in (1..).zip([40_000, 1, 30_000, 30_000]) {
        let txs = Vec::from_iter((0..count).map(|_| pay()));
        network[0].mine_only(&txs);
        items.extend(txs.iter().map(|tx| json!({"tx_hash": id(tx), "height": height})));
    }
    let (mut wallet, params) = (server.connect(), json!([scripthash(&busy)]));
    wallet.follow(&network[0]);
    let status_of = |items: &[Value]| {
        let line = |it: &Value| format!("{}:{}:", it["tx_hash"].as_str().unwrap(), it["height"]);
        sha256(&[String::from_iter(items.iter().map(line)).as_bytes()]).to_lower_hex_string()
    };
    assert_eq!(wallet.call(SUBSCRIBE, params.clone()), status_of(&items));

    let pooled = pay();
    network[0].accept([&pooled]);
    items.push(json!({"tx_hash": id(&pooled), "height": 0, "fee": 500}));
    assert_eq!(wallet.read().unwrap()["params"][1], status_of(&items));

    // The broadcast's reply must not land inside the long line.
    let unanswered = json!({"jsonrpc": "2.0", "method": HISTORY, "params": params});
    let ping = request(2, "server.ping", json!([]));
    wallet.send(json!([unanswered, request(1, HISTORY, params), ping]));
    wallet.stream.fill_buf().unwrap();
    let tx = payment(coins.start, 500);
    wallet.send(request(3, BROADCAST, json!([hex(&tx)])));
    until("the broadcast", || network[0].holds([&tx]));
    let batch = wallet.read().unwrap();
    assert!(batch[0]["result"].as_array() == Some(&items) && batch[1]["id"] == 2);
    assert_eq!(wallet.read().unwrap()["result"], id(&tx));

    let whole = busy.to_lower_hex_string();
    let reply = wallet.call("blockchain.scriptpubkey.get_history", json!([whole]));
    assert!(reply["history"].as_array() == Some(&items));
    let spender = TxBuilder::new([Utxo::of(&pooled, 0)]).key(0, [1; 33]).fee_sat(500).build();
    wallet.call(BROADCAST, json!([hex(&spender)]));
    assert_eq!(
        wallet.call("blockchain.outpoint.get_status", json!([id(&pooled), 0, whole])),
        json!({"funder_height": 0, "spender_txhash": id(&spender), "spender_height": -1})
    );
}

#[test]
fn all_wallets_share_one_copy_of_the_genesis_coins() {
    let network = Network::solo();
    let server = Server::start(&network[0], "[limits]\nclient_bytes = 17_000_000");
    let params = json!([ferro_chain::GENESIS_TXID.to_string()]);
    let mut wallets = Vec::from_iter((0..6).map(|_| server.connect()));
    for wallet in &mut wallets {
        (0..2)
            .for_each(|id| wallet.send(request(id, "blockchain.transaction.get", params.clone())));
        _ = wallet.stream.fill_buf();
    }
    for wallet in &mut wallets {
        assert!(wallet.read().is_some_and(|reply| reply["result"].is_string()));
    }
}
