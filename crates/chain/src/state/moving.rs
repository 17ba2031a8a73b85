//! Planning a move of the tip, and making it once a job has found it good.

use super::job::{Arrival, Move, Work};
use super::{Chain, HeaderId, NextTip, Worker};

/// How much one move may hold in memory.
#[derive(Clone, Copy)]
struct Budget {
    blocks: usize,
    bytes: u64,
}

/// A reorganization within this is made in one move, so that no reader sees a tip with less work.
/// It holds six ample blocks and the seven that replace them.
const WHOLE_REORGANIZATION: Budget = Budget { blocks: 512, bytes: 1 << 30 };
/// Any other way is taken in stages of this much, and at least one block.
const STAGE: Budget = Budget { blocks: 64, bytes: 32 << 20 };

impl Chain {
    pub(super) fn plan_move(&mut self) -> Option<Work> {
        let tip = self.tip_id();
        if self.mover != Worker::Idle || self.best == tip || !self.has_room_to_move() {
            return None;
        }
        let fork = self.tree.fork(tip, self.best);
        let fork_height = self.height_of(fork);
        let leaving = &self.active[fork_height as usize + 1..];
        // One block more than any budget is enough to know that the way is too long.
        let horizon = fork_height + WHOLE_REORGANIZATION.blocks as u32 + 1;
        let arriving = self.tree.path(fork, self.tree.ancestor(self.best, horizon));
        let mut way: Vec<HeaderId> = leaving.iter().rev().copied().chain(arriving).collect();
        if leaving.is_empty() || self.blocks_within(&way, WHOLE_REORGANIZATION) < way.len() {
            way.truncate(self.blocks_within(&way, STAGE).max(1));
        }
        let (disconnect, connect) = way.split_at(leaving.len().min(way.len()));
        let kept = &self.active[..self.active.len() - disconnect.len()];
        let base = kept[kept.len() - 1];

        let reader = |id: &HeaderId| self.reader(*id).expect("the way to the best block is stored");
        let arrival = |id: &HeaderId| Arrival {
            id: *id,
            tip: self.tip_at(*id),
            reader: reader(id),
            verified: self.held.get(id).map(|body| body.verified.clone()).unwrap_or_default(),
        };
        let plan = Move {
            coins: self.coins.clone(),
            disconnect: disconnect.iter().map(reader).collect(),
            base: self.tip_at(base),
            hashes: kept.iter().map(|id| self.tree[*id].hash()).collect(),
            median_times: kept.iter().map(|id| self.tree[*id].median_time()).collect(),
            connect: connect.iter().map(arrival).collect(),
            destination: connect.last().copied().unwrap_or(base),
            block_vbytes: self.params.block_vbytes,
            verifier: self.verifier.clone(),
            is_last_try: self.mending.is_last_try(),
        };
        self.mover = Worker::Busy;
        self.is_reorganizing = !plan.disconnect.is_empty();
        Some(Work::Move(Box::new(plan)))
    }

    /// Makes the move that [`finish`](Self::finish) last offered.
    pub fn move_tip(&mut self, next: &NextTip) {
        assert_eq!(self.mover, Worker::Busy, "a move is made once");
        self.active.truncate(self.active.len() - next.change.disconnected.len());
        let arriving = self.tree.path(self.tip_id(), next.id);
        for (id, prices) in arriving.into_iter().zip(&next.change.prices) {
            self.tree.set_prices(id, *prices);
            self.active.push(id);
        }
        self.coins.unsaved.extend_from_slice(&next.steps);
        self.is_reorganizing = false;
        self.mover = Worker::Idle;
    }

    /// How many blocks from the start of `way` fit in `budget`.
    fn blocks_within(&self, way: &[HeaderId], budget: Budget) -> usize {
        let mut bytes = 0;
        let fits = |id: &&HeaderId| {
            bytes += u64::from(self.tree[**id].size());
            bytes <= budget.bytes
        };
        way.iter().take(budget.blocks).take_while(fits).count()
    }
}
