//! The chain's long work, as values that any thread can run.

use std::fmt;
use std::sync::Arc;

use super::coins::Coins;
use super::tree::HeaderId;
use super::validate::{Failure, Validator};
use super::{CheckedTxs, NextTip, TipChange, UndoneBlock};
use crate::store::BlockReader;
use crate::{Block, BlockError, BlockHash, ChainStore, Commit, Step, StoreError, Tip, Verifier};

/// Undone blocks are read several times, so about one full block's length of them stays in memory. Those are the lowest,
/// which have the best of what returns.
const HELD_UNDONE_BYTES: u64 = 64 << 20;

/// Work that is too long for the main loop. Run it, and give the outcome to
/// [`Chain::finish`](super::Chain::finish). Jobs may run at the same time and finish in any order.
pub struct ChainJob(pub(super) Work);

pub(super) enum Work {
    Move(Box<Move>),
    /// With the skipped blocks that are to be read into it.
    Save(Arc<dyn ChainStore>, Commit, Vec<(u32, BlockReader)>),
    /// With the blocks that the ruling will undo.
    RuleOut(Arc<dyn ChainStore>, BlockHash, Vec<BlockReader>),
    /// Freeing 180,000 transactions takes long enough to be noticed.
    Free(Vec<Arc<Block>>),
}

/// What a [`ChainJob`] found.
#[derive(Debug)]
pub struct ChainOutcome(pub(super) Done);

#[derive(Debug)]
pub(super) enum Done {
    FoundGood(Arc<NextTip>),
    FoundInvalid(HeaderId, BlockError),
    CouldNotRead(StoreError),
    Saved(Result<(), StoreError>),
    RuledOut(Result<(), StoreError>),
    Freed,
}

impl ChainJob {
    /// Does the work.
    pub fn run(self) -> ChainOutcome {
        ChainOutcome(match self.0 {
            Work::Move(plan) => plan.run().unwrap_or_else(Done::CouldNotRead),
            Work::Save(store, commit, backfilled) => {
                Done::Saved(super::pruning::save(&*store, commit, backfilled))
            }
            Work::RuleOut(store, hash, undone) => {
                // A ruling is for good, so the tip must be able to obey it.
                let read = undone.iter().try_for_each(|reader| reader.block().map(drop));
                Done::RuledOut(read.and_then(|()| store.rule_out(&hash)))
            }
            Work::Free(blocks) => {
                drop(blocks);
                Done::Freed
            }
        })
    }

    /// Whether no tip depends on it. A store that is behind by several blocks may soon hold one back.
    pub fn can_wait(&self) -> bool {
        match &self.0 {
            Work::Move(_) | Work::RuleOut(..) => false,
            Work::Save(_, commit, backfilled) => {
                !backfilled.is_empty()
                    || matches!((&commit.steps[..], &commit.blocks[..]), ([Step::Connect(..)], [_]))
            }
            Work::Free(_) => true,
        }
    }

    /// How many transactions the job goes through, for a caller that models its time.
    pub fn tx_count(&self) -> u64 {
        match &self.0 {
            Work::Move(plan) => {
                let arriving = plan.connect.iter().map(|arrival| &arrival.reader);
                let leaving = match &plan.part {
                    Part::Report { undone, .. } => undone,
                    Part::Whole | Part::Stage => &plan.disconnect,
                };
                leaving.iter().chain(arriving).map(|body| u64::from(body.tx_count)).sum()
            }
            Work::Save(_, commit, _) => {
                commit.steps.iter().map(|step| u64::from(step.tx_count())).sum()
            }
            Work::RuleOut(..) | Work::Free(_) => 0,
        }
    }
}

impl fmt::Debug for ChainJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self.0 {
            Work::Move(_) => "ChainJob::Move",
            Work::Save(..) => "ChainJob::Save",
            Work::RuleOut(..) => "ChainJob::RuleOut",
            Work::Free(_) => "ChainJob::Free",
        })
    }
}

