//! The two queues of a link.

/// A link keeps messages in order within a lane, and lets urgent ones overtake bulk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Packages, and everything small.
    Urgent,
    /// The contents of blocks.
    Bulk,
}
