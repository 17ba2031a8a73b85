//! Compares a host's clock with the first builder's, as NTP does. Nothing is set: the run's own times
//! are shifted.

use std::cmp::max_by_key;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep_until, timeout};

const PROBES: usize = 16;
const PROBE_PATIENCE: Duration = Duration::from_millis(500);
/// A cut is timed to this precision.
const WATCH_PERIOD: Duration = Duration::from_millis(100);

/// The asker's time, and then the teller's. An answer is no longer than its question, so the
/// teller cannot be used to amplify a flood.
type Probe = [[u8; 8]; 2];

/// How far the first builder's clock is ahead of ours.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Offset {
    pub(super) ahead_us: i64,
    /// Half of the shortest round trip. However lopsided the path, the truth is no further away.
    pub(super) give_or_take_us: u64,
}

/// Tells the time at `address` to whoever asks, until the process ends.
pub fn serve_clock(address: SocketAddr) -> io::Result<()> {
    let socket = std::net::UdpSocket::bind(address)?;
    std::thread::Builder::new().name("clock".to_owned()).spawn(move || {
        let mut probe = Probe::default();
        loop {
            if let Ok((16, asker)) = socket.recv_from(probe.as_flattened_mut()) {
                probe[1] = unix_us().to_le_bytes();
                _ = socket.send_to(probe.as_flattened(), asker);
            }
        }
    })?;
    Ok(())
}

/// The best of several comparisons with the clock at `address`, if it answers.
pub(super) async fn measure(address: SocketAddr) -> Option<Offset> {
    let socket = connect(address).await?;
    let mut offsets = Vec::new();
    for _ in 0..PROBES {
        offsets.extend(timeout(PROBE_PATIENCE, compare(&socket)).await.ok().flatten());
    }
    offsets.into_iter().min_by_key(|offset| offset.give_or_take_us)
}

/// The longest stretch between `start` and `end` in which the clock at `address` did not answer, in
/// microseconds from `start`.
pub(super) async fn longest_silence(
    address: SocketAddr,
    start: Instant,
    end: Instant,
) -> Option<Range<u64>> {
    sleep_until(start).await;
    let (socket, mut longest, mut since_us) = (connect(address).await?, 0..0, None);
    while Instant::now() < end {
        let asked = Instant::now();
        let asked_us = (asked - start).as_micros() as u64;
        let is_answered = matches!(timeout(WATCH_PERIOD, compare(&socket)).await, Ok(Some(_)));
        let silence = since_us.unwrap_or(asked_us)..asked_us;
        since_us = (!is_answered).then_some(silence.start);
        longest = max_by_key(longest, silence, |span| span.end - span.start);
        sleep_until(asked + WATCH_PERIOD).await;
    }
    Some(longest)
}

async fn connect(address: SocketAddr) -> Option<UdpSocket> {
    let any: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).await.ok()?;
    socket.connect(address).await.ok().map(|()| socket)
}

/// An answer to an earlier question carries that question's time, so it is only less exact.
async fn compare(socket: &UdpSocket) -> Option<Offset> {
    let mut probe: Probe = [unix_us().to_le_bytes(); 2];
    socket.send(probe.as_flattened()).await.ok()?;
    socket.recv(probe.as_flattened_mut()).await.ok()?;
    let ([asked_us, told_us], answered_us) = (probe.map(i64::from_le_bytes), unix_us());
    Some(Offset {
        ahead_us: told_us.saturating_sub(asked_us.midpoint(answered_us)),
        give_or_take_us: answered_us.abs_diff(asked_us).div_ceil(2),
    })
}

/// The moment at which the first builder's clock reads `unix_s`.
pub(super) fn instant_of(unix_s: u64, offset: Option<Offset>) -> Option<Instant> {
    let now_us = unix_us().saturating_add(offset.map_or(0, |offset| offset.ahead_us));
    let now = Duration::from_micros(now_us.try_into().ok()?);
    Instant::now().checked_add(Duration::from_secs(unix_s))?.checked_sub(now)
}

/// The wall clock as this process first read it, carried on by the steady clock that times the run.
/// So a step of the wall clock is not taken for drift.
fn unix_us() -> i64 {
    static ORIGIN: LazyLock<(SystemTime, Instant)> =
        LazyLock::new(|| (SystemTime::now(), Instant::now()));
    let now = ORIGIN.0 + ORIGIN.1.elapsed();
    now.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}
