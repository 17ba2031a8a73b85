//! The node's routes, and the way of a call in and out.

use axum::Router;
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use ferro_node::Stamp;
use ferro_rpc::auth::Role;
use ferro_rpc::{CLOCK_HEADER, Identity, NODE_HEADER, STAMP_HEADER, unix_us};

use super::coalescer::CallPattern;
use super::{Backend, batch, dashboard, events, health, metrics};

pub(super) fn routes(backend: Backend) -> Router {
    Router::new()
        .route("/events", get(events::stream))
        .route("/health", get(health::report))
        .route("/metrics", get(metrics::scrape))
        .merge(dashboard::routes())
        .with_state(backend)
}

pub(super) async fn call(
    backend: Backend,
    pattern: CallPattern,
    role: Role,
    request: Request,
) -> Response {
    // The upper bound leaves room to count on from any stamp.
    let parse = |value: &HeaderValue| u64::try_from(value.to_str().ok()?.parse::<i64>().ok()?).ok();
    let stamp = match request.headers().get(STAMP_HEADER).map(parse) {
        Some(None) => {
            let complaint = "Ferro-Stamp must be microseconds since 1970\n";
            return (StatusCode::BAD_REQUEST, complaint).into_response();
        }
        stamp => stamp.flatten().map(Stamp),
    };
    let (body, _room) = match backend.requests.read(request).await {
        Ok(read) => read,
        Err(rejection) => return rejection.into_response(),
    };
    let (status, reply) = batch::run(&backend, body, role, stamp, pattern.note_call()).await;
    pattern.note_reply();
    let identity = Identity { pauses: backend.node.pauses(), ..backend.fronting.identity };
    let identity = HeaderValue::try_from(identity.to_string()).expect("hex is valid in a header");
    let own = [(CLOCK_HEADER, unix_us().into()), (NODE_HEADER, identity)];
    (status, [(CONTENT_TYPE, "application/json")], own, reply).into_response()
}
