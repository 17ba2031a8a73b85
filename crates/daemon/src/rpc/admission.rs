//! Makes clients wait outside when they send more than the node can take.
//!
//! The main loop and the disk serve calls in order. So only a few are let in at once, and payments,
//! packages and strangers' calls each wait in a line of their own: a flood of one kind can put only
//! those few in front of another.

use std::sync::Arc;

use ferro_node::Call;
use ferro_relay::scheduler::Work;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::handle::PAYMENTS;

/// The submissions of one lane that may be inside the node. They are ten to twenty milliseconds of
/// work, and enough to share a slow disk's syncs.
const PLACES: usize = 1_024;
/// Strangers' calls share gossip's time, and each may be a whole package.
const STRANGERS_PLACES: usize = 256;

/// The line that a submission waits in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    Payments,
    Packages,
    Strangers,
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
            Call::Routed(_, call) | Call::Noted(_, call) | Call::FromAccount(.., call) => {
                Self::of(call)
            }
            Call::FromStranger(_) => Self::Strangers,
            Call::Watch(change) if change.is_removal() => Self::Unwatches,
            Call::Watch(_) | Call::Arm(_) => Self::Watches,
            _ => Self::Packages,
        }
    }

    /// The class in which the main loop serves its calls.
    pub(super) fn work(self) -> Work {
        match self {
            Self::Payments => PAYMENTS[0],
            Self::Strangers => PAYMENTS[1],
            Self::Packages | Self::Watches | Self::Unwatches => Work::Rescues,
        }
    }

    /// Whether its calls may gather with gossip's transactions.
    pub(super) fn is_unhurried(self) -> bool {
        PAYMENTS.contains(&self.work())
    }

    fn places(self) -> usize {
        if self == Self::Strangers { STRANGERS_PLACES } else { PLACES }
    }
}

pub(super) struct Admission {
    lanes: [Arc<Semaphore>; 5],
}

impl Admission {
    pub(super) fn new() -> Self {
        let lanes =
            [Lane::Payments, Lane::Packages, Lane::Strangers, Lane::Watches, Lane::Unwatches];
        Self { lanes: lanes.map(|lane| Semaphore::new(lane.places()).into()) }
    }

    /// Waits, first come first served, for `count` places. The calls take them along into the node.
    pub(super) async fn enter(&self, lane: Lane, count: usize) -> Arc<OwnedSemaphorePermit> {
        let count = count.min(lane.places()) as u32;
        let places = self.lanes[lane as usize].clone().acquire_many_owned(count);
        places.await.expect("it is never closed").into()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ferro_node::Submission;
    use ferro_relay::scheduler::{Scheduler, Source};
    use futures_util::FutureExt;

    use super::*;
    use crate::handle::{Haste, NodeHandle};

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
    fn a_wallets_payment_does_not_wait_behind_strangers() {
        let payment =
            || Call::Submit(Submission { txs: Vec::new(), max_feerate: None, by_courier: false });
        let (admission, lane) = (Admission::new(), Lane::of(&Call::FromStranger(payment().into())));
        let _inside = admission.enter(lane, PLACES).now_or_never().unwrap();
        assert!(admission.enter(lane, 1).now_or_never().is_none());
        assert!(admission.enter(Lane::of(&payment()), PLACES).now_or_never().is_some());
    }

    #[test]
    fn a_full_loop_gives_wallets_payments_more_time_than_all_of_gossip_and_strangers_less() {
        let turns_of = |lane: Lane| {
            let (mut scheduler, calls) = (Scheduler::default(), (lane.work(), Source::Calls));
            let mut turns = [0, 0];
            for _ in 0..10_000 {
                let turn = scheduler.next(|turn| turn.1 != Source::Calls || turn == calls).unwrap();
                scheduler.charge(turn, Duration::from_micros(500));
                turns[0] += u32::from(turn == calls);
                turns[1] += u32::from(turn != calls && turn.0 == Work::Fresh);
            }
            turns
        };
        let [wallets, strangers] = [Lane::Payments, Lane::Strangers].map(turns_of);
        assert!(
            wallets[0] > wallets[1] && strangers[0] < strangers[1],
            "{wallets:?} {strangers:?}"
        );
    }

    #[test]
    fn a_call_keeps_its_place_after_its_client_has_gone() {
        let (admission, (node, mut requests)) = (Admission::new(), NodeHandle::new());
        let places = admission.enter(Lane::Strangers, PLACES).now_or_never().unwrap();
        let work = Lane::Strangers.work();
        drop(node.submit(Call::MarkComplete, (work, Haste::Payment), Some(places)));
        let call = requests.take(work).unwrap();
        assert!(admission.enter(Lane::Strangers, 1).now_or_never().is_none());
        drop(call);
        assert!(admission.enter(Lane::Strangers, 1).now_or_never().is_some());
    }
}
