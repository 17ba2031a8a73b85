//! The records whose transactions stay in memory, which are also those that are kept at the builders.
//!
//! A pooled record shares its transactions with the pool, so it is always here. Of the waiting ones
//! only each owner's best are, those that are on their first way to the builders, and a few others in turn. All others
//! are read from the disk when their turn comes.

mod leaving;
mod room;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use ferro_chain::table::ShardedMap;
use ferro_chain::{Tx, Txid};
use ferro_delivery::{Contents, Majority};
use ferro_relay::{childless, connected_parts};
use ferro_wire::Moment;
use ferro_wire::courier::{ParcelId, Priority};

use self::leaving::Leaving;
use self::room::{Place, Room};
use super::catalog::{Catalog, Rank, RecordSlot, State};
use super::context::Context;
use super::record::Record;
use super::rotation::{Rotation, STAY};

/// The memory for waiting records: about 15,000 commitments with their children. In tests it is so
/// little that nearly all are read from the disk.
const WAITING_BYTES: usize = if cfg!(test) { 2_000 } else { 16 << 20 };
/// The same for ladders that can still climb, which hear of a rival only while they are here: about 15,000 of 32 rungs.
const CLIMBING_BYTES: usize = if cfg!(test) { 4_000 } else { 192 << 20 };
/// The size on disk of those that take turns, beyond which the next must wait. That is enough for the rechecker's
/// usual pace.
const ROTATION_BYTES: u64 = 4 << 20;
/// Stops strangers beyond their quota from filling memory with packages that are sent without a record. The oldest go first.
const UNSAVED_BYTES: usize = 16 << 20;
/// What a record takes beside its transactions.
const RECORD_OVERHEAD_BYTES: usize = 400;

/// What the other parts of the node must do for its saved packages.
#[derive(Debug)]
pub enum Effect {
    /// Announce these pooled transactions again.
    Reoffer(Arc<[Tx]>),
    /// The same, once the new tip has had time to spread.
    Remind(Arc<[Tx]>),
    /// Keep this package at the builders. Unless it is new, they may have it already.
    Package {
        /// Its name in delivery.
        id: ParcelId,
        /// Its transactions.
        contents: Contents,
        /// Whether it has yet to leave this node.
        is_new: bool,
    },
    /// The same for a payment, whose source is to stay hidden.
    Payment {
        /// Its name in delivery.
        id: ParcelId,
        /// Its transactions.
        contents: Contents,
        /// Whether it has yet to leave this node.
        is_new: bool,
        /// Whether its wallet has given it a label or a deadline.
        is_heeded: bool,
    },
    /// Offer this to each builder until it has answered, although our chain may have settled it.
    Resend {
        /// Its name in delivery.
        id: ParcelId,
        /// Its transactions.
        contents: Contents,
        /// Otherwise it is a payment.
        is_package: bool,
    },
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
    next_in_turn: Option<Rank>,
    waiting: BTreeSet<Rank>,
    /// Each of those is in one of these.
    climbing: Room,
    others: Room,
    /// While one of these waits, it is in neither order.
    rotation: Rotation,
    /// The same for the outranked ones whose first sending may not be over.
    leaving: Leaving,
    departed: Vec<RecordSlot>,
    /// The parcels that have no record, oldest first, with their sizes and when each is given up.
    unsaved: VecDeque<(ParcelId, usize, Moment)>,
    unsaved_bytes: usize,
    /// Each record's latest [`Effect::Resend`], which delivery may still be offering.
    resent: BTreeMap<RecordSlot, ParcelId>,
    parcels_made: u64,
    effects: VecDeque<Effect>,
}

#[derive(Debug)]
struct Held {
    shown: Shown,
    parcel: Option<ParcelId>,
    majority: Majority,
    /// Whether this pool or most builders have had it.
    was_taken: bool,
    /// Whether it is in the room for climbing ladders, and its place. It has none while it is pooled, rotated in or leaving.
    place: Option<(bool, Place)>,
    /// Until then it may be on its first way to the builders, and does not lose its place for its rank.
    new_until: Moment,
}

