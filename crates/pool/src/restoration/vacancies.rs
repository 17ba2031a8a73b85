//! Notices when a transaction that lost a conflict here could now get in, without remembering that
//! transaction.
//!
//! The store of displaced packages is bounded, and never holds what was refused. But a transaction
//! that has won a conflict is marked with one bit while it is pooled. When such a *winner* leaves,
//! its coins and its ancestors' become cheaper to spend. Any other member of its cluster counts too,
//! since the loser may only have lacked room there. We call those *vacancies*, and ask other
//! pools who spends them.

use ferro_chain::{ChainView, OutPoint, Tx};

use super::Vacated;
use super::store::{Obstacle, ObstacleKind};
use crate::graph::{Stage, TxSlot};
use crate::{Pool, Refusal};

/// The most coins that one call of [`Pool::take_vacancies`] names. It stops one
/// replacement of a transaction with thousands of inputs from costing every link a long question.
pub const MAX_VACANCIES: usize = 512;
/// The transactions that are remembered between two such calls. This bounds the work of one.
const HOLDER_BYTES: u32 = 1 << 20;

/// Where it has become cheaper to get in.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Vacancies {
    /// The coins. A loser spends one of them, or joins the cluster that one comes from.
    pub coins: Vec<OutPoint>,
    /// Whether there were too many to remember.
    pub is_partial: bool,
}

impl Pool {
    /// Notes that a package which other pools hold was refused here.
    pub fn note_loser(&mut self, refusal: &Refusal) {
        for txid in &refusal.conflicts {
            if let Some(slot) = self.slot_of(txid) {
                self.graph.payload_mut(slot).is_winner = true;
            }
        }
    }

    /// Notes vacancies in a pool that is nearer to the builders. Where this pool dropped the spender, it
    /// has no answer and no winner of its own, so it passes the question on.
    pub fn note_vacant_ahead(&mut self, coins: &[OutPoint]) {
        for coin in coins {
            if self.is_barred(coin) && self.vacated.coins.len() <= MAX_VACANCIES {
                self.vacated.coins.insert(*coin);
            }
        }
    }

    /// Whether [`take_vacancies`](Self::take_vacancies) has anything to look at.
    pub fn has_vacancies(&self) -> bool {
        !self.vacated.holders.is_empty() || !self.vacated.coins.is_empty()
    }

    /// The coins that winners have given up since the last call, except those whose new spender
    /// pays at least as much. So a loop of fee bumps yields none.
    pub fn take_vacancies(&mut self, chain: &dyn ChainView) -> Vacancies {
        let Vacated { holders, mut coins, has_overflowed, .. } = std::mem::take(&mut self.vacated);
        for (tx, level) in holders.into_values() {
            let is_cheaper = |coin: &OutPoint| {
                self.level(Obstacle::At(coin.txid, ObstacleKind::Spender(coin.vout))) < level
                    && (self.contains(&coin.txid) || chain.coin(coin).is_some())
            };
            let mut spent = tx.outpoints().peekable();
            // A transaction that is still here holds all its coins at one level.
            if !self.contains(&tx.txid()) || spent.peek().is_some_and(is_cheaper) {
                coins.extend(spent.filter(is_cheaper).take(MAX_VACANCIES + 1 - coins.len()));
            }
        }
        let is_partial = has_overflowed || coins.len() > MAX_VACANCIES;
        Vacancies { coins: coins.into_iter().take(MAX_VACANCIES).collect(), is_partial }
    }

    /// Whether `newcomers` count as winners once they have replaced what `stage` removes. A plain
    /// fee bump does not, because anything that displaces it would have displaced the old version
    /// too.
    pub(crate) fn are_winners<'a>(
        &self,
        stage: &Stage,
        newcomers: impl ExactSizeIterator<Item = &'a Tx>,
    ) -> bool {
        match self.plainly_bumped(stage, newcomers) {
            Some(victim) => self.graph.payload(victim).is_winner,
            None => stage.removed().next().is_some(),
        }
    }

    /// The coins of what `stage` removes, each with the level at which it is held.
    pub(crate) fn held_coins(&self, stage: &Stage) -> Vec<(OutPoint, u64)> {
        let coins_of = |slot| {
            let level = self.level_at(slot, ObstacleKind::Spender(0));
            self.tx_at(slot).outpoints().map(move |coin| (coin, level))
        };
        stage.removed().flat_map(coins_of).collect()
    }

    /// Call this after a package has replaced the holders of these coins. If it won by the fees of other
    /// members than those that took a coin, or a place in its cluster, the loser may outbid those at once.
    pub(crate) fn note_cheaper(&mut self, held: Vec<(OutPoint, u64)>) {
        for (coin, level) in held {
            let is_contested = self.spender_of(&coin).is_some() || self.contains(&coin.txid);
            if is_contested
                && self.limits.defences.restoration
                && self.vacated.coins.len() <= MAX_VACANCIES
                && self.level(Obstacle::At(coin.txid, ObstacleKind::Spender(coin.vout))) < level
            {
                self.vacated.coins.insert(coin);
            }
        }
    }

    /// Call this before `slot` leaves, for any reason but a block that confirms it.
    pub(crate) fn note_departure(&mut self, slot: TxSlot) {
        let cluster = self.graph.cluster(slot);
        let is_winner = |member| self.graph.payload(member).is_winner;
        if !cluster.slots(cluster.all()).any(is_winner) || !self.limits.defences.restoration {
            return;
        }
        let family = cluster.members[cluster.position_of(slot)].ancestors;
        for holder in cluster.slots(family) {
            let tx = &self.graph.payload(holder).tx;
            let level = self.level_at(holder, ObstacleKind::Spender(0));
            let Vacated { holders, bytes, has_overflowed, .. } = &mut self.vacated;
            if let Some((_, highest)) = holders.get_mut(&tx.txid()) {
                *highest = level.max(*highest);
            } else if *bytes < HOLDER_BYTES {
                *bytes += tx.size();
                holders.insert(tx.txid(), (tx.clone(), level));
            } else {
                *has_overflowed = true;
                return;
            }
        }
    }
}
