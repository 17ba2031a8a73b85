//! What has kept the node's work waiting, logged so that a late package can be traced.
//!
//! All of it is at the level `debug` of the target `delays`, and costs a test of that while it is off.

use std::fmt::Write;
use std::time::{Duration, Instant};

use cpu_time::ThreadTime;
use ferro_node::{Input, Job, JobOutcome};
use ferro_relay::scheduler::{Turn, Work};
use ferro_wire::{Message, Moment};
use tracing::{Level, debug, enabled};

use crate::core_times::CoreTimes;

/// Anything quicker is not worth a line.
const SLOW: Duration = Duration::from_millis(20);
/// The same for the CPU time of one of the main loop's steps.
const COSTLY: Duration = Duration::from_millis(4);
/// The main loop's time is summed up this often, and no class is worth a mention for less than a thousandth of that.
const SUMMARY_EVERY: Duration = Duration::from_millis(500);

/// Follows the main loop's steps.
#[derive(Default)]
pub(crate) struct Steps {
    /// What the node was last given in this step.
    input: &'static str,
    /// The time of each class, and the longest that it has waited for a turn, since the last summary.
    classes: [(Duration, Duration); Work::ALL.len()],
    /// Since when each class has waited.
    waiting_since: [Option<Moment>; Work::ALL.len()],
    summed_up: (Moment, CoreTimes),
}

/// When something began to wait, if delays are logged.
#[derive(Clone, Copy, Default)]
pub(crate) struct Since(Option<Instant>);

fn is_on() -> bool {
    enabled!(target: "delays", Level::DEBUG)
}

fn ms(time: Duration) -> u64 {
    time.as_millis() as u64
}

impl Steps {
    pub(crate) fn note_input(&mut self, input: &Input) {
        self.input = name_of(input);
    }

    /// A step began at `began` and ends `now`, while the classes in `waiting` had work. It had a core for `cpu`.
    pub(crate) fn note_step(
        &mut self,
        (work, source): Turn,
        waiting: [bool; Work::ALL.len()],
        (began, now): (Moment, Moment),
        cpu: Duration,
    ) {
        let input = std::mem::take(&mut self.input);
        if !is_on() {
            return;
        }
        for (since, waits) in self.waiting_since.iter_mut().zip(waiting) {
            *since = since.or(Some(began)).filter(|_| waits);
        }
        let (used, longest_wait) = &mut self.classes[work as usize];
        let waited = began - self.waiting_since[work as usize].take().unwrap_or(began);
        (*used, *longest_wait) = (*used + cpu, waited.max(*longest_wait));
        if now - began >= SLOW || cpu >= COSTLY {
            let (ms, cpu_ms) = (ms(now - began), ms(cpu));
            debug!(target: "delays", ?work, ?source, input, ms, cpu_ms, "step");
        }
        if now >= self.summed_up.0 + SUMMARY_EVERY {
            self.sum_up(now);
        }
    }

    fn sum_up(&mut self, now: Moment) {
        let (then, before) = std::mem::replace(&mut self.summed_up, (now, CoreTimes::now()));
        let CoreTimes { ran, waited } = self.summed_up.1.since(before);
        let mut used_and_waited_ms = String::new();
        for (work, (used, waited)) in Work::ALL.iter().zip(std::mem::take(&mut self.classes)) {
            _ = write!(used_and_waited_ms, " {work:?}={}/{}", ms(used), ms(waited));
        }
        let (ms, cpu_ms, no_core_ms) = (ms(now - then), ms(ran), ms(waited));
        debug!(target: "delays", ms, cpu_ms, no_core_ms, "loop{used_and_waited_ms}");
    }
}

impl Since {
    pub(crate) fn now() -> Self {
        Self(is_on().then(Instant::now))
    }

    /// Logs the wait for `what`, if it has been long.
    pub(crate) fn note(self, what: &str) {
        if let Some(waited) = self.0.map(|since| since.elapsed()).filter(|it| *it >= SLOW) {
            debug!(target: "delays", ms = ms(waited), "{what}");
        }
    }

    /// Runs a job that has been queued since then.
    pub(crate) fn run(self, job: Job) -> JobOutcome {
        let Some(since) = self.0 else { return job.run() };
        let (queued, cpu, txs) = (since.elapsed(), ThreadTime::now(), job.tx_count());
        let kind = match &job {
            Job::Chain(job) => format!("{job:?}"),
            Job::Verify(job) if job.is_urgent() => "rescue".into(),
            _ => String::new(),
        };
        let outcome = job.run();
        if since.elapsed() >= SLOW && !matches!((&outcome, &*kind), (JobOutcome::Verified(_), "")) {
            let (ms, queued_ms, cpu_ms) = (ms(since.elapsed()), ms(queued), ms(cpu.elapsed()));
            let job = name_of_outcome(&outcome);
            debug!(target: "delays", job, kind, txs, ms, queued_ms, cpu_ms, "job");
        }
        outcome
    }
}

fn name_of(input: &Input) -> &'static str {
    match input {
        Input::Timer | Input::Work(_) => "slice",
        Input::LinkUp { .. } | Input::LinkDown(_) | Input::LinkDrained(_) => "link",
        Input::Message(_, Message::Gossip(_)) => "gossip",
        Input::Message(_, Message::Block(_)) => "block",
        Input::Message(_, Message::Courier(_)) => "courier",
        Input::Message(_, Message::Carry(_)) => "carry",
        Input::Message(..) | Input::Malformed(..) => "message",
        Input::Call(..) => "call",
        Input::JobDone(outcome) => name_of_outcome(outcome),
        Input::Written(..) | Input::LogWritten(_) | Input::SavedLost(..) => "written",
    }
}

fn name_of_outcome(outcome: &JobOutcome) -> &'static str {
    match outcome {
        JobOutcome::Chain(_) => "chain",
        JobOutcome::Returning(_) => "returning",
        JobOutcome::Blocks(_) => "blocks",
        JobOutcome::Snapshot(_) => "snapshot",
        JobOutcome::Assembled(_) => "assembly",
        JobOutcome::Verified(_) => "verifying",
        JobOutcome::Fork(_) => "fork",
        JobOutcome::Searched(_) => "search",
    }
}
