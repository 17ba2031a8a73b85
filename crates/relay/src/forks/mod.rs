//! Carrying payments across a fork, without waiting for either side to give way.
//!
//! What has confirmed on one side is in no pool there, so nobody would offer it to the builders of
//! the other. Instead each node takes it from the other side's blocks, which `ferro_sync` fetches, and
//! has the pool judge it at once, in slices. What needs a job or its relatives goes to the [`Intake`] like any remote
//! package. The best spread from there as usual.
//!
//! Most of a large branch is not announced, just as after a reorganization. Neighbours that are
//! fetching the same blocks would get it twice, over links that are already full. Afterwards we
//! tell them which branch it was, and any that lacks it syncs with our pool.
//!
//! The other side does the same with our blocks, and then offers us what we have confirmed. A
//! confirmed set of our own side lets gossip ignore that. So pools can be synced across a fork, or with
//! a peer that a partition has left at another height, while the blocks are still on their way.

mod backlog;
mod reading;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::hashes::Hash;
use ferro_chain::{BlockHash, BlockReader, Chain, DiskAllowance, HeaderId, Tx, prefetch};
use ferro_pool::{Accepted, MemberOutcome, Pool};
use ferro_wire::gossip::Package;
use ferro_wire::{LinkId, Moment};

use self::backlog::Backlog;
use self::reading::{ConfirmedSet, Found, Piece, Work};
pub use self::reading::{ForkJob, ForkOutcome};
use crate::intake::{self, Arrival, Intake, Origin, Outcome, SLICE_OPS, Verdict};

/// Longer branches than this are not stored, whether they tie or stay apart.
pub const MAX_FORK_DEPTH: u32 = 24;
/// One job reads this much of a block, and none starts while as much is waiting. So a deep fork of
/// full blocks takes no more memory than a shallow one.
const TXS_PER_JOB: u32 = 8_192;
/// The most that one slice judges.
const TXS_PER_SLICE: usize = 4 * prefetch::BATCH;
/// The pause between slices at a relay that is short of time.
const REST: Duration = Duration::from_millis(100);
/// This many of the transactions that one fork adds to the pool are announced: a second or so of peak
/// traffic, and so all of them when two builders have merely made a block at once.
const ANNOUNCED_TXS: u64 = 4_096;

/// A peer that stays apart on a branch that is too long to be stored.
#[derive(Clone, Copy, Debug)]
pub struct FarPeer {
    /// Its link.
    pub link: LinkId,
    /// Its tip.
    pub tip: HeaderId,
    /// Whether it has blocks that are still to be read.
    pub has_unread: bool,
    /// Whether it is worth listing our own side for, and waiting for. Anyone can show a stale header, so a stranger
    /// is only if we have ruled its branch out, or while we hold a block of it.
    pub is_heeded: bool,
}

/// One node's dealings with the other sides of forks.
#[derive(Default)]
pub struct Forks {
    /// Counts our tips, so that what was sifted or submitted for an earlier one is dropped.
    round: u64,
    progress: Progress,
    /// The round of the last reorganization. What has been listed since then is still confirmed.
    branch_round: u64,
    /// What our side has confirmed, and whether a job is adding to that.
    confirmed_set: Option<Arc<ConfirmedSet>>,
    is_listing: bool,
    adopted: u64,
    /// The tips of branches whose transactions entered the pool unannounced, and of which the
    /// neighbours have not been told yet.
    untold: Vec<BlockHash>,
    /// The peers that get our pool at whatever height they ask for it.
    ruled_out: Vec<LinkId>,
}

/// The work that the present tip's rivals call for.
#[derive(Default)]
struct Progress {
    /// The peers that are on another side, with their heights.
    links: Vec<(LinkId, u32)>,
    /// Those of them whose blocks have not all come.
    awaited: Vec<LinkId>,
    awaited_tips: Vec<BlockHash>,
    /// The lowest of our blocks that the confirmed set has or is about to have.
    lowest_listed: Option<HeaderId>,
    unlisted: Vec<BlockReader>,
    /// Whether the confirmed set is of this tip, so that deeper blocks are added to it.
    has_own_set: bool,
    /// Whether the confirmed set does reach that far.
    is_listed: bool,
    /// How much of each of their blocks has been queued. The coinbase is of no use to a pool, and
    /// counts from the start.
    queued: BTreeMap<HeaderId, u32>,
    unread: VecDeque<Piece>,
    is_reading: bool,
    /// What has been read, in the block's order, and what the pool has not taken at once.
    unjudged: VecDeque<Tx>,
    backlog: Backlog,
    rests_until: Moment,
    /// Since the peers were last synced: whether anything was found, and whether a block became whole.
    has_found: bool,
    has_whole_block: bool,
    /// The tips of the other sides whose blocks have all come, and how many of them have been told of.
    whole_tips: Vec<BlockHash>,
    told_tips: usize,
    /// What this fork has added to the pool, and whether any of that is neither announced nor told of.
    adopted: u64,
    has_untold: bool,
}

