//! A TCP stream that counts its bytes, and may be delayed.

use std::io;
use std::ops::Add;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead as _, AsyncWrite as _, ReadBuf};
use tokio::net::TcpStream;

use crate::delay::Delayed;

/// Bytes that crossed a socket, handshakes and encryption included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Written.
    pub sent_bytes: u64,
    /// Read.
    pub received_bytes: u64,
}

impl Add for Traffic {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            sent_bytes: self.sent_bytes + other.sent_bytes,
            received_bytes: self.received_bytes + other.received_bytes,
        }
    }
}

/// Running [`Traffic`]. It is shared because a handshake owns the socket while it lasts.
#[derive(Debug, Default)]
pub(crate) struct Meter {
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
}

impl Meter {
    pub(crate) fn read(&self) -> Traffic {
        Traffic {
            sent_bytes: self.sent_bytes.load(Relaxed),
            received_bytes: self.received_bytes.load(Relaxed),
        }
    }
}

/// What Noise runs on.
pub(crate) trait Socket: futures::AsyncRead + futures::AsyncWrite + Send + Unpin {}

impl<S: futures::AsyncRead + futures::AsyncWrite + Send + Unpin> Socket for S {}

/// Tunes a fresh connection, meters it and, unless `one_way` is zero, delays it.
pub(crate) fn prepare(
    stream: TcpStream,
    meter: Arc<Meter>,
    one_way: Duration,
) -> io::Result<Box<dyn Socket>> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    linux::tune(&stream);
    let metered = Metered { stream, meter };
    Ok(if one_way.is_zero() { Box::new(metered) } else { Box::new(Delayed::new(metered, one_way)) })
}

struct Metered {
    stream: TcpStream,
    meter: Arc<Meter>,
}

impl futures::AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        let mut buffer = ReadBuf::new(bytes);
        ready!(Pin::new(&mut self.stream).poll_read(cx, &mut buffer))?;
        let len = buffer.filled().len();
        self.meter.received_bytes.fetch_add(len as u64, Relaxed);
        Poll::Ready(Ok(len))
    }
}

impl futures::AsyncWrite for Metered {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let len = ready!(Pin::new(&mut self.stream).poll_write(cx, bytes))?;
        self.meter.sent_bytes.fetch_add(len as u64, Relaxed);
        Poll::Ready(Ok(len))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(target_os = "linux")]
mod linux {
    use nix::sys::socket::setsockopt;
    use nix::{libc, setsockopt_impl, sockopt_impl};
    use tokio::net::TcpStream;

    /// Bytes that the kernel may hold unsent. What it holds can no longer be overtaken, so this bounds
    /// how long bulk delays an urgent message on a slow path: 5 ms at 100 Mbit/s.
    const UNSENT_BYTES: u32 = 64 * 1024;
    /// The longest wait before lost bytes are sent again, and the least that Linux allows. By default
    /// the wait doubles without end, so a link stays dead after a cut for about as long as that lasted.
    const LONGEST_RESEND_MS: usize = 1_000;
    /// Since Linux 6.15.
    const TCP_RTO_MAX_MS: libc::c_int = 44;

    sockopt_impl!(LongestResendMs, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, usize);

    pub(super) fn tune(stream: &TcpStream) {
        if let Err(error) = socket2::SockRef::from(stream).set_tcp_notsent_lowat(UNSENT_BYTES) {
            tracing::debug!(%error, "cannot limit the kernel's unsent bytes");
        }
        if let Err(error) = setsockopt(stream, LongestResendMs, &LONGEST_RESEND_MS) {
            tracing::debug!(%error, "cannot limit the wait before lost bytes are sent again");
        }
    }
}