/// A record, and what the network is shown of it.
#[derive(Clone, Debug)]
pub(super) struct Shown {
    pub(super) record: Arc<Record>,
    pub(super) rung: usize,
    /// The unconfirmed transactions of that rung, with their ancestors, as far as they are
    /// [sendable](ferro_pool::Pool::sendable).
    pub(super) txs: Arc<[Tx]>,
    /// See [`Contents::joints`].
    pub(super) joints: Box<[Tx]>,
    /// Whether a member is left out, since it is not sendable or waits for a beaten ancestor.
    pub(super) is_partial: bool,
}

impl Shown {
    /// What may be sent of a rung of which these transactions are unconfirmed.
    pub(super) fn new(record: Arc<Record>, rung: usize, txs: &[Tx], cx: &Context<'_>) -> Self {
        let mut joints = Vec::new();
        if txs.len() > 1 && connected_parts(txs).len() > 1 {
            // What the chain has is valid, even if the record's own copy was never verified.
            let proven = |tx: &Tx| match record.is_verified {
                true => Some(tx.clone()),
                false => cx.chain.confirmed_tx(&tx.txid(), 0),
            };
            let confirmed = record.package(rung).filter(|member| !txs.contains(member));
            joints =
                cx.pool.sendable(&Vec::from_iter(confirmed.filter_map(proven)), true, cx.chain);
        }
        let sent = cx.pool.sendable(txs, record.is_verified, cx.chain);
        let is_left_out = |txid: &Txid| sent.iter().all(|tx| tx.txid() != *txid);
        let is_partial = sent.len() < txs.len() && childless(txs).iter().any(is_left_out);
        // With them the builders would refuse it as one package, although they take each part.
        let (limits, all) = (cx.pool.limits(), sent.iter().chain(&joints));
        if all.clone().count() > limits.package_txs
            || all.map(Tx::vsize).sum::<u32>() > limits.package_vbytes
        {
            joints.clear();
        }
        Self { record, rung, txs: sent.into(), joints: joints.into(), is_partial }
    }

    /// Its members always fit a message. If their ancestors do not, those must reach the builders by themselves.
    fn contents(&self) -> Contents {
        let whole = Contents { txs: self.txs.clone(), joints: self.joints.clone() };
        if whole.fits() {
            return whole;
        }
        let is_member = |tx: &&Tx| self.record.txids(self.rung).any(|txid| txid == tx.txid());
        Contents { txs: self.txs.iter().filter(is_member).cloned().collect(), ..whole }
    }
}

impl Held {
    /// Whether it can climb, and where it stands if it waits.
    fn waiting_place(&self) -> (bool, Place) {
        let Shown { record, rung, txs, .. } = &self.shown;
        let owner = (!txs.is_empty()).then_some(record.submitter);
        let place =
            Place { owner, is_doubted: self.is_doubted(), bytes: size_bytes(record) as u32 };
        (owner.is_some() && rung + 1 < record.rung_count(), place)
    }

    /// Strangers share one owner, so one of them could otherwise push out the others for nothing. A record proves
    /// nothing until some pool has taken it. A rescue that has been displaced is refused too, but was taken once.
    fn is_doubted(&self) -> bool {
        !self.was_taken && !self.shown.record.submitter.is_named()
    }
}

impl Cache {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            held: ShardedMap::new(seed),
            pooled: BTreeSet::new(),
            next_in_turn: None,
            waiting: BTreeSet::new(),
            climbing: Room::new(CLIMBING_BYTES),
            others: Room::new(WAITING_BYTES),
            rotation: Rotation::new(ROTATION_BYTES),
            leaving: Leaving::default(),
            departed: Vec::new(),
            unsaved: VecDeque::new(),
            unsaved_bytes: 0,
            resent: BTreeMap::new(),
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

