//! The four backend methods that read.

use std::sync::Arc;

use anyhow::bail;
use bitcoin::amount::serde::as_btc;
use bitcoin::{Amount, BlockHash, Txid};
use ferro_rpc::error::Code;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use crate::Backend;

/// The targets that the stock backend gives.
const TARGET_BLOCKS: [u32; 4] = [2, 6, 12, 100];
/// With this code, `lightningd` survives an old block that it wanted only to check gossip.
const BLOCK_UNAVAILABLE: i32 = 502;

pub async fn info(backend: Arc<Backend>, _: IgnoredAny) -> anyhow::Result<Value> {
    let info: Value = backend.node.call("getblockchaininfo", ()).await?;
    Ok(json!({
        "chain": info["chain"],
        "headercount": info["headers"],
        "blockcount": info["blocks"],
        "ibd": info["initialblockdownload"],
    }))
}

#[derive(Deserialize)]
pub struct Height {
    height: u32,
}

pub async fn block(backend: Arc<Backend>, Height { height }: Height) -> anyhow::Result<Value> {
    let none_yet = json!({"blockhash": null, "block": null});
    let hash: BlockHash = match backend.node.call("getblockhash", [height]).await {
        Err(error) if error.code == Code::InvalidParameter as i32 => return Ok(none_yet),
        other => other?,
    };
    match backend.node.call("getblock", (hash, 0)).await {
        // `json!` would copy the block's 100 MB.
        Ok(block) => Ok(Value::from_iter([("blockhash", json!(hash)), ("block", block)])),
        // Behind a gateway, the member that named it may have gone.
        Err(error) if error.code == Code::NotFound as i32 => Ok(none_yet),
        Err(error) => bail!(json!({"code": BLOCK_UNAVAILABLE, "message": error.message})),
    }
}

#[derive(Deserialize)]
pub struct Place {
    txid: Txid,
    vout: u32,
}

pub async fn coin(backend: Arc<Backend>, Place { txid, vout }: Place) -> anyhow::Result<Value> {
    let coin: Option<Value> = backend.node.call("gettxout", (txid, vout)).await?;
    Ok(match coin {
        Some(coin) => {
            json!({"amount": sat(&coin["value"])?, "script": coin["scriptPubKey"]["hex"]})
        }
        None => json!({"amount": null, "script": null}),
    })
}

/// In sat for 1,000 vbytes, which must fit 32 bits.
pub async fn feerates(backend: Arc<Backend>, _: IgnoredAny) -> anyhow::Result<Value> {
    let feerate = |coins: &Value| anyhow::Ok(u32::try_from(sat(coins)?).unwrap_or(u32::MAX));
    let pool: Value = backend.node.call("getmempoolinfo", ()).await?;
    let mut feerates = Vec::new();
    for blocks in TARGET_BLOCKS {
        let estimate: Value =
            backend.node.call("estimatesmartfee", (blocks, "conservative")).await?;
        feerates.push(json!({"blocks": blocks, "feerate": feerate(&estimate["feerate"])?}));
    }
    Ok(json!({"feerate_floor": feerate(&pool["mempoolminfee"])?, "feerates": feerates}))
}

fn sat(coins: &Value) -> serde_json::Result<u64> {
    as_btc::deserialize(coins).map(Amount::to_sat)
}
