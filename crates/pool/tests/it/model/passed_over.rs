//! The end of rule 6: what a relay drops because blocks passed it over, and the price of its return.

use std::collections::BTreeMap;

use ferro_chain::{BlockPrices, ChainView, OutPoint, Tx, Txid};
use ferro_linearize::Band;
use ferro_pool::{BlockEvidence, Change, FeeRate, RemoveCause};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Run;
use super::audit::removed;
use super::ledger::{Chunk, Rate, Txids};
use super::rules::{Model, Verdict, paid_at};

const GRACE_S: u64 = 3;
/// A pool refuses a feerate if a package of this size could not enter with it.
const SMALL_PACKAGE_VBYTES: i128 = 500;

/// All that a relay goes by. A builder's has no blocks.
#[derive(Clone, Default)]
pub struct Evidence {
    /// Every block since the last that took the place of another.
    blocks: Vec<Block>,
    /// The height of the tip and the time when each transaction last entered.
    arrivals: BTreeMap<Txid, (u32, u64)>,
    /// Whether the pool was refusing what blocks take, when the last of them came.
    is_refusing: bool,
    /// Oldest first.
    bars: Vec<Bar>,
}

#[derive(Clone)]
struct Block {
    builder: u16,
    height: u32,
    unix_s: u64,
    chunks: Vec<Rate>,
}

/// Something that was dropped, and its outside coins.
#[derive(Clone)]
struct Bar {
    txs: Vec<Tx>,
    coins: Vec<OutPoint>,
    fee_sat: i128,
}

impl Evidence {
    /// A lighter witness takes over its twin's time of arrival.
    pub fn note_arrivals(&mut self, changes: &[Change], height: u32, unix_s: u64) {
        let mut swapped = None;
        for change in changes {
            match change {
                Change::Removed { tx, cause: RemoveCause::WitnessSwapped, .. } => {
                    swapped = Some(tx.txid());
                }
                Change::Added { tx, .. } if swapped.take() != Some(tx.txid()) => {
                    self.arrivals.insert(tx.txid(), (height, unix_s));
                }
                _ => {}
            }
        }
    }

    /// The newest block, and the newest of any other builder.
    fn blocks_seen(&self) -> Option<[&Block; 2]> {
        let last = self.blocks.last()?;
        Some([last, self.blocks.iter().rfind(|block| block.builder != last.builder)?])
    }
}

impl Model {
    /// Whether new transactions pay less than they would to replace what was dropped from their coins.
    pub fn is_barred(&self, verdict: &Verdict) -> bool {
        let total = |size: fn(&Tx) -> u32| -> i128 {
            verdict.added.iter().map(|new| i128::from(size(&new.tx))).sum()
        };
        let fee_sat: i128 = verdict.added.iter().map(|new| i128::from(new.fee_sat)).sum();
        let relay_sat = self.relay_sat(total(Tx::size));
        let bar = |coin| self.evidence.bars.iter().rfind(|bar| bar.coins.contains(&coin));
        let bars = verdict.added.iter().flat_map(|new| new.tx.outpoints()).filter_map(bar);
        let mut bars: Vec<_> = bars.collect();
        bars.sort_by_key(|bar| std::ptr::from_ref(*bar));
        bars.dedup_by_key(|bar| std::ptr::from_ref(*bar));
        let dropped_sat: i128 = bars.iter().map(|bar| bar.fee_sat).sum();
        !bars.is_empty() && fee_sat < dropped_sat + relay_sat && self.is_crowded(total(Tx::vsize))
    }

    fn evidence_price(&self) -> Option<Rate> {
        let price = |block: &Block| paid_at(&block.chunks, 95, self.limits.block_vbytes);
        Some(self.evidence.blocks_seen()?.into_iter().map(price).fold(self.min_relay(), Rate::max))
    }

    /// Whether the floor, or the chunks that fill the pool, keep out a small package of this feerate.
    fn refuses(&self, rate: Rate) -> bool {
        let mut vbytes = SMALL_PACKAGE_VBYTES;
        let rival = self.ledger.all_chunks().into_iter().find(|chunk| {
            vbytes += chunk.rate.size;
            vbytes > self.limits.max_vbytes.into()
        });
        // The price of beating a chunk is quoted to the sat for 1,000 vbytes.
        let price = |Rate { fee, size }| Rate { fee: fee * 1_000 / size + 1, size: 1_000 };
        self.floor > rate || rival.is_some_and(|chunk| price(chunk.rate) > rate)
    }

    /// Whether what pays the blocks' price, with `more_vbytes`, leaves no room for two blocks. That
    /// room counts as at least a tenth of the pool, and at most half.
    fn is_crowded(&self, more_vbytes: i128) -> bool {
        let Some(price) = self.evidence_price() else { return false };
        let rates = self.ledger.all_chunks().into_iter().map(|chunk| chunk.rate);
        let vbytes: i128 =
            rates.filter(|rate| band(*rate) >= band(price)).map(|rate| rate.size).sum();
        let cap = self.limits.max_vbytes;
        let room = (2 * self.limits.block_vbytes).clamp(cap / 10, cap / 2);
        vbytes + more_vbytes + i128::from(room) > cap.into()
    }

