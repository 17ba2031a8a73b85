//! Snapshots of the coins: the way to a tip that takes no old blocks.
//!
//! A snapshot is a few sorted `layers` of `record`s, cut into `pieces` that are named by their hashes. Builders and
//! pruning relays take theirs one block further with each block, and all come to the same bytes. A builder's heartbeat
//! names its own, so the heartbeats of most builders prove one to any node. The `shelf` has the last such snapshot,
//! and a pruning relay keeps the blocks that follow it. So each of them can bring any other node to its tip, by `serving`.
//!
//! A node that has a `need` gets the pieces that it lacks from its `sources`, has its store make new coins of them
//! beside the old, and then starts again. Until then it goes on with the coins that it has.

mod download;
mod fees;
mod job;
mod layers;
mod merging;
mod need;
mod pieces;
mod record;
mod serving;
mod shelf;
mod sources;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use ferro_chain::{Chain, ChainView, Diagnosis, PieceStore, SHELF_ID, StoreError};
use ferro_relay::{CloseReason, Outbox, Peer};
use ferro_wire::heartbeat::Heartbeat;
use ferro_wire::snapshot::{Snapshot, SnapshotMessage};
use ferro_wire::{LinkId, Moment};

use download::Download;
use job::{Chore, Done, Finding, Work};
pub use job::{SnapshotJob, SnapshotOutcome};
pub use layers::{SnapshotCoins, extend};
use need::{Need, WORTHWHILE_BYTES};
use serving::Server;
use shelf::{Shelf, Votes};
use sources::Sources;

use crate::blocks::Blocks;
use crate::progress::Stage;

/// How soon a chore that has failed is tried again, and how often a need or a download is looked at.
const RETRY: Duration = Duration::from_secs(2);
const POLL_PERIOD: Duration = Duration::from_millis(500);
/// A download that gets no piece for this long is given up. A start deletes no piece for as long, so that one
/// which the last run had begun can go on.
const STALL: Duration = Duration::from_secs(30);
/// With damaged coins and no snapshot after this long, the node starts again and validates all its blocks.
const OFFERS_WAIT: Duration = Duration::from_secs(10);
/// Each piece lets a new node fetch no blocks for this long. So a peer that trickles them cannot keep the blocks away.
const SKIP_PER_PIECE: Duration = Duration::from_millis(100);
/// Pieces that are on their way or wait for the disk: 32 MiB.
const MAX_PENDING_PIECES: usize = 128;
/// One job takes a snapshot this much further, and at least one block.
const MAX_BLOCKS_AT_ONCE: u32 = 64;
const MAX_TXS_AT_ONCE: u32 = 100_000;
/// A node that lacks more blocks than this keeps none for the snapshot that was signed. There will be a later one.
const FAR_BLOCKS: u32 = 12;

/// One node's snapshots.
pub struct Snapshots {
    /// A simulated node has none, and so does nothing here.
    store: Option<Arc<dyn PieceStore>>,
    /// Whether the node makes and serves snapshots.
    is_keeper: bool,
    began_at: Moment,
    shelf: Shelf,
    /// As the store has it.
    stored: Shelf,
    /// Whether there may be pieces that belong to none of those.
    has_litter: bool,
    /// Whether some of their own may be missing.
    is_suspect: bool,
    votes: Votes,
    server: Server,
    sources: Sources,
    download: Option<Download>,
    /// The pieces that jobs are checking and storing.
    keeping: usize,
    /// Until when a new node fetches no blocks.
    skips_until: Moment,
    /// When the coins were found to be damaged for good.
    damaged_at: Moment,
    starved_since: Moment,
    worker: Worker,
    jobs: VecDeque<Work>,
    wake_at: Moment,
}

/// The rest of the node, as this part needs it.
pub struct Context<'a> {
    /// Is told which blocks to keep, and whether its tip waits for a snapshot.
    pub chain: &'a mut Chain,
    /// Knows whether blocks are coming.
    pub blocks: &'a Blocks,
    /// Takes the messages.
    pub outbox: &'a mut Outbox,
    /// Whether the node has yet to be ready.
    pub is_starting: bool,
    /// The time.
    pub now: Moment,
}

