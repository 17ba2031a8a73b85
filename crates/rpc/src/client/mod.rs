//! An asynchronous JSON-RPC client for one node.
//!
//! Connections are kept alive and opened on demand, so concurrent calls never wait for each other.

mod error;
mod events;

use std::collections::VecDeque;
use std::error::Error;
use std::fs::File;
use std::io::{self, Read};
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use backon::{ConstantBuilder, Retryable};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body as _, Bytes, Incoming};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use hyper::http::request::Builder;
use hyper::{Request, Response, StatusCode, Uri};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::{self, connect::HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio_rustls::rustls;

pub use self::error::{CallError, RpcError};
pub use self::events::Events;
use crate::accounts::{ACCOUNT_HEADER, Account};
use crate::auth::{Auth, ROLE_HEADER, Role};
use crate::route::{COMMITTED_HEADER, ROUTE_HEADER, Route};
use crate::text::Budget;
use crate::tls::{self, Trust};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// Short, so that we close an idle connection before the node does and no call races the close.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// How many connections a call may try, if each proves to have been closed before it was used.
const MAX_TRIES: usize = 8;
/// So many tries, this far apart, outlast the time that a server takes to notice a renewal.
const RENEWAL_PAUSE: Duration = Duration::from_millis(250);
/// Stops a wrong path from being read whole.
const MAX_COOKIE_BYTES: u64 = 1_024;

/// To whom a client may give its password.
#[derive(Clone, Debug, Default)]
pub struct Security {
    /// The servers that it takes over `https`.
    pub trust: Trust,
    /// Whether it takes `http` to another machine.
    pub allow_cleartext: bool,
}

type Connector = HttpsConnector<HttpConnector>;

/// A handle on one node's RPC port. Clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    connector: Connector,
    http: legacy::Client<Connector, Full<Bytes>>,
    url: Uri,
    login: Login,
    role: Option<Role>,
    account: Option<Account>,
    timeout: Duration,
    budget: Option<Budget>,
}

#[derive(Clone, Debug)]
enum Login {
    Header(HeaderValue),
    /// Read for each request, because the node draws a new one at each start.
    Cookie(PathBuf),
}

impl Login {
    fn header(&self) -> Result<HeaderValue, CallError> {
        match self {
            Self::Header(header) => Ok(header.clone()),
            Self::Cookie(path) => File::open(path)
                .and_then(|file| io::read_to_string(file.take(MAX_COOKIE_BYTES)))
                .map(|cookie| basic_header(cookie.trim()))
                .map_err(|why| CallError::NotConnected(format!("cannot read its cookie: {why}"))),
        }
    }
}

fn basic_header(auth: &str) -> HeaderValue {
    HeaderValue::try_from(format!("Basic {}", BASE64.encode(auth)))
        .expect("base64 is a valid header value")
}

impl Client {
    /// A client for `url` that logs in as `auth` (`user:password`), with the default [`Security`].
    pub fn new(url: &str, auth: &str) -> Result<Self, CallError> {
        Self::secured(url, auth, &Security::default())
    }

    /// The same with any other. It does not connect yet.
    pub fn secured(url: &str, auth: &str, security: &Security) -> Result<Self, CallError> {
        Self::with_auth(url, &Auth::Password(auth.to_owned()), security)
    }

    /// The same with a password or a cookie file. While that file is missing, the node counts as down.
    pub fn with_auth(url: &str, auth: &Auth, security: &Security) -> Result<Self, CallError> {
        let login = match auth {
            Auth::Password(auth) => Login::Header(basic_header(auth)),
            Auth::Cookie(path) => Login::Cookie(path.clone()),
        };
        let url = parse_url(url, security.allow_cleartext)?;
        let mut tcp = HttpConnector::new();
        tcp.set_nodelay(true);
        tcp.enforce_http(false);
        let connector = Connector::from((tcp, security.trust.client_config()));
        Ok(Self {
            http: empty_pool(&connector),
            connector,
            url,
            login,
            role: None,
            account: None,
            timeout: DEFAULT_TIMEOUT,
            budget: None,
        })
    }

    /// Goes on with new connections. Clones that were made before keep the old ones.
    pub fn forget_connections(&mut self) {
        self.http = empty_pool(&self.connector);
    }

    /// The same client, giving up on each call after `timeout` instead of 30 seconds.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// The same client, for a server that passes on the calls of somebody who has only `role`.
    pub fn with_role(self, role: Role) -> Self {
        Self { role: Some(role), ..self }
    }

    /// The same for one of the operator's named accounts.
    pub fn with_account(self, account: Account) -> Self {
        Self { role: Some(Role::Account), account: Some(account), ..self }
    }

    /// The same client, for a server that passes replies on: it reads none that `budget` has no room for.
    pub fn with_budget(self, budget: Budget) -> Self {
        Self { budget: Some(budget), ..self }
    }

    /// Calls `method`. `params` is anything that serializes to an array or an object, or `()`.
    pub async fn call<T: DeserializeOwned>(
        &self,
        method: &str,
        params: impl Serialize,
    ) -> Result<T, CallError> {
        let body = serde_json::to_vec(&Call::new(0, method, params)?)?;
        let response = self.send(Request::post(self.url.clone()), body).await?;
        serde_json::from_slice::<Reply>(response.body())?.parse()
    }

