//! How far a builder has come with reading its neighbours' pools, before it makes a block from its own.

use ferro_pool::Pool;
use ferro_wire::gossip::Magnitude;
use ferro_wire::{LinkId, Moment};

use super::Gossip;

/// Of how many neighbours' pools all has arrived that could be in the next block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heard {
    /// Those of every neighbour, if there is any.
    All,
    /// Those of at least half. Strangers count only at a node that has no other neighbours.
    Half,
    /// Fewer.
    Few,
}

impl Gossip {
    /// How many neighbours' pools have been read down to what the next block holds, and when the reading of
    /// another last made progress. Strangers make none at a node that has other neighbours.
    pub fn best_of_pools(&self, pool: &Pool, now: Moment) -> (Heard, Moment) {
        let (neighbours, least) = (&self.common.neighbours, least_in_next_block(pool));
        let has_chosen = neighbours.values().any(|neighbour| !neighbour.is_stranger());
        let (mut is_all, mut heard, mut counted, mut progress_at) = (true, 0, 0, Moment::START);
        for (&link, neighbour) in neighbours {
            let (is_listed, listed_at) = self.sync.best_listed(link, now);
            let is_fetching = self.downloads.awaits_listed(link, least);
            is_all &= is_listed && !is_fetching;
            if !has_chosen || !neighbour.is_stranger() {
                (heard, counted) = (heard + usize::from(is_listed && !is_fetching), counted + 1);
                progress_at = progress_at.max(if is_fetching { now } else { listed_at });
            }
        }
        let most = if 2 * heard >= counted { Heard::Half } else { Heard::Few };
        (if is_all { Heard::All } else { most }, progress_at)
    }

    /// Whether at least half of the neighbours' pools have been read to their ends. Strangers count as above.
    pub fn has_read_pools(&self) -> bool {
        let neighbours = &self.common.neighbours;
        let has_chosen = neighbours.values().any(|neighbour| !neighbour.is_stranger());
        let counted = neighbours.iter().filter(|(_, it)| !has_chosen || !it.is_stranger());
        let is_read = |link: LinkId| {
            !self.sync.is_passing(link) && !self.downloads.awaits_listed(link, Magnitude::default())
        };
        counted.map(|(&link, _)| if is_read(link) { 1 } else { -1 }).sum::<i32>() >= 0
    }

    /// Whether this is a builder that is finding much in its neighbours' pools.
    pub fn is_refilling(&self, now: Moment) -> bool {
        self.sync.is_refilling(now)
    }

    /// Forgets that any have been, and reads them all again.
    pub fn ask_for_best_of_pools(&mut self, now: Moment) {
        self.sync.ask_for_best(now);
        self.ticker.wake(now);
    }
}

/// No offer below this can be in the next block.
pub(super) fn least_in_next_block(pool: &Pool) -> Magnitude {
    Magnitude::of_feerate(pool.next_block_price())
}
