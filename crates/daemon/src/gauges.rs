//! What the daemon measures around the node.

use std::time::Duration;

use ferro_transport::Links;

/// What the daemon measures around the node.
#[derive(Clone, Copy)]
pub struct Gauges<'a> {
    /// The links, for their byte counts and the clock.
    pub links: &'a Links,
    /// How long the main loop has kept others waiting.
    pub turns: TurnTimes,
}

/// The lengths of the main loop's turns since the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct TurnTimes {
    /// How many there were.
    pub count: u64,
    /// How many took at most each of [`BOUNDS_S`](Self::BOUNDS_S).
    pub at_most: [u64; Self::BOUNDS_S.len()],
    /// All of them together.
    pub total: Duration,
    /// The longest.
    pub longest: Duration,
    /// The most CPU time that one took. Unlike its length, that does not depend on other programs.
    pub most_cpu: Duration,
    /// How many took more than 10 ms of CPU time.
    pub over_10_ms_of_cpu: u64,
}

impl TurnTimes {
    /// The buckets of their histogram.
    pub const BOUNDS_S: [f64; 4] = [0.001, 0.01, 0.1, 1.];

    pub(crate) fn record(&mut self, turn: Duration, cpu: Duration) {
        self.count += 1;
        self.most_cpu = self.most_cpu.max(cpu);
        self.over_10_ms_of_cpu += u64::from(cpu > Duration::from_millis(10));
        for (count, bound_s) in self.at_most.iter_mut().zip(Self::BOUNDS_S) {
            *count += u64::from(turn.as_secs_f64() <= bound_s);
        }
        self.total += turn;
        self.longest = self.longest.max(turn);
    }
}
