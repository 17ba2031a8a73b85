//! What peers have shown of the chain, and whether the rest of it is coming.

use std::time::Duration;

use ferro_chain::{Chain, HeaderId};
use ferro_wire::{LinkId, Moment};

use super::Blocks;
use super::neighbour::PATIENCE;
use super::wait::SILENCE;

/// A node that lacks this many blocks is behind. Fewer are ordinary news.
pub const FAR_BEHIND: u32 = 3;
const PULSE: Duration = Duration::from_secs(1);

/// What one peer has shown.
#[derive(Clone, Copy, Debug)]
pub struct Shown {
    /// Its link.
    pub link: LinkId,
    /// Its tip, once that has been placed in the tree.
    pub tip: Option<HeaderId>,
    /// How its tip compares with our best block.
    pub relation: TipRelation,
    /// Whether it says that it is ready, and so vouches for that tip.
    pub is_ready: bool,
    /// It says that it has the blocks above this height.
    pub pruned_height: u32,
}

/// How another node's tip compares with our best block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TipRelation {
    /// It has shown none, or one that has not been placed in the tree.
    Unknown,
    /// It is higher, and not known to be invalid.
    Ahead,
    /// We have as much.
    Had,
}

impl Blocks {
    /// What each peer has shown.
    pub fn shown<'a>(&'a self, chain: &'a Chain) -> impl Iterator<Item = Shown> + 'a {
        self.neighbours.iter().map(|(link, peer)| {
            let relation = match peer.better_block(chain) {
                Some(_) => TipRelation::Ahead,
                None if peer.claim.is_none() || peer.search.is_some() => TipRelation::Unknown,
                None => TipRelation::Had,
            };
            let tip = peer.claim.filter(|_| peer.search.is_none());
            let (is_ready, pruned_height) = (peer.is_caught_up, peer.pruned_height);
            Shown { link: *link, tip, relation, is_ready, pruned_height }
        })
    }

    /// Whether a peer that is linked now has shown its tip. If not, any number of blocks may have been made.
    pub fn knows_a_peers_tip(&self) -> bool {
        self.neighbours.values().any(|neighbour| neighbour.claim.is_some())
    }

    /// Until when a better chain is worth waiting for if no more of it arrives, or `None` if the
    /// node has all that its peers have shown. Only a builder's signature can start such a wait.
    pub fn awaits_blocks_until(&self, chain: &Chain, now: Moment) -> Option<Moment> {
        let mut neighbours = self.neighbours.values();
        let is_shown = neighbours.any(|neighbour| {
            neighbour.better_block(chain).is_some()
                || neighbour.search.is_some() && !neighbour.is_stranger()
        }) || self.previews.coming(chain).next().is_some();
        // If it is our own disk or job that holds things up, the peers are not to be doubted.
        let is_our_delay = self.is_matching_first_try() || !chain.has_room();
        let until = if is_our_delay { Moment::NEVER } else { self.wait.progress_at() + SILENCE };
        Some(until).filter(|until| is_shown && *until > now)
    }

    /// When the blocks that are lacking should be sought elsewhere, if no more of them arrives.
    pub fn needs_another_source_at(&self) -> Moment {
        self.wait.progress_at() + PATIENCE
    }

    /// Whether whole blocks of a chain that is far ahead have been arriving for `least`, and still are.
    /// Bare headers do not count, or one builder could stop all the others with them.
    pub fn is_fetching_far_chain(&self, least: Duration, now: Moment) -> bool {
        self.far_run(now).is_some_and(|(first, last)| last >= first + least)
    }

    /// When the first and the last of those came. The pieces of a slow block keep the run going.
    fn far_run(&self, now: Moment) -> Option<(Moment, Moment)> {
        self.far_blocks.filter(|(_, last)| now < self.wait.pieces_since(*last) + SILENCE)
    }

    /// Whether a peer that is no stranger has gone beyond our tip, on a link too old to have ended a partition.
    pub fn is_led_on_old_link(&self, chain: &Chain, now: Moment) -> bool {
        let next = chain.tree()[chain.tip_id()].height() + 1;
        let mut old = self
            .neighbours
            .values()
            .filter(|neighbour| !neighbour.is_stranger() && !neighbour.is_new(now));
        old.any(|neighbour| !neighbour.is_below(next, chain))
    }

    pub(super) fn note_whole_block(&mut self, id: HeaderId, chain: &Chain, now: Moment) {
        let run = self.far_run(now);
        self.wait.start_over(now);
        let (tree, best) = (chain.tree(), chain.tree()[chain.best_block()].height());
        let mut tips =
            self.neighbours.values().filter_map(|neighbour| neighbour.better_block(chain));
        if tips.any(|tip| tree[tip].height() >= best + FAR_BEHIND && tree.leads_to(id, tip)) {
            self.far_blocks = Some((run.map_or(now, |(first, _)| first), now));
        }
    }

    /// Ends such a run once nothing is lacking, so that two rushes of blocks do not count as one.
    pub(super) fn end_far_blocks(&mut self, chain: &Chain) {
        let mut neighbours = self.neighbours.values();
        self.far_blocks
            .take_if(|_| neighbours.all(|neighbour| neighbour.better_block(chain).is_none()));
    }

    /// Holds no peer to the time for which this node has been paused or starved. The answers may be lying
    /// unread, and to take that for silence would be to answer clients from an old tip. The rest of the time
    /// still counts, or a node whose every timer is late would wait for a silent peer for ever.
    pub(super) fn excuse_own_stall(&mut self, now: Moment) {
        let stall = now - self.wake_at;
        if stall > PULSE {
            self.wait.start_over(now);
            for neighbour in self.neighbours.values_mut() {
                neighbour.awaited_since = now;
                neighbour.asked.iter_mut().for_each(|ask| ask.at = now.min(ask.at + stall));
            }
        }
    }

    /// While blocks are awaited, a timer runs whose lateness shows such a stall.
    pub(super) fn pulse_at(&self, now: Moment) -> Moment {
        let is_waiting =
            !self.fetches.is_empty() || self.neighbours.values().any(|n| n.search.is_some());
        if is_waiting { now + PULSE } else { Moment::NEVER }
    }
}
