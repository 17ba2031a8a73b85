//! For how long a builder's answers are believed.
//!
//! Each answer has a *tick*, in milliseconds: the builder's stamp if it is signed, and otherwise our own time. Now and
//! then the builder *vouches*: it says that it has given notice of every loss since some tick. All its answers since
//! that tick are then as good as new.

use std::ops::RangeInclusive;
use std::time::Duration;

use ferro_wire::Moment;

/// An answer expires unless it is repeated or vouched for in this time. That is over the longest that a builder can
/// make us hold back our checks.
pub(crate) const LIFE: Duration = Duration::from_secs(12);
/// It is asked for again well before: when two rounds have brought no word, when a round should have brought its
/// first, and after a lapse.
const UNHEARD: Duration = Duration::from_millis(6_500);
const UNVOUCHED: Duration = Duration::from_millis(4_500);
/// A builder that lapses more often than this is left to the rounds.
const LAPSES_APART_MS: u64 = 3_000;

/// What one builder has vouched for, by one way.
#[derive(Clone, Debug, Default)]
pub(crate) struct Vouching {
    /// Answers before this tick are void.
    first: u64,
    /// The latest tick, and when that was.
    latest: (u64, Moment),
    /// The ticks that it vouches for, and those that it did before it last lapsed.
    spans: [Option<RangeInclusive<u64>>; 2],
    /// The span before a gap, which the statement that is missing may yet close. Urgent ones overtake the others.
    before_gap: Option<RangeInclusive<u64>>,
    lapsed_at: Option<u64>,
}

impl Vouching {
    /// Notes that the builder has signed something, and returns whether nothing later is known.
    pub fn note_tick(&mut self, tick: u64, at: Moment) -> bool {
        self.latest = self.latest.max((tick, at));
        self.latest.0 == tick
    }

    /// The tick of what it says now on our own link.
    pub fn own_tick(&mut self, now: Moment) -> u64 {
        let after_lapse = self.spans[0].as_ref().map_or(0, |span| *span.start());
        self.note_tick((now.as_micros() / 1_000).max(self.first).max(after_lapse), now);
        self.latest.0
    }

    /// At `tick`, the builder has lost nothing after `quiet_since` that it does not tell of now. If that leaves a gap, it is a
    /// [`lapse`](Self::lapse).
    pub fn extend(&mut self, quiet_since: u64, tick: u64) -> bool {
        match self.spans[0].clone().map(RangeInclusive::into_inner) {
            Some((start, end)) if tick < end => {
                let is_closed = |before: &mut RangeInclusive<u64>| {
                    quiet_since <= *before.end() && tick + 1 == start
                };
                if let Some(before) = self.before_gap.take_if(is_closed) {
                    self.spans[0] = Some(*before.start()..=end);
                }
            }
            Some((start, end)) if quiet_since <= end => self.spans[0] = Some(start..=tick),
            before => {
                let is_news = self.lapse(quiet_since, tick);
                self.before_gap = before.map(|(start, end)| start..=end);
                return is_news;
            }
        }
        false
    }

    /// It may have lost anything that it answered for up to `quiet_since`. Those answers are left to expire. Returns
    /// whether they are to be asked for again at once.
    pub fn lapse(&mut self, quiet_since: u64, tick: u64) -> bool {
        let is_news = self.spans[0].is_some()
            && self
                .lapsed_at
                .replace(tick)
                .is_none_or(|last| tick.saturating_sub(last) > LAPSES_APART_MS);
        let old = self.spans[0].replace(quiet_since.saturating_add(1)..=tick);
        let is_alive = |span: &RangeInclusive<u64>| {
            u128::from(tick.saturating_sub(*span.end())) < LIFE.as_millis()
        };
        self.spans[1] = self.spans[1].take().filter(is_alive).or(old);
        self.before_gap = None;
        is_news
    }

    /// The link is gone, so the builder may have restarted, and no longer watches for us.
    pub fn void(&mut self) {
        *self = Self { first: self.latest.0 + 1, ..Self::default() };
    }

    /// Whether an answer need not be asked for again, or nothing if it is void or has expired. Only the low half of
    /// its tick is kept. With `slack` it lasts that much longer.
    pub fn is_sure(&self, tick: u32, slack: Duration, now: Moment) -> Option<bool> {
        let (latest, latest_at) = self.latest;
        let tick = latest
            .checked_sub((latest as u32).wrapping_sub(tick).into())
            .filter(|tick| *tick >= self.first)?;
        let [until, formerly_until] = self
            .spans
            .each_ref()
            .map(|span| span.as_ref().filter(|span| span.contains(&tick)).map(|span| *span.end()));
        let true_at = until.or(formerly_until).unwrap_or(tick);
        let age = now - latest_at + Duration::from_millis(latest - true_at);
        let sure_for = match &self.spans[0] {
            _ if until.is_some() => UNHEARD + slack,
            Some(span) if tick < *span.start() => Duration::ZERO,
            _ => UNVOUCHED + slack,
        };
        (age <= LIFE.max(UNHEARD + slack)).then_some(age < sure_for)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether an answer of tick 100 stands after these statements, each with its `quiet_since` and its tick.
    fn stands_after(statements: &[(u64, u64)]) -> bool {
        let mut vouching = Vouching::default();
        for &(quiet_since, tick) in [(0, 100)].iter().chain(statements) {
            vouching.note_tick(tick, Moment::START);
            vouching.extend(quiet_since, tick);
        }
        vouching.is_sure(100, Duration::ZERO, Moment::START) == Some(true)
    }

    #[test]
    fn only_the_statement_that_was_overtaken_closes_its_gap() {
        assert!(stands_after(&[(200, 250), (0, 200)]));
        assert!(!stands_after(&[(200, 250)]));
        assert!(!stands_after(&[(200, 250), (0, 150)]), "an earlier one");
        assert!(!stands_after(&[(200, 250), (150, 200)]), "two were missed");
        assert!(!stands_after(&[(250, 250), (0, 200)]), "the builder lapsed");
    }
}
