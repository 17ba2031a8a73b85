//! Answering peers' requests: in order, at a bounded rate, and off the main loop if it takes long.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_chain::{BlockHash, BlockReader, Chain, HeaderId, SignedHeader, StoreError, prefetch};
use ferro_wire::blocks::{
    BlockMessage, BlockRequest, BlockResponse, FULL_RESPONSE_BYTES, MAX_HEADERS, ShortId,
    batch_range,
};
use ferro_wire::{LinkId, Message, Moment};

use super::neighbour::{Neighbour, WINDOW};
use super::previews::Previews;
use super::sources::Fetch;
use super::{BlockJob, Blocks, Context, Misbehaviour, Work};

/// What one peer may make us send, so that asking for old blocks in a loop gains it little.
const PEER_BYTES_PER_S: u64 = 32 << 20;
/// What all strangers together may, however many links an attacker opens.
const INBOUND_BYTES_PER_S: u64 = 96 << 20;
/// What a relay on the other side of a partition may, while a builder there is fetching too. Only builders
/// need our branch in a hurry. A full window is still answered within the relay's patience.
const YIELDING_BYTES_PER_S: u64 = 640 << 10;
/// A builder counts as fetching for this long after each request.
const BUILDER_FETCHES_FOR: Duration = Duration::from_millis(700);
/// What any answer counts as, so that tiny ones are not free.
const BASE_COST_BYTES: u64 = 2_048;
/// Bytes that are read from the disk only to be hashed count for this much less.
const READ_DISCOUNT: u64 = 8;
/// What is answered on the main loop before other inputs get a turn. Stops many peers' saved-up
/// allowance from being spent in one.
const SLICE_BYTES: u64 = 256 << 10;
/// Jobs that serve peers at one time, so that they cannot take every thread.
const MAX_JOBS: usize = 2;
const REQUESTS_PER_JOB: usize = 8;
/// A block is news if it is less than this far below our best. That covers a rush of blocks, and a healed cut.
const NEWS_BLOCKS: u32 = 8;
/// Transactions read at a time, each of which may be 400 kB.
const TXS_PER_READ: usize = 32;

/// A request, with all that it takes to answer it on any thread.
pub(super) enum Task {
    Answered(BlockResponse),
    Outline(BlockReader),
    ShortIds(BlockReader, u16),
    Transactions(BlockReader, Vec<u32>),
}

/// A response, and what it counts as against the rates.
pub(super) struct Answer {
    message: Message,
    cost_bytes: u64,
}

impl Blocks {
    pub(super) fn handle_request(
        &mut self,
        link: LinkId,
        request: BlockRequest,
    ) -> Result<(), Misbehaviour> {
        let Some(neighbour) = self.neighbours.get_mut(&link) else { return Ok(()) };
        if neighbour.client.requests.len() >= WINDOW {
            return Err(Misbehaviour("too many block requests"));
        }
        neighbour.client.requests.push_back(request);
        Ok(())
    }

    /// The next peer to be served, and when it may be: a builder, or else the one that has been served least.
    /// Builders are few, and wait neither for the others' rate nor for their jobs.
    pub(super) fn next_client(&self, now: Moment) -> Option<(Moment, LinkId)> {
        let waiting = self.neighbours.iter().filter(|(_, peer)| {
            !peer.client.requests.is_empty()
                && !peer.client.is_waiting
                && (peer.is_builder || self.serving_jobs < MAX_JOBS)
        });
        let turns = waiting.map(|(link, peer)| {
            let (own, shared) =
                (peer.client.pace.0, if peer.is_stranger() { self.inbound_pace.0 } else { now });
            (own.max(shared).max(now), !peer.is_builder, own, *link)
        });
        turns.min().map(|(at, .., link)| (at, link))
    }

