//! Which bodies to fetch, and what to do with the answers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ferro_chain::{BlockHash, BlockReader, Chain, ChainView, Checked, HeaderId, Outline, Tx};
use ferro_linearize::FeeRate;
use ferro_relay::CloseReason;
use ferro_wire::blocks::{BatchHash, BlockRequest, BlockResponse, FULL_RESPONSE_BYTES, ShortId};
use ferro_wire::{LinkId, Moment};

use super::download::{Body, Download, IdList, Lie};
use super::matching::{Matches, Matching, Sought};
use super::neighbour::{Neighbour, SentRequest};
use super::sources::{Choice, Fetch, RIVAL_SOURCES};
use super::{Blocks, Context, Misbehaviour};

/// Blocks fetched at once toward one tip, so that many small ones share each round trip.
const MAX_BLOCKS_AHEAD: u32 = 64;
/// Later blocks wait while earlier ones add up to this, so a gap cannot fill the memory.
const MAX_TXS_AHEAD: u32 = 200_000;
const MAX_BYTES_AHEAD: u64 = 32 << 20;
/// Blocks that our disk has lost are fetched again this many at a time.
const MAX_LOST_BLOCKS: usize = 2;
/// Old blocks that clients wait for are fetched this many at a time.
const MAX_ASKED_BLOCKS: usize = 4;
/// A block this many times smaller than the pool is cheaper to download than to look for.
const TOO_SMALL_TO_MATCH: usize = 2_000;
/// A block this many times larger than all that we hold is not worth its list of short ids.
const TOO_LARGE_TO_MATCH: usize = 16;
/// Blocks that share one job, the first of which waits for all.
const MAX_MATCHED: usize = 8;
/// Blocks of other branches that are searched for one block's transactions.
const MAX_RIVALS: usize = 8;
/// Stale ones are looked for among this many recent headers, and this far below the block.
const RIVAL_HORIZON: u32 = 32;

impl Blocks {
    /// Starts the downloads that the peers' tips call for, and ends those that nobody's does.
    pub(super) fn choose_downloads(&mut self, chain: &Chain, now: Moment) {
        let tree = chain.tree();
        let wanted = |peer: &Neighbour| match peer.better_block(chain) {
            Some(id) => chain.can_reach(id).then_some(id),
            None => peer.rival_block(chain, now),
        };
        let tips: BTreeSet<_> = self
            .neighbours
            .values()
            .filter_map(wanted)
            .chain(self.previews.coming(chain))
            .collect();
        let mut lost = chain.lost_bodies(MAX_LOST_BLOCKS);
        lost.extend(chain.skipped_bodies());
        let asked = chain.asked_bodies().into_iter().filter(|id| self.has_source(*id, chain));
        lost.extend(asked.take(MAX_ASKED_BLOCKS));
        lost.extend(self.far.lacking());
        lost.extend(chain.lacking_to_skim());
        self.fetches.retain(|id, fetch| {
            let is_lacking = tree[*id].tx_count() == 0 && !lost.contains(id);
            let is_wanted = is_lacking && tips.iter().any(|tip| tree.leads_to(*id, *tip));
            if is_lacking && !is_wanted {
                start_over(&mut self.setbacks, *id, &mut fetch.download);
            }
            is_wanted || lost.contains(id)
        });
        let mut lacking = lost;
        for tip in tips {
            let base = tree.last_ancestor(tip, |id| tree[id].is_complete());
            let horizon = tree.ancestor(tip, tree[base].height() + MAX_BLOCKS_AHEAD);
            lacking.extend(tree.path(base, horizon).iter().filter(|id| tree[**id].tx_count() == 0));
        }
        for id in lacking {
            self.fetches.entry(id).or_insert_with(|| Fetch::new(id, now));
        }
    }

    /// Whether a peer says that it has a block. A stranger is believed only until it has failed us.
    pub fn has_source(&self, block: HeaderId, chain: &Chain) -> bool {
        let mut peers = self.neighbours.values();
        peers.any(|peer| peer.has(block, chain) && (!peer.is_stranger() || peer.strikes == 0))
    }

