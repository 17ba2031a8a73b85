//! Bodies that the store has lost. Each is fetched and stored again, and the chain goes on meanwhile.

use std::sync::Arc;

use super::{Chain, HeaderId, HeldBody, Worker};
use crate::store::{Loss, LostBodies};
use crate::{Block, ChainStore, StoreError};

#[derive(Default)]
pub(super) struct Mending {
    pub(super) lost: LostBodies,
    /// Whether the last move failed for want of one of those.
    pub(super) has_failed_a_move: bool,
    /// As the store had it at the start.
    pub(super) former_height: u32,
    pub(super) awaits_snapshot: bool,
    pub(super) is_skipping: bool,
}

impl Chain {
    /// Up to `limit` blocks whose bodies are lost, and that are in the active chain or on the way to the
    /// best block. [`add_block`](Self::add_block) takes them again.
    pub fn lost_bodies(&self, limit: usize) -> Vec<HeaderId> {
        let lost = self.mending.lost.lock();
        let ids = lost.keys().filter_map(|hash| self.tree.find(hash));
        let is_wanted = |id: &HeaderId| {
            self.tree[*id].has_body() && (self.is_active(*id) || self.tree.leads_to(*id, self.best))
        };
        ids.filter(is_wanted).take(limit).collect()
    }

    /// How one of those was last found to be lost.
    pub fn loss_of(&self, id: HeaderId) -> Option<Loss> {
        self.mending.lost.lock().get(&self.tree[id].hash()).copied()
    }

    /// Whether the tip waits for one of those.
    pub fn awaits_lost_body(&self) -> bool {
        self.mending.has_failed_a_move && !self.is_settled()
    }

    /// The damage that the store has met, on any thread, if only a restart can mend it.
    pub fn damage(&self) -> Option<StoreError> {
        self.coins.store.damage()
    }

    /// Whether there is any.
    pub fn has_damaged_coins(&self) -> bool {
        self.damage().is_some()
    }

    /// Says whether the tip stays where it is until the store has adopted a snapshot.
    pub fn set_awaits_snapshot(&mut self, awaits_snapshot: bool) {
        self.mending.awaits_snapshot = awaits_snapshot;
    }

    /// Says whether a snapshot is coming so fast that no bodies should be fetched beside it.
    pub fn set_skipping(&mut self, is_skipping: bool) {
        self.mending.is_skipping = is_skipping;
    }

    /// Whether the coins are of use only until others have been made: they are damaged, or the tip awaits a snapshot.
    pub fn awaits_new_coins(&self) -> bool {
        self.mending.awaits_snapshot || self.has_damaged_coins()
    }

    /// The store, for the work on snapshots.
    pub fn store(&self) -> &Arc<dyn ChainStore> {
        &self.coins.store
    }

    /// Has the next start connect the chain again from genesis, without these lost blocks. Returns that error.
    pub fn give_up(&self, why: &'static str, lost: &[HeaderId]) -> StoreError {
        let lost: Vec<_> = lost.iter().map(|id| self.tree[*id].hash()).collect();
        self.coins.store.give_up(why, &lost)
    }

    /// Whether the store had lost its coins at the start, and the best block is lower than its tip was.
    pub fn is_set_back(&self) -> bool {
        self.height_of(self.best) < self.mending.former_height
    }

    /// Whether the store has met damage of either kind, which has not been mended.
    pub fn is_damaged(&self) -> bool {
        self.has_damaged_coins() || !self.lost_bodies(1).is_empty()
    }

    /// Keeps `block` if its body was lost.
    pub(super) fn mend(&mut self, id: HeaderId, block: &Arc<Block>) {
        if self.mending.lost.lock().remove(&block.hash()).is_some() && self.tree[id].has_body() {
            let body = HeldBody {
                block: block.clone(),
                checked: Default::default(),
                is_saved: false,
                age_ticks: 0,
            };
            self.held.insert(id, body);
            self.tree.restore_changed(vec![id]);
            if std::mem::take(&mut self.mending.has_failed_a_move) && self.mover == Worker::Resting
            {
                self.mover = Worker::Idle;
            }
        }
    }
}