/// What the one job for chores is doing.
enum Worker {
    /// Nothing, and it may begin at this moment.
    Idle(Moment),
    Busy,
    /// With the bytes that it has read, and has to.
    Adopting(Arc<AtomicU64>, u64),
    /// The rest is for the next start.
    Ended,
}

impl Snapshots {
    /// Picks up the snapshots that the chain's store has.
    pub fn new(chain: &Chain, is_keeper: bool, now: Moment) -> Self {
        let store = chain.store().pieces();
        let bytes = store.as_ref().and_then(|store| store.get(&SHELF_ID).ok()?);
        let shelf = bytes.and_then(|bytes| Shelf::decode(&bytes).ok()).unwrap_or_default();
        Self {
            has_litter: store
                .as_ref()
                .is_some_and(|store| store.list().is_ok_and(|ids| ids.len() > 1)),
            is_keeper: is_keeper && store.is_some(),
            store,
            began_at: now,
            stored: shelf.clone(),
            shelf,
            is_suspect: is_keeper,
            votes: Votes::default(),
            server: Server::new(now),
            sources: Sources::default(),
            download: None,
            keeping: 0,
            skips_until: now,
            damaged_at: Moment::NEVER,
            starved_since: Moment::NEVER,
            worker: Worker::Idle(now),
            jobs: VecDeque::new(),
            wake_at: Moment::NEVER,
        }
    }

    /// Takes a link that has been greeted.
    pub fn handle_peer_up(&mut self, peer: &Peer) {
        if self.store.is_some() {
            self.sources.handle_peer_up(peer);
        }
    }

    /// Forgets a link.
    pub fn handle_peer_down(&mut self, link: LinkId) {
        self.sources.handle_peer_down(link);
        self.server.handle_peer_down(link);
    }

    /// Takes a heartbeat that a builder has been heard to make. [`advance`](Self::advance) is then due.
    pub fn handle_heartbeat(&mut self, heartbeat: &Arc<Heartbeat>, chain: &Chain) {
        let height = self.shelf.signed_height();
        if self.is_keeper && self.votes.add(heartbeat, chain.params()) {
            self.shelf.count(&self.votes, chain);
        }
        if self.shelf.signed_height() != height {
            self.wake_at = Moment::START;
        }
    }

    /// Takes a message.
    pub fn handle_message(&mut self, link: LinkId, message: SnapshotMessage, cx: &mut Context<'_>) {
        match message {
            _ if self.store.is_none() => return,
            SnapshotMessage::WantOffer(height) => self.server.handle_want_offer(link, height),
            SnapshotMessage::WantPiece(id) => self.server.handle_want_piece(link, id, cx.outbox),
            SnapshotMessage::Offer(offer) => self.sources.handle_offer(link, offer),
            SnapshotMessage::Piece(bytes) => {
                match (
                    self.sources.handle_piece(link, !bytes.is_empty(), cx.now),
                    &mut self.download,
                ) {
                    (None, _) => {
                        cx.outbox.close(link, CloseReason::Misbehaved("unrequested piece"))
                    }
                    (Some(_), None) => {}
                    (Some(_), Some(download)) if bytes.is_empty() => download.is_fading = true,
                    (Some(id), Some(download)) => {
                        download.lacking_bytes =
                            download.lacking_bytes.saturating_sub(bytes.len() as u64);
                        self.keeping += 1;
                        self.jobs.push_back(Work::Keep(link, id, bytes));
                    }
                }
            }
        }
        self.wake_at = cx.now;
    }

    /// The next piece of long work, if any.
    pub fn poll_job(&mut self) -> Option<SnapshotJob> {
        Some(SnapshotJob { work: self.jobs.pop_front()?, store: self.store.clone()? })
    }

    /// Takes the outcome of a job.
    pub fn finish(&mut self, outcome: SnapshotOutcome, cx: &mut Context<'_>) {
        match outcome.0 {
            Done::Chore(result) => self.finish_chore(result, cx),
            Done::Served { link, pieces, has_lost_one } => {
                self.is_suspect |= has_lost_one;
                self.server.end_turn(link, pieces, cx.outbox, cx.now);
            }
            Done::Kept(link, result) => {
                self.keeping -= 1;
                match result {
                    Ok(true) => {
                        self.download
                            .iter_mut()
                            .for_each(|download| download.stalls_at = cx.now + STALL);
                        self.skips_until =
                            (self.skips_until.max(cx.now) + SKIP_PER_PIECE).min(cx.now + RETRY);
                    }
                    Ok(false) => cx.outbox.close(link, CloseReason::Misbehaved("false piece")),
                    Err(error) => {
                        tracing::warn!(%error, "cannot store a piece of the snapshot");
                        self.sources.rest(link, cx.now + STALL);
                    }
                }
            }
        }
        self.wake_at = cx.now;
    }

