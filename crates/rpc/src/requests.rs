//! Reading the body of a call, within bounds on memory.

use std::time::Duration;

use axum::body::{Body, BodyDataStream, Bytes, HttpBody, to_bytes};
use axum::extract::Request;
use axum::http::header::{HOST, ORIGIN};
use axum::http::{HeaderMap, StatusCode};
use futures_util::StreamExt;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// Stops one request from exhausting memory. It is Core's limit, and fits any package.
pub const MAX_REQUEST_BYTES: usize = 32 << 20;
/// A request up to this size never waits to be read. The limit on connections bounds those.
const SMALL_REQUEST_BYTES: usize = 128 << 10;
/// Any package fits in a request of this size, and those wait only for each other.
const PACKAGE_REQUEST_BYTES: usize = 2 << 20;
/// All those together, and as much for all longer ones. Stops many clients with long batches from
/// exhausting memory.
const LANE_BYTES: usize = 64 << 20;
/// Stops a client that is paused or cut off half way from keeping its place, or that room.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// The same while others are waiting for that room.
const STALL: Duration = Duration::from_secs(5);

/// Reads requests. Large ones take turns.
#[derive(Debug)]
pub struct Requests {
    limit_bytes: usize,
    /// The longest request of each lane, and its free room.
    lanes: [(usize, Semaphore); 2],
}

/// The room that a large request takes. Keep it until the request is answered.
pub type Room<'a> = Option<SemaphorePermit<'a>>;

impl Requests {
    /// Reads requests of up to `limit_bytes`.
    pub fn new(limit_bytes: usize) -> Self {
        let longest = [PACKAGE_REQUEST_BYTES.min(limit_bytes), limit_bytes];
        Self { limit_bytes, lanes: longest.map(|bytes| (bytes, Semaphore::new(LANE_BYTES))) }
    }

    /// The request's body, or why it is turned away. Its `Content-Type` is ignored: clients send
    /// several, or none.
    pub async fn read(&self, request: Request) -> Result<(Bytes, Room<'_>), (StatusCode, String)> {
        if is_from_another_site(request.headers()) {
            return Err((
                StatusCode::FORBIDDEN,
                "Another site's page may not call this node\n".into(),
            ));
        }
        self.read_body(request.into_body()).await.ok_or_else(|| {
            let limit = self.limit_bytes;
            let complaint =
                format!("A request is limited to {limit} bytes, and must arrive whole\n");
            (StatusCode::PAYLOAD_TOO_LARGE, complaint)
        })
    }

    /// `None` if it is over the limit or does not arrive whole. A large one waits for room first.
    async fn read_body(&self, body: Body) -> Option<(Bytes, Room<'_>)> {
        let announced = body.size_hint().exact().and_then(|bytes| usize::try_from(bytes).ok());
        if announced.is_some_and(|bytes| bytes <= SMALL_REQUEST_BYTES) {
            let bytes = timeout(UPLOAD_TIMEOUT, to_bytes(body, SMALL_REQUEST_BYTES)).await;
            return Some((bytes.ok()?.ok()?, None));
        }
        if announced.is_some_and(|bytes| bytes > self.limit_bytes) {
            return None;
        }
        let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::new());
        // One that gives no length counts as small until it is not, and then as the longest of each size.
        let (mut most_bytes, mut lane, mut room) = (SMALL_REQUEST_BYTES, None, None);
        loop {
            let known_bytes = announced.unwrap_or(0).max(bytes.len());
            if known_bytes > most_bytes {
                let (longest_bytes, free) = self.lanes.iter().find(|it| known_bytes <= it.0)?;
                most_bytes = announced.unwrap_or(*longest_bytes).max(known_bytes);
                room = Some(free.acquire_many(most_bytes.min(LANE_BYTES) as u32).await.ok()?);
                lane = Some(free);
                bytes.reserve_exact(announced.unwrap_or(0));
            }
            let Some(chunk) = next_chunk(&mut chunks, lane).await? else {
                return Some((bytes.into(), room));
            };
            bytes.extend_from_slice(&chunk);
        }
    }
}

/// The inner `None` is the body's end. One that has stalled makes way as soon as its `lane` is full.
async fn next_chunk(
    chunks: &mut BodyDataStream,
    lane: Option<&Semaphore>,
) -> Option<Option<Bytes>> {
    for _ in 0..UPLOAD_TIMEOUT.as_secs() / STALL.as_secs() {
        match timeout(STALL, chunks.next()).await {
            Ok(chunk) => return chunk.transpose().ok(),
            // Whoever waits has been promised all that is free.
            Err(_) if lane.is_some_and(|it| it.available_permits() == 0) => break,
            Err(_) => {}
        }
    }
    None
}

