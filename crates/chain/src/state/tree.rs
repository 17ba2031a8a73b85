//! Every header that a builder has signed, as a tree.

use std::collections::BTreeMap;
use std::ops::Index;

use bitcoin::BlockHash;

use crate::{BlockPrices, HeaderRecord, SignedHeader};

/// Timestamps that the median time of a block is taken over.
const MEDIAN_TIME_SPAN: usize = 11;

/// Names a header in one node's tree. A parent's id is less than its children's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HeaderId(u32);

impl HeaderId {
    /// The genesis block.
    pub const GENESIS: Self = Self(0);
}

/// A header and its place in the tree.
#[derive(Clone, Debug)]
pub struct HeaderEntry {
    record: HeaderRecord,
    median_time: u32,
    parent: HeaderId,
    /// A further ancestor, chosen so that any ancestor is a logarithmic number of steps away
    /// (Myers' skew-binary jump pointers).
    jump: HeaderId,
    first_child: Option<HeaderId>,
    next_sibling: Option<HeaderId>,
    /// In which turn this block and all before it had arrived, if they have.
    completed: Option<u32>,
}

impl HeaderEntry {
    /// The header.
    pub fn header(&self) -> &SignedHeader {
        &self.record.header
    }

    /// The block's hash.
    pub fn hash(&self) -> BlockHash {
        self.record.header.hash()
    }

    /// The block's height.
    pub fn height(&self) -> u32 {
        self.record.height
    }

    /// The expected number of hashes behind this block and its ancestors. The difficulty is
    /// fixed, so the most work is the greatest height.
    pub fn chainwork(&self) -> u64 {
        2 * (u64::from(self.record.height) + 1)
    }

    /// The median timestamp of this block and the ten before it.
    pub fn median_time(&self) -> u32 {
        self.median_time
    }

    /// How many transactions the block has, or 0 if its body never arrived.
    pub fn tx_count(&self) -> u32 {
        self.record.tx_count
    }

    /// The block's length in bytes, or 0 if its body never arrived.
    pub fn size(&self) -> u32 {
        self.record.size_bytes
    }

    /// Whether the node has the body.
    pub fn has_body(&self) -> bool {
        self.record.tx_count > 0 && !self.record.is_pruned
    }

    /// Whether the block or an ancestor broke a rule, or was ruled out by the operator.
    pub fn is_invalid(&self) -> bool {
        self.record.is_invalid
    }

    /// Whether the bodies of this block and all before it have arrived, or a snapshot stands in for them.
    pub fn is_complete(&self) -> bool {
        self.completed.is_some()
    }

    /// Whether it has been validated, here or by a snapshot's signers, as part of a branch that was the active one.
    pub fn is_validated(&self) -> bool {
        self.record.prices.is_some()
    }

    /// The block before. The genesis block is its own parent.
    pub fn parent(&self) -> HeaderId {
        self.parent
    }

    pub(super) fn record(&self) -> &HeaderRecord {
        &self.record
    }
}

/// The headers. Only a builder's signature adds one, which is what bounds the tree.
#[derive(Debug)]
pub struct HeaderTree {
    entries: Vec<HeaderEntry>,
    ids: BTreeMap<BlockHash, HeaderId>,
    completions: u32,
    /// Entries whose records have changed since [`take_changed`](Self::take_changed).
    changed: Vec<HeaderId>,
    has_news: bool,
}

impl HeaderTree {
    /// The tree that a store's records describe, unless one lacks its parent. Their signatures were checked before.
    pub(super) fn from_records(mut records: Vec<HeaderRecord>) -> Option<Self> {
        records.sort_by_key(|record| (record.height, record.header.hash()));
        let mut tree = Self::genesis();
        for record in records {
            let parent = tree.find(&record.header.parent())?;
            let id = tree.insert(record.header, parent);
            if record.tx_count > 0 {
                tree.add_body(id, record.tx_count, record.size_bytes);
            }
            if record.is_skipped {
                tree.entries[id.0 as usize].completed = Some(0);
            }
            let kept = tree.record_mut(id);
            kept.is_skipped = record.is_skipped;
            kept.is_pruned = record.is_pruned;
            kept.is_invalid |= record.is_invalid;
            kept.prices = record.prices;
        }
        tree.take_changed();
        Some(tree)
    }