    /// Does all that is due. Call it at [`poll_timeout`](Self::poll_timeout), and whenever the chain has changed.
    pub fn advance(&mut self, cx: &mut Context<'_>) {
        self.wake_at = Moment::NEVER;
        if self.store.is_none() {
            return;
        }
        let need = if self.damaged_at <= cx.now {
            Some(Need::Damaged)
        } else {
            Need::find(&mut self.starved_since, cx)
        };
        self.seek(need, cx);
        if matches!(self.worker, Worker::Idle(at) if at <= cx.now) {
            self.worker = Worker::Busy;
            match self.plan_chore(need, cx) {
                Some(chore) => self.jobs.push_back(Work::Chore(chore)),
                None if self.gives_up_on_snapshots(cx) => self.worker = Worker::Ended,
                None => self.worker = Worker::Idle(Moment::START),
            }
        }
        let is_at_work = self.progress().is_some() || self.needs_restart();
        cx.chain.set_awaits_snapshot(is_at_work && need.is_some() && !cx.is_starting);
        let is_quick = cx.now < self.skips_until || matches!(self.worker, Worker::Adopting(..));
        cx.chain.set_skipping(is_quick && need == Some(Need::New));
        cx.chain.set_covered_height(self.covered_height(cx.chain));

        self.jobs.extend(self.server.begin_turn(cx.now).map(|(link, ids)| Work::Serve(link, ids)));
        self.wake_at = self.server.offer(self.shelf.signed.as_ref(), cx.outbox, cx.now);
        let is_resting = matches!(self.worker, Worker::Idle(at) if at > cx.now);
        let is_lacking = cx.chain.tree()[cx.chain.best_header()].height() > cx.chain.tip().height;
        if is_resting || is_lacking || need.is_some() || self.download.is_some() {
            self.wake_at = self.wake_at.min(cx.now + POLL_PERIOD);
        }
    }

    /// When [`advance`](Self::advance) is next due.
    pub fn poll_timeout(&self) -> Moment {
        self.wake_at
    }

    /// Whether the node must be started again, to take up new coins or to make them.
    pub fn needs_restart(&self) -> bool {
        matches!(self.worker, Worker::Ended)
    }

    /// What a builder is to sign.
    pub fn digest(&self) -> Option<[u8; 32]> {
        self.shelf.digest
    }

    /// How far the node is with a peer's snapshot or with new coins: the bytes that are done, and all.
    pub fn progress(&self) -> Option<(Stage, u64, u64)> {
        if let Worker::Adopting(read, total) = &self.worker {
            return Some((Stage::Loading, read.load(Ordering::Relaxed), *total));
        }
        let download = self.download.as_ref().filter(|download| download.certificate.is_some())?;
        let total = download.snapshot.bytes();
        Some((Stage::Snapshot, total.saturating_sub(download.lacking_bytes), total))
    }

