//! Makes clients wait outside when they send more than the node can take.
//!
//! The main loop and the disk serve calls in order. So only a few are let in at once, and payments
//! wait in one line and packages in another: a flood of payments can put only those few in front of
//! a rescue.

use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody, to_bytes};
use ferro_node::Call;
use futures_util::StreamExt;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// The submissions of one lane that may be inside the node. They are ten to twenty milliseconds of
/// work, and enough to share a slow disk's syncs.
const PLACES: usize = 1_024;
/// A request up to this size never waits to be read. The limit on connections bounds those.
const SMALL_REQUEST_BYTES: usize = 128 << 10;
/// All larger requests together. Stops many clients with long batches from exhausting memory.
const LARGE_REQUESTS_BYTES: usize = 64 << 20;
/// Stops a client that is paused or cut off half way from keeping that room from all the others.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);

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
            large_requests: Semaphore::new(LARGE_REQUESTS_BYTES),
        }
    }

    /// Waits, first come first served, for `count` places. Keep them until the replies have come.
    pub(super) async fn enter(&self, lane: Lane, count: usize) -> SemaphorePermit<'_> {
        take(&self.lanes[lane as usize], count.min(PLACES) as u32).await
    }

    /// Reads a request, unless it is over `limit_bytes` or does not arrive whole. A large one waits
    /// for room first. Keep the room until the request is answered.
    pub(super) async fn read(
        &self,
        body: Body,
        limit_bytes: usize,
    ) -> Option<(Bytes, Option<SemaphorePermit<'_>>)> {
        let announced = body.size_hint().exact().and_then(|bytes| usize::try_from(bytes).ok());
        if announced.is_some_and(|bytes| bytes <= SMALL_REQUEST_BYTES) {
            return Some((to_bytes(body, SMALL_REQUEST_BYTES).await.ok()?, None));
        }
        let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::new());
        // One that gives no length counts as small until it is not, and then as the longest.
        while announced.is_none() && bytes.len() <= SMALL_REQUEST_BYTES {
            let Some(chunk) = chunks.next().await else { return Some((bytes.into(), None)) };
            bytes.extend_from_slice(&chunk.ok()?);
        }
        let most_bytes = Some(announced.unwrap_or(limit_bytes)).filter(|it| *it <= limit_bytes)?;
        let room = take(&self.large_requests, most_bytes.min(LARGE_REQUESTS_BYTES) as u32).await;
        bytes.reserve_exact(announced.unwrap_or(0));
        while let Some(chunk) = timeout(UPLOAD_TIMEOUT, chunks.next()).await.ok()? {
            bytes.extend_from_slice(&chunk.ok()?);
            if bytes.len() > most_bytes {
                return None;
            }
        }
        Some((bytes.into(), Some(room)))
    }
}

async fn take(semaphore: &Semaphore, permits: u32) -> SemaphorePermit<'_> {
    semaphore.acquire_many(permits).await.expect("it is never closed")
}

#[cfg(test)]
mod tests {
    use std::io;

    use futures_util::future::join;
    use futures_util::{FutureExt, stream};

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

    const LIMIT: usize = LARGE_REQUESTS_BYTES;

    fn announced(bytes: usize) -> Body {
        vec![0; bytes].into()
    }

    fn chunked(bytes: usize) -> Body {
        Body::from_stream(stream::iter([vec![0; bytes - 1], vec![0]].map(io::Result::Ok)))
    }

    #[tokio::test]
    async fn only_large_requests_wait_to_be_read_whether_or_not_they_give_their_length() {
        let admission = Admission::new();
        for body in [announced, chunked] {
            let read = |bytes| admission.read(body(bytes), LIMIT).now_or_never();
            let (block, _room) = read(LIMIT).flatten().unwrap();
            assert_eq!(block.len(), LIMIT);
            assert!(read(SMALL_REQUEST_BYTES + 1).is_none());
            assert!(read(SMALL_REQUEST_BYTES).flatten().is_some());
        }
        assert!(admission.read(chunked(LIMIT + 1), LIMIT).await.is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_stops_half_way_loses_its_room() {
        let admission = Admission::new();
        let start = stream::iter([io::Result::Ok(vec![0; SMALL_REQUEST_BYTES + 1])]);
        let stalled = admission.read(Body::from_stream(start.chain(stream::pending())), LIMIT);
        let (stalled, next) = join(stalled, admission.read(announced(LIMIT), LIMIT)).await;
        assert!(stalled.is_none() && next.is_some());
    }
}
