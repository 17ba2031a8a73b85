//! Reading the chain, and ruling a block out of it.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use std::time::Instant;

use ferro_chain::{BlockHash, BlockReader, Chain, ChainView, HeaderId, InvalidateError, OutPoint};
use ferro_node::{BlockCall, Call, Node, Reply};
use ferro_rpc::limit::long_poll;
use ferro_rpc::methods::WAIT_FOR_NEW_BLOCK;
use serde::Serialize;
use serde_json::json;
use serde_with::skip_serializing_none;

use crate::rpc::Backend;
use crate::rpc::args::{Args, Verbosity};
use crate::rpc::error::{Code, RpcError};
use crate::rpc::health::{Freshness, warnings};
use crate::rpc::json::block::{Block, Header, Work, chainwork};
use crate::rpc::json::transaction::Transaction;
use crate::rpc::json::{Hex, Id, Lazy};
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Outcome, Plan, unexpected, when_ready};

const BLOCKHASH: Param = Param::required("blockhash", Kind::Text, "the block's hash");
/// How often a client that waits for a block has the tip looked at.
const LONG_POLL_STEP: Duration = Duration::from_millis(100);

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "getblockchaininfo",
        about: "Describes the tip. The chain is called `regtest`, so that wallets accept it.",
        params: &[],
        result: "`{chain, blocks, headers, bestblockhash, bits, target, difficulty, time, \
                 mediantime, verificationprogress, initialblockdownload, chainwork, size_on_disk, \
                 pruned, pruneheight?, unavailable_height?, unjudged?, refused?, \
                 builders_heard, heartbeat_age_s, \
                 may_be_stale, warnings}`. `builders_heard` counts the ready builders that were heard in the \
                 last 14 s, and `heartbeat_age_s` is the age of the newest word, or null. `may_be_stale` \
                 is true if the node may have missed blocks. `unjudged` counts the saved \
                 records that have yet to be offered to the pool, as after a start or an import, and \
                 `refused` those that it has kept out ever since, or has no room for.",
        plan: |_| Ok(Plan::Read(Box::new(getblockchaininfo))),
    },
    Method {
        name: "getdeploymentinfo",
        about: "Lists the soft forks, which have all been active since genesis.",
        params: &[Param::optional("blockhash", Kind::Text, "the tip", "the block to answer for")],
        result: "`{hash, height, deployments: {name: {type, active, height}}}`.",
        plan: getdeploymentinfo,
    },
    Method {
        name: "getbestblockhash",
        about: "Names the tip.",
        params: &[],
        result: "its hash.",
        plan: |_| Ok(Plan::read(|node| Answer::of(Id::from(node.chain().tip().hash)))),
    },
    Method {
        name: "getblockcount",
        about: "Counts the blocks after genesis.",
        params: &[],
        result: "the tip's height.",
        plan: |_| Ok(Plan::read(|node| Answer::of(node.chain().tip().height))),
    },
    Method {
        name: "getblockhash",
        about: "Names a block of the active chain. Error -8 above the tip.",
        params: &[Param::required("height", Kind::Number, "0 is genesis")],
        result: "its hash.",
        plan: getblockhash,
    },
    Method {
        name: "getblockheader",
        about: "Shows a header, also of a stale block, whose `confirmations` is -1.",
        params: &[BLOCKHASH, Param::optional("verbose", Kind::Boolean, "true", "false gives hex")],
        result: "`{hash, confirmations, height, version, versionHex, merkleroot, time, mediantime, \
                 nonce, bits, target, difficulty, chainwork, nTx, previousblockhash?, \
                 nextblockhash?}`.",
        plan: getblockheader,
    },
    Method {
        name: "getblock",
        about: "Shows a block, also a stale one. Error -5 if it is unknown, and -1 if it is pruned.",
        params: &[
            BLOCKHASH,
            Param::optional(
                "verbosity|verbose",
                Kind::Number,
                "1",
                "0 gives hex, 1 txids, 2 decoded transactions with fees, 3 also the coins they spend",
            ),
        ],
        result: "the members of `getblockheader`, and `{strippedsize, size, weight, coinbase_tx, tx}`.",
        plan: getblock,
    },
    Method {
        name: "getchaintips",
        about: "Lists the ends of all known branches, the highest first.",
        params: &[],
        result: "`[{height, hash, branchlen, status}]`. `status` is `active`, `invalid`, \
                 `headers-only`, `valid-headers` for a branch whose blocks have all come, or \
                 `valid-fork` if they have been validated too.",
        plan: |_| Ok(Plan::read(getchaintips)),
    },
    Method {
        name: "waitfornewblock",
        about: "Returns once the tip has moved, or the time is up.",
        params: WAIT_FOR_NEW_BLOCK.params,
        result: "`{hash, height}` of the tip.",
        plan: waitfornewblock,
    },
    Method {
        name: "invalidateblock",
        about: "Rules out a block and its descendants, on this node only and for good. It fails if \
                a block that it would undo cannot be read.",
        params: &[BLOCKHASH],
        result: "null.",
        plan: invalidateblock,
    },
];

