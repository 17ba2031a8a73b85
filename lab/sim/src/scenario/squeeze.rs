//! Every builder has twice the packets that it needs. For a while a tenth of them have half, and the load never changes.

use std::time::Duration;

use super::Script;
use crate::engine::PacketCounts;
use crate::stage::Stage;

const SECOND: Duration = Duration::from_secs(1);
/// When each step is due, in seconds.
const STEPS: [(u32, Step); 4] =
    [(5, Step::Measure), (15, Step::Squeeze), (30, Step::Release), (RECOVERED_S, Step::Recovered)];
/// Packages are timed from then on.
pub(super) const RECOVERED_S: u32 = 60;
/// What a builder has for each packet that it needs: as a rule, and while it is squeezed.
const ROOM: [f64; 2] = [2.0, 0.5];
/// Its queue holds the packets that it needs in this time.
const QUEUE: Duration = Duration::from_secs(4);

#[derive(Clone, Copy)]
enum Step {
    Measure,
    Squeeze,
    Release,
    Recovered,
}

#[derive(Default)]
pub(super) struct Squeeze {
    steps_taken: usize,
    /// Each builder's packets a second, while all was calm.
    needs: Vec<f64>,
    /// The first builder's counts, while packages are timed.
    timed_from: Option<PacketCounts>,
}

impl Script for Squeeze {
    fn step(&mut self, stage: &mut Stage) {
        if let Some(before) = self.timed_from.take_if(|_| stage.elapsed() >= stage.duration()) {
            self.report(stage, before);
        }
        let next = STEPS.get(self.steps_taken).filter(|(at, _)| *at * SECOND <= stage.elapsed());
        let Some(&(_, step)) = next else { return };
        self.steps_taken += 1;
        let (builders, world) = (stage.network.builders, &mut stage.network.world);
        match step {
            Step::Measure => {
                (0..builders).for_each(|it| world.host_mut(it).limit_packets(f64::INFINITY, QUEUE))
            }
            Step::Squeeze => {
                let offered = (0..builders).map(|it| world.host(it).packet_counts().offered);
                let calm_s = f64::from(STEPS[1].0 - STEPS[0].0);
                self.needs = offered.map(|packets| packets as f64 / calm_s).collect();
                self.limit(stage, builders.div_ceil(10));
            }
            Step::Release => self.limit(stage, 0),
            Step::Recovered => self.timed_from = Some(world.host(0).packet_counts()),
        }
    }
}

impl Squeeze {
    fn limit(&self, stage: &mut Stage, squeezed: usize) {
        for (builder, need) in self.needs.iter().enumerate() {
            let room = ROOM[usize::from(builder < squeezed)];
            stage.network.world.host_mut(builder).limit_packets(room * need, QUEUE.div_f64(room));
        }
    }

    fn report(&self, stage: &mut Stage, before: PacketCounts) {
        let world = &stage.network.world;
        let is_full = |it: &usize| world.host(*it).line_idle_at() > world.now() + SECOND;
        let full = (0..stage.network.builders).filter(is_full).count();
        let (after, span_s) = (
            world.host(0).packet_counts(),
            (stage.duration() - RECOVERED_S * SECOND).as_secs_f64(),
        );
        stage.figures.extend([
            ("builders_queueing_over_a_second_at_the_end", full as f64),
            ("squeezed_builder_packets_per_s_before", self.needs[0]),
            ("squeezed_builder_packets_dropped", after.dropped as f64),
            (
                "squeezed_builder_packets_per_s_after",
                (after.offered - before.offered) as f64 / span_s,
            ),
            ("squeezed_builder_dials_per_s_after", (after.dials - before.dials) as f64 / span_s),
        ]);
    }
}
