//! Reading the pool.

use std::collections::BTreeMap;
use std::iter;

use ferro_chain::Txid;
use ferro_node::Node;
use ferro_pool::{Chunk, Entry, FeeRate, Pool, TxKey};
use serde::Serialize;

use crate::rpc::amount::Coins;
use crate::rpc::args::{Args, Verbosity};
use crate::rpc::error::{Code, RpcError};
use crate::rpc::json::entry::{Kin, Linked, Pooled, weight_of};
use crate::rpc::json::{Id, Lazy, Object};
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Outcome, Plan};

const TXID: Param = Param::required("txid", Kind::Text, "a pooled transaction");
const VERBOSE: Param =
    Param::optional("verbose", Kind::Boolean, "false", "whether to give whole entries");

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "getmempoolinfo",
        about: "Describes the pool. A small payment at `mempoolminfee` is accepted, which in a full \
                pool can be above its `floor`. `goingprice` is the next block's \
                feerate by `pricereports` builders' reports, and a package that pays it is saved \
                even under the floor. `blockprice` is the median of the last three blocks' prices.",
        params: &[],
        result: "`{loaded, size, bytes, usage, total_fee, maxmempool, mempoolminfee, minrelaytxfee, \
                 incrementalrelayfee, unbroadcastcount, fullrbf, permitbaremultisig, \
                 maxdatacarriersize, limitclustercount, limitclustersize, optimal, floor, \
                 goingprice, pricereports, blockprice, strangersfit}`. `strangersfit` is whether their quota has \
                 room for a broadcast at the going price.",
        plan: |_| Ok(Plan::read(getmempoolinfo)),
    },
    Method {
        name: "getrawmempool",
        about: "Lists the pool, in no particular order.",
        params: &[
            VERBOSE,
            Param::optional(
                "mempool_sequence",
                Kind::Boolean,
                "false",
                "whether to add a number that rises with every change",
            ),
        ],
        result: "`[txid…]`, or `{txid: entry}` if verbose, or `{txids, mempool_sequence}`.",
        plan: getrawmempool,
    },
    Method {
        name: "getmempoolentry",
        about: "Describes a pooled transaction. Error -5 if it is not pooled.",
        params: &[TXID],
        result: "`{vsize, weight, time, height, descendantcount, descendantsize, ancestorcount, \
                 ancestorsize, chunkweight, wtxid, fees: {base, modified, ancestor, descendant, \
                 chunk}, depends, spentby, bip125-replaceable, unbroadcast}`.",
        plan: getmempoolentry,
    },
    Method {
        name: "getmempoolancestors",
        about: "Lists the pooled ancestors of a pooled transaction. Error -5 if it is not pooled.",
        params: &[TXID, VERBOSE],
        result: "`[txid…]`, or `{txid: entry}` if verbose.",
        plan: |args| list_kin(args, Kin::Ancestors),
    },
    Method {
        name: "getmempooldescendants",
        about: "Lists the pooled descendants of a pooled transaction. Error -5 if it is not pooled.",
        params: &[TXID, VERBOSE],
        result: "`[txid…]`, or `{txid: entry}` if verbose.",
        plan: |args| list_kin(args, Kin::Descendants),
    },
    Method {
        name: "getmempoolcluster",
        about: "Shows the cluster of a pooled transaction, as chunks in the order that a builder \
                would take them.",
        params: &[TXID],
        result: "`{clusterweight, txcount, chunks: [{chunkfee, chunkweight, txs}]}`.",
        plan: getmempoolcluster,
    },
    Method {
        name: "getmempoolfeeratediagram",
        about: "Gives the pool's running totals after each chunk, best first, starting from zero.",
        params: &[],
        result: "`[{weight, fee}]`.",
        plan: getmempoolfeeratediagram,
    },
];

