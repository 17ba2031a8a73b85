//! The log through which the rest of a node follows the pool.

use ferro_chain::Tx;

use crate::TxKey;

/// One transaction coming or going. Within a step, removals come first, and parents are added
/// before their children.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// It entered the pool. A later change may already have removed it.
    Added {
        /// Its key while it stays.
        key: TxKey,
        /// The transaction.
        tx: Tx,
        /// How it came.
        cause: AddCause,
    },
    /// It left the pool.
    Removed {
        /// The key that it had.
        key: TxKey,
        /// The transaction.
        tx: Tx,
        /// Why it went.
        cause: RemoveCause,
    },
}

/// How a transaction entered the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AddCause {
    /// By [`Pool::submit`](crate::Pool::submit).
    Submitted,
    /// Its block was disconnected.
    Returned,
    /// It had been displaced, and its conflicts went.
    Restored,
    /// It is a lighter witness that nothing paid for. See [`Options::swaps_unpaid`](crate::Options::swaps_unpaid).
    Unpaid,
}

/// Why a transaction left the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RemoveCause {
    /// It is in a block.
    Confirmed,
    /// It or a pooled ancestor conflicts with a block.
    Conflicted,
    /// A replacement displaced it.
    Replaced,
    /// The pool was over its cap, or was full and blocks had passed this over.
    Evicted,
    /// A reorganization took away an ancestor, undid its finality or overfilled its cluster.
    Invalidated,
    /// The same transaction with a lighter witness takes its place, under a new key, in the same
    /// step. Its descendants stay.
    WitnessSwapped,
}
