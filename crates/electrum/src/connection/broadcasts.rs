//! The loop that hands a connection's broadcasts to the node, in order, while its other calls go on.

use std::time::Duration;

use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, timeout_at};

use super::queue::{Queue, Queued};
use super::{Request, SHORT_LINE_BYTES, Step};
use crate::methods::{self, Call, Outcome};
use crate::output::Part;
use crate::session::Caller;

/// A call that need not show the earlier broadcasts waits this long for them, so that replies are usually in order.
const PATIENCE: Duration = Duration::from_secs(1);

/// The broadcasts of one line.
pub struct Broadcasts {
    calls: Vec<(Call, oneshot::Sender<Outcome>)>,
    /// The line itself, if it has no other calls, and so overtakes waiting reads.
    pub request: Option<Request>,
    bytes: usize,
}

/// Where a request stands among its connection's broadcasts.
#[derive(Clone, Copy)]
pub struct Place {
    /// How many lines had broadcasts, up to its own.
    pub behind: u64,
    pub arrived: Instant,
}

/// How many of those lines are done.
pub struct Progress(pub watch::Receiver<u64>);

impl Broadcasts {
    /// Takes them out of a line of so many `bytes`, which is left to wait for their outcomes.
    pub fn take(request: &mut Request, bytes: usize) -> Option<Self> {
        let steps = request.calls.iter_mut().filter(|step| step.is_broadcast());
        let calls = Vec::from_iter(steps.filter_map(|step| {
            let (outcome, awaited) = oneshot::channel();
            let Step::Due(call) = std::mem::replace(step, Step::Sent(awaited)) else { return None };
            Some((call, outcome))
        }));
        (!calls.is_empty()).then_some(Self { calls, request: None, bytes })
    }
}

impl Progress {
    /// Waits until it is the turn of `call`.
    pub async fn admit(&mut self, call: &Call, Place { behind, arrived }: Place) {
        let done = async { _ = self.0.wait_for(|done| *done >= behind).await };
        match call.shows_broadcasts() {
            true => done.await,
            false => _ = timeout_at(arrived + PATIENCE, done).await,
        }
    }

    /// Waits until the loop has ended.
    pub async fn end(mut self) {
        while self.0.changed().await.is_ok() {}
    }
}

pub async fn send_on(
    caller: &Caller,
    mut waiting: mpsc::UnboundedReceiver<Queued<Broadcasts>>,
    progress: watch::Sender<u64>,
    out: &Queue<Vec<Part>>,
) {
    while let Some(first) = waiting.recv().await {
        // Lines that have come together go to the node together.
        let (mut bytes, mut lines) = (first.item.bytes, vec![first]);
        while bytes < 4 * SHORT_LINE_BYTES
            && let Ok(next) = waiting.try_recv()
        {
            bytes += next.item.bytes;
            lines.push(next);
        }
        let before = *caller.last_broadcast.lock();
        let calls = lines.iter().flat_map(|line| &line.item.calls).map(|(call, _)| call);
        let mut outcomes = methods::broadcast(caller, calls.collect()).await.into_iter();
        if waiting.is_empty() && *caller.last_broadcast.lock() != before {
            methods::await_index(caller).await;
        }
        for Queued { item: Broadcasts { calls, request, .. }, _room } in lines {
            calls.into_iter().zip(&mut outcomes).for_each(|((_, to), it)| _ = to.send(it));
            if let Some(mut request) = request {
                for step in std::mem::take(&mut request.calls) {
                    if let Step::Sent(outcome) = step {
                        request.answer(outcome_of(outcome).await);
                    }
                }
                out.send(request.finish()).await;
            }
            progress.send_modify(|done| *done += 1);
        }
    }
}

pub async fn outcome_of(
    sent: oneshot::Receiver<Outcome>,
) -> Result<Part, ferro_rpc::error::RpcError> {
    sent.await.expect("the loops of a connection end together").map(Part::from)
}
