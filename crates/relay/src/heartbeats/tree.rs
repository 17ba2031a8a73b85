//! A hash tree of nonces, so that one signature answers them all.

use ferro_wire::heartbeat::Nonce;

/// The levels, from the leaves up to the root.
#[derive(Debug)]
pub struct Tree(Vec<Vec<Nonce>>);

impl Tree {
    /// There must be a leaf.
    pub fn new(leaves: Vec<Nonce>) -> Self {
        let parents = |level: &Vec<Nonce>| {
            let pairs = level.chunks(2).filter_map(|pair| pair.iter().copied().reduce(Nonce::join));
            (level.len() > 1).then(|| pairs.collect())
        };
        Self(std::iter::successors(Some(leaves), parents).collect())
    }

    /// The hash of all the leaves.
    pub fn root(&self) -> Nonce {
        self.0[self.0.len() - 1][0]
    }

    /// The siblings on the way from a leaf to the root.
    pub fn path(&self, leaf: usize) -> impl Iterator<Item = Nonce> {
        let levels = self.0.iter().enumerate();
        levels.filter_map(move |(depth, level)| level.get((leaf >> depth) ^ 1).copied())
    }
}
