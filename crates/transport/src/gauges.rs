//! What a builder's transport has seen of its network: what has come and gone, and where the kernel has seen packets lost.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};

use ferro_wire::{ErrandBytes, LinkId};

/// What a builder's transport has seen.
#[derive(Debug, Default)]
pub struct Reading {
    /// The links between builders that have lost packets since the last reading.
    pub lossy: BTreeSet<LinkId>,
    /// All that it has received since the start.
    pub received: ErrandBytes,
    /// All that it has sent.
    pub sent: ErrandBytes,
}

/// Its clones share one reading, on any thread.
#[derive(Clone, Debug, Default)]
pub(crate) struct Gauges(Arc<Mutex<Reading>>);

impl Gauges {
    pub(crate) fn lock(&self) -> MutexGuard<'_, Reading> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub(crate) fn take(&self) -> Reading {
        let mut reading = self.lock();
        Reading { lossy: std::mem::take(&mut reading.lossy), ..*reading }
    }
}

#[cfg(target_os = "linux")]
pub(crate) use linux::LossGauge;

#[cfg(target_os = "linux")]
mod linux {
    use std::sync::LazyLock;
    use std::time::{Duration, Instant};

    use ferro_wire::LinkId;
    use nix::sys::socket::getsockopt;
    use nix::{getsockopt_impl, libc, sockopt_impl};
    use tokio::net::TcpStream;

    use super::Gauges;

    /// The least time between readings, and the most that says anything of the present.
    const READINGS_APART: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(1)];
    /// Places in `tcp_info`: the segments sent again, those received in all, and those received out of order.
    const RESENT: usize = 25;
    const RECEIVED: usize = 35;
    const OUT_OF_ORDER: usize = 56;

    type InfoWords = [u32; OUT_OF_ORDER + 1];

    sockopt_impl!(Info, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, InfoWords);

    /// Linux has had the last of those since 5.4, and asking an older one for it would panic.
    static IS_KNOWN: LazyLock<bool> = LazyLock::new(|| {
        let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
        let mut numbers = release.split('.').map(|number| number.parse().unwrap_or(0));
        (numbers.next(), numbers.next()) >= (Some(5), Some(4))
    });

    /// One connection's last reading: when it was, the signs of loss, and the segments received.
    #[derive(Default)]
    pub(crate) struct LossGauge(Option<(Instant, u32, u32)>);

    impl LossGauge {
        /// A connection that has been cut sends everything again too. So a loss counts only if something has come.
        pub(crate) fn read(&mut self, stream: &TcpStream, (link, gauges): &(LinkId, Gauges)) {
            let now = Instant::now();
            if !*IS_KNOWN || self.0.is_some_and(|(at, ..)| now - at < READINGS_APART[0]) {
                return;
            }
            let Ok(info) = getsockopt(stream, Info) else { return };
            let (lost, received) = (info[RESENT].wrapping_add(info[OUT_OF_ORDER]), info[RECEIVED]);
            if let Some((at, old_lost, old_received)) = self.0.replace((now, lost, received))
                && now - at < READINGS_APART[1]
                && lost != old_lost
                && received != old_received
            {
                gauges.lock().lossy.insert(*link);
            }
        }
    }
}
