//! Feeding an index of scripts, such as that of `ferro electrum`.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use bitcoin::ScriptBuf;
use ferro_chain::{ChainView, History, Tx, Txid};
use ferro_node::{Node, PoolChange, StorageError};
use ferro_pool::Survey;
use ferro_rpc::feed::{BlockScripts, MAX_POOL_ENTRIES, PackedScripts, PoolChanges, PoolEntry};

use super::chain::{find_block, indexed_body_of};
use crate::rpc::args::Args;
use crate::rpc::error::{Code, RpcError};
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Outcome, Plan, long_read, storage_failed};
use crate::rpc::turns::Errand;

/// A page of a block covers about this much of it, and keeps a worker for some 20 ms.
const PAGE_BYTES: usize = 2 << 20;
/// Stops large transactions from holding the main loop while their parents are looked up.
const MAX_ENTRY_BYTES: usize = 1 << 20;
/// The same for saved records, whether or not they turn out to be shown.
const MAX_EFFORT: u64 = 16_384;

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
    let read = move |node: &Node| {
        let (chain, id) = (node.chain(), find_block(node.chain(), &hash)?);
        if !chain.is_active(id) {
            return Err(not_active());
        }
        let (reader, history) = (indexed_body_of(chain, id)?, chain.history());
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
    };
    Ok(Plan::task(async move |backend| long_read(&backend, read).await.map(Answer::for_index)))
}

fn getpoolchanges(args: &Args) -> Result<Plan, RpcError> {
    let cursor: Option<u64> = args.optional("cursor")?;
    let mut wanted: Vec<Txid> = args.optional("wanted")?.unwrap_or_default();
    wanted.truncate(MAX_POOL_ENTRIES);
    let slice = move |node: &Node, (wanted, mut listing): (Vec<Txid>, Listing)| {
        let since = match cursor.and_then(|cursor| node.pool_log().since(cursor)) {
            Some(changes) => Ok(Since { changes, whole: None }),
            None => match listing.advance(node).transpose() {
                Some(changes) => changes.map(|changes| Since { changes, whole: Some(listing) }),
                None => return ControlFlow::Continue((wanted, listing)),
            },
        };
        let found = since.and_then(|mut since| Ok((look_up(node, wanted, &mut since)?, since)));
        let found = found.map_err(|error| storage_failed(&error));
        ControlFlow::Break(found.and_then(|(found, since)| answer(node, since, found)))
    };
    Ok(Plan::sliced((wanted, Listing::default()), slice).in_turn(Errand::Feeding))
}

/// How the pool came to be as it is: by changes to what the caller knows, or else to a new listing.
struct Since {
    whole: Option<Listing>,
    changes: Vec<PoolChange>,
}

/// The saved transactions that are kept out of the pool, and then the pooled ones.
#[derive(Default)]
struct Listing {
    began_at: Option<u64>,
    next_record: Option<usize>,
    kept_out: Vec<Txid>,
    pooled: Survey<Txid>,
}

impl Listing {
    /// Does one slice. After the last, it returns what has changed since the first.
    fn advance(&mut self, node: &Node) -> Result<Option<Vec<PoolChange>>, StorageError> {
        let now = node.pool_log().cursor();
        let began_at = *self.began_at.get_or_insert_with(|| {
            (self.next_record, self.kept_out) = (Some(0), Vec::new());
            now
        });
        if let Some(start) = self.next_record {
            self.next_record = node.list_kept_out(start, &mut self.kept_out)?;
        }
        if self.next_record.is_some()
            || !node.pool().survey(&mut self.pooled, |entry| entry.tx.txid())
        {
            return Ok(None);
        }
        // If the log no longer reaches back so far, the records are gone through again.
        self.began_at = None;
        Ok(node.pool_log().since(began_at))
    }
}

/// An unconfirmed transaction, and for each input its parent, if that is unconfirmed too.
struct Found {
    tx: Tx,
    parents: Vec<Option<Tx>>,
}

/// Finds the first of the `wanted` and the added. Those that have gone are told as changes.
fn look_up(node: &Node, wanted: Vec<Txid>, since: &mut Since) -> Result<Vec<Found>, StorageError> {
    let added = since.changes.iter().filter(|change| change.is_added).map(|change| change.txid);
    let (mut found, mut bytes) = (Vec::new(), 0);
    let (mut unconfirmed, has_effort_left) =
        (node.unconfirmed_txs(), node.allow_effort(MAX_EFFORT));
    for txid in Vec::from_iter(wanted.into_iter().chain(added).take(MAX_POOL_ENTRIES)) {
        if bytes > MAX_ENTRY_BYTES || !has_effort_left() {
            break;
        }
        let Some(tx) = unconfirmed(txid)? else {
            since.changes.push(PoolChange { txid, is_added: false });
            continue;
        };
        let parents = tx.outpoints().map(|spent| unconfirmed(spent.txid));
        let parents = parents.collect::<Result<_, _>>()?;
        bytes += tx.bytes().len();
        found.push(Found { tx, parents });
    }
    Ok(found)
}

fn answer(node: &Node, Since { whole, changes }: Since, found: Vec<Found>) -> Outcome {
    let (cursor, tip) = (node.pool_log().cursor(), node.chain().tip());
    let (history, may_be_stale) = (node.chain().history(), node.freshness().is_stale);
    let is_settled = node.is_pool_log_settled();
    let is_quiet = whole.is_none() && changes.is_empty();
    Answer::later(if is_quiet && found.is_empty() { 0 } else { usize::MAX }, move || {
        let is_whole = whole.is_some();
        let Listing { kept_out, pooled, .. } = whole.unwrap_or_default();
        let last = changes.iter().map(|change| (change.txid, change.is_added));
        let last: HashMap<Txid, bool> =
            kept_out.into_iter().map(|txid| (txid, true)).chain(last).collect();
        let txids_with = |outcome: bool| {
            last.iter().filter(move |(_, is_added)| **is_added == outcome).map(|(id, _)| *id)
        };
        let unchanged = pooled.into_items().filter(|txid| !last.contains_key(txid));
        let added = unchanged.chain(txids_with(true)).collect();
        let removed = txids_with(false).filter(|_| !is_whole).collect();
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
    .map(Answer::for_index)
}

/// `None` if a reorganization has just taken a coin away. The caller asks again.
fn describe(found: &Found, history: &History) -> Option<PoolEntry> {
    let Found { tx, parents } = found;
    let mut scripts =
        Vec::from_iter(tx.outputs().map(|paid| ScriptBuf::from(paid.script.to_vec())));
    let mut spent_sat = 0;
    for (spent, parent) in tx.outpoints().zip(parents) {
        let coin = match parent {
            Some(parent) => parent.coin(spent.vout, 0)?,
            None => history.output(&spent)?,
        };
        scripts.push(ScriptBuf::from(coin.script.to_vec()));
        spent_sat += coin.value_sat;
    }
    // An imported record may be invalid.
    let fee_sat = tx.outputs().fold(spent_sat, |left, paid| left.saturating_sub(paid.value_sat));
    let parents: HashSet<Txid> = tx.outpoints().map(|spent| spent.txid).collect();
    let parents = Vec::from_iter(parents);
    Some(PoolEntry { txid: tx.txid(), fee_sat, vsize: tx.vsize(), parents, scripts })
}
