//! Pooled payments that each spend two outputs of blocks that are about to be undone. A reorganization
//! finds nearly all of them joined into one group, and they are bumped while it is planned.

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use rand::seq::{IndexedRandom, SliceRandom};

use crate::stage::Stage;

/// There are as many parents as the traffic has payments in this time, and as many spenders.
const TRAFFIC_S: f64 = 1.0;
/// The bumps for each payment of the traffic: 500 a second at peak.
const BUMP_SHARE: f64 = 1.0 / 6.0;
const SPREADING: Duration = Duration::from_millis(500);
const FEE_SAT: u64 = 5_000;

/// The default has no payments.
#[derive(Default)]
pub(super) struct Web {
    unspent: Vec<Utxo>,
    spenders: Vec<TxBuilder>,
    /// When the spenders will have spread, and the bumps begin.
    spread_at: Duration,
    bumps: u64,
}

impl Web {
    /// Submits the parents, for the next blocks to confirm.
    pub(super) fn start(stage: &mut Stage) -> Self {
        let mut unspent = Vec::new();
        for _ in 0..(stage.plan.tx_per_s() * TRAFFIC_S) as usize {
            let parent = TxBuilder::new([stage.coin()]).outputs(2).fee_sat(FEE_SAT).build();
            unspent.extend([0, 1].map(|vout| Utxo::of(&parent, vout)));
            stage.submit(stage.wallet_nodes[0], &[parent]);
        }
        unspent.shuffle(&mut stage.rng);
        Self { unspent, ..Self::default() }
    }

    /// Submits the spenders, unless that is done. Returns whether they have had time to spread.
    pub(super) fn join(&mut self, stage: &mut Stage) -> bool {
        for coins in std::mem::take(&mut self.unspent).chunks(2) {
            let spender = TxBuilder::new(coins.to_vec()).fee_sat(FEE_SAT);
            stage.submit(stage.wallet_nodes[0], &[spender.build()]);
            self.spenders.push(spender);
            self.spread_at = stage.elapsed() + SPREADING;
        }
        stage.elapsed() >= self.spread_at
    }

    /// Submits the bumps that are due.
    pub(super) fn bump(&mut self, stage: &mut Stage) {
        let elapsed_s = (stage.elapsed() - self.spread_at).as_secs_f64();
        while (self.bumps as f64) < elapsed_s * stage.plan.tx_per_s() * BUMP_SHARE
            && let Some(spender) = self.spenders.choose(&mut stage.rng)
        {
            self.bumps += 1;
            let bump = spender.clone().fee_sat(FEE_SAT + 400 * self.bumps).build();
            stage.submit(stage.wallet_nodes[0], &[bump]);
        }
    }
}
