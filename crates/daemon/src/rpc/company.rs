//! Lets lone payments that come close together go in together.
//!
//! A payment by itself wakes three threads, finds each one's caches cold, and pays for a whole sync.
//! So when wallets send at the same time, one group leaves for the node in each short gap. Nobody
//! waits for company that cannot come: a group also leaves once it has as many as have lately been
//! calling at once. And a connection whose [`Rhythm`] shows that it sends one call after another
//! joins no group at all, since every wait would hold up all the rest of its work.
//!
//! A payment travels only at gossip's next tick, so a group leaves in time for that. The wait delays
//! the reply, and not the payment.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// A group of this many has little more to share, so it never waits.
const FULL_GROUP: usize = 16;
/// A group that leaves this long before a tick is nearly always synced by then.
const TICK_LEAD: Duration = Duration::from_millis(8);
/// How long the largest number of callers is remembered.
const CROWD_MEMORY: Duration = Duration::from_secs(1);
/// A call that comes this soon after the connection's last reply may have been waiting for it.
const PROMPT: Duration = Duration::from_millis(5);
/// So many of those in a row are no chance.
const PROMPT_CALLS: u8 = 4;

pub(super) struct Company {
    gap: Duration,
    state: Mutex<State>,
    departure: Notify,
    /// Each caller holds a clone until it has its reply.
    callers: Arc<()>,
}

struct State {
    /// When the last group left.
    departed: Instant,
    /// Who has come since. One that hung up still counts, which only makes the group leave sooner.
    waiting: usize,
    last_arrival: Instant,
    /// The most callers at once lately, and when that was.
    crowd: (usize, Instant),
}

/// Counts as a caller until it is dropped.
pub(super) struct Caller {
    _count: Arc<()>,
}

/// When one connection last had a reply, and how many of its calls in a row were prompt.
#[derive(Clone, Default)]
pub(super) struct Rhythm(Arc<Mutex<(Option<Instant>, u8)>>);

impl Company {
    pub(super) fn new(gap: Duration) -> Self {
        let now = Instant::now();
        let state =
            Mutex::new(State { departed: now, waiting: 0, last_arrival: now, crowd: (0, now) });
        Self { gap, state, departure: Notify::new(), callers: Arc::default() }
    }

    /// Waits for the next group to leave, which is never longer than the gap.
    pub(super) async fn join(&self, next_tick: Instant) -> Caller {
        let caller = Caller { _count: Arc::clone(&self.callers) };
        let departure = self.departure.notified();
        if let Some(due) = self.arrive(next_tick) {
            if timeout_at(due, departure).await.is_ok() {
                return caller;
            }
            self.note_timeout();
        }
        self.depart();
        caller
    }

    /// When the group is due to leave, unless that is now.
    fn arrive(&self, next_tick: Instant) -> Option<Instant> {
        let (now, callers) = (Instant::now(), Arc::strong_count(&self.callers) - 1);
        let mut state = lock(&self.state);
        if callers >= state.crowd.0 || now >= state.crowd.1 + CROWD_MEMORY {
            state.crowd = (callers, now);
        }
        (state.waiting, state.last_arrival) = (state.waiting + 1, now);
        let due = (state.departed + self.gap).min(next_tick.checked_sub(TICK_LEAD)?);
        (now < due && state.waiting < state.crowd.0.min(FULL_GROUP)).then_some(due)
    }

    /// Clients that wait for their replies come back early in the gap. If nobody came later, they are
    /// all there is, and must not go on waiting for callers who have gone.
    fn note_timeout(&self) {
        let mut state = lock(&self.state);
        if state.last_arrival.elapsed() > self.gap / 2 {
            state.crowd.0 = state.waiting;
        }
    }

    fn depart(&self) {
        let mut state = lock(&self.state);
        (state.departed, state.waiting) = (Instant::now(), 0);
        self.departure.notify_waiters();
    }
}

