//! The node's routes, and the way of a call in and out.

use axum::Router;
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use ferro_rpc::auth::{Pass, Role};
use ferro_rpc::route::{COMMITTED_HEADER, ROUTE_HEADER, Route};
use ferro_rpc::{CLOCK_HEADER, NODE_HEADER, unix_us};

use super::batch::Head;
use super::coalescer::CallPattern;
use super::member::MemberRequest;
use super::{Backend, batch, dashboard, events, health, metrics};

pub(super) fn routes(backend: Backend) -> Router {
    // A probe has one place, and must not wait behind a crowd of readers.
    let probe = Backend { node: backend.prompt.clone(), ..backend.clone() };
    Router::new()
        .route("/events", get(events::stream))
        .route("/health", get(health::report).with_state(probe))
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
    let account = request.extensions().get::<Pass>().and_then(|pass| pass.account);
    let head = match read_head(request.headers(), role, backend.identity.is_member) {
        Ok(head) => Head { account, ..head },
        Err(complaint) => return (StatusCode::BAD_REQUEST, complaint).into_response(),
    };
    let backend = Backend::new(backend.shared, role);
    let upload = match backend.requests.read(request, role).await {
        Ok(read) => read,
        Err(rejection) => return rejection.into_response(),
    };
    let (status, reply) = batch::run(&backend, upload, head, pattern.note_call()).await;
    pattern.note_reply();
    let identity =
        HeaderValue::try_from(backend.identity.to_string()).expect("hex is valid in a header");
    let committed = backend.node.committed().into();
    let own =
        [(CLOCK_HEADER, unix_us().into()), (NODE_HEADER, identity), (COMMITTED_HEADER, committed)];
    (status, [(CONTENT_TYPE, "application/json")], own, reply).into_response()
}

fn read_head(headers: &HeaderMap, role: Role, is_member: bool) -> Result<Head, &'static str> {
    let route = headers.get(ROUTE_HEADER).map(|route| route.to_str().unwrap_or_default().parse());
    let route: Option<Route> = route.transpose()?;
    if !is_member && route.is_some_and(|route| route.is_parked) {
        return Err("Only members park calls, and this node has no [group]\n");
    }
    Ok(Head {
        role,
        account: None,
        route,
        member: (is_member || route.is_some()).then(MemberRequest::default),
    })
}