    pub(super) fn serve(&mut self, context: &mut Context<'_>) {
        let mut served_bytes = 0;
        while served_bytes < SLICE_BYTES
            && let Some((_, link)) =
                self.next_client(context.now).filter(|(at, _)| *at <= context.now)
        {
            let Some(neighbour) = self.neighbours.get_mut(&link) else { return };
            let requests = &mut neighbour.client.requests;
            let stock = (&*context.chain, &self.previews, &self.fetches);
            let mut tasks = std::iter::from_fn(|| Some(Task::new(requests.pop_front()?, stock)));
            let Some(first) = tasks.next() else { return };
            if first.is_quick() {
                let answer = first.run();
                served_bytes += answer.cost_bytes;
                self.send_answers(link, vec![answer], context);
                continue;
            }
            let tasks = Vec::from_iter(std::iter::once(first).chain(tasks).take(REQUESTS_PER_JOB));
            let is_news = tasks.iter().all(|task| task.is_news(context.chain));
            neighbour.client.is_waiting = true;
            self.serving_jobs += 1;
            self.jobs.push_back(BlockJob(Work::Serve(link, tasks, is_news)));
        }
    }

    pub(super) fn send_answers(
        &mut self,
        link: LinkId,
        answers: Vec<Answer>,
        context: &mut Context<'_>,
    ) {
        let is_rival = |peer: &Neighbour| peer.rival_block(context.chain, context.now).is_some();
        let mut builders = self.neighbours.values().filter(|peer| peer.is_builder);
        let is_urgent = builders
            .any(|neighbour| neighbour.client.fetches_until > context.now && is_rival(neighbour));
        let Some(neighbour) = self.neighbours.get_mut(&link) else { return };
        let was_cut_off = || neighbour.is_new(context.now) || is_rival(neighbour);
        let yields = is_urgent && !neighbour.is_builder && was_cut_off();
        let bytes_per_s = if yields { YIELDING_BYTES_PER_S } else { PEER_BYTES_PER_S };
        neighbour.client.is_waiting = false;
        neighbour.client.fetches_until = context.now + BUILDER_FETCHES_FOR;
        for Answer { message, cost_bytes } in answers {
            neighbour.client.pace.charge(cost_bytes, bytes_per_s, context.now);
            if neighbour.is_stranger() {
                self.inbound_pace.charge(cost_bytes, INBOUND_BYTES_PER_S, context.now);
            }
            context.outbox.send(link, message);
        }
    }
}

impl Task {
    fn new(
        request: BlockRequest,
        (chain, previews, fetches): (&Chain, &Previews, &BTreeMap<HeaderId, Fetch>),
    ) -> Self {
        let reader = |hash| chain.reader(chain.tree().find(&hash)?);
        let task = match request {
            BlockRequest::Headers { locator, target } => {
                let headers = chain.tree().find(&target).map(|id| headers(chain, &locator, id));
                headers.map(|headers| Self::Answered(BlockResponse::Headers(headers)))
            }
            BlockRequest::Outline(block) => reader(block).map(Self::Outline),
            BlockRequest::ShortIds { block, batch } => {
                reader(block).map(|reader| Self::ShortIds(reader, batch))
            }
            BlockRequest::SignedIds { block, batch, hash } => {
                previews.batch(block, batch, hash).map(BlockResponse::ShortIds).map(Self::Answered)
            }
            BlockRequest::Transactions { block, positions } => match reader(block) {
                Some(reader) => Some(Self::Transactions(reader, positions)),
                None => chain
                    .tree()
                    .find(&block)
                    .and_then(|id| arrived(fetches.get(&id)?, &positions))
                    .map(Self::Answered),
            },
        };
        task.unwrap_or(Self::Answered(BlockResponse::Unavailable))
    }

    /// Whether it needs neither the disk nor much hashing.
    fn is_quick(&self) -> bool {
        match self {
            Self::Answered(_) => true,
            Self::ShortIds(reader, _) if reader.tx_count() > 1_000 => false,
            Self::Outline(reader) | Self::ShortIds(reader, _) | Self::Transactions(reader, _) => {
                reader.in_memory().is_some()
            }
        }
    }

    fn is_news(&self, chain: &Chain) -> bool {
        let (Self::Outline(reader) | Self::ShortIds(reader, _) | Self::Transactions(reader, _)) =
            self
        else {
            return true;
        };
        let (tree, best) = (chain.tree(), chain.best_block());
        let is_recent = |id| tree[id].height() + NEWS_BLOCKS > tree[best].height();
        tree.find(&reader.hash()).is_some_and(is_recent)
    }

