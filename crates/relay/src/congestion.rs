//! Whether a builder's network or processor is full, and how much gossip may then have under way. `journal/narrow-builders.md` has
//! the reasons.
//!
//! A long queue makes the other builders' heartbeats late, and a short one loses packets on its links to them. Only those
//! links count, and only a share of them that hostile builders cannot make up.

use std::time::Duration;

use ferro_wire::courier::BuilderSet;
use ferro_wire::{Errand, ErrandBytes, Moment};

/// Among so few builders, the others cannot do one's work, and nobody stops asking it.
const FEW: u32 = 8;
/// Losses are counted for each span of this length.
const SPAN: Duration = Duration::from_millis(250);
/// A stall makes all the others late too, but only until each has been heard again.
const LONGER_THAN_A_STALL: Duration = Duration::from_millis(600);
/// A builder is short of time once payments have waited for it this long. It has heard by then whether that is so everywhere.
const LONGER_THAN_A_BURST: Duration = Duration::from_millis(1_500);
/// It goes on saying that it is congested for this long, in which all its listeners hear that.
const LASTS: Duration = Duration::from_secs(12);
/// What gossip may have under way: the least, and at first.
const WINDOW_BYTES: [u64; 2] = [16 << 10, 192 << 10];

/// What a builder knows of the other builders.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fellows {
    /// How many it has links to.
    pub count: u32,
    /// Whether it hears most of them late.
    pub are_late: bool,
    /// Whether it hears most of them at least a little late, as behind a short queue.
    pub are_delayed: bool,
    /// How many say that they are congested.
    pub congested: u32,
    /// How many have lately been that, or late, or behind.
    pub strained: u32,
}

/// What a builder is short of, as gossip needs to know it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Strain {
    /// Whether its network has lately been full.
    pub is_congested: bool,
    /// Whether it leaves the relays' gossip to its fellows, for lack of room or of time.
    pub is_shedding: bool,
    /// See [`Congestion::narrow_bytes`].
    pub narrow_bytes: Option<u64>,
}

/// A builder's view of its own network.
#[derive(Debug, Default)]
pub struct Congestion {
    /// The builders whose links have lost packets in this span, and whether many did in the last.
    lossy: BuilderSet,
    was_lossy: bool,
    span_ends_at: Moment,
    /// What had been received when this span began.
    received: ErrandBytes,
    late_since: Option<Moment>,
    /// Until when it is congested, and until when losses have shown that.
    until: Moment,
    lossy_until: Moment,
    window_bytes: u64,
    is_one_of_few: bool,
    behind_since: Option<Moment>,
    short_of_time_until: Moment,
}

impl Congestion {
    /// The kernel has seen packets lost on the links to these builders.
    pub fn note_losses(&mut self, builders: BuilderSet) {
        self.lossy |= builders;
    }

    /// Draws the conclusions that are due. `received` is all that has come since the start.
    pub fn review(&mut self, fellows: Fellows, received: &ErrandBytes, now: Moment) {
        self.late_since = fellows.are_late.then(|| self.late_since.unwrap_or(now));
        self.is_one_of_few = 3 * fellows.congested < fellows.count;
        let is_late = self.late_since.is_some_and(|since| now - since >= LONGER_THAN_A_STALL);
        let is_lossy = now >= self.span_ends_at && self.end_span(fellows, received, now);
        if (is_late || is_lossy) && fellows.count > FEW {
            if !self.is_congested(now) {
                tracing::warn!(is_late, is_lossy, "this builder's network is full");
            }
            self.until = now + LASTS;
            self.lossy_until = if is_lossy { self.until } else { self.lossy_until };
        }
    }

    /// Takes whether payments wait for the processor. No builder begins to shed while a third are strained, since
    /// relays need some to follow.
    pub fn note_backlog(&mut self, is_behind: bool, fellows: Fellows, now: Moment) {
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        let may_begin = fellows.count > FEW && 3 * fellows.strained < fellows.count;
        if self.behind_since.is_some_and(|since| now - since >= LONGER_THAN_A_BURST)
            && (may_begin || now < self.short_of_time_until)
        {
            self.short_of_time_until = now + LASTS;
        }
    }

    /// What follows for gossip.
    pub fn strain(&self, now: Moment) -> Strain {
        let narrow_bytes = self.narrow_bytes(now);
        let is_shedding = now < self.short_of_time_until || narrow_bytes.is_some();
        Strain { is_congested: self.is_congested(now), is_shedding, narrow_bytes }
    }

    /// Whether its network has lately been full.
    pub fn is_congested(&self, now: Moment) -> bool {
        now < self.until
    }

    /// The same, or whether it may be about to turn out so.
    pub fn is_short_of_room(&self, now: Moment) -> bool {
        self.late_since.is_some() || self.is_congested(now)
    }

    /// What all of gossip's windows may add up to, while the builder leaves its other work to its fellows. It cannot if
    /// many are congested. Behind a long queue it would hear of that too late, so only losses count.
    pub fn narrow_bytes(&self, now: Moment) -> Option<u64> {
        (now < self.lossy_until && self.is_one_of_few).then_some(self.window_bytes)
    }