/// A way from the present tip to a better one, to be tried on a copy of the coins.
pub(super) struct Move {
    pub(super) part: Part,
    pub(super) coins: Coins,
    /// From the tip down.
    pub(super) disconnect: Vec<BlockReader>,
    /// The block that is left on top after that.
    pub(super) base: Tip,
    /// Both by height, up to `base`.
    pub(super) hashes: Vec<BlockHash>,
    pub(super) median_times: Vec<u32>,
    /// From `base` up.
    pub(super) connect: Vec<Arrival>,
    pub(super) destination: HeaderId,
    pub(super) block_vbytes: u64,
    pub(super) verifier: Arc<dyn Verifier>,
}

/// What a move is to those who follow the chain.
pub(super) enum Part {
    Whole,
    /// They hear nothing of it.
    Stage,
    /// It tells them of the blocks that stages have undone and connected, each list lowest first.
    Report {
        undone: Vec<BlockReader>,
        passed: Vec<BlockReader>,
    },
}

/// A block to connect.
pub(super) struct Arrival {
    pub(super) id: HeaderId,
    /// The tip once it is connected.
    pub(super) tip: Tip,
    pub(super) reader: BlockReader,
    pub(super) checked: CheckedTxs,
}

impl Move {
    fn run(mut self) -> Result<Done, StoreError> {
        let first_step = self.coins.unsaved.len();
        let top = self.base.height + self.disconnect.len() as u32;
        let (mut disconnected, mut connected) = (Vec::new(), Vec::new());
        let mut unread_bytes: u64 = self.disconnect.iter().map(|reader| reader.size).sum();
        for (below, reader) in (0..).zip(&self.disconnect) {
            let has_room = self.disconnect.len() == 1 || unread_bytes <= HELD_UNDONE_BYTES;
            unread_bytes -= reader.size;
            let reader = if has_room { BlockReader::of(reader.block()?) } else { reader.clone() };
            let block = Arc::new(UndoneBlock::new(reader)?);
            self.coins.unsaved.push(Step::Disconnect(top - below, block.clone()));
            disconnected.insert(0, block);
        }
        let (mut tip, mut prices) = (self.base, Vec::new());
        for arrival in &self.connect {
            let block = arrival.reader.block()?;
            let validator = Validator {
                coins: &self.coins,
                tip,
                median_times: &self.median_times,
                block_vbytes: self.block_vbytes,
                verifier: &*self.verifier,
            };
            match validator.check(&block, &arrival.checked) {
                Ok(paid) => prices.push(paid),
                Err(Failure::Store(error)) => return Err(error),
                Err(Failure::Invalid(error)) if block.matches_outline() => {
                    return Ok(Done::FoundInvalid(arrival.id, error));
                }
                Err(Failure::Invalid(_)) => {
                    return Err(StoreError::Damaged(format!("the body of {}", block.hash())));
                }
            }
            tip = arrival.tip;
            self.hashes.push(tip.hash);
            self.median_times.push(tip.median_time);
            self.coins.unsaved.push(Step::Connect(tip.height, block.clone()));
            connected.push(block);
        }
        let steps = self.coins.unsaved[first_step..].to_vec();
        let checked = self.connect.first().map(|first| first.checked.clone()).unwrap_or_default();
        let Self { part, destination: id, coins, hashes, median_times, .. } = self;
        let is_stage = matches!(part, Part::Stage);
        let mut change = TipChange { disconnected, connected, prices, passed: None };
        if let Part::Report { undone, passed } = part {
            change.passed = Some(passed);
            for reader in undone {
                change.disconnected.push(Arc::new(UndoneBlock::new(reader)?.without_coins()));
            }
        }
        let next = NextTip { id, is_stage, change, checked, steps, coins, hashes, median_times };
        Ok(Done::FoundGood(Arc::new(next)))
    }
}
