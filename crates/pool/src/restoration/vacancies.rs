//! Noticing that something which lost here could now get in, without remembering what it was.
//!
//! The store keeps only so much, and never what was refused. But every loser had a winner, and that
//! takes one bit to remember, for as long as it stays. When a winner leaves, its coins and its
//! ancestors' have become cheaper to spend, and other pools can be asked who spends them.

use std::collections::BTreeMap;

use ferro_chain::{ChainView, OutPoint, Tx};

use super::store::{Gate, Obstacle};
use crate::graph::{Slot, Stage};
use crate::{Pool, Refusal};

/// The most coins that are remembered between two calls of [`Pool::take_vacancies`]. It stops one
/// replacement of a transaction with thousands of inputs from costing every link a long question.
pub const MAX_VACANCIES: usize = 512;

/// The coins that winners have left, each with the level at which it was held.
#[derive(Default)]
pub(crate) struct Vacated {
    levels: BTreeMap<OutPoint, u64>,
    has_overflowed: bool,
}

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

    /// Whether [`take_vacancies`](Self::take_vacancies) has anything to look at.
    pub fn has_vacancies(&self) -> bool {
        !self.vacated.levels.is_empty()
    }

    /// The coins that winners have left since the last call, unless they are held as dearly again.
    /// So a bump loop leaves none, however long it is.
    pub fn take_vacancies(&mut self, chain: &dyn ChainView) -> Vacancies {
        let Vacated { levels, has_overflowed } = std::mem::take(&mut self.vacated);
        let is_cheaper = |(coin, level): &(OutPoint, u64)| {
            self.level(Gate::At(coin.txid, Obstacle::Spender(coin.vout))) < *level
                && (self.contains(&coin.txid) || chain.coin(coin).is_some())
        };
        let coins = levels.into_iter().filter(is_cheaper).map(|(coin, _)| coin).collect();
        Vacancies { coins, is_partial: has_overflowed }
    }

    /// Whether `newcomers` are winners once they have taken the place of what `stage` removes.
    /// Whatever removes a plain bump would have removed its victim, so that makes no winner.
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

    /// Call this before `slot` leaves, for any reason but a block that confirms it.
    pub(crate) fn note_departure(&mut self, slot: Slot) {
        if !self.graph.payload(slot).is_winner || !self.limits.defences.restoration {
            return;
        }
        let cluster = self.graph.cluster(slot);
        let family = cluster.members[cluster.position_of(slot)].ancestors;
        for holder in cluster.slots(family) {
            if self.vacated.has_overflowed {
                return;
            }
            let level = self.level_at(holder, Obstacle::Spender(0));
            let Vacated { levels, has_overflowed } = &mut self.vacated;
            for coin in self.graph.payload(holder).tx.outpoints() {
                *has_overflowed = levels.len() == MAX_VACANCIES;
                if *has_overflowed {
                    break;
                }
                let highest = levels.entry(coin).or_default();
                *highest = level.max(*highest);
            }
        }
    }
}
