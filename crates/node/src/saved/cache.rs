//! The records whose transactions stay in memory, which are also those that the courier carries.
//!
//! A pooled record shares its transactions with the pool, so it is always here. Of the waiting ones
//! only the best are. All others are read from the disk when their turn comes.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use ferro_chain::Tx;
use ferro_chain::table::ShardedMap;
use ferro_relay::courier::ParcelId;

use super::catalog::{Catalog, Rank, RecordSlot, State};
use super::record::Record;

/// The memory for waiting records: about 15,000 commitments with their children. In tests it is so
/// little that nearly all are read from the disk.
const WAITING_BYTES: usize = if cfg!(test) { 2_000 } else { 16 << 20 };
/// What a record takes beside its transactions.
const RECORD_OVERHEAD_BYTES: usize = 400;

/// What the other parts of the node must do for its saved packages.
#[derive(Debug)]
pub(crate) enum Effect {
    /// Announce these pooled transactions again.
    Reoffer(Arc<[Tx]>),
    /// The same, once the new tip has had time to spread.
    Remind(Arc<[Tx]>),
    /// Push toward the builders this package, which beats the going price but is not pooled here.
    Push(Arc<[Tx]>),
    /// Send this package to the builders now, and keep it there.
    Send(ParcelId, Arc<[Tx]>),
    /// Keep this package at the builders, who may have it already.
    Resume(ParcelId, Arc<[Tx]>),
    /// Our pool has taken this package back, so the builders that refuse it may too.
    Retry(ParcelId),
    /// Stop looking after this package.
    Forget(ParcelId),
    /// The same, once it has reached the builders that may be on another branch.
    Confirmed(ParcelId),
    /// A block has come, so ask the builders about the packages that it left.
    Audit,
}

/// The open records that are in memory.
#[derive(Debug)]
pub(super) struct Cache {
    held: ShardedMap<RecordSlot, Held>,
    pooled: BTreeSet<Rank>,
    waiting: BTreeSet<Rank>,
    waiting_bytes: usize,
    departed: Vec<RecordSlot>,
    parcels_made: u64,
    effects: VecDeque<Effect>,
}

#[derive(Debug)]
struct Held {
    shown: Shown,
    parcel: Option<ParcelId>,
    /// Its share of `waiting_bytes`, which is 0 while it is pooled.
    bytes: u32,
}

/// A record, and what the network is shown of it.
#[derive(Clone, Debug)]
pub(super) struct Shown {
    pub(super) record: Arc<Record>,
    pub(super) rung: usize,
    /// The unconfirmed transactions of that rung, with their ancestors, as far as they are
    /// [sendable](ferro_pool::Pool::sendable).
    pub(super) txs: Arc<[Tx]>,
}

