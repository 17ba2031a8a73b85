//! Dropping what blocks pass over (rule 6).
//!
//! An attacker can give the builders a transaction and the relays its rivals. Those pay well and are
//! never mined, so no floor clears them out, and they would keep a relay full for ever. A chunk that
//! outbid the blocks of two different builders and is in neither is taken to be such junk.
//!
//! An honest package can look the same, if it has yet to reach the builders. So nothing is dropped
//! unless the pool is refusing what blocks take, and then only enough to make room for that. What
//! was dropped then bars its coins for as long as the pool is crowded. A bar keeps a package out of this
//! pool, and not from the builders: carriers ignore it.

mod evidence;

use std::collections::BTreeSet;

use ferro_chain::{BlockPrices, OutPoint, Tx};
use ferro_linearize::{Band, FeeRate};

use crate::graph::{ChunkKey, TxSlot};
use crate::{Pool, RemoveCause};
use evidence::Bar;
pub use evidence::BlockEvidence;
pub(crate) use evidence::PassedOver;

/// A transaction counts against a block only if it was pooled this long before the block was made.
const GRACE_S: u64 = 3;
/// The chunks looked at, and the transactions dropped, in one call: about a millisecond.
const STEPS_PER_CALL: usize = 1_024;
/// A pool remembers one barred coin for this many vbytes of its cap, which is more than all its ordinary
/// payments spend. That bounds the memory against junk with very many inputs. The oldest go first.
const VBYTES_PER_BARRED_COIN: u64 = 100;
const LEAST_BARRED_COINS: u64 = 1 << 16;

impl Pool {
    /// Takes a block as evidence, on a relay. Call it before
    /// [`note_block_price`](Self::note_block_price), while the pool is as full as the block found it.
    pub fn note_evidence(&mut self, block: BlockEvidence) {
        let state = &mut self.passed_over;
        state.blocks_seen = match state.blocks_seen {
            // Blocks that were undone prove nothing.
            [Some(last), _] if last.height >= block.height => [Some(block), None],
            [Some(last), other] if last.builder == block.builder => [Some(block), other],
            [last, _] => [Some(block), last],
        };
        let is_refusing = |price: &FeeRate| self.entry_price().cmp_rate(*price).is_gt();
        let price = self.evidence_price().filter(is_refusing);
        let price = price.filter(|_| self.limits.defences.drop_passed_over);
        self.passed_over.cursor = price.map(ChunkKey::first_of);
    }

    /// Whether [`drop_passed_over`](Self::drop_passed_over) has anything to look at.
    pub fn wants_to_drop(&self) -> bool {
        self.passed_over.cursor.is_some()
    }

    /// Drops chunks that blocks have passed over, cheapest first and without raising the floor. One
    /// call does a bounded amount of work. It keeps whatever `is_saved`, with its ancestors.
    pub fn drop_passed_over(&mut self, is_saved: impl Fn(&Tx) -> bool) {
        let mut steps = 0;
        while steps < STEPS_PER_CALL
            && let Some(cursor) = self.passed_over.cursor
        {
            let next = self.graph.index().ahead_of(cursor).filter(|_| self.is_crowded(0));
            self.passed_over.cursor = next;
            let Some(chunk) = next else { return };
            steps += self.drop_with_ties(chunk, &is_saved);
        }
    }

    /// Looks at the chunk under the cursor, and returns the steps that this took.
    ///
    /// Ties go by a cluster's oldest member. So a drop that splits a cluster can move chunks that pay
    /// the same behind the cursor, and those are looked at too. Junk could otherwise be shaped to
    /// lose only one piece at each block.
    fn drop_with_ties(&mut self, cursor: ChunkKey, is_saved: impl Fn(&Tx) -> bool) -> usize {
        let mut cluster: Vec<TxSlot> =
            self.graph.relatives(cursor.slot, |graph, _| graph.all()).collect();
        let (mut chunks, mut steps) = (BTreeSet::from([cursor]), 0);
        while let Some(chunk) = chunks.pop_last().filter(|_| self.is_crowded(0)) {
            let doomed = self.passed_over_members(chunk);
            steps += 1 + doomed.len();
            if doomed.is_empty() || doomed.iter().any(|&slot| is_saved(self.tx_at(slot))) {
                continue;
            }
            steps += self.bar_coins(&doomed);
            self.stats.passed_over_txs += doomed.len() as u64;
            cluster.retain(|slot| !doomed.contains(slot));
            self.remove_with_descendants(doomed, RemoveCause::Evicted, &mut { u64::MAX });
            let is_missed =
                |key: &ChunkKey| *key >= cursor && key.feerate().cmp_rate(cursor.feerate()).is_eq();
            chunks =
                cluster.iter().map(|&slot| self.graph.chunk_key(slot)).filter(is_missed).collect();
        }
        steps
    }

