//! How long gossip may gather, and whether the node listens for anything else meanwhile.
//!
//! A node works for a tenth of the time, and finds the processor's caches cold whenever it wakes.
//! So a turn costs far more than the few messages in it, and ordinary gossip is best handled seldom.
//! A calm relay does not even wake for its sockets in between. It *listens* while a block travels, and if it
//! has lately carried a rescue.

use std::time::Duration;

use ferro_wire::{Lane, Message, Moment};

use crate::config::NodeFile;

/// A builder, and a relay whose gossip brings rescues, wait this many times less. That is also all that a peer
/// can make them do.
const HURRY: u32 = 8;
/// A relay that is woken this soon after it began to listen does not listen for this long, so that a flood is read
/// in batches.
const RESTLESS: (Duration, Duration) = (Duration::from_micros(500), Duration::from_millis(4));
/// Gathering ends this long before gossip's tick. By then what has gathered is nearly always synced or
/// judged, and so is passed on.
const TICK_LEAD: Duration = Duration::from_millis(10);
/// A route that carried one rescue will carry the next.
const AFTER_RESCUE: Duration = Duration::from_secs(60);
/// Longer than any round trip of fetching a block.
const AFTER_BLOCK: Duration = Duration::from_millis(500);

pub(crate) struct Pace {
    gather: Duration,
    hurries_until: Moment,
    listens_until: Moment,
    /// A builder and a member have none.
    deaf_until: Option<Moment>,
}

impl Pace {
    /// Rescues come to a builder, commits to a member, and receipts by gossip's links to a node without a courier.
    pub(crate) fn new(config: &NodeFile, is_builder: bool) -> Self {
        let is_awaited = is_builder || !config.group.members.is_empty();
        let always_if = |is_so| if is_so { Moment::NEVER } else { Moment::START };
        Self {
            gather: Duration::from_millis(config.gather_ms.into()),
            hurries_until: always_if(is_builder),
            listens_until: always_if(is_awaited || !config.courier.enabled),
            deaf_until: (!is_awaited).then_some(Moment::START),
        }
    }

    /// Notes a message that has come, or a block's message that is leaving.
    pub(crate) fn note(&mut self, message: &Message, now: Moment) {
        let (until, span) = match message {
            Message::Block(_) => (&mut self.listens_until, AFTER_BLOCK),
            Message::Carry(_) if message.is_express() => (&mut self.listens_until, AFTER_RESCUE),
            _ if message.lane() == Lane::Bulk => (&mut self.listens_until, AFTER_BLOCK),
            _ => return,
        };
        *until = (now + span).max(*until);
    }

    /// Notes that gossip has invited pushes, which it does only when a rescue may depend on them.
    pub(crate) fn note_invitation(&mut self, now: Moment) {
        self.hurries_until = self.hurries_until.max(now + AFTER_RESCUE);
    }

    /// Notes that the node has listened from one moment to another.
    pub(crate) fn note_wait(&mut self, began: Moment, now: Moment) {
        if now - began < RESTLESS.0 {
            self.deaf_until = self.deaf_until.map(|_| now + RESTLESS.1);
        }
    }

    /// From when a socket may wake the node, while gossip gathers.
    pub(crate) fn listens_from(&self, now: Moment) -> Moment {
        if now < self.listens_until { self.deaf_until.unwrap_or(now) } else { Moment::NEVER }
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
        if started < self.hurries_until { self.gather / HURRY } else { self.gather }
    }
}

#[cfg(test)]
mod tests {
    use ferro_wire::gossip::GossipMessage;

    use super::*;

    #[test]
    fn an_invitation_shortens_the_gaps_for_a_while_and_a_stranger_s_push_does_not() {
        let (mut pace, now) = (Pace::new(&NodeFile::default(), false), Moment::START);
        pace.note(&GossipMessage::Push(Vec::new()).into(), now);
        assert_eq!((pace.gap(now), pace.listens_from(now)), (pace.gather, Moment::NEVER));
        pace.note_invitation(now);
        assert_eq!(
            [now, now + AFTER_RESCUE].map(|at| pace.gap(at)),
            [pace.gather / HURRY, pace.gather]
        );
    }

    #[test]
    fn a_calm_relay_reads_once_before_each_tick() {
        let (gather, now) = (Duration::from_millis(100), Moment::START);
        let pace = Pace::new(&NodeFile::default(), false);
        let turn = pace.next_turn(now, now + gather);
        assert_eq!(turn + TICK_LEAD, now + gather);
        assert_eq!(pace.next_turn(turn, now + gather), turn + gather);
    }
}