    /// Its name in the hands of delivery, if it is there.
    pub(super) fn parcel(&self, slot: RecordSlot) -> Option<ParcelId> {
        self.held.get(&slot)?.parcel
    }

    /// The same, if what the builders say of that parcel is true of the whole record.
    pub(super) fn whole_parcel(&self, slot: RecordSlot) -> Option<ParcelId> {
        self.held.get(&slot).filter(|held| !held.shown.is_partial)?.parcel
    }

    /// What most builders say of a record.
    pub(super) fn majority(&self, slot: RecordSlot) -> Majority {
        self.held.get(&slot).map(|held| held.majority).unwrap_or_default()
    }

    /// When a record last left for the builders as news, unless they have agreed on an answer.
    pub(super) fn unanswered_since(&self, slot: RecordSlot) -> Option<Moment> {
        let held = self.held.get(&slot).filter(|held| held.parcel.is_some())?;
        let is_open = matches!(held.majority, Majority::Unknown | Majority::Disputes);
        (is_open && held.new_until > Moment::START).then(|| held.new_until.earlier_by(STAY))
    }

    /// Notes that, and returns the record, if this is its parcel.
    pub(super) fn note_majority(
        &mut self,
        rank: Rank,
        parcel: ParcelId,
        majority: Majority,
    ) -> Option<Arc<Record>> {
        let held = self.held.get_mut(&rank.1).filter(|held| held.parcel == Some(parcel))?;
        held.majority = majority;
        held.was_taken |= majority == Majority::Holds;
        let (record, is_doubted) = (held.shown.record.clone(), held.is_doubted());
        if let Some((can_climb, place)) = &mut held.place {
            let room = if *can_climb { &mut self.climbing } else { &mut self.others };
            room.remove(rank, *place);
            place.is_doubted = is_doubted;
            room.insert(rank, *place);
        }
        Some(record)
    }

    /// Keeps an open record if it is pooled, new, rotated in or among the best, and brings the courier up to date.
    /// If it `is_news`, the builders are sent it without being asked first.
    pub(super) fn hold(
        &mut self,
        rank: Rank,
        shown: Shown,
        is_pooled: bool,
        is_news: bool,
        now: Moment,
    ) {
        let old = self.take(rank);
        let new_until = match &old {
            _ if is_news => now + STAY,
            Some(old) => old.new_until,
            None => Moment::START,
        };
        let is_leaving = self.leaving.contains(shown.record.submitter, rank.1);
        let is_unranked = is_pooled || is_leaving || self.rotation.contains(rank.1);
        let was_taken = is_pooled || old.as_ref().is_some_and(|old| old.was_taken);
        let (parcel, majority) =
            old.as_ref().map(|it| (it.parcel, it.majority)).unwrap_or_default();
        let mut held = Held { shown, parcel, majority, was_taken, place: None, new_until };
        held.place = (!is_unranked).then(|| held.waiting_place());
        if let Some((can_climb, place)) = held.place {
            let room = self.room(can_climb);
            room.insert(rank, place);
            if new_until <= now && room.surplus() == Some(rank) {
                room.remove(rank, place);
                return self.effects.extend(parcel.map(Effect::Forget));
            }
            self.waiting.insert(rank);
        } else if is_pooled {
            self.pooled.insert(rank);
        }
        held.parcel = self.hand_over(old, &held.shown, is_news);
        if held.parcel != parcel {
            held.majority = Majority::Unknown;
        }
        self.held.insert(rank.1, held);
        while let Some(worst) = self.climbing.surplus().or_else(|| self.others.surplus()) {
            self.outrank(worst, now);
        }
    }

    fn room(&mut self, can_climb: bool) -> &mut Room {
        if can_climb { &mut self.climbing } else { &mut self.others }
    }

