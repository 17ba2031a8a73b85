//! Payments that a silent relay offers before any honest node has them.

use std::time::Duration;

use ferro_attack::Kind;
use ferro_chain::Tx;
use ferro_chain::wallet::TxBuilder;

use super::Script;
use crate::stage::{Role, Stage};

/// Long enough for the offer to reach every neighbour, and for each to ask.
const HEAD_START: Duration = Duration::from_millis(500);

/// A withholder does harm only if it is asked first. With ordinary traffic that is a race, which it may
/// never win at a builder. Here it always does: the silent relays get each payment before the wallet's node.
#[derive(Default)]
pub(super) struct Bait {
    next_at: Duration,
    payment: Option<Vec<Tx>>,
}

impl Script for Bait {
    fn step(&mut self, stage: &mut Stage) {
        if stage.elapsed() < self.next_at {
            return;
        }
        self.next_at += HEAD_START;
        if let Some(payment) = self.payment.take() {
            stage.submit(stage.network.nodes - 1, &payment);
            stage.watch("offered first by a silent relay", Role::Promised, payment);
        } else if stage.elapsed() + HEAD_START < stage.duration() {
            let payment = vec![TxBuilder::new([stage.coin()]).fee_sat(10_000).build()];
            let hosts = (stage.network.nodes..).zip(stage.network.attackers.clone());
            for (host, _) in hosts.filter(|(_, kind)| *kind == Kind::Withhold) {
                stage.submit(host, &payment);
            }
            self.payment = Some(payment);
        }
    }
}
