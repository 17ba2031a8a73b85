//! Whether a pruning relay fetches a better branch that forks below its blocks. It cannot validate that branch
//! without giving up its chain, so it goes by the word of those who can.

use super::Context;
use super::words::Word;

impl Context<'_> {
    /// Whether such a branch may be valid. One builder cannot speak for it against several, nor a stranger
    /// against the peers that count. Other relays cannot speak against it, since they may have pruned too.
    pub fn may_start_over(&self) -> bool {
        let tree = self.chain.tree();
        let follows = |it: &&Word| {
            it.tip.is_some_and(|id| !self.chain.can_reach(id) && !tree[id].is_invalid())
        };
        // A ready builder's heartbeat names only a tip that it has validated.
        let builders: Vec<_> = self.builders_words().collect();
        let words = match builders.is_empty() {
            true => self.peers_words().filter(Word::counts).collect(),
            false => builders,
        };
        let against = words.iter().filter(|it| it.is_builder && !follows(it)).count();
        words.is_empty() || words.iter().filter(follows).count() >= against.clamp(1, 2)
    }
}
