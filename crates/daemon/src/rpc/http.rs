//! The HTTP side: connections, authentication, size limits and routes.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use axum::Router;
use axum::body::Bytes;
use axum::extract::{Extension, Request, State};
use axum::http::header::{AUTHORIZATION, CONNECTION, CONTENT_TYPE, HOST, ORIGIN, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use futures_util::future::select;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::GracefulShutdown;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use super::auth::Gate;
use super::company::Rhythm;
use super::strangers::{Caller, MAX_STRANGERS, Strangers};
use super::{Backend, batch, dashboard, events, health, metrics};

/// Stops clients from using up the file descriptors that peers and the disk need. Strangers come on
/// top.
const MAX_CONNECTIONS: usize = 4_096;
/// Stops clients that are gone from holding those slots for ever.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// Stops a stranger from holding a large buffer. Browsers send the longest heads, with cookies.
const MAX_HEAD_BYTES: usize = 32 << 10;
/// Connections accepted before the others get a turn, so that each is read long before enough have
/// followed to displace it.
const ACCEPTS_PER_TURN: u64 = 16;
/// Makes guessing a password slow.
const WRONG_PASSWORD_DELAY: Duration = Duration::from_millis(250);
/// How long replies that are under way get to leave, once the node stops.
const SHUTDOWN_GRACE: Duration = Duration::from_secs(1);
/// `accept` fails when the process is out of descriptors, and then fails again at once.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
const LARGE_REPLY_BYTES: usize = 1 << 20;

/// Listens with a long queue. The usual 128 would make a burst of clients wait a second to retry.
pub(crate) fn bind(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(MAX_CONNECTIONS as u32)?.into_std()
}

/// Serves connections until the server is told to stop.
pub(super) async fn serve(listener: TcpListener, gate: Gate, backend: Backend) {
    let routes = Router::new()
        .route("/", post(call))
        .route("/events", get(events::stream))
        .route("/health", get(health::report))
        .route("/metrics", get(metrics::scrape))
        .merge(dashboard::routes())
        .with_state(backend.clone());
    let (routes, gate) = (TowerToHyperService::new(routes), Arc::new(gate));
    let respond = move |caller: &Caller, request: Request<_>| {
        let response = is_allowed(&gate, caller, &request).then(|| routes.call(request));
        let is_stranger = !caller.is_admitted();
        async move {
            let Ok(mut response) = match response {
                Some(response) => response.await,
                None => Ok(turn_away().await),
            };
            if is_stranger {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(response)
        }
    };

    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).title_case_headers(true);
    http.max_header_size(MAX_HEAD_BYTES);
    let slots = Arc::new(Semaphore::new(MAX_CONNECTIONS + MAX_STRANGERS));
    let (strangers, connections) = (Strangers::default(), GracefulShutdown::new());
    let accept = async {
        for attempt in 0_u64.. {
            if attempt.is_multiple_of(ACCEPTS_PER_TURN) {
                yield_now().await;
            }
            let Ok(slot) = slots.clone().acquire_owned().await else { return };
            let Ok((stream, address)) = listener.accept().await else {
                if !strangers.evict() {
                    sleep(ACCEPT_RETRY).await;
                }
                yield_now().await;
                continue;
            };
            // Only a connection that is already dead refuses this, and the first read will say so.
            stream.set_nodelay(true).ok();
            let caller = Arc::new(strangers.enter(address));
            let (respond, rhythm, asker) = (respond.clone(), Rhythm::default(), caller.clone());
            let service = service_fn(move |mut request: Request<_>| {
                request.extensions_mut().insert(rhythm.clone());
                respond(&asker, request)
            });
            let connection = http.serve_connection(TokioIo::new(stream), service);
            let connection = connections.watch(connection);
            // The connection is polled first, so a request that has arrived always counts.
            tokio::spawn(async move {
                select(pin!(connection), pin!(caller.overstayed())).await;
                drop(slot);
            });
        }
    };
    backend.stopping.run_until_cancelled(accept).await;
    timeout(SHUTDOWN_GRACE, connections.shutdown()).await.ok();
}

/// Decided from the head alone, so that a stranger's body is never read. `/health` is open,
/// because the probes that ask it rarely carry credentials, and it shows nothing private.
fn is_allowed<B>(gate: &Gate, caller: &Caller, request: &Request<B>) -> bool {
    caller.note_request();
    let has_password =
        request.headers().get(AUTHORIZATION).is_some_and(|value| gate.admits(value.as_bytes()));
    if has_password {
        caller.admit();
    }
    has_password || request.uri().path() == "/health"
}

async fn turn_away() -> Response {
    sleep(WRONG_PASSWORD_DELAY).await;
    let challenge = [(WWW_AUTHENTICATE, r#"Basic realm="jsonrpc""#)];
    (StatusCode::UNAUTHORIZED, challenge, "Wrong or missing credentials\n").into_response()
}

/// The request's `Content-Type` is ignored: clients send several, or none.
async fn call(
    State(backend): State<Backend>,
    Extension(rhythm): Extension<Rhythm>,
    request: Request,
) -> Response {
    if is_from_another_site(request.headers()) {
        return (StatusCode::FORBIDDEN, "Another site's page may not call this node\n")
            .into_response();
    }
    let limit = backend.max_request_bytes;
    let Some((body, _room)) = backend.admission.read(request.into_body(), limit).await else {
        let complaint = format!("A request is limited to {limit} bytes, and must arrive whole\n");
        return (StatusCode::PAYLOAD_TOO_LARGE, complaint).into_response();
    };
    let (status, json) = batch::run(&backend, body, rhythm.note_call()).await;
    rhythm.note_reply();
    (status, [(CONTENT_TYPE, "application/json")], Bytes::from_owner(Sent(json))).into_response()
}

/// A browser that has opened the dashboard adds the password to every request for this address,
/// whichever page makes it. It also names that page's origin, which other clients do not.
fn is_from_another_site(headers: &HeaderMap) -> bool {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    text(ORIGIN).is_some_and(|origin| {
        origin.split_once("://").is_none_or(|(_, host)| Some(host) != text(HOST))
    })
}

/// A reply's bytes. Handing a large buffer back to the system takes long enough to hold up every
/// other connection, so a worker does that.
struct Sent(Vec<u8>);

impl AsRef<[u8]> for Sent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Sent {
    fn drop(&mut self) {
        if self.0.len() > LARGE_REPLY_BYTES
            && let Ok(runtime) = Handle::try_current()
        {
            let bytes = mem::take(&mut self.0);
            runtime.spawn_blocking(|| drop(bytes));
        }
    }
}