    fn genesis() -> Self {
        let header = SignedHeader::genesis();
        let genesis = HeaderEntry {
            median_time: header.header().time,
            record: HeaderRecord {
                header,
                height: 0,
                tx_count: 1,
                size_bytes: 285,
                is_pruned: false,
                is_invalid: false,
                is_skipped: false,
                prices: None,
            },
            parent: HeaderId::GENESIS,
            jump: HeaderId::GENESIS,
            first_child: None,
            next_sibling: None,
            completed: Some(0),
        };
        let ids = BTreeMap::from([(genesis.hash(), HeaderId::GENESIS)]);
        Self { entries: vec![genesis], ids, completions: 0, changed: Vec::new(), has_news: false }
    }

    /// The header with this hash.
    pub fn find(&self, hash: &BlockHash) -> Option<HeaderId> {
        self.ids.get(hash).copied()
    }

    /// The block at `height` on the way to `id`, or `id` itself if it is lower.
    pub fn ancestor(&self, id: HeaderId, height: u32) -> HeaderId {
        self.last_ancestor(id, |ancestor| self[ancestor].height() <= height)
    }

    /// Whether `ancestor` is `id` or is on the way to it.
    pub fn leads_to(&self, ancestor: HeaderId, id: HeaderId) -> bool {
        self.ancestor(id, self[ancestor].height()) == ancestor
    }

    /// The last block that the ways to `one` and `other` share.
    pub fn fork(&self, one: HeaderId, other: HeaderId) -> HeaderId {
        self.last_ancestor(one, |ancestor| self.leads_to(ancestor, other))
    }

    /// The highest block on the way to `id`, itself included, that passes `test`. The test must
    /// pass for the genesis block, and for the parent of every block that passes it.
    pub fn last_ancestor(&self, mut id: HeaderId, test: impl Fn(HeaderId) -> bool) -> HeaderId {
        while !test(id) {
            let HeaderEntry { parent, jump, .. } = self[id];
            id = if test(jump) { parent } else { jump };
        }
        id
    }

    /// The blocks after `ancestor` on the way to `id`, lowest first.
    pub fn path(&self, ancestor: HeaderId, id: HeaderId) -> Vec<HeaderId> {
        let length = self[id].height().saturating_sub(self[ancestor].height());
        let downward = std::iter::successors(Some(id), |id| Some(self[*id].parent));
        let mut path: Vec<HeaderId> = downward.take(length as usize).collect();
        path.reverse();
        path
    }

    /// Every header, the most recently learnt first.
    pub fn newest_first(&self) -> impl Iterator<Item = HeaderId> + use<> {
        (0..self.entries.len() as u32).rev().map(HeaderId)
    }

    /// The blocks built directly on `id`.
    pub(super) fn children(&self, id: HeaderId) -> impl Iterator<Item = HeaderId> {
        std::iter::successors(self[id].first_child, |child| self[*child].next_sibling)
    }

    /// Is greater for a block that was complete sooner.
    pub(super) fn earliness(&self, id: HeaderId) -> impl Ord + use<> {
        std::cmp::Reverse(self[id].completed)
    }

