//! One cluster, with its edges and its chunks, at one moment.

use axum::Json;
use axum::extract::{Query, State};
use ferro_chain::{Tx, Txid};
use serde::{Deserialize, Serialize};

use crate::rpc::Backend;
use crate::rpc::error::RpcError;
use crate::rpc::json::entry::parents_within;
use crate::rpc::plan::long_read;

#[derive(Deserialize)]
pub(super) struct Wanted {
    txid: Txid,
}

/// Parents come first. `chunk` and `parents` are positions.
#[derive(Serialize)]
pub(super) struct Member {
    txid: Txid,
    fee_sat: u64,
    vbytes: u32,
    chunk: usize,
    parents: Vec<usize>,
}

/// No members if the transaction is not pooled.
pub(super) async fn show(
    State(backend): State<Backend>,
    Query(Wanted { txid }): Query<Wanted>,
) -> Result<Json<Vec<Member>>, RpcError> {
    let copies: Vec<(Tx, u64, usize)> = long_read(&backend, move |node| {
        let pool = node.pool();
        let chunks = pool.key_of(&txid).into_iter().flat_map(|key| pool.cluster_chunks(key));
        let members = chunks.enumerate().flat_map(|(position, chunk)| {
            chunk.entries().map(move |entry| (entry.tx.clone(), entry.fee_sat, position))
        });
        Ok(members.collect())
    })
    .await?;
    let parents = parents_within(copies.iter().map(|(tx, ..)| tx));
    let members = copies.into_iter().zip(parents).map(|((tx, fee_sat, chunk), parents)| Member {
        txid: tx.txid(),
        fee_sat,
        vbytes: tx.vsize(),
        chunk,
        parents,
    });
    Ok(Json(members.collect()))
}
