//! Bodies that the store has lost. Each is fetched and stored again, and the chain goes on meanwhile.

use std::sync::Arc;

use super::{Chain, HeaderId, HeldBody};
use crate::store::LostBodies;
use crate::{Block, StoreError};

/// A move that needs a lost body is tried this often, a tick apart. If no peer has sent the body by
/// then, the only way to the best branch is to fetch the whole chain again.
const TRIES_FOR_A_BODY: u32 = 5;

#[derive(Default)]
pub(super) struct Mending {
    pub(super) lost: LostBodies,
    /// How many moves in a row have failed for want of a body.
    pub(super) failed_moves: u32,
}

impl Mending {
    pub(super) fn is_last_try(&self) -> bool {
        self.failed_moves + 1 >= TRIES_FOR_A_BODY
    }
}

impl Chain {
    /// Up to `limit` blocks whose bodies are lost, and that are in the active chain or on the way to the
    /// best block. [`add_block`](Self::add_block) takes them again.
    pub fn lost_bodies(&self, limit: usize) -> Vec<HeaderId> {
        let lost = self.mending.lost.lock();
        let ids = lost.iter().filter_map(|hash| self.tree.find(hash));
        let is_wanted = |id: &HeaderId| {
            self.tree[*id].has_body() && (self.is_active(*id) || self.tree.leads_to(*id, self.best))
        };
        ids.filter(is_wanted).take(limit).collect()
    }

    /// Whether the tip waits for one of those.
    pub fn awaits_lost_body(&self) -> bool {
        self.mending.failed_moves > 0 && !self.is_settled()
    }

    /// The damage that the store has met, on any thread, if only a restart can mend it.
    pub fn damage(&self) -> Option<StoreError> {
        self.coins.store.damage()
    }

    /// Takes the store for damaged, so that the next start fetches the chain again. Returns that error.
    pub fn give_up(&self, why: &'static str) -> StoreError {
        self.coins.store.give_up(why)
    }

    /// Whether the store has met damage of either kind, which has not been mended.
    pub fn is_damaged(&self) -> bool {
        self.damage().is_some() || !self.lost_bodies(1).is_empty()
    }

    /// Keeps `block` if its body was lost.
    pub(super) fn mend(&mut self, id: HeaderId, block: &Arc<Block>) {
        if self.mending.lost.lock().remove(&block.hash()) && self.tree[id].has_body() {
            let body = HeldBody {
                block: block.clone(),
                verified: Vec::new(),
                is_saved: false,
                age_ticks: 0,
            };
            self.held.insert(id, body);
            self.tree.restore_changed(vec![id]);
            self.mending.failed_moves = 0;
        }
    }
}
