//! What one peer may have under way to us, asked for or invited, and how reliable it has been.
//!
//! A peer answers in order. It therefore cannot serve ordinary traffic while it sits on a rescue: it must hand the
//! rescue over, say that it is gone, or stall and be asked nothing more.
//!
//! A request keeps its room until its verdict. The window widens while verdicts are prompt, and narrows while they
//! stand in any queue: the peer's, the link's or the intake's. So gossip takes as much as the scheduler gives it time
//! for, and a backlog stays among the offers, where it takes a few bytes and the best goes first.
//!
//! An offer saves bytes only if it is sometimes declined. Where an attacker holds most links, the honest ones form
//! long paths on which none ever is. So a node that needs nearly all that a peer offers *invites* it to push.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_wire::Moment;
use ferro_wire::gossip::Magnitude;

use super::stats::PeerStats;
use super::wants::Want;

/// The narrowest window, that of a new link, and the widest, which carries 5 MiB a second across the world.
const WIDTH_BYTES: (u64, u64, u64) = (128 << 10, 256 << 10, 2 << 20);
/// The narrowest while it is our own intake that is slow. Those of all peers must be judged within an offer's wait.
const TRICKLE_BYTES: u64 = 8 << 10;
/// The least that a request counts for, so that lying about sizes wins at most 4,096 of them. And the same for a
/// question about relatives, whose answer has no known size.
const REQUEST_BYTES: (u64, u64) = (512, 4 << 10);
/// An answer that takes this much longer than the peer's quickest has stood in a queue.
const QUEUEING: Duration = Duration::from_millis(150);
/// So has one whose verdict takes longer than this, and than that answer.
const JUDGING: Duration = Duration::from_millis(80);
/// A peer that owes an answer and says nothing for this long is late. It covers the world's longest round trip.
const PATIENCE: Duration = Duration::from_millis(650);
/// One that says nothing for this long will never be asked again, so its link is useless.
const ABANDON: Duration = Duration::from_secs(30);
/// Each lateness takes this long to be forgotten, and two at a time are forgiven.
const STRIKE: Duration = Duration::from_secs(10);
/// Each useless answer takes this many useful ones to be forgotten.
const LETDOWN: u16 = 4;
/// A peer with this much against it has a bad record. Four times as much is the most it can have.
const BAD_RECORD: u16 = 64;
/// What a needless offer adds to a link's *doubt*. A transaction that it brings first takes one off. So under a
/// sixteenth of what is pushed can be waste.
const NEEDLESS: u64 = 16;
/// The doubt under which a link is invited, that at which a new link starts, and the highest.
const DOUBT: (u64, u64, u64) = (32, 64, 256);

/// A want that has room in the window.
#[derive(Clone, Copy)]
pub(super) struct Request {
    pub(super) want: Want,
    bytes: u64,
    /// When it was sent or, once it has been, answered.
    since: Moment,
}

/// How likely a peer is to deliver what it offers, best first. An offer never waits for a request to a peer with a
/// worse record. A bad record costs that peer nothing else, so it does no harm to one that was only unlucky.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Record {
    Good,
    /// It is a stranger that has brought nothing yet, so a new identity delays nobody.
    Blank,
    Bad,
}

#[derive(Default)]
pub(super) struct Window {
    /// The requests that have no answer yet, oldest first.
    pub(super) owed: VecDeque<Request>,
    /// Those, and what awaits its verdict.
    used_bytes: u64,
    width_bytes: u64,
    /// What the whole node's state allows of that.
    pub(super) widest_bytes: u64,
    /// Whether the node pulls all its payments, and so must not spend a message on every two.
    pub(super) is_pulling: bool,
    quickest_answer: Option<Duration>,
    is_queueing: bool,
    /// When it last brought packages, and whether those were late.
    last_heard: Option<(Moment, bool)>,
    slow_until: Moment,
    /// For how long it has owed an answer and given none.
    silence: Duration,
    strikes_end: Moment,
    letdowns: u16,
    is_unproven: bool,
    /// What we have invited it to push, and what it may: a withdrawal takes time to arrive.
    invited_bytes: u64,
    allowed_bytes: u64,
    doubt: u64,
    reviewed: PeerStats,
}