    /// Sends `calls` as one request, and returns their replies in the same order.
    pub async fn batch<'a, P: Serialize>(
        &self,
        calls: impl IntoIterator<Item = (&'a str, P)>,
    ) -> Result<Vec<Reply>, CallError> {
        Ok(self.routed_batch(None, calls).await?.replies)
    }

    /// As [`batch`](Self::batch), from a gateway to a node.
    pub async fn routed_batch<'a, P: Serialize>(
        &self,
        route: Option<Route>,
        calls: impl IntoIterator<Item = (&'a str, P)>,
    ) -> Result<Replies, CallError> {
        let mut request = Request::post(self.url.clone());
        if let Some(route) = route {
            request = request.header(ROUTE_HEADER, route.to_string());
        }
        let calls = calls.into_iter().enumerate();
        let calls = calls.map(|(id, (method, params))| Call::new(id, method, params));
        let calls = calls.collect::<Result<Vec<_>, _>>()?;
        if calls.is_empty() {
            return Ok(Replies::default());
        }
        let response = self.send(request, serde_json::to_vec(&calls)?).await?;
        let mut replies: Vec<Reply> = serde_json::from_slice(response.body())?;
        replies.sort_by_key(|reply| reply.id);
        if !replies.iter().map(|reply| reply.id).eq((0..calls.len()).map(Some)) {
            return Err(CallError::Malformed("the replies do not match the calls".to_owned()));
        }
        let committed = response.headers().get(COMMITTED_HEADER);
        let committed = committed.and_then(|index| index.to_str().ok()?.parse().ok());
        Ok(Replies { replies, committed })
    }

    /// The node's metrics.
    pub async fn metrics(&self) -> Result<Metrics, CallError> {
        Ok(Metrics(String::from_utf8_lossy(&self.page("/metrics").await?).into_owned()))
    }

    /// Whether `/health` is 200, and what it says.
    pub async fn health(&self) -> Result<(bool, serde_json::Value), CallError> {
        let response = self.send(self.get("health"), Vec::new()).await?;
        Ok((response.status().is_success(), serde_json::from_slice(response.body())?))
    }

    /// The body that a `GET` of `path` gives.
    pub async fn page(&self, path: &str) -> Result<Bytes, CallError> {
        Ok(self.send(self.get(path), Vec::new()).await?.into_body())
    }

    /// Calls may go to `/wallet/NAME`, as in Core. Pages are beside that.
    fn get(&self, page: &str) -> Builder {
        let (url, path) = (self.url.to_string(), self.url.path());
        let origin = url.strip_suffix(path).unwrap_or(&url);
        let prefix = path.split_once("/wallet/").map_or(path, |(prefix, _)| prefix);
        Request::get(format!(
            "{origin}{}/{}",
            prefix.trim_end_matches('/'),
            page.trim_start_matches('/')
        ))
    }

    /// Opens `/events`, from just after `last_id` or else from now.
    pub async fn events(&self, last_id: Option<u64>) -> Result<Events, CallError> {
        let request = self.get("events");
        let request =
            last_id.into_iter().fold(request, |request, id| request.header("last-event-id", id));
        let response = tokio::time::timeout(self.timeout, self.open(request, Vec::new())).await;
        let response = response.map_err(|_| CallError::TimedOut)??;
        match response.status() {
            StatusCode::OK => {
                Ok(Events { body: response.into_body(), unread: VecDeque::new(), searched: 0 })
            }
            status => Err(CallError::Http(status, String::new())),
        }
    }

    async fn open(
        &self,
        mut request: Builder,
        body: Vec<u8>,
    ) -> Result<Response<Incoming>, CallError> {
        if let Some(role) = self.role {
            request = request.header(ROLE_HEADER, HeaderValue::from_static(role.into()));
        }
        if let Some(account) = self.account {
            request = request.header(ACCOUNT_HEADER, account.to_string());
        }
        let request = request
            .header(AUTHORIZATION, self.login.header()?)
            .header(CONTENT_TYPE, HeaderValue::from_static("application/json"))
            .body(Full::from(body))
            .expect("every part of the request was parsed before");
        let attempt = || {
            (|| self.http.request(request.clone()))
                .retry(ConstantBuilder::new().with_delay(RENEWAL_PAUSE).with_max_times(MAX_TRIES))
                .when(|error| {
                    root_cause(error).downcast_ref().is_some_and(tls::is_awaiting_renewal)
                })
        };
        let mut outcome = attempt().await;
        for _ in 1..MAX_TRIES {
            if !was_never_read(&outcome) {
                break;
            }
            outcome = attempt().await;
        }
        outcome.map_err(|error| {
            let cause = root_cause(&error);
            match cause.downcast_ref::<rustls::Error>() {
                _ if !error.is_connect() => CallError::Unreachable(cause.to_string()),
                Some(refusal) => CallError::Tls(tls::explain(refusal)),
                None if cause
                    .downcast_ref::<io::Error>()
                    .is_some_and(|it| it.kind() == io::ErrorKind::ConnectionRefused) =>
                {
                    CallError::PortClosed(cause.to_string())
                }
                None => CallError::NotConnected(cause.to_string()),
            }
        })
    }

