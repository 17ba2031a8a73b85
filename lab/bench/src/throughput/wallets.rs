//! The local clients: one wallet that sends rescues, and a crowd that floods its node with calls.

use std::time::Duration;

use bitcoin::hex::DisplayHex;
use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_measure::Percentiles;
use ferro_rpc::client::{CallError, Client};
use futures_util::future::try_join_all;
use serde::de::IgnoredAny;
use tokio::time::{Instant, sleep, sleep_until};

use super::traffic::FIRST_SPARE_COIN;

const RESCUE_GAP: Duration = Duration::from_millis(100);
/// About 1,000 sat/vB, which all but a ten-thousandth of the traffic is under.
const RESCUE_FEE_SAT: u64 = 300_000;
const POLL_EVERY: Duration = Duration::from_millis(10);
/// A rescue that takes longer is reported as never having arrived.
const PATIENCE: Duration = Duration::from_secs(60);
const CALLS_PER_BATCH: u32 = 250;
/// The genesis coins of the wallet, and of each caller.
const CLIENT_COINS: u32 = 1 << 20;

/// Sends rescues to `entry` on a fixed schedule, and times each until `builder` holds it.
pub(super) async fn time_rescues(
    entry: &Client,
    builder: &Client,
    start: Instant,
    duration: Duration,
) -> Result<Percentiles, CallError> {
    let rescue = async |number: u32| {
        let coin = FIRST_SPARE_COIN + 2 * number;
        let parent = TxBuilder::new([Utxo::genesis(coin)]).version(3).outputs(2).anchor().build();
        let child = TxBuilder::new([Utxo::anchor_of(&parent), Utxo::genesis(coin + 1)]);
        let child = child.version(3).fee_sat(RESCUE_FEE_SAT).build();
        let due = start + RESCUE_GAP * number;
        sleep_until(due).await;
        entry.call::<IgnoredAny>("submitpackage", ([hex(&parent), hex(&child)],)).await?;
        while due.elapsed() < PATIENCE {
            match builder.call::<IgnoredAny>("getmempoolentry", (child.txid(),)).await {
                Ok(_) => return Ok(due.elapsed().as_secs_f64()),
                Err(CallError::Rpc(_)) => sleep(POLL_EVERY).await,
                Err(error) => return Err(error),
            }
        }
        Ok(f64::INFINITY)
    };
    let count = duration.div_duration_f64(RESCUE_GAP) as u32;
    Ok(try_join_all((0..count).map(rescue)).await?.into_iter().collect())
}

/// Sends batches of cheap payments, one batch after another until `end`, and counts the calls.
pub(super) async fn flood(node: Client, caller: u32, end: Instant) -> Result<u32, CallError> {
    let first_coin = FIRST_SPARE_COIN + (1 + caller) * CLIENT_COINS;
    let mut sent = 0;
    while Instant::now() < end {
        let calls = (sent..sent + CALLS_PER_BATCH).map(|number| {
            let payment = TxBuilder::new([Utxo::genesis(first_coin + number)]).outputs(2);
            ("sendrawtransaction", (hex(&payment.fee_sat(300 + u64::from(number % 900)).build()),))
        });
        node.batch(calls.collect::<Vec<_>>()).await?;
        sent += CALLS_PER_BATCH;
    }
    Ok(sent)
}

fn hex(tx: &Tx) -> String {
    tx.bytes().to_lower_hex_string()
}
