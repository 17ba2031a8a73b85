//! When submissions are due. Nothing that a node does or says can move them.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use super::profile::Profile;
use super::shapes::Shape;

/// Each period holds one burst, at a random place, so that runs of one length are comparable.
const BURST_PERIOD_S: f64 = 30.0;

/// What is due.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Due {
    Ordinary(Shape),
    Rescue,
    Exit,
    /// The one rescue of the quiet node with this number.
    QuietRescue(usize),
}

/// Independent Poisson streams, merged.
#[derive(Debug)]
pub(super) struct Schedule {
    profile: Profile,
    rng: ChaCha8Rng,
    bursts_s: Vec<Range<f64>>,
    quiet_nodes: usize,
    /// The next moment of each stream, in seconds.
    streams: [(f64, Due); 4],
}

impl Schedule {
    pub(super) fn new(profile: &Profile, quiet_nodes: usize, mut rng: ChaCha8Rng) -> Self {
        let bursts_s = draw_bursts(profile, &mut rng);
        let streams = [Due::Ordinary(Shape::Payment), Due::Rescue, Due::Exit, Due::QuietRescue(0)];
        let streams = streams.map(|due| (0.0, due));
        let mut schedule = Self { profile: profile.clone(), rng, bursts_s, quiet_nodes, streams };
        for (stream, (_, due)) in streams[..3].iter().enumerate() {
            schedule.streams[stream] = schedule.after(0.0, *due);
        }
        schedule.streams[3] = schedule.quiet_rescue(0);
        schedule
    }

    /// Moves the bursts to where `rng` puts them, so that several schedules can burst together.
    pub(super) fn redraw_bursts(&mut self, rng: &mut ChaCha8Rng) {
        self.bursts_s = draw_bursts(&self.profile, rng);
    }

    /// When the next submission is due, unless the run is over.
    pub(super) fn next_at(&self) -> Option<Duration> {
        let (at_s, _) = self.streams[self.earliest()];
        Duration::try_from_secs_f64(at_s).ok().filter(|at| *at < self.profile.duration)
    }

    pub(super) fn pop(&mut self) -> Option<(Duration, Due)> {
        let at = self.next_at()?;
        let stream = self.earliest();
        let (at_s, due) = self.streams[stream];
        self.streams[stream] = self.after(at_s, due);
        Some((at, due))
    }

    pub(super) fn in_burst(&self, at_s: f64) -> bool {
        let next = self.bursts_s.partition_point(|burst| burst.end <= at_s);
        self.bursts_s.get(next).is_some_and(|burst| burst.contains(&at_s))
    }

    fn earliest(&self) -> usize {
        let order = |a: &usize, b: &usize| self.streams[*a].0.total_cmp(&self.streams[*b].0);
        (0..self.streams.len()).min_by(order).unwrap_or(0)
    }

    /// What follows `due` in its stream. A rate of zero puts it infinitely far away.
    fn after(&mut self, at_s: f64, due: Due) -> (f64, Due) {
        let gap: f64 = self.rng.sample(Exp1);
        match due {
            Due::Ordinary(shape) => {
                let Profile { tx_per_s, burst_tx_per_s, .. } = self.profile;
                let rate = if self.in_burst(at_s) { burst_tx_per_s } else { tx_per_s };
                let next = Due::Ordinary(Shape::draw(&mut self.rng));
                (at_s + gap * shape.tx_count() as f64 / rate, next)
            }
            Due::Rescue => (at_s + gap / self.profile.rescues_per_s, due),
            Due::Exit => (at_s + gap / self.profile.exits_per_s, due),
            Due::QuietRescue(node) => self.quiet_rescue(node + 1),
        }
    }

    /// The quiet nodes' rescues are spread evenly; the one after the last falls outside the run.
    fn quiet_rescue(&self, node: usize) -> (f64, Due) {
        let share = (node as f64 + 0.5) / self.quiet_nodes as f64;
        let share = if self.profile.rescues_per_s > 0.0 { share } else { f64::INFINITY };
        (share * self.profile.duration.as_secs_f64(), Due::QuietRescue(node))
    }
}

fn draw_bursts(profile: &Profile, rng: &mut ChaCha8Rng) -> Vec<Range<f64>> {
    if profile.burst_tx_per_s <= profile.tx_per_s {
        return Vec::new();
    }
    let run_s = profile.duration.as_secs_f64();
    let periods = (run_s / BURST_PERIOD_S).round().max(1.0);
    let period_s = run_s / periods;
    let length_s = period_s * Profile::BURST_SHARE;
    let burst = |period| {
        let start_s = f64::from(period) * period_s + rng.random::<f64>() * (period_s - length_s);
        start_s..start_s + length_s
    };
    (0..periods as u32).map(burst).collect()
}
