//! Recognizes the known bug `unseen-package-stays-open`, so that it is reported under its own name.

use super::history::{Call, Child, Entry, Outcome, Request};
use super::model::{holds, may_take_effect, supersedes};

/// The faults that can keep a call from seeing an earlier one.
pub(super) struct Faults {
    /// Each disk that was lost: its node, and from when until when that was down.
    pub losses: Vec<(usize, u64, u64)>,
    /// Each gateway that was restarted, and when.
    restarts: Vec<(usize, u64)>,
}

impl Faults {
    pub fn of(history: &[Entry]) -> Self {
        let mut faults = Self { losses: Vec::new(), restarts: Vec::new() };
        for entry in history {
            match *entry {
                Entry::Fault { node, at_us, until_us, loses_disk: true, .. } => {
                    faults.losses.push((node, at_us, until_us))
                }
                Entry::Restart { gateway, at_us } => faults.restarts.push((gateway, at_us)),
                _ => {}
            }
        }
        faults
    }

    /// Whether one of `calls` may have saved `record` unseen by every later one that should end it.
    pub fn can_hide(&self, record: &[Child], calls: &[&Call]) -> bool {
        let saves = |call: &Call| matches!(&call.request, Request::Submit(it) if it == record);
        let ends = |call: &&&Call| match &call.request {
            _ if call.outcome != Outcome::Done => false,
            Request::Submit(later) => supersedes(later, record),
            Request::Abandon(name) => holds(record, *name),
            Request::Status(_) => false,
        };
        calls.iter().enumerate().filter(|(_, it)| saves(it) && may_take_effect(it)).any(
            |(at, it)| {
                let mut enders = calls[at..].iter().filter(ends).peekable();
                enders.peek().is_some() && enders.all(|later| self.can_miss(later, it))
            },
        )
    }

    /// It takes another run of a gateway. A bump then misses a call that was in doubt, or one of whose
    /// disks was lost. An abandonment succeeds only on every node, so it takes both.
    fn can_miss(&self, later: &Call, earlier: &Call) -> bool {
        let (from_us, to_us) = (earlier.sent_us, later.answered_us);
        let is_between =
            |it: &(usize, u64)| it.0 == later.gateway && (from_us..=to_us).contains(&it.1);
        let is_other_run = later.gateway != earlier.gateway || self.restarts.iter().any(is_between);
        let was_in_doubt = earlier.outcome != Outcome::Done;
        let was_lost = self.losses.iter().any(|it| it.1 <= to_us && it.2 >= from_us);
        is_other_run
            && match later.request {
                Request::Abandon(_) => was_in_doubt && was_lost,
                _ => was_in_doubt || was_lost,
            }
    }
}
