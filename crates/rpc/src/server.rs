//! Taking connections, and turning away those without the password.

use std::convert::Infallible;
use std::future::{poll_fn, ready};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{AUTHORIZATION, CONNECTION, CONTENT_TYPE, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{HttpService, Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::accept_queue::AcceptQueue;
use crate::auth::{Access, Authenticator, Pass, Role};
use crate::files::{room_for_clients, room_for_strangers};
use crate::half_close::{Exchange, HalfOpen};
use crate::handshakes::{self, Stream};
use crate::limit::{CLIENT, HttpClient, Limit, Permit, may_go_on};
use crate::roles::Denial;
use crate::stalls::Impatient;
use crate::strangers::{Caller, Dismissal, Strangers};
use crate::text::Budget;
use crate::tls::Certificate;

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
/// How long the rest of a refused request may take to arrive, and how long it may pause.
const LINGER_LIMIT: Duration = Duration::from_secs(30);
const LINGER_SILENCE: Duration = Duration::from_secs(2);
/// `accept` fails when the process is out of descriptors, and then fails again at once.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// The last words to a connection that has sent no request. Its client may be sending one just now,
/// and learns from this that it can safely send it again.
const NO_REQUEST: &[u8] =
    b"HTTP/1.1 408 Request Timeout\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
const ONLY_CALLS: Denial = (StatusCode::FORBIDDEN, "The stranger role allows only POST /\n");
const NO_SUCH_PATH: Denial = (StatusCode::NOT_FOUND, "No such path: send calls to POST /\n");

/// Listens with a long queue. The usual 128 would make a burst of clients wait a second to retry.
pub fn bind(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(MAX_CONNECTIONS as u32)?.into_std()
}

/// Serves clients until `stopping` is cancelled. `POST /` goes straight to `call`, with a `C` that is
/// the connection's own, and all else to `routes`. `budget` is that of the replies. With a `certificate`
/// it takes only TLS.
pub async fn serve<C, F>(
    listener: TcpListener,
    certificate: Option<Certificate>,
    authenticator: Authenticator,
    call: impl Fn(C, Role, Request) -> F + Clone + Send + Unpin + 'static,
    routes: Router,
    budget: Budget,
    stopping: CancellationToken,
) where
    C: Clone + Default + Send + Unpin + 'static,
    F: Future<Output = Response> + Send + 'static,
{
    let respond = responder(authenticator, call, routes);
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).title_case_headers(true);
    http.max_header_size(MAX_HEAD_BYTES);
    let limit = room_for_strangers();
    let clients = MAX_CONNECTIONS.min(room_for_clients());
    if clients < MAX_CONNECTIONS {
        tracing::warn!(clients, "the open-file limit caps RPC connections: raise `ulimit -n`");
    }
    let slots = if cfg!(test) {
        Limit::for_connections(3, 3)
    } else {
        Limit::for_connections(clients + limit, MAX_CONNECTIONS)
    };
    let strangers = Strangers::new(limit);
    let accept = async {
        let mut accept_queue =
            AcceptQueue::new(listener, limit / 4).expect("a new process has a descriptor to spare");
        for attempt in 0_u64.. {
            if attempt.is_multiple_of(ACCEPTS_PER_TURN) {
                yield_now().await;
            }
            let Ok((stream, address)) = accept_queue.next(strangers.is_full()).await else {
                if !strangers.evict() {
                    _ = timeout(ACCEPT_RETRY, slots.until_one_makes_way()).await;
                }
                yield_now().await;
                continue;
            };
            let client = HttpClient::new();
            let slot = slots.enter(1, &client).await;
            // Only a connection that is already dead refuses this, and the first read will say so.
            stream.set_nodelay(true).ok();
            let caller = Arc::new(strangers.enter(address));
            let (respond, context, asker) = (respond.clone(), C::default(), caller.clone());
            let (slot, served) = (Arc::new(slot), client.clone());
            let exchange = Arc::<Exchange>::default();
            let (held, answered) = (slot.clone(), exchange.clone());
            let service = service_fn(move |request| {
                served.begin_turn();
                answered.begin();
                let response = respond(&asker, &context, request);
                finish(response, asker.clone(), held.clone(), served.clone(), answered.clone())
                    .boxed()
            });
            let stream = Impatient::new(stream, IDLE_TIMEOUT, budget.clone());
            let opening = handshakes::open(stream, certificate.clone());
            let (http, stopping) = (http.clone(), stopping.child_token());
            tokio::spawn(CLIENT.scope(client.clone(), async move {
                let stream = tokio::select! {
                    biased;
                    stream = opening => stream.ok(),
                    _ = stopping.run_until_cancelled(caller.overstayed_handshake()) => None,
                };
                let Some(stream) = stream else { return };
                let stream = HalfOpen::new(stream, exchange, client.clone());
                let connection = http.serve_connection(TokioIo::new(stream), service);
                attend(connection, caller, slot, client, stopping).await;
            }));
        }
    };
    stopping.run_until_cancelled(accept).await;
    timeout(SHUTDOWN_GRACE, slots.until_empty()).await.ok();
}

/// Checks a request's password, and hands it on.
fn responder<C: Clone, F: Future<Output = Response> + Send + 'static>(
    authenticator: Authenticator,
    call: impl Fn(C, Role, Request) -> F + Clone,
    routes: Router,
) -> impl Fn(&Caller, &C, Request<Incoming>) -> BoxFuture<'static, Response> + Clone {
    let routes = TowerToHyperService::new(routes.fallback(NO_SUCH_PATH));
    let authenticator = Arc::new(authenticator);
    move |caller: &Caller, context: &C, mut request: Request<Incoming>| {
        let pass = admit(&authenticator, caller, request.headers());
        let pass = pass.map(|pass| pass.lowered_by(request.headers()));
        let role = pass.map(|pass| {
            let (role, pass) = pass.map(|pass| (pass.role, pass))?;
            // Most calls need only their role, and are spared the allocation.
            if pass.account.is_some() || request.method() != Method::POST {
                request.extensions_mut().insert(pass);
            }
            Ok::<_, Denial>(role)
        });
        let (method, path) = (request.method(), request.uri().path());
        let needed = if path == "/events" { Access::Records } else { Access::Read };
        match role {
            // `/health` is open, because the probes that ask it rarely carry credentials, and it
            // shows nothing private.
            _ if path == "/health" => routes.call(request).map(|Ok(response)| response).boxed(),
            None => turn_away().boxed(),
            Some(Err(denial)) => ready(denial.into_response()).boxed(),
            Some(Ok(role)) if method == Method::POST && is_rpc_path(path) => {
                call(context.clone(), role, request.map(Body::new)).boxed()
            }
            Some(Ok(role)) if role.may(needed) => {
                routes.call(request).map(|Ok(response)| response).boxed()
            }
            Some(Ok(_)) => ready(ONLY_CALLS.into_response()).boxed(),
        }
    }
}

