//! Counts what all of a crowd's connections really did, and paces their dials.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Tally;
use super::connection::{self, Reader, Writer};

/// A node is dialled at most this often, which brings it 15,000 identities in ten seconds.
const DIAL_GAP: Duration = Duration::from_micros(1_000_000 / 1_500);
/// The handshakes that are under way with one node. More would only wait in its kernel.
const DIALS_AT_ONCE: usize = 512;
const DIAL_PATIENCE: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Meter(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    /// What the connections counted, and the latest tally of the attacker that uses them.
    sockets: Tally,
    attacker: Tally,
    live: u64,
    /// For each address, the dials that may be under way, and when the last one started or will.
    dialling: HashMap<SocketAddr, Arc<Semaphore>>,
    last_turns: HashMap<SocketAddr, Instant>,
}

/// Counts a connection as live until it is dropped.
pub(super) struct Live<'a>(&'a Meter);

impl Meter {
    pub(super) fn note(&self, name: &'static str, count: u64) {
        self.counts().sockets.note(name, count);
    }

    pub(super) fn set_attacker_tally(&self, tally: &Tally) {
        self.counts().attacker.clone_from(tally);
    }

    pub(super) fn tally(&self) -> Tally {
        let counts = self.counts();
        let mut tally = counts.sockets.clone();
        tally.merge(&counts.attacker);
        tally
    }

    /// Counts one more connection, and with it one more identity.
    pub(super) fn connected(&self) -> Live<'_> {
        let mut counts = self.counts();
        counts.live += 1;
        let live = counts.live;
        counts.sockets.note("identities", 1);
        counts.sockets.note("most_at_once", live);
        Live(self)
    }

    /// Waits its turn, and opens a link under a fresh identity.
    pub(super) async fn dial(&self, node: SocketAddr) -> io::Result<(Reader, Writer, Live<'_>)> {
        let fresh = || Arc::new(Semaphore::new(DIALS_AT_ONCE));
        let places = self.counts().dialling.entry(node).or_insert_with(fresh).clone();
        let _place = places.acquire().await;
        self.await_turn(node, DIAL_GAP).await;
        let (reader, writer) = timeout(DIAL_PATIENCE, connection::open(node)).await??;
        Ok((reader, writer, self.connected()))
    }

    /// Returns `gap` after the last caller for the same address did, or later.
    pub(super) async fn await_turn(&self, address: SocketAddr, gap: Duration) {
        let (now, later) =
            (Instant::now(), |last: &mut Instant| *last = Instant::now().max(*last + gap));
        let due = *self.counts().last_turns.entry(address).and_modify(later).or_insert(now);
        sleep_until(due).await;
    }

    /// Keeps, for ever, the longest time for which no connection was live or new.
    pub(super) async fn time_shut_outs(&self) {
        let (mut last_in, mut identities) = (Instant::now(), 0);
        loop {
            sleep(LOOK_EVERY).await;
            let mut counts = self.counts();
            let made = counts.sockets.of("identities");
            if std::mem::replace(&mut identities, made) < made || counts.live > 0 {
                last_in = Instant::now();
            }
            counts.sockets.note("longest_shut_out_ms", last_in.elapsed().as_millis() as u64);
        }
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().expect("nothing panics while it counts")
    }
}

impl Drop for Live<'_> {
    fn drop(&mut self) {
        self.0.counts().live -= 1;
    }
}