fn getblockchaininfo(node: &Node) -> Outcome {
    #[skip_serializing_none]
    #[derive(Serialize)]
    struct Info {
        chain: &'static str,
        blocks: u32,
        headers: u32,
        bestblockhash: Id,
        #[serde(flatten)]
        work: Work,
        time: u32,
        mediantime: u32,
        verificationprogress: f64,
        initialblockdownload: bool,
        chainwork: Hex<[u8; 32]>,
        size_on_disk: u64,
        pruned: bool,
        pruneheight: Option<u32>,
        unavailable_height: Option<u32>,
        unjudged: Option<u64>,
        refused: Option<u64>,
        #[serde(flatten)]
        freshness: Freshness,
        warnings: Vec<&'static str>,
    }
    let chain = node.chain();
    // A node whose disk holds it back will not catch up by itself, and this is how to see by how much.
    if let Some(why) =
        node.why_no_reads().filter(|_| !node.has_started() || chain.held_back_from().is_none())
    {
        return Err(RpcError::not_ready(why));
    }
    let (tip, pruned_height) = (&chain.tree()[chain.tip_id()], chain.pruned_height());
    let first_kept = if pruned_height == 0 { 0 } else { pruned_height + 1 };
    let headers = chain.tree()[chain.best_header()].height();
    let pruned = chain.is_pruning() || pruned_height > 0;
    Answer::of(Info {
        chain: "regtest",
        blocks: tip.height(),
        headers,
        bestblockhash: tip.hash().into(),
        work: Work::regtest(),
        time: tip.header().header().time,
        mediantime: tip.median_time(),
        verificationprogress: f64::from(tip.height() + 1)
            / f64::from(headers.max(tip.height()) + 1),
        initialblockdownload: !node.is_ready(),
        chainwork: chainwork(tip.chainwork()),
        size_on_disk: chain.size_on_disk(),
        pruned,
        pruneheight: pruned.then_some(first_kept),
        unavailable_height: node.unavailable_height(),
        unjudged: Some(node.saved_stats().unjudged).filter(|count| *count > 0),
        refused: Some(node.saved_stats().refused).filter(|count| *count > 0),
        freshness: node.freshness().into(),
        warnings: warnings(node),
    })
}

fn getdeploymentinfo(args: &Args) -> Result<Plan, RpcError> {
    let hash: Option<BlockHash> = args.optional("blockhash")?;
    Ok(Plan::read(move |node| {
        let chain = node.chain();
        let block =
            &chain.tree()[hash.map_or(Ok(chain.tip_id()), |hash| find_block(chain, &hash))?];
        let active = json!({"type": "buried", "active": true, "height": 0});
        let names = ["bip34", "bip66", "bip65", "csv", "segwit", "taproot"];
        let deployments = serde_json::Value::from_iter(names.map(|name| (name, active.clone())));
        Answer::of(
            json!({"hash": block.hash(), "height": block.height(), "deployments": deployments}),
        )
    }))
}

fn getblockhash(args: &Args) -> Result<Plan, RpcError> {
    let height = args.required("height")?;
    Ok(Plan::read(move |node| match node.chain().active_at(height) {
        Some(id) => Answer::of(Id::from(node.chain().tree()[id].hash())),
        None => Err(Code::InvalidParameter.because("Block height out of range")),
    }))
}

