//! Accepts connections.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Sleep, sleep};

/// Connections that the kernel holds for us. A builder that restarts is dialled by thousands.
const BACKLOG: u32 = 4096;

/// How long to stop accepting after a failure, which is usually a lack of file descriptors.
const REST: Duration = Duration::from_millis(100);

/// A connection that has not shaken hands. Accept it, or drop it to hang up.
#[derive(Debug)]
pub struct Incoming {
    pub(crate) stream: TcpStream,
    /// Where it comes from.
    pub address: SocketAddr,
}

pub(crate) struct Listener {
    socket: TcpListener,
    resting: Option<Pin<Box<Sleep>>>,
}

impl Listener {
    pub(crate) fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // A restarted node must not wait for its old connections to time out.
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Self { socket: socket.listen(BACKLOG)?, resting: None })
    }

    pub(crate) fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    pub(crate) fn poll_accept(&mut self, cx: &mut Context<'_>) -> Poll<Incoming> {
        loop {
            if let Some(rest) = &mut self.resting {
                ready!(rest.as_mut().poll(cx));
                self.resting = None;
            }
            match ready!(self.socket.poll_accept(cx)) {
                Ok((stream, from)) => {
                    let address = SocketAddr::new(from.ip().to_canonical(), from.port());
                    return Poll::Ready(Incoming { stream, address });
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept connections");
                    self.resting = Some(Box::pin(sleep(REST)));
                }
            }
        }
    }
}
