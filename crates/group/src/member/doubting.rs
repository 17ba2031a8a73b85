//! When a member must not act on its state, because the log may have gone on without it.
//!
//! It is *sure* from the moment that a leader confirms that it has applied every commit, until it starts, stands
//! still, loses that leader or cannot take entries. One that is not sure acts only if it seems to be alone, since
//! it may then be the only one left who can.

use std::time::Duration;

use ferro_wire::{Moment, NodeId};

use super::Member;
use crate::Restraint;
use crate::eras::era_of;
use crate::fitness::Merit;
use crate::message::Message;

/// How long a member that has started or woken waits for the others, or for more of the log.
const PATIENCE: Duration = Duration::from_secs(2);
/// A member that has stood still for this long may have missed an election.
const STALL: Duration = Duration::from_millis(300);
/// A turn between two stalls that is this long was a chance to hear the others.
const FULL_TURN: Duration = Duration::from_millis(150);
/// Builders are heard every three seconds. News after a longer silence may be the end of an outage.
const SILENCE: Duration = Duration::from_secs(4);
/// So may any block, if the outage was too short to show. The others then get this long to be heard.
const AFTER_BLOCK: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Doubt {
    /// The token whose confirmation ends it.
    pub token: Option<u64>,
    /// Until then it may only have had no time to hear the others.
    waits_until: Moment,
    /// A member that catches up fills its links, and so may hear nobody for a while.
    relieved_until: Moment,
    /// When it last started or woke.
    woke_at: Moment,
    /// When it last had news of the network.
    heard_at: Moment,
    /// Since when it has heard most builders without a [`SILENCE`], if it does.
    online_since: Option<Moment>,
    /// When it last had a leader, or a member that acts for it.
    in_group_at: Moment,
    /// The end of its last wait after a block.
    listens_until: Moment,
    /// The height that deadlines were last compared with.
    height: u32,
    /// What the state last had reason to look at.
    told: Restraint,
}

impl Doubt {
    pub fn new(now: Moment) -> Self {
        Self {
            token: None,
            waits_until: now + PATIENCE,
            relieved_until: now,
            woke_at: now,
            heard_at: now,
            online_since: None,
            in_group_at: now,
            listens_until: now,
            height: 0,
            told: Restraint::All,
        }
    }

    /// A member that is being sent what it has missed waits for the rest.
    pub fn note_catching_up(&mut self, now: Moment) {
        if now < self.waits_until {
            self.waits_until = now + PATIENCE;
        }
    }
}

impl Member {
    /// What the state must not act on now. A change is told as [`Event::Progress`](crate::Event::Progress).
    pub fn restraint(&self) -> Restraint {
        if self.is_sure() {
            Restraint::None
        } else if self.now < self.doubt.waits_until.max(self.doubt.listens_until) {
            Restraint::All
        } else if self.now < self.doubt.relieved_until || self.is_relieved() {
            Restraint::Shared
        } else {
            Restraint::None
        }
    }

    /// The process or its machine has stood still until `now`, which counts as a start.
    pub fn handle_pause(&mut self, now: Moment) {
        let until = self.doubt.waits_until;
        // Stalls in a row must not keep a sole survivor waiting for ever.
        let mut left = if self.now < until { until - self.now } else { PATIENCE };
        let woke_at = std::mem::replace(&mut self.doubt.woke_at, now);
        if self.now < until
            && self.now >= woke_at + FULL_TURN
            && self.sessions.heard(self.now).next().is_none()
        {
            left = left.saturating_sub(PATIENCE / 4).max(left.min(FULL_TURN));
        }
        (self.doubt.token, self.doubt.waits_until) = (Some(self.reads.issue()), now + left);
        (self.now, self.doubt.online_since) = (now, None);
    }

    /// The node has heard from a builder, and now `hears_most` of them or not.
    pub fn handle_news(&mut self, hears_most: bool) {
        self.note_news();
        self.doubt.online_since = hears_most.then(|| self.doubt.online_since.unwrap_or(self.now));
    }

