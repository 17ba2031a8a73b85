//! Who should lead. The leader judges for the whole group, so it must be the one that sees the network best.

use std::time::Duration;

use ferro_wire::Moment;

/// A block reaches the members at different times, and takes a while to validate.
const LAG_ALLOWED: Duration = Duration::from_secs(2);

/// What the node says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fitness {
    /// It has caught up with the chain, and can judge.
    pub is_ready: bool,
    /// It hears from the network outside the group.
    pub hears_outside: bool,
    /// No backlog of records waits to be offered to its pool, and its disk gives them, so both can be read.
    pub has_offered: bool,
    /// Its tip's work.
    pub work: u64,
}

/// How good a leader a member would make. Each has all that those before it have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Merit {
    /// It cannot write, or has not caught up with the log.
    #[default]
    Unable,
    Able,
    Ready,
    /// It has the most work among the members.
    Level,
    /// It hears from outside.
    Fit,
    /// Its pool can be read.
    Settled,
}

impl Merit {
    pub const ALL: [Self; 6] =
        [Self::Unable, Self::Able, Self::Ready, Self::Level, Self::Fit, Self::Settled];
}

/// This member's fitness, and how long it has been behind another's work.
#[derive(Debug, Default)]
pub(crate) struct Appraisal {
    pub fitness: Fitness,
    /// Work that it lacks, and since when.
    lag: Option<(u64, Moment)>,
}

impl Appraisal {
    pub fn compare(&mut self, most_work: u64, now: Moment) {
        let own = self.fitness.work;
        self.lag.take_if(|(work, _)| own >= most_work.min(*work));
        if own < most_work {
            self.lag.get_or_insert((most_work, now));
        }
    }

    pub fn merit(&self, is_able: bool, now: Moment) -> Merit {
        let is_level = self.lag.is_none_or(|(_, since)| now < since + LAG_ALLOWED);
        let Fitness { is_ready, hears_outside, has_offered, .. } = self.fitness;
        let steps = [is_able, is_ready, is_level, hears_outside, has_offered];
        Merit::ALL[steps.iter().take_while(|is_met| **is_met).count()]
    }
}
