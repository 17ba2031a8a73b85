//! What clients share: connections, and memory for large requests. One rule holds for both.
//!
//! Newcomers wait in order. While one does, the client that has kept the server waiting longest makes
//! way, once it has had its `TURN`. The older half of the holders never do, so that lasting streams and
//! slow uploads get through a crowd. A call that is being worked on is never broken off.
//!
//! The longer the line for memory, the sooner an upload that has stalled loses its turn.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::error::{Code, RpcError};

/// How long a client is safe after it has connected, asked, been given room or been answered.
pub(crate) const TURN: Duration = Duration::from_secs(5);
/// An upload has stalled if it has not brought this much more within its share of a turn.
pub(crate) const PROGRESS_BYTES: usize = 32 << 10;
/// That share is never less. It allows for a lost packet.
const LEAST_PATIENCE: Duration = Duration::from_millis(250);
/// How often a newcomer looks for a client that can make way.
const LOOKING_PERIOD: Duration = Duration::from_millis(25);

tokio::task_local! {
    /// Whom the current task serves.
    pub(crate) static CLIENT: HttpClient;
}

/// A limit of one kind. Clones share it.
#[derive(Clone, Debug)]
pub(crate) struct Limit(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    size: usize,
    /// Whether a batch is ended early, if nobody else can make way.
    ends_batches: bool,
    /// How long a long poll is safe. It loses nothing by an early answer.
    poll_turn: Duration,
    /// Held by the first of the newcomers.
    door: tokio::sync::Mutex<()>,
    /// Each newcomer holds a clone, so that they can be counted.
    line: Arc<()>,
    holders: Mutex<Holders>,
    departure: Notify,
}

#[derive(Debug, Default)]
struct Holders {
    /// Each with the room that it takes, in the order in which they came.
    all: BTreeMap<u64, (usize, HttpClient)>,
    arrivals: u64,
    taken: usize,
    /// The first of the newer half, while a newcomer waits.
    first_in_the_way: Option<u64>,
}

/// Part of a limit, until it is dropped.
#[derive(Debug)]
pub struct Permit {
    limit: Limit,
    number: u64,
}

/// The client of one connection. Clones share it.
#[derive(Clone, Debug)]
pub(crate) struct HttpClient {
    state: Arc<Mutex<State>>,
    asked_to_leave: CancellationToken,
}

/// The least of these makes way first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    is_being_served: bool,
    turn_end: Instant,
    /// When its turn began, or its upload last made progress.
    progress_at: Instant,
    is_polling: bool,
}

impl Limit {
    /// If there are fewer than the `backlog` that may wait to be accepted, long polls make way as much sooner.
    pub(crate) fn for_connections(count: usize, backlog: usize) -> Self {
        let poll_turn = TURN * count as u32 / backlog as u32;
        Self::new(count, true, poll_turn.clamp(LEAST_PATIENCE, TURN))
    }

    pub(crate) fn for_bytes(bytes: usize) -> Self {
        Self::new(bytes, false, TURN)
    }

    fn new(size: usize, ends_batches: bool, poll_turn: Duration) -> Self {
        let (door, line, holders, departure) = Default::default();
        Self(Arc::new(Shared { size, ends_batches, poll_turn, door, line, holders, departure }))
    }

    /// Waits for `amount` of it, or for all if it is smaller. Then the turn of `client` begins.
    pub(crate) async fn enter(&self, amount: usize, client: &HttpClient) -> Permit {
        let line = self.0.line.clone();
        let ahead = Arc::strong_count(&line);
        let (amount, _door) = (amount.min(self.0.size), self.0.door.lock().await);
        loop {
            let departure = self.0.departure.notified();
            // The limit itself holds one too.
            let line_length = Arc::strong_count(&line).max(ahead) - 1;
            if let Some(number) = self.admit_or_ask(amount, client, line_length) {
                client.begin_turn();
                return Permit { limit: self.clone(), number };
            }
            _ = timeout(LOOKING_PERIOD, departure).await;
        }
    }

    fn admit_or_ask(&self, amount: usize, client: &HttpClient, line_length: usize) -> Option<u64> {
        let Holders { all, arrivals, taken, first_in_the_way } = &mut *self.holders();
        let may_stay = self.0.size - amount;
        if *taken <= may_stay {
            (*arrivals, *taken, *first_in_the_way) = (*arrivals + 1, *taken + amount, None);
            all.insert(*arrivals, (amount, client.clone()));
            return Some(*arrivals);
        }
        let mut older = 0;
        let first_newer = all.iter().find(|(_, (amount, _))| {
            older += amount;
            older > may_stay.min(self.0.size / 2)
        });
        let first_newer = *first_in_the_way.insert(*first_newer?.0);
        let (clients, now) =
            (all.range(first_newer..).map(|(_, (_, client))| client), Instant::now());
        let clients = clients.filter(|client| !client.asked_to_leave.is_cancelled());
        let patience = self.patience(line_length, all.range(first_newer..).count());
        let overdue = clients.map(|client| (*client.state(), client)).filter(|(state, _)| {
            let patience = if state.is_polling { patience.min(self.0.poll_turn) } else { patience };
            state.turn_end.min(state.progress_at + patience) <= now
                && (self.0.ends_batches || !state.is_being_served)
        });
        overdue.min_by_key(|(state, _)| *state)?.1.asked_to_leave.cancel();
        None
    }

