//! The requests that one peer owes an answer to, how many more it may be sent, and its record.
//!
//! A peer answers in order. It therefore cannot serve ordinary traffic while it sits on a rescue:
//! it must hand the rescue over, say that it is gone, or stall and be asked nothing more.
//!
//! A rescue would wait behind whatever the peer already owes, so the window follows the delay. It
//! widens while answers are prompt, and narrows while they stand in a queue, whether that is the
//! peer's, the link's or our own. The wait then moves to our queue of wants, where the best goes first.
//! A window is full only for what pays no better than its contents, so the best need not wait at all.

use std::collections::VecDeque;
use std::time::Duration;

use super::want::{Question, Want};
use crate::Moment;
use crate::gossip::id::Magnitude;

/// The window of a new link, in bytes. Slow answers never narrow it further.
const FIRST_BYTES: u64 = 128 << 10;
/// The widest window. It carries 5 MiB a second over the world's longest round trip.
const MOST_BYTES: u64 = 2 << 20;
/// The narrowest while we are behind. All peers' together must be judged well within the wait of an
/// offer, or what stands in our own queue would be asked for again.
const BEHIND_BYTES: u64 = 8 << 10;
/// The narrowest, for a peer whose packages we cannot use yet.
const LEAST_BYTES: u64 = 3 << 10;
/// The least that a request counts for, so that lying about sizes wins at most 4,096 of them.
pub(in crate::gossip) const REQUEST_BYTES: u64 = 512;
/// What each digest in a request adds to that, so that a window of them fits the peer's queue.
const DIGEST_BYTES: u64 = 32;
/// An answer that takes this much longer than the peer's quickest has stood in a queue.
const QUEUEING: Duration = Duration::from_millis(80);
/// We are behind if the deliveries that await their verdicts take this long to get them.
const SLOW_ROUND: Duration = Duration::from_millis(100);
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
    pub(in crate::gossip) want: Want,
    bytes: u64,
}

/// What came of an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::gossip) enum Outcome {
    /// The pool has it.
    Pooled,
    /// The peer had nothing to send, or the pool refused it.
    Useless,
    /// It depends on blocks that the peer has and we still lack. More would come in vain.
    Premature,
    /// It says nothing of the peer.
    Neutral,
}

/// How likely a peer is to bring what it offers, best first. Nobody waits for a peer with a worse
/// record. That peer loses nothing by it, so it does not matter if it is only unlucky.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Record {
    Good,
    /// It is a stranger that has brought nothing yet, so a new identity delays nobody.
    Blank,
    Bad,
}

pub(super) struct Window {
    /// With the time that each was sent, oldest first.
    owed: VecDeque<(Want, Moment)>,
    /// How many at the back are yet to be put in a message.
    unsent: usize,
    /// What is owed, and what awaits its outcome.
    used_bytes: u64,
    /// The same, each byte times the magnitude of its feerate.
    worth: u64,
    backlog: Backlog,
    width_bytes: u64,
    /// How many at the front are late.
    overdue: usize,
    usual_answer: Option<Duration>,
    quickest_answer: Option<Duration>,
    is_queueing: bool,
    strikes_end: Moment,
    letdowns: u16,
    is_unproven: bool,
}

/// The deliveries that await their outcome. The best go first, so how long each one waited says little.
/// They are timed in rounds instead: a round is as many outcomes as were awaited when it began.
#[derive(Default)]
struct Backlog {
    len: usize,
    left_of_round: usize,
    round_began: Moment,
    was_slow: bool,
}

impl Backlog {
    fn push(&mut self, now: Moment) {
        if self.len == 0 {
            self.round_began = now;
        }
        self.len += 1;
        self.left_of_round += usize::from(self.round_began == now);
    }

    /// Notes an outcome, and says whether this round or the last was slow.
    fn pop(&mut self, now: Moment) -> bool {
        let is_slow = now - self.round_began > SLOW_ROUND;
        self.len -= 1;
        self.left_of_round -= 1;
        if self.left_of_round == 0 {
            (self.left_of_round, self.round_began, self.was_slow) = (self.len, now, is_slow);
        }
        is_slow || self.was_slow
    }
}

impl Window {
    pub(super) fn new(is_stranger: bool) -> Self {
        Self {
            owed: VecDeque::new(),
            unsent: 0,
            used_bytes: 0,
            worth: 0,
            backlog: Backlog::default(),
            width_bytes: FIRST_BYTES,
            overdue: 0,
            usual_answer: None,
            quickest_answer: None,
            is_queueing: false,
            strikes_end: Moment::START,
            letdowns: 0,
            is_unproven: is_stranger,
        }
    }

    pub(super) fn has_room_for(&self, feerate: Magnitude) -> bool {
        let may_overtake = self.width_bytes >= BEHIND_BYTES
            && self.used_bytes < MOST_BYTES
            && u64::from(feerate.0) * self.used_bytes > self.worth;
        self.overdue == 0 && (self.used_bytes < self.width_bytes || may_overtake)
    }

