//! What the pool's thread does next. The daemon and the simulator both ask this, between any two inputs.
//!
//! The classes of [`Work`] go in their order for bursts of some milliseconds. While several stay busy they share
//! the time by weight, so none starves, and one that needs less than its share hardly waits.

use std::time::Duration;

use ferro_wire::Moment;

use crate::Shares;

/// How far a class may get ahead of a later one that waits, for each unit of its weight.
const LEAD: Duration = Duration::from_micros(500);
/// The same for the sources of one class, which share it equally. Inputs gather for this long, and are then
/// judged, verified and answered together.
const SOURCES_LEAD: Duration = Duration::from_millis(1);
/// The weight of the class by which a node is catching up. Being behind makes work for all the others, and would last
/// for as long as they stay busy. Only rescues weigh more.
const CATCHING_UP: u64 = 80;
/// The weight of rescues at a node that has only just the time for a herd.
const HERD: u64 = 1_000;
/// A short builder is passed no payments, so their weight goes to the gossip that brings them, and to answering couriers. With
/// more, rescues would have under half of its time.
const PULLING: [u64; 2] = [48, 24];
/// The most that one input adds to a backlog's age, so that a pause of the machine does not pass for one.
const LONGEST_INPUT: Duration = Duration::from_millis(100);

/// Time on a link for rescues uses up this many times as much credit. Nearly all that an honest one brings earns
/// more, and a flood must not buy the first class with a few cheap bumps.
pub const RESCUE_PRICE: u32 = 6;

/// The classes of work, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// Its own clients' packages, its group and its courier, and rescues from links that are proven.
    Rescues,
    /// Wallets' questions. They are short, and would wait out the long slices of any class that they shared.
    Questions,
    /// Following the chain, and what that means for saved packages.
    Tip,
    /// Payments that proven links carry, their passing on and their receipts. Gossip only repeats those.
    Payments,
    /// Other new transactions.
    Fresh,
    /// Other nodes' repeats, their questions and those of other clients, and forks.
    Repair,
    /// Whatever a free identity can cause.
    Strangers,
}

/// Where work comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// A client's call, or the end of a job or a write.
    Calls,
    /// An event on a link.
    Links,
    /// A slice of what the node has queued.
    Own,
}

/// One input's worth of work.
pub type Turn = (Work, Source);

/// For how long work has been waiting without a break, if it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlogs {
    /// That of [`Work::Payments`].
    pub payments: Option<Duration>,
    /// Any but the strangers', who could keep it so.
    pub any: Option<Duration>,
}

/// Shares out one thread's time.
#[derive(Debug, Default)]
pub struct Scheduler {
    classes: Shares<{ Work::ALL.len() }>,
    sources: [Shares<{ Source::ALL.len() }>; Work::ALL.len()],
    /// The class by which the node is catching up, if it is, or that of a herd.
    pub favoured: Option<Work>,
    /// Whether the node is a builder that is short.
    pub is_pulling: bool,
    /// The classes that waited at the last choice.
    waiting: [bool; Work::ALL.len()],
    backlogs: (Backlogs, Moment),
}

impl Work {
    /// Each is at its own number.
    pub const ALL: [Self; 7] = [
        Self::Rescues,
        Self::Questions,
        Self::Tip,
        Self::Payments,
        Self::Fresh,
        Self::Repair,
        Self::Strangers,
    ];

    fn weight(self) -> u64 {
        match self {
            Self::Rescues => 96,
            Self::Payments => 64,
            Self::Questions | Self::Tip => 24,
            // A courier's link also brings carried packages, and the rescues that a reorganization has undone.
            Self::Fresh | Self::Repair => 12,
            Self::Strangers => 4,
        }
    }
}

impl Source {
    /// Each is at its own number.
    pub const ALL: [Self; 3] = [Self::Calls, Self::Links, Self::Own];
}

impl Scheduler {
    /// Whose turn it is, if anything waits.
    pub fn next(&mut self, is_waiting: impl Fn(Turn) -> bool) -> Option<Turn> {
        let waiting = Work::ALL.map(|work| Source::ALL.map(|source| is_waiting((work, source))));
        self.waiting = waiting.map(|sources| sources.contains(&true));
        let work = self.classes.first_within(nanos(LEAD), |work| self.waiting[work])?;
        let source =
            self.sources[work].first_within(nanos(SOURCES_LEAD), |source| waiting[work][source])?;
        Some((Work::ALL[work], Source::ALL[source]))
    }

    /// Call it after each [choice](Self::next), and after one that finds nothing before the thread rests. Work may also wait
    /// `elsewhere`, on its way to this thread.
    pub fn backlogs(&mut self, elsewhere: [bool; Work::ALL.len()], now: Moment) -> Backlogs {
        let waiting = Work::ALL.map(|work| self.waiting[work as usize] || elsewhere[work as usize]);
        let (old, then) = self.backlogs;
        let age = |old: Option<Duration>, waits: bool| {
            waits.then(|| old.map_or(Duration::ZERO, |age| age + LONGEST_INPUT.min(now - then)))
        };
        let payments = age(old.payments, waiting[Work::Payments as usize]);
        let any = age(old.any, waiting[..Work::Strangers as usize].contains(&true));
        self.backlogs = (Backlogs { payments, any }, now);
        self.backlogs.0
    }

    /// The classes that had work at the last choice.
    pub fn waiting(&self) -> [bool; Work::ALL.len()] {
        self.waiting
    }