fn getmempoolinfo(node: &Node) -> Outcome {
    #[derive(Serialize)]
    struct Info {
        loaded: bool,
        size: usize,
        bytes: u64,
        usage: usize,
        total_fee: Coins,
        maxmempool: u64,
        mempoolminfee: Coins,
        minrelaytxfee: Coins,
        incrementalrelayfee: Coins,
        unbroadcastcount: u32,
        fullrbf: bool,
        permitbaremultisig: bool,
        maxdatacarriersize: u32,
        limitclustercount: usize,
        limitclustersize: u32,
        optimal: bool,
        floor: Coins,
        goingprice: Coins,
        pricereports: usize,
        blockprice: Coins,
        strangersfit: bool,
    }
    let pool = node.pool();
    let (totals, limits) = (pool.totals(), pool.limits());
    let (minrelaytxfee, incrementalrelayfee) = relay_feerates(pool);
    // A full pool refuses what it would evict at once, and that does not raise its floor.
    let accepted = pool.entry_price().lower(node.saving_price());
    Answer::of(Info {
        loaded: true,
        size: totals.txs,
        bytes: totals.vbytes,
        usage: pool.allocated_bytes(),
        total_fee: Coins(totals.fee_sat),
        maxmempool: limits.max_vbytes,
        mempoolminfee: Coins::at_least_per_kvb(pool.floor().higher(accepted)),
        minrelaytxfee,
        incrementalrelayfee,
        unbroadcastcount: 0,
        fullrbf: true,
        permitbaremultisig: true,
        maxdatacarriersize: limits.tx_vbytes,
        limitclustercount: limits.cluster_txs,
        limitclustersize: limits.cluster_vbytes,
        optimal: pool.is_optimal(),
        floor: Coins::at_least_per_kvb(pool.floor()),
        goingprice: Coins::at_least_per_kvb(node.going_price()),
        pricereports: node.report_count(),
        blockprice: Coins::at_least_per_kvb(node.recent_block_price()),
        strangersfit: node.has_room_for_strangers(),
    })
}

/// The minimum relay feerate, and the incremental one.
pub(super) fn relay_feerates(pool: &Pool) -> (Coins, Coins) {
    let incremental = pool.limits().incremental_sat_per_byte.feerate();
    (Coins::per_kvb(pool.limits().min_relay_feerate()), Coins::per_kvb(incremental))
}

fn getrawmempool(args: &Args) -> Result<Plan, RpcError> {
    #[derive(Serialize)]
    struct Sequenced<Txids> {
        txids: Txids,
        mempool_sequence: u64,
    }
    let txid = |_: &Pool, entry: Entry| Id::from(entry.tx.txid());
    let is_verbose = args.optional("verbose")?.is_some_and(|Verbosity(level)| level > 0);
    match (is_verbose, args.optional("mempool_sequence")?.unwrap_or(false)) {
        (false, false) => Ok(Plan::survey(txid, |pool, txids| {
            Answer::later(pool.len(), || Ok(Lazy::new(txids.into_items())))
        })),
        (false, true) => Ok(Plan::survey(txid, |pool, txids| {
            let mempool_sequence = pool.totals().stats.changes;
            Answer::later(pool.len(), move || {
                Ok(Sequenced { txids: Lazy::new(txids.into_items()), mempool_sequence })
            })
        })),
        (true, false) => Ok(Plan::survey(Pooled::copy, |pool, members| {
            let count = pool.len();
            Answer::later(count, move || {
                let pool = Linked::new(members.into_items().collect());
                let entries = (0..count).map(move |at| (Id::from(pool.txid(at)), pool.entry(at)));
                Ok(Object(Lazy::new(entries)))
            })
        })),
        (true, true) => Err(Code::InvalidParameter
            .because("Verbose results cannot contain mempool sequence values")),
    }
}

fn getmempoolentry(args: &Args) -> Result<Plan, RpcError> {
    in_cluster(args, |cluster, position| cluster.entry(position))
}

