//! How long the main loop rests between two readings of its gossip links.
//!
//! A node works for a tenth of the time, and finds the processor's caches cold whenever it wakes.
//! So a turn costs far more than the few messages in it, and ordinary gossip is best read seldom.
//! What cannot wait is read often: a block for as long as it travels, and pushed rescues at a node
//! that has lately been on their route. In between lies a node whose peers are failing it, where a
//! payment may have many hops and retries ahead of it.

use std::time::Duration;

use ferro_wire::{Message, Moment};

/// A relay in a hurry rests this many times less, and a builder not at all. That is also all that a
/// peer can make them do.
const HURRY: u32 = 8;
/// The same divisor for a relay whose peers have lately been failing, and for a builder that is in
/// no hurry.
const WARY: u32 = 2;
const WARY_AFTER_FAILURE: Duration = Duration::from_secs(10);
/// A nap delays only receipts, and the start of verifying real signatures.
const NAPS_PER_REST: u32 = 5;
/// A rest ends this long before gossip's tick. By then what has gathered is nearly always synced or
/// judged, and so is passed on.
const TICK_LEAD: Duration = Duration::from_millis(10);
/// A route that carried one rescue will carry the next.
const HURRY_AFTER_PUSH: Duration = Duration::from_secs(60);
/// Longer than any round trip of fetching a block.
const HURRY_AFTER_BLOCK: Duration = Duration::from_millis(500);

pub(crate) struct Pace {
    gather: Duration,
    /// Couriers arrive at a builder, so it only naps while it rests.
    pub(crate) is_builder: bool,
    hurries_until: Moment,
    wary_until: Moment,
    failures: u64,
}

impl Pace {
    /// Without a courier, rescues depend on gossip, so the hurry never ends.
    pub(crate) fn new(gather: Duration, is_builder: bool, has_courier: bool) -> Self {
        let hurries_until = if has_courier { Moment::START } else { Moment::NEVER };
        Self { gather, is_builder, hurries_until, wary_until: Moment::START, failures: 0 }
    }

    /// Notes a message that has come, or a block's message that is leaving.
    pub(crate) fn note(&mut self, message: &Message, now: Moment) {
        let span = match message {
            Message::Block(_) => HURRY_AFTER_BLOCK,
            Message::Gossip(_) if message.is_express() => HURRY_AFTER_PUSH,
            _ => return,
        };
        self.hurries_until = self.hurries_until.max(now + span);
    }

    /// Notes how often peers have been late, or over their allowances, since the start.
    pub(crate) fn note_failures(&mut self, failures: u64, now: Moment) {
        if std::mem::replace(&mut self.failures, failures) < failures {
            self.wary_until = now + WARY_AFTER_FAILURE;
        }
    }

    /// When to read the links again, after a turn that began at `started`.
    pub(crate) fn next_turn(&self, started: Moment, next_tick: Moment) -> Moment {
        let before_tick = next_tick.earlier_by(TICK_LEAD);
        let due = started + self.gap(started);
        if started < before_tick { due.min(before_tick) } else { due }
    }

    /// Whether the tick is so near that requests and answers should leave in the same write as its offers.
    pub(crate) fn awaits_tick(&self, now: Moment, next_tick: Moment) -> bool {
        now < next_tick && next_tick <= now + TICK_LEAD && self.gap(now) > 2 * TICK_LEAD
    }

    /// How long a builder may leave its couriers unread, while nobody asks it anything.
    pub(crate) fn nap(&self, now: Moment) -> Duration {
        if now < self.wary_until { Duration::ZERO } else { self.gap(now) / NAPS_PER_REST }
    }

    /// The longest time from a turn that began at `started` to the next.
    pub(crate) fn gap(&self, started: Moment) -> Duration {
        match (started < self.hurries_until, self.is_builder) {
            (false, false) if started >= self.wary_until => self.gather,
            (false, _) => self.gather / WARY,
            (true, false) => self.gather / HURRY,
            (true, true) => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use ferro_wire::gossip::{GossipMessage, Package};

    use super::*;

    #[test]
    fn a_pushed_rescue_shortens_the_rests_for_a_while() {
        let (gather, now) = (Duration::from_millis(40), Moment::START);
        for (is_builder, calm, hurried) in
            [(false, gather, gather / HURRY), (true, gather / WARY, Duration::ZERO)]
        {
            let mut pace = Pace::new(gather, is_builder, true);
            pace.note(&GossipMessage::Floor { sat_per_kvb: 0 }.into(), now);
            assert_eq!(pace.gap(now), calm);
            pace.note(&GossipMessage::Push(Package::new()).into(), now);
            assert_eq!(pace.gap(now), hurried);
            let later = now + HURRY_AFTER_PUSH;
            assert_eq!(pace.gap(later), calm);
            assert_eq!(Pace::new(gather, is_builder, false).gap(later), hurried);
        }
    }

    #[test]
    fn a_calm_relay_reads_once_before_each_tick_and_a_wary_one_twice() {
        let (gather, now) = (Duration::from_millis(100), Moment::START);
        let mut pace = Pace::new(gather, false, true);
        let turn = pace.next_turn(now, now + gather);
        assert_eq!(turn + TICK_LEAD, now + gather);
        assert_eq!(pace.next_turn(turn, now + gather), turn + gather);
        pace.note_failures(1, now);
        assert_eq!(pace.gap(now), gather / WARY);
        pace.note_failures(1, now + WARY_AFTER_FAILURE);
        assert_eq!(pace.gap(now + WARY_AFTER_FAILURE), gather);
    }
}
