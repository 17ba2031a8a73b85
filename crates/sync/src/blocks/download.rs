//! One block on its way in: the outline, then the short ids, then whatever is still missing.

use std::collections::BTreeSet;
use std::sync::Arc;

use ferro_chain::{Block, BlockHash, CheckedTxs, Outline, PAGE_TXS, Tx, Wtxid};
use ferro_wire::LinkId;
use ferro_wire::blocks::{
    BatchHash, BlockRequest, FULL_RESPONSE_BYTES, IDS_PER_BATCH, MAX_REQUESTED_TXS, ShortId,
    batch_range,
};

use super::matching::Matches;
use super::neighbour::WINDOW;

/// A body that takes more requests than this is heavy: it is news to the relays, and not just to this one.
const HEAVY_REQUESTS: usize = 3 * WINDOW;

/// What a peer can serve of a block.
#[derive(Clone, Copy)]
pub(super) enum Stock<'a> {
    /// Only the first of the sources is asked for pages that have been wrong.
    Whole {
        is_first: bool,
    },
    /// The batches of ids with these hashes.
    SignedIds(&'a [BatchHash]),
    Pages(&'a [u16]),
}

/// How far a block has come. Any peer that has the block can take over at any point.
pub(super) enum Download {
    Outline {
        is_asked: bool,
    },
    Ids(IdList),
    /// A job is looking for the transactions.
    Matching(IdList),
    Body(Box<Body>),
}

impl Download {
    pub(super) const NEW: Self = Self::Outline { is_asked: false };

    /// The next thing to ask for, which then counts as asked.
    pub(super) fn next_request(
        &mut self,
        block: BlockHash,
        stock: Stock<'_>,
    ) -> Option<BlockRequest> {
        match (self, stock) {
            (Self::Outline { is_asked }, Stock::Whole { .. }) => {
                (!std::mem::replace(is_asked, true)).then_some(BlockRequest::Outline(block))
            }
            (Self::Ids(list), Stock::Whole { .. }) => {
                Some(BlockRequest::ShortIds { block, batch: list.next_batch()? })
            }
            (Self::Ids(list), Stock::SignedIds(hashes)) => {
                let batch = list.next_batch()?;
                Some(BlockRequest::SignedIds { block, batch, hash: hashes[usize::from(batch)] })
            }
            (Self::Body(body), _) => {
                let positions = body.next_positions(stock);
                (!positions.is_empty()).then_some(BlockRequest::Transactions { block, positions })
            }
            _ => None,
        }
    }

    /// Stops waiting for a request, so that what it has not brought is asked for again.
    pub(super) fn release(&mut self, request: &BlockRequest) {
        match (self, request) {
            (Self::Outline { is_asked }, BlockRequest::Outline(_)) => *is_asked = false,
            (
                Self::Ids(list),
                BlockRequest::ShortIds { batch, .. } | BlockRequest::SignedIds { batch, .. },
            ) => {
                let batch = &mut list.batches[usize::from(*batch)];
                if *batch == Batch::Asked {
                    *batch = Batch::Wanted;
                }
            }
            (Self::Body(body), BlockRequest::Transactions { positions, .. }) => {
                for &position in
                    positions.iter().filter(|at| body.found.slots[**at as usize].is_none())
                {
                    match body.pages[(position / PAGE_TXS) as usize].spoiled {
                        Some(_) => body.unasked_again.insert(position),
                        None => body.unasked.insert(position),
                    };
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

    /// Whether what has to be fetched of it would take one peer several round trips.
    pub(super) fn is_bulky(&self) -> bool {
        matches!(self, Self::Body(body) if body.requests() >= WINDOW)
    }

    /// Whether it is far more than that: the node is behind, or the builder's pool held what relays do not.
    pub(super) fn is_heavy(&self) -> bool {
        matches!(self, Self::Body(body) if body.requests() > HEAVY_REQUESTS)
    }

    /// The transaction at `position`, if it is known to be right.
    pub(super) fn checked_tx(&self, position: u32) -> Option<&Tx> {
        let Self::Body(body) = self else { return None };
        let Body { pages, found, .. } = &**body;
        let tx = found.slots.get(position as usize)?.as_ref();
        tx.filter(|_| pages[(position / PAGE_TXS) as usize].missing == 0)
    }

    /// The pages that are known to be right.
    pub(super) fn stock(&self) -> Vec<u16> {
        let Self::Body(body) = self else { return Vec::new() };
        let Body { pages, .. } = &**body;
        (0..).zip(pages).filter(|(_, page)| page.missing == 0).map(|(number, _)| number).collect()
    }

    /// Its first pages, as far as they are all here and known to be right.
    pub(super) fn checked_start(&self) -> &[Option<Tx>] {
        let Self::Body(body) = self else { return &[] };
        let Body { pages, found, .. } = &**body;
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
    /// It is here, on the word of this peer or else of the builder.
    From(Option<LinkId>),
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

    /// Takes a batch, and says whether it may be right. Only one without a `hash` rests on its sender's word.
    pub(super) fn add(
        &mut self,
        batch: u16,
        hash: Option<BatchHash>,
        ids: &[ShortId],
        link: LinkId,
    ) -> bool {
        let range = batch_range(batch, self.outline.tx_count());
        if ids.len() != range.len() || hash.is_some_and(|hash| hash != BatchHash::of(ids)) {
            return false;
        }
        Arc::make_mut(&mut self.ids)[range.start as usize..range.end as usize].copy_from_slice(ids);
        self.batches[usize::from(batch)] = Batch::From(hash.is_none().then_some(link));
        true
    }

    fn next_batch(&mut self) -> Option<u16> {
        let batch = self.batches.iter().position(|batch| *batch == Batch::Wanted)?;
        self.batches[batch] = Batch::Asked;
        Some(batch as u16)
    }

    /// The lie that the list holds if `tx` is right for `position`.
    fn audit(&self, position: u32, tx: &Tx) -> Option<Lie> {
        let Batch::From(source) = self.batches[(position / IDS_PER_BATCH) as usize] else {
            return None;
        };
        (ShortId::new(&self.outline.hash(), tx) != self.ids[position as usize])
            .then_some(Lie::ShortIds(source))
    }
}

/// Something false that a peer sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lie {
    /// The list that the body was matched against cannot be trusted. Without a link, its builder signed it.
    ShortIds(Option<LinkId>),
    /// It sent a wrong transaction.
    Page(LinkId),
}

/// A body with gaps.
pub(super) struct Body {
    outline: Arc<Outline>,
    ids: Option<IdList>,
    found: Matches,
    pages: Vec<Page>,
    unfinished_pages: usize,
    /// The positions that are neither here nor asked for, and how many there were at first.
    unasked: BTreeSet<u32>,
    pub(super) lacked: usize,
    /// The same in pages that have been wrong.
    unasked_again: BTreeSet<u32>,
    /// Where asking starts if the body is heavy.
    first_page: u32,
    /// How many transactions one request names: as many as fit an answer, to judge by the last.
    per_request: usize,
    received_bytes: u64,
}

#[derive(Default)]
struct Page {
    missing: usize,
    /// What peers have sent of it, until it is checked.
    sent: Vec<Sent>,
    /// The same for its first try, if that was wrong. It is then asked of one peer, and
    /// once it is right it shows who lied.
    spoiled: Option<Vec<Sent>>,
}

struct Sent {
    position: u32,
    wtxid: Wtxid,
    by: LinkId,
}

impl Body {
    /// `size_bytes` is the block's, if that is known. `first_page` is any number.
    pub(super) fn new(
        outline: Arc<Outline>,
        ids: Option<IdList>,
        found: Matches,
        size_bytes: Option<u32>,
        first_page: u32,
    ) -> Self {
        let missing =
            |page| found.page(&outline, page).iter().filter(|slot| slot.is_none()).count();
        let pages = Vec::from_iter(
            (0..outline.page_count())
                .map(|page| Page { missing: missing(page), ..Page::default() }),
        );
        let gaps = (0..).zip(&found.slots).filter(|(_, slot)| slot.is_none());
        let unasked: BTreeSet<u32> = gaps.map(|(position, _)| position).collect();
        Self {
            unfinished_pages: pages.iter().filter(|page| page.missing > 0).count(),
            lacked: unasked.len(),
            unasked,
            unasked_again: BTreeSet::new(),
            first_page: first_page % outline.page_count(),
            per_request: fitting(found.slots.len(), size_bytes.unwrap_or(0) as usize),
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
        self.per_request = fitting(txs.len(), txs.iter().map(|tx| tx.bytes().len()).sum());
        for (position, tx) in positions.iter().zip(txs) {
            let slot = &mut self.found.slots[*position as usize];
            if slot.is_some() {
                continue;
            }
            self.received_bytes += u64::from(tx.size());
            _ = self.unasked.remove(position) || self.unasked_again.remove(position);
            let page = &mut self.pages[(position / PAGE_TXS) as usize];
            page.sent.push(Sent { position: *position, wtxid: tx.wtxid(), by: link });
            *slot = Some(tx);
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

    fn check_page(&mut self, number: u32) -> Result<(), Lie> {
        let page = &mut self.pages[number as usize];
        let Page { sent, spoiled, .. } = std::mem::take(page);
        if self.found.is_page(&self.outline, number) {
            self.unfinished_pages -= 1;
            let right = |sent: &Sent| self.found.slots[sent.position as usize].as_ref();
            let forged = spoiled
                .iter()
                .flatten()
                .find(|sent| right(sent).map(Tx::wtxid) != Some(sent.wtxid));
            let belied = || {
                sent.iter().find_map(|sent| self.ids.as_ref()?.audit(sent.position, right(sent)?))
            };
            return belied().or(forged.map(|sent| Lie::Page(sent.by))).map_or(Ok(()), Err);
        }
        // The coinbase came with the outline, and is beyond doubt.
        let positions = self.outline.page_range(number);
        let positions = positions.start.max(1)..positions.end;
        self.found.clear_page(&self.outline, number);
        page.missing = positions.len();
        self.unasked_again.extend(positions);
        let first = sent[0].by;
        let is_alone = sent.len() == page.missing && sent.iter().all(|sent| sent.by == first);
        page.spoiled = spoiled.or(Some(sent));
        if is_alone { Err(Lie::Page(first)) } else { Ok(()) }
    }

    fn requests(&self) -> usize {
        self.lacked.div_ceil(self.per_request)
    }

    /// Each node starts a heavy body at a page of its own, so that neighbours have something to give each other.
    fn next_positions(&mut self, stock: Stock<'_>) -> Vec<u32> {
        let (unasked, count) = (&self.unasked, self.per_request);
        let mut positions: Vec<u32> = match stock {
            Stock::Whole { is_first } => {
                let start =
                    if self.requests() > HEAVY_REQUESTS { self.first_page * PAGE_TXS } else { 0 };
                let again = self.unasked_again.iter().take_while(|_| is_first);
                again
                    .chain(unasked.range(start..))
                    .chain(unasked.range(..start))
                    .take(count)
                    .copied()
                    .collect()
            }
            Stock::Pages(pages) => {
                let is_lacking = |page: &&u16| {
                    self.pages.get(usize::from(**page)).is_some_and(|page| page.missing > 0)
                };
                let ranges = pages
                    .iter()
                    .filter(is_lacking)
                    .map(|page| self.outline.page_range((*page).into()));
                ranges.flat_map(|range| unasked.range(range)).take(count).copied().collect()
            }
            Stock::SignedIds(_) => Vec::new(),
        };
        positions.retain(|position| {
            self.unasked.remove(position) || self.unasked_again.remove(position)
        });
        positions.sort_unstable();
        positions
    }
}

/// How many transactions fill an answer, if `txs` of them take `bytes`.
fn fitting(txs: usize, bytes: usize) -> usize {
    (txs * FULL_RESPONSE_BYTES).div_ceil(bytes.max(1)).clamp(1, MAX_REQUESTED_TXS)
}
