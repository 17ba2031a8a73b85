//! Whether a package makes the next block, without building the template (rule 7).
//!
//! A template takes every chunk up to the first that does not fit. Only from there on does it skip, so
//! the answer is near the end of the block, which the index keeps track of.

use std::iter::Peekable;

use crate::Pool;
use crate::graph::{ChunkKey, Stage, TxSlot};
use crate::template::Skips;

/// The most chunks that are skipped on the way. Only a pool full of large chunks needs more, and a
/// chunk behind all those is taken to be left out.
const MAX_SKIPS: usize = 2_048;

/// The last stretch of a template, taken chunk by chunk.
struct Walk<'a, I: Iterator> {
    pool: &'a Pool,
    chunks: Peekable<I>,
    skips: Skips,
    skip_count: usize,
    room_vbytes: u64,
}

impl Pool {
    /// Whether the next block's template holds this transaction.
    pub(crate) fn is_in_next_block(&self, slot: TxSlot) -> bool {
        let chunk = self.graph.chunk_key(slot);
        if chunk.feerate().cmp_rate(self.limits.min_relay_feerate()).is_lt() {
            return false;
        }
        let (start, ahead_vbytes) = self.graph.index().end_of(self.limits.block_vbytes);
        let mut walk = self.walk_from(start, ahead_vbytes, |_| true);
        chunk < start || walk.reaches(chunk) && walk.takes(chunk)
    }

    /// Whether it would hold the nodes of a solved stage from `first_new` on, once the stage's chunks
    /// had taken the place of those that it copied. A tie goes to the pooled chunk.
    pub(crate) fn would_take_staged(&self, stage: &Stage, first_new: usize) -> bool {
        let mut staged: Vec<_> = stage.chunks().collect();
        staged.sort_by(|a, b| b.feerate.cmp_rate(a.feerate));
        let staged_vbytes: u64 = staged.iter().map(|chunk| u64::from(chunk.feerate.size)).sum();
        // Up to here there is room for every chunk, wherever the staged ones go.
        let depth_vbytes = self.limits.block_vbytes.saturating_sub(staged_vbytes);
        let (start, mut ahead_vbytes) = self.graph.index().end_of(depth_vbytes);
        let copied = stage.nodes().iter().flat_map(|node| node.old_chunk);
        let mut copied: Vec<ChunkKey> = copied.filter(|chunk| *chunk < start).collect();
        copied.dedup();
        ahead_vbytes -= copied.iter().map(ChunkKey::vbytes).sum::<u64>();

        let mut walk = self.walk_from(start, ahead_vbytes, |chunk| !stage.has_copied(chunk));
        let mut is_taken = vec![false; stage.nodes().len()];
        for chunk in staged {
            if is_taken[first_new..].iter().all(|is_taken| *is_taken) {
                break;
            }
            let key = ChunkKey::of_newcomer(chunk.feerate);
            let mut parents = chunk.nodes.iter().flat_map(|node| &stage.nodes()[*node].parents);
            if parents.all(|parent| is_taken[*parent] || chunk.nodes.contains(parent))
                && walk.reaches(key)
            {
                walk.room_vbytes -= key.vbytes();
                chunk.nodes.iter().for_each(|node| is_taken[*node] = true);
            }
        }
        is_taken[first_new..].iter().all(|is_taken| *is_taken)
    }

    /// A walk over the chunks that `counts`, when all before `start` have taken `ahead_vbytes`.
    fn walk_from(
        &self,
        start: ChunkKey,
        ahead_vbytes: u64,
        counts: impl FnMut(&ChunkKey) -> bool,
    ) -> Walk<'_, impl Iterator<Item = ChunkKey>> {
        let index = self.graph.index();
        Walk {
            pool: self,
            chunks: index.iter_after(index.ahead_of(start)).filter(counts).peekable(),
            skips: Skips::after(start),
            skip_count: 0,
            room_vbytes: self.limits.block_vbytes - ahead_vbytes,
        }
    }
}

impl<I: Iterator<Item = ChunkKey>> Walk<'_, I> {
    /// Takes what comes before `chunk`, for as long as there is room for it. Returns whether there
    /// still is when its turn comes.
    fn reaches(&mut self, chunk: ChunkKey) -> bool {
        while self.room_vbytes >= chunk.vbytes() && self.skip_count < MAX_SKIPS {
            let Some(other) = self.chunks.next_if(|other| *other < chunk) else { return true };
            self.skip_count += usize::from(!self.takes(other));
        }
        false
    }

    /// Takes a pooled chunk, if it fits and its ancestors were taken.
    fn takes(&mut self, chunk: ChunkKey) -> bool {
        let is_taken = chunk.vbytes() <= self.room_vbytes
            && self.skips.may_take(&self.pool.graph.cluster(chunk.slot), chunk);
        self.room_vbytes -= if is_taken { chunk.vbytes() } else { 0 };
        is_taken
    }
}
