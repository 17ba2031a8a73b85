//! The node's routes, and the way of a call in and out.

use axum::Router;
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use ferro_node::{GivenStamp, Mark, Stamp};
use ferro_rpc::auth::Role;
use ferro_rpc::route::{COMMITTED_HEADER, ROUTE_HEADER};
use ferro_rpc::stamp::{MAX_STAMP, Marks, SEEN_HEADER, STAMP_HEADER};
use ferro_rpc::{CLOCK_HEADER, Identity, NODE_HEADER, unix_us};

use super::batch::Head;
use super::coalescer::CallPattern;
use super::member::MemberRequest;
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
    let head = match read_head(request.headers(), role, backend.fronting.is_member) {
        Ok(head) => head,
        Err(complaint) => return (StatusCode::BAD_REQUEST, complaint).into_response(),
    };
    let (body, _room) = match backend.requests.read(request).await {
        Ok(read) => read,
        Err(rejection) => return rejection.into_response(),
    };
    let (status, reply) = batch::run(&backend, body, head, pattern.note_call()).await;
    pattern.note_reply();
    let identity = Identity { doubts: backend.node.doubts(), ..backend.fronting.identity };
    let identity = HeaderValue::try_from(identity.to_string()).expect("hex is valid in a header");
    let own = [(CLOCK_HEADER, unix_us().into()), (NODE_HEADER, identity)];
    let committed =
        backend.fronting.is_member.then(|| [(COMMITTED_HEADER, backend.node.committed())]);
    (status, [(CONTENT_TYPE, "application/json")], own, committed, reply).into_response()
}

fn read_head(headers: &HeaderMap, role: Role, is_member: bool) -> Result<Head, &'static str> {
    let route = headers.get(ROUTE_HEADER).map(|route| route.to_str().unwrap_or_default().parse());
    match (given_stamp(headers)?, route.transpose()?, is_member) {
        (Some(_), _, true) => Err("A group's members take no Ferro-Stamp: upgrade the gateway\n"),
        (_, Some(_), false) => Err("Ferro-Route is for members, and this node has no [group]\n"),
        (stamp, route, _) => {
            Ok(Head { role, stamp, member: is_member.then(|| MemberRequest::new(route)) })
        }
    }
}

/// What the caller says of the first call, if anything.
fn given_stamp(headers: &HeaderMap) -> Result<Option<GivenStamp>, &'static str> {
    let text = |name| headers.get(name).map(|it| it.to_str().unwrap_or("?"));
    let Some(stamp) = text(STAMP_HEADER) else { return Ok(None) };
    let stamp = stamp.parse().ok().filter(|it| *it <= MAX_STAMP).map(Stamp);
    let stamp = stamp.ok_or("Ferro-Stamp must be microseconds since 1970\n")?;
    let marks = text(SEEN_HEADER).unwrap_or_default().parse().ok();
    let marks = marks.filter(|Marks(all)| all.first().is_none_or(|(_, tick)| *tick <= MAX_STAMP));
    let Marks(marks) = marks.ok_or("Ferro-Seen must be writer:tick,writer:tick and so on\n")?;
    let mut marks = marks.into_iter().map(|(writer, tick)| Mark { writer, tick });
    Ok(Some(GivenStamp { stamp, mark: marks.next(), seen: marks.collect() }))
}
