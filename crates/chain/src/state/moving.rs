//! Planning a move of the tip, and making it once a job has found it good.
//!
//! A reorganization that is too large for one move goes in stages, through tips with less work. The
//! chain makes those by itself, and offers none. It then offers one last move, which goes nowhere and
//! reports the whole way.

use super::job::{Arrival, Move, Part, Work};
use super::{Chain, HeaderId, NextTip, Worker};
use crate::BlockReader;

/// How much one move may hold in memory.
#[derive(Clone, Copy)]
struct Budget {
    blocks: usize,
    bytes: u64,
}

/// A reorganization within this is made in one move, and readers are served meanwhile. It holds six
/// ample blocks of ordinary payments, and the seven that replace them.
const WHOLE_REORGANIZATION: Budget = Budget { blocks: 512, bytes: 1 << 30 };
/// Any other way is taken in stages of this much, and at least one block.
const STAGE: Budget = Budget { blocks: 64, bytes: 32 << 20 };

impl Chain {
    /// Whether the tip is at a stage of a reorganization, which nobody should be shown. Whatever follows the
    /// chain is still on the tip that it left, and must not be judged against this one.
    pub fn is_between_tips(&self) -> bool {
        self.left_tip.is_some()
    }

    /// The last tip that was no stage.
    pub fn shown_tip(&self) -> HeaderId {
        self.left_tip.unwrap_or(self.tip_id())
    }

    pub(super) fn plan_move(&mut self) -> Option<Work> {
        let tip = self.tip_id();
        if self.mover != Worker::Idle || self.is_settled() {
            return None;
        }
        let shown_height = self.height_of(self.shown_tip());
        let is_fit_to_show = |id| id == self.best || self.height_of(id) > shown_height;
        let plan = match self.left_tip {
            Some(left_tip) if is_fit_to_show(tip) => self.report(left_tip),
            _ if !self.has_room_to_move() => return None,
            _ => {
                let plan = self.next_move();
                let is_stage = self.is_between_tips() || !is_fit_to_show(plan.destination);
                Move { part: if is_stage { Part::Stage } else { Part::Whole }, ..plan }
            }
        };
        self.mover = Worker::Busy;
        self.is_reorganizing = !plan.disconnect.is_empty();
        Some(Work::Move(Box::new(plan)))
    }

    /// As much of the way to the best block as fits in memory.
    fn next_move(&self) -> Move {
        let fork = self.tree.fork(self.tip_id(), self.best);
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
        self.move_of(disconnect, connect)
    }

    /// The move that ends a reorganization in stages.
    fn report(&self, left_tip: HeaderId) -> Move {
        let fork = self.tree.fork(left_tip, self.tip_id());
        let readers = |end| self.tree.path(fork, end).iter().map(|id| self.body(*id)).collect();
        let part = Part::Report { undone: readers(left_tip), passed: readers(self.tip_id()) };
        Move { part, ..self.move_of(&[], &[]) }
    }

    fn body(&self, id: HeaderId) -> BlockReader {
        self.reader(id).expect("every block on the way is stored")
    }

    fn move_of(&self, disconnect: &[HeaderId], connect: &[HeaderId]) -> Move {
        let kept = &self.active[..self.active.len() - disconnect.len()];
        let base = kept[kept.len() - 1];

        let arrival = |id: &HeaderId| Arrival {
            id: *id,
            tip: self.tip_at(*id),
            reader: self.body(*id),
            checked: self.held.get(id).map(|body| body.checked.clone()).unwrap_or_default(),
        };
        Move {
            part: Part::Whole,
            coins: self.coins.clone(),
            disconnect: disconnect.iter().map(|id| self.body(*id)).collect(),
            base: self.tip_at(base),
            hashes: kept.iter().map(|id| self.tree[*id].hash()).collect(),
            median_times: kept.iter().map(|id| self.tree[*id].median_time()).collect(),
            connect: connect.iter().map(arrival).collect(),
            destination: connect.last().copied().unwrap_or(base),
            block_vbytes: self.params.block_vbytes,
            verifier: self.verifier.clone(),
        }
    }

    /// Makes the move that [`finish`](Self::finish) last offered.
    pub fn move_tip(&mut self, next: &NextTip) {
        assert_eq!(self.mover, Worker::Busy, "a move is made once");
        self.left_tip = next.is_stage.then(|| self.shown_tip());
        self.active.truncate(self.height_of(self.tree.fork(self.tip_id(), next.id)) as usize + 1);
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
