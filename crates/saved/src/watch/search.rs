//! Reads old blocks, newest first, for the spenders of outpoints that were gone before they were watched.

use std::collections::BTreeMap;

use ferro_chain::{BlockReader, Chain, HeaderId, OutPoint};

use super::row::{BlockId, Finding, Spender};
use super::slots::RowSlot;

#[derive(Default)]
pub(super) struct Search {
    /// By the block that is to be read next. The highest goes first, so a late search catches up with a
    /// long one, and they go on together.
    due: BTreeMap<(u32, HeaderId), Vec<Sought>>,
    is_running: bool,
}

/// An outpoint that the chain no longer has.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sought {
    pub slot: RowSlot,
    pub serial: u64,
    pub outpoint: OutPoint,
    /// The height of the block that made it.
    pub made_at: u32,
}

/// Looks for some outpoints' spenders in one block.
#[derive(Debug)]
pub struct SearchJob {
    block: BlockId,
    parent: HeaderId,
    /// Absent if the block is pruned.
    reader: Option<BlockReader>,
    sought: Vec<Sought>,
}

/// What a [`SearchJob`] has found.
#[derive(Debug)]
pub struct SearchOutcome {
    /// One without a finding was never an output of its transaction.
    ended: Vec<(Sought, Option<Finding>)>,
    rest: Vec<Sought>,
    next: (u32, HeaderId),
}

impl Search {
    pub fn add(&mut self, sought: Sought, chain: &Chain) {
        let tip = chain.tip_id();
        self.due.entry((chain.tree()[tip].height(), tip)).or_default().push(sought);
    }

    pub fn clear(&mut self) {
        self.due.clear();
    }

    pub fn has_job(&self) -> bool {
        !self.is_running && !self.due.is_empty()
    }

    pub fn poll_job(&mut self, chain: &Chain) -> Option<SearchJob> {
        let ((height, id), sought) = self.has_job().then(|| self.due.pop_last())??;
        self.is_running = true;
        let (entry, reader) = (&chain.tree()[id], chain.reader(id));
        let block = BlockId { height, hash: entry.hash() };
        Some(SearchJob { block, parent: entry.parent(), reader, sought })
    }

    /// Returns the searches that are over. Those that `is_wanted` refuses are dropped.
    pub fn finish(
        &mut self,
        SearchOutcome { mut ended, mut rest, next }: SearchOutcome,
        is_wanted: impl Fn(&Sought) -> bool,
    ) -> Vec<(Sought, Option<Finding>)> {
        self.is_running = false;
        ended.retain(|(sought, _)| is_wanted(sought));
        rest.retain(is_wanted);
        if !rest.is_empty() {
            self.due.entry(next).or_default().append(&mut rest);
        }
        ended
    }
}

impl SearchJob {
    /// The transactions that it reads.
    pub fn tx_count(&self) -> u64 {
        self.reader.as_ref().map_or(0, |reader| reader.tx_count().into())
    }

    /// Does the work.
    pub fn run(self) -> SearchOutcome {
        let Self { block, parent, reader, sought } = self;
        let body = reader.and_then(|reader| reader.block().ok());
        let (mut ended, mut rest) = (Vec::new(), Vec::new());
        for sought in sought {
            let finding = |spender| Some(Finding { serial: sought.serial, block, spender });
            match body.as_ref().map(|body| body.spender(&sought.outpoint)) {
                None => ended.push((sought, finding(None))),
                Some(Some(tx)) => ended.push((sought, finding(Some(Spender::of(tx))))),
                Some(None) if block.height <= sought.made_at => ended.push((sought, None)),
                Some(None) => rest.push(sought),
            }
        }
        SearchOutcome { ended, rest, next: (block.height.saturating_sub(1), parent) }
    }
}
