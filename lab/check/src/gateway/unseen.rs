//! Recognizes the known bug `unseen-package-stays-open`, so that it is reported under its own name.

use super::history::{Call, Child, Entry, Held, Outcome, Request};
use super::model::{holds, may_take_effect, supersedes};

/// The faults that can keep a call from seeing an earlier one.
pub(super) struct Faults {
    /// Each disk that was lost: its node, and from when until when that was down.
    pub losses: Vec<(usize, u64, u64)>,
    /// Each gateway that was restarted, and when.
    restarts: Vec<(usize, u64)>,
    /// How many disks an acknowledgement takes.
    copies: usize,
}

impl Faults {
    pub fn of(history: &[Entry], copies: usize) -> Self {
        let mut faults = Self { losses: Vec::new(), restarts: Vec::new(), copies };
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

    /// It takes another run of a gateway. A bump then misses a call that was in doubt, or that enough
    /// nodes lack to acknowledge the bump. An abandonment succeeds only on every node, so it misses
    /// only a call in doubt whose disk was lost.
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
                // Disks are lost one at a time, and each is refilled before the next.
                _ => was_in_doubt || self.lacking(earlier) + usize::from(was_lost) >= self.copies,
            }
    }

    /// The most nodes that can have lacked an acknowledged submission just afterwards.
    fn lacking(&self, call: &Call) -> usize {
        let is_saved = |it: &&Held| {
            matches!(&call.request, Request::Submit(children) if *children == it.children)
                && it.stamp >= call.sent_us
        };
        let stamps = call.looks.iter().map(|look| look.iter().flatten().find(is_saved));
        let stamps: Vec<_> = stamps.map(|held| held.map(|it| it.stamp)).collect();
        // A call that was sent again is acknowledged under its last stamp, which a silent node may hide.
        let last = stamps.iter().max().filter(|_| call.looks.iter().all(Option::is_some));
        let holders = stamps.iter().filter(|it| it.is_some() && Some(*it) == last).count();
        call.looks.len() - holders.max(self.copies)
    }
}
