//! Lets a saved package's write go ahead of the chain's, on the disk that they share.
//!
//! A process runs one node, so the state is the process's.

use std::sync::{Condvar, Mutex, PoisonError};
use std::time::Duration;

/// The longest that the chain gives way before each of its bursts. A wallet that writes without
/// pause then delays a full block's commit by under a second.
const MAX_WAIT: Duration = Duration::from_millis(10);

/// How many urgent writes are under way.
static URGENT: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

/// Does a write that a client waits for.
pub(crate) fn urgently<T>(write: impl FnOnce() -> T) -> T {
    *URGENT.lock().unwrap_or_else(PoisonError::into_inner) += 1;
    let result = write();
    *URGENT.lock().unwrap_or_else(PoisonError::into_inner) -= 1;
    ENDED.notify_all();
    result
}

/// Ends a burst of the chain's that kept the disk busy for `took`: leaves it free for as long again,
/// and then waits for urgent writes.
pub(crate) fn give_way(took: Duration) {
    std::thread::sleep(took.min(MAX_WAIT));
    let urgent = URGENT.lock().unwrap_or_else(PoisonError::into_inner);
    drop(ENDED.wait_timeout_while(urgent, MAX_WAIT, |count| *count > 0));
}
