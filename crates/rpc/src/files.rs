//! How many sockets clients and strangers may hold, so that the disk always has files left to open.

use rustix::process::{Resource, getrlimit};

/// Files for the disk, and for the links whose number is fixed: gossip, dials, and those that
/// have yet to greet or are being closed.
const FIXED_FILES: u64 = 900;

/// The open files that are allowed, beyond those that every node needs.
pub fn spare_files() -> usize {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    usize::try_from(limit.saturating_sub(FIXED_FILES)).unwrap_or(usize::MAX)
}

/// The size of one waiting room for callers who have proved nothing. A node's two ports have about
/// four between them, which is a sixth of the spare files.
pub fn room_for_strangers() -> usize {
    (spare_files() / 24).clamp(16, 1_024)
}

/// The connections of clients, which may have half of the spare files.
pub(crate) fn room_for_clients() -> usize {
    (spare_files() / 2).max(64)
}
