//! One address in front of several nodes, so that a wallet's saved packages outlive any one machine.
//! The gateway keeps nothing on disk, so any number of them may serve the same nodes.
//!
//! The `front` takes a client's request apart into each `call`, and `events` merges the nodes' streams.
//! If the nodes are a group, all the rest is the `router`.
//!
//! Nodes that are no group are kept alike by the other modules. Every change carries a *stamp*, and nodes that have had the same
//! changes hold the same records, in whatever order the changes came.
//!
//! - `monitor` keeps asking each of the `nodes` for its tip, and so knows which are up. The
//!   gateway has one tip of its own, and only a node on that tip answers or judges.
//! - `writes` stamps a submission, gives it to every node that is up, and acknowledges it once
//!   enough have it on disk. `hearsay` tells it of the calls that others have made.
//! - `reads` asks the best node, and the next if that one is slow. `polls` wait for the tip.
//! - `status` and `streams` merge what all the nodes say of saved packages.
//! - `repair` compares the nodes' records, and gives each what it lacks. It moves them by
//!   [`transfer`], as restores do. `release` tells it so.
//! - `http` routes calls to those, and `report` serves health and metrics.

mod call;
mod config;
mod denials;
mod events;
mod front;
mod hearsay;
mod http;
mod monitor;
mod nodes;
mod paging;
mod polls;
mod reads;
mod release;
mod repair;
mod report;
mod router;
mod stamps;
mod status;
mod streams;
pub mod transfer;
mod writes;

use std::io;
use std::sync::Arc;

use ferro_rpc::server;
use futures_util::future::join_all;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

pub use config::{Config, NodeAddress};
use events::Events;
use front::Front;
use nodes::Nodes;
use stamps::Stamps;

/// Serves clients until `stopping` is cancelled, which the `stop` call does too.
pub async fn run(config: Config, stopping: CancellationToken) -> io::Result<()> {
    let listener = server::bind(config.listen).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {}: {error}", config.listen))
    })?;
    let (front, is_group) = (Arc::new(Front::new(stopping)), CancellationToken::new());
    let first = TcpListener::from_std(listener.try_clone()?)?;
    match is_group
        .run_until_cancelled(run_ungrouped(&config, first, front.clone(), &is_group))
        .await
    {
        Some(outcome) => outcome?,
        None => router::run(&config, TcpListener::from_std(listener)?, front).await?,
    }
    tracing::info!("stopped");
    Ok(())
}

async fn run_ungrouped(
    config: &Config,
    listener: TcpListener,
    front: Arc<Front>,
    is_group: &CancellationToken,
) -> io::Result<()> {
    let nodes = Nodes::new(config, &front.budget).map_err(io::Error::other)?;
    let (stamps, events) = (Arc::new(Stamps::new()), Arc::new(Events::default()));

    let mut tasks = JoinSet::new();
    for node in nodes.all() {
        tasks.spawn(monitor::run(node.clone(), front.clone(), is_group.clone()));
        tasks.spawn(hearsay::run(node.clone(), stamps.clone()));
        tasks.spawn(release::run(node.clone()));
        tasks.spawn(release::share_completeness(node.clone()));
        tasks.spawn(streams::follow(node, events.clone()));
    }
    tasks.spawn(repair::run(nodes.clone()));
    // Wait for the first probes. Otherwise the first calls would treat nodes that have not been
    // probed yet as down.
    let are_enough = nodes.until(|all| all.iter().filter(|it| it.is_up).count() >= config.copies);
    _ = timeout(nodes.silence(), are_enough).await;
    // A node that is down, or has much to be given, holds up the first calls no longer than this.
    let are_known = nodes.until(|all| all.iter().all(|it| it.is_complete && it.is_streaming));
    _ = timeout(nodes.patience(), are_known).await;
    // The first call may be the bump of one that the last run left in doubt.
    let all = Vec::from_iter(nodes.all());
    _ = timeout(nodes.patience(), join_all(all.iter().map(|it| hearsay::share(it, &stamps)))).await;
    tasks.spawn(streams::report_gaps(nodes.clone(), events.clone()));

    tracing::info!(address = %config.listen, nodes = nodes.count(), copies = config.copies, "started");
    let (budget, stopping) = (front.budget.clone(), front.stopping.child_token());
    // Its connections must close if the router takes over.
    let _closing = stopping.clone().drop_guard();
    let gateway = http::gateway(nodes, stamps, events, front);
    let routes = http::routes(gateway.clone());
    let answer = move |(), role, request| {
        let gateway = gateway.clone();
        async move { gateway.front.answer(&*gateway, role, request).await }
    };
    server::serve(listener, config.authenticator()?, answer, routes, budget, stopping).await;
    Ok(())
}