impl Forks {
    /// Notes which peers are on which other tips, and what has come of their branches.
    /// `arrived` gives the start of a block that is still on its way.
    pub fn follow<'a>(
        &mut self,
        rivals: &[(LinkId, HeaderId)],
        chain: &Chain,
        arrived: impl Fn(HeaderId) -> &'a [Option<Tx>],
    ) {
        let (progress, tree) = (&mut self.progress, chain.tree());
        let leads = |rival: HeaderId| {
            tree[rival].height() > tree[chain.tip_id()].height() && !tree[rival].is_invalid()
        };
        let awaited = rivals.iter().filter(|(_, tip)| leads(*tip) || !tree[*tip].is_complete());
        (progress.awaited, progress.awaited_tips) =
            awaited.map(|(link, rival)| (*link, tree[*rival].hash())).unzip();
        progress.links =
            rivals.iter().map(|(link, rival)| (*link, tree[*rival].height())).collect();
        for rival in rivals.iter().map(|(_, rival)| *rival).collect::<BTreeSet<_>>() {
            let fork = tree.fork(chain.tip_id(), rival);
            progress.list_ours(fork, chain);
            // Its blocks are about to be ours.
            if leads(rival) {
                continue;
            }
            if tree[rival].is_complete() && !progress.whole_tips.contains(&tree[rival].hash()) {
                progress.whole_tips.push(tree[rival].hash());
            }
            for id in tree.path(fork, rival) {
                if !tree[id].is_complete() {
                    progress.queue_start(id, arrived(id));
                    break;
                }
                progress.queue_whole(id, || chain.reader(id));
            }
        }
    }

    /// Adds the peers whose branches are not stored, after [`follow`](Self::follow). Says whether `body`, the
    /// one block of theirs that is here, has been judged.
    pub fn follow_far(
        &mut self,
        peers: &[FarPeer],
        body: Option<(HeaderId, &BlockReader)>,
        chain: &Chain,
    ) -> bool {
        let (progress, tree, tip) = (&mut self.progress, chain.tree(), chain.tip_id());
        progress.links.extend(peers.iter().map(|peer| (peer.link, tree[peer.tip].height())));
        for peer in peers.iter().filter(|peer| peer.is_heeded) {
            progress.awaited.extend(peer.has_unread.then_some(peer.link));
            // A peer could otherwise have the whole chain listed.
            let newest = tree.ancestor(tip, tree[tip].height().saturating_sub(MAX_FORK_DEPTH));
            progress.list_ours(tree.fork(tip, peer.tip).max(newest), chain);
        }
        let Some((id, block)) = body else { return false };
        progress.queue_whole(id, || Some(block.clone()));
        progress.is_idle()
    }

    /// Notes which peers stay on a branch that we have ruled out.
    pub fn set_ruled_out(&mut self, links: Vec<LinkId>) {
        self.ruled_out = links;
    }

    /// Whether a peer is given our pool although it stands on another height.
    pub fn is_ruled_out(&self, link: LinkId) -> bool {
        self.ruled_out.contains(&link)
    }

    /// Takes the next job. Its outcome must come back to [`handle_read`](Self::handle_read).
    pub fn poll_job(&mut self) -> Option<ForkJob> {
        let progress = &mut self.progress;
        let waiting = progress.unjudged.len() + progress.backlog.len();
        if progress.is_reading || waiting >= TXS_PER_JOB as usize {
            return None;
        }
        let work = if progress.unlisted.is_empty() {
            Work::Sift(progress.unread.pop_front()?, self.confirmed_set.clone())
        } else if std::mem::replace(&mut self.is_listing, true) {
            return None;
        } else {
            // While a peer stays behind, each new block would otherwise have all since the fork read again.
            let mut blocks = std::mem::take(&mut progress.unlisted);
            let is_of_use = |set: &Arc<ConfirmedSet>| progress.has_own_set || set.is_among(&blocks);
            let listed = self.confirmed_set.clone().filter(is_of_use);
            blocks.retain(|block| listed.as_ref().is_none_or(|set| !set.has_block(block)));
            Work::List(blocks, listed)
        };
        progress.is_reading = true;
        Some(ForkJob { round: self.round, work })
    }

    /// Takes what a job has read.
    pub fn handle_read(&mut self, outcome: ForkOutcome) {
        let (is_of_tip, progress) = (outcome.round == self.round, &mut self.progress);
        progress.is_reading &= !is_of_tip;
        match outcome.found {
            Found::ConfirmedSet(confirmed_set) if outcome.round >= self.branch_round => {
                (self.confirmed_set, self.is_listing) = (Some(Arc::new(confirmed_set)), false);
                progress.has_own_set = is_of_tip;
                progress.is_listed |= is_of_tip && progress.unlisted.is_empty();
            }
            Found::Theirs(txs) if is_of_tip => {
                progress.has_found |= !txs.is_empty();
                progress.unjudged.extend(txs);
            }
            Found::ConfirmedSet(_) | Found::Theirs(_) => {}
        }
    }

    /// When [`judge`](Self::judge) is next wanted.
    pub fn poll_judging(&self) -> Moment {
        if self.progress.unjudged.is_empty() { Moment::NEVER } else { self.progress.rests_until }
    }

    /// Judges a slice of what has been read, if one is due. Shows `keep_quiet` what is not to be announced.
    ///
    /// A relay that `is_short_of_time` judges all but the best slowly. Builders have the branch from each other, and the
    /// next block may make it ours anyway.
    pub fn judge(
        &mut self,
        intake: &mut Intake,
        is_short_of_time: bool,
        cx: &mut intake::Context<'_>,
        mut keep_quiet: impl FnMut(&Tx),
    ) {
        if self.poll_judging() > cx.clock.now {
            return;
        } else if is_short_of_time && self.progress.adopted >= ANNOUNCED_TXS {
            self.progress.rests_until = cx.clock.now + REST;
        }
        let (start_ops, disk) = (cx.pool.metered_ops(), DiskAllowance::new(cx.view));
        for taken in 0..TXS_PER_SLICE {
            let unjudged = &mut self.progress.unjudged;
            if taken % prefetch::BATCH == 0 {
                unjudged.iter().take(prefetch::BATCH).for_each(|tx| cx.pool.prefetch_for(tx));
            }
            let Some(tx) = unjudged.pop_front() else { break };
            let mut txs = Package::from_iter([tx]);
            let mut accepted = intake.admit_at_once(Origin::Fork, &txs, cx);
            // A block has the child that pays for a parent right behind it.
            let is_child =
                |next: &mut Tx| next.outpoints().any(|spent| spent.txid == txs[0].txid());
            if accepted.is_none()
                && let Some(child) = unjudged.pop_front_if(is_child)
            {
                txs.push(child);
                accepted = intake.admit_at_once(Origin::Fork, &txs, cx);
            }
            match accepted {
                Some(accepted) => self.note_accepted(&txs, &accepted, &mut keep_quiet),
                None => self.progress.backlog.extend(txs),
            }
            if cx.pool.metered_ops() - start_ops >= SLICE_OPS || !disk.is_left(cx.view) {
                break;
            }
        }
        self.submit_more(intake, cx.pool);
    }

    /// Takes a verdict whose origin is [`Origin::Fork`]. Shows `keep_quiet` what is not to be announced.
    pub fn handle_verdict(
        &mut self,
        verdict: &Verdict,
        intake: &mut Intake,
        pool: &Pool,
        keep_quiet: impl FnMut(&Tx),
    ) {
        if let Outcome::Accepted(accepted) = &verdict.outcome {
            self.note_accepted(&verdict.txs, accepted, keep_quiet);
        }
        if verdict.token == Some(self.round) {
            self.progress.backlog.finish(&verdict.target.txid());
            self.submit_more(intake, pool);
        }
    }

    /// A new tip ends every fork. If our side won, nodes on the other side keep offering its
    /// transactions until they hear of that. So the confirmed set is kept for one more block.
    pub fn handle_tip_change(&mut self, is_reorganization: bool) {
        if is_reorganization || self.progress.lowest_listed.is_none() {
            self.confirmed_set = None;
        }
        self.untold.extend(self.progress.has_untold.then(BlockHash::all_zeros));
        self.round += 1;
        if is_reorganization {
            (self.branch_round, self.is_listing) = (self.round, false);
        }
        self.progress = Progress::default();
    }

    /// The tip of a branch whose transactions have entered the pool unannounced. It is all zeros if the
    /// fork ended halfway, so that no neighbour can think that it has them.
    pub fn poll_untold(&mut self) -> Option<BlockHash> {
        let progress = &mut self.progress;
        if progress.has_untold && progress.is_idle() {
            let tips = &progress.whole_tips[progress.told_tips..];
            if !tips.is_empty() || progress.awaited.is_empty() {
                self.untold
                    .extend(tips.iter().copied().chain(tips.is_empty().then(BlockHash::all_zeros)));
                (progress.told_tips, progress.has_untold) = (progress.whole_tips.len(), false);
            }
        }
        self.untold.pop()
    }

    /// The tips of the other sides whose blocks are on their way.
    pub fn awaited_tips(&self) -> &[BlockHash] {
        &self.progress.awaited_tips
    }

    /// The tips of the other sides whose blocks are all here.
    pub fn whole_tips(&self) -> &[BlockHash] {
        &self.progress.whole_tips
    }

    /// The peers whose pools should be synced, once their blocks have been judged. What they built on
    /// those blocks may have reached us too early.
    pub fn poll_adopted(&mut self) -> Option<Vec<LinkId>> {
        let progress = &mut self.progress;
        // One whole branch is enough, or a stranger could put this off with a tip that it never serves.
        let has_whole_branch = progress.awaited.len() < progress.links.len().max(1);
        let is_done = progress.has_whole_block && has_whole_branch && progress.is_idle();
        (progress.has_found && is_done).then(|| {
            (progress.has_found, progress.has_whole_block) = (false, false);
            progress.links.iter().map(|(link, _)| *link).collect()
        })
    }

    /// Whether our side has confirmed a transaction with this txid prefix and such a wtxid digest.
    pub fn has_confirmed(&self, prefix: u32, is_digest: impl Fn(u64) -> bool) -> bool {
        self.confirmed_set
            .as_ref()
            .is_some_and(|confirmed_set| confirmed_set.contains(prefix, is_digest))
    }

    /// Whether a peer is on another side whose blocks have not all come and been judged. What its pool
    /// spends from them is an orphan here until then.
    pub fn awaits_branch_of(&self, link: LinkId) -> bool {
        let progress = &self.progress;
        progress.awaited.contains(&link)
            || !progress.is_idle() && progress.links.iter().any(|source| source.0 == link)
    }

    /// The height of a peer on another side, once we can tell which of its offers our side has confirmed.
    pub fn height_of(&self, link: LinkId) -> Option<u32> {
        let mut links = self.progress.links.iter().filter(|_| self.progress.is_listed);
        links.find(|source| source.0 == link).map(|source| source.1)
    }

    /// The transactions that the pool has taken from other sides since the start.
    pub fn adopted(&self) -> u64 {
        self.adopted
    }

    fn note_accepted(&mut self, txs: &[Tx], accepted: &Accepted, mut keep_quiet: impl FnMut(&Tx)) {
        let is_bulk = self.progress.adopted >= ANNOUNCED_TXS;
        let members = txs.iter().zip(&accepted.members);
        for (tx, _) in members.filter(|(_, member)| member.standing == MemberOutcome::Added) {
            self.adopted += 1;
            self.progress.adopted += 1;
            if is_bulk {
                self.progress.has_untold = true;
                keep_quiet(tx);
            }
        }
    }

    fn submit_more(&mut self, intake: &mut Intake, pool: &Pool) {
        while let Some(tx) = self.progress.backlog.next() {
            let (target, txs) = (tx.txid(), [tx].into_iter().collect());
            let arrival =
                Arrival { origin: Origin::Fork, token: self.round, txs, target, priority: 0 };
            intake.submit(arrival, pool);
        }
    }
}

impl Progress {
    fn is_idle(&self) -> bool {
        self.unjudged.len() + self.backlog.len() == 0 && self.unread.is_empty() && !self.is_reading
    }

    /// Makes sure that the confirmed set reaches down to `fork`. No block is read twice for one tip, however
    /// a peer goes from one old tip to an older.
    fn list_ours(&mut self, fork: HeaderId, chain: &Chain) {
        let ours = chain.tree().path(fork, chain.tip_id());
        if self.lowest_listed.is_none_or(|lowest| ours.first().is_some_and(|id| *id < lowest)) {
            let new = ours
                .iter()
                .rev()
                .filter(|id| self.lowest_listed.is_none_or(|lowest| **id < lowest));
            self.unlisted.extend(new.filter_map(|id| chain.reader(*id)));
            (self.lowest_listed, self.is_listed) = (ours.first().copied(), ours.is_empty());
        }
    }

    fn queue_whole(&mut self, id: HeaderId, reader: impl FnOnce() -> Option<BlockReader>) {
        let start = self.queued.insert(id, u32::MAX).unwrap_or(1);
        let Some(block) = reader().filter(|_| start != u32::MAX) else { return };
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
