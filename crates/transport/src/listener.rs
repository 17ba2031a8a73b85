//! Accepts connections.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Sleep, sleep};

use crate::ready::LinkWaker;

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
    waker: Arc<LinkWaker>,
}

impl Listener {
    pub(crate) fn bind(address: SocketAddr, waker: Arc<LinkWaker>) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // A restarted node must not wait for its old connections to time out.
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Self { socket: socket.listen(BACKLOG)?, resting: None, waker })
    }

    pub(crate) fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Accepts one connection. If there may be more, the listener queues for another turn.
    pub(crate) fn take_turn(&mut self) -> Option<Incoming> {
        self.waker.reset();
        let waker = Waker::from(Arc::clone(&self.waker));
        let Poll::Ready(incoming) = self.poll_accept(&mut Context::from_waker(&waker)) else {
            return None;
        };
        waker.wake();
        incoming
    }

    fn poll_accept(&mut self, cx: &mut Context<'_>) -> Poll<Option<Incoming>> {
        loop {
            if let Some(rest) = &mut self.resting {
                ready!(rest.as_mut().poll(cx));
                self.resting = None;
            }
            match ready!(self.socket.poll_accept(cx)) {
                Ok((stream, from)) => {
                    let address = SocketAddr::new(from.ip().to_canonical(), from.port());
                    return Poll::Ready(Some(Incoming { stream, address }));
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {
                    return Poll::Ready(None);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept connections");
                    self.resting = Some(Box::pin(sleep(REST)));
                }
            }
        }
    }
}
