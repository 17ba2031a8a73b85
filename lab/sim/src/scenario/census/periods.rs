//! The builders' packets in each five seconds of a census, and what is asked of them.

use std::time::Duration;

use ferro_wire::{Errand, ErrandBytes};

use crate::engine::{PacketCounts, Tally};
use crate::stage::Stage;
use crate::trouble::{CALM_S, PERIOD_S, Trouble};

/// What the builders that are not slow may be offered, for each packet that they needed before.
const MOST_GROWTH: f64 = 1.25;
/// A builder has a queue while its line is this far behind.
const QUEUEING: Duration = Duration::from_millis(500);

/// Each builder's counts, at the start and after each period.
#[derive(Default)]
pub(super) struct Periods(Vec<Vec<Counts>>);

struct Counts {
    line: PacketCounts,
    tally: Tally,
    /// In and out.
    bytes: [ErrandBytes; 2],
    has_queue: bool,
    main_loop: Duration,
    is_short: bool,
}

impl Periods {
    pub fn close_one(&mut self, stage: &mut Stage) {
        let (world, builders) = (&stage.network.world, stage.network.builders);
        let counts = (0..builders).map(|it| world.host(it)).map(|host| Counts {
            line: host.packet_counts(),
            tally: host.tally,
            bytes: [
                host.node().and_then(|node| Some(node.errand_bytes()?[0])).unwrap_or_default(),
                host.sent,
            ],
            has_queue: host.line_idle_at() > world.now() + QUEUEING,
            main_loop: host.usage().main_loop,
            is_short: host.node().is_some_and(|node| node.strain().is_short),
        });
        self.0.push(counts.collect());
        let (period, first_slow) =
            (self.0.len() - 1, builders - stage.plan.trouble.slowed(builders));
        for (name, group) in [("builders", 0..first_slow), ("slowed", first_slow..builders)] {
            if period == 0 || group.is_empty() {
                continue;
            }
            let rate = |count: &dyn Fn(&Counts) -> u64| self.rate(period, group.clone(), count);
            let errands = Errand::ALL.map(|(it, name)| {
                let [into, out] = [0, 1].map(|way| rate(&|all| all.bytes[way].of(it)) / 1e3);
                format!("{name} {:.0} ({into:.0}/{out:.0})", rate(&|all| all.tally.0[it as usize]))
            });
            stage.notes.push(format!(
                "{:2} s, {name}: {:.0} packets a second, {:.0} dropped, {:.0} dials, {} with a queue, {} short, {:.3} of a core. Packets (kB in/out): {}",
                period as u64 * PERIOD_S,
                rate(&|all| all.line.offered),
                rate(&|all| all.line.dropped),
                rate(&|all| all.line.dials),
                self.0[period][group.clone()].iter().filter(|it| it.has_queue).count(),
                self.0[period][group.clone()].iter().filter(|it| it.is_short).count(),
                rate(&|all| all.main_loop.as_micros() as u64) / 1e6,
                errands.join(", "),
            ));
        }
    }

    /// A builder's packets a second, in the last calm period.
    pub fn need_of(&self, builder: usize) -> f64 {
        self.rate((CALM_S / PERIOD_S) as usize, builder..builder + 1, &|all| all.line.offered)
    }

    /// The part of that period for which its main loop worked.
    pub fn time_of(&self, builder: usize) -> f64 {
        let micros = |all: &Counts| all.main_loop.as_micros() as u64;
        self.rate((CALM_S / PERIOD_S) as usize, builder..builder + 1, &micros) / 1e6
    }

    pub fn judge(&self, stage: &mut Stage) {
        let (trouble, builders) = (stage.plan.trouble, stage.network.builders);
        let [calm, ends, _] = trouble.seconds().map(|at| (at / PERIOD_S) as usize);
        let (last, first_slow) = (self.0.len() - 1, builders - trouble.slowed(builders));
        if calm == 0 || last <= calm {
            return;
        }
        let most = |periods: std::ops::RangeInclusive<usize>, group: std::ops::Range<usize>| {
            let rates = periods.map(|it| self.rate(it, group.clone(), &|all| all.line.offered));
            rates.fold(0.0, f64::max)
        };
        let queueing = self.0[last].iter().filter(|it| it.has_queue).count();
        stage.figures.extend([
            ("builder_packets_per_s_before", most(calm..=calm, 0..builders)),
            ("builder_packets_per_s_at_worst", most(calm + 1..=last, 0..builders)),
            ("builders_with_a_queue_at_the_end", queueing as f64),
        ]);
        if queueing > 0 {
            stage.violations.push(format!("{queueing} builders end with a queue"));
        }
        if trouble.is_of_time() {
            let short = |period: usize| self.0[period].iter().filter(|it| it.is_short).count();
            stage
                .figures
                .insert("builders_short_when_the_trouble_ends", short(ends.min(last)) as f64);
            if short(last) > 0 {
                stage.violations.push(format!("{} builders end short of time", short(last)));
            }
        }
        if trouble != Trouble::SomeSlow {
            return;
        }
        for (figure, group, until, limit) in [
            ("others_packets_at_worst_over_before", 0..first_slow, last, MOST_GROWTH),
            ("slowed_packets_at_worst_over_before", first_slow..builders, ends.min(last), 1.0),
        ] {
            let growth = most(calm + 1..=until, group.clone()) / most(calm..=calm, group);
            stage.figures.insert(figure, growth);
            if growth > limit {
                stage.violations.push(format!("{figure} is {growth:.2}, over {limit}"));
            }
        }
    }

    /// The mean of a group of builders in one period, a second.
    fn rate(
        &self,
        period: usize,
        group: std::ops::Range<usize>,
        count: &dyn Fn(&Counts) -> u64,
    ) -> f64 {
        let [before, after] =
            [period - 1, period].map(|at| self.0[at][group.clone()].iter().map(count).sum::<u64>());
        (after - before) as f64 / (group.len() as u64 * PERIOD_S) as f64
    }
}
