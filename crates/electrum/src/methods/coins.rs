//! A script's unspent outputs and balance, worked out from the transactions of its history.
//!
//! The index holds no amounts, which keeps it a third smaller, and the node has every transaction.

use std::collections::HashMap;

use bitcoin::{OutPoint, Txid};
use ferro_rpc::client::Reply;
use ferro_rpc::error::{Code, RpcError};
use serde::Serialize;
use tokio::time::Instant;

use super::call::{Call, Outcome, json};
use super::scripts::script_of;
use crate::index::{Index, Item, ReadError, ScriptHash};
use crate::lanes::Lane;
use crate::session::{Caller, SHORT_READ_ITEMS};
use crate::spends::{TXS_AT_ONCE, tx_in};

/// Stops a history of huge transactions from keeping the node busy. 100,000 ordinary ones take 40 MB.
const MAX_HISTORY_BYTES: usize = 128 << 20;
/// Keeps the reply to about 20 MB.
const MAX_OUTPUTS: usize = 200_000;
/// Each transaction of a history makes or spends one of those.
const MAX_TXS: usize = 2 * MAX_OUTPUTS;
/// How often to start again, if a transaction leaves the pool before it is fetched.
const TRIES: usize = 3;

#[derive(Serialize)]
struct Coin {
    tx_hash: Txid,
    tx_pos: u32,
    /// 0 in the pool.
    height: i64,
    value: u64,
}

/// What a history has paid to a script, in order, and what it has spent.
#[derive(Default)]
struct Ledger {
    coins: Vec<Coin>,
    /// Whether each spend is confirmed.
    spends: HashMap<OutPoint, bool>,
    bytes: usize,
}

pub async fn unspent(caller: &Caller, call: &Call) -> Outcome {
    let ledger = ledger(caller, call).await?;
    let lane = if ledger.coins.len() > SHORT_READ_ITEMS { Lane::LongRead } else { Lane::ShortRead };
    let unspent = move |_: &_| {
        json(Vec::from_iter(ledger.coins.iter().filter(|coin| ledger.spend_of(coin).is_none())))
    };
    caller.in_lane(lane, unspent).await
}

pub async fn balance(caller: &Caller, call: &Call) -> Outcome {
    #[derive(Default, Serialize)]
    struct Balance {
        confirmed: i128,
        /// What the pool adds, or takes away.
        unconfirmed: i128,
    }
    let (ledger, mut balance) = (ledger(caller, call).await?, Balance::default());
    for coin in &ledger.coins {
        let spend = ledger.spend_of(coin);
        let (in_chain, after_pool) = (coin.height > 0 && spend != Some(true), spend.is_none());
        balance.confirmed += i128::from(coin.value) * i128::from(in_chain);
        balance.unconfirmed +=
            i128::from(coin.value) * (i128::from(after_pool) - i128::from(in_chain));
    }
    json(balance)
}

async fn ledger(caller: &Caller, call: &Call) -> Result<Ledger, RpcError> {
    let (script, key) = script_of(caller, call)?;
    let read = move |index: &Index, limit| match index.history(key, limit) {
        Err(ReadError::TooLong) if limit == MAX_TXS => Ok(None),
        history => history?.whole(index).map(Some),
    };
    for _ in 0..TRIES {
        let history = caller.read(caller.history_limit().min(MAX_TXS), read).await?;
        let history = history.ok_or_else(too_large)?;
        caller.note_history(&history);
        match caller.server.old_blocks.patiently(|| fetch(caller, script, &history)).await {
            Err(error) if error.code == Code::NotFound => {
                caller.server.freshness.require(Some(Instant::now())).await?;
            }
            outcome => return outcome,
        }
    }
    Err(Code::NotReady.because("The script's history keeps changing; try again"))
}

fn too_large() -> RpcError {
    let limits = serde_json::json!({"bytes": MAX_HISTORY_BYTES, "outputs": MAX_OUTPUTS});
    Code::Misc.because(ReadError::TooLong.to_string()).with_data(&limits)
}

async fn fetch(caller: &Caller, script: ScriptHash, history: &[Item]) -> Result<Ledger, RpcError> {
    let mut charge = caller.client.charge(size_of_val(history));
    let lane = if history.len() > TXS_AT_ONCE { Lane::LongFetch } else { Lane::ShortFetch };
    let (_turn, mut ledger) = (caller.client.enter(lane).await, Ledger::default());
    // The pool's come first, since only they can be gone by the time that they are asked for.
    for items in history.rchunks(TXS_AT_ONCE).map(<[Item]>::to_vec) {
        let replies = caller.fetch_txs(&items).await?;
        let add = move || {
            let mut txs = items.iter().zip(replies).rev();
            txs.try_for_each(|(item, reply)| ledger.add(script, item, reply)).map(|()| ledger)
        };
        ledger = tokio::task::spawn_blocking(add).await.expect("decoding does not panic")?;
        charge.set(size_of_val(history) + 64 * (ledger.coins.len() + ledger.spends.len()));
    }
    ledger.coins.reverse();
    Ok(ledger)
}

impl Ledger {
    /// Adds a transaction, with its outputs backwards.
    fn add(&mut self, script: ScriptHash, item: &Item, reply: Reply) -> Result<(), RpcError> {
        let tx = tx_in(reply)?;
        let (tx_hash, height, first) = (item.tx_hash, item.height.max(0), self.coins.len());
        for (tx_pos, output) in (0..).zip(tx.outputs()) {
            if !output.is_unspendable() && ScriptHash::of(output.script) == script {
                self.coins.push(Coin { tx_hash, tx_pos, height, value: output.value_sat });
            }
        }
        self.coins[first..].reverse();
        self.spends.extend(tx.outpoints().map(|spent| (spent, height > 0)));
        self.bytes += tx.bytes().len();
        if self.bytes > MAX_HISTORY_BYTES || self.coins.len() > MAX_OUTPUTS {
            return Err(too_large());
        }
        Ok(())
    }

    fn spend_of(&self, coin: &Coin) -> Option<bool> {
        self.spends.get(&OutPoint::new(coin.tx_hash, coin.tx_pos)).copied()
    }
}
