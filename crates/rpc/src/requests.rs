//! Reading the body of a call, within bounds on memory.

use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody, to_bytes};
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
/// All larger requests together. Stops many clients with long batches from exhausting memory.
const LARGE_REQUESTS_BYTES: usize = 64 << 20;
/// Stops a client that is paused or cut off half way from keeping its place, or that room.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);

/// Reads requests. Large ones take turns.
#[derive(Debug)]
pub struct Requests {
    limit_bytes: usize,
    large_requests: Semaphore,
}

/// The room that a large request takes. Keep it until the request is answered.
pub type Room<'a> = Option<SemaphorePermit<'a>>;

impl Requests {
    /// Reads requests of up to `limit_bytes`.
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, large_requests: Semaphore::new(LARGE_REQUESTS_BYTES) }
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
        let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::new());
        // One that gives no length counts as small until it is not, and then as the longest.
        while announced.is_none() && bytes.len() <= SMALL_REQUEST_BYTES {
            let Some(chunk) = timeout(UPLOAD_TIMEOUT, chunks.next()).await.ok()? else {
                return Some((bytes.into(), None));
            };
            bytes.extend_from_slice(&chunk.ok()?);
        }
        let most_bytes =
            Some(announced.unwrap_or(self.limit_bytes)).filter(|it| *it <= self.limit_bytes)?;
        let room = self
            .large_requests
            .acquire_many(most_bytes.min(LARGE_REQUESTS_BYTES) as u32)
            .await
            .ok()?;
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

    use futures_util::future::join;
    use futures_util::{FutureExt, stream};

    use super::*;

    const LIMIT: usize = LARGE_REQUESTS_BYTES;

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
            assert!(read(SMALL_REQUEST_BYTES + 1).is_none());
            assert!(read(SMALL_REQUEST_BYTES).flatten().is_some());
        }
        assert!(requests.read_body(chunked(LIMIT + 1)).await.is_none());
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
