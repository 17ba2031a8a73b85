//! Builders that go on without blocks that we have, because those are lost or cannot reach them.
//!
//! Their branch will win. A rescue that ours has settled must not wait for that to be offered to them
//! again, since its deadline may pass on theirs.

use std::time::Duration;

use ferro_chain::{ChainView, HeaderId};
use ferro_wire::Moment;

use crate::Node;

/// Builders that lack our tip for less than this are only fetching it.
const PATIENCE: Duration = Duration::from_secs(10);

impl Node {
    /// Has those rescues offered once for each such time, and says when to look again. It takes most of the
    /// builders, or one could have every node read its records for nothing.
    pub(crate) fn review_lagging_builders(&mut self) -> Moment {
        let (tree, tip, now) = (self.chain.tree(), self.chain.tip_id(), self.clock.now);
        let tips = self.fresh_words().map(|word| word.status.tip);
        let lower: Vec<_> = tips.clone().filter(|it| it.height < self.chain.tip().height).collect();
        if 2 * lower.len() <= tips.count() {
            self.readiness.resend_at = None;
            return Moment::NEVER;
        }
        let resend_at = self.readiness.resend_at.get_or_insert(now + PATIENCE);
        if *resend_at <= now {
            *resend_at = Moment::NEVER;
            let forks = lower
                .iter()
                .map(|it| tree.fork(tip, tree.find(&it.hash).unwrap_or(HeaderId::GENESIS)));
            self.saved.resend_above(forks.map(|it| tree[it].height()).min().unwrap_or(0));
        }
        *resend_at
    }

    /// The courier keeps what has confirmed for the builders that it could not reach, but a restart loses that. So
    /// it is offered once more if a builder turns out to be on a branch from before the start.
    pub(crate) fn review_rival_builders(&mut self) {
        let (tree, tip) = (self.chain.tree(), self.chain.tip_id());
        let tips = self.fresh_words().map(|word| word.status.tip);
        let others =
            tips.filter(|it| self.chain.hash_at(it.height).is_some_and(|ours| ours != it.hash));
        let forks =
            others.filter_map(|it| Some(tree[tree.fork(tip, tree.find(&it.hash)?)].height()));
        if let Some(fork) = forks.min().filter(|it| *it < self.readiness.unoffered_height) {
            self.readiness.unoffered_height = 0;
            self.saved.resend_above(fork);
        }
    }
}
