//! Starts the gateway's tasks, and says which part carries out each call.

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
use tokio::time::{Instant, timeout};

use crate::call::{Call, Outcome};
use crate::events::Events;
use crate::front::{Carrier, Front};
use crate::members::Group;
use crate::shared::Gateway;
use crate::view::View;
use crate::{Config, changes, monitor, reads, report, streams};

/// Neighbouring changes in a client's batch go to the leader together, and share a sync there.
const CHANGES_AT_ONCE: usize = 256;
/// Neighbouring reads go to one member together, and share a read index.
const READS_AT_ONCE: usize = 64;

/// How a call is carried out.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Change,
    Status,
    /// A read of the pool or of the records, which only a leader is sure of.
    Exact,
    /// Any other read.
    Plain,
    Template,
    BlockWait,
    Building,
}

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
        async move { gateway.front.answer(&*gateway, role, request).await }
    };
    server::serve(listener, config.authenticator()?, answer, routes, budget, stopping).await;
    Ok(())
}

impl Carrier for Gateway {
    type Kind = Kind;
    /// Since when the request's changes have had no verdict, if its last ones got none.
    type Memory = Option<Instant>;

    fn kind_of(call: &Call) -> Option<(Kind, usize)> {
        const READS: [&str; 5] = ["get", "estimate", "decode", "help", "uptime"];
        let method = call.method.as_str();
        let kind = match method {
            _ if call.is_change() => Kind::Change,
            "getpackagestatus" => Kind::Status,
            "listpackages" | "listspends" | "listarmed" | "exportancestor" => Kind::Exact,
            "getblocktemplate" => Kind::Template,
            "waitfornewblock" => Kind::BlockWait,
            "submitblock" | "generatetoaddress" | "generateblock" => Kind::Building,
            // Wallets cannot do without its prices.
            "getmempoolinfo" => Kind::Plain,
            _ if call.shows_pool() => Kind::Exact,
            _ if READS.iter().any(|start| method.starts_with(start)) => Kind::Plain,
            _ => return None,
        };
        Some(match kind {
            Kind::Change => (kind, CHANGES_AT_ONCE),
            Kind::Status | Kind::Exact | Kind::Plain if !call.may_be_large() => {
                (kind, READS_AT_ONCE)
            }
            _ => (kind, 1),
        })
    }

    async fn carry_out(
        &self,
        kind: Kind,
        calls: &[Call],
        waiting_since: &mut Option<Instant>,
    ) -> Vec<Outcome> {
        let group = &self.group;
        match kind {
            Kind::Change => {
                let outcomes = changes::make(group, calls, waiting_since).await;
                outcomes.iter().for_each(|outcome| self.front.count_change(outcome));
                outcomes
            }
            Kind::Status => reads::statuses(group, calls).await,
            Kind::Exact => reads::exact(group, calls).await,
            Kind::Plain => reads::plain(group, calls).await,
            Kind::Template => vec![reads::template(group, &calls[0]).await],
            Kind::BlockWait => vec![reads::next_block(group, &calls[0]).await],
            Kind::Building => vec![reads::build(group, &calls[0]).await],
        }
    }
}

async fn stream(
    State(gateway): State<Arc<Gateway>>,
    Query(filter): Query<Filter>,
    headers: HeaderMap,
) -> Response {
    gateway.events.log.stream(&headers, filter, gateway.front.stopping.clone())
}
