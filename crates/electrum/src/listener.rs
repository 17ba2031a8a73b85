//! The ports, plain and encrypted.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use ferro_rpc::tls::Certificate;
use tokio::net::{TcpListener, TcpStream};

use crate::connection;
use crate::parents::RefusedParents;
use crate::server::Server;
use crate::session::Caller;

/// About what an idle connection takes, without and with TLS.
const CONNECTION_BYTES: [usize; 2] = [16 << 10, 32 << 10];
/// The wait after the system has refused a connection, as when files run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

pub struct Listener {
    socket: TcpListener,
    tls: Option<Certificate>,
}

impl Listener {
    pub fn bind(address: SocketAddr, tls: Option<Certificate>) -> anyhow::Result<Self> {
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
            let caller = Caller {
                server: server.clone(),
                parents: RefusedParents::new(client.charge(0)).into(),
                client,
                last_broadcast: None.into(),
                shown: Default::default(),
            };
            connections.spawn(async move {
                let _charge = caller.client.charge(CONNECTION_BYTES[usize::from(tls.is_some())]);
                caller.client.closing.run_until_cancelled(serve(&caller, stream, tls)).await;
                caller.client.leave();
            });
            while connections.try_join_next().is_some() {}
        }
    }
}

async fn serve(caller: &Caller, stream: TcpStream, tls: Option<Certificate>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    match tls {
        None => Box::pin(connection::serve(caller, stream)).await,
        Some(tls) => {
            Box::pin(async {
                connection::serve(caller, tls.acceptor().accept(stream).await?).await
            })
            .await
        }
    }
}