impl Window {
    pub(super) fn new(is_unproven: bool) -> Self {
        let (width_bytes, widest_bytes) = (WIDTH_BYTES.1, u64::MAX);
        Self { width_bytes, widest_bytes, is_unproven, doubt: DOUBT.1, ..Self::default() }
    }

    /// The most requests that it has room for.
    pub(super) fn room(&self) -> usize {
        self.room_bytes().div_ceil(REQUEST_BYTES.0) as usize
    }

    /// Whether so much is free that more requests are worth a message.
    pub(super) fn is_ajar(&self) -> bool {
        let eighths = if self.is_pulling && self.width_bytes < WIDTH_BYTES.0 { 6 } else { 1 };
        self.room_bytes() > self.width_bytes.min(self.widest_bytes) / 8 * eighths
    }

    /// Whether our own slowness has narrowed it.
    pub(super) fn is_trickle(&self) -> bool {
        self.width_bytes < WIDTH_BYTES.0 && self.used_bytes > 0
    }

    pub(super) fn is_late(&self) -> bool {
        self.silence > PATIENCE
    }

    /// Whether the peer has been answering in time.
    pub(super) fn is_prompt(&self, now: Moment) -> bool {
        !self.is_late() && self.strikes_end - now <= 2 * STRIKE
    }

    pub(super) fn is_abandoned(&self) -> bool {
        self.silence > ABANDON
    }

    pub(super) fn record(&self, now: Moment) -> Record {
        match (self.letdowns < BAD_RECORD && self.is_prompt(now), self.is_unproven) {
            (true, false) => Record::Good,
            (true, true) => Record::Blank,
            (false, _) => Record::Bad,
        }
    }

    /// Takes room for a request, or for what was pushed.
    pub(super) fn open(&mut self, want: Want, now: Moment) -> Request {
        let least = if want.scope.is_some() { REQUEST_BYTES.1 } else { REQUEST_BYTES.0 };
        let bytes = want.offer.size.value().clamp(least, WIDTH_BYTES.2);
        self.used_bytes += bytes;
        Request { want, bytes, since: now }
    }

    /// A message of answers is here.
    pub(super) fn hear(&mut self, now: Moment) {
        let took = self.owed.front().map_or(PATIENCE, |oldest| PATIENCE.min(now - oldest.since));
        // If a narrow window did not cure a delay, it is the path that has become longer.
        let known = self.quickest_answer.filter(|_| self.width_bytes > WIDTH_BYTES.0);
        self.quickest_answer = Some(known.map_or(took, |quickest| quickest.min(took)));
        self.is_queueing = known.is_some_and(|quickest| took > quickest + QUEUEING);
        self.silence = Duration::ZERO;
        self.last_heard = Some((now, took >= PATIENCE));
    }

    /// A page is here. Only a very slow one says anything of the way, since pages wait for all of a peer's other work.
    pub(super) fn hear_page(&mut self, took: Duration, now: Moment) {
        if took >= 3 * PATIENCE {
            self.last_heard = Some((now, true));
        }
    }

    /// Whether its last packages were late, if it has brought any since then.
    pub(super) fn was_late_since(&self, then: Moment) -> Option<bool> {
        self.last_heard.filter(|(at, _)| *at >= then).map(|(_, was_late)| was_late)
    }

    /// Takes the request that the next answer is for. It keeps its room until it is [closed](Self::close).
    pub(super) fn take_answered(&mut self, now: Moment) -> Option<Request> {
        self.owed.pop_front().map(|request| Request { since: now, ..request })
    }

