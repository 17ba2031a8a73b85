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

/// The line that a submission waits in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    Payments,
    Packages,
    Watches,
    /// Neighbours of one lane are handed over together, and these must not overtake those before them.
    Unwatches,
}

impl Lane {
    pub(super) fn of(call: &Call) -> Self {
        match call {
            Call::Submit(submission) if !submission.by_courier => Self::Payments,
            // A refill must not take the places of rescues.
            Call::Import(_) | Call::ImportAncestor(_) => Self::Payments,
            Call::Routed(_, call) => Self::of(call),
            // Nor must strangers.
            Call::FromStranger(_) => Self::Payments,
            Call::Watch(change) if change.is_removal() => Self::Unwatches,
            Call::Watch(_) | Call::Arm(_) => Self::Watches,
            _ => Self::Packages,
        }
    }
}

pub(super) struct Admission {
    lanes: [Semaphore; 4],
}

impl Admission {
    pub(super) fn new() -> Self {
        Self { lanes: std::array::from_fn(|_| Semaphore::new(PLACES)) }
    }

    /// Waits, first come first served, for `count` places. Keep them until the replies have come.
    pub(super) async fn enter(&self, lane: Lane, count: usize) -> SemaphorePermit<'_> {
        let places = self.lanes[lane as usize].acquire_many(count.min(PLACES) as u32);
        places.await.expect("it is never closed")
    }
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
}
