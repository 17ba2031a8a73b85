//! A wallet can look up every coin that its payments spend, although no transaction made the genesis coins.

use bitcoin::Transaction;
use bitcoin::consensus::encode::deserialize_hex;
use ferro_chain::COIN_SAT;
use ferro_chain::wallet::{TxBuilder, Utxo};

use super::*;

/// Pays a script from a genesis coin, and then looks up that coin's value as BDK does.
fn value_found_sat(network: &Network, coin: u32) -> Option<u64> {
    let server = Server::start(&network[0], "");
    network[0].mine_only([&TxBuilder::new([Utxo::genesis(coin)]).pay(600, script(1)).build()]);
    let mut wallet = server.connect();
    wallet.follow(&network[0]);
    let payment = wallet.history(&script(1))[0]["tx_hash"].take();
    let mut fetch = |txid: Value| {
        let hex = wallet.call("blockchain.transaction.get", json!([txid]));
        deserialize_hex::<Transaction>(hex.as_str().unwrap()).unwrap()
    };
    let spent = fetch(payment).input[0].previous_output;
    fetch(json!(spent.txid)).output.get(spent.vout as usize).map(|coin| coin.value.to_sat())
}

#[test]
fn a_wallet_finds_the_genesis_coin_that_paid_it() {
    assert_eq!(value_found_sat(&Network::solo(), 127_999), Some(COIN_SAT));
}

#[test]
fn a_wallet_finds_the_last_genesis_coin_too() {
    let network = Network::start("--nodes 1 --builders 1 --electrum");
    assert_eq!(value_found_sat(&network, 127_999), Some(COIN_SAT));
    for coin in [128_000, u32::MAX] {
        let payment = TxBuilder::new([Utxo::genesis(coin)]).fee_sat(500).build();
        assert_eq!(network[0].error("sendrawtransaction", json!([hex(&payment)])).code, -25);
    }
}
