//! Whose turn it is.
//!
//! Identities are free, so a turn for each link would give nearly all turns to an attacker. Instead
//! each [`Class`] of link has a fixed share of the time, however many links it has, and whatever a
//! class leaves unused goes to the others. Within a class, the link that has lately taken the least
//! time goes first. Time is measured, so it does not matter what makes a peer's bytes expensive.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use ferro_relay::{LinkId, Moment};

/// A new stranger goes ahead of all others until it has used this much time or reached this age.
/// That covers a greeting and a rescue, and is less than its handshake cost, so reconnecting gains
/// an attacker nothing.
const NEWCOMER_TIME: Duration = Duration::from_micros(200);
const NEWCOMER_AGE: Duration = Duration::from_secs(1);

/// The time that a courier earns for each satoshi of fees that it brings, and the most that it can
/// save up. A rescue buys a hundred times what it costs to read.
const CREDIT_PER_SAT: Duration = Duration::from_micros(1);
const MAX_CREDIT: Duration = Duration::from_secs(1);

/// Links that share one part of the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    /// Links that we dialled, and links from builders. No stranger can join these.
    Chosen,
    /// Inbound couriers that have credit left from the fees that they brought.
    Paying,
    /// Inbound gossip links, of which there are about a hundred at most.
    Gossip,
    /// All other inbound links.
    Strangers,
    /// Inbound handshakes.
    Handshakes,
    /// The listening socket.
    Listener,
}

impl Class {
    pub(crate) const COUNT: usize = Self::Listener as usize + 1;

    /// Its share, when all classes are busy.
    fn weight(self) -> u64 {
        match self {
            Self::Chosen => 8,
            Self::Paying | Self::Gossip => 4,
            Self::Strangers | Self::Handshakes => 2,
            Self::Listener => 1,
        }
    }

    /// How long the time that a link took is held against it. Among thousands of strangers only a
    /// long memory tells a flood from a wallet. Elsewhere the busiest links are the useful ones,
    /// and must not wait for idle ones to catch up.
    fn memory(self) -> Duration {
        if self == Self::Strangers { Duration::from_secs(8) } else { Duration::from_millis(20) }
    }
}

/// Where a link waits. Lower ranks go first, and of equals the newest link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Position {
    pub(crate) class: Class,
    pub(crate) rank: i64,
}

/// The links that wait for a turn.
#[derive(Default)]
pub(crate) struct Schedule {
    queues: [Queue; Class::COUNT],
    /// What the class that was served last had used by then.
    clock: u64,
}

#[derive(Default)]
struct Queue {
    links: BTreeSet<(i64, Reverse<LinkId>)>,
    /// Nanoseconds used, divided by the class's weight.
    used: u64,
}

impl Schedule {
    pub(crate) fn insert(&mut self, link: LinkId, position: Position) {
        let queue = &mut self.queues[position.class as usize];
        // A class cannot save up the time that it left unused.
        queue.used = queue.used.max(self.clock);
        queue.links.insert((position.rank, Reverse(link)));
    }

    pub(crate) fn remove(&mut self, link: LinkId, position: Position) {
        self.queues[position.class as usize].links.remove(&(position.rank, Reverse(link)));
    }

    pub(crate) fn pop(&mut self) -> Option<LinkId> {
        let waiting = self.queues.iter_mut().filter(|queue| !queue.links.is_empty());
        let queue = waiting.min_by_key(|queue| queue.used)?;
        self.clock = queue.used;
        queue.links.pop_first().map(|(_, Reverse(link))| link)
    }

    pub(crate) fn charge(&mut self, class: Class, time: Duration) {
        self.queues[class as usize].used += time.as_nanos() as u64 / class.weight();
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| queue.links.is_empty())
    }
}

/// What one link has cost and earned, and so where it waits.
#[derive(Debug)]
pub(crate) struct Account {
    class: Class,
    opened: Moment,
    /// The logarithm of the microseconds used, where each weighs more the later it was used. So
    /// ranks taken at different times can be compared, and a queue never has to be sorted again.
    log_usage: f64,
    total: Duration,
    credit: Duration,
}

impl Account {
    pub(crate) fn new(class: Class, now: Moment) -> Self {
        let (total, credit) = Default::default();
        Self { class, opened: now, log_usage: f64::NEG_INFINITY, total, credit }
    }

    pub(crate) fn class(&self) -> Class {
        self.class
    }

