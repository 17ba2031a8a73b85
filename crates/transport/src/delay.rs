//! Makes a socket seem far away.
//!
//! The dialling end delays both directions, because only it knows whom it is talking to before the
//! handshake. The delay sits below Noise, so the handshake and the hang-up are delayed as well.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, Sleep, sleep_until};

/// Bytes on their way in one direction, like a TCP window: 100 Mbit/s over the longest path.
const IN_FLIGHT_BYTES: usize = 2 * 1024 * 1024;

thread_local! {
    /// Room for all of a peer's write, so that pretending adds no system calls.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; 64 * 1024]);
}

/// A socket whose bytes take a fixed extra time each way. They move whenever it is polled.
pub(crate) struct Delayed<S> {
    socket: S,
    outgoing: Line,
    incoming: Line,
    /// The socket has ended. An empty packet signals that, after the delay.
    ended: bool,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Delayed<S> {
    pub(crate) fn new(socket: S, one_way: Duration) -> Self {
        Self { socket, outgoing: Line::new(one_way), incoming: Line::new(one_way), ended: false }
    }

    /// Writes what has waited long enough. Ready once nothing is left on its way out.
    fn poll_deliver(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.outgoing.packets.is_empty() {
            let due = ready!(self.outgoing.poll_due(cx));
            let len = ready!(Pin::new(&mut self.socket).poll_write(cx, due))?;
            self.outgoing.consume(len);
        }
        Poll::Ready(Ok(()))
    }

    /// Starts everything that the socket has on its way in.
    fn collect(&mut self, cx: &mut Context<'_>, buffer: &mut [u8]) {
        while !self.ended && !self.incoming.is_full() {
            let Poll::Ready(read) = Pin::new(&mut self.socket).poll_read(cx, buffer) else {
                return;
            };
            let len = read.unwrap_or(0);
            self.ended = len == 0;
            self.incoming.push(&buffer[..len]);
        }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Delayed<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        // A handshake flushes once and then only reads. A failure shows at the next flush.
        let _ = this.poll_deliver(cx);
        SCRATCH.with_borrow_mut(|buffer| this.collect(cx, buffer));
        let due = ready!(this.incoming.poll_due(cx));
        let len = due.len().min(bytes.len());
        bytes[..len].copy_from_slice(&due[..len]);
        if len > 0 {
            this.incoming.consume(len);
        }
        Poll::Ready(Ok(len))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Delayed<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let _ = this.poll_deliver(cx)?;
        if this.outgoing.is_full() {
            return Poll::Pending;
        }
        if !bytes.is_empty() {
            this.outgoing.push(bytes);
        }
        Poll::Ready(Ok(bytes.len()))
    }

    /// Like a real socket's, this does not wait for the bytes to arrive.
    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let _ = self.get_mut().poll_deliver(cx)?;
        Poll::Ready(Ok(()))
    }

    fn poll_close(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        ready!(this.poll_deliver(cx))?;
        Pin::new(&mut this.socket).poll_close(cx)
    }
}

/// The bytes on their way in one direction.
struct Line {
    delay: Duration,
    packets: VecDeque<(Instant, Vec<u8>)>,
    /// How much of the first packet has been taken.
    taken: usize,
    bytes: usize,
    timer: Pin<Box<Sleep>>,
}

impl Line {
    fn new(delay: Duration) -> Self {
        let timer = Box::pin(sleep_until(Instant::now()));
        Self { delay, packets: VecDeque::new(), taken: 0, bytes: 0, timer }
    }

    /// The cost of a packet counts too, so that one-byte writes cannot multiply the memory.
    fn is_full(&self) -> bool {
        self.bytes + self.packets.len() * size_of::<(Instant, Vec<u8>)>() >= IN_FLIGHT_BYTES
    }

    fn push(&mut self, bytes: &[u8]) {
        self.bytes += bytes.len();
        let mut packet = Vec::with_capacity(bytes.len().next_power_of_two());
        packet.extend_from_slice(bytes);
        self.packets.push_back((Instant::now() + self.delay, packet));
    }

    /// The rest of the first packet, once it has arrived.
    fn poll_due(&mut self, cx: &mut Context<'_>) -> Poll<&[u8]> {
        let Some((due, bytes)) = self.packets.front() else { return Poll::Pending };
        if Instant::now() < *due {
            if self.timer.deadline() != *due {
                self.timer.as_mut().reset(*due);
            }
            ready!(self.timer.as_mut().poll(cx));
        }
        Poll::Ready(&bytes[self.taken..])
    }

    fn consume(&mut self, len: usize) {
        self.bytes -= len;
        self.taken += len;
        if self.packets.pop_front_if(|(_, bytes)| bytes.len() == self.taken).is_some() {
            self.taken = 0;
        }
    }
}
