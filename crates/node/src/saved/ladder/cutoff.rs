//! Tells the blocks that were made before a rung was shown from those that have passed it over.
//!
//! A node can be behind without knowing it, so the order of arrival proves nothing. A header that it
//! already had does, and so does a timestamp.

use ferro_chain::BlockHash;

use crate::saved::context::Context;
use crate::saved::disk::progress::Cutoff;

/// Timestamps are whole seconds from a builder's clock, which may be this far from ours.
const SKEW_S: u32 = 1;
/// How long old blocks are expected, if there is reason to expect any.
const DOUBT_S: u32 = 10;

impl Cutoff {
    /// This moment. A block of the same second counts as newer, unless the node is out of touch.
    pub(super) fn now(cx: &Context<'_>) -> Self {
        let now_s = cx.clock.unix_s();
        let coming = cx.coming.map(|it| (it.height, it.hash));
        match cx.is_out_of_touch {
            true => Self { before_s: now_s + 1, doubt_until_s: now_s + DOUBT_S, coming },
            false => Self { before_s: now_s.saturating_sub(SKEW_S), doubt_until_s: 0, coming },
        }
    }

    /// This moment, when another node's rung has arrived. It may have overtaken the block that it
    /// was shown for.
    pub(super) fn of_copy(cx: &Context<'_>) -> Self {
        let now_s = cx.clock.unix_s();
        Self { before_s: now_s + 1 + SKEW_S, doubt_until_s: now_s + DOUBT_S, ..Self::now(cx) }
    }

    /// One cutoff for both, if `later` came so soon that the same blocks may still be on their way.
    pub(super) fn merged(self, later: Self) -> Option<Self> {
        (later.before_s <= self.before_s.saturating_add(DOUBT_S)).then(|| Self {
            before_s: self.before_s.max(later.before_s),
            doubt_until_s: self.doubt_until_s.max(later.doubt_until_s),
            coming: later.coming.or(self.coming),
        })
    }

    /// Whether the chain's block at `height` was made before it.
    pub(super) fn is_after_block(&self, height: u32, cx: &Context<'_>) -> bool {
        let time = cx.chain.time_at(height);
        // Blocks that come quickly are dated ahead of any clock, just past the median time.
        let is_undated = time <= cx.chain.median_time_at(height - 1) + 1;
        time < self.before_s
            || is_undated && cx.clock.unix_s() < self.doubt_until_s
            || self.coming.is_some_and(|coming| height <= coming.0 && is_on_branch(coming, cx))
    }

    /// The block that was already made, and is still on its way.
    pub(super) fn awaited_block(&self, cx: &Context<'_>) -> Option<BlockHash> {
        self.coming.filter(|(height, _)| *height > cx.tip_height()).map(|(_, hash)| hash)
    }
}

/// Whether the chain holds this block, or is growing towards it.
fn is_on_branch((height, hash): (u32, BlockHash), cx: &Context<'_>) -> bool {
    match cx.chain.hash_at(height) {
        Some(connected) => connected == hash,
        None => cx.coming.is_some_and(|it| it.extends_tip),
    }
}
