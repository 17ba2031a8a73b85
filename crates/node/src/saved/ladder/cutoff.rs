//! Tells the blocks that were made before a rung was shown from those that have passed it over.
//!
//! A node can be behind without knowing it, so the order of arrival proves nothing. A header that it
//! already had does, and so does a block's [`Date`], once its builder's clock is [allowed for](crate::clocks).

use ferro_chain::{BlockHash, Date};

use crate::saved::context::Context;
use crate::saved::disk::progress::Cutoff;

/// How long old blocks are expected, if there is reason to expect any.
const EXPECTED_MS: u64 = 10_000;

impl Cutoff {
    /// This moment.
    pub(super) fn now(cx: &Context<'_>) -> Self {
        let coming = cx.coming.map(|it| (it.height, it.hash));
        Self { unix_ms: cx.clock.unix_ms, expects_old: cx.is_out_of_touch, coming }
    }

    /// This moment, when another node's rung has arrived. It may have overtaken the block that it
    /// was shown for, even within a millisecond.
    pub(super) fn of_copy(cx: &Context<'_>) -> Self {
        Self { unix_ms: cx.clock.unix_ms + 1, expects_old: true, ..Self::now(cx) }
    }

    /// If not, the clock has been set back, and the cutoff would make new blocks look old.
    pub(super) fn has_come(&self, cx: &Context<'_>) -> bool {
        self.unix_ms <= Self::of_copy(cx).unix_ms
    }

    /// One cutoff for both, if `later` came so soon that the same blocks may still be on their way.
    pub(super) fn merged(self, later: Self) -> Option<Self> {
        (later.unix_ms <= self.unix_ms + EXPECTED_MS).then(|| Self {
            unix_ms: self.unix_ms.max(later.unix_ms),
            expects_old: self.expects_old || later.expects_old,
            coming: later.coming.or(self.coming),
        })
    }

    /// Whether the chain's block at `height` was made before it.
    pub(super) fn is_after_block(&self, height: u32, cx: &Context<'_>) -> bool {
        let (builder, date) = cx.chain.origin_at(height);
        let (made_ms, cutoff_ms) = (date.span_ms(), cx.clocks.at_builder_ms(builder, self.unix_ms));
        // A date with no lower bound would otherwise keep every such block from counting.
        let is_expected = self.expects_old
            && (!matches!(date, Date::AtMost(_)) || cx.clock.unix_ms < self.unix_ms + EXPECTED_MS);
        *(if is_expected { made_ms.start() } else { made_ms.end() }) < cutoff_ms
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