    /// After a silence that counts as a start, if it has lost its group.
    fn note_news(&mut self) {
        let heard_at = std::mem::replace(&mut self.doubt.heard_at, self.now);
        self.doubt.online_since.take_if(|_| self.now > heard_at + SILENCE);
        if self.now > heard_at + SILENCE && self.has_lost_group() {
            self.doubt.waits_until = self.now + PATIENCE;
        }
    }

    /// The node has a new tip, and the state has yet to act on it.
    pub fn handle_block(&mut self) {
        self.note_news();
        // An outage that has lasted so long would have shown.
        let alone_since = self.doubt.online_since.map(|since| since.max(self.doubt.in_group_at));
        let is_alone = alone_since.is_some_and(|since| self.now > since + SILENCE);
        let may_have_missed = self.has_lost_group() && !is_alone && !self.misses_nothing();
        // Blocks in a row must not keep a sole survivor waiting for ever.
        if self.now >= self.doubt.listens_until + AFTER_BLOCK && may_have_missed {
            self.doubt.listens_until = self.now + AFTER_BLOCK;
        }
    }

    /// The state is about to compare deadlines with this height. Heartbeats can raise it before any block comes.
    pub fn handle_height(&mut self, height: u32) {
        if std::mem::replace(&mut self.doubt.height, height) < height {
            self.handle_block();
        }
    }

    fn has_lost_group(&self) -> bool {
        self.leader().is_none() && !self.is_relieved()
    }

    /// Notes that the time is about to move on to `now`.
    pub(super) fn check_for_stall(&mut self, now: Moment) {
        if now >= self.now + STALL
            && (self.leader().is_some() || self.restraint() > Restraint::None)
        {
            self.handle_pause(now);
        }
    }

    pub(super) fn review_doubt(&mut self) {
        if !self.has_lost_group() {
            self.doubt.in_group_at = self.now;
        }
        if self.is_sure() {
            (self.doubt.waits_until, self.doubt.relieved_until) = (self.now, self.now);
        } else if !self.is_caught_up() && self.hears_one_in_step() {
            self.doubt.relieved_until = self.now + PATIENCE;
        }
        let restraint = self.restraint();
        self.has_progress |= std::mem::replace(&mut self.doubt.told, restraint) != restraint;
    }

    fn is_sure(&self) -> bool {
        self.doubt.token.is_none()
            && self.is_caught_up()
            && self.can_write()
            && self.leader().is_some()
    }

    /// Tells a member without a leader what this one's merit does not: that it meets deadlines.
    pub(super) fn offer_relief(&mut self, to: NodeId) {
        let other = self.sessions.get(to).and_then(|other| other.report_at(self.now));
        let has_state = self.state.retry_at.is_none() && !self.lacks_state();
        if other.is_some_and(|other| !other.has_leader)
            && self.merit() < Merit::Fit
            && self.appraisal.merit(has_state && self.state.can_apply, self.now) >= Merit::Fit
        {
            self.sends.push_back((to, Message::Acting));
        }
    }

    /// Whether it hears a member that acts, and is nearer to the log's end. That is an order, so no two members
    /// leave the work to each other.
    fn is_relieved(&self) -> bool {
        let (last, mut acting) = (self.last(), self.sessions.acting(self.now));
        let least = last.index.max(self.state.applied + 1);
        self.hears_one_in_step()
            || self.leader().is_none()
                && acting.any(|it| it.applied >= least && era_of(it.last.term) >= era_of(last.term))
    }

    fn hears_one_in_step(&self) -> bool {
        let mut fit = self.sessions.heard(self.now).filter(|(_, other)| other.merit >= Merit::Fit);
        fit.any(|(id, other)| self.leader().map_or(other.has_leader, |leader| id == leader))
    }
}