    /// Takes a waiting record from among the best. Delivery would drop a new one unsent, so that stays for a while.
    fn outrank(&mut self, rank: Rank, now: Moment) {
        let held = self.take(rank).expect("what has a place is held");
        if let Some((_, Place { owner: Some(owner), bytes, .. })) = held.place
            && now < held.new_until
        {
            self.leaving.begin(owner, rank.1, bytes, now);
            self.held.insert(rank.1, Held { place: None, ..held });
        } else {
            self.effects.extend(held.parcel.map(Effect::Forget));
        }
    }

    /// When another record may [`rotate_in`](Self::rotate_in).
    pub(super) fn rotate_at(&self) -> Moment {
        self.rotation.room_at()
    }

    /// Has the next reconciliation keep a record for a while, unless it is here already.
    pub(super) fn rotate_in(&mut self, slot: RecordSlot, catalog: &Catalog, now: Moment) {
        while self.rotation.is_full() && self.rotation.due_at() <= now {
            self.departed.extend(self.rotation.end_oldest());
        }
        if self.get(slot).is_none() {
            self.rotation.begin(slot, catalog[slot].disk_bytes, now);
        }
    }

    /// When a new record that was outranked, or a parcel without a record, has had its time.
    pub(super) fn demote_at(&self) -> Moment {
        let unsaved_until = self.unsaved.front().map_or(Moment::NEVER, |(.., until)| *until);
        self.leaving.due_at().min(unsaved_until)
    }

    /// Some of a record has left the pool.
    pub(super) fn note_departure(&mut self, slot: RecordSlot) {
        self.departed.push(slot);
    }

    /// Moves records that have left the pool or the rotation into the memory limit for waiting ones, without
    /// waiting for their next reconciliation. Calls can evict records faster than reconciliations are done, and each
    /// would keep its transactions in memory meanwhile.
    pub(super) fn demote_departed(&mut self, catalog: &Catalog, now: Moment) {
        self.give_up_unsaved(now);
        for (slot, is_early) in self.leaving.take_ended(now) {
            if let Some(held) = self.held.get_mut(&slot).filter(|_| is_early) {
                held.new_until = now;
            }
            self.departed.push(slot);
        }
        while let Some(slot) = self.departed.pop() {
            if let Some(held) = self.held.get(&slot).filter(|held| held.place.is_none())
                && catalog[slot].state == State::Waiting
            {
                self.hold(catalog.rank(slot), held.shown.clone(), false, false, now);
            }
        }
    }

    /// Lets go of a record, if it is here.
    pub(super) fn release(&mut self, rank: Rank) {
        let parcel = self.take(rank).and_then(|held| held.parcel);
        self.effects.extend(parcel.map(Effect::Forget));
    }

    /// Lets go of a record that has ended, and recalls every offer of it.
    pub(super) fn release_ended(&mut self, rank: Rank) {
        self.release(rank);
        self.effects.extend(self.resent.remove(&rank.1).map(Effect::Forget));
    }

    /// Lets go of a record that has confirmed, if it is here.
    pub(super) fn release_confirmed(&mut self, rank: Rank) {
        let parcel = self.take(rank).and_then(|held| held.parcel);
        self.effects.extend(parcel.map(Effect::Confirmed));
    }

    /// Has this offered to each builder until it has answered, whatever is held of the record.
    pub(super) fn offer_once(&mut self, slot: RecordSlot, shown: &Shown) {
        let (id, is_package) = (self.new_parcel(shown), shown.record.kind().is_by_courier());
        self.effects.extend(self.resent.insert(slot, id).map(Effect::Forget));
        self.effects.push_back(Effect::Resend { id, contents: shown.contents(), is_package });
    }

    /// Sends a package as a new record would be sent, and looks after it only for as long as that takes.
    pub(super) fn send_unsaved(&mut self, shown: &Shown, is_news: bool, now: Moment) {
        if let Some(id) = self.hand_over(None, shown, is_news) {
            let bytes = size_bytes(&shown.record);
            self.unsaved.push_back((id, bytes, now + STAY));
            self.unsaved_bytes += bytes;
            self.give_up_unsaved(now);
        }
    }

