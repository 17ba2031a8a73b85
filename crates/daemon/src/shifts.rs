//! Which of two threads runs the main loop, at a relay that shares its host with other nodes.
//!
//! The kernel shares cores equally among the threads that want one. When a block reaches fifty relays on eight cores, the one
//! that is saving rescues would get as little as each that is only catching up. No thread may take back a priority that it has
//! given up. So the loop runs on a *background* thread, which gives way, and moves to the process's first thread while wallets
//! submit. `journal/shifts.md` has the figures.

use std::ops::ControlFlow;
use std::sync::mpsc::{self, TryRecvError};
use std::thread;
use std::time::Duration;

use ferro_wire::Moment;
use tokio::runtime::Handle;

use crate::core_times::CoreTimes;
use crate::restart::restart_if_wanted;

/// Fifty neighbours that verify a herd then weigh about as much as five threads of the operator that is sending it, with two
/// or three threads each.
pub(crate) const SHARED_HOST_NICENESS: u8 = 14;
/// Each submission keeps the loop in the foreground for this long, up to the time in which a herd must be delivered.
const PER_SUBMISSION: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(10));
/// The background's wait for cores is judged this often.
const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// It is starved if it has waited so many times as long as it ran, for most of that time. Programs that do not give way
/// must then have the cores, so it does not either for this long. That is short, since a relay that is forward starves its
/// neighbours, and a host of them would all stay there.
const STARVED: (f64, Duration) = (30., Duration::from_millis(30));
/// So many calls that await their replies are a herd.
const HERD: usize = 256;
/// All else is put off for the first of these, in which the herd must be delivered. The second passes before that happens
/// again, so that a steady crowd does not keep the node from its blocks.
const PUTTING_OFF: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(40));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shift {
    Foreground,
    Background,
}

/// Says which shift it is.
pub(crate) struct Roster {
    foreground_until: Moment,
    submissions: u64,
    herd_began_at: Option<Moment>,
    /// When the background thread's totals were last read in this shift, and what they were.
    reviewed: Option<(Moment, CoreTimes)>,
}

impl Roster {
    pub(crate) fn new(has_background: bool) -> Self {
        let foreground_until = if has_background { Moment::START } else { Moment::NEVER };
        Self { foreground_until, submissions: 0, herd_began_at: None, reviewed: None }
    }

    /// `submissions` is the total since the start.
    pub(crate) fn shift(&mut self, submissions: u64, now: Moment) -> Shift {
        let new = submissions - std::mem::replace(&mut self.submissions, submissions);
        if new > 0 && self.foreground_until != Moment::NEVER {
            let earned = PER_SUBMISSION.0.saturating_mul(new.try_into().unwrap_or(u32::MAX));
            let left = self.foreground_until - now;
            self.foreground_until = now + (left + earned).min(PER_SUBMISSION.1);
        }
        if now < self.foreground_until {
            self.reviewed = None;
            return Shift::Foreground;
        }
        Shift::Background
    }

    /// Whether the loop's part of a shared host is all needed for rescues, while so many `calls` await their replies.
    pub(crate) fn has_herd(&mut self, calls: usize, now: Moment) -> bool {
        self.herd_began_at.take_if(|at| now >= *at + PUTTING_OFF.1);
        if calls >= HERD && self.foreground_until != Moment::NEVER {
            self.herd_began_at.get_or_insert(now);
        }
        self.herd_began_at.is_some_and(|at| now < at + PUTTING_OFF.0)
    }

    /// The background thread's wait for a core since its last review. `totals` are that thread's.
    pub(crate) fn waited(&self, totals: CoreTimes) -> Duration {
        self.reviewed.map_or(Duration::ZERO, |(_, before)| totals.since(before).waited)
    }

    /// Looks whether the background thread is starved, if that is due. `totals` reads that thread's.
    pub(crate) fn review(&mut self, totals: impl FnOnce() -> CoreTimes, now: Moment) {
        if self.reviewed.is_some_and(|(at, _)| now < at + REVIEW_EVERY) {
            return;
        }
        let totals = totals();
        if let Some((at, before)) = self.reviewed.replace((now, totals)) {
            let CoreTimes { ran, waited } = totals.since(before);
            if waited > ran.mul_f64(STARVED.0).max((now - at) / 2) {
                self.foreground_until = now + STARVED.1;
            }
        }
    }
}