impl Rhythm {
    /// Notes a call, and says whether the client can spare the time to wait for company.
    pub(super) fn note_call(&self) -> bool {
        let (replied, streak) = &mut *lock(&self.0);
        let is_prompt = replied.is_some_and(|replied| replied.elapsed() < PROMPT);
        *streak = if is_prompt { streak.saturating_add(1) } else { 0 };
        *streak < PROMPT_CALLS
    }

    pub(super) fn note_reply(&self) {
        lock(&self.0).0 = Some(Instant::now());
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the lock")
}

#[cfg(test)]
mod tests {
    use futures_util::future::{join, join_all};
    use tokio::time::sleep;

    use super::*;

    const GAP: Duration = Duration::from_millis(20);
    const SYNC: Duration = Duration::from_millis(2);

    fn far_tick() -> Instant {
        Instant::now() + 10 * GAP
    }

    /// Sends payments one after another. Returns how long they waited for company.
    async fn client(company: &Company, payments: usize) -> Duration {
        let mut waited = Duration::ZERO;
        for _ in 0..payments {
            let arrived = Instant::now();
            let _caller = company.join(far_tick()).await;
            waited += arrived.elapsed();
            sleep(SYNC).await;
        }
        waited
    }

    #[tokio::test(start_paused = true)]
    async fn clients_that_wait_for_their_replies_are_not_held_to_the_gap() {
        for count in [1, 2, 5, FULL_GROUP, FULL_GROUP + 1, 100] {
            let company = Company::new(GAP);
            let waits = join_all((0..count).map(|_| client(&company, 200))).await;
            let most = if count == 1 { Duration::ZERO } else { 200 * SYNC + GAP };
            assert!(waits.iter().all(|waited| *waited <= most), "{count} clients: {waits:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_passing_stranger_costs_a_client_two_gaps_at_most() {
        let company = Company::new(GAP);
        let stranger = async {
            sleep(5 * SYNC / 2).await;
            client(&company, 1).await
        };
        assert!(join(client(&company, 200), stranger).await.0 <= 2 * GAP);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_of_payments_leaves_in_groups_and_none_waits_past_the_gap() {
        let (company, started) = (&Company::new(GAP), Instant::now());
        let payment = async |number| {
            sleep(SYNC / 2 * number).await;
            let waited = client(company, 1).await;
            assert!(waited <= GAP);
            started + SYNC / 2 * number + waited
        };
        let mut departures = join_all((0..1_000).map(payment)).await;
        departures.dedup();
        assert!(departures.len() < 100, "{} groups", departures.len());
    }

    #[tokio::test(start_paused = true)]
    async fn a_group_leaves_in_time_for_the_tick() {
        let (company, started) = (Company::new(GAP), Instant::now());
        drop(join_all((0..4).map(|_| company.join(far_tick()))).await);
        let left = Instant::now();
        drop(company.join(left + TICK_LEAD + SYNC).await);
        drop(company.join(started).await);
        assert_eq!(left.elapsed(), SYNC);
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_who_hangs_up_strands_nobody() {
        let company = Company::new(GAP);
        drop(join_all((0..4).map(|_| company.join(far_tick()))).await);
        let hangs_up = tokio::time::timeout(SYNC, company.join(far_tick()));
        let (hung_up, waited) = join(hangs_up, client(&company, 1)).await;
        assert!(hung_up.is_err() && waited <= GAP);
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_may_wait_unless_its_calls_keep_following_its_replies() {
        let (rhythm, mut may_wait) = (Rhythm::default(), Vec::new());
        for pause_ms in [0, 1, 1, 1, 1, 1, 30, 1] {
            sleep(Duration::from_millis(pause_ms)).await;
            may_wait.push(rhythm.note_call());
            rhythm.note_reply();
        }
        assert_eq!(may_wait, [true, true, true, true, false, false, true, true]);
    }
}
