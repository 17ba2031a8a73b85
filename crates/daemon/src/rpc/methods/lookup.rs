//! Finding a transaction or a coin, in the pool or the chain.

use ferro_chain::{BlockHash, Chain, ChainView, Coin, HeaderId, OutPoint, Tx, Txid};
use ferro_node::{Node, StorageError};
use serde::Serialize;
use serde_json::json;
use serde_with::skip_serializing_none;

use super::chain::{body_of, find_block, indexed_body_of, not_in_chain};
use crate::rpc::amount::Coins;
use crate::rpc::args::{Args, Verbosity};
use crate::rpc::error::{Code, RpcError};
use crate::rpc::json::transaction::{ScriptPubKey, Transaction};
use crate::rpc::json::{Hex, Id};
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Outcome, Plan, storage_failed};

/// So many bytes are an item of an answer. Once decoded, each may be an opcode or an element of a witness.
const HEX_ITEM_BYTES: usize = 512;
const DECODED_ITEM_BYTES: usize = 16;

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "getrawtransaction",
        about: "Finds a transaction in the pool or the active chain. Error -5 if it is in neither, \
                and -1 if its block is pruned.",
        params: &[
            Param::required("txid", Kind::Text, "the transaction"),
            Param::optional(
                "verbosity|verbose",
                Kind::Number,
                "0",
                "0 gives hex, 1 decodes it, 2 adds the fee and the coins spent if it is confirmed",
            ),
            Param::optional("blockhash", Kind::Text, "any", "look only in this block"),
        ],
        result: "hex, or `{txid, hash, version, size, vsize, weight, locktime, vin, vout, fee?, hex, \
                 in_active_chain?, blockhash?, confirmations?, time?, blocktime?}`.",
        plan: getrawtransaction,
    },
    Method {
        name: "gettxout",
        about: "Describes an unspent output.",
        params: &[
            Param::required("txid", Kind::Text, "the transaction"),
            Param::required("n", Kind::Number, "the output's index"),
            Param::optional(
                "include_mempool",
                Kind::Boolean,
                "true",
                "whether pooled transactions create and spend outputs",
            ),
        ],
        result: "`{bestblock, confirmations, value, scriptPubKey, coinbase}`, or null.",
        plan: gettxout,
    },
    super::spends::GETTXSPENDINGPREVOUT,
    super::proofs::GETTXOUTPROOF,
    Method {
        name: "decoderawtransaction",
        about: "Shows a transaction's parts, whether or not the node knows it.",
        params: &[
            Param::required("hexstring", Kind::Text, "the transaction"),
            Param::optional("iswitness", Kind::Boolean, "either", "ignored"),
        ],
        result: "`{txid, hash, version, size, vsize, weight, locktime, vin, vout, hex}`.",
        plan: |args| {
            let tx: Tx = args.required("hexstring")?;
            Ok(Plan::settled(Answer::later(parts_of(&tx, 1), move || Ok(Transaction::new(&tx)))))
        },
    },
    Method {
        name: "getindexinfo",
        about: "Lists the only index, that of transactions.",
        params: &[Param::optional("index_name", Kind::Text, "all", "the index to show")],
        result: "`{txindex: {synced, best_block_height}}`.",
        plan: getindexinfo,
    },
];

fn getrawtransaction(args: &Args) -> Result<Plan, RpcError> {
    let txid = args.required("txid")?;
    let Verbosity(verbosity) = args.optional("verbosity")?.unwrap_or(Verbosity(0));
    let block: Option<BlockHash> = args.optional("blockhash")?;
    Ok(Plan::read(move |node| {
        let chain = node.chain();
        if let Some(hash) = block {
            return confirmed(chain, find_block(chain, &hash)?, Search::Txid(txid), verbosity);
        }
        if let Some(tx) = node.unconfirmed_txs()(txid).map_err(|error| storage_failed(&error))? {
            return Answer::later(parts_of(&tx, verbosity), move || {
                Ok(if verbosity == 0 {
                    Found::hex(&tx)
                } else {
                    Found::Pooled(Transaction::new(&tx))
                })
            });
        }
        let place =
            chain.locate(&txid).and_then(|at| Some((chain.active_at(at.height)?, at.index)));
        let (block, index) = place
            .ok_or_else(|| not_in_chain(chain, "No such mempool or blockchain transaction"))?;
        confirmed(chain, block, Search::Index(index), verbosity)
    }))
}

/// The items of a transaction's answer.
fn parts_of(tx: &Tx, verbosity: u32) -> usize {
    let item_bytes = if verbosity == 0 { HEX_ITEM_BYTES } else { DECODED_ITEM_BYTES };
    tx.input_count() + tx.output_count() + tx.bytes().len() / item_bytes
}

