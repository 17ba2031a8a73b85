//! Whether the node has the blocks that its peers have shown.

use std::time::Duration;

use ferro_chain::Chain;

use super::Blocks;
use super::neighbour::{Neighbour, PATIENCE};
use crate::{Direction, Moment};

/// How long a starting node waits for the first word from a link that is up.
const GREETING_WAIT: Duration = Duration::from_secs(1);
/// A peer that leaves a request unanswered for this long has not shown what it announced.
const SILENCE: Duration = Duration::from_secs(6);
/// How long inbound peers' claims count while nothing at all arrives. Anyone can open link after
/// link to repeat a header whose body is withheld.
const INBOUND_WAIT: Duration = Duration::from_secs(10);
/// The same for outbound peers. It is the time for finding an unpruned peer, if they are pruned.
const OUTBOUND_WAIT: Duration = Duration::from_secs(60);
/// How long a starting node waits to meet a peer that has caught up. If all nodes are starting at
/// once, none has, and the wait must end.
const CAUGHT_UP_PEER_WAIT: Duration = Duration::from_secs(3);
const HEARTBEAT: Duration = Duration::from_secs(1);

impl Blocks {
    /// Whether any peer has told us its tip.
    pub fn has_heard(&self) -> bool {
        self.has_heard
    }

    /// Whether a peer that is linked now has shown its tip. If not, any number of blocks may have been made.
    pub fn knows_a_peers_tip(&self) -> bool {
        self.neighbours.values().any(|neighbour| neighbour.claim.is_some())
    }

    /// Until when a node that has just started should wait, beyond
    /// [`awaits_blocks_until`](Self::awaits_blocks_until), before it first answers clients.
    pub fn awaits_start_until(&self, chain: &Chain, now: Moment) -> Option<Moment> {
        let mute = self.neighbours.values().filter(|n| n.claim.is_none() && n.search.is_none());
        let greeting = mute.map(|n| n.awaited_since.min(self.progress_at) + GREETING_WAIT).max();

        // If the peers that were sending us blocks are gone or silent, we are known to be behind,
        // and keep waiting. But if a peer that has caught up has our tip, the headers beyond it are
        // more likely to be a bluff. One that has not may have lost the same source.
        let (tree, best, goal) = (chain.tree(), chain.best_block(), chain.best_header());
        let has_fetched = self.stats.blocks_fetched + self.stats.transactions_fetched > 0;
        let is_half_way = (has_fetched || tree[best].height() == 0)
            && tree[goal].height() > tree[best].height()
            && !self.neighbours.values().any(|n| n.is_caught_up && n.claim == Some(best));
        // A peer that left before we had reached its tip is no evidence that we have caught up.
        let is_deserted = self.has_heard
            && self.neighbours.values().all(|n| n.claim.is_none() && n.search.is_none());
        let rest = (is_half_way || is_deserted).then(|| self.progress_at + OUTBOUND_WAIT);
        greeting.max(rest).filter(|until| *until > now)
    }

    /// Until when to doubt the peers' tips because all of those peers are still catching up.
    pub fn awaits_caught_up_peer_until(&self, now: Moment) -> Option<Moment> {
        let is_in_doubt = self.has_heard && !self.has_caught_up_peer;
        Some(self.progress_at + CAUGHT_UP_PEER_WAIT).filter(|until| is_in_doubt && *until > now)
    }

    /// Until when a better chain is worth waiting for if no more of it arrives, or `None` if the
    /// node has all that its peers have shown. Only a builder's signature can start such a wait.
    pub fn awaits_blocks_until(&self, chain: &Chain, now: Moment) -> Option<Moment> {
        let ahead = self.neighbours.values().filter(|neighbour| {
            neighbour.search.is_some() || neighbour.better_block(chain).is_some()
        });
        let until = ahead.map(|neighbour| self.credit_ends_at(neighbour)).max()?;
        // If it is our own disk or job that holds things up, the peers are not to be doubted.
        let is_our_delay = self.is_matching_first_try() || !chain.has_room();
        Some(if is_our_delay { Moment::NEVER } else { until }).filter(|until| *until > now)
    }

    /// Whether the next block that we need is one that every peer who knows it has pruned.
    pub fn needs_unpruned_peer(&self, chain: &Chain, now: Moment) -> bool {
        // The first to announce a block may only be pretending, so the others get a moment.
        let first = self.fetches.keys().next().filter(|_| now >= self.progress_at + PATIENCE);
        first.is_some_and(|id| !self.neighbours.values().any(|peer| peer.has(*id, chain)))
    }

    /// Starts every wait over if this node has been paused or starved. The answers may be lying
    /// unread, and to take that for silence would be to answer clients from an old tip.
    pub(super) fn excuse_own_stall(&mut self, now: Moment) {
        if now - self.wake_at > HEARTBEAT {
            self.progress_at = now;
            for neighbour in self.neighbours.values_mut() {
                neighbour.awaited_since = now;
                neighbour.asked.iter_mut().for_each(|ask| ask.at = now);
            }
        }
    }

    /// While blocks are awaited, a timer runs whose lateness shows such a stall.
    pub(super) fn heartbeat_at(&self, now: Moment) -> Moment {
        let is_waiting =
            !self.fetches.is_empty() || self.neighbours.values().any(|n| n.search.is_some());
        if is_waiting { now + HEARTBEAT } else { Moment::NEVER }
    }

    fn credit_ends_at(&self, neighbour: &Neighbour) -> Moment {
        let is_inbound = neighbour.direction == Direction::Inbound;
        let stalled_at = self.progress_at + if is_inbound { INBOUND_WAIT } else { OUTBOUND_WAIT };
        if neighbour.failed_to_serve {
            stalled_at.min(self.progress_at + SILENCE)
        } else if neighbour.asked.is_empty() {
            stalled_at
        } else {
            stalled_at.min(neighbour.awaited_since + SILENCE)
        }
    }
}
