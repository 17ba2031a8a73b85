//! The tracker's bound, against an adversary that may do anything with any number of identities.

use std::collections::VecDeque;

use proptest::prelude::*;

use super::*;

const TICK: Duration = Duration::from_millis(100);
const STEP: Duration = Duration::from_millis(10);
const RESCUE: ShortId = ShortId { prefix: 7, tag: 1 };
const HOSTILE_SLOTS: usize = 100;

/// A node that lacks everything.
struct Empty;

impl Needs for Empty {
    fn floor(&self) -> Magnitude {
        Magnitude(0)
    }

    fn prefetch(&self, _: impl Iterator<Item = u32> + Clone) {}

    fn question(&mut self, _: PeerSlot, want: &WantedOffer) -> Option<Question> {
        Some(want.question)
    }
}

/// One thing that a hostile peer does.
#[derive(Clone, Debug)]
enum Move {
    /// Offers the rescue, a twin or a collision, at any feerate and size.
    Offer(Offer, Source),
    /// Offers this many ids that do not exist.
    Flood(u32),
    /// Earns a good record, by delivering other things.
    Behave,
    /// Answers its oldest request. The verdict may take any time.
    Answer,
    /// Has its oldest answer judged: refused, an orphan, or even accepted as a twin.
    Judge(Outcome, Option<Question>),
    /// The same, for an orphan whose parent it has also offered.
    Orphan,
    /// Hangs up, and comes back under a new identity, inbound or outbound.
    Redial { is_stranger: bool },
}

fn moves() -> impl Strategy<Value = Move> {
    let offer = (0..3u16, any::<u8>(), 0..140u8).prop_map(|(tag, feerate, size)| Offer {
        id: ShortId { tag, ..RESCUE },
        feerate: Magnitude(feerate),
        size: Magnitude(size),
    });
    let source = prop::sample::select(&[Source::Fresh, Source::Again, Source::Pushed][..]);
    let outcome = prop::sample::select(&[Outcome::Pooled, Outcome::Useless, Outcome::Neutral][..]);
    let further = prop::option::of(Just(Question::Fetch));
    prop_oneof![
        8 => (offer, source).prop_map(|(offer, source)| Move::Offer(offer, source)),
        1 => (1..300u32).prop_map(Move::Flood),
        2 => Just(Move::Behave),
        6 => Just(Move::Answer),
        4 => (outcome, further).prop_map(|(outcome, further)| Move::Judge(outcome, further)),
        2 => Just(Move::Orphan),
        1 => any::<bool>().prop_map(|is_stranger| Move::Redial { is_stranger }),
    ]
}

/// A tracker whose peer 0 is honest, inbound and new.
struct Rig {
    tracker: Tracker,
    now: Moment,
    links: u64,
    bogus: u32,
    unjudged: Vec<VecDeque<Answered>>,
    asked: Vec<(PeerSlot, ShortId)>,
}

impl Rig {
    fn new(peers: usize, is_stranger: bool) -> Self {
        let mut tracker = Tracker::new(&Settings::default(), 1);
        (1..peers).for_each(|n| tracker.add_peer(PeerSlot::nth(n), LinkId(n as u64), is_stranger));
        tracker.add_peer(PeerSlot::nth(0), LinkId(u64::MAX), true);
        let unjudged = (0..peers).map(|_| VecDeque::new()).collect();
        Self {
            tracker,
            now: Moment::START,
            links: 1_000,
            bogus: 1_000,
            unjudged,
            asked: Vec::new(),
        }
    }

    fn offer(&mut self, peer: usize, id: ShortId) {
        let offer = Offer { id, feerate: Magnitude(90), size: Magnitude::of(300) };
        self.play(peer, &Move::Offer(offer, Source::Fresh));
    }

    fn play(&mut self, peer: usize, action: &Move) {
        let (tracker, slot, now) = (&mut self.tracker, PeerSlot::nth(peer), self.now);
        match *action {
            Move::Offer(offer, source) => tracker.offer(slot, &[offer], source, &mut Empty, now),
            Move::Flood(count) => {
                let offer = |prefix| Offer {
                    id: ShortId { prefix, tag: 0 },
                    feerate: Magnitude::MAX,
                    size: Magnitude(0),
                };
                let offers: Vec<Offer> = (self.bogus..self.bogus + count).map(offer).collect();
                self.bogus += count;
                tracker.offer(slot, &offers, Source::Fresh, &mut Empty, now);
            }
            Move::Behave => {
                for action in [Move::Flood(1), Move::Answer, Move::Judge(Outcome::Pooled, None)] {
                    self.play(peer, &action);
                }
            }
            Move::Answer => self.unjudged[peer].extend(tracker.answer(slot, 300, now)),
            Move::Judge(outcome, further) => {
                if let Some(answered) = self.unjudged[peer].pop_front() {
                    tracker.finish(slot, answered, (outcome, further), &mut Empty, now);
                }
            }
            Move::Orphan => {
                tracker.hold(slot, RESCUE.prefix, now + Duration::from_millis(200));
                self.play(peer, &Move::Judge(Outcome::Neutral, Some(Question::Fetch)));
            }
            Move::Redial { is_stranger } => {
                tracker.remove_peer(slot);
                for answered in self.unjudged[peer].drain(..) {
                    tracker.hold(slot, answered.want.offer.id.prefix, Moment::START);
                }
                self.links += 1;
                tracker.add_peer(slot, LinkId(self.links), is_stranger);
            }
        }
        self.work();
    }

