//! Giving up on a client that does not take what it is sent.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

use crate::text::Budget;

/// How long a client may be behind with a reply while others find no room for theirs.
const GRACE: Duration = Duration::from_secs(5);
const CHECK_PERIOD: Duration = Duration::from_secs(1);

/// A connection on which a write fails once it has made no progress for a while, or the reply is slow
/// to leave and its memory is wanted. Stops a client that is paused or cut off from keeping its place
/// for ever, and a few slow ones from keeping all large answers from everybody else.
pub(crate) struct Impatient<S> {
    pub(crate) stream: S,
    patience: Duration,
    budget: Budget,
    /// When the client first fell behind, since its last request.
    behind_since: Option<Instant>,
    /// Since when it has taken nothing, and when to look at that next.
    stall: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl<S> Impatient<S> {
    pub(crate) fn new(stream: S, patience: Duration, budget: Budget) -> Self {
        Self { stream, patience, budget, behind_since: None, stall: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Impatient<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let outcome = ready!(Pin::new(&mut self.stream).poll_read(cx, bytes));
        self.behind_since = None;
        Poll::Ready(outcome)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Impatient<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let Self { stream, patience, budget, behind_since, stall } = &mut *self;
        if let Poll::Ready(written) = Pin::new(stream).poll_write_vectored(cx, parts) {
            *stall = None;
            return Poll::Ready(written);
        }
        let now = Instant::now();
        let (stalled_since, check) =
            stall.get_or_insert_with(|| (now, Box::pin(sleep(CHECK_PERIOD))));
        let grace_end = *behind_since.get_or_insert(now) + GRACE;
        let is_in_the_way = now >= grace_end && budget.was_short_since(now - GRACE);
        if !is_in_the_way && now < *stalled_since + *patience {
            while check.as_mut().poll(cx).is_ready() {
                check.as_mut().reset(Instant::now() + CHECK_PERIOD);
            }
            return Poll::Pending;
        }
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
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

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_reader_is_served_and_one_that_stops_is_dropped() {
        let ((ours, mut theirs), patience) = (duplex(1), Duration::from_secs(10));
        let mut ours = Impatient::new(ours, patience, Budget::default());
        let slow_reader = async {
            for _ in 0..4 {
                sleep(patience / 2).await;
                theirs.read_u8().await.unwrap();
            }
        };
        assert!(futures_util::future::join(ours.write_all(&[0; 5]), slow_reader).await.0.is_ok());
        assert!(timeout(patience * 2, ours.write_all(&[0])).await.unwrap().is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_holds_up_its_reply_makes_way_once_another_finds_no_room() {
        for reading_period in [CHECK_PERIOD / 2, GRACE * 100] {
            let ((ours, mut theirs), budget) = (duplex(1), Budget::new(1 << 20, 1 << 20));
            let mut ours = Impatient::new(ours, GRACE * 100, budget.clone());
            tokio::spawn(async move {
                while theirs.read_u8().await.is_ok() {
                    sleep(reading_period).await;
                }
            });
            let mut reply = std::pin::pin!(ours.write_all(&[0; 10_000]));
            assert!(timeout(GRACE * 10, &mut reply).await.is_err(), "it is in nobody's way yet");
            assert!(budget.take(2 << 20).is_none());
            assert!(timeout(CHECK_PERIOD * 2, reply).await.expect("it keeps its room").is_err());
        }
    }
}
