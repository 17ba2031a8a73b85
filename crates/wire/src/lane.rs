//! The queues of a link.

/// A link keeps messages in order within a lane. Once it has been greeted, each lane overtakes those after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Couriers' offers, rescues that are being carried, and the receipts of those.
    Express,
    /// What is said and asked about the chain, and all else that is carried, but for junk and many renewals.
    Tip,
    /// All the rest.
    Usual,
    /// The contents of blocks.
    Bulk,
}

impl Lane {
    /// Each is at its own number.
    pub const ALL: [Self; 4] = [Self::Express, Self::Tip, Self::Usual, Self::Bulk];
}
