//! A block template, in the form of BIP 22.

use std::collections::BTreeMap;

use bitcoin::block::Version;
use ferro_chain::{Tip, subsidy_sat, witness_commitment_script};
use serde::Serialize;

use super::block::Work;
use super::entry::parents_within;
use super::{Hex, Id, Lazy};
use crate::rpc::error::{Code, RpcError};

#[derive(Serialize)]
struct Template<Txs> {
    capabilities: [&'static str; 0],
    version: i32,
    rules: [&'static str; 2],
    vbavailable: BTreeMap<&'static str, u8>,
    vbrequired: u32,
    previousblockhash: Id,
    transactions: Txs,
    coinbaseaux: BTreeMap<&'static str, &'static str>,
    coinbasevalue: u64,
    longpollid: Id,
    #[serde(flatten)]
    work: Work,
    mintime: u64,
    mutable: [&'static str; 3],
    noncerange: &'static str,
    sigoplimit: u32,
    sizelimit: u64,
    weightlimit: u64,
    curtime: u64,
    height: u32,
    default_witness_commitment: Hex<Vec<u8>>,
}

#[derive(Serialize)]
struct Chosen {
    data: Hex<Vec<u8>>,
    txid: Id,
    hash: Id,
    /// Positions in the list, counted from 1.
    depends: Vec<usize>,
    fee: u64,
    /// This chain does not count them.
    sigops: u32,
    weight: u32,
}

pub fn describe(
    chosen: ferro_pool::Template,
    tip: Tip,
    block_vbytes: u64,
    unix_s: u64,
) -> Result<impl Serialize, RpcError> {
    let commitment = witness_commitment_script(&chosen.txs);
    let commitment = commitment.map_err(|error| Code::Internal.because(error.to_string()))?;
    let parents = parents_within(chosen.txs.iter());
    let rows = chosen.txs.into_iter().zip(chosen.fees_sat).zip(parents);
    let transactions = rows.map(|((tx, fee), parents)| Chosen {
        data: Hex(tx.bytes().to_vec()),
        txid: tx.txid().into(),
        hash: tx.wtxid().into(),
        depends: parents.into_iter().map(|position| position + 1).collect(),
        fee,
        sigops: 0,
        weight: tx.weight(),
    });
    let mintime = u64::from(tip.median_time) + 1;
    Ok(Template {
        capabilities: [],
        version: Version::NO_SOFT_FORK_SIGNALLING.to_consensus(),
        rules: ["csv", "!segwit"],
        vbavailable: BTreeMap::new(),
        vbrequired: 0,
        previousblockhash: tip.hash.into(),
        transactions: Lazy::new(transactions),
        coinbaseaux: BTreeMap::new(),
        coinbasevalue: subsidy_sat(tip.height + 1) + chosen.fee_sat,
        longpollid: tip.hash.into(),
        work: Work::regtest(),
        mintime,
        mutable: ["time", "transactions", "prevblock"],
        noncerange: "00000000ffffffff",
        sigoplimit: 80_000,
        sizelimit: 4 * block_vbytes,
        weightlimit: 4 * block_vbytes,
        curtime: unix_s.max(mintime),
        height: tip.height + 1,
        default_witness_commitment: Hex(commitment),
    })
}
