//! Connections that have not shown the password. They get little time, and room of their own.

use std::collections::HashMap;
use std::future::pending;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use ferro_crowds::EvictionOrder;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

/// How long a new connection may take to send a request's head.
const HEAD_PATIENCE: Duration = Duration::from_secs(2);
/// The end of that time, which is a wait of its own. A node that wakes from a stall can hear of its
/// timers before its sockets, and must not blame a client for a head that it has not read.
const LAST_LOOK: Duration = Duration::from_millis(100);
/// How much longer it may stay for the answer, if that head had no valid password.
const ANSWER_PATIENCE: Duration = Duration::from_secs(8);
/// How long a handshake of TLS may take before that. One that is cut off cannot be told to try again.
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(10);

/// All such connections.
#[derive(Clone)]
pub(crate) struct Strangers(Arc<Mutex<Connections>>);

#[derive(Default)]
struct Connections {
    /// Stops connections without a password from taking the wallets' room. A newcomer always gets
    /// in, and displaces another.
    room: usize,
    arrivals: u64,
    crowds: EvictionOrder<u64>,
    evictions: HashMap<u64, CancellationToken>,
}

/// One connection, which is a stranger until it is [admitted](Self::admit).
pub(crate) struct Caller {
    strangers: Strangers,
    number: u64,
    eviction: CancellationToken,
    has_asked: AtomicBool,
    was_refused: AtomicBool,
    is_admitted: AtomicBool,
}

/// Why a connection is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Dismissal {
    /// It has sent no request in its time.
    Silent,
    /// It was displaced, or its request had no valid password.
    Unwanted,
}

impl Strangers {
    pub(crate) fn new(room: usize) -> Self {
        Self(Arc::new(Mutex::new(Connections { room, ..Connections::default() })))
    }

    /// Takes a new connection, and evicts another if there are too many.
    pub(crate) fn enter(&self, address: SocketAddr) -> Caller {
        let (mut connections, eviction) = (self.connections(), CancellationToken::new());
        connections.arrivals += 1;
        let number = connections.arrivals;
        connections.crowds.insert(number, address);
        connections.evictions.insert(number, eviction.clone());
        if connections.crowds.count() > connections.room {
            connections.evict();
        }
        let (has_asked, was_refused, is_admitted) = Default::default();
        Caller { strangers: self.clone(), number, eviction, has_asked, was_refused, is_admitted }
    }

    /// Whether a newcomer would displace another.
    pub(crate) fn is_full(&self) -> bool {
        let connections = self.connections();
        connections.crowds.count() >= connections.room
    }

    /// Evicts one, if there is any, and says whether there was.
    pub(crate) fn evict(&self) -> bool {
        self.connections().evict()
    }

    fn connections(&self) -> MutexGuard<'_, Connections> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Connections {
    fn evict(&mut self) -> bool {
        let eviction = self.crowds.victim().and_then(|victim| self.remove(victim));
        eviction.inspect(CancellationToken::cancel).is_some()
    }

    fn remove(&mut self, number: u64) -> Option<CancellationToken> {
        self.crowds.remove(number);
        self.evictions.remove(&number)
    }
}

impl Caller {
    /// It has shown the password, so it keeps its connection.
    pub(crate) fn admit(&self) {
        if !self.is_admitted.swap(true, Relaxed) {
            self.strangers.connections().remove(self.number);
        }
    }

    pub(crate) fn is_admitted(&self) -> bool {
        self.is_admitted.load(Relaxed)
    }

    /// It has sent a request's head.
    pub(crate) fn note_request(&self) {
        self.has_asked.store(true, Relaxed);
    }

    /// It has been answered, and if `is_refusal` perhaps before all of its request had come.
    pub(crate) fn note_answer(&self, is_refusal: bool) {
        self.was_refused.store(is_refusal, Relaxed);
    }

    pub(crate) fn was_refused(&self) -> bool {
        self.was_refused.load(Relaxed)
    }

    /// Ends when the connection should be dropped, which is never once it is admitted.
    pub(crate) async fn overstayed(&self) -> Dismissal {
        let dismissal = self.eviction.run_until_cancelled(self.patience()).await;
        if self.is_admitted() { pending().await } else { dismissal.unwrap_or(Dismissal::Unwanted) }
    }

    /// The same during its handshake.
    pub(crate) async fn overstayed_handshake(&self) {
        self.eviction.run_until_cancelled(sleep(HANDSHAKE_PATIENCE)).await;
    }

    async fn patience(&self) -> Dismissal {
        sleep(HEAD_PATIENCE - LAST_LOOK).await;
        sleep(LAST_LOOK).await;
        if !self.has_asked.load(Relaxed) {
            return Dismissal::Silent;
        }
        sleep(ANSWER_PATIENCE).await;
        Dismissal::Unwanted
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.strangers.connections().remove(self.number);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::time::{Instant, timeout};

    use super::*;

    const MAX_STRANGERS: usize = 1_024;

    fn enter(strangers: &Strangers) -> Caller {
        strangers.enter(([127, 0, 0, 1], 1).into())
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_password_buys_more_than_a_few_seconds() {
        let (strangers, start) = (Strangers::new(MAX_STRANGERS), Instant::now());
        enter(&strangers).overstayed().await;
        assert_eq!(start.elapsed(), HEAD_PATIENCE);

        let (guesser, start) = (enter(&strangers), Instant::now());
        guesser.note_request();
        guesser.overstayed().await;
        assert_eq!(start.elapsed(), HEAD_PATIENCE + ANSWER_PATIENCE);

        let wallet = enter(&strangers);
        wallet.admit();
        assert!(timeout(Duration::from_hours(1), wallet.overstayed()).await.is_err());
    }

    #[tokio::test]
    async fn a_flood_displaces_its_oldest_and_never_a_wallet() {
        let strangers = Strangers::new(MAX_STRANGERS);
        let wallet = enter(&strangers);
        wallet.admit();
        let flood: Vec<_> = (0..2 * MAX_STRANGERS).map(|_| enter(&strangers)).collect();
        let is_evicted = |caller: &Caller| {
            tokio::task::coop::unconstrained(caller.overstayed()).now_or_never().is_some()
        };
        assert!(flood[..MAX_STRANGERS].iter().all(is_evicted));
        assert!(!flood[MAX_STRANGERS..].iter().any(is_evicted) && !is_evicted(&wallet));
    }
}