fn getblockheader(args: &Args) -> Result<Plan, RpcError> {
    let hash = args.required("blockhash")?;
    let Verbosity(verbosity) = args.optional("verbose")?.unwrap_or(Verbosity(1));
    Ok(Plan::read(move |node| {
        let (chain, id) = (node.chain(), find_block(node.chain(), &hash)?);
        match verbosity {
            0 => Answer::of(Hex(bitcoin::consensus::serialize(chain.tree()[id].header().header()))),
            _ => Answer::of(Header::new(chain, id)),
        }
    }))
}

fn getblock(args: &Args) -> Result<Plan, RpcError> {
    let hash = args.required("blockhash")?;
    let Verbosity(verbosity) = args.optional("verbosity")?.unwrap_or(Verbosity(1));
    Ok(Plan::read(move |node| {
        let (chain, id) = (node.chain(), find_block(node.chain(), &hash)?);
        let reader = if verbosity < 2 { body_of(chain, id) } else { indexed_body_of(chain, id) }?;
        let header = Header::new(chain, id);
        let history = chain.is_active(id).then(|| chain.history());
        match verbosity {
            0 => Answer::from_disk(move || {
                let bytes = reader.block()?.encode();
                warn_if_too_large_for_bitcoin(hash, bytes.len());
                Ok(Hex(bytes))
            }),
            1 => Answer::from_disk(move || {
                Ok(list(header, reader.block()?, |tx| Id::from(tx.txid())))
            }),
            _ => Answer::from_disk(move || {
                Ok(list(header, reader.block()?, move |tx| {
                    let shown = Transaction::new(tx);
                    match history.as_ref().and_then(|history| history.spent_by(tx)) {
                        Some(spent) if verbosity == 2 => shown.with_fee(&spent),
                        Some(spent) => shown.with_fee(&spent).with_prevouts(&spent),
                        None => shown,
                    }
                }))
            }),
        }
    }))
}

/// Such a client gives up without a word, so the operator has to hear of it from us.
fn warn_if_too_large_for_bitcoin(block: BlockHash, bytes: usize) {
    const BITCOIN_MAX_BYTES: usize = 4_000_000;
    const QUIET: Duration = Duration::from_mins(10);
    static LAST_WARNING: Mutex<Option<Instant>> = Mutex::new(None);

    let mut last = LAST_WARNING.lock().unwrap_or_else(PoisonError::into_inner);
    if bytes > BITCOIN_MAX_BYTES && last.is_none_or(|last| last.elapsed() > QUIET) {
        *last = Some(Instant::now());
        tracing::warn!(
            %block,
            bytes,
            "a client asked for a raw block of over 4 MB. If it is ldk-node, or another that assumes \
             Bitcoin's block size, it has stopped following the chain: see docs/wallets.md"
        );
    }
}

/// The block, with each transaction passed through `show` as it is written.
fn list<T: Serialize>(
    header: Header,
    block: Arc<ferro_chain::Block>,
    show: impl Fn(&ferro_chain::Tx) -> T,
) -> impl Serialize {
    let body = block.clone();
    let txs = (0..body.txs().len()).map(move |index| show(&body.txs()[index]));
    Block::new(header, &block, Lazy::new(txs))
}

fn getchaintips(node: &Node) -> Outcome {
    let (chain, tree) = (node.chain(), node.chain().tree());
    let stale: Vec<HeaderId> = tree.newest_first().filter(|id| !chain.is_active(*id)).collect();
    let parents: BTreeSet<HeaderId> = stale.iter().map(|id| tree[*id].parent()).collect();
    let ends = stale.into_iter().filter(|id| !parents.contains(id));
    let mut tips: Vec<HeaderId> = [chain.tip_id()].into_iter().chain(ends).collect();
    tips.sort_by_key(|id| Reverse(tree[*id].height()));
    let describe = |id: HeaderId| {
        let (entry, fork) = (&tree[id], &tree[tree.fork(id, chain.tip_id())]);
        let status = match id {
            _ if id == chain.tip_id() => "active",
            _ if entry.is_invalid() => "invalid",
            _ if entry.is_validated() => "valid-fork",
            _ if entry.is_complete() => "valid-headers",
            _ => "headers-only",
        };
        let (height, hash) = (entry.height(), Id::from(entry.hash()));
        json!({"height": height, "hash": hash, "branchlen": height - fork.height(), "status": status})
    };
    Answer::of(tips.into_iter().map(describe).collect::<Vec<_>>())
}