    /// Fills the windows of the peers that are asked, earliest blocks first. Those that the tip does not need
    /// come last, and of them first those that clients wait for.
    pub(super) fn send_requests(&mut self, context: &mut Context<'_>) {
        let chain = &*context.chain;
        if self.fetches.is_empty() {
            return;
        }
        let (has_room, to_skim) = (chain.has_room(), chain.lacking_to_skim());
        let (mut txs_ahead, mut bytes_ahead) = (0, 0);
        let mut fetches: Vec<_> = self.fetches.iter_mut().collect();
        fetches.retain(|(id, _)| has_room || to_skim == Some(**id));
        let asked = chain.asked_bodies();
        fetches.sort_by_key(|(id, _)| {
            let can_wait = self.far.lacking() == Some(**id)
                || chain.backfill_heights().contains(&chain.tree()[**id].height());
            (can_wait, !asked.contains(id))
        });
        for (&id, fetch) in fetches {
            let chain = &*context.chain;
            let is_next = chain.tree()[chain.tree()[id].parent()].is_complete();
            if !is_next && (txs_ahead >= MAX_TXS_AHEAD || bytes_ahead >= MAX_BYTES_AHEAD) {
                continue;
            }
            txs_ahead += fetch.download.tx_count();
            bytes_ahead += fetch.download.received_bytes();

            let choice = Choice {
                preview: self.previews.of(chain.tree()[id].hash()),
                // Peers that have left a block's branch do not say that they still have it.
                is_for_anyone: chain.awaits_lost_body() && chain.tree()[id].has_body(),
                // No tip waits for a rival block, and strangers can spoil its download only once.
                least: if is_level(chain) && !self.setbacks.contains_key(&id) {
                    RIVAL_SOURCES
                } else {
                    1
                },
                is_builder: self.is_builder,
                is_short_of_time: self.is_short_of_time,
            };
            fetch.ask(&mut self.neighbours, &choice, context);
        }
    }

    /// Notes the pages that a peer has of a block that we are fetching too.
    pub(super) fn handle_pages(
        &mut self,
        link: LinkId,
        block: BlockHash,
        pages: Vec<u16>,
        chain: &Chain,
    ) {
        if let Some(fetch) = chain.tree().find(&block).and_then(|id| self.fetches.get_mut(&id)) {
            fetch.pages.insert(link, pages);
        }
    }

    /// Stops counting on a request.
    pub(super) fn release(fetches: &mut BTreeMap<HeaderId, Fetch>, ask: &mut SentRequest) {
        if !std::mem::replace(&mut ask.is_overdue, true)
            && let Some(fetch) = ask.block.and_then(|block| fetches.get_mut(&block))
        {
            fetch.download.release(&ask.request);
        }
    }

