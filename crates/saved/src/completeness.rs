//! Whose store this is, and whether it is known to have lost records.

use std::fmt;

use super::disk::format::Serial;

/// Tells one data directory's saved packages from every other's. It outlasts their loss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreId(pub [u8; 16]);

/// The mark of a store that may lack what it has acknowledged. While it lasts, the node denies no txid, and
/// its old ladders outbid nothing that may be their own lost bumps, except for their deadlines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Incomplete {
    /// What has happened.
    pub loss: Loss,
    /// Whatever may have lost a successor has a lower serial. It is the store's [position](crate::SavedReader::position)
    /// when the loss was found, or what the first write after the last damaged byte [says](crate::Write::earlier_serials).
    pub position: u64,
}

/// How a store has come to be incomplete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// Some of its bytes have changed, or cannot be read.
    Damaged,
    /// All of its files have gone.
    Missing,
    /// An older copy, or another store, has been put in its place.
    Replaced,
}

impl Incomplete {
    /// Whether a store at `position` may be just as the loss has left it. A member's first write after that counts its
    /// entries from the start, and the mark may last much longer. A loss that was found while it ran has no position.
    pub(super) fn is_new(self, position: u64) -> bool {
        self.position >= position || (self.loss, self.position) == (Loss::Damaged, 0)
    }

    /// Whether this record was saved before the loss.
    pub(super) fn doubts(self, Serial(serial): Serial) -> bool {
        serial < self.position
    }
}

impl Loss {
    /// A stable name.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Damaged => "damaged",
            Self::Missing => "missing",
            Self::Replaced => "replaced",
        }
    }
}

impl fmt::Display for StoreId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Display for Incomplete {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "This node may have lost saved packages, since its store was found {}. Restore a backup, have \
             wallets repeat the calls since, and call its `markcomplete`",
            self.loss.as_str()
        )
    }
}
