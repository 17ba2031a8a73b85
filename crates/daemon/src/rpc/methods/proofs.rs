//! Proving that transactions are in a block.

use std::collections::HashSet;

use bitcoin::MerkleBlock;
use ferro_chain::{BlockHash, Tx, Txid};

use super::chain::{body_of, find_block, not_in_chain};
use crate::rpc::args::Args;
use crate::rpc::error::{Code, RpcError};
use crate::rpc::json::Hex;
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Plan};

pub(super) const GETTXOUTPROOF: Method = Method {
    name: "gettxoutproof",
    about: "Proves that transactions are in one block, which it reads whole. Error -5 if they are not, \
            and -1 if it is pruned.",
    params: &[
        Param::required("txids", Kind::Array, "the transactions"),
        Param::optional("blockhash", Kind::Text, "that of the first", "the block"),
    ],
    result: "a merkle block of BIP 37, in hex.",
    plan: gettxoutproof,
};

fn gettxoutproof(args: &Args) -> Result<Plan, RpcError> {
    let txids: Vec<Txid> = args.required("txids")?;
    let empty = || Code::InvalidParameter.because("the list is empty").within("txids");
    let first = *txids.first().ok_or_else(empty)?;
    let hash: Option<BlockHash> = args.optional("blockhash")?;
    Ok(Plan::read(move |node| {
        let chain = node.chain();
        let block = match hash {
            Some(hash) => find_block(chain, &hash)?,
            None => (chain.locate(&first).and_then(|at| chain.active_at(at.height)))
                .ok_or_else(|| not_in_chain(chain, "Transaction not yet in block"))?,
        };
        let (reader, header) = (body_of(chain, block)?, *chain.tree()[block].header().header());
        Answer::from_disk(move || {
            let wanted: HashSet<Txid> = txids.into_iter().collect();
            let all: Vec<Txid> = reader.block()?.txs().iter().map(Tx::txid).collect();
            if all.iter().filter(|txid| wanted.contains(*txid)).count() < wanted.len() {
                return Err(Code::NotFound.because("Not all transactions found in the block"));
            }
            let proof = MerkleBlock::from_header_txids_with_predicate(&header, &all, |txid| {
                wanted.contains(txid)
            });
            Ok(Hex(bitcoin::consensus::serialize(&proof)))
        })
    }))
}