    /// Frees an answered request's room. The window widens past that of a new link only while it `is_needed`.
    pub(super) fn close(
        &mut self,
        &Request { bytes, since, .. }: &Request,
        is_needed: bool,
        now: Moment,
    ) {
        // The best are judged first, so one slow verdict says more than the quick ones that follow it.
        if now - since > JUDGING.max(self.quickest_answer.unwrap_or_default())
            && now >= self.slow_until
        {
            (self.slow_until, self.width_bytes) =
                (now + JUDGING, self.width_bytes.min(self.used_bytes));
        }
        let width = self.width_bytes;
        // It narrows half as fast as requests end, so new ones never stop altogether.
        self.width_bytes = if now < self.slow_until {
            width.saturating_sub(bytes / 2).max(TRICKLE_BYTES)
        } else if self.is_queueing && width >= WIDTH_BYTES.0 {
            width.saturating_sub(bytes / 2).max(WIDTH_BYTES.0)
        } else if is_needed || 2 * self.used_bytes > width || width < WIDTH_BYTES.1 {
            WIDTH_BYTES.2.min(width + bytes)
        } else {
            width
        };
        self.used_bytes -= bytes;
    }

    /// Notes whether the pool had any use for an answer.
    pub(super) fn note_answer(&mut self, is_useful: bool) {
        self.is_unproven &= !is_useful;
        self.letdowns = match is_useful {
            true => self.letdowns.saturating_sub(1),
            false => (self.letdowns + LETDOWN).min(4 * BAD_RECORD),
        };
    }

    /// Counts `step` against the peer's patience. Says whether that has made it late.
    pub(super) fn wait(&mut self, step: Duration, now: Moment) -> bool {
        let was_late = self.is_late();
        self.silence = if self.owed.is_empty() { Duration::ZERO } else { self.silence + step };
        if was_late || !self.is_late() {
            return false;
        }
        self.strikes_end = (self.strikes_end.max(now) + STRIKE).min(now + 6 * STRIKE);
        true
    }

    /// The delay was our own network's, and what we asked for may well have confirmed meanwhile.
    pub(super) fn forgive_lateness(&mut self) {
        (self.strikes_end, self.letdowns) = (Moment::START, 0);
    }

    /// Says whether nearly all of the peer's offers are needed. A link with little traffic would take long to show
    /// that. So while the node `is_besieged`, doubt fades at each tick, and a new link has the benefit of it.
    pub(super) fn review(&mut self, stats: PeerStats, is_besieged: bool) -> bool {
        let last = std::mem::replace(&mut self.reviewed, stats);
        let doubt = self.doubt + NEEDLESS * (stats.needless - last.needless);
        let earned = stats.accepted - last.accepted + u64::from(is_besieged);
        self.doubt = doubt.saturating_sub(earned).min(DOUBT.2);
        self.doubt < if is_besieged { DOUBT.1 } else { DOUBT.0 }
    }

    /// The invitation to send now, if any. It is for half of the free room, so junk cannot pile up in the link.
    pub(super) fn invite(&mut self, is_welcome: bool) -> Option<Magnitude> {
        if !is_welcome {
            return (std::mem::take(&mut self.invited_bytes) > 0).then_some(Magnitude(0));
        }
        let room_bytes = self.room_bytes() / 2;
        let bytes = Magnitude::of(room_bytes.checked_sub(self.invited_bytes)?);
        (bytes.value() > room_bytes / 4).then(|| {
            self.invited_bytes += bytes.value();
            self.allowed_bytes = (self.allowed_bytes + bytes.value()).min(2 * WIDTH_BYTES.2);
            bytes
        })
    }

    /// Counts a push against our invitations, and returns the bytes that they do not cover.
    pub(super) fn admit(&mut self, bytes: u64) -> u64 {
        let covered = bytes.min(self.allowed_bytes);
        self.invited_bytes = self.invited_bytes.saturating_sub(bytes);
        self.allowed_bytes -= covered;
        bytes - covered
    }

    fn room_bytes(&self) -> u64 {
        let width = self.width_bytes.min(self.widest_bytes);
        if self.is_late() { 0 } else { width.saturating_sub(self.used_bytes) }
    }

    #[cfg(test)]
    pub(super) fn assert_invariants<'a>(&'a self, judging: impl Iterator<Item = &'a Request>) {
        let bytes = self.owed.iter().chain(judging).map(|request| request.bytes);
        assert_eq!(bytes.sum::<u64>(), self.used_bytes);
        assert!(self.owed.len() as u64 <= WIDTH_BYTES.2 / REQUEST_BYTES.0);
    }
}