    /// Notes how long a turn took.
    pub fn charge(&mut self, (work, source): Turn, took: Duration) {
        let took = nanos(took);
        let weight = match work {
            Work::Rescues if self.favoured == Some(work) => HERD,
            _ if self.favoured == Some(work) => CATCHING_UP,
            Work::Fresh if self.is_pulling => PULLING[0],
            Work::Repair if self.is_pulling => PULLING[1],
            _ => work.weight(),
        };
        self.classes.spend(work as usize, took.div_ceil(weight));
        self.sources[work as usize].spend(source as usize, took);
    }
}

fn nanos(time: Duration) -> u64 {
    time.as_nanos() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLICE: Duration = Duration::from_micros(500);

    fn take_turn(scheduler: &mut Scheduler, is_waiting: impl Fn(Turn) -> bool) -> Turn {
        let turn = scheduler.next(is_waiting).unwrap();
        scheduler.charge(turn, SLICE);
        turn
    }

    #[test]
    fn busy_classes_share_by_weight_and_their_sources_equally() {
        let (mut scheduler, mut turns) = (Scheduler::default(), [[0u64; 3]; Work::ALL.len()]);
        for _ in 0..3 * 100 * Work::ALL.map(Work::weight).iter().sum::<u64>() {
            let (work, source) = take_turn(&mut scheduler, |_| true);
            turns[work as usize][source as usize] += 1;
        }
        for (work, turns) in Work::ALL.into_iter().zip(turns) {
            assert!(
                turns.iter().all(|count| count.abs_diff(100 * work.weight()) <= 5),
                "{turns:?}"
            );
        }
    }

    #[test]
    fn a_node_that_is_behind_gives_more_time_to_catching_up_than_to_all_but_rescues() {
        for favoured in [Work::Tip, Work::Fresh] {
            let mut scheduler = Scheduler { favoured: Some(favoured), ..Scheduler::default() };
            let mut turns = [0; Work::ALL.len()];
            (0..10_000).for_each(|_| turns[take_turn(&mut scheduler, |_| true).0 as usize] += 1);
            let ahead = Work::ALL.map(|work| turns[work as usize] > turns[favoured as usize]);
            assert_eq!(ahead, Work::ALL.map(|work| work == Work::Rescues), "{turns:?}");
        }
    }

    #[test]
    fn a_herd_leaves_all_else_a_seventh_of_the_time_and_starves_nothing() {
        let mut scheduler = Scheduler { favoured: Some(Work::Rescues), ..Scheduler::default() };
        let mut turns = [0; Work::ALL.len()];
        (0..70_000).for_each(|_| turns[take_turn(&mut scheduler, |_| true).0 as usize] += 1);
        assert!(turns[0] > 60_000 && turns.iter().all(|count| *count > 100), "{turns:?}");
    }

    #[test]
    fn a_builder_that_pulls_has_a_quarter_of_its_time_for_that_and_half_for_rescues() {
        let mut scheduler = Scheduler { is_pulling: true, ..Scheduler::default() };
        let busy = [Work::Rescues, Work::Fresh, Work::Repair, Work::Strangers];
        let mut turns = [0; Work::ALL.len()];
        (0..10_000).for_each(|_| {
            turns[take_turn(&mut scheduler, |it| busy.contains(&it.0)).0 as usize] += 1
        });
        let [rescues, fresh, repair, _] = busy.map(|work| turns[work as usize]);
        assert!(rescues > 5_000 && fresh > 2_500 && repair > 1_250, "{turns:?}");
    }

    #[test]
    fn a_question_waits_for_one_slice_however_long_the_chain_has_taken() {
        let mut scheduler = Scheduler::default();
        for _ in 0..100 {
            scheduler.charge((Work::Tip, Source::Own), 16 * SLICE);
            (0..20).for_each(|_| {
                _ = take_turn(&mut scheduler, |turn| turn.0 as u8 > Work::Questions as u8)
            });
            assert_eq!(
                take_turn(&mut scheduler, |turn| turn.0 != Work::Rescues).0,
                Work::Questions
            );
        }
    }

    #[test]
    fn neither_a_rest_nor_a_pause_nor_strangers_make_a_backlog() {
        let (mut scheduler, mut now) = (Scheduler::default(), Moment::START);
        let mut ages_ms = |after_ms, waiting: Work| {
            now += Duration::from_millis(after_ms);
            scheduler.next(|turn| turn.0 == waiting);
            let Backlogs { payments, any } = scheduler.backlogs([false; _], now);
            [payments, any].map(|age| age.map(|age| age.as_millis()))
        };
        assert_eq!(ages_ms(60_000, Work::Payments), [Some(0); 2]);
        assert_eq!(ages_ms(20, Work::Payments), [Some(20); 2]);
        assert_eq!(ages_ms(60_000, Work::Payments), [Some(120); 2]);
        assert_eq!(ages_ms(20, Work::Repair), [None, Some(140)]);
        assert_eq!(ages_ms(20, Work::Strangers), [None; 2]);
    }

    #[test]
    fn a_burst_of_rescues_waits_for_no_backlog() {
        let mut scheduler = Scheduler::default();
        for backlog in 100..200 {
            (0..backlog)
                .for_each(|_| _ = take_turn(&mut scheduler, |turn| turn.0 != Work::Rescues));
            assert!((0..20).all(|_| take_turn(&mut scheduler, |_| true).0 == Work::Rescues));
        }
    }
}