/// How to find a transaction within a block.
enum Search {
    Index(u32),
    Txid(Txid),
}

#[derive(Serialize)]
#[serde(untagged)]
enum Found {
    Hex(Hex<Vec<u8>>),
    Pooled(Transaction),
    Confirmed {
        #[serde(flatten)]
        tx: Transaction,
        #[serde(flatten)]
        place: Confirmation,
    },
}

#[skip_serializing_none]
#[derive(Serialize)]
struct Confirmation {
    in_active_chain: Option<bool>,
    blockhash: Id,
    confirmations: u32,
    time: u32,
    blocktime: u32,
}

impl Found {
    fn hex(tx: &Tx) -> Self {
        Self::Hex(Hex(tx.bytes().to_vec()))
    }
}

fn confirmed(chain: &Chain, block: HeaderId, search: Search, verbosity: u32) -> Outcome {
    let reader = if verbosity < 2 { body_of(chain, block) } else { indexed_body_of(chain, block) }?;
    let time = chain.tree()[block].header().header().time;
    let history = (verbosity > 1 && chain.is_active(block)).then(|| chain.history());
    let place = Confirmation {
        in_active_chain: matches!(search, Search::Txid(_)).then(|| chain.is_active(block)),
        blockhash: reader.hash().into(),
        confirmations: chain.confirmations(block).unwrap_or(0),
        time,
        blocktime: time,
    };
    // The whole block is read only for a transaction that the chain cannot place in it.
    let search = match search {
        Search::Txid(txid) => (chain.locate(&txid))
            .filter(|at| chain.active_at(at.height) == Some(block))
            .map_or(search, |at| Search::Index(at.index)),
        Search::Index(_) => search,
    };
    Answer::from_disk(move || {
        let tx = match search {
            Search::Index(index) => reader.transactions(index..index + 1)?.pop(),
            Search::Txid(txid) => {
                reader.block()?.txs().iter().find(|tx| tx.txid() == txid).cloned()
            }
        };
        let tx = tx.ok_or_else(|| Code::NotFound.because("No such transaction in that block"))?;
        Ok(match history.and_then(|history| history.spent_by(&tx)) {
            _ if verbosity == 0 => Found::hex(&tx),
            None => Found::Confirmed { tx: Transaction::new(&tx), place },
            Some(spent) => Found::Confirmed {
                tx: Transaction::new(&tx).with_fee(&spent).with_prevouts(&spent),
                place,
            },
        })
    })
}

fn getindexinfo(args: &Args) -> Result<Plan, RpcError> {
    let is_shown = args.optional::<String>("index_name")?.is_none_or(|name| name == "txindex");
    Ok(Plan::read(move |node| {
        let synced = node.chain().backfill_heights().is_empty();
        let index = json!({"synced": synced, "best_block_height": node.chain().tip().height});
        Answer::of(if is_shown { json!({"txindex": index}) } else { json!({}) })
    }))
}

fn gettxout(args: &Args) -> Result<Plan, RpcError> {
    #[derive(Serialize)]
    struct Unspent {
        bestblock: Id,
        confirmations: u32,
        value: Coins,
        #[serde(rename = "scriptPubKey")]
        script: ScriptPubKey,
        coinbase: bool,
    }
    let outpoint = OutPoint { txid: args.required("txid")?, vout: args.required("n")? };
    let with_pool = args.optional("include_mempool")?.unwrap_or(true);
    Ok(Plan::read(move |node| {
        let tip = node.chain().tip();
        let coin = if with_pool {
            coin_after_pool(node, outpoint).map_err(|error| storage_failed(&error))?
        } else {
            node.chain().coin(&outpoint)
        };
        let script_bytes = coin.as_ref().map_or(0, |coin| coin.script.len());
        Answer::later(1 + script_bytes / DECODED_ITEM_BYTES, move || {
            Ok(coin.map(|coin| Unspent {
                bestblock: tip.hash.into(),
                confirmations: tip.height + 1 - coin.height,
                value: Coins(coin.value_sat),
                script: ScriptPubKey::new(&coin.script),
                coinbase: coin.is_coinbase,
            }))
        })
    }))
}

/// The coin as it would be if the whole pool, and what is saved beside it, were the next block.
fn coin_after_pool(node: &Node, outpoint: OutPoint) -> Result<Option<Coin>, StorageError> {
    Ok(match node.unconfirmed_txs()(outpoint.txid)? {
        _ if node.unconfirmed_spenders()(outpoint)?.is_some() => None,
        Some(tx) => tx.coin(outpoint.vout, node.chain().tip().height + 1),
        None => node.chain().coin(&outpoint),
    })
}