    async fn send(&self, request: Builder, body: Vec<u8>) -> Result<Response<Bytes>, CallError> {
        let exchange = async {
            let (head, body) = self.open(request, body).await?.into_parts();
            let length = body.size_hint().lower() as usize;
            let share =
                self.budget.as_ref().map(|budget| budget.take(length).ok_or(CallError::NoRoom));
            let _share = share.transpose()?;
            let body = body.collect().await;
            let body = body.map_err(|error| CallError::Unreachable(error.to_string()))?.to_bytes();
            // An RPC error may come with any status, but always with a JSON body.
            if head.status.is_success() || body.starts_with(b"{") {
                Ok(Response::from_parts(head, body))
            } else {
                Err(CallError::Http(
                    head.status,
                    format!("{:.200}", body.trim_ascii().escape_ascii().to_string()),
                ))
            }
        };
        tokio::time::timeout(self.timeout, exchange).await.map_err(|_| CallError::TimedOut)?
    }
}

/// Checks that a password may be sent to `url`.
pub fn parse_url(url: &str, allow_cleartext: bool) -> Result<Uri, CallError> {
    let parsed: Uri = url.parse().ok().filter(|_| !url.contains('@')).ok_or(CallError::BadUrl)?;
    let host = parsed.host().unwrap_or_default().trim_matches(['[', ']']);
    let is_here = host.eq_ignore_ascii_case("localhost")
        || host.parse().is_ok_and(|ip: IpAddr| tls::is_loopback(ip) || ip.is_unspecified());
    match parsed.scheme_str() {
        Some("http") if !is_here && !allow_cleartext => Err(CallError::Cleartext(url.to_owned())),
        Some("http" | "https") => Ok(parsed),
        _ => Err(CallError::BadUrl),
    }
}

/// An `io::Error` does not give what it wraps as its source.
fn root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a (dyn Error + 'static) {
    match error.downcast_ref().and_then(io::Error::get_ref) {
        Some(wrapped) => root_cause(wrapped),
        None => error.source().map_or(error, root_cause),
    }
}

fn empty_pool(connector: &Connector) -> legacy::Client<Connector, Full<Bytes>> {
    legacy::Client::builder(TokioExecutor::new())
        .pool_idle_timeout(IDLE_TIMEOUT)
        .pool_timer(TokioTimer::new())
        .build(connector.clone())
}

/// Whether a request met a connection that the node had closed for staying silent. The pool keeps
/// spare connections, and a busy client can be slow to use a new one.
fn was_never_read(outcome: &Result<Response<Incoming>, legacy::Error>) -> bool {
    match outcome {
        Ok(response) => response.status() == StatusCode::REQUEST_TIMEOUT,
        Err(error) => (error.source().and_then(|cause| cause.downcast_ref::<hyper::Error>()))
            .is_some_and(hyper::Error::is_canceled),
    }
}

/// A node's metrics at one moment, as Prometheus text.
#[derive(Clone, Debug)]
pub struct Metrics(pub String);

impl Metrics {
    /// The sum of the series with this name. With its labels, it names just one.
    pub fn sum(&self, name: &str) -> f64 {
        let rests = self.0.lines().filter_map(|line| line.strip_prefix(name));
        let series = rests.filter(|rest| rest.starts_with([' ', '{']));
        series.filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok()).sum()
    }
}

#[derive(Serialize)]
struct Call<'a> {
    jsonrpc: &'static str,
    id: usize,
    method: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    params: Option<Box<RawValue>>,
}

impl<'a> Call<'a> {
    fn new(id: usize, method: &'a str, params: impl Serialize) -> Result<Self, CallError> {
        let params = Some(serde_json::value::to_raw_value(&params)?);
        Ok(Self { jsonrpc: "2.0", id, method, params: params.filter(|raw| raw.get() != "null") })
    }
}

/// The answer to a batch.
#[derive(Debug, Default)]
pub struct Replies {
    /// One for each call, in order.
    pub replies: Vec<Reply>,
    /// The highest index that the node knows to be committed. A gateway gives none.
    pub committed: Option<u64>,
}

/// The reply to one call of a batch.
#[derive(Clone, Debug, Deserialize)]
pub struct Reply {
    id: Option<usize>,
    result: Option<Box<RawValue>>,
    error: Option<RpcError>,
}

impl Reply {
    /// The node's error, if the call failed.
    pub fn error(&self) -> Option<&RpcError> {
        self.error.as_ref()
    }

    /// The call's result, or the node's error.
    pub fn parse<T: DeserializeOwned>(self) -> Result<T, CallError> {
        match self.error {
            Some(error) => Err(CallError::Rpc(error)),
            None => Ok(serde_json::from_str(self.result.as_deref().map_or("null", RawValue::get))?),
        }
    }
}