    /// How many transactions it goes through.
    pub(super) fn tx_count(&self) -> usize {
        match self {
            Self::Answered(_) | Self::Outline(_) => 0,
            Self::ShortIds(reader, batch) => batch_range(*batch, reader.tx_count()).len(),
            Self::Transactions(_, positions) => positions.len(),
        }
    }

    pub(super) fn run(self) -> Answer {
        let mut read_bytes = 0;
        let response = match self {
            Self::Answered(response) => Ok(response),
            Self::Outline(reader) => reader.outline().map(BlockResponse::Outline),
            Self::ShortIds(reader, batch) => short_ids(&reader, batch, &mut read_bytes),
            Self::Transactions(reader, positions) => transactions(&reader, &positions),
        };
        let response = response.unwrap_or_else(|error| {
            tracing::warn!(%error, "could not read a block for a peer");
            BlockResponse::Unavailable
        });
        let message = Message::from(BlockMessage::Response(response));
        let cost_bytes =
            BASE_COST_BYTES + message.encoded_len() as u64 + read_bytes / READ_DISCOUNT;
        Answer { message, cost_bytes }
    }
}

fn headers(chain: &Chain, locator: &[BlockHash], target: HeaderId) -> Vec<SignedHeader> {
    let tree = chain.tree();
    let shared = locator.iter().filter_map(|hash| tree.find(hash));
    let base = shared.filter(|id| tree.leads_to(*id, target)).max().unwrap_or(HeaderId::GENESIS);
    let last = tree.ancestor(target, tree[base].height() + MAX_HEADERS as u32);
    tree.path(base, last).into_iter().map(|id| tree[id].header().clone()).collect()
}

fn short_ids(
    reader: &BlockReader,
    batch: u16,
    read_bytes: &mut u64,
) -> Result<BlockResponse, StoreError> {
    let (block, range) = (reader.hash(), batch_range(batch, reader.tx_count()));
    let mut ids = Vec::with_capacity(range.len());
    if let Some(body) = reader.in_memory() {
        let txs = &body.txs()[range.start as usize..range.end as usize];
        ids.extend(prefetch::with_ids(txs).map(|tx| ShortId::new(&block, tx)));
    } else {
        for start in range.step_by(TXS_PER_READ) {
            let txs = reader.transactions(start..start + TXS_PER_READ as u32)?;
            *read_bytes += txs.iter().map(|tx| u64::from(tx.size())).sum::<u64>();
            ids.extend(txs.iter().map(|tx| ShortId::new(&block, tx)));
        }
    }
    Ok(BlockResponse::ShortIds(ids))
}

/// Answers from the checked pages of a block that is still on its way.
fn arrived(fetch: &Fetch, positions: &[u32]) -> Option<BlockResponse> {
    let (mut txs, mut bytes) = (Vec::new(), 0);
    for position in positions {
        let tx = fetch.download.checked_tx(*position)?;
        bytes += tx.bytes().len();
        txs.push(tx.clone());
        if bytes >= FULL_RESPONSE_BYTES {
            break;
        }
    }
    Some(BlockResponse::Transactions(txs))
}

fn transactions(reader: &BlockReader, positions: &[u32]) -> Result<BlockResponse, StoreError> {
    let (mut txs, mut bytes) = (Vec::new(), 0);
    let runs = positions.chunk_by(|one, next| one + 1 == *next);
    let per_read = reader.txs_in(FULL_RESPONSE_BYTES).min(TXS_PER_READ);
    for run in runs.flat_map(|run| run.chunks(per_read)) {
        for tx in reader.transactions(run[0]..run[0] + run.len() as u32)? {
            bytes += tx.bytes().len();
            txs.push(tx);
            if bytes >= FULL_RESPONSE_BYTES {
                return Ok(BlockResponse::Transactions(txs));
            }
        }
    }
    Ok(BlockResponse::Transactions(txs))
}
