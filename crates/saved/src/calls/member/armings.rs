//! The latest armings, which a router may not have heard of.
//!
//! A bump ends an armed record only if it was sent in the knowledge of that record. A wallet may arm through one gateway
//! and at once bump through another. Such a call is void, so that its gateway sends it again with a higher `after`.

use std::collections::{BTreeMap, VecDeque};

use ferro_chain::{OutPoint, Tx, Txid};

use crate::BatchId;
use crate::calls::Calls;
use crate::record::Record;

/// Several seconds of the fastest arming. A gateway hears of each entry much sooner.
const MAX_STAKES: usize = 1 << 17;

/// By their stakes, the index that the leader had applied when it judged them.
#[derive(Default)]
pub(super) struct Armings {
    judged_at: BTreeMap<Stake, u64>,
    in_order: VecDeque<(Stake, u64)>,
}

/// What a bump must spend to end one: a coin, or with no output's number any coin of a missing parent.
type Stake = (Txid, Option<u32>);

impl Armings {
    /// Whether `call` may end one that is among the `applied` entries, and not among those up to `after`.
    pub fn has_missed(&self, (call, after): (&Record, u64), applied: u64) -> bool {
        let coins = call.all_txs().flat_map(Tx::outpoints);
        let mut stakes = coins.flat_map(|coin| [(coin.txid, Some(coin.vout)), (coin.txid, None)]);
        stakes.any(|it| self.judged_at.get(&it).is_some_and(|at| (after..applied).contains(at)))
    }
}

impl Calls {
    /// Whether an earlier call of an arming's batch must be sent again.
    pub(crate) fn is_halted(&self, batch: BatchId) -> bool {
        self.line.is_halted(batch)
    }

    /// This leader has proposed an arming, whose transactions spend from these missing parents or else these coins.
    pub(crate) fn note_arming(
        &mut self,
        judged_at: u64,
        awaited: &[Txid],
        coins: impl Iterator<Item = OutPoint>,
    ) {
        let armings = &mut self.member.armings;
        let coins = coins.map(|coin| (coin.txid, Some(coin.vout)));
        for stake in awaited.iter().map(|txid| (*txid, None)).chain(coins) {
            armings.judged_at.insert(stake, judged_at);
            armings.in_order.push_back((stake, judged_at));
            if armings.in_order.len() > MAX_STAKES
                && let Some((oldest, at)) = armings.in_order.pop_front()
                && armings.judged_at.get(&oldest) == Some(&at)
            {
                armings.judged_at.remove(&oldest);
            }
        }
    }
}
