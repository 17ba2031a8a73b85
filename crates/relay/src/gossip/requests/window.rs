//! The requests that one peer owes an answer to, how many more it may be sent, and its record.
//!
//! A peer answers in order. It therefore cannot serve ordinary traffic while it sits on a rescue:
//! it must hand the rescue over, say that it is gone, or stall and be asked nothing more.
//!
//! A rescue would wait behind whatever the peer already owes, so the window follows the delay. It
//! widens while answers are prompt, and narrows while they stand in a queue, whether that is the
//! peer's or the link's. Our own queue is kept short by its [`Quota`]. The wait then moves to our queue of wants, where the best goes first.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_wire::Moment;

use super::quota::{Pressure, Quota};
use super::want::{Question, WantedOffer};
use super::{MAX_WAIT, REQUEST_BYTES};

/// The window of a new link, in bytes. It is never narrower.
const FIRST_BYTES: u64 = 128 << 10;
/// The widest window. It carries 5 MiB a second over the world's longest round trip.
const MOST_BYTES: u64 = 2 << 20;
/// What each digest in a request adds to that, so that a window of them fits the peer's queue.
pub(in crate::gossip) const DIGEST_BYTES: u64 = 32;
/// An answer that takes this much longer than the peer's quickest has stood in a queue.
const QUEUEING: Duration = Duration::from_millis(80);
/// What a peer gets, beyond its usual answering time, before another is asked too.
const SLACK: Duration = Duration::from_millis(200);
/// The longest wait for an answer. It covers the world's longest round trip, and no peer can earn
/// more by being slow on purpose.
const MAX_PATIENCE: Duration = Duration::from_millis(650);
/// Each late answer takes this long to be forgotten, and two at a time are forgiven.
const STRIKE: Duration = Duration::from_secs(10);
/// Each useless answer takes this many useful ones to be forgotten.
const LETDOWN: u16 = 4;
/// A peer with this much against it has a bad record. Four times as much is the most it can have.
const BAD_RECORD: u16 = 64;

/// A request that has been answered, and keeps its room in the window until it has an [`Outcome`].
#[derive(Debug)]
pub(in crate::gossip) struct Answered {
    pub(in crate::gossip) want: WantedOffer,
    bytes: u64,
    asked: Moment,
}

/// What came of an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::gossip) enum Outcome {
    /// The pool has it.
    Pooled,
    /// The pool had it already.
    Duplicate,
    /// The peer had nothing to send, or the pool refused it.
    Useless,
    /// It says nothing of the peer.
    Neutral,
}

impl Outcome {
    pub(super) fn is_pooled(self) -> bool {
        matches!(self, Self::Pooled | Self::Duplicate)
    }
}

/// How likely a peer is to deliver what it offers, best first. An offer never waits for a request
/// to a peer with a worse record. A bad record costs that peer nothing else, so it does no harm to
/// one that was only unlucky.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Record {
    Good,
    /// It is a stranger that has brought nothing yet, so a new identity delays nobody.
    Blank,
    Bad,
}

pub(super) struct Window {
    /// With the time that each was sent, oldest first.
    owed: VecDeque<(WantedOffer, Moment)>,
    /// How many at the back are yet to be put in a message.
    unsent: usize,
    /// What is owed, and what awaits its outcome.
    used_bytes: u64,
    width_bytes: u64,
    quota: Quota,
    /// How many at the front are late.
    overdue: usize,
    usual_answer: Option<Duration>,
    quickest_answer: Option<Duration>,
    is_queueing: bool,
    strikes_end: Moment,
    letdowns: u16,
    is_unproven: bool,
}

impl Window {
    pub(super) fn new(is_stranger: bool) -> Self {
        Self {
            owed: VecDeque::new(),
            unsent: 0,
            used_bytes: 0,
            width_bytes: FIRST_BYTES,
            quota: Quota::new(),
            overdue: 0,
            usual_answer: None,
            quickest_answer: None,
            is_queueing: false,
            strikes_end: Moment::START,
            letdowns: 0,
            is_unproven: is_stranger,
        }
    }

    pub(super) fn has_room(&self) -> bool {
        self.room_bytes() > 0
    }

    pub(super) fn room_bytes(&self) -> u64 {
        let is_open = self.overdue == 0 && self.quota.left() > 0;
        if is_open { self.width_bytes.saturating_sub(self.used_bytes) } else { 0 }
    }

    /// The most requests that it has room for.
    pub(super) fn room(&self) -> usize {
        self.quota.left().min(self.room_bytes().div_ceil(REQUEST_BYTES) as usize)
    }

    /// Whether it has delivered far more than it offered, and that still awaits its verdict.
    pub(super) fn is_overfull(&self) -> bool {
        self.used_bytes > 2 * MOST_BYTES
    }

    pub(super) fn owed(&self) -> impl ExactSizeIterator<Item = &WantedOffer> + Clone {
        self.owed.iter().map(|(want, _)| want)
    }

    /// Whether the peer has been answering in time.
    pub(super) fn is_prompt(&self, now: Moment) -> bool {
        self.overdue == 0 && self.strikes_end - now <= 2 * STRIKE
    }

    pub(super) fn record(&self, now: Moment) -> Record {
        match (self.letdowns < BAD_RECORD && self.is_prompt(now), self.is_unproven) {
            (true, false) => Record::Good,
            (true, true) => Record::Blank,
            (false, _) => Record::Bad,
        }
    }

    /// How long its answer is waited for.
    pub(super) fn patience(&self) -> Duration {
        self.usual_answer.map_or(MAX_PATIENCE, |usual| (usual + SLACK).min(MAX_PATIENCE))
    }

