//! The requests that one peer owes us an answer to, and how promptly it has answered so far.
//!
//! A peer answers in order. It therefore cannot serve ordinary traffic while it sits on a rescue:
//! it must hand the rescue over, say that it is gone, or stall and be asked nothing more.

use std::collections::VecDeque;
use std::time::Duration;

use super::fetching::{Source, Want};
use super::judging::REFUSAL_COST_BYTES;
use super::{GossipMessage, MAX_ITEMS, ShortId};
use crate::{LinkId, Moment, Outbox};

/// How many requests a peer may owe: at first, and once it has earned more by delivering. This
/// bounds the ids that a peer can hold hostage by offering them first.
const WINDOW: (usize, usize) = (256, 4096);
/// The offered bytes that a peer may owe, so that a rescue never queues behind more than this.
const WINDOW_BYTES: u64 = 512 << 10;
/// An answer that takes this much longer than the peer's quickest has stood in a queue: on its side,
/// or unread on ours. Rescues would too, so the window narrows, and the wait moves to where the best
/// goes first.
const QUEUEING: Duration = Duration::from_millis(80);
/// What a peer gets, beyond its usual answering time, before another is asked too.
const SLACK: Duration = Duration::from_millis(200);
/// The longest wait. It covers the world's longest round trip, and no peer can earn more by being
/// slow on purpose.
const MAX_PATIENCE: Duration = Duration::from_millis(650);
/// Each late answer puts a peer's record back this far.
const STRIKE: Duration = Duration::from_secs(10);
/// A peer whose record is this far back has lost its turn. One slow moment is forgiven.
const BENCHED: Duration = Duration::from_secs(20);
/// Each answer of "gone" takes this many useful ones to live down.
const LETDOWN: u16 = 4;
/// A peer with this much to live down is in doubt. Four times as much is the most it can have.
const DOUBTED: u16 = 64;

/// How many times our own lateness every peer is forgiven, and the most that this can come to.
const GRACE: (u32, Duration) = (8, Duration::from_secs(2));

/// The time that every peer gets on top of its patience while this node is short of CPU.
///
/// A node that is behind cannot tell a late peer from its own backlog. If it blamed its peers it
/// would download everything twice and bench them all, and that extra work would keep it behind.
/// Only our own ticks feed this, so no peer can earn it by being slow.
#[derive(Clone, Copy, Default)]
pub(super) struct Grace(pub(super) Duration);

impl Grace {
    /// Takes how late a tick ran. What earlier ticks earned wears off within a few seconds.
    pub(super) fn note_tick(&mut self, late_by: Duration) {
        self.0 = late_by.saturating_mul(GRACE.0).min(GRACE.1).max(self.0 * 15 / 16);
    }
}

/// One request.
pub(super) struct Ask {
    pub(super) want: Want,
    /// It asks for the relatives of a parked package, not for the transaction itself.
    pub(super) completes: bool,
    sent: Moment,
}

/// The requests to one peer.
#[derive(Default)]
pub(super) struct Asks {
    owed: VecDeque<Ask>,
    owed_bytes: u64,
    /// What it has delivered that waits for its signatures to be checked.
    held: usize,
    held_bytes: u64,
    /// How many at the front we have stopped waiting for.
    overdue: usize,
    /// The newest requests, which are yet to be sent as one message.
    unsent: Vec<ShortId>,
    unsent_whole_chunks: bool,
    earned_window: usize,
    usual_answer: Option<Duration>,
    quickest_answer: Option<Duration>,
    is_queueing: bool,
    record_clean_at: Moment,
    letdowns: u16,
}

impl Asks {
    pub(super) fn has_room(&self) -> bool {
        self.overdue == 0
            && self.owed.len() < WINDOW.0 + self.earned_window
            && self.owed_bytes + self.held_bytes < WINDOW_BYTES
    }

    /// What the peer would be charged if all that it owes, and this too, were refused.
    pub(super) fn cost_if_refused(&self, want: Want) -> u64 {
        let bytes = self.owed_bytes + self.held_bytes + want.offer.size.value().min(WINDOW_BYTES);
        // Offered sizes are rounded down.
        bytes * 9 / 8 + REFUSAL_COST_BYTES * (self.owed.len() + self.held + 1) as u64
    }

    pub(super) fn len(&self) -> usize {
        self.owed.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.owed.is_empty()
    }

    /// Whether the peer has been late so often that others should get the first chance.
    pub(super) fn is_benched(&self, now: Moment) -> bool {
        self.record_clean_at - now > BENCHED
    }

    /// Whether what the peer offers so seldom comes that nobody else should wait for it. It loses
    /// nothing by that, so it does not matter if it is only unlucky.
    pub(super) fn is_doubted(&self, now: Moment) -> bool {
        self.letdowns >= DOUBTED || self.is_benched(now)
    }

