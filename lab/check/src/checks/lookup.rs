//! A wallet's question about a saved package, and its answer.

use bitcoin::BlockHash;

use crate::event::Status;
use crate::line::Line;

/// One answer to `getpackagestatus`.
pub(super) struct Lookup<'a> {
    /// When the package was last submitted.
    pub sent_us: u64,
    pub asked_us: u64,
    pub answered_us: u64,
    pub tip: &'a BlockHash,
    pub status: Option<&'a Status>,
    pub line: &'a Line,
}
