//! Taking connections, and turning away those without the password.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{AUTHORIZATION, CONNECTION, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::accept_queue::AcceptQueue;
use crate::auth::{Authenticator, Role};
use crate::files::room_for_strangers;
use crate::stalls::Impatient;
use crate::strangers::{Caller, Dismissal, Strangers};
use crate::text::Budget;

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
/// The last words to a connection that has sent no request. Its client may be sending one just now,
/// and learns from this that it can safely send it again.
const NO_REQUEST: &[u8] =
    b"HTTP/1.1 408 Request Timeout\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

/// Listens with a long queue. The usual 128 would make a burst of clients wait a second to retry.
pub fn bind(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(MAX_CONNECTIONS as u32)?.into_std()
}

/// Serves clients until `stopping` is cancelled. `POST /` goes straight to `call`, with a `C` that is
/// the connection's own, and all else to `routes`. `budget` is that of the replies.
pub async fn serve<C, F>(
    listener: TcpListener,
    authenticator: Authenticator,
    call: impl Fn(C, Role, Request) -> F + Clone + Send + 'static,
    routes: Router,
    budget: Budget,
    stopping: CancellationToken,
) where
    C: Clone + Default + Send + 'static,
    F: Future<Output = Response> + Send + 'static,
{
    let (routes, authenticator) = (TowerToHyperService::new(routes), Arc::new(authenticator));
    let respond = move |caller: &Caller, context: &C, request: Request<Incoming>| {
        let (method, path) = (request.method(), request.uri().path());
        let role = admit(&authenticator, caller, request.headers());
        // `/health` is open, because the probes that ask it rarely carry credentials, and it shows
        // nothing private.
        let response = match role {
            Some(role) if method == Method::POST && path == "/" => {
                call(context.clone(), role, request.map(Body::new)).boxed()
            }
            None if path != "/health" => turn_away().boxed(),
            _ => routes.call(request).map(|Ok(response)| response).boxed(),
        };
        let is_stranger = !caller.is_admitted();
        async move {
            let mut response = response.await;
            if is_stranger {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(response)
        }
    };

    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).title_case_headers(true);
    http.max_header_size(MAX_HEAD_BYTES);
    let room = room_for_strangers();
    let slot_count = MAX_CONNECTIONS + room;
    let (slots, strangers) = (Arc::new(Semaphore::new(slot_count)), Strangers::new(room));
    let accept = async {
        let mut accept_queue =
            AcceptQueue::new(listener, room / 4).expect("a new process has a descriptor to spare");
        for attempt in 0_u64.. {
            if attempt.is_multiple_of(ACCEPTS_PER_TURN) {
                yield_now().await;
            }
            let Ok(slot) = slots.clone().acquire_owned().await else { return };
            let Ok((stream, address)) = accept_queue.next(strangers.is_full()).await else {
                if !strangers.evict() {
                    sleep(ACCEPT_RETRY).await;
                }
                yield_now().await;
                continue;
            };
            // Only a connection that is already dead refuses this, and the first read will say so.
            stream.set_nodelay(true).ok();
            let caller = Arc::new(strangers.enter(address));
            let (respond, context, asker) = (respond.clone(), C::default(), caller.clone());
            let service = service_fn(move |request| respond(&asker, &context, request));
            let stream = Impatient::new(stream, IDLE_TIMEOUT, budget.clone());
            let mut connection = http.serve_connection(TokioIo::new(stream), service);
            let stopping = stopping.child_token();
            tokio::spawn(async move {
                // The connection is polled first, so a request that has arrived always counts.
                tokio::select! {
                    biased;
                    _ = &mut connection => {}
                    dismissal = caller.overstayed() => if dismissal == Dismissal::Silent {
                        connection.into_parts().io.inner().stream.try_write(NO_REQUEST).ok();
                    },
                    () = stopping.cancelled() => {
                        std::pin::Pin::new(&mut connection).graceful_shutdown();
                        connection.await.ok();
                    }
                }
                drop(slot);
            });
        }
    };
    stopping.run_until_cancelled(accept).await;
    timeout(SHUTDOWN_GRACE, slots.acquire_many(slot_count as u32)).await.ok();
}

/// Decided from the head alone, so that a stranger's body is never read.
fn admit(authenticator: &Authenticator, caller: &Caller, headers: &HeaderMap) -> Option<Role> {
    caller.note_request();
    authenticator.role(headers.get(AUTHORIZATION)?.as_bytes()).inspect(|_| caller.admit())
}

async fn turn_away() -> Response {
    sleep(WRONG_PASSWORD_DELAY).await;
    let challenge = [(WWW_AUTHENTICATE, r#"Basic realm="jsonrpc""#)];
    (StatusCode::UNAUTHORIZED, challenge, "Wrong or missing credentials\n").into_response()
}
