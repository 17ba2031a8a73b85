//! Clients that read the chain and the pool through a gateway, and one that asks the nodes themselves.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::hex::DisplayHex;
use ferro_chain::Txid;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_check::gateway::history::Entry;
use ferro_rpc::client::{Client, Reply};
use ferro_rpc::unix_us;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::stage::Stage;
use crate::witness::lock;

const PERIOD: Duration = Duration::from_millis(100);
/// The payers' coins lie below those of the channels and of the reorganizations.
const FIRST_COIN: u32 = (1 << 30) - (1 << 24);
const COINS_PER_PAYER: u32 = 1 << 20;

pub(super) async fn follow_node(stage: Arc<Stage>, node: usize) {
    while stage.is_on() {
        let height = stage.nodes[node].call("getblockcount", ()).await.ok();
        stage.record(Entry::Height { node, at_us: unix_us(), height });
        sleep(PERIOD).await;
    }
}

/// Keeps asking for the height alone, which waits for no repair.
pub(super) async fn follow_height(stage: Arc<Stage>, gateway: usize) {
    while stage.is_on() {
        let sent_us = unix_us();
        if let Ok(height) = stage.gateways[gateway].call("getblockcount", ()).await {
            stage.record(Entry::Read {
                gateway,
                sent_us,
                answered_us: unix_us(),
                height,
                block: None,
            });
        }
        sleep(PERIOD).await;
    }
}

/// Keeps asking for the height, and where the payment is that the last reorganization has undone.
pub(super) async fn follow_lost_payment(stage: Arc<Stage>, gateway: usize) {
    while stage.is_on() {
        let (txid, sent_us): (Option<Txid>, _) = (*lock(&stage.lost_payment), unix_us());
        let calls = [("getblockcount", json!([])), ("getrawtransaction", json!([txid, 1]))];
        if let Some([height, payment]) = both(&stage.gateways[gateway], calls).await
            && let Ok(height) = height.parse()
        {
            let payment: Value = payment.parse().unwrap_or_default();
            let block = payment["blockhash"].as_str().map(str::to_owned);
            stage.record(Entry::Read { gateway, sent_us, answered_us: unix_us(), height, block });
        }
        sleep(PERIOD).await;
    }
}

/// Keeps paying, and looks for each payment's output at once.
pub(super) async fn pay(stage: Arc<Stage>, gateway: usize) {
    let coins = FIRST_COIN + gateway as u32 * COINS_PER_PAYER..;
    for coin in coins.take_while(|_| stage.is_on()) {
        let tx = TxBuilder::new([Utxo::genesis(coin)]).fee_sat(1_000).build();
        let hex = tx.bytes().to_lower_hex_string();
        let calls = [("sendrawtransaction", json!([hex])), ("gettxout", json!([tx.txid(), 0]))];
        if let Some([sent, output]) = both(&stage.gateways[gateway], calls).await
            && let (Ok(txid), Ok(output)) = (sent.parse(), output.parse::<Value>())
        {
            stage.record(Entry::Paid { gateway, txid, is_seen: !output.is_null() });
        }
        sleep(PERIOD).await;
    }
}

async fn both(gateway: &Client, calls: [(&str, Value); 2]) -> Option<[Reply; 2]> {
    gateway.batch(calls).await.ok()?.try_into().ok()
}