    /// How long each of `places` that can change hands may stall, if the whole line is to pass in one turn.
    fn patience(&self, line_length: usize, places: usize) -> Duration {
        let rounds = line_length.div_ceil(places);
        if self.0.ends_batches { TURN } else { (TURN / rounds as u32).max(LEAST_PATIENCE) }
    }

    /// Acts as a newcomer would if all were taken.
    pub(crate) async fn until_one_makes_way(&self) {
        let taken = self.holders().taken;
        match taken {
            0 => std::future::pending().await,
            _ => drop(self.enter(self.0.size - taken + 1, &HttpClient::new()).await),
        }
    }

    pub(crate) async fn until_empty(&self) {
        loop {
            let departure = self.0.departure.notified();
            if self.holders().taken == 0 {
                return;
            }
            departure.await;
        }
    }

    fn holders(&self) -> MutexGuard<'_, Holders> {
        self.0.holders.lock().expect("a panic ends the process")
    }
}

impl Permit {
    /// Whether a newcomer is waiting, and this is of the newer half.
    pub(crate) fn is_in_the_way(&self) -> bool {
        self.limit.holders().first_in_the_way.is_some_and(|first| self.number >= first)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut holders = self.limit.holders();
        holders.taken -= holders.all.remove(&self.number).map_or(0, |(amount, _)| amount);
        self.limit.0.departure.notify_waiters();
    }
}

impl State {
    fn new_turn() -> Self {
        let now = Instant::now();
        Self { is_being_served: false, turn_end: now + TURN, progress_at: now, is_polling: false }
    }
}

impl HttpClient {
    pub(crate) fn new() -> Self {
        Self {
            state: Arc::new(Mutex::new(State::new_turn())),
            asked_to_leave: CancellationToken::new(),
        }
    }

    pub(crate) fn current() -> Self {
        CLIENT.try_get().unwrap_or_else(|_| Self::new())
    }

    pub(crate) fn begin_turn(&self) {
        *self.state() = State::new_turn();
    }

    pub(crate) fn note_progress(&self) {
        self.state().progress_at = Instant::now();
    }

    /// Waits for something other than the server's own work, unless the client must make way. From
    /// then until its answer, it is being served.
    pub(crate) async fn wait_for<T>(&self, wait: impl Future<Output = T>) -> Option<T> {
        self.state().is_being_served = false;
        let outcome = tokio::select! {
            biased;
            outcome = wait => Some(outcome),
            () = self.until_asked_to_leave() => None,
        };
        self.state().is_being_served = true;
        outcome
    }

    pub(crate) async fn until_asked_to_leave(&self) {
        self.asked_to_leave.cancelled().await;
    }

    /// Whether its turn is over, and it is not being served.
    pub(crate) fn is_overdue(&self) -> bool {
        let State { is_being_served, turn_end, .. } = *self.state();
        !is_being_served && turn_end <= Instant::now()
    }

    /// Whether its request waits only for the server's work, and no newcomer needs its place.
    pub(crate) fn is_served_in_its_turn(&self) -> bool {
        self.state().is_being_served && !self.asked_to_leave.is_cancelled()
    }

    pub(crate) async fn until_overdue(&self) {
        while !self.is_overdue() {
            sleep(LOOKING_PERIOD).await;
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

/// The wait of a long poll. It is `None` once `patience` is over, or the client must make way.
pub async fn long_poll<T>(patience: Duration, news: impl Future<Output = T>) -> Option<T> {
    let client = HttpClient::current();
    client.state().is_polling = true;
    let outcome = client.wait_for(timeout(patience, news)).await;
    client.state().is_polling = false;
    outcome?.ok()
}

/// An error if the client must make way, so that the rest of its batch is not run.
pub fn may_go_on() -> Result<(), RpcError> {
    match CLIENT.try_with(|client| client.asked_to_leave.is_cancelled()) {
        Ok(true) => Err(Code::Misc.because("Not run: other clients are waiting; send it again")),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    async fn admit_poll(limit: &Limit) {
        let client = HttpClient::new();
        let permit = limit.enter(1, &client).await;
        let poll = async move { (long_poll(TURN * 1_000, pending::<()>()).await, permit).0 };
        tokio::spawn(CLIENT.scope(client, poll));
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_of_long_polls_passes_as_quickly_if_there_are_few_connections() {
        let (limit, start) = (Limit::for_connections(40, 400), Instant::now());
        for _ in 0..400 {
            admit_poll(&limit).await;
        }
        assert!(start.elapsed() <= 2 * TURN);
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_makes_way_if_files_run_out_before_places_do() {
        let limit = Limit::for_connections(400, 400);
        for _ in 0..10 {
            admit_poll(&limit).await;
        }
        timeout(2 * TURN, limit.until_one_makes_way()).await.unwrap();
        assert_eq!(limit.holders().taken, 9);
    }
}