    pub(super) fn handle_response(
        &mut self,
        link: LinkId,
        response: BlockResponse,
        context: &mut Context<'_>,
    ) -> Result<(), Misbehaviour> {
        let Some(neighbour) = self.neighbours.get_mut(&link) else { return Ok(()) };
        let mut ask = neighbour.asked.pop_front().ok_or(Misbehaviour("unrequested block data"))?;
        let is_available = response != BlockResponse::Unavailable;
        neighbour.awaited_since = context.now;
        neighbour.last_answer = Some((context.now, context.now - ask.at));
        neighbour.strikes =
            neighbour.strikes.saturating_sub((is_available && !ask.is_overdue).into());
        Self::release(&mut self.fetches, &mut ask);
        match (ask.request, ask.block, response) {
            (BlockRequest::Headers { .. }, _, BlockResponse::Headers(headers)) => {
                return self.handle_headers(link, &headers, context);
            }
            (_, Some(id), BlockResponse::Unavailable) => {
                let known = self.previews.of_mut(context.chain.tree()[id].hash());
                known.into_iter().for_each(|known| _ = known.holders.remove(&link));
                self.fetches.entry(id).and_modify(|fetch| _ = fetch.pages.remove(&link));
                neighbour.note_unserved(context.now);
            }
            (BlockRequest::Outline(hash), Some(id), BlockResponse::Outline(outline))
                if outline.hash() == hash =>
            {
                // The hash covers neither the signature nor the signer, so the peer's may be anything.
                let header = context.chain.tree()[id].header().clone();
                let outline = Arc::unwrap_or_clone(outline).signed_as(header);
                self.handle_outline(id, Arc::new(outline), context);
            }
            (BlockRequest::ShortIds { batch, .. }, Some(id), BlockResponse::ShortIds(ids)) => {
                return self.handle_ids(link, id, (batch, None), &ids, context);
            }
            (
                BlockRequest::SignedIds { batch, hash, .. },
                Some(id),
                BlockResponse::ShortIds(ids),
            ) => {
                return self.handle_ids(link, id, (batch, Some(hash)), &ids, context);
            }
            (
                BlockRequest::Transactions { positions, .. },
                Some(id),
                BlockResponse::Transactions(txs),
            ) if is_full_answer(&positions, &txs) => {
                self.handle_transactions(link, id, &positions, txs, context);
            }
            _ => return Err(Misbehaviour("block data that was not asked for")),
        }
        Ok(())
    }

    pub(super) fn handle_outline(
        &mut self,
        id: HeaderId,
        outline: Arc<Outline>,
        context: &mut Context<'_>,
    ) {
        let Some(download @ Download::Outline { .. }) = self.download(id) else { return };
        let rival_txs: usize =
            rivals(context.chain, id).iter().map(|(rival, _)| rival.tx_count() as usize).sum();
        let wanted = outline.tx_count() as usize - 1;
        let is_worth_matching = wanted > 0
            && wanted * TOO_SMALL_TO_MATCH >= context.pooled_txs
            && wanted <= (context.pooled_txs + rival_txs) * TOO_LARGE_TO_MATCH;
        if is_worth_matching {
            *download = Download::Ids(IdList::new(outline));
            self.note_progress(id, context.now);
        } else {
            let found = Matches::none(&outline);
            self.begin_body(id, outline, None, found, context);
        }
    }

    fn handle_ids(
        &mut self,
        link: LinkId,
        id: HeaderId,
        (batch, hash): (u16, Option<BatchHash>),
        ids: &[ShortId],
        context: &mut Context<'_>,
    ) -> Result<(), Misbehaviour> {
        let Some(Fetch { download: Download::Ids(list), stages_began, .. }) =
            self.fetches.get_mut(&id)
        else {
            return Ok(());
        };
        if !list.add(batch, hash, ids, link) {
            return Err(Misbehaviour("false short ids"));
        }
        stages_began[1..].fill(context.now);
        if list.is_whole() && self.previews.complete(list.outline.hash(), &list.ids) {
            self.tell_all(context);
        }
        Ok(())
    }

    fn begin_body(
        &mut self,
        id: HeaderId,
        outline: Arc<Outline>,
        ids: Option<IdList>,
        found: Matches,
        context: &mut Context<'_>,
    ) {
        let size_bytes = self.previews.of(outline.hash()).map(|known| known.preview.size_bytes);
        // A rival block is read while it comes, and starts with its best.
        let first_page =
            if is_level(context.chain) { 0 } else { self.hasher.hash(&outline.hash()) as u32 };
        let Some(Fetch { download, stages_began, .. }) = self.fetches.get_mut(&id) else { return };
        stages_began[2] = context.now;
        *download = Download::Body(Body::new(outline, ids, found, size_bytes, first_page).into());
        self.note_progress(id, context.now);
        self.deliver_if_whole(id, context);
    }

