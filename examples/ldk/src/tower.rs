//! Signs the justice for each state that a peer revokes, for ferro to keep armed.

use std::sync::{Arc, Mutex};

use bitcoin::{ScriptBuf, Transaction};
use lightning::chain::chaininterface::{ConfirmationTarget, FeeEstimator};
use lightning::chain::channelmonitor::ChannelMonitor;
use lightning::ln::chan_utils::CommitmentTransaction;
use lightning::ln::channelmanager::BREAKDOWN_TIMEOUT;
use lightning::ln::types::ChannelId;
use lightning::sign::InMemorySigner;

use crate::{Ferro, Justice};

/// Nobody knows what a block will cost when the cheat comes, so the ladder goes up to 1,024 times today's price.
const FEERATE_FACTORS: [u64; 6] = [1, 4, 16, 64, 256, 1_024];

/// Turns a monitor's updates into ladders of justice transactions.
pub struct Tower {
    ferro: Arc<Ferro>,
    payout: ScriptBuf,
    /// The peers' commitments, until they give us the secrets that revoke them.
    unrevoked: Mutex<Vec<(ChannelId, CommitmentTransaction)>>,
}

impl Tower {
    /// The justice goes to `ferro`, and pays `payout`.
    pub fn new(ferro: Arc<Ferro>, payout: ScriptBuf) -> Self {
        Self { ferro, payout, unrevoked: Mutex::default() }
    }

    /// Takes a monitor that has changed, with any new commitments of its peer.
    pub fn update(
        &self,
        monitor: &ChannelMonitor<InMemorySigner>,
        commitments: impl IntoIterator<Item = CommitmentTransaction>,
    ) {
        let mut unrevoked = self.unrevoked.lock().unwrap();
        let has_stake = |commitment: &CommitmentTransaction| {
            commitment.trust().revokeable_output_index().is_some()
        };
        unrevoked.extend(
            commitments
                .into_iter()
                .filter(has_stake)
                .map(|commitment| (monitor.channel_id(), commitment)),
        );
        unrevoked.retain(|(channel, commitment)| {
            let is_own = *channel == monitor.channel_id();
            let Some(rungs) = is_own.then(|| self.sign(monitor, commitment)).flatten() else {
                return true;
            };
            if !rungs.is_empty() {
                let funding =
                    commitment.trust().built_transaction().transaction.input[0].previous_output;
                // The cheat can take its output after the delay. Half of that leaves time for the top rung.
                self.ferro.arm(Justice { funding, rungs, blocks: BREAKDOWN_TIMEOUT / 2 });
            }
            false
        });
    }

    /// `None` until the commitment is revoked. Rungs that would leave only dust are left out.
    fn sign(
        &self,
        monitor: &ChannelMonitor<InMemorySigner>,
        commitment: &CommitmentTransaction,
    ) -> Option<Vec<Transaction>> {
        let (number, commitment) = (commitment.commitment_number(), commitment.trust());
        let stake = commitment.built_transaction().transaction.output
            [commitment.revokeable_output_index()?]
        .value;
        let sat_per_kw =
            self.ferro.get_est_sat_per_1000_weight(ConfirmationTarget::UrgentOnChainSweep);
        let build = |factor| {
            commitment
                .build_to_local_justice_tx(factor * u64::from(sat_per_kw), self.payout.clone())
                .ok()
        };
        let rungs = FEERATE_FACTORS.into_iter().map_while(build);
        rungs
            .filter(|tx| tx.output[0].value >= self.payout.minimal_non_dust())
            .map(|tx| monitor.sign_to_local_justice_tx(tx, 0, stake.to_sat(), number).ok())
            .collect()
    }
}