/// Serves one connection until it ends, or must go.
async fn attend<S>(
    mut connection: http1::Connection<TokioIo<HalfOpen<Stream>>, S>,
    caller: Arc<Caller>,
    _slot: Arc<Permit>,
    client: HttpClient,
    stopping: CancellationToken,
) where
    S: HttpService<Incoming, ResBody = Body, Error = Infallible, Future: Unpin> + Unpin,
{
    // The connection is polled first, so a request that has arrived always counts.
    let is_silent = tokio::select! {
        biased;
        end = &mut connection => {
            if caller.was_refused() || end.is_err_and(|error| error.is_parse()) {
                let stream = connection.into_parts().io.into_inner().stream;
                tokio::select! {
                    () = linger(stream) => {}
                    _ = caller.overstayed() => {}
                    _ = stopping.run_until_cancelled(client.until_asked_to_leave()) => {}
                }
            }
            return;
        }
        dismissal = caller.overstayed() => dismissal == Dismissal::Silent,
        _ = stopping.run_until_cancelled(client.until_asked_to_leave()) => {
            std::pin::Pin::new(&mut connection).graceful_shutdown();
            tokio::select! {
                biased;
                end = poll_fn(|cx| connection.poll_without_shutdown(cx)) => {
                    end.is_ok() && client.is_overdue()
                }
                () = client.until_overdue() => false,
            }
        }
    };
    if is_silent && !stopping.is_cancelled() {
        let mut stream = connection.into_parts().io.into_inner().stream;
        _ = unconstrained(stream.write_all(NO_REQUEST)).now_or_never();
    }
}

/// Throws away the rest of a refused request. A socket that is closed with bytes unread is reset, and
/// its client would see a broken connection in place of the reason.
async fn linger(mut stream: Stream) {
    let mut scrap = vec![0; 16 << 10];
    let discard =
        async { while let Ok(Ok(1..)) = timeout(LINGER_SILENCE, stream.read(&mut scrap)).await {} };
    timeout(LINGER_LIMIT, discard).await.ok();
}