    fn handle_transactions(
        &mut self,
        link: LinkId,
        id: HeaderId,
        positions: &[u32],
        txs: Vec<Tx>,
        context: &mut Context<'_>,
    ) {
        self.stats.transactions_fetched += txs.len() as u64;
        let Some(fetch) = self.fetches.get_mut(&id) else { return };
        let checked = fetch.download.checked_pages();
        let Download::Body(body) = &mut fetch.download else { return };
        let added = body.add(positions, txs, link);
        // Transactions that have not been checked may be junk.
        if fetch.download.checked_pages() > checked {
            if !self.is_builder {
                fetch.offer_pages(&self.neighbours, context);
            }
            self.note_progress(id, context.now);
        }
        let Some(Fetch { download, .. }) = self.fetches.get_mut(&id) else { return };
        match added {
            Ok(()) => {}
            Err(Lie::Page(liar)) => {
                context.outbox.close(liar, CloseReason::Misbehaved("forged block contents"));
            }
            Err(Lie::ShortIds(liar)) => {
                match liar {
                    Some(liar) => {
                        context.outbox.close(liar, CloseReason::Misbehaved("false short ids"))
                    }
                    None => tracing::warn!("a builder signed false short ids"),
                }
                // A peer's false list may be the one that the builder signed.
                self.previews.disbelieve(context.chain.tree()[id].hash());
                start_over(&mut self.setbacks, id, download);
            }
        }
        // Junk that never fills a page is never checked, but no block is this long.
        if download.received_bytes() > context.chain.params().block_vbytes.saturating_mul(4) {
            start_over(&mut self.setbacks, id, download);
            self.neighbours
                .entry(link)
                .and_modify(|neighbour| neighbour.note_unserved(context.now));
        }
        self.deliver_if_whole(id, context);
    }

    /// Starts looking for the transactions of the earliest block that is ready for it, and of those that are no cheaper.
    pub(super) fn plan_matching(
        &mut self,
        chain: &Chain,
        pooled: impl FnOnce(FeeRate) -> Option<Vec<(Tx, Checked)>>,
    ) -> Option<Matching> {
        if self.is_matching {
            return None;
        }
        let mut ready = (self.fetches.iter_mut())
            .filter_map(|(id, fetch)| {
                let Download::Ids(list) = &fetch.download else { return None };
                let list = list.is_whole().then(|| list.clone())?;
                let preview = self.previews.of(list.outline.hash());
                let price = preview.map_or(FeeRate::new(0, 1), |known| known.preview.price);
                Some((*id, &mut fetch.download, list, price))
            })
            .peekable();
        let least = ready.peek()?.3;
        let pooled = pooled(least)?;
        let covered = ready.filter(|(.., price)| price.cmp_rate(least).is_ge());
        let blocks = Vec::from_iter(covered.take(MAX_MATCHED).map(|(id, download, list, _)| {
            *download = Download::Matching(list.clone());
            Sought { id, outline: list.outline, ids: list.ids, rivals: rivals(chain, id) }
        }));
        self.is_matching = true;
        let pool_tip = chain.tree()[chain.shown_tip()].hash();
        Some(Matching { blocks, hasher: self.hasher.clone(), pooled, pool_tip })
    }

    pub(super) fn finish_matching(
        &mut self,
        id: HeaderId,
        found: Matches,
        context: &mut Context<'_>,
    ) {
        self.stats.transactions_matched += found.slots.iter().flatten().count() as u64 - 1;
        let Some(Download::Matching(list)) = self.download(id) else { return };
        let list = list.clone();
        self.begin_body(id, list.outline.clone(), Some(list), found, context);
    }

    fn deliver_if_whole(&mut self, id: HeaderId, context: &mut Context<'_>) {
        if matches!(self.download(id), Some(Download::Body(body)) if body.is_whole())
            && let Some(Fetch {
                download: Download::Body(body),
                stages_began: [first, ids, matched],
                ..
            }) = self.fetches.remove(&id)
        {
            let (times, lacked) =
                ([ids - first, matched - ids, context.now - matched], body.lacked);
            std::iter::zip(&mut self.stats.stage_times, times).for_each(|(sum, time)| *sum += time);
            let (block, checked) = body.into_block();
            tracing::debug!(hash = %block.hash(), txs = block.txs().len(), lacked, ?times, "a block is whole");
            self.stats.blocks_fetched += 1;
            self.setbacks.remove(&id);
            if self.far.lacking() == Some(id) {
                return self.far.take(Arc::new(block));
            } else if context.chain.lacking_to_skim() == Some(id) {
                return context.chain.take_to_skim(id, Arc::new(block));
            }
            self.note_whole_block(id, context.chain, context.now);
            if let Err(error) = context.chain.add_block(Arc::new(block), checked) {
                tracing::debug!(%error, "dropped a block that was on its way");
            }
        }
    }

