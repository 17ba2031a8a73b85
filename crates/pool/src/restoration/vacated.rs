//! What has left the pool since its vacancies were last taken.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::{OutPoint, Tx, Txid};

/// The winners that have left and their ancestors, each with the level at which it held its coins. The
/// coins are counted only once they are known to be cheaper. Otherwise each small bump under a parent
/// with many inputs would be too much to remember, and start a sync with every neighbour.
#[derive(Default)]
pub(crate) struct Vacated {
    pub(super) holders: BTreeMap<Txid, (Tx, u64)>,
    /// Coins that a package has left cheaper, and barred ones that have become vacant nearer to the builders.
    pub(super) coins: BTreeSet<OutPoint>,
    pub(super) bytes: u32,
    pub(super) has_overflowed: bool,
}
