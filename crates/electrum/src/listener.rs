//! The ports, plain and encrypted.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};

use crate::config::Tls;
use crate::connection;
use crate::server::Server;
use crate::session::Caller;

/// About what an idle connection takes, without and with TLS.
const CONNECTION_BYTES: [usize; 2] = [16 << 10, 32 << 10];
/// The wait after the system has refused a connection, as when files run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

pub struct Listener {
    socket: TcpListener,
    tls: Option<TlsAcceptor>,
}

impl Listener {
    pub fn bind(address: SocketAddr, tls: Option<TlsAcceptor>) -> anyhow::Result<Self> {
        let socket = ferro_rpc::server::bind(address).and_then(TcpListener::from_std);
        let socket = socket.with_context(|| format!("cannot listen on {address}"))?;
        tracing::info!(address = %socket.local_addr()?, tls = tls.is_some(), "listening");
        Ok(Self { socket, tls })
    }

    /// Serves clients until it is dropped, and they are closed then.
    pub async fn run(&self, server: &Arc<Server>) {
        let mut connections = tokio::task::JoinSet::new();
        loop {
            let Ok((stream, from)) = self.socket.accept().await else {
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let (client, tls) = (server.clients.admit(from.ip()), self.tls.clone());
            let caller = Caller { server: server.clone(), client, last_broadcast: None.into() };
            connections.spawn(async move {
                let _charge = caller.client.charge(CONNECTION_BYTES[usize::from(tls.is_some())]);
                caller.client.closing.run_until_cancelled(serve(&caller, stream, tls)).await;
                caller.client.leave();
            });
            while connections.try_join_next().is_some() {}
        }
    }
}

async fn serve(caller: &Caller, stream: TcpStream, tls: Option<TlsAcceptor>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    match tls {
        None => Box::pin(connection::serve(caller, stream)).await,
        Some(tls) => {
            Box::pin(async { connection::serve(caller, tls.accept(stream).await?).await }).await
        }
    }
}

/// Reads the certificate and its key.
pub fn load_tls(settings: &Tls) -> anyhow::Result<TlsAcceptor> {
    let unusable = |path: &Path, what| format!("cannot read {what} in PEM from {}", path.display());
    let read = |path| anyhow::Ok(ferro_daemon::config::read_text(path)?.into_bytes());
    let chain = read(&settings.certificate)
        .and_then(|pem| Ok(CertificateDer::pem_slice_iter(&pem).collect::<Result<_, _>>()?))
        .with_context(|| unusable(&settings.certificate, "certificates"))?;
    let key = read(&settings.key)
        .and_then(|pem| Ok(PrivateKeyDer::from_pem_slice(&pem)?))
        .with_context(|| unusable(&settings.key, "a key"))?;
    #[allow(deprecated, reason = "links use ring too; the post-quantum one is a long build in C")]
    let provider = Arc::new(crypto::ring::default_provider());
    let config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .context("`tls.certificate` has no certificate for `tls.key`")?;
    Ok(Arc::new(config).into())
}
