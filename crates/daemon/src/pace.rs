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
/// Reading what has gathered may put off the timer and the writes for one part in this many of a
/// rest. A relay that is flooded never sleeps, and so puts off nothing.
const CATCH_UP: u32 = 4;

pub(crate) struct Pace {
    gather: Duration,
    hurries_until: Moment,
    woke: Moment,
}

impl Pace {
    /// Without a courier, rescues depend on gossip, so the hurry never ends.
    pub(crate) fn new(gather: Duration, has_courier: bool) -> Self {
        let hurries_until = if has_courier { Moment::START } else { Moment::NEVER };
        Self { gather, hurries_until, woke: Moment::START }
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
        started + self.rest(started)
    }

    /// The main loop has been asleep until `now`.
    pub(crate) fn note_sleep(&mut self, now: Moment) {
        self.woke = now;
    }

    /// Whether the inputs that are left may be those that gathered during the last rest.
    pub(crate) fn is_catching_up(&self, now: Moment) -> bool {
        now < self.woke + self.rest(now) / CATCH_UP
    }

    fn rest(&self, now: Moment) -> Duration {
        if now < self.hurries_until { self.gather / HURRY } else { self.gather }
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

    #[test]
    fn catching_up_ends_soon_after_a_sleep_and_a_builder_never_does_it() {
        let (gather, woke) = (Duration::from_millis(40), Moment::START + Duration::from_secs(1));
        let (mut relay, mut builder) = (Pace::new(gather, true), Pace::new(Duration::ZERO, true));
        assert!(!relay.is_catching_up(woke));
        relay.note_sleep(woke);
        builder.note_sleep(woke);
        assert!(relay.is_catching_up(woke) && !builder.is_catching_up(woke));
        assert!(!relay.is_catching_up(woke + gather / CATCH_UP));
    }
}
