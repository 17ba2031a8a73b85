//! The records on disk: how they are encoded, read and written.

mod endings;
pub(super) mod format;
pub(super) mod legacy;
pub(super) mod progress;
mod reader;
pub(crate) mod sightings;
mod store;

pub use endings::is_ending;
pub use reader::{MemorySaved, SavedReader};
pub(super) use store::Store;
