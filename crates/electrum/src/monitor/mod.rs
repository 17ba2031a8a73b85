//! The operator's port: `GET /health`, `GET /metrics` and `getstatus`.

mod health;
mod metrics;

use std::fs;
use std::io::Write;
use std::sync::Arc;

use anyhow::Context;
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use ferro_rpc::auth::{Auth, Authenticator};
use ferro_rpc::envelope::{Body, Replies};
use ferro_rpc::error::Code;
use ferro_rpc::text::Budget;
use ferro_rpc::tls::Certificate;
use tokio_util::sync::CancellationToken;

pub use self::health::watch_node;
pub use self::metrics::broadcast_counters;
use crate::config::Config;
use crate::server::Server;

/// Far more than a `getstatus` takes.
const MAX_REQUEST_BYTES: usize = 4 << 10;

/// Opens the port, and returns the work of serving it.
pub fn open(
    config: &Config,
    server: Arc<Server>,
    certificate: Option<Certificate>,
) -> anyhow::Result<impl Future<Output = ()> + use<>> {
    let socket = crate::listener::bind(config.monitor.listen)?;
    let (address, file) = (socket.local_addr()?, config.monitor_address_file());
    let auth =
        config.monitor.auth.clone().map_or(Auth::Cookie(config.cookie_file()), Auth::Password);
    let authenticator = Authenticator::new(&auth).context("cannot make a cookie")?;
    if let Err(error) = fs::write(&file, address.to_string()) {
        tracing::warn!(?file, %error, "cannot tell `ferro status` where to ask");
    }
    tracing::info!(%address, "serving /health and /metrics");
    let routes = axum::Router::new()
        .route("/health", get(health::report))
        .route("/metrics", get(metrics::scrape))
        .with_state(server.clone());
    let call = move |(), _, request| answer(server.clone(), request);
    let (budget, never) = (Budget::default(), CancellationToken::new());
    Ok(ferro_rpc::server::serve(socket, certificate, authenticator, call, routes, budget, never))
}

async fn answer(server: Arc<Server>, request: Request) -> Response {
    let bytes = axum::body::to_bytes(request.into_body(), MAX_REQUEST_BYTES).await;
    let bytes = bytes.unwrap_or_default();
    let Body { is_batch, calls } = Body::parse(&bytes);
    let (envelopes, calls): (_, Vec<_>) = calls.into_iter().unzip();
    let mut replies = Replies::new(is_batch, envelopes, &Budget::default());
    for call in calls {
        replies.push(|json| {
            if call?.method != "getstatus" {
                return Err(Code::MethodNotFound.because("An Electrum server has only `getstatus`"));
            }
            let status = serde_json::to_vec(&health::status(&server)).expect("it is plain data");
            json.write_all(&status).map_err(|why| Code::Misc.because(why.to_string()))
        });
    }
    let (status, json) = replies.finish();
    (status, [(CONTENT_TYPE, "application/json")], json).into_response()
}
