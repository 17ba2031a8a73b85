//! How long the main loop rests between two readings of its gossip links.
//!
//! A node works for a tenth of the time, and finds the processor's caches cold whenever it wakes.
//! So a turn costs far more than the few messages in it, and ordinary gossip is best read seldom.
//! What cannot wait is read often: a block for as long as it travels, and pushed rescues at a node
//! that has lately been on their route.

use std::time::Duration;

use ferro_relay::Moment;
use ferro_relay::wire::Message;

/// A relay in a hurry rests this many times less, and a builder not at all. That is also all that a
/// peer can make them do.
const HURRY: u32 = 4;
/// A route that carried one rescue will carry the next.
const HURRY_AFTER_PUSH: Duration = Duration::from_secs(60);
/// Longer than any round trip of fetching a block.
const HURRY_AFTER_BLOCK: Duration = Duration::from_millis(500);

pub(crate) struct Pace {
    gather: Duration,
    /// Couriers arrive at a builder, so it must go on listening while it rests.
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
            Message::Gossip(_) if message.is_express() => HURRY_AFTER_PUSH,
            _ => return,
        };
        self.hurries_until = self.hurries_until.max(now + span);
    }

    /// The time from a turn that began at `started` to the next.
    pub(crate) fn gap(&self, started: Moment) -> Duration {
        match (started < self.hurries_until, self.is_builder) {
            (false, _) => self.gather,
            (true, false) => self.gather / HURRY,
            (true, true) => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use ferro_relay::gossip::{GossipMessage, Package};

    use super::*;

    #[test]
    fn a_pushed_rescue_shortens_the_rests_for_a_while() {
        let (gather, now) = (Duration::from_millis(40), Moment::START);
        for (is_builder, hurried) in [(false, gather / HURRY), (true, Duration::ZERO)] {
            let mut pace = Pace::new(gather, is_builder, true);
            pace.note(&GossipMessage::Floor { sat_per_kvb: 0 }.into(), now);
            assert_eq!(pace.gap(now), gather);
            pace.note(&GossipMessage::Push(Package::new()).into(), now);
            assert_eq!(pace.gap(now), hurried);
            let later = now + HURRY_AFTER_PUSH;
            assert_eq!(pace.gap(later), gather);
            assert_eq!(Pace::new(gather, is_builder, false).gap(later), hurried);
        }
    }
}