    /// Begins, feeds or ends the download.
    fn seek(&mut self, need: Option<Need>, cx: &mut Context<'_>) {
        let (chain, now, pruned_height) = (&*cx.chain, cx.now, cx.chain.pruned_height());
        // One goal at a time: what would fill a gap takes the place of what was fetched for the need.
        let has_gap =
            need.is_none() && self.is_keeper && self.shelf.active_height(chain) < pruned_height;
        let is_served = self.shelved_for(need, chain).is_some();
        let is_of_use = |snapshot: &Snapshot| {
            let is_active = chain.hash_at(snapshot.height()) == Some(snapshot.block());
            has_gap && is_active && snapshot.height() >= pruned_height
                || !is_served && need.is_some_and(|need| need.is_met_by(snapshot, chain))
        };
        // A survey's answer must find the download that it was for.
        if matches!(self.worker, Worker::Idle(_)) {
            self.end_download(is_of_use, now);
            let least = match &self.download {
                Some(download) if !download.is_fading => u32::MAX,
                download => download.as_ref().map_or(0, |download| download.snapshot.height()),
            };
            let is_better = |snapshot: &Snapshot| snapshot.height() > least && is_of_use(snapshot);
            if let Some(offer) = self.sources.choose_offer(is_better, chain.params(), cx.outbox) {
                let (height, bytes) = (offer.snapshot.height(), offer.snapshot.bytes());
                tracing::info!(height, bytes, "fetching a snapshot of the coins");
                self.download = Some(Download::new(offer.snapshot.clone(), Some(offer), now));
            } else {
                self.begin_mending(self.shelved_for(need, chain).cloned(), now);
            }
        }
        let lacks_pieces =
            self.download.as_ref().is_some_and(|download| download.first_lacking.is_some());
        match (has_gap || lacks_pieces).then_some(0).or(need.map(|need| need.height(chain))) {
            Some(height) => self.sources.ask_for_offers(height, cx.outbox),
            None => self.sources.forget_offers(),
        }
        if let Some(Download { unasked, .. }) = &mut self.download {
            for _ in self.keeping + self.sources.awaited(now)..MAX_PENDING_PIECES {
                if unasked.pop_if(|id| self.sources.ask(*id, cx.outbox, now)).is_none() {
                    break;
                }
            }
        }
    }

    /// Looks for the node's own pieces, if some may be missing. A snapshot that is `needed` waits for no other: no
    /// peer has the layers of an undone branch.
    fn begin_mending(&mut self, needed: Option<Snapshot>, now: Moment) {
        let is_in_the_way = |download: &mut Download| {
            download.certificate.is_none()
                && needed.as_ref().is_some_and(|needed| *needed != download.snapshot)
        };
        self.is_suspect |= self.download.take_if(is_in_the_way).is_some();
        if self.download.is_none() && std::mem::take(&mut self.is_suspect) {
            let snapshot = needed.unwrap_or_else(|| Snapshot { layers: self.shelf.layers() });
            self.download =
                (!snapshot.layers.is_empty()).then(|| Download::new(snapshot, None, now));
        }
    }

    /// Ends a download that is of no more use, or that gets nowhere.
    fn end_download(&mut self, is_of_use: impl Fn(&Snapshot) -> bool, now: Moment) {
        let is_over = |download: &mut Download| {
            download.stalls_at <= now
                || download.certificate.is_some() && !is_of_use(&download.snapshot)
        };
        let Some(download) = self.download.take_if(is_over) else { return };
        download.first_lacking.iter().for_each(|layer| self.shelf.forget(layer));
        self.is_suspect |= download.certificate.is_none();
        self.has_litter = true;
        self.sources.forget_offers();
    }

    /// The highest snapshot that is here and meets the need.
    fn shelved_for(&self, need: Option<Need>, chain: &Chain) -> Option<&Snapshot> {
        let need = need?;
        let fit = self.shelf.snapshots().filter(|snapshot| need.is_met_by(snapshot, chain));
        fit.max_by_key(|snapshot| snapshot.height())
    }

    fn plan_chore(&mut self, need: Option<Need>, cx: &Context<'_>) -> Option<Chore> {
        let (chain, now) = (&*cx.chain, cx.now);
        let is_in_doubt = chain.has_damaged_coins() || chain.store().was_unreadable();
        if is_in_doubt && self.damaged_at == Moment::NEVER {
            return Some(Chore::Diagnose(chain.store().clone()));
        }
        if let Some(download) = &self.download {
            if download.unasked.is_empty() && self.keeping + self.sources.awaited(now) == 0 {
                return Some(Chore::Survey(download.snapshot.clone()));
            }
        } else if let Some(snapshot) = self.shelved_for(need, chain).cloned() {
            tracing::info!(height = snapshot.height(), why = ?need?, "making new coins from a snapshot");
            let (block, read_bytes) = (chain.tree().find(&snapshot.block())?, Arc::default());
            self.worker = Worker::Adopting(Arc::clone(&read_bytes), snapshot.bytes());
            let coins = SnapshotCoins { store: self.store.clone()?, snapshot, read_bytes };
            return Some(Chore::Adopt(
                self.shelf.clone(),
                Box::new(chain.plan_adoption(block, Box::new(coins))),
            ));
        }
        let is_fetching = self.download.is_some();
        // What a starting node has found on its disk may be what it turns out to need.
        let is_early = cx.is_starting && now < self.began_at + STALL;
        let has_higher =
            self.shelf.snapshots().any(|snapshot| snapshot.height() > chain.tip().height);
        if is_early && has_higher || is_fetching && need.is_some() || need == Some(Need::Damaged) {
            return None;
        }
        if !self.is_keeper {
            self.shelf = Shelf::default();
        }
        if !is_early && !is_fetching && (self.has_litter || self.shelf != self.stored) {
            return Some(Chore::Tidy(self.shelf.clone()));
        }
        self.plan_extension(chain)
    }

