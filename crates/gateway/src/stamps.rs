//! Stamps and marks: the order in which changes count, on every node alike.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use ferro_rpc::stamp::{MAX_STAMP, Marks, Stamp};
use ferro_rpc::unix_us;
use tokio::time::Instant;

/// As many as a node keeps, and few enough for a request's head.
pub const MAX_WRITERS: usize = 256;
/// The writers that a call has heard of, at most. Each takes 17 bytes in its record, and there must be room
/// for those that nodes show it.
const MAX_HEARD: usize = 128;
/// So many of the latest are named again in a gap even if every node has had their records. It may have lost them.
const NAMED_AGAIN: usize = 16;
/// More than nodes remember, or what they pass on would be news for ever.
const MAX_REMEMBERED: usize = 512;
/// When nodes have been whole for this long after a writer's last call, each of them has all its records,
/// and shows them to the calls that they bear on. So a lone gateway's records soon name only itself.
const HEARD_FOR: Duration = Duration::from_secs(60);
/// The nodes are looked at many times in this span, unless the gateway is paused or they all hang.
const UNWATCHED: Duration = Duration::from_secs(1);

/// This run of the gateway as a writer. Its ticks are a clock in microseconds that never gives the
/// same reading twice, and never goes back.
#[derive(Debug)]
pub struct Stamps {
    writer: u64,
    /// The lowest tick that may yet be given.
    next: AtomicU64,
    heard: Mutex<Heard>,
}

/// What the nodes have passed on of other writers.
#[derive(Debug)]
struct Heard {
    /// Each with its last tick and when that was news, the latest first.
    writers: Vec<(u64, u64, Instant)>,
    /// When a node was last down, or may have lacked records.
    gap_at: Instant,
    /// When one was last looked at. Nothing is known of them since.
    looked_at: Instant,
    /// Every node has had the records of the writers that were last news by this time.
    copied_to: Option<Instant>,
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
        let writer = RandomState::new().hash_one(()) | 1;
        let (writers, now) = (Vec::new(), Instant::now());
        let heard = Mutex::new(Heard { writers, gap_at: now, looked_at: now, copied_to: None });
        Self { writer, next: AtomicU64::new(0), heard }
    }

    /// Its own last tick, and those that it has heard of.
    pub fn news(&self) -> Marks {
        let own = self.next.load(Relaxed).checked_sub(1).map(|tick| (self.writer, tick));
        Marks(own.into_iter().chain(self.hearsay().0).collect())
    }

    /// Takes ticks that their writers have given, the latest first.
    pub fn hear(&self, Marks(marks): Marks) {
        let writers = &mut self.heard().writers;
        for (writer, tick) in marks.into_iter().rev().filter(|it| it.0 != self.writer) {
            if !writers.iter().any(|it| it.0 == writer && it.1 >= tick) {
                writers.retain(|it| it.0 != writer);
                writers.insert(0, (writer, tick, Instant::now()));
            }
        }
        writers.truncate(MAX_REMEMBERED);
    }

    /// Takes a look at one node, which may lack records unless it `is_whole`.
    pub fn note_look(&self, is_whole: bool) {
        let (heard, now) = (&mut *self.heard(), Instant::now());
        let before = std::mem::replace(&mut heard.looked_at, now);
        if (!is_whole || now - before > UNWATCHED)
            && before - std::mem::replace(&mut heard.gap_at, now) >= HEARD_FOR
        {
            heard.copied_to = Some(before - HEARD_FOR);
        }
    }

    /// That of the first of `count` calls in a row, which are later than all that they have `seen`.
    pub fn take(&self, count: usize, seen: &Seen) -> Stamp {
        // A node knows by a stamp above its tick that it need not tell a call of higher stamps again.
        let lead = u64::from(seen.stamp > 0);
        let (mut seen, hearsay) = (seen.clone(), Seen::new(0, self.hearsay()));
        seen.add(&hearsay);
        // Or a batch could be shown one writer's calls one by one, in a round each.
        if lead > 0 {
            for (writer, heard, _) in &self.heard().writers {
                seen.ticks.entry(*writer).and_modify(|tick| *tick = (*heard).max(*tick));
            }
        }
        self.next.fetch_max(unix_us(), Relaxed);
        let tick = self.next.fetch_add(count as u64 + lead, Relaxed);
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
            unix_us: (tick + lead).max(seen.stamp.saturating_add(1)).min(MAX_STAMP),
            marks: Marks(marks),
        }
    }

    fn hearsay(&self) -> Marks {
        let Heard { writers, gap_at, looked_at, copied_to } = &*self.heard();
        let fresh = writers.iter().take_while(|it| *looked_at - it.2.max(*gap_at) < HEARD_FOR);
        let named =
            fresh.enumerate().filter(|(at, it)| *at < NAMED_AGAIN || Some(it.2) > *copied_to);
        Marks(named.take(MAX_HEARD).map(|(_, (writer, tick, _))| (*writer, *tick)).collect())
    }

    fn heard(&self) -> MutexGuard<'_, Heard> {
        self.heard.lock().expect("a panic ends the process")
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

    async fn stay_whole(stamps: &Stamps, span: Duration) {
        for _ in 0..span.as_secs() {
            tokio::time::advance(Duration::from_secs(1)).await;
            stamps.note_look(true);
        }
    }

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

    #[tokio::test(start_paused = true)]
    async fn a_call_has_seen_what_was_heard_while_a_node_may_lack_it() {
        let stamps = Stamps::new();
        let others = || stamps.take(1, &Seen::default()).marks.0.split_off(1);
        [7, 5].into_iter().for_each(|tick| stamps.hear(Marks(vec![(3, tick), (stamps.writer, 1)])));
        assert_eq!(others(), [(3, 7)]);
        stay_whole(&stamps, HEARD_FOR).await;
        stamps.hear(Marks(vec![(3, 7)]));
        assert_eq!(others(), []);
        stamps.note_look(false);
        assert_eq!(others(), [(3, 7)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_names_many_writers_only_until_every_node_has_had_their_records() {
        let stamps = Stamps::new();
        let named = || stamps.take(1, &Seen::default()).marks.0.len() - 1;
        stamps.hear(Marks((1..=100).map(|writer| (writer, 7)).collect()));
        for _ in 0..5 {
            stay_whole(&stamps, HEARD_FOR / 2).await;
            stamps.note_look(false);
        }
        assert_eq!(named(), 100);
        stay_whole(&stamps, HEARD_FOR).await;
        assert_eq!(named(), 0);
        stamps.note_look(false);
        assert_eq!(named(), NAMED_AGAIN);
        stamps.hear(Marks((101..=400).map(|writer| (writer, 7)).collect()));
        assert_eq!(named(), MAX_HEARD);
    }

    #[tokio::test(start_paused = true)]
    async fn a_gateway_that_was_paused_does_not_take_its_nodes_to_have_been_whole() {
        let stamps = Stamps::new();
        let named = || stamps.take(1, &Seen::default()).marks.0.len() - 1;
        stamps.hear(Marks((1..=100).map(|writer| (writer, 7)).collect()));
        stamps.note_look(false);
        tokio::time::advance(2 * HEARD_FOR).await;
        assert_eq!(named(), 100, "for a call that has waited in its socket");
        for is_whole in [true, false] {
            stamps.note_look(is_whole);
            assert_eq!(named(), 100);
        }
    }
}
