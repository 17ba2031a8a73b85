//! Decides whether a lone payment waits for the main loop's next turn.
//!
//! A payment by itself wakes three threads, finds each one's caches cold, and pays for a whole sync.
//! One that waits shares all of that with the other payments of the turn, and travels no later,
//! since gossip speaks only at its ticks. But a client that sends one call after another would be
//! held to one in each turn. So payments wait only while that is seen to bring them company: while
//! some come long after the last replies, which such clients do not. And a connection whose
//! [`CallPattern`] suggests such a client never waits, nor does a new one.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

/// When a payment arrives late in a wait, waiting stays on for this many more turns, up to this
/// limit.
const TURNS_EARNED: (u32, u32) = (3, 10);
/// While waiting is off, we cannot see whether it would help. So when calls overlap, it is tried
/// for this many turns, once in this many.
const TRIAL_TURNS: (u32, u32) = (1, 40);
/// A call that comes this soon after the connection's last reply may have been waiting for it.
const PROMPT: Duration = Duration::from_millis(5);
/// This many such calls in a row show a client that waits for each reply. A new connection starts
/// as if it had made them.
const PROMPT_CALLS: u8 = 4;
/// After this many, one slow call is a hiccup and only shortens the run by as much. A busy server's
/// pooled connections have short runs all the time, and must not be taken for such a client.
const HICCUP_CALLS: u8 = 16;

pub(super) struct Coalescer(Mutex<State>);

struct State {
    /// The payments that have no reply yet.
    callers: usize,
    last_reply: Instant,
    waits_until: Instant,
    next_trial: Instant,
}

/// Counts as a caller until it is dropped.
pub(super) struct Caller<'a> {
    coalescer: &'a Coalescer,
    pub(super) waits: bool,
}

/// When one connection last had a reply, and the length of its run of prompt calls.
#[derive(Clone, Default)]
pub(super) struct CallPattern(Arc<Mutex<(Option<Instant>, u8)>>);

impl Coalescer {
    pub(super) fn new() -> Self {
        let now = Instant::now();
        Self(Mutex::new(State { callers: 0, last_reply: now, waits_until: now, next_trial: now }))
    }

    /// Notes a payment, at a node whose turns are `gap` apart.
    pub(super) fn join(&self, gap: Duration) -> Caller<'_> {
        let (now, mut state) = (Instant::now(), lock(&self.0));
        if state.callers > 0 && now - state.last_reply > gap * 3 / 5 {
            let earned = state.waits_until.max(now) + gap * TURNS_EARNED.0;
            state.waits_until = earned.min(now + gap * TURNS_EARNED.1);
        } else if state.callers > 0 && now >= state.next_trial {
            state.waits_until = state.waits_until.max(now + gap * TRIAL_TURNS.0);
            state.next_trial = now + gap * TRIAL_TURNS.1;
        }
        state.callers += 1;
        Caller { coalescer: self, waits: now < state.waits_until }
    }
}

impl Drop for Caller<'_> {
    fn drop(&mut self) {
        let mut state = lock(&self.coalescer.0);
        (state.callers, state.last_reply) = (state.callers - 1, Instant::now());
    }
}

impl CallPattern {
    /// Notes a call, and says whether it may be held back to share a turn with others.
    pub(super) fn note_call(&self) -> bool {
        let (replied, run) = &mut *lock(&self.0);
        *run = match replied.map(|replied| replied.elapsed() < PROMPT) {
            None => PROMPT_CALLS,
            Some(true) => (*run + 1).min(3 * HICCUP_CALLS),
            Some(false) => run.saturating_sub(HICCUP_CALLS),
        };
        *run < PROMPT_CALLS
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
    use tokio::time::{sleep, sleep_until};

    use super::*;

    const GAP: Duration = Duration::from_millis(50);
    const SYNC: Duration = Duration::from_millis(2);

    /// Sends payments one after another to a node whose first turn was at `started`. Returns how
    /// long they waited for turns.
    async fn client(coalescer: &Coalescer, started: Instant, payments: usize) -> Duration {
        let mut waited = Duration::ZERO;
        for _ in 0..payments {
            let (arrived, caller) = (Instant::now(), coalescer.join(GAP));
            if caller.waits {
                let turns = started.elapsed().div_duration_f64(GAP).ceil();
                sleep_until(started + GAP * turns as u32).await;
            }
            waited += arrived.elapsed();
            sleep(SYNC).await;
        }
        waited
    }

    #[tokio::test(start_paused = true)]
    async fn clients_that_wait_for_their_replies_are_not_held_to_the_turns() {
        for count in [1, 2, 5, 100] {
            let (coalescer, started) = (Coalescer::new(), Instant::now());
            let waits = join_all((0..count).map(|_| client(&coalescer, started, 5_000))).await;
            let most = if count == 1 { Duration::ZERO } else { 5_000 * SYNC / 10 };
            assert!(waits.iter().all(|waited| *waited <= most), "{count} clients: {waits:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_passing_stranger_costs_a_client_two_gaps_at_most() {
        let (coalescer, started) = (Coalescer::new(), Instant::now());
        let stranger = async {
            sleep(5 * SYNC / 2).await;
            client(&coalescer, started, 1).await
        };
        assert!(join(client(&coalescer, started, 200), stranger).await.0 <= 2 * GAP);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_of_payments_goes_in_with_the_turns() {
        let (coalescer, started) = (&Coalescer::new(), Instant::now());
        let payment = async |number| {
            sleep(SYNC / 2 * number).await;
            started + SYNC / 2 * number + client(coalescer, started, 1).await
        };
        let mut departures = join_all((0..1_000).map(payment)).await;
        departures.dedup();
        assert!(departures.len() < 25, "{} groups", departures.len());
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_may_wait_unless_its_calls_keep_following_its_replies() {
        let (pattern, mut may_wait) = (CallPattern::default(), Vec::new());
        for pause_ms in [0, 30, 1, 1, 1, 1].into_iter().chain([1; 20]).chain([30, 30]) {
            sleep(Duration::from_millis(pause_ms)).await;
            may_wait.push(pattern.note_call());
            pattern.note_reply();
        }
        assert_eq!(may_wait, [&[false], &[true; 4][..], &[false; 22], &[true]].concat());
    }
}
