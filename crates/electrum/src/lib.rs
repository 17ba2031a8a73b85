//! An Electrum server in front of a node or a gateway, for wallets that cannot read whole blocks.
//!
//! The `follower` keeps an `index` of scripts in step with the node's chain and pool, and `freshness`
//! says whether that may answer. A `listener` gives each client a `connection`, which runs its `methods`
//! and writes their `output` and its `notifications`. For each `audience`, strangers or the operator's wallets,
//! `clients` bounds what they hold, and `lanes` shares out the work. `old_blocks` deals with a node
//! that lacks some of the transactions, and `monitor` tells the operator how all is going. `docs/lightning.md` is the guide.

mod audience;
mod clients;
mod config;
mod connection;
mod fate;
mod follower;
mod freshness;
mod index;
mod lanes;
mod listener;
mod methods;
mod monitor;
mod notifications;
mod old_blocks;
mod output;
mod parents;
mod server;
mod session;
mod spends;
mod stocktaking;
mod subscriptions;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use ferro_rpc::auth::{Auth, Role};
use ferro_rpc::client::{Client, Security};
use ferro_rpc::tls::{Certificate, CertificateFiles, Trust};
use futures_util::future::join_all;
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use crate::audience::Audience;
pub use crate::config::{Config, Limits, Monitor, Private, PrivateTls, Tls};
use crate::follower::Follower;
use crate::index::{Index, Store};
use crate::listener::{Listener, Port};
use crate::server::Server;

/// Subscribers take silence to mean that nothing has changed. Once the index has been stale for this
/// long they are disconnected, so that they hear why, or turn to another server.
const MAX_SILENCE: Duration = Duration::from_secs(20);
const CHORES_GAP: Duration = Duration::from_secs(1);
/// They have files of their own, among those that [`spare_files`](ferro_rpc::files::spare_files) holds back.
const PRIVATE_CONNECTIONS: usize = 256;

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
    let public = config.tls.as_ref().map(Tls::files);
    public.iter().chain(&config.monitor.tls).try_for_each(CertificateFiles::check)?;
    if let Some(tls) = config.private.as_ref().and_then(|private| private.tls.as_ref()) {
        tls.files().check_with_clients(&tls.client_ca)?;
    }
    Ok(())
}

/// Serves clients until `stopping` is cancelled. It needs a runtime of several threads.
pub async fn run(config: Config, stopping: CancellationToken) -> anyhow::Result<Exit> {
    let trust = Trust::authorities(config.ca.as_deref())?;
    let security = Security { trust, allow_cleartext: config.allow_cleartext_url };
    let node = |auth: &Auth, role| {
        anyhow::Ok(Client::with_auth(&config.url, auth, &security)?.with_role(role))
    };
    let server = Arc::new(new_server(&config, node)?);
    let listeners = listen(&config, &server)?;
    let monitor = monitor::open(&config, server.clone(), server.certificates[2].clone())?;

    let follower = Follower::new(server.clone(), node(&config.node_auth(), Role::Stranger)?)?;
    let ending = stopping.child_token();
    let (runtime, end) =
        (tokio::runtime::Builder::new_current_thread().enable_all().build()?, ending.clone());
    let following =
        spawn_blocking(move || runtime.block_on(end.run_until_cancelled(follower.run())));
    let exit = tokio::select! {
        () = stopping.cancelled() => Exit::Stopped,
        () = server.damaged.cancelled() => Exit::Damaged,
        _ = join_all(listeners.iter().map(Listener::run)) => Exit::Stopped,
        () = monitor => Exit::Stopped,
        () = monitor::watch_node(&server) => Exit::Stopped,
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

fn new_server(
    config: &Config,
    node: impl Fn(&Auth, Role) -> anyhow::Result<Client>,
) -> anyhow::Result<Server> {
    let store = Store::open(&config.dir);
    let store =
        store.with_context(|| format!("cannot open the index in {}", config.dir.display()))?;
    let connections = config.limits.connections.min(ferro_rpc::files::spare_files().max(16));
    if connections < config.limits.connections {
        tracing::warn!(connections, "the limit on open files allows only so many connections");
    }
    let limits = Limits { connections, ..config.limits };
    let public = Audience::new(false, limits, node(&config.node_auth(), Role::Stranger)?);
    let (mut private, mut private_certificate) = (None, None);
    if let Some(section) = &config.private {
        let limits = Limits { connections: PRIVATE_CONNECTIONS, ..limits };
        private = Some(Audience::new(true, limits, node(&section.node_auth(), Role::Wallet)?));
        let tls = section.tls.as_ref().map(|tls| tls.files().load_with_clients(&tls.client_ca));
        private_certificate = tls.transpose()?;
    }
    let certificates = [
        config.tls.as_ref().map(|tls| tls.files().load()).transpose()?,
        private_certificate,
        config.monitor.tls.as_ref().map(CertificateFiles::load).transpose()?,
    ];
    Ok(Server {
        index: Index::new(store),
        freshness: freshness::Freshness::new(),
        old_blocks: old_blocks::OldBlocks::default(),
        subscriptions: subscriptions::Subscriptions::default(),
        broadcasts: monitor::broadcast_counters([&public].into_iter().chain(&private)),
        public,
        private,
        certificates,
        findings: Default::default(),
        limits,
        histogram: None.into(),
        damaged: CancellationToken::new(),
    })
}

fn listen(config: &Config, server: &Arc<Server>) -> anyhow::Result<Vec<Listener>> {
    let bind = |address, audience: &Arc<Audience>, tls: Option<&Certificate>| {
        let proxies = if audience.is_private { Vec::new() } else { config.proxies.clone() };
        let (server, audience, tls) = (server.clone(), audience.clone(), tls.cloned());
        Listener::bind(address, Port { server, audience, tls, proxies })
    };
    let mut listeners = vec![bind(config.listen, &server.public, None)?];
    if let Some(tls) = &config.tls {
        listeners.push(bind(tls.listen, &server.public, server.certificate_of(&server.public))?);
    }
    if let Some((section, private)) = config.private.as_ref().zip(server.private.as_ref()) {
        listeners.push(bind(section.listen, private, server.certificate_of(private))?);
    }
    Ok(listeners)
}

async fn drop_stale_subscribers(server: &Server) {
    loop {
        tokio::time::sleep(CHORES_GAP).await;
        if server.freshness.stale_for() > MAX_SILENCE {
            server.audiences().for_each(|audience| audience.clients.close_subscribers());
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
