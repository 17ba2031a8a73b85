//! What ties the ledger's pages, and the blocks that point to them, to the commit that wrote them.
//!
//! An offset in the ledger does not say whose page lies there. Another store has one at the same
//! offset, and so had a commit that was dropped. So each checksum also covers a random *salt*, which
//! the log names. A writer draws a new one whenever it may write where another page has been: when
//! it opens the store, and after a failure.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Salt(pub u64);

impl Salt {
    /// That of all that was written before there were salts.
    pub const NONE: Self = Self(0);

    pub fn random() -> Self {
        Self(RandomState::new().hash_one(()).max(1))
    }
}

/// Each salt of a ledger, after the offset from which it holds.
#[derive(Clone, Default)]
pub struct Salts(Arc<Vec<(u64, Salt)>>);

impl Salts {
    /// Notes a commit whose pages begin at `offset`.
    pub fn extend(&mut self, offset: u64, salt: Salt) {
        if self.at(offset) != salt {
            Arc::make_mut(&mut self.0).push((offset, salt));
        }
    }

    pub fn at(&self, offset: u64) -> Salt {
        let begun = &self.0[..self.0.partition_point(|(from, _)| *from <= offset)];
        begun.last().map_or(Salt::NONE, |(_, salt)| *salt)
    }
}
