//! Spies pool what they have heard, and blame each payment on the node that first told any of them.

use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::TxBuilder;
use rand::Rng;

use super::Script;
use crate::engine::Process;
use crate::stage::{Role, Stage};

const PAY_EVERY: Duration = Duration::from_millis(20);
/// Each figure, and the percentage of all nodes whose notes it uses. The other spies are as good as honest.
const RINGS: [(&str, usize); 2] =
    [("share_of_sources_named_by_5_percent", 5), ("share_of_sources_named_by_20_percent", 20)];

#[derive(Default)]
pub(super) struct Spies {
    /// Each with its source.
    payments: Vec<(usize, Tx)>,
    next_payment: Duration,
}

impl Script for Spies {
    fn step(&mut self, stage: &mut Stage) {
        while self.next_payment < stage.elapsed().min(stage.duration()) {
            self.next_payment += PAY_EVERY;
            let source = stage.rng.random_range(stage.wallet_nodes[0]..stage.network.nodes);
            let payment = TxBuilder::new([stage.coin()]).fee_sat(10_000).build();
            stage.submit(source, std::slice::from_ref(&payment));
            stage.watch("spied on", Role::Promised, vec![payment.clone()]);
            self.payments.push((source, payment));
        }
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
            let named = self.payments.iter().filter(is_named).count();
            stage.figures.insert(figure, named as f64 / self.payments.len() as f64);
        }
    }
}