    fn step(&mut self) {
        self.now += STEP;
        if u128::from(self.now.as_micros()).is_multiple_of(TICK.as_micros()) {
            self.tracker.tick(self.now, Default::default(), |_, _| {});
            let unjudged = self.unjudged.iter().enumerate();
            let unjudged =
                unjudged.flat_map(|(n, all)| all.iter().map(move |it| (PeerSlot::nth(n), it.want)));
            self.tracker.assert_invariants(unjudged);
        }
        self.work();
    }

    fn work(&mut self) {
        while self.tracker.has_work() {
            self.tracker.work(&mut Empty, self.now);
        }
        let asked = &mut self.asked;
        self.tracker.take_unsent(|slot, wants| {
            asked.extend(wants.map(|want| (slot, want.offer.id)).filter(|it| it.1 == RESCUE));
        });
    }

    fn has_asked(&self, peer: usize) -> bool {
        self.asked.contains(&(PeerSlot::nth(peer), RESCUE))
    }

    /// Peer 0 offers the rescue. Returns how long it is until that peer is asked, if that is within
    /// three seconds.
    fn delay(&mut self, mut attack: impl FnMut(&mut Self)) -> Option<Duration> {
        let offered = self.now;
        self.offer(0, RESCUE);
        while !self.has_asked(0) && self.now - offered < Duration::from_secs(3) {
            attack(self);
            self.step();
        }
        self.has_asked(0).then(|| self.now - offered)
    }
}

proptest! {
    #[test]
    fn no_adversary_delays_an_honest_offer_beyond_the_bound(
        hostile in prop_oneof![1..5usize, 1..=HOSTILE_SLOTS],
        is_stranger: bool,
        head_start in 0..60usize,
        script in prop::collection::vec(prop::collection::vec((any::<usize>(), moves()), 0..8), 1..80),
    ) {
        let (mut rig, mut steps) = (Rig::new(1 + hostile, is_stranger), script.iter().cycle());
        let mut attack = |rig: &mut Rig| {
            for (who, action) in steps.next().unwrap() {
                rig.play(1 + who % hostile, action);
            }
        };
        for _ in 0..head_start {
            attack(&mut rig);
            rig.step();
        }
        let delay = rig.delay(attack);
        prop_assert!(delay.is_some_and(|delay| delay <= MAX_WAIT + TICK), "{delay:?}");
    }
}

#[test]
fn peers_that_take_turns_reach_the_bound_and_no_more() {
    let mut rig = Rig::new(3, false);
    rig.offer(1, RESCUE);
    let mut turn = 0;
    let delay = rig.delay(|rig| {
        turn += 1;
        rig.offer(1 + turn % 2, RESCUE);
        rig.play(2 - turn % 2, &Move::Answer);
        rig.play(2 - turn % 2, &Move::Judge(Outcome::Neutral, None));
    });
    assert_eq!(delay, Some(MAX_WAIT));
}

#[test]
fn a_peer_with_a_record_does_not_wait_for_new_strangers() {
    let mut rig = Rig::new(50, true);
    rig.play(0, &Move::Behave);
    (1..50).for_each(|peer| rig.offer(peer, RESCUE));
    assert_eq!(rig.delay(|_| {}), Some(Duration::ZERO));
    assert_eq!(rig.asked.len(), 2);
}

#[test]
fn one_late_peer_passes_the_turn_to_one_other() {
    let mut rig = Rig::new(9, false);
    rig.tracker.time_answers(PeerSlot::nth(1), rig.now);
    (1..9).for_each(|peer| rig.offer(peer, RESCUE));
    while rig.asked.len() == 1 {
        rig.step();
    }
    assert_eq!((rig.asked.len(), rig.now - Moment::START), (2, Duration::from_millis(200)));
}
