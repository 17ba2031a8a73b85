//! One block on its way in: the outline, then the short ids, then whatever is still missing.

use std::sync::Arc;

use ferro_chain::{Block, BlockHash, CheckedTxs, Outline, PAGE_TXS, Tx};
use ferro_wire::LinkId;
use ferro_wire::blocks::{
    BlockRequest, FULL_RESPONSE_BYTES, IDS_PER_BATCH, MAX_REQUESTED_TXS, ShortId, batch_range,
};

use super::matching::Matches;
use super::neighbour::WINDOW;

/// More missing transactions than this take several round trips from one peer.
const BULKY_TXS: usize = 2 * WINDOW * MAX_REQUESTED_TXS;

/// How far a block has come. Any peer that has the block can take over at any point.
pub(super) enum Download {
    Outline {
        is_asked: bool,
    },
    Ids(IdList),
    /// A job is looking for the transactions.
    Matching(IdList),
    Body(Body),
}

impl Download {
    pub(super) const NEW: Self = Self::Outline { is_asked: false };

    /// The next thing to ask for, which then counts as asked.
    pub(super) fn next_request(&mut self, block: BlockHash) -> Option<BlockRequest> {
        match self {
            Self::Outline { is_asked } => {
                (!std::mem::replace(is_asked, true)).then_some(BlockRequest::Outline(block))
            }
            Self::Ids(list) => {
                let batch = list.batches.iter().position(|batch| *batch == Batch::Wanted)?;
                list.batches[batch] = Batch::Asked;
                Some(BlockRequest::ShortIds { block, batch: batch as u16 })
            }
            Self::Matching(_) => None,
            Self::Body(body) => {
                let positions = body.next_positions();
                (!positions.is_empty()).then_some(BlockRequest::Transactions { block, positions })
            }
        }
    }

    /// Stops waiting for a request, so that what it has not brought is asked for again.
    pub(super) fn release(&mut self, request: &BlockRequest) {
        match (self, request) {
            (Self::Outline { is_asked }, BlockRequest::Outline(_)) => *is_asked = false,
            (Self::Ids(list), BlockRequest::ShortIds { batch, .. }) => {
                let batch = &mut list.batches[usize::from(*batch)];
                if *batch == Batch::Asked {
                    *batch = Batch::Wanted;
                }
            }
            (Self::Body(body), BlockRequest::Transactions { positions, .. }) => {
                for position in positions.iter().map(|position| *position as usize) {
                    body.is_asked[position] = false;
                    body.first_unasked = body.first_unasked.min(position);
                }
            }
            _ => {}
        }
    }

    /// How many transactions the block has, or 0 until that is known.
    pub(super) fn tx_count(&self) -> u32 {
        match self {
            Self::Outline { .. } => 0,
            Self::Ids(list) | Self::Matching(list) => list.outline.tx_count(),
            Self::Body(body) => body.outline.tx_count(),
        }
    }

    /// Whether much of it has to be fetched: the node is far behind, or was cut off from the builder.
    pub(super) fn is_bulky(&self) -> bool {
        matches!(self, Self::Body(body) if body.is_bulky)
    }

    /// Its first pages, as far as they are all here and known to be right.
    pub(super) fn checked_start(&self) -> &[Option<Tx>] {
        let Self::Body(Body { pages, found, .. }) = self else { return &[] };
        let full = pages.iter().take_while(|page| page.missing == 0).count();
        &found.slots[..found.slots.len().min(full * PAGE_TXS as usize)]
    }

    /// How many of its pages are known to be right.
    pub(super) fn checked_pages(&self) -> usize {
        if let Self::Body(body) = self { body.pages.len() - body.unfinished_pages } else { 0 }
    }

    /// The bytes of transactions that peers have sent for it.
    pub(super) fn received_bytes(&self) -> u64 {
        if let Self::Body(body) = self { body.received_bytes } else { 0 }
    }
}

/// A block's short ids. Nothing proves them until the pages that they name are checked.
#[derive(Clone)]
pub(super) struct IdList {
    pub(super) outline: Arc<Outline>,
    pub(super) ids: Arc<[ShortId]>,
    batches: Vec<Batch>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Batch {
    Wanted,
    Asked,
    From(LinkId),
}

impl IdList {
    pub(super) fn new(outline: Arc<Outline>) -> Self {
        let count = outline.tx_count();
        Self {
            outline,
            ids: std::iter::repeat_n(ShortId::default(), count as usize).collect(),
            batches: vec![Batch::Wanted; count.div_ceil(IDS_PER_BATCH) as usize],
        }
    }

    pub(super) fn is_whole(&self) -> bool {
        self.batches.iter().all(|batch| matches!(batch, Batch::From(_)))
    }

    pub(super) fn add(&mut self, batch: u16, ids: &[ShortId], link: LinkId) -> Result<(), Lie> {
        let range = batch_range(batch, self.outline.tx_count());
        if ids.len() != range.len() {
            return Err(Lie::ShortIds(link));
        }
        Arc::make_mut(&mut self.ids)[range.start as usize..range.end as usize].copy_from_slice(ids);
        self.batches[usize::from(batch)] = Batch::From(link);
        Ok(())
    }