fn list_kin(args: &Args, kin: Kin) -> Result<Plan, RpcError> {
    let relatives = move |cluster: &Linked, position| cluster.with_kin(position, kin).split_off(1);
    if args.optional("verbose")?.is_some_and(|Verbosity(level)| level > 0) {
        return in_cluster(args, move |cluster, position| {
            let entry = |at| (cluster.txid(at), cluster.entry(at));
            relatives(cluster, position).into_iter().map(entry).collect::<BTreeMap<_, _>>()
        });
    }
    in_cluster(args, move |cluster, position| {
        Vec::from_iter(
            relatives(cluster, position).into_iter().map(|at| Id::from(cluster.txid(at))),
        )
    })
}

/// Answers with what `show` makes of the cluster of the argument `txid`, and of its position there.
fn in_cluster<T: Serialize + Send + 'static>(
    args: &Args,
    show: impl FnOnce(&Linked, usize) -> T + Send + 'static,
) -> Result<Plan, RpcError> {
    let txid = args.required("txid")?;
    Ok(Plan::read(move |node| {
        let pool = node.pool();
        let entries = pool.cluster_of(pooled(pool, &txid)?).filter_map(|key| pool.entry(key));
        let members: Vec<Pooled> = entries.map(|entry| Pooled::copy(pool, entry)).collect();
        Answer::later(members.len(), move || {
            let (mut positions, cluster) = (0..members.len(), Linked::new(members));
            Ok(positions.find(|&at| cluster.txid(at) == txid).map(|at| show(&cluster, at)))
        })
    }))
}

fn getmempoolcluster(args: &Args) -> Result<Plan, RpcError> {
    #[derive(Serialize)]
    struct Cluster {
        clusterweight: u64,
        txcount: usize,
        chunks: Vec<Shown>,
    }
    #[derive(Serialize)]
    struct Shown {
        chunkfee: Coins,
        chunkweight: u64,
        txs: Vec<Id>,
    }
    let show = |chunk: Chunk| Shown {
        chunkfee: Coins::fee_of(chunk.feerate()),
        chunkweight: weight_of(chunk.feerate()),
        txs: chunk.entries().map(|entry| entry.tx.txid().into()).collect(),
    };
    let txid = args.required("txid")?;
    Ok(Plan::read(move |node| {
        let key = pooled(node.pool(), &txid)?;
        let chunks: Vec<Shown> = node.pool().cluster_chunks(key).map(show).collect();
        let clusterweight = chunks.iter().map(|chunk| chunk.chunkweight).sum();
        let txcount = chunks.iter().map(|chunk| chunk.txs.len()).sum();
        Answer::later(txcount, move || Ok(Cluster { clusterweight, txcount, chunks }))
    }))
}

fn getmempoolfeeratediagram(_: &Args) -> Result<Plan, RpcError> {
    #[derive(Clone, Copy, Serialize)]
    struct Point {
        weight: u64,
        fee: Coins,
    }
    fn add(total: &mut Point, chunk: FeeRate) -> Option<Point> {
        total.weight += weight_of(chunk);
        total.fee.0 += Coins::fee_of(chunk).0;
        Some(*total)
    }
    Ok(Plan::survey(
        |pool, entry| pool.chunk_of(entry.key).map(|chunk| (chunk.cursor(), chunk.feerate())),
        |pool, chunks| {
            Answer::later(pool.len(), move || {
                // Each chunk was copied once for each of its members.
                let mut chunks: Vec<_> = chunks.into_items().flatten().collect();
                chunks.sort_unstable_by_key(|(place, _)| *place);
                chunks.dedup();
                let steps =
                    iter::once(FeeRate::ZERO).chain(chunks.into_iter().map(|(_, chunk)| chunk));
                Ok(Lazy::new(steps.scan(Point { weight: 0, fee: Coins(0) }, add)))
            })
        },
    ))
}

fn pooled(pool: &Pool, txid: &Txid) -> Result<TxKey, RpcError> {
    pool.key_of(txid).ok_or_else(|| Code::NotFound.because("Transaction not in mempool"))
}
