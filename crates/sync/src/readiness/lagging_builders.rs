//! Builders that go on without blocks that we have, because those are lost or cannot reach them.
//!
//! Their branch will win. A rescue that ours has settled must not wait for that to be offered to them
//! again, since its deadline may pass on theirs.

use std::time::Duration;

use ferro_chain::{ChainView, HeaderId};
use ferro_wire::Moment;

use super::{Action, Context, Readiness};

/// Builders that lack our tip for less than this are only fetching it.
const PATIENCE: Duration = Duration::from_secs(10);

impl Readiness {
    /// Has those rescues offered once for each such time, and says when to look again. It takes most of the
    /// builders, or one could have every node read its records for nothing.
    pub(super) fn review_lagging_builders(&mut self, cx: &Context<'_>) -> Moment {
        let (tree, tip, now) = (cx.chain.tree(), cx.chain.tip_id(), cx.clock.now);
        let tips = cx.fresh_beats().map(|beat| beat.status.tip);
        let lower: Vec<_> =
            tips.clone().filter(|theirs| theirs.height < cx.chain.tip().height).collect();
        if 2 * lower.len() <= tips.count() {
            self.resend_at = None;
            return Moment::NEVER;
        }
        let resend_at = self.resend_at.get_or_insert(now + PATIENCE);
        if *resend_at <= now {
            *resend_at = Moment::NEVER;
            let forks = lower
                .iter()
                .map(|theirs| tree.fork(tip, tree.find(&theirs.hash).unwrap_or(HeaderId::GENESIS)));
            let fork = forks.map(|fork| tree[fork].height()).min().unwrap_or(0);
            self.actions.push_back(Action::ResendAbove(fork));
        }
        *resend_at
    }

    /// The courier keeps what has confirmed for the builders that it could not reach, but a restart loses that. So
    /// it is offered once more if a builder turns out to be on a branch from before the start.
    pub(super) fn review_rival_builders(&mut self, cx: &Context<'_>) {
        let (tree, tip) = (cx.chain.tree(), cx.chain.tip_id());
        let tips = cx.fresh_beats().map(|beat| beat.status.tip);
        let others = tips.filter(|theirs| {
            cx.chain.hash_at(theirs.height).is_some_and(|ours| ours != theirs.hash)
        });
        let forks = others
            .filter_map(|theirs| Some(tree[tree.fork(tip, tree.find(&theirs.hash)?)].height()));
        if let Some(fork) = forks.min().filter(|fork| *fork < self.unoffered_height) {
            self.unoffered_height = 0;
            self.actions.push_back(Action::ResendAbove(fork));
        }
    }
}