/// Has this thread and one that gives way `work` on `state` by turns, until either breaks. The second starts when it is
/// first needed. It enters this thread's runtime.
pub(crate) fn alternate<T: Send>(state: &mut T, work: fn(&mut T, Shift) -> ControlFlow<()>) {
    if work(state, Shift::Foreground).is_break() {
        return;
    }
    let (first, runtime) = (thread::current(), Handle::current());
    let has_started = thread::scope(|scope| {
        let ((give, given), (give_back, given_back)) = (mpsc::channel::<&mut T>(), mpsc::channel());
        let background = move || {
            let _entered = runtime.enter();
            give_way(SHARED_HOST_NICENESS);
            for state in given {
                let flow = work(&mut *state, Shift::Background);
                _ = give_back.send((state, flow));
                first.unpark();
            }
        };
        if thread::Builder::new().name("main-low".into()).spawn_scoped(scope, background).is_err() {
            return false;
        }
        let mut state: &mut T = state;
        loop {
            give.send(state).expect("it runs until this sender is dropped");
            let flow;
            (state, flow) = loop {
                restart_if_wanted();
                match given_back.try_recv() {
                    Err(TryRecvError::Empty) => thread::park(),
                    back => break back.expect("a panic ends the process"),
                }
            };
            if flow.is_break() || work(state, Shift::Foreground).is_break() {
                return true;
            }
        }
    });
    // If the system has no thread to give, this one takes both shifts.
    while !has_started
        && work(state, Shift::Background).is_continue()
        && work(state, Shift::Foreground).is_continue()
    {}
}

/// Lowers the calling thread's priority. Only Linux keeps one for each thread.
pub(crate) fn give_way(niceness: u8) {
    if cfg!(target_os = "linux") && niceness > 0 {
        _ = rustix::process::nice(niceness.into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn submissions_bring_the_loop_forward_for_a_bounded_time() {
        let (mut roster, start) = (Roster::new(true), Moment::START + MS);
        let steps =
            [(0, 0), (1, 0), (1, 99), (1, 100), (8_000, 200), (8_000, 10_199), (8_000, 10_200)];
        let shifts = steps.map(|(submissions, ms)| roster.shift(submissions, start + MS * ms));
        assert_eq!(
            shifts.map(|shift| shift == Shift::Foreground),
            [false, true, true, false, true, true, false]
        );
        let mut alone = Roster::new(false);
        assert!(
            steps
                .iter()
                .all(|(count, ms)| alone.shift(*count, start + MS * *ms) == Shift::Foreground)
        );
    }

    #[test]
    fn a_herd_puts_all_else_off_for_a_bounded_time_and_only_on_a_shared_host() {
        let steps = [(255, 0), (256, 1), (0, 10), (800, 11), (800, 40), (800, 41)];
        let seen = |mut roster: Roster| {
            steps.map(|(calls, s)| roster.has_herd(calls, Moment::START + MS * 1_000 * s))
        };
        assert_eq!(seen(Roster::new(true)), [false, true, true, false, false, true]);
        assert_eq!(seen(Roster::new(false)), [false; 6]);
    }

    #[test]
    fn a_starved_loop_comes_forward_and_one_among_equals_or_nearly_idle_does_not() {
        let shifts_after = |ran_ms: u32, waited_ms: u32| {
            let (mut roster, now) = (Roster::new(true), Moment::START + REVIEW_EVERY);
            roster.review(|| CoreTimes { ran: MS, waited: MS }, Moment::START);
            roster.review(|| CoreTimes { ran: MS + MS * ran_ms, waited: MS + MS * waited_ms }, now);
            [now, now + STARVED.1].map(|now| roster.shift(0, now))
        };
        assert_eq!(shifts_after(7, 490), [Shift::Foreground, Shift::Background]);
        assert_eq!([shifts_after(35, 465), shifts_after(1, 50)], [[Shift::Background; 2]; 2]);
    }

    #[test]
    fn a_loop_that_stays_starved_is_mostly_in_the_background() {
        let mut roster = Roster::new(true);
        let is_forward = |ms: &u32| {
            let now = Moment::START + MS * *ms;
            let shift = roster.shift(0, now);
            if shift == Shift::Background {
                roster.review(|| CoreTimes { ran: MS * *ms / 50, waited: MS * *ms }, now);
            }
            shift == Shift::Foreground
        };
        let forward_ms = (0..60_000).filter(is_forward).count();
        assert!((2_000..4_000).contains(&forward_ms), "{forward_ms}");
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn only_the_background_shift_gives_way_and_either_can_end_the_work() {
        fn niceness() -> i32 {
            rustix::process::getpriority_process(None).unwrap()
        }
        let (usual, low) = (niceness(), (niceness() + i32::from(SHARED_HOST_NICENESS)).min(19));
        for shifts in 1..=5 {
            let mut state = (shifts, Vec::new());
            alternate(&mut state, |(shifts, seen), _| {
                seen.push(niceness());
                if seen.len() < *shifts {
                    ControlFlow::Continue(())
                } else {
                    ControlFlow::Break(())
                }
            });
            assert_eq!(state.1, [usual, low, usual, low, usual][..shifts]);
        }
    }
}
