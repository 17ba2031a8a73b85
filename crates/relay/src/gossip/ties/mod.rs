//! Carrying payments across a tie between branches.
//!
//! What has confirmed on one branch is in no pool there, so nobody would offer it to the builders
//! of the other. Instead each node takes it from the rival's blocks, which `blocks` fetches, and
//! submits it to its own pool by the ordinary rules. From there it spreads like anything else.
//!
//! The other side does the same with our blocks, and then offers us what we have confirmed. A
//! [`Roster`] of our own side of the fork lets us ignore that.

mod reading;
mod strays;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use ferro_chain::{BlockReader, Chain, HeaderId};

pub(super) use self::reading::Roster;
use self::reading::{Found, Work};
pub use self::reading::{TieJob, TieOutcome};
use self::strays::Strays;
use super::{Context, Gossip};
use crate::LinkId;

/// One job reads this much of a rival block, and none starts while as much is waiting. So a deep
/// tie between full blocks takes no more memory than a shallow one.
const TXS_PER_JOB: u32 = 8_192;

/// The work that the present tip's rivals call for.
#[derive(Default)]
pub(super) struct Ties {
    /// Counts our tips, so that what was read for an earlier one is dropped.
    round: u64,
    /// The neighbours that are on a rival branch.
    links: Vec<LinkId>,
    /// The lowest of our blocks that the roster has or is about to have.
    lowest_listed: Option<HeaderId>,
    unlisted: Vec<BlockReader>,
    seen: BTreeSet<HeaderId>,
    /// Rival blocks, parents first, and how far each has been read.
    unread: VecDeque<(BlockReader, u32)>,
    is_reading: bool,
    pub(super) strays: Strays,
    wants_sweep: bool,
}

impl Gossip {
    /// Notes which neighbours are on which tips of the same work as ours, and what has arrived of
    /// their branches.
    pub fn follow_ties(&mut self, tied: &[(LinkId, HeaderId)], chain: &Chain) {
        let (ties, tree, tip) = (&mut self.ties, chain.tree(), chain.tip_id());
        ties.links = tied.iter().map(|(link, _)| *link).collect();
        for rival in tied.iter().map(|(_, rival)| *rival).collect::<BTreeSet<_>>() {
            let fork = tree.fork(tip, rival);
            let ours = tree.path(fork, tip);
            if ties.lowest_listed.is_none_or(|lowest| ours.first().is_some_and(|id| *id < lowest)) {
                ties.lowest_listed = ours.first().copied();
                ties.unlisted = ours.iter().rev().filter_map(|id| chain.reader(*id)).collect();
            }
            let arrived = tree.path(fork, rival).into_iter().filter(|id| tree[*id].is_complete());
            let new = arrived.filter(|id| ties.seen.insert(*id));
            // The coinbase is of no use to a pool.
            ties.unread.extend(new.filter_map(|id| Some((chain.reader(id)?, 1))));
        }
    }

    /// Takes the next job. Its outcome must come back to [`handle_read`](Self::handle_read).
    pub fn poll_tie_job(&mut self) -> Option<TieJob> {
        let ties = &mut self.ties;
        if ties.is_reading || ties.strays.len() >= TXS_PER_JOB as usize {
            return None;
        }
        let work = if ties.unlisted.is_empty() {
            let (block, start) = ties.unread.pop_front()?;
            let end = block.tx_count().min(start + TXS_PER_JOB);
            if end < block.tx_count() {
                ties.unread.push_front((block.clone(), end));
            }
            Work::Sift(block, start..end, self.inventory.contested.clone())
        } else {
            Work::List(std::mem::take(&mut ties.unlisted))
        };
        ties.is_reading = true;
        Some(TieJob { round: ties.round, work })
    }

    /// Takes what a job has read.
    pub fn handle_read(&mut self, outcome: TieOutcome, cx: &mut Context<'_>) {
        if outcome.round != self.ties.round {
            return;
        }
        self.ties.is_reading = false;
        match outcome.found {
            Found::Roster(roster) => self.inventory.contested = Some(Arc::new(roster)),
            Found::Strays(txs) => {
                self.ties.wants_sweep |= !txs.is_empty();
                self.ties.strays.extend(txs);
            }
        }
        self.adopt_strays(cx);
    }

    /// Submits a slice of what the rival blocks hold. What the rivals built on those transactions
    /// may have reached us too early, as orphans, so after the last slice their pools are swept.
    pub(super) fn adopt_strays(&mut self, cx: &mut Context<'_>) {
        let ties = &mut self.ties;
        self.stats.adopted += ties.strays.submit_some(cx);
        let is_done = ties.strays.is_empty() && ties.unread.is_empty() && !ties.is_reading;
        if is_done && std::mem::take(&mut ties.wants_sweep) {
            self.parking.wake_all();
            for link in &ties.links {
                if let Some(slot) = self.neighbours.slot_of(*link) {
                    self.neighbours[slot].sweeps.note_missed(cx.clock.now);
                }
            }
        }
    }

    /// A new tip ends every tie. If our branch won, the losers go on offering what it holds until
    /// they hear of that, so the roster stays for one block more.
    pub(super) fn end_ties(&mut self, is_reorganization: bool) {
        if is_reorganization || self.ties.lowest_listed.is_none() {
            self.inventory.contested = None;
        }
        self.ties = Ties { round: self.ties.round + 1, ..Ties::default() };
    }
}