/// Clients of Core name their wallet in the path, and Core answers a node's methods there too.
fn is_rpc_path(path: &str) -> bool {
    path == "/" || path.starts_with("/wallet/")
}

/// Decided from the head alone, so that a stranger's body is never kept.
fn admit(authenticator: &Authenticator, caller: &Caller, headers: &HeaderMap) -> Option<Pass> {
    caller.note_request();
    authenticator.pass(headers.get(AUTHORIZATION)?.as_bytes()).inspect(|_| caller.admit())
}

/// A stranger gets one answer on each connection, and so does a client that is in a newcomer's way.
async fn finish(
    response: impl Future<Output = Response>,
    caller: Arc<Caller>,
    slot: Arc<Permit>,
    client: HttpClient,
    exchange: Arc<Exchange>,
) -> Result<Response, Infallible> {
    let mut response = response.await;
    client.begin_turn();
    // 408 makes way for another client, who must not wait for the rest of this request.
    let status = response.status();
    caller.note_answer(status.is_client_error() && status != StatusCode::REQUEST_TIMEOUT);
    let is_endless =
        response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "text/event-stream");
    if exchange.finish(is_endless)
        || !caller.is_admitted()
        || slot.is_in_the_way()
        || may_go_on().is_err()
    {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(response)
}

