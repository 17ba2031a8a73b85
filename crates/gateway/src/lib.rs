//! One address in front of a group, or of a lone node. The members share one log, so the gateway only has to
//! find their leader. It keeps one number, the highest index that it knows to be committed, and nothing on disk.
//!
//! - The `front` takes a client's request apart into each `call`, and hands those on.
//! - `monitor` keeps asking each of the `members` where it stands. The `view` says what follows: who
//!   leads, which tip answers come from, and whose events count.
//! - `changes` gives submissions and abandonments to the leader. If that takes long, it parks the
//!   submissions at every member. The `ledger` says what each call has come to.
//! - `forwarding` brings commits to a member that is cut off from the others.
//! - `reads` asks the leader, or for the chain any member on the tip.
//! - `ungrouped` makes a lone node look like a group of one, and tells several what to add.
//! - `events` merges the members' `streams`, `report` serves health, status and metrics, and `dashboard` a page.

mod call;
mod changes;
mod config;
mod dashboard;
mod events;
mod forwarding;
mod front;
mod ledger;
mod members;
mod monitor;
mod reads;
mod report;
mod shared;
mod streams;
mod ungrouped;
mod view;

use std::io;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::Response;
use axum::routing::get;
use ferro_rpc::auth::Pass;
use ferro_rpc::events::Filter;
use ferro_rpc::server;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

pub use config::{Config, NodeAddress};
use shared::Gateway;
use view::View;

/// Serves clients until `stopping` is cancelled, which the `stop` call does too.
pub async fn run(config: Config, stopping: CancellationToken) -> io::Result<()> {
    let listener = server::bind(config.listen).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {}: {error}", config.listen))
    })?;
    let listener = TcpListener::from_std(listener)?;
    let gateway = Arc::new(Gateway::new(&config, stopping.clone())?);
    let group = gateway.group.clone();
    let mut tasks = JoinSet::new();
    for member in 0..group.count() {
        tasks.spawn(monitor::run(gateway.clone(), member));
        tasks.spawn(monitor::follow_branches(gateway.clone(), member));
        tasks.spawn(streams::follow(gateway.clone(), member));
        if group.count() > 1 {
            tasks.spawn(forwarding::carry_commits(group.clone(), member));
            tasks.spawn(forwarding::tell_of_stalls(group.clone(), member));
        }
    }
    // Otherwise the first calls would take members that have yet to be asked for dead.
    _ = timeout(group.patience, group.until(View::has_heard_all)).await;
    tasks.spawn(streams::report_gaps(gateway.clone()));
    tasks.spawn(streams::doubt_the_unheard(gateway.clone()));
    tasks.spawn(monitor::claim_lead(gateway.clone()));
    tasks.spawn(monitor::log_advice(gateway.clone()));

    tracing::info!(address = %config.listen, nodes = group.count(), "started");
    let routes = axum::Router::new()
        .route("/events", get(stream))
        .route("/health", get(report::health))
        .route("/metrics", get(report::metrics))
        .merge(dashboard::routes())
        .with_state(gateway.clone());
    let (certificate, budget) = (gateway.certificate.clone(), gateway.budget.clone());
    let authenticator = config.authenticator()?.with_accounts(gateway.accounts.clone());
    let answer = move |(), role, request| {
        let gateway = gateway.clone();
        async move { front::answer(&gateway, role, request).await }
    };
    server::serve(listener, certificate, authenticator, answer, routes, budget, stopping).await;
    tracing::info!("stopped");
    Ok(())
}

async fn stream(
    State(gateway): State<Arc<Gateway>>,
    Extension(pass): Extension<Pass>,
    Query(filter): Query<Filter>,
    headers: HeaderMap,
) -> Response {
    gateway.events.log.stream(&headers, filter.for_client(pass), gateway.stopping.clone())
}
