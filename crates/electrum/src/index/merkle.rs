//! Merkle branches as Electrum gives them, in which a node with no sibling is listed as its own.

use ferro_chain::hashing::sha256d;

pub type Node = [u8; 32];

/// The number of levels above `count` leaves.
pub fn depth(count: usize) -> u32 {
    count.next_power_of_two().trailing_zeros()
}

/// The nodes that are `levels` above `nodes`. Adds to `branch` the siblings that the one at `index` meets.
pub fn rise(nodes: &[Node], levels: u32, mut index: usize, branch: &mut Vec<Node>) -> Vec<Node> {
    let above = |nodes: &[Node]| {
        Vec::from_iter(nodes.chunks(2).map(|pair| sha256d(&[&pair[0], &pair[pair.len() - 1]])))
    };
    (0..levels).fold(nodes.to_vec(), |nodes, _| {
        branch.push(nodes[(index ^ 1).min(nodes.len() - 1)]);
        index /= 2;
        above(&nodes)
    })
}

/// The root of `nodes`, of which there is at least one.
pub fn root(nodes: &[Node], index: usize, branch: &mut Vec<Node>) -> Node {
    rise(nodes, depth(nodes.len()), index, branch)[0]
}