    /// Whether the peer is answering, and has a good record.
    pub(super) fn is_reliable(&self, now: Moment) -> bool {
        self.overdue == 0 && !self.is_benched(now)
    }

    /// Sorts peers by how soon they can be expected to answer.
    pub(super) fn patience(&self) -> Duration {
        self.usual_answer.map_or(MAX_PATIENCE, |usual| (usual + SLACK).min(MAX_PATIENCE))
    }

    /// Asks for a transaction, in the message that the next [`flush`](Self::flush) sends.
    pub(super) fn fetch(&mut self, want: Want, link: LinkId, outbox: &mut Outbox, now: Moment) {
        let whole_chunks = want.source == Source::Sweep;
        if self.unsent_whole_chunks != whole_chunks || self.unsent.len() == MAX_ITEMS {
            self.flush(link, outbox);
        }
        self.unsent_whole_chunks = whole_chunks;
        self.unsent.push(want.offer.id);
        self.owe(Ask { want, completes: false, sent: now });
    }

    /// Notes a request for relatives. The caller flushes first, and sends it.
    pub(super) fn complete(&mut self, want: Want, now: Moment) {
        self.owe(Ask { want, completes: true, sent: now });
    }

    pub(super) fn flush(&mut self, link: LinkId, outbox: &mut Outbox) {
        if !self.unsent.is_empty() {
            let ids = std::mem::take(&mut self.unsent);
            outbox.send(link, GossipMessage::Fetch { whole_chunks: self.unsent_whole_chunks, ids });
        }
    }

    /// Notes how long the oldest request took, now that its answer is here.
    pub(super) fn time_answer(&mut self, now: Moment) {
        if let Some(oldest) = self.owed.front() {
            let took = (now - oldest.sent).min(MAX_PATIENCE);
            self.usual_answer = Some(self.usual_answer.map_or(took, |old| (old * 7 + took) / 8));
            // If the narrowest window did not cure a delay, it is the path that has become longer.
            let known = self.quickest_answer.filter(|_| self.earned_window > 0);
            let quickest = known.map_or(took, |old| old.min(took));
            self.quickest_answer = Some(quickest);
            self.is_queueing = took > quickest + QUEUEING;
        }
    }

    /// Takes the request that the next answer is for.
    pub(super) fn pop(&mut self) -> Option<Ask> {
        let ask = self.owed.pop_front()?;
        self.owed_bytes -= ask.want.offer.size.value();
        self.overdue = self.overdue.saturating_sub(1);
        Some(ask)
    }

    /// Keeps a delivery in the window until it is [`release`](Self::release)d.
    pub(super) fn hold(&mut self, bytes: u64) {
        self.held += 1;
        self.held_bytes += bytes;
    }

    pub(super) fn release(&mut self, bytes: u64) {
        self.held -= 1;
        self.held_bytes -= bytes;
    }

    /// Whether more deliveries may wait. Only a peer that sends far more than it offered is told no.
    pub(super) fn may_hold(&self) -> bool {
        self.held_bytes < 2 * WINDOW_BYTES
    }

    /// Widens the window for a delivery that the pool accepted, unless that stood in a queue.
    pub(super) fn reward(&mut self) {
        let step = if self.is_queueing { -1 } else { 1 };
        self.earned_window =
            self.earned_window.saturating_add_signed(step).min(WINDOW.1 - WINDOW.0);
        self.letdowns = self.letdowns.saturating_sub(1);
    }

    /// Notes that something the peer offered was gone when we asked.
    pub(super) fn note_gone(&mut self) {
        self.letdowns = (self.letdowns + LETDOWN).min(4 * DOUBTED);
    }

    /// Stops waiting for what has taken too long even with `grace`, and returns the prefixes.
    pub(super) fn expire(&mut self, now: Moment, grace: Duration) -> Vec<u32> {
        let patience = self.patience() + grace;
        let late = self.owed.range(self.overdue..).take_while(|ask| now - ask.sent > patience);
        let prefixes: Vec<u32> = late.map(|ask| ask.want.offer.id.prefix).collect();
        if !prefixes.is_empty() && self.overdue == 0 {
            self.record_clean_at = (self.record_clean_at.max(now) + STRIKE).min(now + BENCHED * 3);
            self.earned_window /= 2;
        }
        self.overdue += prefixes.len();
        prefixes
    }

    /// How long the oldest request has waited.
    pub(super) fn longest_wait(&self, now: Moment) -> Duration {
        self.owed.front().map_or(Duration::ZERO, |ask| now - ask.sent)
    }

    fn owe(&mut self, ask: Ask) {
        self.owed_bytes += ask.want.offer.size.value();
        self.owed.push_back(ask);
    }
}
