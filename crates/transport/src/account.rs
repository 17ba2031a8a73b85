//! What one link has cost and earned, and so where it waits for its turns.

use std::time::Duration;

use ferro_relay::scheduler::RESCUE_PRICE;
use ferro_wire::{Moment, Purpose};

use crate::credit::Credit;
use crate::schedule::{Class, Position};

/// An inbound link is a newcomer until it has used this much time or reached this age. That covers
/// a greeting and a rescue, and is less than its handshake cost, so reconnecting gains little.
pub(crate) const NEWCOMER_TIME: Duration = Duration::from_micros(200);
const NEWCOMER_AGE: Duration = Duration::from_secs(1);

/// What a gossip link counts as having used when it stops being a newcomer. Without this, a stream
/// of fresh links would always go ahead of the busy ones that bring most of the traffic.
const GOSSIP_ENTRY_TIME: Duration = Duration::from_millis(4);

/// A stranger stays in [`Class::Brief`] until it has had this many turns, or sent this many bytes,
/// since it was last idle. That is enough for a usual rescue.
const BRIEF_TURNS: u32 = 4;
const BRIEF_BYTES: u64 = 2_000;
/// It is [`Class::Quiet`] too while it has lately used less than this, which is some dozens of rescues.
const QUIET_US: f64 = 2_000.0;

#[derive(Debug)]
pub(crate) struct Account {
    class: Class,
    opened: Moment,
    /// A link counts as a courier's until it says otherwise.
    purpose: Purpose,
    /// The logarithm of the microseconds used, where each weighs more the later it was used. So
    /// ranks taken at different times can be compared, and a queue never has to be sorted again.
    log_usage: f64,
    /// The same for reading it ahead alone, or the payments that a link carries would hold up its rescues.
    log_ahead_usage: f64,
    total: Duration,
    credit: Credit,
    /// The turns and bytes since it last had nothing waiting.
    burst: (u32, u64),
}

impl Account {
    pub(crate) fn new(class: Class, now: Moment) -> Self {
        let (total, credit, burst) = Default::default();
        Self {
            class,
            opened: now,
            purpose: Purpose::Courier,
            log_usage: f64::NEG_INFINITY,
            log_ahead_usage: f64::NEG_INFINITY,
            total,
            credit,
            burst,
        }
    }

    pub(crate) fn class(&self) -> Class {
        self.class
    }

    /// Where the link should wait for its next turn.
    pub(crate) fn position(&mut self, now: Moment) -> Position {
        let is_new = self.total < NEWCOMER_TIME && now - self.opened < NEWCOMER_AGE;
        match self.class {
            Class::Newcomers if is_new => {}
            Class::Newcomers if self.is_gossip() => {
                self.move_to(Class::Gossip, GOSSIP_ENTRY_TIME, now)
            }
            Class::Newcomers => self.move_to(Class::Strangers, self.total, now),
            Class::Gossip if !self.is_gossip() => {
                self.move_to(Class::Strangers, GOSSIP_ENTRY_TIME, now)
            }
            Class::Paying if self.credit.is_spent() && self.is_gossip() => {
                self.move_to(Class::Gossip, GOSSIP_ENTRY_TIME, now)
            }
            Class::Paying if self.credit.is_spent() => {
                self.move_to(Class::Strangers, Duration::ZERO, now)
            }
            _ => {}
        }
        let is_brief = self.burst.0 < BRIEF_TURNS && self.burst.1 < BRIEF_BYTES;
        let class = match (self.class, self.purpose) {
            _ if is_brief && self.is_cheap_stranger(now) => Class::Quiet,
            (Class::Strangers, _) if is_brief => Class::Brief,
            (Class::Paying, Purpose::Courier) => Class::Couriers,
            (Class::Paying | Class::Preferred, _) if !self.is_gossip() => Class::Rescues,
            (class, _) => class,
        };
        Position { class, rank: rank_of(self.log_usage) }
    }

    /// Whether it is a courier without credit, and has lately cost next to nothing.
    pub(crate) fn is_cheap_stranger(&self, now: Moment) -> bool {
        self.class == Class::Strangers && self.usage_us(now) < QUIET_US
    }

    /// Where it should wait in a class that reads ahead.
    pub(crate) fn position_ahead(&self, class: Class) -> Position {
        Position { class, rank: rank_of(self.log_ahead_usage) }
    }

    /// Notes that some of the time that it is [charged](Self::charge) went on reading it ahead.
    pub(crate) fn note_read_ahead(&mut self, time: Duration, now: Moment) {
        add_usage(&mut self.log_ahead_usage, time, age(Class::ReadAhead, now));
    }

    pub(crate) fn charge(&mut self, time: Duration, now: Moment) {
        self.total += time;
        self.credit.spend(if self.is_for_rescues() { time * RESCUE_PRICE } else { time });
        add_usage(&mut self.log_usage, time, age(self.class, now));
    }

    /// Notes a turn that read `bytes`, and may have left something waiting.
    pub(crate) fn note_busy(&mut self, bytes: u64) {
        self.burst = (self.burst.0.saturating_add(1), self.burst.1 + bytes);
    }

    /// Notes a turn that found nothing to do, and nothing half read or half written.
    pub(crate) fn note_idle(&mut self) {
        self.burst = (0, 0);
    }

    pub(crate) fn has_credit(&self) -> bool {
        !self.credit.is_spent()
    }

    /// From now on it earns and spends this balance.
    pub(crate) fn draw_on(&mut self, credit: Credit, now: Moment) {
        self.credit = credit;
        self.credit(0, now);
    }

    pub(crate) fn credit(&mut self, fee_sat: u64, now: Moment) {
        self.credit.earn(fee_sat);
        if matches!(self.class, Class::Newcomers | Class::Gossip | Class::Strangers)
            && self.has_credit()
        {
            self.move_to(Class::Paying, Duration::ZERO, now);
        }
    }

    pub(crate) fn is_gossip(&self) -> bool {
        self.purpose == Purpose::Gossip
    }

    pub(crate) fn is_for_rescues(&self) -> bool {
        self.purpose == Purpose::Rescue
    }

    /// A gossip link has a balance of its own, since others decide how much it carries in vain.
    pub(crate) fn set_purpose(&mut self, purpose: Purpose) {
        if purpose == Purpose::Gossip {
            self.credit = Credit::default();
        }
        self.purpose = purpose;
    }

    fn move_to(&mut self, class: Class, usage: Duration, now: Moment) {
        (self.class, self.log_usage) = (class, f64::NEG_INFINITY);
        add_usage(&mut self.log_usage, usage, age(class, now));
    }

    fn usage_us(&self, now: Moment) -> f64 {
        (self.log_usage - age(self.class, now)).exp()
    }
}

fn add_usage(log_usage: &mut f64, time: Duration, age: f64) {
    *log_usage = ((*log_usage - age).exp() + time.as_secs_f64() * 1e6).ln() + age;
}

fn age(class: Class, now: Moment) -> f64 {
    (now - Moment::START).div_duration_f64(class.memory())
}

fn rank_of(log_usage: f64) -> i64 {
    (log_usage * 1e6) as i64
}
