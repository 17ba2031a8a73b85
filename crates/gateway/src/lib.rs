//! One address in front of several nodes, so that a wallet's saved packages outlive any one machine.
//! The gateway keeps nothing on disk, so any number of them may serve the same nodes.
//!
//! The `front` takes a client's request apart into each `call`, and `events` merges the nodes' streams.
//! All the rest is the `router`.

mod call;
mod config;
mod events;
mod front;
mod router;

use std::io;
use std::sync::Arc;

use ferro_rpc::server;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

pub use config::{Config, NodeAddress};
use front::Front;

/// Serves clients until `stopping` is cancelled, which the `stop` call does too.
pub async fn run(config: Config, stopping: CancellationToken) -> io::Result<()> {
    let listener = server::bind(config.listen).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {}: {error}", config.listen))
    })?;
    router::run(&config, TcpListener::from_std(listener)?, Arc::new(Front::new(stopping))).await?;
    tracing::info!("stopped");
    Ok(())
}
