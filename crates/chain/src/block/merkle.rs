//! Bitcoin's merkle trees, in which a node with no sibling is paired with itself.
//!
//! That rule lets two different lists share a root (CVE-2012-2459): `[a, b, c]` and
//! `[a, b, c, c]`. [`climb`] refuses a sibling that equals the node, so a branch to the last leaf
//! proves how many leaves there are, and then the root proves the list.

use super::pairs::sha256d_pairs;
use crate::hashing::sha256d;

/// A leaf or an inner node.
pub(super) type Node = [u8; 32];

/// The node above two others.
pub(super) fn join(left: &Node, right: &Node) -> Node {
    sha256d(&[left, right])
}

/// The number of levels above `count` leaves.
pub(super) fn depth(count: u32) -> u32 {
    count.next_power_of_two().trailing_zeros()
}

/// Replaces `nodes` by those `levels` above them, and adds to `branch` the siblings that the node
/// at `index` meets on the way.
pub(super) fn rise(nodes: &mut Vec<Node>, levels: u32, mut index: usize, branch: &mut Vec<Node>) {
    for _ in 0..levels {
        branch.extend(nodes.get(index ^ 1));
        if nodes.len() % 2 == 1 {
            nodes.extend_from_within(nodes.len() - 1..);
        }
        sha256d_pairs(nodes);
        index /= 2;
    }
}

/// The node `levels` above the first of `nodes`, of which there is at least one.
pub(super) fn root(mut nodes: Vec<Node>, levels: u32) -> Node {
    rise(&mut nodes, levels, 0, &mut Vec::new());
    nodes[0]
}

/// The root that `branch` leads to from leaf `index` of `count`, if it is a branch of such a tree.
pub(super) fn climb(leaf: Node, mut index: u32, mut count: u32, branch: &[Node]) -> Option<Node> {
    let (mut node, mut siblings) = (leaf, branch.iter());
    while count > 1 {
        node = if index ^ 1 >= count {
            join(&node, &node)
        } else {
            let sibling = siblings.next().filter(|sibling| **sibling != node)?;
            if index.is_multiple_of(2) { join(&node, sibling) } else { join(sibling, &node) }
        };
        (index, count) = (index / 2, count.div_ceil(2));
    }
    siblings.next().is_none().then_some(node)
}

#[cfg(test)]
mod tests {
    use bitcoin::TxMerkleNode;
    use bitcoin::hashes::Hash;

    use super::*;

    fn leaves(count: u32) -> Vec<Node> {
        (0..count).map(|at| sha256d(&[&at.to_le_bytes()])).collect()
    }

    fn branch(mut leaves: Vec<Node>, index: u32) -> Vec<Node> {
        let (levels, mut branch) = (depth(leaves.len() as u32), Vec::new());
        rise(&mut leaves, levels, index as usize, &mut branch);
        branch
    }

    #[test]
    fn roots_and_branches_agree_with_the_bitcoin_crate() {
        for count in 1..40 {
            let leaves = leaves(count);
            let theirs = leaves.iter().copied().map(TxMerkleNode::from_byte_array);
            let theirs = bitcoin::merkle_tree::calculate_root(theirs).unwrap().to_byte_array();
            assert_eq!(root(leaves.clone(), depth(count)), theirs);
            for (index, leaf) in (0..).zip(&leaves) {
                let branch = branch(leaves.clone(), index);
                assert_eq!(climb(*leaf, index, count, &branch), Some(theirs));
            }
        }
    }

    #[test]
    fn a_repeated_tail_has_the_same_root_but_no_last_branch() {
        for (count, repeated) in [(3, 1), (5, 1), (6, 2), (12, 4)] {
            let honest = leaves(count);
            let mut padded = honest.clone();
            padded.extend_from_within((count - repeated) as usize..);
            let total = count + repeated;
            assert_eq!(root(padded.clone(), depth(total)), root(honest, depth(count)));
            let last = *padded.last().unwrap();
            assert_eq!(climb(last, total - 1, total, &branch(padded, total - 1)), None);
        }
    }
}
