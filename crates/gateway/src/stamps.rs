//! Stamps and marks: the order in which changes count, on every node alike.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ferro_rpc::stamp::{MAX_STAMP, Marks, Stamp};
use ferro_rpc::unix_us;

/// As many as a node keeps, and few enough for a request's head.
const MAX_WRITERS: usize = 256;

/// This run of the gateway as a writer. Its ticks are a clock in microseconds that never gives the
/// same reading twice, and never goes back.
#[derive(Debug)]
pub struct Stamps {
    writer: u64,
    /// The lowest tick that may yet be given.
    next: AtomicU64,
}

/// What nodes have shown some calls, while their client waited. No other call is affected by it, so a
/// wrong clock or a forged record reaches no further than its own packages.
#[derive(Clone, Debug, Default)]
pub struct Seen {
    stamp: u64,
    ticks: BTreeMap<u64, u64>,
}

impl Stamps {
    pub fn new() -> Self {
        // Writer 0 is for callers that give no marks.
        Self { writer: RandomState::new().hash_one(()) | 1, next: AtomicU64::new(0) }
    }

    /// That of the first of `count` calls in a row, which are later than all that they have `seen`.
    pub fn take(&self, count: usize, seen: &Seen) -> Stamp {
        self.next.fetch_max(unix_us(), Relaxed);
        let tick = self.next.fetch_add(count as u64, Relaxed);
        // An import may claim to be a later call of ours. Another writer can have seen that too.
        let mut writer = self.writer;
        while seen.ticks.get(&writer).is_some_and(|seen| *seen >= tick) {
            writer = writer.wrapping_add(2);
        }
        let others = seen.ticks.iter().filter(|(other, _)| **other != writer);
        let mut marks: Vec<_> = others.map(|(writer, tick)| (*writer, *tick)).collect();
        marks.sort_unstable_by_key(|(writer, tick)| (Reverse(*tick), *writer));
        marks.insert(0, (writer, tick));
        marks.truncate(MAX_WRITERS);
        Stamp {
            unix_us: tick.max(seen.stamp.saturating_add(1)).min(MAX_STAMP),
            marks: Marks(marks),
        }
    }
}

impl Seen {
    pub fn new(stamp: u64, Marks(marks): Marks) -> Self {
        Self { stamp, ticks: marks.into_iter().collect() }
    }

    pub fn add(&mut self, more: &Self) {
        self.stamp = self.stamp.max(more.stamp);
        for (writer, tick) in &more.ticks {
            let highest = self.ticks.entry(*writer).or_default();
            *highest = (*tick).max(*highest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_one_call_has_seen_changes_no_other() {
        let (stamps, nothing) = (Stamps::new(), Seen::default());
        let (writer, first) = stamps.take(5, &nothing).marks.0[0];
        let raised = stamps.take(1, &Seen::new(u64::MAX, Marks(vec![(writer, u64::MAX)])));
        assert_eq!((raised.unix_us, raised.marks.0[1]), (MAX_STAMP, (writer, u64::MAX)));
        assert_ne!(raised.marks.0[0].0, writer);
        let next = stamps.take(1, &nothing);
        assert_eq!(next.marks.0, [(writer, next.unix_us)]);
        assert!((first + 6..MAX_STAMP / 2).contains(&next.unix_us));
    }
}
