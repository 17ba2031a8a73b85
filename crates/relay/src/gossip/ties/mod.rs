//! Carrying payments across a tie between branches.
//!
//! What has confirmed on one branch is in no pool there, so nobody would offer it to the builders
//! of the other. Instead each node takes it from the rival's blocks, which `blocks` fetches, and
//! submits it to its own pool by the ordinary rules. From there it spreads like anything else.
//!
//! The other side does the same with our blocks, and then offers us what we have confirmed. A
//! [`Roster`] of our own side of the fork lets us ignore that.

mod orphans;
mod reading;
mod strays;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use ferro_chain::{BlockReader, Chain, HeaderId, Tx};

pub(super) use self::orphans::EarlyOrphans;
pub(super) use self::reading::Roster;
use self::reading::{Found, Piece, Work};
pub use self::reading::{TieJob, TieOutcome};
use self::strays::Strays;
use super::neighbour::SlotSet;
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
    /// Those of them whose branch has not all come.
    awaited: SlotSet,
    /// The lowest of our blocks that the roster has or is about to have.
    lowest_listed: Option<HeaderId>,
    unlisted: Vec<BlockReader>,
    /// How much of each rival block has been queued. The coinbase is of no use to a pool, and
    /// counts from the start.
    queued: BTreeMap<HeaderId, u32>,
    unread: VecDeque<Piece>,
    is_reading: bool,
    pub(super) strays: Strays,
    /// Since the last sweep: whether any stray was found, and whether a block has become whole.
    has_found: bool,
    has_whole_block: bool,
}

impl Ties {
    /// Makes sure that the roster reaches down to `fork`.
    fn list_ours(&mut self, fork: HeaderId, chain: &Chain) {
        let ours = chain.tree().path(fork, chain.tip_id());
        if self.lowest_listed.is_none_or(|lowest| ours.first().is_some_and(|id| *id < lowest)) {
            self.lowest_listed = ours.first().copied();
            self.unlisted = ours.iter().rev().filter_map(|id| chain.reader(*id)).collect();
        }
    }

    fn queue_whole(&mut self, id: HeaderId, chain: &Chain) {
        let start = self.queued.insert(id, u32::MAX).unwrap_or(1);
        let Some(block) = chain.reader(id).filter(|_| start != u32::MAX) else { return };
        self.has_whole_block = true;
        for start in (start..block.tx_count()).step_by(TXS_PER_JOB as usize) {
            let end = block.tx_count().min(start + TXS_PER_JOB);
            self.unread.push_back(Piece::Stored(block.clone(), start..end));
        }
    }

    /// A block starts with its best, which need not wait for the rest.
    fn queue_start(&mut self, id: HeaderId, arrived: &[Option<Tx>]) {
        let queued = self.queued.entry(id).or_insert(1);
        let new = arrived.get(*queued as usize..).unwrap_or_default();
        if self.unread.is_empty() && !new.is_empty() {
            let txs: Vec<Tx> = new.iter().take(TXS_PER_JOB as usize).flatten().cloned().collect();
            *queued += txs.len() as u32;
            self.unread.push_back(Piece::Arrived(txs));
        }
    }
}

impl Gossip {
    /// Notes which neighbours are on which tips of the same work as ours, and what has come of
    /// their branches. `arrived` gives the start of a block that is still on its way.
    pub fn follow_ties<'a>(
        &mut self,
        tied: &[(LinkId, HeaderId)],
        chain: &Chain,
        arrived: impl Fn(HeaderId) -> &'a [Option<Tx>],
    ) {
        let (ties, tree) = (&mut self.ties, chain.tree());
        ties.awaited = SlotSet::default();
        let awaited = tied.iter().filter(|(_, rival)| !tree[*rival].is_complete());
        for (link, _) in awaited {
            let Some(slot) = self.neighbours.slot_of(*link) else { continue };
            ties.awaited.insert(slot);
            self.neighbours[slot].early_orphans.get_or_insert_with(EarlyOrphans::new);
        }
        ties.links = tied.iter().map(|(link, _)| *link).collect();
        for rival in tied.iter().map(|(_, rival)| *rival).collect::<BTreeSet<_>>() {
            let fork = tree.fork(chain.tip_id(), rival);
            ties.list_ours(fork, chain);
            for id in tree.path(fork, rival) {
                if !tree[id].is_complete() {
                    ties.queue_start(id, arrived(id));
                    break;
                }
                ties.queue_whole(id, chain);
            }
        }
    }

    /// Takes the next job. Its outcome must come back to [`handle_read`](Self::handle_read).
    pub fn poll_tie_job(&mut self) -> Option<TieJob> {
        let ties = &mut self.ties;
        if ties.is_reading || ties.strays.len() >= TXS_PER_JOB as usize {
            return None;
        }
        let work = if ties.unlisted.is_empty() {
            Work::Sift(ties.unread.pop_front()?, self.inventory.contested.clone())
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
                self.ties.has_found |= !txs.is_empty();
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
        if is_done && ties.has_found && ties.has_whole_block {
            (ties.has_found, ties.has_whole_block) = (false, false);
            self.parking.wake_all();
            for link in &ties.links {
                if let Some(slot) = self.neighbours.slot_of(*link) {
                    self.neighbours[slot].sweeps.note_missed(cx.clock.now);
                }
            }
        }
        if is_done {
            self.recall_early_orphans(cx);
        }
    }

    /// Asks again for the orphans of each neighbour whose branch is no longer on its way.
    fn recall_early_orphans(&mut self, cx: &mut Context<'_>) {
        for slot in self.neighbours.present().without(self.ties.awaited).iter() {
            let Some(orphans) = self.neighbours[slot].early_orphans.take() else { continue };
            orphans.wants.into_iter().for_each(|want| self.enqueue(slot, want, cx.clock.now));
            self.wake_at_next_tick(cx.clock.now);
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
