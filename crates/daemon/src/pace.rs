//! How long the main loop lets its peers' messages gather.
//!
//! A relay works for a tenth of the time, and finds the processor's caches cold whenever it wakes.
//! So a turn costs far more than the few messages in it, and ordinary gossip is best read seldom.
//! What cannot wait is read often: a block for as long as it travels, and pushed rescues at a relay
//! that has lately been on their route.

use std::time::Duration;

use ferro_relay::Moment;
use ferro_relay::wire::Message;

/// A relay in a hurry rests this many times less. That is also all that a peer can make it do.
const HURRY: u32 = 4;
/// A route that carried one rescue will carry the next.
const HURRY_AFTER_PUSH: Duration = Duration::from_secs(60);
/// Longer than any round trip of fetching a block.
const HURRY_AFTER_BLOCK: Duration = Duration::from_millis(500);

pub(crate) struct Pace {
    gather: Duration,
    hurries_until: Moment,
}

impl Pace {
    /// Without a courier, rescues depend on gossip, so the hurry never ends.
    pub(crate) fn new(gather: Duration, has_courier: bool) -> Self {
        Self { gather, hurries_until: if has_courier { Moment::START } else { Moment::NEVER } }
    }

    pub(crate) fn note(&mut self, message: &Message, now: Moment) {
        let span = match message {
            Message::Block(_) => HURRY_AFTER_BLOCK,
            _ if message.is_express() => HURRY_AFTER_PUSH,
            _ => return,
        };
        self.hurries_until = self.hurries_until.max(now + span);
    }

    /// When the links are next read, after a turn that began at `started`.
    pub(crate) fn next_turn(&self, started: Moment) -> Moment {
        started + if started < self.hurries_until { self.gather / HURRY } else { self.gather }
    }
}

#[cfg(test)]
mod tests {
    use ferro_relay::gossip::{GossipMessage, Package};

    use super::*;

    #[test]
    fn a_pushed_rescue_shortens_the_rests_for_a_while() {
        let (gather, now) = (Duration::from_millis(40), Moment::START);
        let mut pace = Pace::new(gather, true);
        pace.note(&GossipMessage::Floor { sat_per_kvb: 0 }.into(), now);
        assert_eq!(pace.next_turn(now), now + gather);
        pace.note(&GossipMessage::Push(Package::new()).into(), now);
        assert_eq!(pace.next_turn(now), now + gather / HURRY);
        let later = now + HURRY_AFTER_PUSH;
        assert_eq!(pace.next_turn(later), later + gather);
        assert_eq!(Pace::new(gather, false).next_turn(later), later + gather / HURRY);
    }
}