/// A browser that has opened the dashboard adds the password to every request for this address,
/// whichever page makes it. It also names that page's origin, which other clients do not.
fn is_from_another_site(headers: &HeaderMap) -> bool {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    text(ORIGIN).is_some_and(|origin| {
        origin.split_once("://").is_none_or(|(_, host)| Some(host) != text(HOST))
    })
}

#[cfg(test)]
mod tests {
    use std::io;

    use futures_util::future::{join, join_all};
    use futures_util::{FutureExt, stream};
    use tokio::task::yield_now;
    use tokio::time::sleep;

    use super::*;

    const LIMIT: usize = LANE_BYTES;

    fn announced(bytes: usize) -> Body {
        vec![0; bytes].into()
    }

    fn chunked(bytes: usize) -> Body {
        Body::from_stream(stream::iter([vec![0; bytes - 1], vec![0]].map(io::Result::Ok)))
    }

    #[tokio::test]
    async fn only_large_requests_wait_to_be_read_whether_or_not_they_give_their_length() {
        let requests = Requests::new(LIMIT);
        for body in [announced, chunked] {
            let read = |bytes| requests.read_body(body(bytes)).now_or_never();
            let (block, _room) = read(LIMIT).flatten().unwrap();
            assert_eq!(block.len(), LIMIT);
            assert!(read(PACKAGE_REQUEST_BYTES + 1).is_none());
            let packages = (0..LIMIT / PACKAGE_REQUEST_BYTES).map(|_| read(PACKAGE_REQUEST_BYTES));
            let _rooms = Vec::from_iter(packages.map(|it| it.flatten().unwrap()));
            assert!(read(SMALL_REQUEST_BYTES + 1).is_none());
            assert!(read(SMALL_REQUEST_BYTES).flatten().is_some());
        }
        assert!(requests.read_body(chunked(LIMIT + 1)).await.is_none());
    }

    /// How long a package of the greatest size waits behind uploads that stall after so many bytes.
    async fn wait_behind(count: usize, bytes: usize) -> Duration {
        let requests = Requests::new(MAX_REQUEST_BYTES);
        let stalled = |_| {
            let start = stream::iter([io::Result::Ok(vec![0; bytes])]);
            requests.read_body(Body::from_stream(start.chain(stream::pending())))
        };
        let start = tokio::time::Instant::now();
        let package = async {
            requests.read_body(announced(1 << 20)).await.unwrap();
            start.elapsed()
        };
        join(join_all((0..count).map(stalled)), yield_now().then(|()| package)).await.1
    }

    #[tokio::test(start_paused = true)]
    async fn a_package_waits_for_no_long_upload_and_only_briefly_for_others_of_its_size() {
        assert_eq!(wait_behind(3, MAX_REQUEST_BYTES / 2).await, Duration::ZERO);
        assert!(wait_behind(32, 1 << 20).await < Duration::from_secs(6));
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known bug trickled-uploads-hold-up-a-large-rescue")]
    async fn a_large_package_is_read_while_others_of_its_size_trickle_in() {
        let requests = Requests::new(MAX_REQUEST_BYTES);
        let trickle = |_| {
            let start = stream::iter([vec![0; SMALL_REQUEST_BYTES + 1]]);
            let rest = stream::repeat(vec![0]).then(|byte| sleep(STALL / 2).map(|()| byte));
            requests.read_body(Body::from_stream(start.chain(rest).map(io::Result::Ok)))
        };
        let trickles = join_all((0..LANE_BYTES / PACKAGE_REQUEST_BYTES).map(trickle));
        let package = sleep(STALL).then(|()| requests.read_body(announced(1 << 20)));
        let is_read = tokio::select! {
            read = timeout(UPLOAD_TIMEOUT * 2, package) => read.is_ok(),
            _ = trickles => true,
        };
        assert!(is_read, "known bug trickled-uploads-hold-up-a-large-rescue");
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_stops_half_way_loses_its_room() {
        let requests = Requests::new(LIMIT);
        let start = stream::iter([io::Result::Ok(vec![0; SMALL_REQUEST_BYTES + 1])]);
        let stalled = requests.read_body(Body::from_stream(start.chain(stream::pending())));
        let (stalled, next) = join(stalled, requests.read_body(announced(LIMIT))).await;
        assert!(stalled.is_none() && next.is_some());
        let small = requests.read_body(Body::from_stream(stream::pending::<io::Result<Bytes>>()));
        assert!(timeout(UPLOAD_TIMEOUT * 2, small).await.unwrap().is_none());
    }
}
