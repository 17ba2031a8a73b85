//! Chooses the block from which a merged run counts.

use std::collections::BTreeMap;
use std::iter::successors;

use ferro_chain::BlockHash;
use ferro_measure::Block;

/// The lowest of the witnesses' first tips from which recorded `blocks` lead to the highest one.
///
/// A witness that stays on a branch of its own says nothing of where the network began. Counting
/// from its tip would bring the first deadlines forward, and leave `ferro check` no chain to judge.
pub(super) fn choose(
    tips: &[(BlockHash, u32)],
    blocks: &BTreeMap<BlockHash, Block>,
) -> Option<(BlockHash, u32)> {
    let recorded = blocks.values().map(|block| (block.hash, block.height));
    let (highest, _) = recorded.chain(tips.iter().copied()).max_by_key(|(_, height)| *height)?;
    let line = successors(Some(highest), |hash| Some(blocks.get(hash)?.previous));
    let line = Vec::from_iter(line.take(blocks.len() + 1));
    tips.iter().copied().min_by_key(|(hash, height)| (!line.contains(hash), *height))
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;

    use super::*;

    fn tip(number: u8, height: u32) -> (BlockHash, u32) {
        (BlockHash::from_byte_array([number; 32]), height)
    }

    fn blocks(list: &[(u8, u8, u32)]) -> BTreeMap<BlockHash, Block> {
        let block = |&(own, parent, height)| {
            let (hash, previous) = (tip(own, 0).0, tip(parent, 0).0);
            (hash, Block { hash, previous, height, txids: Vec::new() })
        };
        list.iter().map(block).collect()
    }

    #[test]
    fn a_run_counts_from_a_slow_witness_only_if_it_joins_the_others() {
        let tips = [tip(14, 14), tip(19, 16)];
        let stayed_apart = blocks(&[(15, 14, 15), (20, 19, 17)]);
        assert_eq!(choose(&tips, &stayed_apart), Some(tips[1]));
        assert_eq!(choose(&tips, &blocks(&[])), Some(tips[1]));
        let caught_up = blocks(&[(18, 14, 15), (19, 18, 16), (20, 19, 17)]);
        assert_eq!(choose(&tips, &caught_up), Some(tips[0]));
    }
}
