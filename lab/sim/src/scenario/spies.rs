//! Spies pool what they have heard, and blame each payment on the node that first told any of them.

use ferro_chain::Tx;

use super::Script;
use super::payments::Payments;
use crate::engine::Process;
use crate::stage::Stage;

const PAYMENTS_PER_S: u32 = 50;
/// Each figure, and the percentage of all nodes whose notes it uses. The other spies are as good as honest.
const RINGS: [(&str, usize); 2] =
    [("share_of_sources_named_by_5_percent", 5), ("share_of_sources_named_by_20_percent", 20)];

pub(super) struct Spies {
    payments: Payments,
}

impl Default for Spies {
    fn default() -> Self {
        Self { payments: Payments::new(PAYMENTS_PER_S) }
    }
}

impl Script for Spies {
    fn step(&mut self, stage: &mut Stage) {
        self.payments.step(stage);
    }

    fn finish(&mut self, stage: &mut Stage) {
        let world = &stage.network.world;
        let hosts = world.contacts().len();
        let spies =
            (stage.network.nodes..hosts).filter_map(|host| match world.host(host).process() {
                Some(Process::Hostile(spy)) => Some(spy),
                _ => None,
            });
        for (figure, percent) in RINGS {
            let is_named = |(source, payment): &&(usize, Tx)| {
                let ring = spies.clone().take(hosts * percent / 100);
                let first = ring.filter_map(|spy| spy.first_sighting(payment)).min();
                first.is_some_and(|sighting| sighting.from == world.contacts()[*source].id)
            };
            let named = self.payments.made.iter().filter(is_named).count();
            stage.figures.insert(figure, named as f64 / self.payments.made.len() as f64);
        }
    }
}
