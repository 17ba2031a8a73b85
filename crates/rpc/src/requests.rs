//! Reading the body of a call, within bounds on memory.

use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::Request;
use axum::http::header::{HOST, ORIGIN};
use axum::http::{HeaderMap, StatusCode};
use futures_util::StreamExt;
use tokio::time::timeout;

use crate::envelope::MAX_BATCH_CALLS;
use crate::limit::{HttpClient, Limit, PROGRESS_BYTES, Permit, may_go_on};
use crate::roles::{ByRole, Role};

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

/// What one element of a list can take once it is decoded and has failed, though it be one byte long.
const ELEMENT_BYTES: usize = 512;
/// A request of so few elements takes no room for them.
const FEW_ELEMENTS: usize = SMALL_REQUEST_BYTES / ELEMENT_BYTES;
/// The elements of all other requests. Stops short batches of many calls from exhausting memory.
const ALL_ELEMENTS_BYTES: usize = 512 << 20;

/// Reads requests. Large ones take turns.
#[derive(Debug)]
pub struct Requests(ByRole<Rooms>);

#[derive(Debug)]
struct Rooms {
    limit_bytes: usize,
    /// The longest request of each lane, and its room.
    lanes: [(usize, Limit); 2],
    elements: Limit,
}

/// A request that has been read, and has room to be decoded.
#[derive(Debug)]
pub struct Upload {
    /// Its JSON.
    pub body: Bytes,
    /// The room that a large one takes. Keep that until it is answered.
    pub room: Option<Permit>,
    /// The room that one of many elements takes. Keep that until its reply has been sent.
    pub elements: Option<Permit>,
}

impl Requests {
    /// Reads requests of up to `limit_bytes`.
    pub fn new(limit_bytes: usize) -> Self {
        Self(ByRole::new(|| Rooms::new(limit_bytes)))
    }

    /// The longest request that it reads.
    pub fn limit_bytes(&self) -> usize {
        self.0[Role::Operator].limit_bytes
    }

    /// The request's body, or why it is turned away. Its `Content-Type` is ignored: clients send
    /// several, or none.
    pub async fn read(&self, request: Request, role: Role) -> Result<Upload, (StatusCode, String)> {
        if is_from_another_site(request.headers()) {
            return Err((
                StatusCode::FORBIDDEN,
                "Another site's page may not call this node\n".into(),
            ));
        }
        self.0[role].read(request.into_body()).await.ok_or_else(|| {
            if may_go_on().is_err() {
                let advice = "Not run: other clients are waiting; send it again\n";
                return (StatusCode::REQUEST_TIMEOUT, advice.into());
            }
            let limit = self.limit_bytes();
            let complaint =
                format!("A request is limited to {limit} bytes, and must arrive whole\n");
            (StatusCode::PAYLOAD_TOO_LARGE, complaint)
        })
    }
}

impl Rooms {
    fn new(limit_bytes: usize) -> Self {
        let longest = [PACKAGE_REQUEST_BYTES.min(limit_bytes), limit_bytes];
        let lanes = longest.map(|bytes| (bytes, Limit::for_bytes(LANE_BYTES)));
        Self { limit_bytes, lanes, elements: Limit::for_bytes(ALL_ELEMENTS_BYTES) }
    }

    async fn read(&self, body: Body) -> Option<Upload> {
        let (body, room) = self.read_body(body).await?;
        // Commas part the elements, and are far quicker to count.
        let count = memchr::memchr_iter(b',', &body).count().min(MAX_BATCH_CALLS);
        let (client, mut elements) = (HttpClient::current(), None);
        if count > FEW_ELEMENTS {
            let entry = self.elements.enter(count * ELEMENT_BYTES, &client);
            elements = Some(client.wait_for(entry).await?);
        }
        Some(Upload { body, room, elements })
    }

    /// `None` if it is over the limit or does not arrive whole. A large one waits for room first.
    async fn read_body(&self, body: Body) -> Option<(Bytes, Option<Permit>)> {
        let client = HttpClient::current();
        client.wait_for(self.upload(body, &client)).await?
    }