fn waitfornewblock(args: &Args) -> Result<Plan, RpcError> {
    let timeout_ms = args.optional::<u32>("timeout")?.filter(|ms| *ms > 0);
    let patience = timeout_ms.map_or(Duration::MAX, |ms| Duration::from_millis(ms.into()));
    let known: Option<BlockHash> = args.optional("current_tip")?;
    Ok(Plan::task(move |backend| async move {
        let read_tip = || backend.node.read(when_ready(|node| Ok(node.chain().tip())));
        let known = known.unwrap_or(read_tip().await??.hash);
        long_poll(patience, until_tip_leaves(&backend, known)).await.transpose()?;
        let tip = read_tip().await??;
        Answer::of(json!({"hash": Id::from(tip.hash), "height": tip.height}))
    }))
}

pub(super) async fn until_tip_leaves(backend: &Backend, known: BlockHash) -> Result<(), RpcError> {
    while backend.node.read(|node| node.chain().tree()[node.chain().shown_tip()].hash()).await?
        == known
    {
        tokio::time::sleep(LONG_POLL_STEP).await;
    }
    Ok(())
}

fn invalidateblock(args: &Args) -> Result<Plan, RpcError> {
    let call = Call::Block(BlockCall::Invalidate(args.required("blockhash")?));
    Ok(Plan::call(call, |reply| match reply {
        Reply::Invalidated(Ok(())) => Answer::of(()),
        Reply::Invalidated(Err(error)) => Err(match error {
            InvalidateError::Unknown => Code::NotFound.because(error.to_string()),
            InvalidateError::Irreversible => Code::InvalidParameter.because(error.to_string()),
            InvalidateError::StorageFailed => Code::Database.because(error.to_string()),
        }),
        other => Err(unexpected(&other)),
    }))
}

pub(super) fn find_block(chain: &Chain, hash: &BlockHash) -> Result<HeaderId, RpcError> {
    chain.tree().find(hash).ok_or_else(|| Code::NotFound.because("Block not found"))
}

/// A block's transactions. One that a snapshot has skipped is fetched for the caller's next try.
pub(super) fn body_of(chain: &Chain, id: HeaderId) -> Result<BlockReader, RpcError> {
    chain.ask_for_body(id);
    chain.reader(id).ok_or_else(|| match chain.tree()[id].tx_count() {
        _ if is_coming(chain, id) => Code::NotReady.because(BACKFILLING),
        0 if chain.is_active(id) => RpcError::pruned(),
        0 => Code::Misc.because("Block not available (not fully downloaded)"),
        _ => RpcError::pruned(),
    })
}

/// The same for a caller that also needs the coins that the block spends, and so all the blocks before it.
pub(super) fn indexed_body_of(chain: &Chain, id: HeaderId) -> Result<BlockReader, RpcError> {
    if is_coming(chain, id) { Err(Code::NotReady.because(BACKFILLING)) } else { body_of(chain, id) }
}

fn is_coming(chain: &Chain, id: HeaderId) -> bool {
    chain.is_backfilling() && chain.backfill_heights().contains(&chain.tree()[id].height())
}

const BACKFILLING: &str =
    "The node has started from a snapshot, and is still fetching the old blocks";

/// The error for an output whose transaction a snapshot may have left out.
pub(super) fn may_be_forgotten(chain: &Chain, outpoint: OutPoint) -> RpcError {
    match chain.is_backfilling() {
        true => Code::NotReady.because(BACKFILLING),
        false => Code::Misc.because(format!(
            "{outpoint} is not unspent, and may have been spent in a block that the node lacks"
        )),
    }
}

/// The error for a transaction that the chain does not find.
pub(super) fn not_in_chain(chain: &Chain, message: &'static str) -> RpcError {
    match chain.has_forgotten() {
        true if chain.is_backfilling() => Code::NotReady.because(BACKFILLING),
        true => Code::NotFound
            .because(format!("{message}, unless it is old and all its outputs are spent")),
        false => Code::NotFound.because(message),
    }
}
