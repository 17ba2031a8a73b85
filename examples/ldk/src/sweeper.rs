//! Moves what closed channels return into the wallet.

use std::sync::Arc;

use bitcoin::secp256k1::Secp256k1;
use bitcoin::{BlockHash, Transaction};
use lightning::chain::chaininterface::{BroadcasterInterface, ConfirmationTarget, FeeEstimator};
use lightning::sign::{KeysManager, OutputSpender, SpendableOutputDescriptor};

use crate::bumper::MAX_SAT_PER_KW;
use crate::{Ferro, Submission, Wallet};

/// LDK names spendable outputs only once, so they are kept until ferro has saved their sweep.
pub struct Sweeper {
    ferro: Arc<Ferro>,
    wallet: Arc<Wallet>,
    keys: Arc<KeysManager>,
    sweeps: Vec<Sweep>,
}

struct Sweep {
    outputs: Vec<SpendableOutputDescriptor>,
    tried_at: Option<BlockHash>,
    /// What was bid, and after a refusal what its quote asks for. An estimate can be a little short of that.
    sat_per_kw: u32,
    /// The transaction that has yet to get an answer.
    sent: Option<Transaction>,
}

impl Sweeper {
    /// Sweeps go to `ferro`, and pay `wallet`.
    pub fn new(ferro: Arc<Ferro>, wallet: Arc<Wallet>, keys: Arc<KeysManager>) -> Self {
        Self { ferro, wallet, keys, sweeps: Vec::new() }
    }

    /// Takes the outputs of one event.
    pub fn add(&mut self, outputs: Vec<SpendableOutputDescriptor>) {
        self.sweeps.push(Sweep { outputs, tried_at: None, sat_per_kw: 0, sent: None });
    }

    /// Makes each sweep that is due, at the present feerate or its quote. One that fails is due after the next block.
    pub fn broadcast(&mut self, tip: BlockHash) {
        let estimate =
            self.ferro.get_est_sat_per_1000_weight(ConfirmationTarget::OutputSpendingFee);
        // LDK pays by weight, and a node rounds that up to whole vbytes, which adds under a hundredth.
        let estimate = estimate + estimate.div_ceil(100);
        let is_due = |sweep: &&mut Sweep| sweep.sent.is_none() && sweep.tried_at != Some(tip);
        for sweep in self.sweeps.iter_mut().filter(is_due) {
            let (outputs, to) = (Vec::from_iter(&sweep.outputs), self.wallet.script());
            let sat_per_kw = estimate.max(sweep.sat_per_kw);
            let secp = Secp256k1::new();
            let tx =
                self.keys.spend_spendable_outputs(&outputs, vec![], to, sat_per_kw, None, &secp);
            (sweep.tried_at, sweep.sent) = (Some(tip), tx.ok());
            sweep.sat_per_kw = if sweep.sent.is_some() { sat_per_kw } else { 0 };
            match &sweep.sent {
                Some(tx) => self.ferro.broadcast_transactions(&[tx]),
                None => tracing::warn!("some outputs cannot pay for their own sweep yet"),
            }
        }
    }

    /// Takes ferro's answer to any package.
    pub fn note(&mut self, submission: &Submission) {
        self.sweeps.retain_mut(|sweep| {
            let Some(tx) = sweep.sent.take_if(|tx| submission.txs.contains(tx)) else {
                return true;
            };
            let Some(refusal) = &submission.refusal else { return false };
            let raise = (refusal.shortfall_sat.unwrap_or(0) * 1_000).div_ceil(tx.weight().to_wu());
            let bid = sweep.sat_per_kw.saturating_add(raise.try_into().unwrap_or(u32::MAX));
            sweep.sat_per_kw = bid.min(MAX_SAT_PER_KW);
            true
        });
    }
}
