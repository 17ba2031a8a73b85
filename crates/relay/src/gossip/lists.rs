//! Lists of what the pool holds, for a neighbour that has missed it.

use std::collections::BTreeSet;

use ferro_chain::{OutPoint, prefetch};
use ferro_pool::{Chunk, ChunkCursor, Pool};
use ferro_wire::Moment;
use ferro_wire::gossip::{MAX_ITEMS, Magnitude, Offer, Sketch, sat_per_kvb};

use super::context::Common;
use super::effort::LISTING;
use super::feed::RIPE;
use super::inventory::Inventory;
use super::neighbour::Neighbour;
use super::packing::{Listing, bytes_at, is_relayable};
use super::sketching::{Sketcher, magnitude_of, start_of};

/// What listing one transaction is charged, so that a peer cannot have us walk the pool for ever.
const LISTING_COST_BYTES: u64 = 64;
/// What comparing one with a sketch is charged.
const NAMING_COST_BYTES: u64 = 2;
/// One list ends at this cost, which is about two milliseconds.
const LIST_BYTES: u64 = 6 * MAX_ITEMS as u64 * LISTING_COST_BYTES;

/// Offers for one neighbour, and what it has cost to find them.
pub(super) struct List<'a> {
    neighbour: &'a Neighbour,
    pool: &'a Pool,
    inventory: &'a Inventory,
    sketcher: &'a Sketcher,
    now: Moment,
    pub(super) offers: Vec<Offer>,
    cost_bytes: u64,
    /// The chunks that were named to compare them with a sketch, which that cost leaves out.
    pub(super) named: u64,
    /// Those that the sketch did not rule out.
    looked_at: u64,
}

impl<'a> List<'a> {
    pub(super) fn new(
        neighbour: &'a Neighbour,
        common: &'a Common,
        pool: &'a Pool,
        now: Moment,
    ) -> Self {
        Self {
            neighbour,
            pool,
            inventory: &common.inventory,
            sketcher: &common.sketcher,
            now,
            offers: Vec::new(),
            cost_bytes: LISTING_COST_BYTES,
            named: 0,
            looked_at: 0,
        }
    }

    /// Adds the best chunks after `cursor` that `sketch` may lack. Returns where the next page starts, if there is one.
    pub(super) fn add_page(
        &mut self,
        mut cursor: ChunkCursor,
        limit: usize,
        sketch: &Sketch,
    ) -> Option<(ChunkCursor, Magnitude)> {
        self.cost_bytes += (sketch.cell_count() * size_of::<u64>()) as u64;
        let (pool, salt, mut batch) = (self.pool, self.neighbour.our_salt, Vec::new());
        while let Some(first) = pool.chunks_after(cursor).next().filter(|it| self.pays(it)) {
            let magnitude = magnitude_of(&first);
            if magnitude < sketch.bottom {
                return Some((cursor, magnitude));
            }
            let (mut lacking, named) =
                self.sketcher.compare((sketch, magnitude), cursor, salt, pool);
            self.named += named as u64;
            loop {
                batch.extend(lacking.by_ref().take(prefetch::BATCH));
                if batch.is_empty() {
                    break;
                }
                pool.prefetch_entries(batch.iter().flat_map(Chunk::keys));
                for chunk in batch.drain(..) {
                    let before = self.offers.len();
                    if !self.pays(&chunk) {
                        return None;
                    } else if !self.is_on_its_way(chunk) {
                        self.add_chunk(chunk);
                    }
                    self.looked_at += 1;
                    if self.offers.len() > limit || self.cost_bytes > LIST_BYTES {
                        self.offers.truncate(before);
                        return Some((cursor, magnitude));
                    }
                    cursor = chunk.cursor();
                }
            }
            cursor = start_of(Magnitude(magnitude.0.checked_sub(1)?)).max(first.cursor());
        }
        None
    }

    /// Adds the clusters that spend some of these coins, or that they come from, and takes those coins out. Returns
    /// their bytes, which are paid for now so that no request will wait behind those for them.
    pub(super) fn add_spenders(&mut self, coins: &mut Vec<OutPoint>) -> u64 {
        let (pool, mut seen, mut bytes) = (self.pool, BTreeSet::new(), 0);
        while self.offers.len() < MAX_ITEMS
            && self.cost_bytes + bytes < LIST_BYTES
            && let Some(coin) = coins.pop()
        {
            self.cost_bytes += LISTING_COST_BYTES;
            let member = pool.spender(&coin).or_else(|| pool.key_of(&coin.txid));
            let chunks = member.into_iter().flat_map(|member| pool.cluster_chunks(member));
            for chunk in chunks.take_while(|chunk| seen.insert(chunk.cursor())) {
                bytes += bytes_at(chunk.keys(), pool);
                self.add_chunk(chunk);
            }
        }
        self.offers.truncate(MAX_ITEMS);
        self.cost_bytes += bytes;
        bytes
    }

    /// What it is charged in all.
    pub(super) fn charge_bytes(&self) -> u64 {
        self.cost_bytes + (self.named + self.looked_at) * NAMING_COST_BYTES
    }

    /// The [effort](super::effort) that its page has taken.
    pub(super) fn effort(&self) -> u64 {
        self.named + self.looked_at * LISTING
    }

    /// Whether a chunk pays enough to be offered to the neighbour.
    fn pays(&self, chunk: &Chunk<'_>) -> bool {
        sat_per_kvb(chunk.feerate()) >= self.neighbour.floor_sat_per_kvb
            && is_relayable(chunk.feerate(), self.pool)
    }

    /// Whether the neighbour's feed is about to bring a chunk. If that fails to, an audit or an offer follows.
    fn is_on_its_way(&self, chunk: Chunk<'_>) -> bool {
        sat_per_kvb(chunk.feerate()) >= self.neighbour.offered_below_sat_per_kvb
            && chunk.keys().all(|key| self.inventory.marks.is_younger(key, RIPE, self.now))
    }

    /// What is listed is fetched with its whole chunk.
    fn add_chunk(&mut self, chunk: Chunk<'_>) {
        // Each member of a chunk is compared with the others.
        let count = chunk.tx_count() as u64;
        self.cost_bytes += count * count.div_ceil(4) * LISTING_COST_BYTES;
        if chunk.entries().all(|entry| self.inventory.is_quiet(entry.key, entry.tx)) {
            return;
        }
        let bytes = bytes_at(chunk.keys(), self.pool);
        for entry in chunk.entries() {
            if let Some(Listing { sat_per_kvb, .. }) = Listing::of(entry.key, self.pool)
                && sat_per_kvb >= self.neighbour.floor_sat_per_kvb
            {
                let id = self.neighbour.our_salt.short_id(entry.tx);
                self.offers.push(Listing { sat_per_kvb, bytes }.offer(id));
            }
        }
    }
}
