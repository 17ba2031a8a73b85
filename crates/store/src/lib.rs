//! The chain and the saved packages, on disk.
