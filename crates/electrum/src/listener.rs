//! The ports: plain or encrypted, and public or private.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use ferro_rpc::tls::Certificate;
use proxy_header::ParseConfig;
use proxy_header::io::ProxiedStream;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::audience::Audience;
use crate::connection;
use crate::parents::RefusedParents;
use crate::server::Server;
use crate::session::Caller;

/// About what an idle connection takes, without and with TLS.
const CONNECTION_BYTES: [usize; 2] = [16 << 10, 32 << 10];
/// The wait after the system has refused a connection, as when files run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);
/// A proxy sends its header at once. Until then its connection counts against no address.
const HEADER_PATIENCE: Duration = Duration::from_secs(5);

pub struct Listener {
    socket: TcpListener,
    port: Arc<Port>,
}

/// How one port treats its connections.
pub struct Port {
    pub server: Arc<Server>,
    /// Whose its clients are, once they have passed any handshake.
    pub audience: Arc<Audience>,
    pub tls: Option<Certificate>,
    /// The addresses whose connections begin with a header of the PROXY protocol.
    pub proxies: Vec<IpAddr>,
}

impl Listener {
    pub fn bind(address: SocketAddr, port: Port) -> anyhow::Result<Self> {
        let socket = bind(address)?;
        let (tls, clients) = (port.tls.is_some(), port.audience.name());
        tracing::info!(address = %socket.local_addr()?, tls, clients, "listening");
        Ok(Self { socket, port: port.into() })
    }

    /// Serves clients until it is dropped, and they are closed then.
    pub async fn run(&self) {
        let mut connections = tokio::task::JoinSet::new();
        loop {
            let Ok((stream, from)) = self.socket.accept().await else {
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let (port, from) = (self.port.clone(), from.ip().to_canonical());
            _ = stream.set_nodelay(true);
            if port.proxies.iter().any(|proxy| proxy.to_canonical() == from) {
                connections.spawn(port.serve_proxy(stream, from));
            } else {
                // Counted at once, so that no flood can open more files than the limit.
                let caller = port.admit_before_handshake(from);
                connections.spawn(async move { port.serve(stream, caller).await });
            }
            while connections.try_join_next().is_some() {}
        }
    }
}

pub fn bind(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let socket = ferro_rpc::server::bind(address).and_then(TcpListener::from_std);
    socket.with_context(|| format!("cannot listen on {address}"))
}

impl Port {
    async fn serve_proxy(self: Arc<Self>, stream: TcpStream, proxy: IpAddr) {
        let config = ParseConfig { include_tlvs: false, ..ParseConfig::default() };
        let opening = timeout(HEADER_PATIENCE, ProxiedStream::create_from_tokio(stream, config));
        match opening.await.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into())) {
            Ok(stream) => {
                let client = stream.proxy_header().proxied_address().map(|it| it.source.ip());
                self.serve(stream, self.admit_before_handshake(client.unwrap_or(proxy))).await;
            }
            Err(error) => tracing::debug!(%proxy, %error, "a proxy has sent no header"),
        }
    }

    /// Whoever has yet to show a certificate is a stranger, and can push out only other strangers.
    fn admit_before_handshake(&self, address: IpAddr) -> Caller {
        self.admit(if self.tls.is_some() { &self.server.public } else { &self.audience }, address)
    }

    fn admit(&self, audience: &Arc<Audience>, address: IpAddr) -> Caller {
        let client = audience.clients.admit(address);
        Caller {
            server: self.server.clone(),
            audience: audience.clone(),
            parents: RefusedParents::new(client.charge(0)).into(),
            _charge: client.charge(CONNECTION_BYTES[usize::from(self.tls.is_some())]),
            client,
            last_broadcast: None.into(),
            shown: Default::default(),
        }
    }

    async fn serve(&self, stream: impl AsyncRead + AsyncWrite + Unpin, mut caller: Caller) {
        let Some(tls) = &self.tls else { return converse(&caller, stream).await };
        let handshake = Box::pin(tls.acceptor().accept(stream));
        let Some(Ok(stream)) = caller.client.closing.run_until_cancelled(handshake).await else {
            return;
        };
        if self.audience.is_private {
            caller = self.admit(&self.audience, caller.client.address);
        }
        converse(&caller, stream).await;
    }
}

async fn converse(caller: &Caller, stream: impl AsyncRead + AsyncWrite) {
    caller.client.closing.run_until_cancelled(Box::pin(connection::serve(caller, stream))).await;
}