    async fn upload(&self, body: Body, client: &HttpClient) -> Option<(Bytes, Option<Permit>)> {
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
        let (mut most_bytes, mut permit) = (SMALL_REQUEST_BYTES, None);
        loop {
            let known_bytes = announced.unwrap_or(0).max(bytes.len());
            if known_bytes > most_bytes {
                let (longest_bytes, limit) =
                    self.lanes.iter().find(|lane| known_bytes <= lane.0)?;
                most_bytes = announced.unwrap_or(*longest_bytes).max(known_bytes);
                permit = Some(limit.enter(most_bytes, client).await);
                bytes.reserve_exact(announced.unwrap_or(0));
            }
            let Some(chunk) = timeout(UPLOAD_TIMEOUT, chunks.next()).await.ok()? else {
                return Some((bytes.into(), permit));
            };
            let steps_before = bytes.len() / PROGRESS_BYTES;
            bytes.extend_from_slice(&chunk.ok()?);
            if bytes.len() / PROGRESS_BYTES > steps_before {
                client.note_progress();
            }
        }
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

    use futures_util::future::{join, join_all};
    use futures_util::{FutureExt, stream};
    use tokio::task::yield_now;
    use tokio::time::sleep;

    use super::*;
    use crate::limit::{CLIENT, TURN as STALL, long_poll};

    const LIMIT: usize = LANE_BYTES;

    fn announced(bytes: usize) -> Body {
        vec![0; bytes].into()
    }

    fn chunked(bytes: usize) -> Body {
        Body::from_stream(stream::iter([vec![0; bytes - 1], vec![0]].map(io::Result::Ok)))
    }

    #[tokio::test]
    async fn only_large_requests_wait_to_be_read_whether_or_not_they_give_their_length() {
        let requests = Rooms::new(LIMIT);
        for body in [announced, chunked] {
            let read = |bytes| requests.read_body(body(bytes)).now_or_never();
            let (block, _room) = read(LIMIT).flatten().unwrap();
            assert_eq!(block.len(), LIMIT);
            assert!(read(PACKAGE_REQUEST_BYTES + 1).is_none());
            let packages = (0..LIMIT / PACKAGE_REQUEST_BYTES).map(|_| read(PACKAGE_REQUEST_BYTES));
            let _rooms = Vec::from_iter(packages.map(|read| read.flatten().unwrap()));
            assert!(read(SMALL_REQUEST_BYTES + 1).is_none());
            assert!(read(SMALL_REQUEST_BYTES).flatten().is_some());
        }
        assert!(requests.read_body(chunked(LIMIT + 1)).await.is_none());
    }

    #[tokio::test]
    async fn short_requests_of_many_elements_take_room_and_keep_no_wallet_waiting() {
        let requests = Requests::new(MAX_REQUEST_BYTES);
        let read = |elements, role| {
            let request = Request::new(Body::from(format!("[1{}]", ",1".repeat(elements))));
            requests.read(request, role).now_or_never()
        };
        let held = Vec::from_iter((0..100).map_while(|_| read(60_000, Role::Stranger)));
        assert_eq!(held.len(), ALL_ELEMENTS_BYTES / (60_000 * ELEMENT_BYTES));
        assert!(read(FEW_ELEMENTS, Role::Stranger).is_some());
        assert!(read(60_000, Role::Wallet).is_some());
    }

    /// How long a package of the greatest size waits behind uploads that stall after so many bytes.
    async fn wait_behind(count: usize, bytes: usize) -> Duration {
        let requests = Rooms::new(MAX_REQUEST_BYTES);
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
    async fn a_large_package_is_read_while_others_of_its_size_trickle_in() {
        let requests = Rooms::new(MAX_REQUEST_BYTES);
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
        assert!(is_read);
    }

    /// A body that sends what takes room at once, and the rest of its bytes one at a time.
    fn slow(rest_bytes: usize) -> Body {
        let start = stream::iter([vec![0; SMALL_REQUEST_BYTES + 1]]);
        let rest = stream::repeat(vec![0]).then(|byte| sleep(STALL / 2).map(|()| byte));
        Body::from_stream(start.chain(rest.take(rest_bytes)).map(io::Result::Ok))
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_slow_uploads_that_keep_coming_back_all_get_through() {
        let requests = Rooms::new(MAX_REQUEST_BYTES);
        let upload = async |_| while requests.read_body(slow(8)).await.is_none() {};
        timeout(UPLOAD_TIMEOUT * 5, join_all((0..100).map(upload))).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_poll_gives_up_its_room_and_work_does_not() {
        for is_poll in [true, false] {
            let (requests, start) = (Rooms::new(LIMIT), tokio::time::Instant::now());
            let holder = CLIENT.scope(HttpClient::new(), async {
                let _read = requests.read_body(announced(LIMIT)).await;
                match is_poll {
                    true => _ = long_poll(UPLOAD_TIMEOUT, std::future::pending::<()>()).await,
                    false => sleep(UPLOAD_TIMEOUT).await,
                }
                may_go_on().is_ok()
            });
            let (may_go_on, next) = join(holder, requests.read_body(announced(LIMIT))).await;
            assert!(next.is_some() && may_go_on != is_poll);
            assert_eq!(start.elapsed() < UPLOAD_TIMEOUT, is_poll);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_package_is_read_behind_a_long_line_of_trickles() {
        let requests = Rooms::new(MAX_REQUEST_BYTES);
        let trickles = (0..1_000).map(|_| requests.read_body(slow(usize::MAX)));
        let package = sleep(STALL).then(|()| requests.read_body(announced(1 << 20)));
        let start = tokio::time::Instant::now();
        tokio::select! {
            _ = timeout(UPLOAD_TIMEOUT * 10, package) => {}
            _ = join_all(trickles) => {}
        }
        let wait = start.elapsed();
        assert!(wait < 4 * STALL, "{wait:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_package_on_a_slow_link_keeps_its_room_in_a_long_line() {
        let requests = Rooms::new(MAX_REQUEST_BYTES);
        let trickles = || join_all((0..500).map(|_| requests.read_body(slow(usize::MAX))));
        // It takes 200 KiB a second.
        let pieces =
            stream::repeat(vec![0; 10 << 10]).then(|piece| sleep(STALL / 100).map(|()| piece));
        let package = requests.read_body(Body::from_stream(pieces.take(80).map(io::Result::Ok)));
        tokio::select! {
            read = package => assert!(read.is_some()),
            _ = join(trickles(), sleep(STALL / 2).then(|()| trickles())) => unreachable!(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_stops_half_way_loses_its_room() {
        let requests = Rooms::new(LIMIT);
        let start = stream::iter([io::Result::Ok(vec![0; SMALL_REQUEST_BYTES + 1])]);
        let stalled = requests.read_body(Body::from_stream(start.chain(stream::pending())));
        let (stalled, next) = join(stalled, requests.read_body(announced(LIMIT))).await;
        assert!(stalled.is_none() && next.is_some());
        let small = requests.read_body(Body::from_stream(stream::pending::<io::Result<Bytes>>()));
        assert!(timeout(UPLOAD_TIMEOUT * 2, small).await.unwrap().is_none());
    }
}
