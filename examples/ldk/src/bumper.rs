//! Pays for zero-fee commitments and their HTLCs, and outbids whatever pins them.

use std::collections::HashMap;
use std::sync::Arc;

use bitcoin::OutPoint;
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
    /// The latest event of each claim, at the feerate last bid. Without it, LDK's next bump would
    /// start low again and be told the price of replacing our own package.
    claims: HashMap<ClaimId, BumpTransactionEvent>,
}

impl Bumper {
    /// Fees come from `wallet`, and packages go to `ferro`.
    pub fn new(ferro: Arc<Ferro>, wallet: Arc<Wallet>, keys: Arc<KeysManager>) -> Self {
        let coins = Box::new(WalletSync::new(wallet, &Log));
        Self {
            handler: BumpTransactionEventHandlerSync::new(ferro, coins, keys, &Log),
            claims: HashMap::new(),
        }
    }

    /// Has LDK build, sign and broadcast what the event asks for.
    pub fn handle(&mut self, mut event: BumpTransactionEvent) {
        let Claim { id, sat_per_kw, .. } = Claim::of(&mut event);
        if let Some(earlier) = self.claims.get_mut(&id).map(Claim::of) {
            *sat_per_kw = (*sat_per_kw).max(*earlier.sat_per_kw);
        }
        self.claims.insert(id, event.clone());
        self.handler.handle_event(&event);
    }

    /// If this was a close or the claim of an HTLC that lacked only fee, has LDK make it again with the shortfall added.
    pub fn outbid(&mut self, submission: &Submission) {
        let Some(shortfall_sat) =
            submission.refusal.as_ref().and_then(|refusal| refusal.shortfall_sat)
        else {
            return;
        };
        let weight: u64 = submission.txs.iter().map(|tx| tx.weight().to_wu()).sum();
        let raise = u32::try_from((shortfall_sat * 1_000).div_ceil(weight)).unwrap_or(u32::MAX);

        for event in self.claims.values_mut() {
            let claim = Claim::of(event);
            let mut inputs = submission.txs.iter().flat_map(|tx| &tx.input);
            let bid = claim.sat_per_kw.saturating_add(raise);
            if inputs.any(|it| claim.coins.contains(&it.previous_output)) && bid <= MAX_SAT_PER_KW {
                *claim.sat_per_kw = bid;
                self.handler.handle_event(event);
            }
        }
    }
}

/// The parts of an event that bidding needs.
struct Claim<'a> {
    id: ClaimId,
    /// A commitment's anchor, or the outputs of HTLCs.
    coins: Vec<OutPoint>,
    sat_per_kw: &'a mut u32,
}

impl<'a> Claim<'a> {
    fn of(event: &'a mut BumpTransactionEvent) -> Self {
        match event {
            BumpTransactionEvent::ChannelClose {
                claim_id,
                anchor_descriptor,
                package_target_feerate_sat_per_1000_weight: sat_per_kw,
                ..
            } => Self { id: *claim_id, coins: vec![anchor_descriptor.outpoint], sat_per_kw },
            BumpTransactionEvent::HTLCResolution {
                claim_id,
                htlc_descriptors: htlcs,
                target_feerate_sat_per_1000_weight: sat_per_kw,
                ..
            } => Self {
                id: *claim_id,
                coins: htlcs.iter().map(|it| it.outpoint()).collect(),
                sat_per_kw,
            },
        }
    }
}
