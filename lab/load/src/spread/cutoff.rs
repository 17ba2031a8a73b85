//! Leaves out the blocks that came too late in a run for every host to see.

use std::collections::HashMap;

use ferro_chain::BlockHash;
use ferro_measure::Block;

/// Says what each sighting of a tip counts as. It must be given them in order.
pub(super) struct Cutoff {
    last_us: u64,
    parents: HashMap<BlockHash, BlockHash>,
    heights: HashMap<BlockHash, u32>,
    first_seen_us: HashMap<BlockHash, u64>,
    counted: HashMap<usize, BlockHash>,
}

impl Cutoff {
    /// A block counts if some node showed it by `last_us`.
    pub(super) fn new<'a>(last_us: u64, blocks: impl Iterator<Item = &'a Block>) -> Self {
        let (parents, heights) =
            blocks.map(|block| ((block.hash, block.previous), (block.hash, block.height))).unzip();
        Self { last_us, parents, heights, first_seen_us: HashMap::new(), counted: HashMap::new() }
    }

    /// A late block stands for its newest ancestor that counts, if that is news of this node: a slow
    /// one can pass the last block that counts between two polls. A late branch that outgrows the node's own does
    /// not, since the node never showed that ancestor, which may be lower.
    pub(super) fn counted_tip(
        &mut self,
        node: usize,
        tip: BlockHash,
        at_us: u64,
    ) -> Option<BlockHash> {
        self.first_seen_us.entry(tip).or_insert(at_us);
        let counts = |hash: &_| self.first_seen_us.get(hash).is_some_and(|us| *us <= self.last_us);
        let line = std::iter::successors(Some(tip), |hash| self.parents.get(hash).copied());
        let counted = line.take(self.parents.len() + 1).find(counts)?;
        let height = |hash: &BlockHash| self.heights.get(hash).copied().unwrap_or(0);
        let last = self.counted.get(&node).map(height);
        if last.is_some_and(|last| height(&counted) <= last && last < height(&tip)) {
            return None;
        }
        let is_news = self.counted.insert(node, counted) != Some(counted);
        (counted == tip || is_news).then_some(counted)
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;

    use super::*;

    #[test]
    fn a_late_block_vouches_for_its_own_ancestors_and_no_others() {
        let hash = |number| BlockHash::from_byte_array([number; 32]);
        let block = |(own, parent)| Block {
            hash: hash(own),
            previous: hash(parent),
            height: 0,
            txids: Vec::new(),
        };
        let mut cutoff = Cutoff::new(10, [(2, 1), (3, 2), (4, 1)].map(block).iter());
        let mut see = |node, tip, at_us| cutoff.counted_tip(node, hash(tip), at_us);
        (0..4).for_each(|node| assert_eq!(see(node, 1, 0), Some(hash(1))));
        assert_eq!(see(0, 2, 10), Some(hash(2)));
        assert_eq!(see(0, 3, 11), None);
        assert_eq!(see(1, 3, 12), Some(hash(2)), "it has passed 2 unseen");
        assert_eq!(see(2, 4, 13), None, "another branch leaves it on 1");
        assert_eq!(see(3, 5, 14), None, "so does a block that nobody recorded");
    }

    #[test]
    fn a_late_reorganization_is_no_step_down_and_a_late_step_down_is_still_one() {
        let hash = |number| BlockHash::from_byte_array([number; 32]);
        let block = |(own, parent, height)| Block {
            hash: hash(own),
            previous: hash(parent),
            height,
            txids: Vec::new(),
        };
        let blocks = [(1, 0, 1), (2, 1, 2), (3, 1, 2), (4, 3, 3)].map(block);
        let mut cutoff = Cutoff::new(10, blocks.iter());
        let mut see = |node, tip, at_us| cutoff.counted_tip(node, hash(tip), at_us);
        for (node, tip) in [1, 2].into_iter().flat_map(|tip| [0, 1, 2].map(|node| (node, tip))) {
            assert_eq!(see(node, tip, 0), Some(hash(tip)));
        }
        assert_eq!(see(0, 4, 11), None);
        assert_eq!(see(1, 1, 11), Some(hash(1)));
        assert_eq!(see(2, 3, 11), Some(hash(1)), "a branch of equal work is no reason to move");
    }
}