    pub(crate) fn position(&self, now: Moment) -> Position {
        let is_newcomer = self.class == Class::Strangers
            && self.total < NEWCOMER_TIME
            && now - self.opened < NEWCOMER_AGE;
        let rank = if is_newcomer { i64::MIN } else { (self.log_usage * 1e6) as i64 };
        Position { class: self.class, rank }
    }

    pub(crate) fn charge(&mut self, time: Duration, now: Moment) {
        self.total += time;
        self.credit = self.credit.saturating_sub(time);
        if self.class == Class::Paying && self.credit.is_zero() {
            self.move_to(Class::Strangers);
        }
        let age = (now - Moment::START).div_duration_f64(self.class.memory());
        self.log_usage = ((self.log_usage - age).exp() + time.as_secs_f64() * 1e6).ln() + age;
    }

    pub(crate) fn credit(&mut self, fee_sat: u64) {
        let earned = CREDIT_PER_SAT.saturating_mul(fee_sat.try_into().unwrap_or(u32::MAX));
        self.credit = (self.credit + earned).min(MAX_CREDIT);
        if self.class == Class::Strangers && !self.credit.is_zero() {
            self.move_to(Class::Paying);
        }
    }

    pub(crate) fn move_to(&mut self, class: Class) {
        (self.class, self.log_usage) = (class, f64::NEG_INFINITY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CROWD: usize = 15_000;
    const CHEAP: Duration = Duration::from_micros(30);

    /// A crowd of strangers that always have more to say, at a millisecond for each turn.
    struct Flood {
        schedule: Schedule,
        accounts: Vec<Account>,
        now: Moment,
    }

    impl Flood {
        fn new() -> Self {
            let (schedule, accounts) = Default::default();
            let mut flood = Self { schedule, accounts, now: Moment::START };
            for _ in 0..CROWD {
                let link = flood.open(Class::Strangers);
                flood.wake(link);
            }
            flood.pass(2 * CROWD);
            flood
        }

        fn open(&mut self, class: Class) -> usize {
            self.accounts.push(Account::new(class, self.now));
            self.accounts.len() - 1
        }

        fn wake(&mut self, link: usize) {
            self.schedule.insert(LinkId(link as u64), self.accounts[link].position(self.now));
        }

        fn turn(&mut self) -> usize {
            let link = self.schedule.pop().unwrap().0 as usize;
            let time = if link < CROWD { Duration::from_millis(1) } else { CHEAP };
            self.now += time;
            self.schedule.charge(self.accounts[link].class(), time);
            self.accounts[link].charge(time, self.now);
            if link < CROWD {
                self.wake(link);
            }
            link
        }

        fn pass(&mut self, turns: usize) {
            (0..turns).for_each(|_| _ = self.turn());
        }

        /// How long `link` takes to have `messages` read.
        fn time_to_say(&mut self, link: usize, messages: usize) -> Duration {
            let start = self.now;
            for _ in 0..messages {
                self.wake(link);
                while self.turn() != link {}
            }
            self.now - start
        }
    }

    #[test]
    fn a_newcomer_and_a_quiet_link_go_ahead_of_a_flood() {
        let mut flood = Flood::new();
        let link = flood.open(Class::Strangers);
        assert_eq!(flood.time_to_say(link, 3), 3 * CHEAP);
        flood.pass(5_000);
        assert_eq!(flood.time_to_say(link, 1), CHEAP);
    }

    #[test]
    fn other_classes_keep_their_share_whatever_the_size_of_the_flood() {
        for class in [Class::Chosen, Class::Gossip, Class::Handshakes] {
            let mut flood = Flood::new();
            let link = flood.open(class);
            let took = flood.time_to_say(link, 10_000);
            assert!(took <= 2 * 10_000 * CHEAP + Duration::from_millis(2), "{class:?}: {took:?}");
        }
    }

    #[test]
    fn fees_buy_a_busy_courier_its_time_until_they_are_spent() {
        let mut flood = Flood::new();
        let link = flood.open(Class::Strangers);
        flood.accounts[link].credit(30_000);
        assert!(flood.time_to_say(link, 999) < Duration::from_millis(50));
        assert_eq!(flood.accounts[link].class(), Class::Paying);
        flood.time_to_say(link, 1);
        assert_eq!(flood.accounts[link].class(), Class::Strangers);
    }

    #[test]
    fn a_stranger_that_has_used_more_than_the_flood_is_served_in_the_end() {
        let mut flood = Flood::new();
        let link = flood.open(Class::Strangers);
        flood.accounts[link].charge(Duration::from_millis(3), flood.now);
        assert!(flood.time_to_say(link, 1) < Duration::from_secs(30));
    }
}