    /// The least total fee for new transactions that spend the coins of dropped ones: what it would
    /// cost to replace those, if they were still pooled. It is zero while the pool has room to
    /// spare.
    pub(crate) fn price_of_return_sat<'a>(&self, txs: impl Iterator<Item = &'a Tx> + Clone) -> u64 {
        if self.passed_over.barred.is_empty() {
            return 0;
        }
        let spent = txs.clone().flat_map(Tx::outpoints);
        let bars: BTreeSet<&Bar> = spent.filter_map(|coin| self.bar_on(&coin)).collect();
        if bars.is_empty() {
            return 0;
        }
        let fee_sat: u64 = bars.iter().map(|bar| bar.fee_sat).sum();
        let total = |size: fn(&Tx) -> u32| txs.clone().map(size).map(u64::from).sum::<u64>();
        let relay_sat = self.limits.incremental_sat_per_byte.times(total(Tx::size));
        if self.is_crowded(total(Tx::vsize)) { fee_sat + relay_sat } else { 0 }
    }

    /// Whether something that spent `coin` was dropped.
    pub fn is_barred(&self, coin: &OutPoint) -> bool {
        self.bar_on(coin).is_some()
    }

    fn bar_on(&self, coin: &OutPoint) -> Option<&Bar> {
        let barred = Some(&self.passed_over.barred).filter(|barred| !barred.is_empty())?;
        barred.get(&self.lookup.scratch_hasher().hash(coin))
    }

    /// The higher of the two blocks' prices.
    fn evidence_price(&self) -> Option<FeeRate> {
        let [Some(last), Some(other)] = &self.passed_over.blocks_seen else { return None };
        Some(self.limits.min_relay_feerate().higher(last.prices.price).higher(other.prices.price))
    }

    /// Whether the chunks that outbid recent blocks, plus `more_vbytes`, leave too little room for
    /// new transactions.
    fn is_crowded(&self, more_vbytes: u64) -> bool {
        let cap = self.limits.max_vbytes;
        let reserve = self.limits.block_vbytes.saturating_mul(2).clamp(cap / 10, cap / 2);
        self.evidence_price().is_some_and(|price| {
            self.graph.index().histogram().at_least(Band::of(price)) + more_vbytes > cap - reserve
        })
    }

    /// The members of `chunk` that both blocks passed over, with their descendants, or nothing.
    ///
    /// Only members that were there in time are counted, so a new child does not renew old junk.
    fn passed_over_members(&self, chunk: ChunkKey) -> Vec<TxSlot> {
        let [Some(last), Some(first)] = &self.passed_over.blocks_seen else { return Vec::new() };
        let was_in_time = |&slot: &TxSlot| {
            let stored = self.graph.payload(slot);
            stored.height < first.height && u64::from(stored.unix_s) + GRACE_S <= first.unix_s
        };
        let old: Vec<TxSlot> = self.graph.chunk_members(chunk).filter(was_in_time).collect();
        let feerate: FeeRate = old.iter().map(|&slot| self.graph.feerate(slot)).sum();
        // A large chunk may only have been skipped, unless it outbid enough of the block to fit.
        let twentieths = (20 * u64::from(feerate.size)).div_ceil(self.limits.block_vbytes.max(1));
        let depth = BlockPrices::DEPTHS.saturating_sub(twentieths.max(1) as usize);
        let outbid = |block: &BlockEvidence| Band::of(feerate) > block.prices.depths[depth];
        if old.is_empty() || !outbid(first) || !outbid(last) {
            return Vec::new();
        }
        let descendants =
            |&slot: &TxSlot| self.graph.relatives(slot, |graph, at| graph.descendants(at));
        let mut doomed: Vec<TxSlot> = old.iter().flat_map(descendants).collect();
        doomed.sort_unstable();
        doomed.dedup();
        doomed
    }

    /// Bars the coins that `doomed` spends from outside itself, and returns how many inputs it has.
    fn bar_coins(&mut self, doomed: &[TxSlot]) -> usize {
        let fee_sat = doomed.iter().map(|&slot| self.fee_at(slot)).sum();
        let mut coins: Vec<_> =
            doomed.iter().flat_map(|&slot| self.tx_at(slot).outpoints()).collect();
        let inputs = coins.len();
        coins.retain(|coin| self.slot_of(&coin.txid).is_none_or(|slot| !doomed.contains(&slot)));
        let (state, hasher) = (&mut self.passed_over, self.lookup.scratch_hasher());
        state.drops = state.drops.wrapping_add(1);
        for coin in coins.iter().map(|coin| hasher.hash(coin)) {
            state.barred.insert(coin, Bar { number: state.drops, fee_sat });
            state.barred_order.push_back((coin, state.drops));
        }
        let most = LEAST_BARRED_COINS.max(self.limits.max_vbytes / VBYTES_PER_BARRED_COIN);
        let excess = state.barred_order.len().saturating_sub(most as usize);
        for (coin, number) in state.barred_order.drain(..excess) {
            if state.barred.get(&coin).is_some_and(|bar| bar.number == number) {
                state.barred.remove(&coin);
            }
        }
        inputs
    }
}
