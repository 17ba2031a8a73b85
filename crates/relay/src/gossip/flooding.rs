//! A trial: pushing bodies instead of offering them, to a few peers (as eth/68 does) or along a
//! tree that repairs itself (as Plumtree does, but judged once a second and not for each message).

use std::time::Duration;

use ferro_pool::TxKey;

use super::neighbour::Slot;
use super::{Context, Gossip, GossipMessage};
use crate::Moment;

const REVIEW: Duration = Duration::from_secs(1);

/// One link's place in the tree, and what it has brought since the last review.
#[derive(Default)]
pub(super) struct Branch {
    pub(super) is_eager: bool,
    pub(super) duplicates: u32,
    pub(super) pushed: u32,
    pub(super) fetched: u32,
}

impl Gossip {
    pub(super) fn pushes_bodies(&self) -> bool {
        self.settings.push_tree || self.settings.push_to_few > 0
    }

    /// Whether this tick's transaction goes to this neighbour whole.
    pub(super) fn is_pushed_to(&self, slot: Slot, salt: u32) -> bool {
        let draw = salt.wrapping_mul(0x9e37_79b9) >> 8;
        let is_among_few = draw % self.neighbours.present().len() < self.settings.push_to_few;
        is_among_few || self.neighbours[slot].branch.is_eager
    }

    pub(super) fn push_whole(&mut self, slot: Slot, key: TxKey, cx: &mut Context<'_>) {
        let package = self.with_unknown_ancestors(slot, key, cx.pool);
        cx.outbox.send(self.neighbours[slot].link, GossipMessage::Push(package));
    }

    /// Prunes the branch with the most duplicates, or grafts the link that the tree missed most.
    pub(super) fn review_tree(&mut self, cx: &mut Context<'_>) {
        let round = |moment: Moment| moment.as_micros() / REVIEW.as_micros() as u64;
        if !self.settings.push_tree || round(cx.clock.now) == round(self.last_tick) {
            return;
        }
        let slots: Vec<Slot> = self.neighbours.present().iter().collect();
        let branches = || slots.iter().map(|&slot| (slot, &self.neighbours[slot].branch));
        let total = |count: fn(&Branch) -> u32| branches().map(|(_, b)| count(b)).sum::<u32>();
        let (pushed, fetched) = (total(|b| b.pushed), total(|b| b.fetched));
        let change = if fetched * 4 > pushed {
            let lazy = branches().filter(|(_, branch)| !branch.is_eager);
            lazy.max_by_key(|(_, branch)| branch.fetched).map(|(slot, _)| (slot, true))
        } else if total(|b| b.duplicates) * 4 > pushed + fetched {
            let waste = |branch: &Branch| i64::from(branch.duplicates) - i64::from(branch.pushed);
            let eager = branches().filter(|(_, branch)| branch.is_eager);
            eager.max_by_key(|(_, branch)| waste(branch)).map(|(slot, _)| (slot, false))
        } else {
            None
        };
        for slot in slots {
            let neighbour = &mut self.neighbours[slot];
            let mut is_eager = neighbour.branch.is_eager;
            if let Some((_, now_eager)) = change.filter(|(changed, _)| *changed == slot) {
                is_eager = now_eager;
                cx.outbox.send(neighbour.link, GossipMessage::Graft(is_eager));
            }
            neighbour.branch = Branch { is_eager, ..Branch::default() };
        }
    }
}
