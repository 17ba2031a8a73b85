//! What local wallets ask the node to watch.

use crate::saved::Sight;
use crate::{Node, Output, SpendCursor, SpendPage};

impl Node {
    /// How many outpoints are watched.
    pub fn watched_count(&self) -> usize {
        self.saved.watched_count()
    }

    /// At most `limit` of the spends that `cursor` does not cover. `None` while the node has yet to look.
    pub fn spends(&self, cursor: Option<SpendCursor>, limit: usize) -> Option<SpendPage> {
        let is_in_step = !self.chain.is_between_tips();
        is_in_step.then(|| self.saved.spends((cursor, limit), &self.chain, &self.pool))?
    }

    pub(crate) fn advance_watching(&mut self) {
        let (is_ready, now) = (self.tends_records(), self.clock.now);
        let sight = Sight { chain: &self.chain, pool: &self.pool, is_ready, now };
        self.outputs.extend(self.saved.advance_scan(&sight).map(Output::Job));
    }
}
