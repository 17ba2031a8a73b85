//! The blocks that the first builder is asked to make, besides those of its turn.

use std::time::Duration;

use ferro_chain::BlockHash;
use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_measure::PROMISED_S;
use ferro_rpc::client::{CallError, Client};
use serde::Deserialize;
use serde_json::json;
use tokio::time::{sleep, sleep_until};

use super::Script;
use super::record::{Entry, Record};
use super::script::DEPTH;
use crate::Run;

/// The doomed blocks come this far apart, so at peak they hold over 20,000 transactions.
const DOOMED_EVERY: Duration = Duration::from_secs(1);

/// Makes the script's reorganization, if it has one, and its closing block. A hostile run's
/// reorganization is the director's.
pub(super) async fn make(run: &Run, script: &Script, record: &Record) -> Result<(), CallError> {
    let builder = &run.nodes[0].client;
    if let Some(at) = script.reorg_at.filter(|_| script.hostility.is_none()) {
        sleep_until(run.start + at).await;
        record.add(Entry::Reorganized { txs: reorganize(builder).await? });
    }

    // The last rescues need a block, and the schedule may have none in time.
    sleep_until(run.start + script.profile.duration + Duration::from_secs_f64(PROMISED_S)).await;
    mine(builder).await?;
    record.add(Entry::Backlog { txs: pooled_txs(builder).await? });
    Ok(())
}

/// Clears the backlog, mines some blocks, and replaces those by a longer, empty branch. Returns
/// how many transactions that undid.
async fn reorganize(builder: &Client) -> Result<usize, CallError> {
    #[derive(Deserialize)]
    struct Header {
        #[serde(rename = "nTx")]
        txs: usize,
    }
    mine(builder).await?;
    let (mut first, mut undone) = (None, 0);
    for _ in 0..DEPTH {
        sleep(DOOMED_EVERY).await;
        let hash = mine(builder).await?;
        first.get_or_insert(hash);
        undone += builder.call::<Header>("getblockheader", [hash]).await?.txs - 1;
    }
    sleep(DOOMED_EVERY).await;
    builder.call::<()>("invalidateblock", [first]).await?;
    for _ in 0..=DEPTH {
        builder.call::<serde_json::Value>("generateblock", json!([FAUCET_ADDRESS, []])).await?;
    }
    Ok(undone)
}

async fn mine(builder: &Client) -> Result<BlockHash, CallError> {
    let [hash] = builder.call("generatetoaddress", (1, FAUCET_ADDRESS)).await?;
    Ok(hash)
}

async fn pooled_txs(builder: &Client) -> Result<usize, CallError> {
    #[derive(Deserialize)]
    struct PoolInfo {
        size: usize,
    }
    Ok(builder.call::<PoolInfo>("getmempoolinfo", ()).await?.size)
}
