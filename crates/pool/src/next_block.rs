//! Whether one chunk makes the next block, without building the template (rule 7).
//!
//! A template takes every chunk up to the first that does not fit. Only from there on does it skip, so
//! the answer is near the end of the block, which the index keeps track of.

use ferro_linearize::FeeRate;

use crate::graph::ChunkKey;
use crate::reads::Skips;
use crate::{Pool, TxKey};

/// The most chunks behind the end of the block that are looked at. Only a pool full of large chunks
/// needs more, and a chunk behind all those is taken to be left out.
const MAX_SKIPS: usize = 2_048;

impl Pool {
    /// Whether the next block's template would hold this transaction.
    pub fn is_in_next_block(&self, key: TxKey) -> bool {
        let Some(chunk) = self.graph.slot(key).map(|slot| self.graph.chunk_key(slot)) else {
            return false;
        };
        let is_ahead = self.graph.index().first_left_out().is_none_or(|first| chunk < first);
        let is_taken = |mut skips: Skips| skips.may_take(&self.graph.cluster(chunk.slot), chunk);
        chunk.feerate().cmp_rate(self.limits.min_relay_feerate()).is_ge()
            && (is_ahead || self.skips_before(chunk).is_some_and(is_taken))
    }

    /// Whether it would hold a new chunk of this fee and size. A tie goes to the pooled chunk.
    pub fn would_make_next_block(&self, feerate: FeeRate) -> bool {
        let chunk = ChunkKey::of_newcomer(feerate);
        let index = self.graph.index();
        let (first_left_out, ahead_vbytes) = index.end_of(self.limits.block_vbytes);
        if chunk > first_left_out {
            return self.skips_before(chunk).is_some();
        }
        let mut room_vbytes = self.limits.block_vbytes - ahead_vbytes;
        for worse in index.iter_before(first_left_out).take_while(|other| *other > chunk) {
            if room_vbytes >= chunk.vbytes() {
                break;
            }
            room_vbytes += worse.vbytes();
        }
        room_vbytes >= chunk.vbytes()
    }

    /// What the template has skipped when it comes to `chunk`, which is not ahead of the first chunk
    /// that is left out. `None` if there is no room for it by then.
    fn skips_before(&self, chunk: ChunkKey) -> Option<Skips> {
        let index = self.graph.index();
        let (first_left_out, ahead_vbytes) = index.end_of(self.limits.block_vbytes);
        let mut room_vbytes = self.limits.block_vbytes - ahead_vbytes;
        let mut skips = Skips::after(first_left_out);
        let between = index.iter_after(Some(first_left_out)).take_while(|other| *other < chunk);
        for (count, other) in between.enumerate() {
            if room_vbytes < chunk.vbytes() || count == MAX_SKIPS {
                return None;
            }
            if other.vbytes() <= room_vbytes
                && skips.may_take(&self.graph.cluster(other.slot), other)
            {
                room_vbytes -= other.vbytes();
            }
        }
        (room_vbytes >= chunk.vbytes()).then_some(skips)
    }
}