    fn plan_extension(&self, chain: &Chain) -> Option<Chore> {
        let (height, mut txs) = (self.is_keeper.then(|| self.shelf.active_height(chain))?, 0);
        let heights = height + 1..=height + MAX_BLOCKS_AT_ONCE;
        let blocks = heights.map_while(|height| chain.reader(chain.active_at(height)?));
        let blocks = Vec::from_iter(blocks.take_while(|block| {
            let has_room = txs < MAX_TXS_AT_ONCE;
            txs += block.tx_count();
            has_room
        }));
        let base = || Snapshot { layers: self.shelf.active_layers(chain).to_vec() };
        (!blocks.is_empty()).then(|| Chore::Extend(base(), blocks))
    }

    /// Whether damaged coins are to be made again from the blocks.
    fn gives_up_on_snapshots(&self, cx: &Context<'_>) -> bool {
        let is_short = cx.chain.size_on_disk() <= WORTHWHILE_BYTES && cx.chain.pruned_height() == 0;
        let wait = if is_short { Duration::ZERO } else { OFFERS_WAIT };
        self.download.is_none() && self.damaged_at + wait <= cx.now
    }

    fn finish_chore(&mut self, result: Result<Finding, StoreError>, cx: &Context<'_>) {
        self.worker = Worker::Idle(cx.now);
        match result {
            Ok(Finding::Extended(snapshot)) => {
                self.shelf.add(snapshot);
                self.shelf.count(&self.votes, cx.chain);
            }
            Ok(Finding::Tidied(shelf)) => (self.stored, self.has_litter) = (shelf, false),
            Ok(Finding::Missing(layers)) => {
                self.download.iter_mut().for_each(|download| download.note_missing(&layers));
                let whole = self.download.take_if(|download| download.unasked.is_empty());
                if let Some(certificate) = whole.and_then(|download| download.certificate) {
                    self.shelf.signed = Some(certificate);
                }
            }
            Ok(Finding::Adopted | Finding::Diagnosed(Diagnosis::Sound)) => {
                self.worker = Worker::Ended
            }
            Ok(Finding::Diagnosed(Diagnosis::Damaged)) => self.damaged_at = cx.now,
            Ok(Finding::Diagnosed(Diagnosis::Unusable)) => {
                self.worker = Worker::Idle(cx.now + RETRY)
            }
            // There may be no room for new coins beside the old. A start deletes the old ones first.
            Err(StoreError::Io(_)) if self.damaged_at <= cx.now => self.worker = Worker::Ended,
            Err(error) => {
                tracing::warn!(%error, "the work on the snapshot failed, and will be tried again");
                self.is_suspect |= error == StoreError::LostPiece;
                // Each try may fill the disk again.
                let rest = if matches!(error, StoreError::Io(_)) { STALL } else { RETRY };
                (self.has_litter, self.worker) = (true, Worker::Idle(cx.now + rest));
            }
        }
    }

    /// The blocks above the signed snapshot are kept, or failing that those above one that may yet be signed.
    fn covered_height(&self, chain: &Chain) -> Option<u32> {
        let coming = self.download.as_ref().and_then(|download| download.certificate.as_ref());
        let is_far = chain.tree()[chain.best_header()].height() > chain.tip().height + FAR_BLOCKS;
        let signed = (!is_far).then(|| self.stored.signed_height());
        let heights = signed.into_iter().chain([self.shelf.active_height(chain)]);
        let heights = heights.chain(coming.map(|offer| offer.snapshot.height()));
        heights.filter(|height| self.is_keeper && *height >= chain.pruned_height()).min()
    }
}