    fn give_up_unsaved(&mut self, now: Moment) {
        while let is_full = self.unsaved_bytes > UNSAVED_BYTES
            && let Some((id, bytes, _)) = self.unsaved.pop_front_if(|it| is_full || it.2 <= now)
        {
            self.unsaved_bytes -= bytes;
            self.effects.push_back(Effect::Forget(id));
        }
    }

    /// Takes the new contents of a record, if it is here. Its next reconciliation counts their size.
    pub(super) fn replace(&mut self, slot: RecordSlot, record: &Arc<Record>) {
        if let Some(held) = self.held.get_mut(&slot) {
            // A payment that has become a package must be handed over as one.
            if held.shown.record.kind() != record.kind() {
                self.effects.extend(held.parcel.take().map(Effect::Forget));
            }
            held.shown.record = record.clone();
        }
    }

    pub(super) fn best_pooled(&self) -> impl Iterator<Item = &Shown> {
        self.pooled.iter().filter_map(|(_, slot)| self.get(*slot))
    }

    /// The next `count` pooled records that beat `price`. Each call goes on where the last one ended, and after
    /// the end starts again below the `count` best.
    pub(super) fn pooled_in_turn(&mut self, count: usize, price: Priority) -> Vec<Arc<[Tx]>> {
        let Some(&first) = self.pooled.iter().nth(count) else { return Vec::new() };
        let from = self.next_in_turn.filter(|rank| *rank > first).unwrap_or(first);
        let mut ranks = self.pooled.range(from..).take_while(|(rank, _)| rank.0 >= price);
        let shown = ranks.by_ref().take(count).filter_map(|(_, slot)| self.get(*slot));
        let packages = shown.map(|shown| shown.txs.clone()).collect();
        self.next_in_turn = ranks.next().copied();
        packages
    }

    /// The pooled records and then the waiting ones, each best first.
    pub(super) fn slots(&self) -> impl Iterator<Item = RecordSlot> {
        self.pooled.iter().chain(&self.waiting).map(|(_, slot)| *slot)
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
        if let Some((can_climb, place)) = held.place {
            self.waiting.remove(&rank);
            self.room(can_climb).remove(rank, place);
        } else {
            self.pooled.remove(&rank);
        }
        Some(held)
    }

    fn hand_over(&mut self, old: Option<Held>, new: &Shown, is_news: bool) -> Option<ParcelId> {
        let mut carried = old.and_then(|held| Some((held.parcel?, held.shown)));
        let is_over = |old: &Shown| old.rung != new.rung || new.txs.is_empty();
        if let Some((id, _)) = carried.take_if(|(_, old)| is_over(old)) {
            self.effects.push_back(Effect::Forget(id));
        }
        if new.txs.is_empty() {
            return None;
        }
        let (id, is_up_to_date) = match carried {
            Some((id, old)) => (id, old.txs == new.txs && old.joints == new.joints),
            None => (self.new_parcel(new), false),
        };
        if is_news || !is_up_to_date {
            let (contents, is_new) = (new.contents(), is_news);
            self.effects.push_back(match new.record.kind().is_by_courier() {
                true => Effect::Package { id, contents, is_new },
                false => {
                    Effect::Payment { id, contents, is_new, is_heeded: new.record.memo.is_some() }
                }
            });
        }
        Some(id)
    }

    fn new_parcel(&mut self, shown: &Shown) -> ParcelId {
        self.parcels_made += 1;
        ParcelId { priority: shown.record.priority_of(shown.rung), serial: self.parcels_made }
    }
}

fn size_bytes(record: &Record) -> usize {
    RECORD_OVERHEAD_BYTES + record.all_txs().map(Tx::allocated_bytes).sum::<usize>()
}
