//! One address in front of a group, or of a lone node. The members share one log, so the gateway only has to
//! find their leader. It keeps one number, the highest index that it knows to be committed, and nothing on disk.
//!
//! - The `front` takes a client's request apart into each `call`, and hands those on.
//! - `monitor` keeps asking each of the `members` where it stands. The `view` says what follows: who
//!   leads, which tip answers come from, and whose events count.
//! - `changes` gives submissions and abandonments to the leader. If that takes long, it parks the
//!   submissions at every member. The `ledger` says what each call has come to.
//! - `reads` asks the leader, or for the chain any member on the tip.
//! - `ungrouped` makes a lone node look like a group of one, and tells several what to add.
//! - `events` merges the members' `streams`, and `report` serves health and metrics.

mod call;
mod changes;
mod config;
mod events;
mod front;
mod ledger;
mod members;
mod monitor;
mod reads;
mod report;
mod router;
mod shared;
mod streams;
mod ungrouped;
mod view;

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
