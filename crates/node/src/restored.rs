//! How a group's log says whose backup has been restored to it.

/// The name that a group notes among its runs once it has taken a whole backup that is of this store, or of a group
/// with this member. That makes good whatever the store or the member had lost before it joined.
pub fn restored_run(id: &[u8]) -> u64 {
    id.iter().take(6).fold(1, |name, byte| name << u8::BITS | u64::from(*byte))
}
