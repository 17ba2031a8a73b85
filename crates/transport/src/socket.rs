//! A TCP stream that counts its bytes, and may be delayed.

use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use ferro_wire::LinkId;
use tokio::io::{AsyncRead as _, AsyncWrite as _, ReadBuf};
use tokio::net::TcpStream;

use crate::delay::Delayed;
use crate::gauges::Gauges;

/// Bytes that crossed a socket, handshakes and encryption included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Written.
    pub sent_bytes: u64,
    /// Read.
    pub received_bytes: u64,
}

/// Running [`Traffic`]. It is shared because a handshake owns the socket while it lasts.
#[derive(Debug, Default)]
pub(crate) struct Meter {
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
    /// That of all links together, which counts the same bytes.
    total: Option<Arc<Meter>>,
    /// Where its losses are noted, if it is between builders.
    pub(crate) watch: OnceLock<(LinkId, Gauges)>,
}

impl Meter {
    pub(crate) fn part_of(total: &Arc<Self>) -> Arc<Self> {
        Arc::new(Self { total: Some(Arc::clone(total)), ..Self::default() })
    }

    fn count(&self, bytes: usize, way: fn(&Self) -> &AtomicU64) {
        for meter in [self].into_iter().chain(self.total.as_deref()) {
            way(meter).fetch_add(bytes as u64, Relaxed);
        }
    }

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
    let metered = Metered {
        #[cfg(target_os = "linux")]
        resending: linux::tune(&stream),
        #[cfg(target_os = "linux")]
        gauge: Default::default(),
        stream,
        meter,
    };
    Ok(if one_way.is_zero() { Box::new(metered) } else { Box::new(Delayed::new(metered, one_way)) })
}

struct Metered {
    stream: TcpStream,
    meter: Arc<Meter>,
    #[cfg(target_os = "linux")]
    resending: linux::Resending,
    #[cfg(target_os = "linux")]
    gauge: crate::gauges::LossGauge,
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
        self.meter.count(len, |meter| &meter.received_bytes);
        #[cfg(target_os = "linux")]
        {
            let Self { stream, gauge, meter, .. } = &mut *self;
            meter.watch.get().into_iter().for_each(|watch| gauge.read(stream, watch));
        }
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
        self.meter.count(len, |meter| &meter.sent_bytes);
        #[cfg(target_os = "linux")]
        {
            let Self { resending, stream, gauge, meter } = &mut *self;
            resending.review(stream);
            meter.watch.get().into_iter().for_each(|watch| gauge.read(stream, watch));
        }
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
    use std::time::{Duration, Instant};

    use nix::sys::socket::{getsockopt, setsockopt};
    use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};
    use tokio::net::TcpStream;

    /// Bytes that the kernel may hold unsent. What it holds can no longer be overtaken, so this bounds
    /// how long bulk delays an urgent message on a slow path: 5 ms at 100 Mbit/s.
    const UNSENT_BYTES: u32 = 64 * 1024;
    /// The bounds of the longest wait before lost bytes are sent again. Linux allows no less. By default
    /// the wait doubles without end, so a link stays dead after a cut for about as long as that lasted.
    const LONGEST_RESEND_MS: [usize; 2] = [1_000, 5_000];
    /// The least time between looks at a connection's round trip.
    const REVIEWS_APART: Duration = Duration::from_millis(500);
    /// Since Linux 6.15.
    const TCP_RTO_MAX_MS: libc::c_int = 44;

    /// The start of `tcp_info`, which every kernel has. It ends with the round trip and its deviation, in microseconds.
    type InfoWords = [u32; 19];

    sockopt_impl!(LongestResendMs, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, usize);
    sockopt_impl!(Info, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, InfoWords);

    /// Keeps the limit on TCP's wait above the round trip. Below that, all that stands in a long queue is sent
    /// several times, and the queue never drains.
    pub(super) struct Resending {
        longest_ms: usize,
        reviewed_at: Instant,
    }

    impl Resending {
        pub(super) fn review(&mut self, stream: &TcpStream) {
            if self.reviewed_at.elapsed() >= REVIEWS_APART {
                self.reviewed_at = Instant::now();
                self.adjust(stream);
            }
        }

        fn adjust(&mut self, stream: &TcpStream) {
            let [.., round_trip_us, deviation_us] = getsockopt(stream, Info).unwrap_or_default();
            let needed_ms = (round_trip_us / 1_000 + 4 * (deviation_us / 1_000)) as usize;
            let longest_ms = needed_ms.clamp(LONGEST_RESEND_MS[0], LONGEST_RESEND_MS[1]);
            if std::mem::replace(&mut self.longest_ms, longest_ms) != longest_ms
                && let Err(error) = setsockopt(stream, LongestResendMs, &longest_ms)
            {
                tracing::debug!(%error, "cannot limit the wait before lost bytes are sent again");
            }
        }
    }

    pub(super) fn tune(stream: &TcpStream) -> Resending {
        if let Err(error) = socket2::SockRef::from(stream).set_tcp_notsent_lowat(UNSENT_BYTES) {
            tracing::debug!(%error, "cannot limit the kernel's unsent bytes");
        }
        let mut resending = Resending { longest_ms: 0, reviewed_at: Instant::now() };
        resending.adjust(stream);
        resending
    }
}
