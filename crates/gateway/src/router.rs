//! Starts the gateway's tasks, and serves its clients.

use std::io;
use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::Response;
use axum::routing::get;
use ferro_rpc::events::Filter;
use ferro_rpc::server;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::events::Events;
use crate::front::Front;
use crate::members::Group;
use crate::shared::Gateway;
use crate::view::View;
use crate::{Config, monitor, report, streams};

/// Serves clients until the gateway stops.
pub async fn run(config: &Config, listener: TcpListener, front: Arc<Front>) -> io::Result<()> {
    let group = Arc::new(Group::new(config, &front.budget).map_err(io::Error::other)?);
    let gateway = Arc::new(Gateway { group: group.clone(), events: Events::default(), front });
    let mut tasks = JoinSet::new();
    for member in 0..group.count() {
        tasks.spawn(monitor::run(gateway.clone(), member));
        tasks.spawn(monitor::follow_branches(gateway.clone(), member));
        tasks.spawn(streams::follow(gateway.clone(), member));
    }
    // Otherwise the first calls would take members that have yet to be asked for dead.
    _ = timeout(group.patience, group.until(View::has_heard_all)).await;
    tasks.spawn(streams::report_gaps(gateway.clone()));
    tasks.spawn(monitor::log_advice(gateway.clone()));

    tracing::info!(address = %config.listen, nodes = group.count(), "started");
    let routes = axum::Router::new()
        .route("/events", get(stream))
        .route("/health", get(report::health))
        .route("/metrics", get(report::metrics))
        .with_state(gateway.clone());
    let (budget, stopping) = (gateway.front.budget.clone(), gateway.front.stopping.clone());
    let answer = move |(), role, request| {
        let gateway = gateway.clone();
        async move { gateway.front.answer(&gateway.group, role, request).await }
    };
    server::serve(listener, config.authenticator()?, answer, routes, budget, stopping).await;
    Ok(())
}

async fn stream(
    State(gateway): State<Arc<Gateway>>,
    Query(filter): Query<Filter>,
    headers: HeaderMap,
) -> Response {
    gateway.events.log.stream(&headers, filter, gateway.front.stopping.clone())
}