    /// Adds a header with no body. It is invalid if its parent is.
    pub(super) fn insert(&mut self, header: SignedHeader, parent: HeaderId) -> HeaderId {
        let id = HeaderId(self.entries.len() as u32);
        let (above, over) = (&self[parent], &self[self[parent].jump]);
        let is_even = above.height() - over.height() == over.height() - self[over.jump].height();
        let entry = HeaderEntry {
            median_time: self.median_time(header.header().time, parent),
            record: HeaderRecord {
                header,
                height: above.height() + 1,
                tx_count: 0,
                size_bytes: 0,
                is_pruned: false,
                is_invalid: above.is_invalid(),
                is_skipped: false,
                prices: None,
            },
            parent,
            jump: if is_even { over.jump } else { parent },
            first_child: None,
            next_sibling: above.first_child,
            completed: None,
        };
        self.entries[parent.0 as usize].first_child = Some(id);
        self.ids.insert(entry.hash(), id);
        self.entries.push(entry);
        self.changed.push(id);
        id
    }

    /// Notes that a body has arrived, and returns the blocks that this makes complete.
    pub(super) fn add_body(
        &mut self,
        id: HeaderId,
        tx_count: u32,
        size_bytes: u32,
    ) -> Vec<HeaderId> {
        let record = self.record_mut(id);
        (record.tx_count, record.size_bytes) = (tx_count, size_bytes);
        if !self[self[id].parent].is_complete() {
            return Vec::new();
        }
        let completed = self.subtree(id, |entry| entry.tx_count() > 0);
        for id in &completed {
            self.completions += 1;
            self.entries[id.0 as usize].completed = Some(self.completions);
        }
        completed
    }

    /// Marks a block and its descendants as invalid.
    pub(super) fn invalidate(&mut self, id: HeaderId) {
        for id in self.subtree(id, |entry| !entry.is_invalid()) {
            self.record_mut(id).is_invalid = true;
        }
    }

    pub(super) fn set_prices(&mut self, id: HeaderId, prices: BlockPrices) {
        self.record_mut(id).prices = Some(prices);
    }

    pub(super) fn set_skipped(&mut self, id: HeaderId, is_skipped: bool) {
        self.record_mut(id).is_skipped = is_skipped;
    }

    pub(super) fn prune(&mut self, id: HeaderId) {
        self.record_mut(id).is_pruned = true;
    }

    /// Whether more than bare headers needs saving. Those alone are not worth a sync.
    pub(super) fn has_news(&self) -> bool {
        self.has_news
    }

    /// The entries that need saving.
    pub(super) fn take_changed(&mut self) -> Vec<HeaderId> {
        self.has_news = false;
        self.changed.sort_unstable();
        self.changed.dedup();
        std::mem::take(&mut self.changed)
    }

    /// Takes back entries that could not be saved.
    pub(super) fn restore_changed(&mut self, ids: Vec<HeaderId>) {
        self.changed.extend(ids);
        self.has_news = true;
    }

    /// `root` and the descendants that are reached through entries passing `test`, parents first.
    pub(super) fn subtree(
        &self,
        root: HeaderId,
        test: impl Fn(&HeaderEntry) -> bool,
    ) -> Vec<HeaderId> {
        let (mut found, mut next) = (vec![root], 0);
        while let Some(&id) = found.get(next) {
            found.extend(self.children(id).filter(|child| test(&self[*child])));
            next += 1;
        }
        found
    }

    fn record_mut(&mut self, id: HeaderId) -> &mut HeaderRecord {
        self.changed.push(id);
        self.has_news = true;
        &mut self.entries[id.0 as usize].record
    }

    fn median_time(&self, time: u32, parent: HeaderId) -> u32 {
        let earlier = std::iter::successors(Some(parent), |id| {
            (*id != HeaderId::GENESIS).then(|| self[*id].parent)
        });
        let earlier = earlier.map(|id| self[id].header().header().time);
        let mut times: Vec<u32> =
            std::iter::once(time).chain(earlier).take(MEDIAN_TIME_SPAN).collect();
        times.sort_unstable();
        times[times.len() / 2]
    }
}

impl Index<HeaderId> for HeaderTree {
    type Output = HeaderEntry;

    fn index(&self, id: HeaderId) -> &HeaderEntry {
        &self.entries[id.0 as usize]
    }
}
