//! Transactions, and proofs that they are in a block.

use bitcoin::hashes::Hash;
use bitcoin::{TxMerkleNode, Txid};
use ferro_chain::GENESIS_TXID;
use ferro_rpc::error::{Code, RpcError};
use serde_json::json;

use super::call::{Call, Outcome, json};
use super::genesis;
use crate::index::{Index, ReadError, Serial};
use crate::output::Part;
use crate::session::Caller;

pub async fn get(caller: &Caller, call: &Call) -> Result<Part, RpcError> {
    let txid: Txid = call.required(0, "tx_hash")?;
    let is_verbose = call.flag(1, "verbose")?;
    if txid == *GENESIS_TXID && !is_verbose {
        return Ok(genesis::stand_in(caller).await);
    }
    let params = (txid, u8::from(is_verbose), caller.block_of(txid).await);
    let fetch = || caller.fetch("getrawtransaction", params);
    let found: Outcome = caller.server.old_blocks.patiently(fetch).await;
    if found.as_ref().is_err_and(|error| error.code == Code::NotFound) {
        // A node that is cut off cannot say that there is no such transaction.
        caller.fresh_tip().await?;
    }
    found.map(Part::from)
}

pub async fn merkle(caller: &Caller, call: &Call) -> Outcome {
    let (txid, height) = (call.required(0, "tx_hash")?, call.required(1, "height")?);
    let read = move |index: &Index, _| {
        let serial = index.serial_at(height)?;
        let position = index.store.position(serial, txid)?.ok_or(ReadError::NotInBlock(height))?;
        let branch = branch(index, serial, position)?;
        Ok(json!({"block_height": height, "pos": position, "merkle": branch}))
    };
    json(caller.read(1, read).await?)
}

pub async fn id_from_pos(caller: &Caller, call: &Call) -> Outcome {
    let (height, position) = (call.required(0, "height")?, call.required(1, "tx_pos")?);
    let wants_branch = call.flag(2, "merkle")?;
    let read = move |index: &Index, _| {
        let serial = index.serial_at(height)?;
        if position >= index.store.tx_count(serial)? {
            return Err(ReadError::NotInBlock(height));
        }
        let txid = index.store.txids(serial, [position].into_iter())?[0];
        Ok(match wants_branch {
            true => json!({"tx_hash": txid, "merkle": branch(index, serial, position)?}),
            false => json!(txid),
        })
    };
    json(caller.read(1, read).await?)
}

fn branch(index: &Index, serial: Serial, position: usize) -> Result<Vec<TxMerkleNode>, ReadError> {
    Ok(index
        .store
        .branch(serial, position)?
        .into_iter()
        .map(TxMerkleNode::from_byte_array)
        .collect())
}
