//! Reading both sides of a fork, away from the main loop.

use std::ops::Range;
use std::sync::Arc;

use ferro_chain::{BlockHash, BlockReader, PAGE_TXS, Tx};
use ferro_wire::Fingerprint;

/// Six ample blocks, in 16 MiB. What a longer branch holds below them is fetched in vain if it is
/// offered, and charged like any other waste.
const MAX_CONFIRMED_TXS: usize = 1 << 20;

/// Blocks to read, on any thread.
#[derive(Debug)]
pub struct ForkJob {
    pub(super) round: u64,
    pub(super) work: Work,
}

#[derive(Debug)]
pub(super) enum Work {
    /// Make a confirmed set of these blocks of ours, newest first, and of the set of some others.
    List(Vec<BlockReader>, Option<Arc<ConfirmedSet>>),
    /// Find the transactions in this piece that are not in the confirmed set.
    Sift(Piece, Option<Arc<ConfirmedSet>>),
}

/// Consecutive transactions of a block of the other side.
#[derive(Debug)]
pub(super) enum Piece {
    Stored(BlockReader, Range<u32>),
    /// From a block that is still on its way.
    Arrived(Vec<Tx>),
}

/// What a [`ForkJob`] found.
#[derive(Debug)]
pub struct ForkOutcome {
    pub(super) round: u64,
    pub(super) found: Found,
}

#[derive(Debug)]
pub(super) enum Found {
    ConfirmedSet(ConfirmedSet),
    Theirs(Vec<Tx>),
}

impl ForkJob {
    /// How many transactions it reads, for a caller that models its time.
    pub fn tx_count(&self) -> u64 {
        match &self.work {
            Work::List(blocks, _) => blocks.iter().map(|block| u64::from(block.tx_count())).sum(),
            Work::Sift(Piece::Stored(_, positions), _) => positions.len() as u64,
            Work::Sift(Piece::Arrived(txs), _) => txs.len() as u64,
        }
    }

    /// Does the work.
    pub fn run(self) -> ForkOutcome {
        let found = match self.work {
            Work::List(blocks, listed) => {
                Found::ConfirmedSet(ConfirmedSet::new(listed.as_deref(), &blocks))
            }
            Work::Sift(piece, ours) => {
                let mut txs = match piece {
                    Piece::Stored(block, positions) => read(&block, positions).collect(),
                    Piece::Arrived(txs) => txs,
                };
                txs.retain(|tx| ours.as_ref().is_none_or(|ours| !ours.holds(tx)));
                Found::Theirs(txs)
            }
        };
        ForkOutcome { round: self.round, found }
    }
}

/// What cannot be read waits for the fork to be decided.
fn read(block: &BlockReader, positions: Range<u32>) -> impl Iterator<Item = Tx> {
    let end = positions.end;
    let pages = positions.step_by(PAGE_TXS as usize).map(move |at| at..end.min(at + PAGE_TXS));
    pages.flat_map(|page| block.transactions(page).unwrap_or_default())
}

/// The transactions on our side of a fork.
#[derive(Debug)]
pub(super) struct ConfirmedSet {
    blocks: Vec<BlockHash>,
    fingerprints: Vec<Fingerprint>,
}

impl ConfirmedSet {
    fn new(listed: Option<&Self>, more: &[BlockReader]) -> Self {
        let txs = more.iter().flat_map(|block| read(block, 1..block.tx_count()));
        let all = (listed.into_iter().flat_map(|set| &set.fingerprints).copied())
            .chain(txs.map(|tx| Fingerprint::of(&tx)));
        let mut fingerprints: Vec<_> = all.take(MAX_CONFIRMED_TXS).collect();
        // This sort merges with the part that is in order.
        fingerprints.sort_by_key(|fingerprint| fingerprint.prefix);
        let blocks = listed.into_iter().flat_map(|set| &set.blocks).copied();
        Self { blocks: blocks.chain(more.iter().map(BlockReader::hash)).collect(), fingerprints }
    }

    pub(super) fn has_block(&self, block: &BlockReader) -> bool {
        self.blocks.contains(&block.hash())
    }

    /// Whether it is a part of the set that these blocks make.
    pub(super) fn is_among(&self, blocks: &[BlockReader]) -> bool {
        let txs: usize = blocks.iter().map(|block| block.tx_count() as usize).sum();
        let is_among = |hash: &BlockHash| blocks.iter().any(|block| block.hash() == *hash);
        txs <= MAX_CONFIRMED_TXS && self.blocks.iter().all(is_among)
    }

    pub(super) fn contains(&self, prefix: u32, is_digest: impl Fn(u64) -> bool) -> bool {
        self.with_prefix(prefix).any(|twin| is_digest(twin.digest))
    }

    fn holds(&self, tx: &Tx) -> bool {
        let fingerprint = Fingerprint::of(tx);
        self.with_prefix(fingerprint.prefix).any(|twin| *twin == fingerprint)
    }

    fn with_prefix(&self, prefix: u32) -> impl Iterator<Item = &Fingerprint> {
        let first = self.fingerprints.partition_point(|other| other.prefix < prefix);
        self.fingerprints[first..].iter().take_while(move |other| other.prefix == prefix)
    }
}
