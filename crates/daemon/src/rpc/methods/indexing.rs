//! Feeding an index of scripts, such as that of `ferro electrum`.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use bitcoin::ScriptBuf;
use ferro_chain::{ChainView, History, Tx, Txid};
use ferro_node::{Node, PoolChange};
use ferro_pool::{Pool, Survey};

use super::chain::{body_of, find_block};
use crate::rpc::args::Args;
use crate::rpc::error::{Code, RpcError};
use crate::rpc::feed::{BlockScripts, MAX_POOL_ENTRIES, PackedScripts, PoolChanges, PoolEntry};
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Outcome, Plan};
use crate::rpc::turns::Errand;

/// A page of a block covers about this much of it, and keeps a worker for some 20 ms.
const PAGE_BYTES: usize = 2 << 20;
/// Stops large transactions from holding the main loop while their parents are looked up.
const MAX_ENTRY_BYTES: usize = 1 << 20;

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "getblockscripts",
        about: "For an index: lists a page of an active block's transactions, with the scripts \
                that each pays and spends from.",
        params: &[
            Param::required("blockhash", Kind::Text, "the block's hash"),
            Param::optional("page", Kind::Number, "0", "under `page_count`"),
        ],
        result: "`{header, tx_count, page_count, transactions}`. `transactions` is hex: for each \
                 its txid, a count and that many scripts, in Bitcoin's encoding.",
        plan: getblockscripts,
    },
    Method {
        name: "getpoolchanges",
        about: "For an index: tells how the pool has changed since an earlier call, and names the \
                tip of the same moment.",
        params: &[
            Param::optional(
                "cursor",
                Kind::Number,
                "none",
                "that of the last result. With none, another node's, or one that is over 524,288 \
                 changes old, the whole pool is listed as added, and `is_whole` is set",
            ),
            Param::optional("wanted", Kind::Array, "`[]`", "txids to describe, if they are pooled"),
        ],
        result: "`{cursor, bestblockhash, height, may_be_stale, is_settled, is_whole, added, removed, \
                 entries: [{txid, fee_sat, vsize, parents, scripts}]}`. `added` and `removed` are hex, of txids \
                 in wire order. `entries` describes up to 2,048 of the wanted and the added: ask again \
                 for the rest. Until `is_settled`, some changes that the tip has caused are yet to come.",
        plan: getpoolchanges,
    },
];

fn getblockscripts(args: &Args) -> Result<Plan, RpcError> {
    let (hash, page) = (args.required("blockhash")?, args.optional("page")?.unwrap_or(0u32));
    let not_active = || Code::NotFound.because("Block is not in the active chain");
    Ok(Plan::read(move |node| {
        let (chain, id) = (node.chain(), find_block(node.chain(), &hash)?);
        if !chain.is_active(id) {
            return Err(not_active());
        }
        let (reader, history) = (body_of(chain, id)?, chain.history());
        let (header, tx_count) = (*chain.tree()[id].header().header(), reader.tx_count());
        let page_txs = reader.txs_in(PAGE_BYTES) as u32;
        let page_count = tx_count.div_ceil(page_txs);
        if page >= page_count {
            return Err(Code::InvalidParameter.because("The block has no such page"));
        }
        Answer::from_disk(move || {
            let mut transactions = PackedScripts::default();
            for tx in reader.transactions(page * page_txs..(page + 1) * page_txs)? {
                let spent = if tx.is_coinbase() { Some(Vec::new()) } else { history.spent_by(&tx) };
                let spent = spent.ok_or_else(|| {
                    Code::Misc
                        .because("A coin that the block spends is pruned, undone or unreadable")
                })?;
                let paid = tx.outputs().map(|output| output.script);
                let scripts = paid.chain(spent.iter().map(|coin| &*coin.script));
                transactions.push(tx.txid(), &Vec::from_iter(scripts));
            }
            Ok(BlockScripts { header, tx_count, page_count, transactions })
        })
    }))
}

