//! Deleting old bodies.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use super::{Chain, HeaderId, HeaderTree};
use crate::store::Lease;
use crate::{BlockReader, ChainStore, Commit, StoreError};

/// The least that [`Retention::blocks`] counts as.
pub const MIN_KEEP_BLOCKS: u32 = 24;
/// These stay whatever their size. Peers are still fetching them, and a late rival may undo them.
const ALWAYS_KEPT_BLOCKS: u32 = 2;

/// Blocks are fetched this far ahead of the tip, however few bytes are to be kept.
const MIN_AHEAD_BYTES: u64 = 4 << 20;
/// What may outlast the [`Retention`] because no snapshot or scan covers it. Stops builders that sign none from filling the disk.
const MAX_UNCOVERED_BYTES: u64 = 256 << 20;

/// Which bodies a chain keeps. By default, all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retention {
    /// Older ones are deleted, unless they are [wanted](Chain::want_bodies_from).
    pub blocks: Option<u32>,
    /// While all of them are longer than this, the oldest is deleted, even if it is wanted.
    pub bytes: Option<u64>,
}

pub(super) struct Pruning {
    retention: Retention,
    /// The bodies at this height and above outlast [`Retention::blocks`].
    wanted_height: u32,
    /// The stale ones among those outlast everything.
    needed_height: u32,
    /// See [`Chain::set_covered_height`].
    covered_height: u32,
    /// See [`Chain::set_scanned_height`].
    scanned_height: u32,
    /// Whether those kept any body at the last commit, and whether either has risen since.
    is_waiting: bool,
    pub(super) is_due: bool,
    /// Readers on other threads look at it too.
    pruned_height: Arc<AtomicU32>,
    is_starting: bool,
    /// Stale bodies that the tip can no longer reach, until they are not needed.
    doomed: Vec<HeaderId>,
}

impl Pruning {
    pub(super) fn new(retention: Retention, tree: &HeaderTree, active: &[HeaderId]) -> Self {
        let last_pruned = last_pruned(tree, active);
        let is_doomed = |id: &HeaderId| {
            tree[*id].has_body() && !tree.leads_to(last_pruned, *id) && *id != HeaderId::GENESIS
        };
        let (pruned_height, doomed) =
            (tree[last_pruned].height(), tree.newest_first().filter(is_doomed).collect());
        Self {
            retention,
            wanted_height: u32::MAX,
            needed_height: u32::MAX,
            covered_height: u32::MAX,
            scanned_height: u32::MAX,
            is_waiting: false,
            is_due: false,
            is_starting: false,
            pruned_height: Arc::new(pruned_height.into()),
            doomed,
        }
    }

    pub(super) fn find_pruned_height(&self, tree: &HeaderTree, active: &[HeaderId]) {
        self.pruned_height.store(tree[last_pruned(tree, active)].height(), Ordering::Release);
    }
}

fn last_pruned(tree: &HeaderTree, active: &[HeaderId]) -> HeaderId {
    let is_pruned = |id: &HeaderId| !tree[*id].has_body() || tree[*id].record().is_skipped;
    active.iter().copied().rfind(is_pruned).unwrap_or(HeaderId::GENESIS)
}

impl Chain {
    /// Whether old bodies are deleted.
    pub fn is_pruning(&self) -> bool {
        self.pruning.retention != Retention::default()
    }

    /// How much the bodies will still grow with blocks of this length, unless they grow for good.
    pub fn body_bytes_to_come(&self, block_bytes: u64) -> Option<u64> {
        let Retention { blocks, bytes } = self.pruning.retention;
        let length_of = |count: u32| u64::from(count) * block_bytes;
        let by_count = blocks.map(|count| length_of(count.max(MIN_KEEP_BLOCKS)));
        let by_length = bytes.map(|limit| limit.max(length_of(ALWAYS_KEPT_BLOCKS)));
        Some(by_count.into_iter().chain(by_length).min()?.saturating_sub(self.body_bytes()))
    }

    /// Keeps the bodies from this height up as long as there is room, so that they can be undone.
    pub fn want_bodies_from(&mut self, height: Option<u32>) {
        self.pruning.wanted_height = height.unwrap_or(u32::MAX);
    }

    /// Keeps the stale bodies from this height up in any case, because they have yet to be read.
    pub fn need_bodies_from(&mut self, height: Option<u32>) {
        self.pruning.needed_height = height.unwrap_or(u32::MAX);
    }

    /// Keeps the bodies above this height, within a bound. A snapshot is of no use without the blocks that follow it.
    pub fn set_covered_height(&mut self, height: Option<u32>) {
        let (height, pruning) = (height.unwrap_or(u32::MAX), &mut self.pruning);
        pruning.is_due |= pruning.is_waiting && height > pruning.covered_height;
        pruning.covered_height = height;
    }

    /// Keeps the bodies above this height within the same bound. A wallet wants the bytes of a spend that it watches.
    pub fn set_scanned_height(&mut self, height: u32) {
        let is_in_the_way =
            self.pruning.is_waiting && self.pruning.scanned_height <= self.pruned_height();
        self.pruning.is_due |= is_in_the_way && height > self.pruning.scanned_height;
        self.pruning.scanned_height = height;
    }