    /// What goes if `chunk` is dropped: its members that both blocks passed over, with their
    /// descendants.
    fn passed_over(&self, chunk: &Chunk) -> Txids {
        let Some(blocks_seen) = self.evidence.blocks_seen() else { return Txids::new() };
        let was_in_time = |txid: &&Txid| {
            let (height, unix_s) = self.evidence.arrivals[*txid];
            height < blocks_seen[1].height && unix_s + GRACE_S <= blocks_seen[1].unix_s
        };
        let old: Txids = chunk.txids.iter().filter(was_in_time).copied().collect();
        let (rate, block_vbytes) = (self.ledger.rate(&old), self.limits.block_vbytes);
        // It would have fitted in place of what it outbid, counting in twentieths of a block.
        let fits = |percent: &i128| 100 * rate.size <= (100 - percent) * i128::from(block_vbytes);
        let percent = (1..=19).map(|step| 5 * step).rfind(fits).unwrap_or(5);
        let outbid =
            |block: &Block| band(rate) > band(paid_at(&block.chunks, percent, block_vbytes));
        if old.is_empty() || !blocks_seen.into_iter().all(outbid) {
            return Txids::new();
        }
        self.ledger.with_descendants(old)
    }

    /// The chunks that may be dropped now, worst first, each with all that would go.
    fn droppable(&self) -> Vec<(Chunk, Txids)> {
        if !self.evidence.is_refusing || !self.is_crowded(0) {
            return Vec::new();
        }
        let chunks = self.ledger.all_chunks().into_iter().rev();
        let mut found: Vec<_> =
            chunks.map(|chunk| (chunk.clone(), self.passed_over(&chunk))).collect();
        found.retain(|(chunk, doomed)| {
            Some(chunk.rate) > self.evidence_price()
                && !doomed.is_empty()
                && !doomed.iter().any(is_saved)
        });
        found
    }

    fn drop_and_bar(&mut self, doomed: &Txids) {
        let coins = doomed.iter().flat_map(|&txid| self.ledger.tx(txid).outpoints());
        self.evidence.bars.push(Bar {
            txs: doomed.iter().map(|&txid| self.ledger.tx(txid).clone()).collect(),
            coins: coins.filter(|coin| !doomed.contains(&coin.txid)).collect(),
            fee_sat: self.ledger.rate(doomed).fee,
        });
        self.ledger.remove(doomed);
    }
}

impl Run {
    /// Shows a block to the pool and the model, just before its price.
    pub fn witness(&mut self, prices: BlockPrices, chunks: &[Rate]) {
        let rng = &mut self.traffic.rng;
        let (builder, height) = (rng.random_range(0..3), self.chain.tip().height + 1);
        let unix_s = self.unix_s().saturating_sub(self.traffic.rng.random_range(0..3));
        self.pool.note_evidence(BlockEvidence { builder, height, unix_s, prices });

        let blocks = &mut self.model.evidence.blocks;
        if blocks.last().is_some_and(|last| last.height >= height) {
            blocks.clear();
        }
        blocks.push(Block { builder, height, unix_s, chunks: chunks.to_vec() });
        self.model.evidence.is_refusing =
            self.model.evidence_price().is_some_and(|price| self.model.refuses(price));
    }

    /// Now and then, a package that has been dropped.
    pub fn something_dropped(&mut self) -> Option<Vec<Tx>> {
        let bar = self.model.evidence.bars.choose(&mut self.traffic.rng)?;
        self.traffic.chance(0.3).then(|| bar.txs.clone())
    }

    /// Lets the pool drop what it will. Each drop must be allowed at its moment, and they must go
    /// from cheap to dear and miss nothing. A drop can make new chunks in its cluster, and only
    /// these may wait for the next block.
    pub fn drop_passed_over(&mut self) {
        let owed: Vec<_> =
            self.model.droppable().into_iter().map(|droppable| droppable.0).collect();
        while self.pool.wants_to_drop() {
            self.pool.drop_passed_over(|tx| is_saved(&tx.txid()));
        }
        let changes = self.take_changes();
        let mut dropped = &removed(&changes, RemoveCause::Evicted)[..];
        assert_eq!(dropped.len(), changes.len());
        let mut reached = Rate { fee: 0, size: 1 };
        loop {
            let droppable = self.model.droppable();
            let due = droppable
                .iter()
                .find(|(chunk, _)| owed.iter().any(|other| other.txids == chunk.txids));
            let goes_next = |(chunk, doomed): &&(Chunk, Txids)| {
                chunk.rate >= reached
                    && *doomed == dropped.iter().take(doomed.len()).copied().collect()
            };
            let next = droppable
                .iter()
                .filter(goes_next)
                .min_by_key(|candidate| (candidate.0.rate, candidate.1.len()));
            let Some((chunk, doomed)) = next else {
                assert_eq!(dropped, [], "dropped against the rule");
                assert!(due.is_none(), "not dropped: {due:?}");
                break;
            };
            assert!(due.is_none_or(|due| due.0.rate >= chunk.rate), "skipped: {due:?}");
            self.reach(match *doomed == chunk.txids {
                true => "dropped a chunk",
                false if doomed.is_superset(&chunk.txids) => "dropped a chunk's descendants",
                false => "dropped part of a chunk",
            });
            self.model.drop_and_bar(doomed);
            (dropped, reached) = (&dropped[doomed.len()..], chunk.rate);
        }
        self.model.evidence.is_refusing = false;
        self.audit();
    }
}

/// One transaction in eight stands for a saved one.
fn is_saved(txid: &Txid) -> bool {
    txid[0].is_multiple_of(8)
}

fn band(Rate { fee, size }: Rate) -> Band {
    Band::of(FeeRate::new(fee as i64, size as u32))
}
