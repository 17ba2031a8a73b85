//! The whole run's traffic, made beforehand and cut into chunks as a relay's pool would cut it.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use ferro_chain::{AcceptAllVerifier, MemoryView, Tx, Txid};
use ferro_pool::{Limits, Pool};
use ferro_wire::gossip::{Magnitude, Offer, Package, Salt, ShortId};
use ferro_workload::{Profile, Submission, Terrain, Workload};

use super::Options;

/// Workloads that are made side by side, since real signatures take a while.
const SHARDS: u32 = 8;
/// The genesis coins of each.
const SHARD_COINS: u32 = 1 << 26;
/// The first coin that the traffic leaves alone.
pub(super) const FIRST_SPARE_COIN: u32 = SHARDS * SHARD_COINS;
/// All feeders share it, so that they can share one index.
pub(super) const SALT: Salt = Salt(0x2545_f491_4f6c_dd1d);

/// One chunk, which is offered under the name of its last transaction.
pub(super) struct Item {
    /// When the feeders have it.
    pub(super) due: Duration,
    pub(super) offer: Offer,
    pub(super) sat_per_kvb: u64,
    pub(super) txs: Package,
    /// The earlier chunks of its cluster.
    pub(super) earlier: Vec<Tx>,
    pub(super) is_rescue: bool,
}

pub(super) struct Traffic {
    /// In the order in which they are due.
    pub(super) items: Vec<Item>,
    pub(super) best_first: Vec<usize>,
    pub(super) by_id: HashMap<ShortId, usize>,
    pub(super) by_txid: HashMap<Txid, usize>,
}

impl Traffic {
    pub(super) fn new(options: &Options) -> Self {
        let mut items: Vec<Item> = thread::scope(|scope| {
            let shards: Vec<_> =
                (0..SHARDS).map(|shard| scope.spawn(move || make_shard(options, shard))).collect();
            shards.into_iter().flat_map(|shard| shard.join().expect("it does not panic")).collect()
        });
        items.sort_by_key(|item| item.due);
        let mut best_first: Vec<usize> = (0..items.len()).collect();
        best_first.sort_by_cached_key(|&index| Reverse(items[index].sat_per_kvb));
        let numbered = || items.iter().enumerate();
        let by_id = numbered().map(|(index, item)| (item.offer.id, index)).collect();
        let by_txid = numbered()
            .flat_map(|(index, item)| item.txs.iter().map(move |tx| (tx.txid(), index)))
            .collect();
        Self { items, best_first, by_id, by_txid }
    }
}

/// The calm benchmark's shapes, sizes and fees. An honest peer relays nothing invalid, and no
/// wallet hears an answer, so there are no bumps and every cluster is one submission.
fn make_shard(options: &Options, shard: u32) -> Vec<Item> {
    let tx_per_s = f64::from(options.rate) / f64::from(SHARDS);
    let peak = Profile::peak(tx_per_s, options.duration());
    let rescues_per_s = peak.rescues_per_s / f64::from(SHARDS);
    let profile = Profile { burst_tx_per_s: 0.0, rescues_per_s, shards: SHARDS, ..peak };
    // Rescues are priced for scarce blocks, where they outbid all but a hundredth of the traffic.
    let terrain = Terrain {
        entry_nodes: vec![0],
        block_vbytes: 700_000,
        block_interval: Some(Duration::from_secs(1)),
        pool_vbytes: options.pool_vbytes,
    };
    let coins = shard * SHARD_COINS..(shard + 1) * SHARD_COINS;
    let seed = options.seed.wrapping_mul(SHARDS.into()).wrapping_add(shard.into());
    Workload::new(&profile, &terrain, coins, seed)
        .with_ecdsa(options.ecdsa)
        .filter(|submission| submission.footing.required_refusal().is_none())
        .flat_map(|submission| cut_into_chunks(&submission))
        .collect()
}

fn cut_into_chunks(submission: &Submission) -> Vec<Item> {
    let mut pool = Pool::new(Limits::default(), Arc::new(AcceptAllVerifier), 0);
    pool.submit(&submission.txs, &MemoryView::new(), ferro_pool::Options::default())
        .expect("an empty pool accepts what a workload makes");
    let mut earlier = Vec::new();
    let chunks = pool.chunks().map(|chunk| {
        let txs: Package = chunk.entries().map(|entry| entry.tx.clone()).collect();
        let feerate = chunk.feerate();
        let offer = Offer {
            id: SALT.short_id(&txs[txs.len() - 1]),
            feerate: Magnitude::of_feerate(feerate),
            size: Magnitude::of(txs.iter().map(|tx| u64::from(tx.size())).sum()),
        };
        let item = Item {
            due: Duration::from_micros(submission.scheduled_us),
            offer,
            sat_per_kvb: feerate.fee as u64 * 1_000 / u64::from(feerate.size),
            txs,
            earlier: earlier.clone(),
            is_rescue: submission.class.is_rescue(),
        };
        earlier.extend(item.txs.iter().cloned());
        item
    });
    chunks.collect()
}
