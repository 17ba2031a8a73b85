//! How long gossip may gather between two readings of its links.
//!
//! A node works for a tenth of the time, and finds the processor's caches cold whenever it wakes.
//! So a turn costs far more than the few messages in it, and ordinary gossip is best read seldom.
//! What cannot wait is read often: a block for as long as it travels, and pushed rescues at a node
//! that has lately been on their route.

use std::time::Duration;

use ferro_wire::{Message, Moment};

/// A builder, and a relay in a hurry, wait this many times less. A builder in a hurry does not wait. That is
/// also all that a peer can make them do.
const HURRY: u32 = 8;
/// Gathering ends this long before gossip's tick. By then what has gathered is nearly always synced or
/// judged, and so is passed on.
const TICK_LEAD: Duration = Duration::from_millis(10);
/// A route that carried one rescue will carry the next.
const HURRY_AFTER_PUSH: Duration = Duration::from_secs(60);
/// Longer than any round trip of fetching a block.
const HURRY_AFTER_BLOCK: Duration = Duration::from_millis(500);

pub(crate) struct Pace {
    gather: Duration,
    pub(crate) is_builder: bool,
    hurries_until: Moment,
}

impl Pace {
    /// Without a courier, rescues depend on gossip, so the hurry never ends.
    pub(crate) fn new(gather: Duration, is_builder: bool, has_courier: bool) -> Self {
        let hurries_until = if has_courier { Moment::START } else { Moment::NEVER };
        Self { gather, is_builder, hurries_until }
    }

    /// Notes a message that has come, or a block's message that is leaving.
    pub(crate) fn note(&mut self, message: &Message, now: Moment) {
        let span = match message {
            Message::Block(_) => HURRY_AFTER_BLOCK,
            Message::Gossip(_) | Message::Carry(_) if message.is_express() => HURRY_AFTER_PUSH,
            _ => return,
        };
        self.hurries_until = self.hurries_until.max(now + span);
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

    /// The longest time from a turn that began at `started` to the next.
    pub(crate) fn gap(&self, started: Moment) -> Duration {
        match (started < self.hurries_until, self.is_builder) {
            (false, false) => self.gather,
            (false, true) | (true, false) => self.gather / HURRY,
            (true, true) => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use ferro_wire::gossip::{GossipMessage, Package};

    use super::*;

    #[test]
    fn a_pushed_rescue_shortens_the_gaps_for_a_while() {
        let (gather, now) = (Duration::from_millis(40), Moment::START);
        for (is_builder, calm, hurried) in
            [(false, gather, gather / HURRY), (true, gather / HURRY, Duration::ZERO)]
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
    fn a_calm_relay_reads_once_before_each_tick() {
        let (gather, now) = (Duration::from_millis(100), Moment::START);
        let pace = Pace::new(gather, false, true);
        let turn = pace.next_turn(now, now + gather);
        assert_eq!(turn + TICK_LEAD, now + gather);
        assert_eq!(pace.next_turn(turn, now + gather), turn + gather);
    }
}