    /// Compares the ids of a page with its transactions, which are known to be right.
    fn audit(&self, page: u32, slots: &[Option<Tx>]) -> Result<(), Lie> {
        let (block, start) = (self.outline.hash(), page * PAGE_TXS);
        let mut pairs = slots.iter().flatten().zip(&self.ids[start as usize..]);
        match self.batches[(start / IDS_PER_BATCH) as usize] {
            Batch::From(link) if pairs.any(|(tx, id)| ShortId::new(&block, tx) != *id) => {
                Err(Lie::ShortIds(link))
            }
            _ => Ok(()),
        }
    }
}

/// Something false that a peer sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lie {
    /// The list that the body was matched against cannot be trusted.
    ShortIds(LinkId),
    /// It sent a whole page, and the page is wrong.
    Page(LinkId),
}

/// A body with gaps.
pub(super) struct Body {
    outline: Arc<Outline>,
    ids: Option<IdList>,
    found: Matches,
    pages: Vec<Page>,
    unfinished_pages: usize,
    is_asked: Vec<bool>,
    /// Everything before this position is here or asked for.
    first_unasked: usize,
    /// How many transactions one request names: as many as fit an answer, to judge by the last.
    per_request: usize,
    received_bytes: u64,
    is_bulky: bool,
}

struct Page {
    missing: usize,
    origin: Origin,
}

/// Who is to blame if a page turns out wrong.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    Empty,
    Peer(LinkId),
    /// Several peers, or a short id that may have collided.
    Unclear,
}

impl Body {
    pub(super) fn new(outline: Arc<Outline>, ids: Option<IdList>, found: Matches) -> Self {
        let pages: Vec<Page> =
            (0..outline.page_count()).map(|page| Page::new(&outline, &found, page)).collect();
        let missing: usize = pages.iter().map(|page| page.missing).sum();
        Self {
            is_bulky: ids.is_none() || missing > BULKY_TXS,
            unfinished_pages: pages.iter().filter(|page| page.missing > 0).count(),
            is_asked: vec![false; found.slots.len()],
            first_unasked: 0,
            per_request: MAX_REQUESTED_TXS,
            received_bytes: 0,
            outline,
            ids,
            found,
            pages,
        }
    }

    /// Takes transactions, and checks each page that they fill. A wrong page is emptied.
    pub(super) fn add(&mut self, positions: &[u32], txs: Vec<Tx>, link: LinkId) -> Result<(), Lie> {
        // Longer requests would each bring a part of a page, and none could be checked until the end.
        // A peer that makes them too short does so only until another has answered.
        let bytes: usize = txs.iter().map(|tx| tx.bytes().len()).sum();
        let fitting = (txs.len() * FULL_RESPONSE_BYTES).div_ceil(bytes.max(1));
        self.per_request = fitting.clamp(1, MAX_REQUESTED_TXS);
        for (position, tx) in positions.iter().zip(txs) {
            let slot = &mut self.found.slots[*position as usize];
            if slot.is_some() {
                continue;
            }
            self.received_bytes += u64::from(tx.size());
            *slot = Some(tx);
            let page = &mut self.pages[(position / PAGE_TXS) as usize];
            let is_alone = page.origin == Origin::Empty || page.origin == Origin::Peer(link);
            page.origin = if is_alone { Origin::Peer(link) } else { Origin::Unclear };
            page.missing -= 1;
            if page.missing == 0 {
                self.check_page(position / PAGE_TXS)?;
            }
        }
        Ok(())
    }

    pub(super) fn is_whole(&self) -> bool {
        self.unfinished_pages == 0
    }

    /// The block, and what the pool has checked of it.
    pub(super) fn into_block(self) -> (Block, CheckedTxs) {
        let txs = self.found.slots.into_iter().map(|slot| slot.expect("the body is whole"));
        let checked = CheckedTxs { pool_tip: self.found.pool_tip, txs: self.found.checked.into() };
        (Block::from_pages(self.outline, txs.collect()), checked)
    }

    fn check_page(&mut self, page: u32) -> Result<(), Lie> {
        let slots = self.found.page(&self.outline, page);
        if self.outline.is_page(page, slots.iter().flatten()) {
            self.unfinished_pages -= 1;
            return self.ids.as_ref().map_or(Ok(()), |ids| ids.audit(page, slots));
        }
        self.found.clear_page(&self.outline, page);
        let emptied = Page::new(&self.outline, &self.found, page);
        let range = self.outline.page_range(page);
        self.is_asked[range.start as usize..range.end as usize].fill(false);
        self.first_unasked = self.first_unasked.min(range.start as usize);
        match std::mem::replace(&mut self.pages[page as usize], emptied).origin {
            Origin::Peer(link) => Err(Lie::Page(link)),
            Origin::Empty | Origin::Unclear => Ok(()),
        }
    }

    fn next_positions(&mut self) -> Vec<u32> {
        let mut positions = Vec::new();
        while positions.len() < self.per_request && self.first_unasked < self.is_asked.len() {
            let position = self.first_unasked;
            if self.found.slots[position].is_none() && !self.is_asked[position] {
                self.is_asked[position] = true;
                positions.push(position as u32);
            }
            self.first_unasked += 1;
        }
        positions
    }
}

impl Page {
    fn new(outline: &Outline, found: &Matches, page: u32) -> Self {
        let slots = found.page(outline, page);
        let missing = slots.iter().filter(|slot| slot.is_none()).count();
        // The coinbase came with the outline, and is beyond doubt.
        let is_empty = missing + usize::from(page == 0) == slots.len();
        Self { missing, origin: if is_empty { Origin::Empty } else { Origin::Unclear } }
    }
}