    /// Notes that part of a block has arrived, which extends the wait for it. If the download has
    /// had to restart, only a page beyond all earlier tries counts. Otherwise a peer could hold a
    /// builder back for ever, by serving the start of a withheld or oversized block again and
    /// again.
    fn note_progress(&mut self, id: HeaderId, now: Moment) {
        let pages = self.fetches.get(&id).map_or(0, |fetch| fetch.download.checked_pages());
        match self.setbacks.get_mut(&id) {
            Some(most) if pages <= *most => return,
            Some(most) => *most = pages,
            None => {}
        }
        self.wait.note_piece(now);
    }

    /// Whether a job is matching a block whose download has never restarted. Only those are worth
    /// waiting for, since peers can force any number of restarts.
    pub(super) fn is_matching_first_try(&self) -> bool {
        self.fetches.iter().any(|(id, fetch)| {
            matches!(fetch.download, Download::Matching(_)) && !self.setbacks.contains_key(id)
        })
    }

    fn download(&mut self, id: HeaderId) -> Option<&mut Download> {
        self.fetches.get_mut(&id).map(|fetch| &mut fetch.download)
    }
}

/// Whether no known block beats the tip, so that what is fetched is a rival's.
fn is_level(chain: &Chain) -> bool {
    chain.tree()[chain.best_header()].height() <= chain.tip().height
}

/// Forgets what has come of a block, but not how far it got.
fn start_over(setbacks: &mut BTreeMap<HeaderId, usize>, id: HeaderId, download: &mut Download) {
    let lost = std::mem::replace(download, Download::NEW);
    if !matches!(lost, Download::Outline { .. }) {
        let most = setbacks.entry(id).or_default();
        *most = lost.checked_pages().max(*most);
    }
}

/// Whether a response is as full as an honest peer's would be. A peer that sent a little at a time
/// would waste our window of requests.
fn is_full_answer(positions: &[u32], txs: &[Tx]) -> bool {
    let bytes: usize = txs.iter().map(|tx| tx.bytes().len()).sum();
    txs.len() == positions.len() || (txs.len() < positions.len() && bytes >= FULL_RESPONSE_BYTES)
}

/// The blocks that `block` competes with, nearest in height first: those that following it would
/// disconnect, and recent stale ones. Only the former are sure to have been validated.
fn rivals(chain: &Chain, block: HeaderId) -> Vec<(BlockReader, Checked)> {
    let (tree, tip) = (chain.tree(), chain.tip_id());
    let height = tree[block].height();
    let lowest = tree[tree.fork(tip, block)].height().max(height.saturating_sub(RIVAL_HORIZON));
    let mut ids = tree.path(tree.ancestor(tip, lowest), tree.ancestor(tip, height + RIVAL_HORIZON));
    ids.extend(tree.newest_first().take(RIVAL_HORIZON as usize).filter(|id| {
        let is_related = tree.leads_to(*id, block) || tree.leads_to(block, *id);
        !is_related && !chain.is_active(*id) && tree[*id].height() + RIVAL_HORIZON > height
    }));
    ids.sort_by_key(|id| tree[*id].height().abs_diff(height));
    let with_contents = ids.into_iter().filter(|id| tree[*id].tx_count() > 1);
    let checked = |id| if chain.is_active(id) { Checked::Witnesses } else { Checked::Nothing };
    with_contents.filter_map(|id| Some((chain.reader(id)?, checked(id)))).take(MAX_RIVALS).collect()
}
