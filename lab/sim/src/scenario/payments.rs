//! Timed payments from relays all over the network. They have version 3, by which a selective dropper knows them.

use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::TxBuilder;
use rand::Rng;

use super::Script;
use crate::stage::{Role, Stage};

pub(super) struct Payments {
    /// Each with its source.
    pub(super) made: Vec<(usize, Tx)>,
    gap: Duration,
}

impl Payments {
    pub(super) fn new(per_second: u32) -> Self {
        Self { made: Vec::new(), gap: Duration::from_secs(1) / per_second }
    }
}

impl Script for Payments {
    fn step(&mut self, stage: &mut Stage) {
        while self.gap * (self.made.len() as u32) < stage.elapsed().min(stage.duration()) {
            let source = stage.rng.random_range(stage.wallet_nodes[0]..stage.network.nodes);
            let payment = TxBuilder::new([stage.coin()]).version(3).fee_sat(10_000).build();
            stage.submit(source, std::slice::from_ref(&payment));
            stage.watch("scattered payments", Role::Promised, vec![payment.clone()]);
            self.made.push((source, payment));
        }
    }
}