fn getpoolchanges(args: &Args) -> Result<Plan, RpcError> {
    let cursor: Option<u64> = args.optional("cursor")?;
    let mut wanted: Vec<Txid> = args.optional("wanted")?.unwrap_or_default();
    wanted.truncate(MAX_POOL_ENTRIES);
    Ok(Plan::sliced((wanted, Survey::default()), move |node, (wanted, mut survey)| {
        if let Some(changes) = cursor.and_then(|cursor| node.pool_log().since(cursor)) {
            let added = changes.iter().filter(|change| change.is_added).map(|change| change.txid);
            let found = look_up(node.pool(), wanted.into_iter().chain(added));
            return ControlFlow::Break(answer(node, Since::Cursor(changes), found));
        }
        if !node.pool().survey(&mut survey, |entry| entry.tx.txid()) {
            return ControlFlow::Continue((wanted, survey));
        }
        let found = look_up(node.pool(), wanted.into_iter());
        ControlFlow::Break(answer(node, Since::Empty(survey), found))
    })
    .in_turn(Errand::Feeding))
}

/// How the pool came to be as it is.
enum Since {
    Cursor(Vec<PoolChange>),
    Empty(Survey<Txid>),
}

/// A pooled transaction, and for each input its parent, if that is pooled too.
struct Found {
    tx: Tx,
    fee_sat: u64,
    parents: Vec<Option<Tx>>,
}

fn look_up(pool: &Pool, txids: impl Iterator<Item = Txid>) -> Vec<Found> {
    let entry_of = |txid: Txid| pool.entry(pool.key_of(&txid)?);
    let (mut found, mut bytes) = (Vec::new(), 0);
    for entry in txids.take(MAX_POOL_ENTRIES).filter_map(entry_of) {
        let parents = entry.tx.outpoints().map(|spent| Some(entry_of(spent.txid)?.tx.clone()));
        found.push(Found {
            tx: entry.tx.clone(),
            fee_sat: entry.fee_sat,
            parents: parents.collect(),
        });
        bytes += entry.tx.bytes().len();
        if bytes > MAX_ENTRY_BYTES {
            break;
        }
    }
    found
}

fn answer(node: &Node, since: Since, found: Vec<Found>) -> Outcome {
    let (cursor, tip) = (node.pool_log().cursor(), node.chain().tip());
    let (history, may_be_stale) = (node.chain().history(), node.freshness().is_stale);
    let is_settled = !node.pool().wants_tidying();
    let is_quiet = matches!(&since, Since::Cursor(changes) if changes.is_empty());
    Answer::later(if is_quiet && found.is_empty() { 0 } else { usize::MAX }, move || {
        let is_whole = matches!(since, Since::Empty(_));
        let (added, removed) = match since {
            Since::Empty(survey) => (survey.into_items().collect(), Default::default()),
            Since::Cursor(changes) => {
                let last = changes.iter().map(|change| (change.txid, change.is_added));
                let last: HashMap<Txid, bool> = last.collect();
                let txids_with = |outcome: bool| {
                    last.iter()
                        .filter(move |(_, is_added)| **is_added == outcome)
                        .map(|(id, _)| *id)
                };
                (txids_with(true).collect(), txids_with(false).collect())
            }
        };
        let entries = found.iter().filter_map(|found| describe(found, &history)).collect();
        let (bestblockhash, height) = (tip.hash, tip.height);
        Ok(PoolChanges {
            cursor,
            bestblockhash,
            height,
            may_be_stale,
            is_settled,
            is_whole,
            added,
            removed,
            entries,
        })
    })
}

/// `None` if a reorganization has just taken a coin away. The caller asks again.
fn describe(found: &Found, history: &History) -> Option<PoolEntry> {
    let Found { tx, fee_sat, parents } = found;
    let mut scripts =
        Vec::from_iter(tx.outputs().map(|paid| ScriptBuf::from(paid.script.to_vec())));
    for (spent, parent) in tx.outpoints().zip(parents) {
        scripts.push(ScriptBuf::from(match parent {
            Some(parent) => parent.output(spent.vout)?.script.to_vec(),
            None => history.output(&spent)?.script.to_vec(),
        }));
    }
    let parents: HashSet<Txid> = tx.outpoints().map(|spent| spent.txid).collect();
    let parents = Vec::from_iter(parents);
    Some(PoolEntry { txid: tx.txid(), fee_sat: *fee_sat, vsize: tx.vsize(), parents, scripts })
}
