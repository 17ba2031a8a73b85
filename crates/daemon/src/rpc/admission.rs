//! Makes clients wait outside when they send more than the node can take.
//!
//! The main loop and the disk serve calls in order. So only a few are let in at once, and payments
//! wait in one line and packages in another: a flood of payments can put only those few in front of
//! a rescue.

use ferro_node::Call;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The submissions of one lane that may be inside the node. They are ten to twenty milliseconds of
/// work, and enough to share a slow disk's syncs.
const PLACES: usize = 1_024;
/// A request up to this size never waits to be read. The limit on connections bounds those.
const SMALL_REQUEST_BYTES: u64 = 128 << 10;
/// All larger requests together. Stops many clients with long batches from exhausting memory.
const LARGE_REQUESTS_BYTES: u64 = 64 << 20;

/// The line that a submission waits in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    Payments,
    Packages,
}

impl Lane {
    pub(super) fn of(call: &Call) -> Self {
        match call {
            Call::Submit(submission) if !submission.by_courier => Self::Payments,
            _ => Self::Packages,
        }
    }
}

pub(super) struct Admission {
    lanes: [Semaphore; 2],
    large_requests: Semaphore,
}

impl Admission {
    pub(super) fn new() -> Self {
        Self {
            lanes: [Semaphore::new(PLACES), Semaphore::new(PLACES)],
            large_requests: Semaphore::new(LARGE_REQUESTS_BYTES as usize),
        }
    }

    /// Waits, first come first served, for `count` places. Keep them until the replies have come.
    pub(super) async fn enter(&self, lane: Lane, count: usize) -> SemaphorePermit<'_> {
        take(&self.lanes[lane as usize], count.min(PLACES) as u32).await
    }

    /// Waits until a request of this length may be read. Keep the room until it is answered.
    pub(super) async fn make_room(&self, bytes: u64) -> Option<SemaphorePermit<'_>> {
        if bytes <= SMALL_REQUEST_BYTES {
            return None;
        }
        Some(take(&self.large_requests, bytes.min(LARGE_REQUESTS_BYTES) as u32).await)
    }
}

async fn take(semaphore: &Semaphore, permits: u32) -> SemaphorePermit<'_> {
    semaphore.acquire_many(permits).await.expect("it is never closed")
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_package_does_not_wait_behind_payments() {
        let admission = Admission::new();
        let inside = admission.enter(Lane::Payments, PLACES).now_or_never().unwrap();
        let mut waiting = Box::pin(admission.enter(Lane::Payments, 1));
        assert!((&mut waiting).now_or_never().is_none());
        assert!(admission.enter(Lane::Packages, 1).now_or_never().is_some());
        drop(inside);
        assert!(waiting.now_or_never().is_some());
    }

    #[test]
    fn only_large_requests_wait_to_be_read() {
        let admission = Admission::new();
        let _block = admission.make_room(u64::MAX).now_or_never().unwrap();
        assert!(admission.make_room(SMALL_REQUEST_BYTES + 1).now_or_never().is_none());
        assert!(admission.make_room(SMALL_REQUEST_BYTES).now_or_never().is_some());
    }
}
