//! The blocks of a run that has no other traffic. They move the tip and the ladders, and in the end
//! confirm nothing, which leaves the records open to be judged.

use std::time::Duration;

use bitcoin::hex::DisplayHex;
use ferro_chain::Tx;
use ferro_chain::wallet::{FAUCET_ADDRESS, TxBuilder, Utxo};
use ferro_check::event::Block;
use ferro_check::gateway::history::Entry;
use ferro_rpc::client::CallError;
use ferro_rpc::unix_us;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use serde_json::Value;
use tokio::time::sleep;

use super::Part;
use super::stage::Stage;
use crate::witness::lock;

const PERIOD: Duration = Duration::from_millis(700);
/// The coins of the payments that reorganizations undo. They lie just below the channels'.
const FIRST_COIN: u32 = (1 << 30) - (1 << 20);

pub(super) async fn make(stage: &Stage, seed: u64) -> Result<(), CallError> {
    let (mut rng, mut coins) = (ChaCha8Rng::seed_from_u64(seed.rotate_left(32)), FIRST_COIN..);
    while stage.is_on() {
        mine(stage, &[]).await?;
        sleep(PERIOD).await;
        if stage.has(Part::Reorgs) && rng.random_bool(0.25) {
            reorganize(stage, coins.next().expect("it has no end"), rng.random_range(0..3)).await?;
        }
    }
    Ok(())
}

/// Confirms a payment and then the whole pool, under `depth` more blocks. A longer branch then
/// undoes all that, and confirms a double spend of the payment.
async fn reorganize(stage: &Stage, coin: u32, depth: u32) -> Result<(), CallError> {
    let [lost, winner] = [1_000, 2_000]
        .map(|fee_sat| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(fee_sat).build());
    let block = mine(stage, std::slice::from_ref(&lost)).await?;
    *lock(&stage.lost_payment) = Some(lost.txid());
    let [full]: [String; 1] = stage.builder.call("generatetoaddress", (1, FAUCET_ADDRESS)).await?;
    let full: Block = stage.builder.call("getblock", (full, 1)).await?;
    let note = |until_us| {
        lock(&stage.confirmed_until_us).extend(full.txids.iter().map(|txid| (*txid, until_us)))
    };
    note(u64::MAX);
    for _ in 0..depth {
        sleep(PERIOD).await;
        mine(stage, &[]).await?;
    }
    sleep(PERIOD).await;
    let last_height = stage.builder.call("getblockcount", ()).await?;
    stage.builder.call::<Value>("invalidateblock", [&block]).await?;
    note(unix_us());
    stage.record(Entry::Undone { block, last_height });
    mine(stage, &[winner]).await?;
    for _ in 0..depth + 2 {
        mine(stage, &[]).await?;
    }
    Ok(())
}

/// Returns the hash of a block that has just these.
async fn mine(stage: &Stage, txs: &[Tx]) -> Result<String, CallError> {
    #[derive(Deserialize)]
    struct Made {
        hash: String,
    }
    let txs: Vec<_> = txs.iter().map(|tx| tx.bytes().to_lower_hex_string()).collect();
    Ok(stage.builder.call::<Made>("generateblock", (FAUCET_ADDRESS, txs)).await?.hash)
}
