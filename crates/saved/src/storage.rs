//! What the node asks of the disk that holds its saved packages.

use crate::Timestamp;

/// Ties the disk's answer to its [`Write`]. The node chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId(pub u64);

/// Changes to the saved records, to be made together or not at all, after all earlier ones.
#[derive(Debug)]
pub struct Write {
    /// Names this write when it is done.
    pub id: WriteId,
    /// Each record's key, with its new bytes, or `None` to delete it.
    pub changes: Vec<(u64, Option<Vec<u8>>)>,
    /// The record states of ladders that have climbed. If the write fails, these are to be kept in any way that is
    /// left, as [spares](crate::SavedReader::spares), until their keys are next changed.
    pub spares: Vec<(u64, Vec<u8>)>,
    /// How many ladders are saved or being saved. The disk is to hold room for a spare of each.
    pub ladders: u64,
    /// Whether a wallet ends something by it, which a full disk should not prevent.
    pub is_ending: bool,
    /// The highest stamp so far. The [ceiling](crate::SavedReader::ceiling) must have it before the write is done.
    pub ceiling: Timestamp,
    /// Every record and row that was there at an earlier write has a lower serial. So if only earlier writes are
    /// lost, this will do as the [`position`](crate::Incomplete::position) of that loss.
    pub earlier_serials: u64,
}

/// Why a [`Write`] or a read of saved records failed, in words for the operator.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    /// It left no trace.
    #[error("{0}")]
    Failed(String),
    /// It could not be undone either, so the next start may find that it was made.
    #[error("{0}")]
    InDoubt(String),
    /// It was not tried.
    #[error(transparent)]
    Full(crate::QuotaFull),
}
