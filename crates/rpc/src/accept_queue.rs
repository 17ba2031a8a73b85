//! Accepting connections faster than a flood makes them.
//!
//! The kernel's queue is in order, so a wallet waits for every connection before it. Serving one that
//! never finishes its request costs several times as much as closing it. So when we are behind, and
//! strangers have no room left anyway, only those that have sent a whole head, or TLS's first record, are served.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsFd;

use tokio::task::yield_now;

use crate::tls::HANDSHAKE_RECORD;

/// A head that is longer than this is served as if it were whole.
const PEEK_BYTES: usize = 2_048;
/// Connections closed before others get a turn.
const CLOSED_PER_TURN: usize = 64;

/// Connections that have been accepted, and cost nothing more until they are served.
pub(crate) struct AcceptQueue {
    listener: tokio::net::TcpListener,
    /// The same socket. What it accepts is not yet known to the runtime.
    unwatched: TcpListener,
    waiting: VecDeque<(TcpStream, SocketAddr)>,
    /// The length of the queue. A connection with this many others behind it has had time to send
    /// its request's head.
    places: usize,
}

impl AcceptQueue {
    pub(crate) fn new(listener: tokio::net::TcpListener, places: usize) -> io::Result<Self> {
        let unwatched = listener.as_fd().try_clone_to_owned()?.into();
        Ok(Self { listener, unwatched, waiting: VecDeque::new(), places })
    }

    /// The oldest connection that is worth serving.
    pub(crate) async fn next(
        &mut self,
        is_crowded: bool,
    ) -> io::Result<(tokio::net::TcpStream, SocketAddr)> {
        let mut closed = 0;
        loop {
            let filled = self.fill();
            let is_behind = self.waiting.len() == self.places;
            let Some((stream, address)) = self.waiting.pop_front() else {
                filled?;
                return self.listener.accept().await;
            };
            stream.set_nonblocking(true)?;
            if !(is_behind && is_crowded) || has_head(&stream) {
                return Ok((tokio::net::TcpStream::from_std(stream)?, address));
            }
            closed += 1;
            if closed % CLOSED_PER_TURN == 0 {
                yield_now().await;
            }
        }
    }

    fn fill(&mut self) -> io::Result<()> {
        while self.waiting.len() < self.places {
            match self.unwatched.accept() {
                Ok(connection) => self.waiting.push_back(connection),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

fn has_head(stream: &TcpStream) -> bool {
    let mut bytes = [0; PEEK_BYTES];
    let len = stream.peek(&mut bytes).unwrap_or(0);
    let [kind, _, _, high, low, ..] = bytes;
    let has_hello =
        kind == HANDSHAKE_RECORD && len >= 5 + usize::from(u16::from_be_bytes([high, low]));
    has_hello || len == PEEK_BYTES || bytes[..len].windows(3).any(|end| end == b"\n\r\n")
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    const PLACES: usize = 256;

    /// Which of a crowd is served first, if only the tenth has sent a whole head.
    async fn first_served(callers: usize, is_crowded: bool) -> usize {
        let listener = crate::server::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let mut accept_queue =
            AcceptQueue::new(tokio::net::TcpListener::from_std(listener).unwrap(), PLACES).unwrap();
        let call = |nth| {
            let mut stream = TcpStream::connect(address).unwrap();
            let rest = if nth == 9 { "\r\n" } else { "X: " };
            stream.write_all(format!("POST / HTTP/1.1\r\n{rest}").as_bytes()).unwrap();
            stream
        };
        let crowd: Vec<_> = (0..callers).map(call).collect();
        let (_, served) = accept_queue.next(is_crowded).await.unwrap();
        crowd.iter().position(|client| client.local_addr().unwrap() == served).unwrap()
    }

    #[tokio::test]
    async fn an_unfinished_head_is_passed_over_only_in_a_flood_that_has_filled_the_room() {
        assert_eq!(first_served(PLACES + 20, true).await, 9);
        assert_eq!(first_served(PLACES + 20, false).await, 0);
        assert_eq!(first_served(20, true).await, 0);
    }
}
