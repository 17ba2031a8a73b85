//! The packages on which a minority of the nodes has had the last word.
//!
//! Such a word may be stale, or true of one pool only. The others have nothing to say then, so only its tellers can take
//! it back. They are heard on that package whatever their health. If they fall silent, clients must ask for themselves.

use std::collections::HashMap;

/// Stops members whose pools differ from exhausting memory. Beyond it the words are forgotten, and so are in doubt.
const MAX_WORDS: usize = 1 << 18;

pub struct LoneWords {
    /// By each package's hash.
    words: HashMap<u64, Word>,
    node_count: usize,
    has_overflowed: bool,
}

struct Word {
    /// The set of nodes that have told it.
    tellers: u32,
    /// Whether clients have been told to doubt it.
    is_doubted: bool,
}

impl LoneWords {
    pub fn new(node_count: usize) -> Self {
        Self { words: HashMap::new(), node_count, has_overflowed: false }
    }

    pub fn note(&mut self, package: u64, tellers: u32) {
        if 2 * tellers.count_ones() as usize > self.node_count {
            self.words.remove(&package);
            return;
        }
        if self.words.len() == MAX_WORDS {
            self.words.clear();
            self.has_overflowed = true;
        }
        self.words.insert(package, Word { tellers, is_doubted: false });
    }

    pub fn is_of(&self, node: usize, package: u64) -> bool {
        self.words.get(&package).is_some_and(|word| word.tellers & 1 << node != 0)
    }

    /// Whether the set of `silent` nodes has left a word that no other node can take back. That is said once for each.
    pub fn take_doubt(&mut self, silent: u32) -> bool {
        let mut has_doubt = silent != 0 && std::mem::take(&mut self.has_overflowed);
        for word in self.words.values_mut().filter(|word| word.tellers & !silent == 0) {
            has_doubt |= !std::mem::replace(&mut word.is_doubted, true);
        }
        has_doubt
    }
}