    /// How long the oldest request has waited.
    pub(super) fn longest_wait(&self, now: Moment) -> Duration {
        self.owed.front().map_or(Duration::ZERO, |(_, sent)| now - *sent)
    }

    pub(super) fn ask(&mut self, want: WantedOffer, now: Moment) {
        self.used_bytes += offered_bytes(&want);
        self.owed.push_back((want, now));
        self.unsent += 1;
        self.quota.note_request();
    }

    pub(super) fn take_unsent(&mut self) -> impl Iterator<Item = &WantedOffer> {
        let sent = self.owed.len() - std::mem::take(&mut self.unsent);
        self.owed.range(sent..).map(|(want, _)| want)
    }

    /// Notes how long the oldest request took, now that a message of answers is here.
    pub(super) fn time_answers(&mut self, now: Moment) {
        let took = self.longest_wait(now).min(MAX_PATIENCE);
        self.usual_answer = Some(self.usual_answer.map_or(took, |old| (old * 7 + took) / 8));
        // If a narrow window did not cure a delay, it is the path that has become longer.
        let known = self.quickest_answer.filter(|_| self.width_bytes > FIRST_BYTES);
        let quickest = known.map_or(took, |old| old.min(took));
        self.quickest_answer = Some(quickest);
        self.is_queueing = took > quickest + QUEUEING;
    }

    /// Takes the request that the next answer, of this many bytes, is for.
    pub(super) fn answer(&mut self, bytes: u64, now: Moment) -> Option<Answered> {
        let is_sent = self.owed.len() > self.unsent;
        let (want, asked) = self.owed.pop_front_if(|_| is_sent)?;
        self.used_bytes -= offered_bytes(&want);
        self.overdue = self.overdue.saturating_sub(1);
        Some(Answered { asked, ..self.hold_room(want, bytes, now) })
    }

    /// Counts a package that came unasked as if it answered a request.
    pub(super) fn take_unasked(&mut self, want: WantedOffer, bytes: u64, now: Moment) -> Answered {
        self.quota.note_request();
        self.hold_room(want, bytes, now)
    }

    /// A package has come, and keeps its room until it is [finished](Self::finish).
    fn hold_room(&mut self, want: WantedOffer, bytes: u64, now: Moment) -> Answered {
        let bytes = bytes.max(REQUEST_BYTES);
        self.used_bytes += bytes;
        self.quota.note_answer(now);
        Answered { want, bytes, asked: now }
    }

    pub(super) fn finish(
        &mut self,
        answered: &Answered,
        outcome: Outcome,
        has_queue: bool,
        now: Moment,
    ) {
        let bytes = answered.bytes;
        let is_wanted = has_queue && self.used_bytes < self.width_bytes;
        let round_trip = self.usual_answer.unwrap_or_default();
        if now - answered.asked > self.patience().min(MAX_WAIT) {
            self.quota.note_slowness();
        }
        // Our slowness makes a second copy only of an offer that has waited for the first in vain.
        if outcome == Outcome::Duplicate && answered.want.deadline < Moment::NEVER {
            self.quota.note_duplicate(round_trip, is_wanted, now);
        } else {
            self.quota.note_outcome(round_trip, is_wanted, now);
        }
        self.used_bytes -= bytes;
        self.width_bytes = if self.is_queueing {
            self.width_bytes.saturating_sub(bytes).max(FIRST_BYTES)
        } else if outcome == Outcome::Neutral {
            self.width_bytes
        } else {
            (self.width_bytes + bytes).min(MOST_BYTES)
        };
        match outcome {
            Outcome::Pooled | Outcome::Duplicate => {
                (self.letdowns, self.is_unproven) = (self.letdowns.saturating_sub(1), false);
            }
            Outcome::Useless => self.letdowns = (self.letdowns + LETDOWN).min(4 * BAD_RECORD),
            Outcome::Neutral => {}
        }
    }

    pub(super) fn tick_quota(&mut self, pressure: Pressure) {
        self.quota.tick(pressure);
    }

    pub(super) fn is_trickle(&self) -> bool {
        self.quota.is_trickle()
    }

    /// Marks the requests that have taken too long even with `grace`, and says how many are new.
    pub(super) fn expire(&mut self, now: Moment, grace: Duration) -> usize {
        let patience = self.patience() + grace;
        let late = self.owed.partition_point(|(_, sent)| now - *sent > patience).max(self.overdue);
        if late > 0 && self.overdue == 0 {
            self.strikes_end = (self.strikes_end.max(now) + STRIKE).min(now + 6 * STRIKE);
            self.width_bytes = (self.width_bytes / 2).max(FIRST_BYTES);
        }
        late - std::mem::replace(&mut self.overdue, late)
    }

    #[cfg(test)]
    pub(super) fn assert_invariants(&self) {
        assert!((FIRST_BYTES..=MOST_BYTES).contains(&self.width_bytes));
        assert!(self.overdue.max(self.unsent) <= self.owed.len());
        assert!(self.owed.len() as u64 <= MOST_BYTES / REQUEST_BYTES);
        assert!(self.owed().map(offered_bytes).sum::<u64>() <= self.used_bytes);
    }
}

fn offered_bytes(want: &WantedOffer) -> u64 {
    let digests = if let Question::Compare(_, digests) = want.question { digests } else { 0 };
    want.offer.size.value().clamp(REQUEST_BYTES + DIGEST_BYTES * u64::from(digests), MOST_BYTES)
}