async fn turn_away() -> Response {
    sleep(WRONG_PASSWORD_DELAY).await;
    let challenge = [(WWW_AUTHENTICATE, r#"Basic realm="jsonrpc""#)];
    (StatusCode::UNAUTHORIZED, challenge, "Wrong or missing credentials\n").into_response()
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::io::Write;

    use futures_util::future::join_all;
    use tokio::net::TcpStream;

    use super::*;
    use crate::auth::Auth;
    use crate::limit::{TURN, long_poll};
    use crate::requests::Requests;

    /// More than a socket's buffers hold.
    const LONG_REPLY_BYTES: usize = 32 << 20;

    /// A server with three slots. A request's query says how it is answered.
    fn start() -> SocketAddr {
        let listener = TcpListener::from_std(bind(([127, 0, 0, 1], 0).into()).unwrap()).unwrap();
        let address = listener.local_addr().unwrap();
        let authenticator = Authenticator::new(&Auth::Password("a:b".into())).unwrap();
        let call = |(), _, request: Request| async move {
            let query = request.uri().query().map(str::to_owned);
            let read = async { Requests::new(0).read(request, Role::Wallet).await.map(drop) };
            match query.as_deref() {
                Some("poll") => {
                    let poll = read.then(|_| long_poll(Duration::MAX, pending::<()>()));
                    poll.map(|_| StatusCode::OK).await.into_response()
                }
                Some("work") => {
                    read.then(|_| sleep(TURN * 2)).map(|()| StatusCode::OK).await.into_response()
                }
                Some("report") => read
                    .then(|_| sleep(TURN / 10))
                    .map(|()| vec![1; LONG_REPLY_BYTES])
                    .await
                    .into_response(),
                Some("upload") => read.await.into_response(),
                Some("never") => pending().await,
                Some("long") => vec![1; LONG_REPLY_BYTES].into_response(),
                _ => ().into_response(),
            }
        };
        let (routes, budget, stopping) = Default::default();
        tokio::spawn(serve(listener, None, authenticator, call, routes, budget, stopping));
        address
    }

    fn head(query: &str) -> String {
        let length = usize::from(query == "upload");
        format!(
            "POST /?{query} HTTP/1.1\r\nAuthorization: Basic YTpi\r\nContent-Length: {length}\r\n\r\n"
        )
    }

    /// The head of the next answer, or nothing if the connection has ended.
    async fn answer(stream: &mut TcpStream) -> String {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n")
            && let Ok(byte) = stream.read_u8().await
        {
            head.push(byte.into());
        }
        head
    }

    async fn ask_again(stream: &mut TcpStream) -> String {
        stream.write_all(head("now").as_bytes()).await.ok();
        answer(stream).await
    }

    /// Does not yield, so the request is there before the server looks.
    fn ask(address: SocketAddr, query: &str) -> TcpStream {
        let mut stream = std::net::TcpStream::connect(address).unwrap();
        stream.write_all(head(query).as_bytes()).unwrap();
        stream.set_nonblocking(true).unwrap();
        TcpStream::from_std(stream).unwrap()
    }

    async fn is_served_within(address: SocketAddr, seconds: u64) -> bool {
        let (mut stream, mut status) = (ask(address, "now"), [0; 12]);
        timeout(Duration::from_secs(seconds), stream.read_exact(&mut status)).await.ok();
        status == *b"HTTP/1.1 200"
    }

    #[tokio::test]
    async fn a_client_that_sends_all_before_it_reads_learns_why_it_is_refused() {
        let address = start();
        let long = "x".repeat(LONG_REPLY_BYTES);
        let post = |password| {
            format!(
                "POST /?upload HTTP/1.1\r\nAuthorization: Basic {password}\r\n\
                 Content-Length: {LONG_REPLY_BYTES}\r\n\r\n{long}"
            )
        };
        for (request, status) in [(post("YTpi"), 413), (post("wrong"), 401), (post(&long), 431)] {
            let mut stream = TcpStream::connect(address).await.unwrap();
            stream.write_all(request.as_bytes()).await.unwrap();
            assert!(answer(&mut stream).await.starts_with(&format!("HTTP/1.1 {status}")));
        }
    }

    #[tokio::test]
    async fn a_client_that_stops_sending_gets_its_answer_and_keeps_no_poll_or_upload() {
        let address = start();
        for (query, is_answered) in [("report", true), ("poll", false), ("upload", false)] {
            let (mut stream, mut reply) = (ask(address, query), Vec::new());
            stream.shutdown().await.unwrap();
            timeout(TURN * 6, stream.read_to_end(&mut reply)).await.unwrap().unwrap();
            assert_eq!(reply.starts_with(b"HTTP/1.1 200"), is_answered, "{query}");
            assert_eq!(reply.len() > LONG_REPLY_BYTES, is_answered, "{query}");
        }
    }

    #[tokio::test]
    async fn an_idle_connection_makes_way_and_no_reply_is_cut_short() {
        let address = start();
        let [mut slow, _waiting, _idle] =
            ["long", "never", "now"].map(|request| ask(address, request));
        assert!(is_served_within(address, 60).await);
        let mut reply = vec![0; LONG_REPLY_BYTES];
        slow.read_exact(&mut reply).await.unwrap();
    }

    #[tokio::test]
    async fn a_newcomer_is_served_while_every_connection_waits_for_an_answer() {
        let address = start();
        let _polls = ["never"; 3].map(|request| ask(address, request));
        assert!(is_served_within(address, 10).await);
    }

    #[tokio::test]
    async fn only_one_idle_connection_makes_way_not_the_oldest_and_it_is_told_that_nothing_ran() {
        let address = start();
        let mut idle = Vec::new();
        for _ in 0..3 {
            idle.push(ask(address, "now"));
            answer(idle.last_mut().unwrap()).await;
        }
        assert!(is_served_within(address, 60).await);
        assert!(ask_again(&mut idle[0]).await.starts_with("HTTP/1.1 200"));
        assert!(answer(&mut idle[1]).await.starts_with("HTTP/1.1 408"));
        assert!(ask_again(&mut idle[2]).await.starts_with("HTTP/1.1 200"));
    }

    #[tokio::test]
    async fn a_request_that_makes_way_is_answered_and_work_is_never_broken_off() {
        let crowd = async |(query, status)| {
            let address = start();
            let [_first, mut second, _third] = [query; 3].map(|request| ask(address, request));
            assert!(is_served_within(address, 30).await, "{query}");
            let head = answer(&mut second).await;
            assert!(head.starts_with(&format!("HTTP/1.1 {status}")), "{query}: {head}");
        };
        join_all([("poll", 200), ("work", 200), ("upload", 408)].map(crowd)).await;
    }

    #[tokio::test]
    async fn a_loop_of_calls_is_told_with_an_answer_to_make_way() {
        let address = start();
        let call_on = async |mut stream: TcpStream| {
            let mut head = answer(&mut stream).await;
            while !head.contains("Connection: close") {
                assert!(head.starts_with("HTTP/1.1 200"), "{head}");
                sleep(TURN / 50).await;
                head = ask_again(&mut stream).await;
            }
            pending::<()>().await;
        };
        let loops = join_all(["now"; 3].map(|request| call_on(ask(address, request))));
        tokio::select! {
            is_served = is_served_within(address, 30) => assert!(is_served),
            _ = loops => {}
        }
    }
}
