//! Answering a client that has shut its sending side after a whole request, as `nc -N` does.
//!
//! Until it is written to, such a client looks like one that has gone. hyper either drops the request of both, or
//! notices neither, and then long polls and event streams would never end. So the end of the stream is kept from hyper
//! only while a call is being worked on.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

use crate::limit::HttpClient;

/// Stops clients that have given up on a hung disk from keeping their connections.
const LONGEST_ANSWER: Duration = Duration::from_secs(60);
/// How soon a request ends that waits for more than the server's work. It has this long to show that it has all arrived.
const CHECK_PERIOD: Duration = Duration::from_millis(100);

/// What a connection and the answer to its request know of each other.
#[derive(Default)]
pub(crate) struct Exchange {
    has_request: AtomicBool,
    /// Whether the client has stopped sending.
    is_shut: AtomicBool,
    /// Whether only the writing of its last answer is left.
    is_closing: AtomicBool,
}

/// A stream whose end is put off while its last request is being answered.
pub(crate) struct HalfOpen<S> {
    pub(crate) stream: S,
    exchange: Arc<Exchange>,
    client: HttpClient,
    /// When it really ended, and when to look at that next.
    end: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl Exchange {
    pub(crate) fn begin(&self) {
        self.has_request.store(true, Relaxed);
    }

    /// The answer is about to be written. Returns whether it must be the connection's last.
    pub(crate) fn finish(&self, is_endless: bool) -> bool {
        let is_closing = self.is_shut.load(Relaxed) && !is_endless;
        self.has_request.store(false, Relaxed);
        self.is_closing.store(is_closing, Relaxed);
        is_closing
    }
}

impl<S> HalfOpen<S> {
    pub(crate) fn new(stream: S, exchange: Arc<Exchange>, client: HttpClient) -> Self {
        Self { stream, exchange, client, end: None }
    }

    fn owes_answer(&self, since_end: Duration) -> bool {
        let is_at_work = since_end < CHECK_PERIOD || self.client.is_served_in_its_turn();
        since_end < LONGEST_ANSWER
            && (self.exchange.is_closing.load(Relaxed)
                || self.exchange.has_request.load(Relaxed) && is_at_work)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for HalfOpen<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.end.is_none() {
            let room = bytes.remaining();
            let outcome = ready!(Pin::new(&mut self.stream).poll_read(cx, bytes));
            let has_ended = match &outcome {
                Ok(()) => room > 0 && bytes.remaining() == room,
                // The socket was shut under TLS.
                Err(error) => error.kind() == io::ErrorKind::UnexpectedEof,
            };
            if !has_ended || !self.owes_answer(Duration::ZERO) {
                return Poll::Ready(outcome);
            }
            self.exchange.is_shut.store(true, Relaxed);
        }
        loop {
            let begin = || (Instant::now(), Box::pin(sleep(CHECK_PERIOD)));
            let since_end = self.end.get_or_insert_with(begin).0.elapsed();
            let owes_answer = self.owes_answer(since_end);
            let Some((_, check)) = self.end.as_mut().filter(|_| owes_answer) else {
                return Poll::Ready(Ok(()));
            };
            ready!(check.as_mut().poll(cx));
            check.as_mut().reset(Instant::now() + CHECK_PERIOD);
        }
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for HalfOpen<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
