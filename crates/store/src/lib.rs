//! The chain and the saved packages, on disk.
//!
//! The two have opposite needs. A saved package is a promise that nobody else can keep, so
//! [`SavedStore`] syncs before it answers and never loses anything unnoticed. The chain can
//! be fetched again, so [`DiskChainStore`] is built for speed, and starts over if it is damaged.
//! [`DataDir`] keeps a second node away from both.

mod chain;
mod checksum;
mod dir;
mod saved;
mod waiting;

pub use chain::DiskChainStore;
pub use dir::{DataDir, LockError, Note, create_file};
pub use saved::{
    Change, IsEnding, Pause, Record, Salvaged, SavedError, SavedReader, SavedStore, Spared,
};