    /// While a node is starting, nothing is pruned on a branch that does not lead to the best header. Whoever
    /// kept a lost branch can serve it first, and would strand the node on it.
    pub fn set_starting(&mut self, is_starting: bool) {
        self.pruning.is_starting = is_starting;
    }

    /// The height of the last block whose body was deleted or skipped, or 0.
    pub fn pruned_height(&self) -> u32 {
        self.pruning.pruned_height.load(Ordering::Relaxed)
    }

    /// What tells a reader of this block that pruning has overtaken it.
    pub(super) fn lease(&self, id: HeaderId) -> Lease {
        let parent = self.tree[id].parent();
        let base = if self.is_active(id) { parent } else { self.tree.fork(id, self.tip_id()) };
        let is_kept = self.backfill_heights().contains(&self.height_of(id));
        Lease {
            base_height: if is_kept { u32::MAX } else { self.height_of(base) },
            pruned_height: self.pruning.pruned_height.clone(),
        }
    }

    /// Gives up the oldest bodies, and the stale branches that could be reached only through them.
    pub(super) fn prune(&mut self) -> Vec<HeaderId> {
        let Pruning {
            retention, wanted_height, needed_height, covered_height, scanned_height, ..
        } = self.pruning;
        let (tip, mut pruned) = (self.tip_id(), Vec::new());
        // A reorganization, running or due, may need any body that is left.
        let may_turn_back =
            self.is_reorganizing || self.is_between_tips() || self.decision.is_some();
        let is_astray = self.pruning.is_starting && !self.tree.leads_to(tip, self.best_header);
        if !self.is_pruning() || may_turn_back || is_astray || !self.tree.leads_to(tip, self.best) {
            return pruned;
        }
        let first_of_last = |blocks: u32| (self.height_of(tip) + 1).saturating_sub(blocks);
        let first_young =
            retention.blocks.map_or(0, |count| first_of_last(count.max(MIN_KEEP_BLOCKS)));
        let first_needed = first_of_last(ALWAYS_KEPT_BLOCKS);
        let mut excess_bytes =
            retention.bytes.map_or(0, |limit| self.body_bytes().saturating_sub(limit));
        self.pruning.is_waiting = false;
        for height in self.pruned_height() + 1..first_needed {
            let first_kept = first_young.min(wanted_height);
            if excess_bytes == 0 && height >= first_kept {
                break;
            }
            let size_at = |height| u64::from(self.tree[self.active[height as usize]].size());
            let due_bytes = || excess_bytes.max((height..first_kept).map(size_at).sum());
            let is_uncovered =
                height > covered_height.min(scanned_height) && !self.is_store_failing();
            if is_uncovered && due_bytes() <= MAX_UNCOVERED_BYTES {
                self.pruning.is_waiting = true;
                break;
            }
            let (below, oldest) = (self.active[height as usize - 1], self.active[height as usize]);
            let rivals = self.tree.children(below).filter(|id| *id != oldest);
            let stale = rivals.flat_map(|rival| self.tree.subtree(rival, |_| true));
            let doomed = stale.chain([oldest]).filter(|id| self.tree[*id].has_body());
            for id in doomed.collect::<Vec<_>>() {
                excess_bytes = excess_bytes.saturating_sub(self.tree[id].size().into());
                if id == oldest { pruned.push(id) } else { self.pruning.doomed.push(id) }
            }
            self.pruning.pruned_height.store(height, Ordering::Release);
        }
        let is_spare = |id: &mut HeaderId| self.tree[*id].height() < needed_height;
        pruned.extend(self.pruning.doomed.extract_if(.., is_spare));
        pruned.iter().for_each(|id| self.tree.prune(*id));
        pruned
    }

    /// Whether the bodies that wait for the tip are within the limit in bytes. Only the tip lets them be pruned.
    pub(super) fn has_room_ahead(&self) -> bool {
        let Some(mut left) = self.pruning.retention.bytes.map(|limit| limit.max(MIN_AHEAD_BYTES))
        else {
            return true;
        };
        let downward = std::iter::successors(Some(self.best), |id| Some(self.tree[*id].parent()));
        downward.take_while(|id| !self.is_active(*id)).all(|id| {
            left = left.saturating_sub(self.tree[id].size().into());
            left > 0
        })
    }

    /// The length of the bodies that pruning could delete.
    fn body_bytes(&self) -> u64 {
        let above = self.tree.subtree(self.active[self.pruned_height() as usize], |_| true);
        let kept = above[1..].iter().map(|id| &self.tree[*id]).filter(|entry| entry.has_body());
        kept.map(|entry| u64::from(entry.size())).sum()
    }
}

/// Commits. A full disk must prune even if that fails.
pub(super) fn save(
    store: &dyn ChainStore,
    mut commit: Commit,
    backfilled: Vec<(u32, BlockReader)>,
) -> Result<(), StoreError> {
    for (height, reader) in backfilled {
        commit.backfilled.push((height, reader.block()?));
    }
    store.commit(&commit).inspect_err(|_| store.make_room(&commit.pruned))
}
