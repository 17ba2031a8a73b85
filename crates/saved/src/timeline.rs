//! When the calls were made whose stamps were ahead of the clock, and so tell no time.
//!
//! Only a [merge](super::merge) of two stores needs that. The driver notes each rise of its ceiling here.

use std::ops::RangeInclusive;

use super::stamps::{MAX_SKEW_US, Timestamp};

/// Beyond this, neighbours are joined. That makes a merge less sure, and never wrong.
const MAX_SPANS: usize = 64;
/// No store takes so many calls between two writes. A higher rise brings stamps from elsewhere, of any age.
pub(super) const MAX_COUNT_US: u64 = 100_000;

/// The stamps that a store has given or met before their time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Timeline(Vec<Span>);

/// The stamps above `after` and up to `last` are those of calls between two times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Span {
    after: u64,
    last: u64,
    /// 0 if that is unknown.
    from_us: u64,
    until_us: u64,
}

impl Timeline {
    /// Reads what [`spans`](Self::spans) gave.
    pub fn of(spans: &[[u64; 4]]) -> Self {
        let span =
            |&[after, last, from_us, until_us]: &[u64; 4]| Span { after, last, from_us, until_us };
        Self(spans.iter().map(span).collect())
    }

    /// For each span, the stamp before it, its last stamp, and its first and last time.
    pub fn spans(&self) -> Vec<[u64; 4]> {
        self.0.iter().map(|it| [it.after, it.last, it.from_us, it.until_us]).collect()
    }

    /// Notes that the highest stamp has risen from `old` to `new` by `now`. Returns whether that changed anything.
    pub fn note(&mut self, Timestamp(old): Timestamp, new: Timestamp, now: Timestamp) -> bool {
        let (Timestamp(new), Timestamp(now)) = (new, now);
        if new <= old.max(now + MAX_SKEW_US) {
            return false;
        }
        let before = self.0.last().copied();
        let covered = before.map_or(0, |span| span.last);
        if old > covered.max(now + MAX_SKEW_US) {
            // The clock has gone back. It may have been wrong then, or be so now.
            self.0.push(Span { after: covered.max(now), last: old, from_us: 0, until_us: old });
        }
        let before = before.filter(|span| span.last == old && new - old <= MAX_COUNT_US);
        let from_us = before.map_or(0, |span| span.until_us.min(now));
        self.0.push(Span { after: old.max(now), last: new, from_us, until_us: now });
        while self.0.len() > MAX_SPANS {
            self.join_nearest();
        }
        true
    }

    fn join_nearest(&mut self) {
        let joined = |pair: &[Span]| Span {
            after: pair[0].after,
            last: pair[1].last,
            from_us: pair[0].from_us.min(pair[1].from_us),
            // The stamps in a gap have told their time.
            until_us: match pair[0].last < pair[1].after {
                true => pair[1].last,
                false => pair[0].until_us.max(pair[1].until_us),
            },
        };
        let pairs = self.0.windows(2).map(joined).enumerate();
        let nearest = pairs.min_by_key(|(_, span)| span.until_us.saturating_sub(span.from_us));
        let (place, span) = nearest.expect("there are many");
        self.0.splice(place..place + 2, [span]);
    }

    /// When the call with this stamp can have been made. No stamp is behind the clock that gave it.
    pub(super) fn time_of(&self, Timestamp(stamp): Timestamp) -> RangeInclusive<u64> {
        let span = self.0.iter().find(|span| span.after < stamp && stamp <= span.last);
        span.map_or(stamp..=stamp, |span| span.from_us..=span.until_us.min(stamp))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_call_was_made_within_its_span_however_many_there_are() {
        const SECOND: u64 = 1_000_000;
        let (mut timeline, mut calls) = (Timeline::default(), Vec::new());
        let (mut now, mut highest) = (1_000_000 * SECOND, 0);
        for step in 0..5_000 {
            now += (step * step % 17) * SECOND / 4;
            let clock = if step % 2_000 == 7 { now + 3_600 * SECOND } else { now };
            let stamp = clock.max(highest + 1);
            timeline.note(Timestamp(highest), Timestamp(stamp), Timestamp(clock));
            highest = stamp;
            calls.push((stamp, now));
        }
        assert_eq!(timeline.0.len(), MAX_SPANS);
        let mut known = 0;
        for (stamp, made_at) in calls {
            let time = timeline.time_of(Timestamp(stamp));
            assert!(*time.start() <= made_at + MAX_SKEW_US && made_at <= *time.end(), "{stamp}");
            known += usize::from(time.end() - time.start() < 600 * SECOND);
        }
        assert!(known > 2_500, "{known}");
    }
}
