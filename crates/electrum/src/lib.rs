//! An Electrum server in front of a node or a gateway, for wallets that cannot read whole blocks.
//!
//! The `follower` keeps an `index` of scripts in step with the node's chain and pool, and `freshness`
//! says whether that may answer. A `listener` gives each client a `connection`, which runs its `methods`
//! and writes their `output` and its `notifications`. Clients are strangers: `clients` bounds what they hold, `lanes` shares
//! out the work, and the node takes their broadcasts in a stranger's role. `old_blocks` deals with a node
//! that lacks some of the transactions. `docs/lightning.md` is the guide.

mod clients;
mod config;
mod connection;
mod follower;
mod freshness;
mod index;
mod lanes;
mod listener;
mod methods;
mod notifications;
mod old_blocks;
mod output;
mod parents;
mod server;
mod session;
mod stocktaking;
mod subscriptions;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use ferro_rpc::auth::{Auth, Role};
use ferro_rpc::client::{Client, Security};
use ferro_rpc::tls::Trust;
use futures_util::future::join_all;
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

pub use crate::config::{Config, Limits, Tls};
use crate::follower::Follower;
use crate::index::{Index, Store};
use crate::listener::Listener;
use crate::server::Server;

/// Subscribers take silence to mean that nothing has changed. Once the index has been stale for this
/// long they are disconnected, so that they hear why, or turn to another server.
const MAX_SILENCE: Duration = Duration::from_secs(20);
const CHORES_GAP: Duration = Duration::from_secs(1);

/// How a server ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It was told to.
    Stopped,
    /// Its index is damaged. The next start builds it again.
    Damaged,
}

/// Checks the files that `config` names.
pub fn check(config: &Config) -> anyhow::Result<()> {
    Trust::authorities(config.ca.as_deref())?;
    Ok(config.tls.iter().try_for_each(|tls| tls.files().check())?)
}

/// Serves clients until `stopping` is cancelled. It needs a runtime of several threads.
pub async fn run(config: Config, stopping: CancellationToken) -> anyhow::Result<Exit> {
    let store = Store::open(&config.dir);
    let store =
        store.with_context(|| format!("cannot open the index in {}", config.dir.display()))?;
    let mut listeners = vec![Listener::bind(config.listen, None)?];
    if let Some(tls) = &config.tls {
        listeners.push(Listener::bind(tls.listen, Some(tls.files().load()?))?);
    }
    let connections = config.limits.connections.min(ferro_rpc::files::spare_files().max(16));
    if connections < config.limits.connections {
        tracing::warn!(connections, "the limit on open files allows only so many connections");
    }
    let limits = Limits { connections, ..config.limits };
    let trust = Trust::authorities(config.ca.as_deref())?;
    let security = Security { trust, allow_cleartext: config.allow_cleartext_url };
    let auth = config.cookie.map_or(Auth::Password(config.auth), Auth::Cookie);
    let node =
        || anyhow::Ok(Client::with_auth(&config.url, &auth, &security)?.with_role(Role::Stranger));
    let server = Arc::new(Server {
        index: Index::new(store),
        freshness: freshness::Freshness::new(),
        old_blocks: old_blocks::OldBlocks::default(),
        subscriptions: subscriptions::Subscriptions::default(),
        clients: clients::Clients::new(limits),
        node: node()?,
        limits,
        histogram: None.into(),
        damaged: CancellationToken::new(),
    });

    let (follower, ending) = (Follower::new(server.clone(), node()?)?, stopping.child_token());
    let (runtime, end) =
        (tokio::runtime::Builder::new_current_thread().enable_all().build()?, ending.clone());
    let following =
        spawn_blocking(move || runtime.block_on(end.run_until_cancelled(follower.run())));
    let exit = tokio::select! {
        () = stopping.cancelled() => Exit::Stopped,
        () = server.damaged.cancelled() => Exit::Damaged,
        _ = join_all(listeners.iter().map(|listener| listener.run(&server))) => Exit::Stopped,
        () = drop_stale_subscribers(&server) => Exit::Stopped,
        () = stocktaking::watch(&server) => Exit::Stopped,
        () = keep_merging(&server) => Exit::Stopped,
    };
    ending.cancel();
    following.await?;
    if exit == Exit::Damaged {
        server.index.store.condemn().context("cannot mark the index as damaged")?;
    }
    Ok(exit)
}

async fn drop_stale_subscribers(server: &Server) {
    loop {
        tokio::time::sleep(CHORES_GAP).await;
        if server.freshness.stale_for() > MAX_SILENCE {
            server.clients.close_subscribers();
        }
    }
}

async fn keep_merging(server: &Arc<Server>) {
    loop {
        tokio::time::sleep(CHORES_GAP).await;
        let merger = server.clone();
        if let Ok(Err(error)) = spawn_blocking(move || merger.index.store.merge()).await {
            server.note_failure(&error);
        }
    }
}