    pub(super) fn room_bytes(&self) -> u64 {
        if self.overdue == 0 { self.width_bytes.saturating_sub(self.used_bytes) } else { 0 }
    }

    /// Whether it has delivered far more than it offered, and that still awaits its verdict.
    pub(super) fn is_overfull(&self) -> bool {
        self.used_bytes > 2 * MOST_BYTES
    }

    pub(super) fn owed(&self) -> impl ExactSizeIterator<Item = &Want> {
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

    pub(super) fn ask(&mut self, want: Want, now: Moment) {
        self.occupy(&want, offered_bytes(&want));
        self.owed.push_back((want, now));
        self.unsent += 1;
    }

    pub(super) fn take_unsent(&mut self) -> impl Iterator<Item = &Want> {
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
        let (want, _) = self.owed.pop_front_if(|_| is_sent)?;
        self.vacate(&want, offered_bytes(&want));
        self.overdue = self.overdue.saturating_sub(1);
        Some(self.hold_room(want, bytes, now))
    }

    /// A package has come, and keeps its room until it is [finished](Self::finish).
    pub(super) fn hold_room(&mut self, want: Want, bytes: u64, now: Moment) -> Answered {
        let bytes = bytes.max(REQUEST_BYTES);
        self.occupy(&want, bytes);
        self.backlog.push(now);
        Answered { want, bytes }
    }

    pub(super) fn finish(&mut self, answered: &Answered, outcome: Outcome, now: Moment) {
        let (bytes, used_bytes) = (answered.bytes, self.used_bytes);
        self.vacate(&answered.want, bytes);
        let is_behind = self.backlog.pop(now);
        self.width_bytes = if outcome == Outcome::Premature {
            self.width_bytes.saturating_sub(4 * bytes).max(LEAST_BYTES)
        } else if is_behind {
            // It closes half as fast as it empties, so requests never stop.
            let narrower = self.width_bytes.min(used_bytes).saturating_sub(bytes / 2);
            narrower.max(self.width_bytes.min(BEHIND_BYTES))
        } else if self.is_queueing && self.width_bytes >= FIRST_BYTES {
            self.width_bytes.saturating_sub(bytes).max(self.width_bytes.min(FIRST_BYTES))
        } else if outcome == Outcome::Neutral {
            self.width_bytes
        } else {
            (self.width_bytes + bytes).min(MOST_BYTES)
        };
        match outcome {
            Outcome::Pooled => {
                (self.letdowns, self.is_unproven) = (self.letdowns.saturating_sub(1), false);
            }
            Outcome::Useless => self.letdowns = (self.letdowns + LETDOWN).min(4 * BAD_RECORD),
            Outcome::Premature | Outcome::Neutral => {}
        }
    }

    /// Undoes the narrowing that premature packages caused.
    pub(super) fn reopen(&mut self) {
        self.width_bytes = self.width_bytes.max(FIRST_BYTES);
    }

    /// Marks the requests that have taken too long even with `grace`, and says how many are new.
    pub(super) fn expire(&mut self, now: Moment, grace: Duration) -> usize {
        let patience = self.patience() + grace;
        let late = self.owed.partition_point(|(_, sent)| now - *sent > patience).max(self.overdue);
        if late > 0 && self.overdue == 0 {
            self.strikes_end = (self.strikes_end.max(now) + STRIKE).min(now + 6 * STRIKE);
            self.width_bytes = (self.width_bytes / 2).max(self.width_bytes.min(FIRST_BYTES));
        }
        late - std::mem::replace(&mut self.overdue, late)
    }

    fn occupy(&mut self, want: &Want, bytes: u64) {
        self.used_bytes += bytes;
        self.worth += bytes * u64::from(want.offer.feerate.0);
    }

    fn vacate(&mut self, want: &Want, bytes: u64) {
        self.used_bytes -= bytes;
        self.worth -= bytes * u64::from(want.offer.feerate.0);
    }

    #[cfg(test)]
    pub(super) fn assert_invariants(&self) {
        assert!((LEAST_BYTES..=MOST_BYTES).contains(&self.width_bytes));
        assert!(self.overdue.max(self.unsent) <= self.owed.len());
        assert!(self.owed.len() as u64 <= MOST_BYTES / REQUEST_BYTES);
        assert!(self.owed().map(offered_bytes).sum::<u64>() <= self.used_bytes);
    }
}

fn offered_bytes(want: &Want) -> u64 {
    let digests = if let Question::Compare(_, digests) = want.question { digests } else { 0 };
    want.offer.size.value().clamp(REQUEST_BYTES + DIGEST_BYTES * u64::from(digests), MOST_BYTES)
}