impl Cache {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            held: ShardedMap::new(seed),
            pooled: BTreeSet::new(),
            waiting: BTreeSet::new(),
            waiting_bytes: 0,
            departed: Vec::new(),
            parcels_made: 0,
            effects: VecDeque::new(),
        }
    }

    pub(super) fn get(&self, slot: RecordSlot) -> Option<&Shown> {
        self.held.get(&slot).map(|held| &held.shown)
    }

    pub(super) fn waiting_count(&self) -> usize {
        self.waiting.len()
    }

    /// Its name in the courier's hands, if it is there.
    pub(super) fn parcel(&self, slot: RecordSlot) -> Option<ParcelId> {
        self.held.get(&slot)?.parcel
    }

    /// Keeps an open record if it is pooled or among the best, and brings the courier up to date.
    /// If it `is_news`, the builders are sent it without being asked first.
    pub(super) fn hold(&mut self, rank: Rank, shown: Shown, is_pooled: bool, is_news: bool) {
        let old = self.take(rank);
        let bytes = if is_pooled { 0 } else { size_bytes(&shown.record) };
        let is_outranked = self.waiting_bytes + bytes > WAITING_BYTES
            && self.waiting.last().is_some_and(|worst| *worst < rank);
        if !is_pooled && !is_news && is_outranked {
            self.effects.extend(old.and_then(|held| held.parcel).map(Effect::Forget));
            return;
        }
        let parcel = self.hand_over(old, &shown, is_news);
        self.held.insert(rank.1, Held { shown, parcel, bytes: bytes as u32 });
        if is_pooled {
            self.pooled.insert(rank);
            return;
        }
        self.waiting.insert(rank);
        self.waiting_bytes += bytes;
        // The best stays, however large it is.
        while self.waiting_bytes > WAITING_BYTES
            && let Some(&worst) = self.waiting.last().filter(|_| self.waiting.len() > 1)
        {
            self.release(worst);
        }
    }

    /// Some of a record has left the pool.
    pub(super) fn note_departure(&mut self, slot: RecordSlot) {
        self.departed.push(slot);
    }

    /// Moves records that have left the pool into the memory limit for waiting ones, without
    /// waiting for their next look. Calls can evict records faster than looks are done, and each
    /// would keep its transactions in memory meanwhile.
    pub(super) fn demote_departed(&mut self, catalog: &Catalog) {
        while let Some(slot) = self.departed.pop() {
            if let Some(held) = self.held.get(&slot).filter(|held| held.bytes == 0)
                && catalog[slot].state == State::Waiting
            {
                self.hold(catalog.rank(slot), held.shown.clone(), false, false);
            }
        }
    }

    /// Lets go of a record, if it is here.
    pub(super) fn release(&mut self, rank: Rank) {
        let parcel = self.take(rank).and_then(|held| held.parcel);
        self.effects.extend(parcel.map(Effect::Forget));
    }

    /// Lets go of a record that has confirmed, if it is here.
    pub(super) fn release_confirmed(&mut self, rank: Rank) {
        let parcel = self.take(rank).and_then(|held| held.parcel);
        self.effects.extend(parcel.map(Effect::Confirmed));
    }

    /// Takes the new contents of a record, if it is here. Its next look counts their size.
    pub(super) fn replace(&mut self, slot: RecordSlot, record: &Arc<Record>) {
        if let Some(held) = self.held.get_mut(&slot) {
            held.shown.record = record.clone();
        }
    }

    pub(super) fn best_pooled(&self) -> impl Iterator<Item = &Shown> {
        self.pooled.iter().filter_map(|(_, slot)| self.get(*slot))
    }

    pub(super) fn best_waiting(&self) -> impl Iterator<Item = (RecordSlot, &Shown)> {
        self.waiting.iter().filter_map(|(_, slot)| Some((*slot, self.get(*slot)?)))
    }

    /// Adds to the effects, which must reach the node in order.
    pub(super) fn ask_for(&mut self, effects: impl IntoIterator<Item = Effect>) {
        self.effects.extend(effects);
    }

    pub(super) fn poll_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    fn take(&mut self, rank: Rank) -> Option<Held> {
        let held = self.held.remove(&rank.1)?;
        let order = if held.bytes == 0 { &mut self.pooled } else { &mut self.waiting };
        order.remove(&rank);
        self.waiting_bytes -= held.bytes as usize;
        Some(held)
    }

    fn hand_over(&mut self, old: Option<Held>, new: &Shown, is_news: bool) -> Option<ParcelId> {
        let mut carried = old.and_then(|held| Some((held.parcel?, held.shown)));
        let is_wanted = new.record.kind().is_by_courier() && !new.txs.is_empty();
        if let Some((id, _)) = carried.take_if(|(_, old)| old.rung != new.rung || !is_wanted) {
            self.effects.push_back(Effect::Forget(id));
        }
        if !is_wanted {
            return None;
        }
        let (id, is_up_to_date) = match carried {
            Some((id, old)) => (id, new.txs.iter().all(|tx| old.txs.contains(tx))),
            None => {
                self.parcels_made += 1;
                let priority = new.record.priority_of(new.rung);
                (ParcelId { priority, serial: self.parcels_made }, false)
            }
        };
        if is_news {
            self.effects.push_back(Effect::Send(id, new.txs.clone()));
        } else if !is_up_to_date {
            self.effects.push_back(Effect::Resume(id, new.txs.clone()));
        }
        Some(id)
    }
}

fn size_bytes(record: &Record) -> usize {
    RECORD_OVERHEAD_BYTES + record.all_txs().map(Tx::allocated_bytes).sum::<usize>()
}
