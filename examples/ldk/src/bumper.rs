//! Pays for zero-fee commitments, and outbids whatever pins them.

use std::collections::HashMap;
use std::sync::Arc;

use bitcoin::Transaction;
use lightning::chain::ClaimId;
use lightning::events::bump_transaction::BumpTransactionEvent;
use lightning::events::bump_transaction::sync::{BumpTransactionEventHandlerSync, WalletSync};
use lightning::sign::KeysManager;

use crate::{Ferro, Log, Submission, Wallet};

/// The most that a close will bid: 500 sat/vB. Choose yours from what the channel has at stake.
pub(crate) const MAX_SAT_PER_KW: u32 = 125_000;

type Coins = WalletSync<Arc<Wallet>, &'static Log>;

/// Hands [`BumpTransactionEvent`]s to LDK's own handler, at a feerate that wins.
pub struct Bumper {
    handler:
        BumpTransactionEventHandlerSync<Arc<Ferro>, Box<Coins>, Arc<KeysManager>, &'static Log>,
    /// The latest event of each close, at the feerate last bid. Without it, LDK's next bump would
    /// start low again and be told the price of replacing our own package.
    closes: HashMap<ClaimId, BumpTransactionEvent>,
}

impl Bumper {
    /// Fees come from `wallet`, and packages go to `ferro`.
    pub fn new(ferro: Arc<Ferro>, wallet: Arc<Wallet>, keys: Arc<KeysManager>) -> Self {
        let coins = Box::new(WalletSync::new(wallet, &Log));
        Self {
            handler: BumpTransactionEventHandlerSync::new(ferro, coins, keys, &Log),
            closes: HashMap::new(),
        }
    }

    /// Has LDK build, sign and broadcast what the event asks for.
    pub fn handle(&mut self, mut event: BumpTransactionEvent) {
        if let Some(close) = Close::of(&mut event) {
            let claim = close.claim;
            if let Some(earlier) = self.closes.get_mut(&claim).and_then(Close::of) {
                *close.sat_per_kw = (*close.sat_per_kw).max(*earlier.sat_per_kw);
            }
            self.closes.insert(claim, event.clone());
        }
        self.handler.handle_event(&event);
    }

    /// If this was a close that lacked only fee, has LDK make it again with the shortfall added.
    pub fn outbid(&mut self, submission: &Submission) {
        let Some(shortfall_sat) =
            submission.refusal.as_ref().and_then(|refusal| refusal.shortfall_sat)
        else {
            return;
        };
        let weight: u64 = submission.txs.iter().map(|tx| tx.weight().to_wu()).sum();
        let raise = u32::try_from((shortfall_sat * 1_000).div_ceil(weight)).unwrap_or(u32::MAX);

        for event in self.closes.values_mut() {
            let Some(close) = Close::of(event) else { continue };
            let bid = close.sat_per_kw.saturating_add(raise);
            if submission.txs.contains(close.commitment) && bid <= MAX_SAT_PER_KW {
                *close.sat_per_kw = bid;
                self.handler.handle_event(event);
            }
        }
    }
}

/// The parts of a [`BumpTransactionEvent::ChannelClose`] that bidding needs.
struct Close<'a> {
    claim: ClaimId,
    commitment: &'a Transaction,
    sat_per_kw: &'a mut u32,
}

impl<'a> Close<'a> {
    fn of(event: &'a mut BumpTransactionEvent) -> Option<Self> {
        match event {
            BumpTransactionEvent::ChannelClose {
                claim_id,
                commitment_tx: commitment,
                package_target_feerate_sat_per_1000_weight: sat_per_kw,
                ..
            } => Some(Self { claim: *claim_id, commitment, sat_per_kw }),
            BumpTransactionEvent::HTLCResolution { .. } => None,
        }
    }
}