    /// Moves the window, and returns whether losses show that the network is full.
    fn end_span(&mut self, fellows: Fellows, received: &ErrandBytes, now: Moment) -> bool {
        self.span_ends_at = now + SPAN;
        let before = std::mem::replace(&mut self.received, *received);
        let [fetched, payments] =
            [Errand::Fetches, Errand::Payments].map(|it| received.of(it) - before.of(it));
        let (all, lossy) = (received.total() - before.total(), self.lossy.count_ones());
        let bytes = self.window_bytes;
        // If something else fills the network, as a flood does, starving gossip would gain nothing.
        let is_full = fellows.are_late || fellows.are_delayed || 6 * lossy > fellows.count;
        self.window_bytes = match is_full {
            _ if !self.is_congested(now) => WINDOW_BYTES[1],
            true if 4 * fetched > all => (bytes - bytes / 4).max(WINDOW_BYTES[0]),
            _ if bytes < WINDOW_BYTES[1].max(6 * fetched) => bytes + bytes / 8,
            _ => bytes,
        };
        let is_lossy = 3 * lossy > fellows.count && 8 * (fetched + payments) > all;
        self.lossy = 0;
        // A pause of the machine has packets sent again too, but only once.
        (std::mem::replace(&mut self.was_lossy, is_lossy) || self.is_congested(now)) && is_lossy
    }
}

#[cfg(test)]
mod tests {
    use ferro_wire::Message;
    use ferro_wire::gossip::{GossipMessage, ShortId};

    use super::*;

    const FELLOWS: Fellows =
        Fellows { count: 39, are_late: false, are_delayed: false, congested: 0, strained: 0 };

    #[derive(Default)]
    struct Builder {
        congestion: Congestion,
        received: ErrandBytes,
        now: Moment,
    }

    impl Builder {
        /// Spans in which so many fellows lose packets, and so many times 12 kB come by fetching and otherwise.
        fn run(
            &mut self,
            fellows: Fellows,
            spans: &[u32],
            [fetched, other]: [u32; 2],
        ) -> Option<u64> {
            let ids = vec![ShortId { prefix: 0, tag: 0 }; 2_000];
            let fetch = Message::from(GossipMessage::Fetch { whole_chunks: false, ids });
            let flood = Message::from(GossipMessage::Push(vec![Default::default(); 12_000]));
            for lossy in spans {
                (0..fetched).for_each(|_| self.received.add(&fetch));
                (0..other).for_each(|_| self.received.add(&flood));
                self.now += SPAN;
                self.congestion.note_losses((1 << lossy) - 1);
                self.congestion.review(fellows, &self.received, self.now);
            }
            self.congestion.narrow_bytes(self.now)
        }
    }

    #[test]
    fn lasting_losses_on_many_links_narrow_gossip_until_they_have_long_stopped() {
        let mut builder = Builder::default();
        let first = builder.run(FELLOWS, &[20, 20], [20, 20]).unwrap();
        let narrowed = builder.run(FELLOWS, &[20; 4], [20, 20]).unwrap();
        assert!(narrowed < first / 3, "{first} became {narrowed}");
        assert!(builder.run(FELLOWS, &[0; 40], [20, 20]).unwrap() > first);
        assert_eq!(builder.run(FELLOWS, &[0; 8], [20, 20]), None);
    }

    #[test]
    fn a_standing_queue_narrows_the_window_before_it_loses_packets() {
        let mut builder = Builder::default();
        let first = builder.run(FELLOWS, &[20, 20], [20, 20]).unwrap();
        let delayed = Fellows { are_delayed: true, ..FELLOWS };
        assert!(builder.run(delayed, &[0; 4], [20, 20]).unwrap() < first / 3);
        assert_eq!(Builder::default().run(delayed, &[0; 8], [20, 20]), None);
    }

    #[test]
    fn a_pause_or_a_third_of_the_fellows_or_a_flood_is_no_congestion() {
        assert_eq!(Builder::default().run(FELLOWS, &[39, 0, 39, 0], [20, 20]), None);
        assert_eq!(Builder::default().run(FELLOWS, &[13; 8], [20, 20]), None);
        assert_eq!(Builder::default().run(FELLOWS, &[39; 8], [20, 200]), None);
    }

    #[test]
    fn gossip_is_not_starved_for_what_others_send() {
        let mut builder = Builder::default();
        let first = builder.run(FELLOWS, &[20, 20], [20, 20]);
        assert!(builder.run(FELLOWS, &[39; 8], [5, 20]) >= first && first.is_some());
    }

    #[test]
    fn a_builder_sheds_for_a_lasting_backlog_unless_many_were_strained_before_it() {
        let sheds_after = |strained: &[u32]| {
            let (mut congestion, mut now) = (Congestion::default(), Moment::START);
            for &strained in strained {
                now += Duration::from_secs(1);
                congestion.note_backlog(true, Fellows { strained, ..FELLOWS }, now);
            }
            assert!(!congestion.strain(now + LASTS).is_shedding && !congestion.is_congested(now));
            congestion.strain(now).is_shedding
        };
        assert!(!sheds_after(&[0, 0]) && !sheds_after(&[13; 20]));
        assert!(sheds_after(&[&[0; 3][..], &[30; 20]].concat()));
    }

    #[test]
    fn nobody_leaves_its_work_to_fellows_that_are_congested_too() {
        let mut builder = Builder::default();
        let fellows = Fellows { congested: 13, ..FELLOWS };
        assert_eq!(builder.run(fellows, &[39; 8], [20, 20]), None);
        assert!(builder.congestion.is_congested(builder.now));
    }
}
