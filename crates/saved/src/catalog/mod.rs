//! The little that memory holds of every record, and the index that finds one by txid or by coin.

mod entry;
mod priced;
mod stats;
mod usages;

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, Range};

use ferro_chain::{OutPoint, Txid, prefetch};
use ferro_pool::blockers::Subject;
use ferro_wire::courier::Priority;

pub(super) use self::entry::{Entry, State, Told};
pub(super) use self::priced::PricedBytes;
pub use self::stats::SavedStats;
use super::disk::format::Serial;
use super::index::SubjectIndex;
use super::record::{Record, RecordKind};
use super::stamps::Timestamp;
use super::supersede::{Bid, UNBEATEN_FACTOR, outside_coins};

/// A confirmed payment is kept for no more blocks than this: nobody's deadline hangs on it.
const PAYMENT_KEEP_BLOCKS: u32 = 24;
/// Any number of records may share a parent, and a call or an import of each would read all the others.
const MAX_READ_HOLDERS: usize = 64;
const PAGE_SLOTS: usize = if cfg!(test) { 4 } else { 4_096 };

/// Every record's [`Entry`].
#[derive(Debug)]
pub(super) struct Catalog {
    /// By slot, in pages, so that growing copies nothing and holds no more than a page in reserve.
    pages: Vec<Vec<Option<Entry>>>,
    slot_count: usize,
    free: Vec<RecordSlot>,
    /// Each record is filed under its [`subjects`](Record::subjects) for as long as it lasts.
    index: SubjectIndex,
    /// Settled records, by how long they are kept and by the height that settled them. One that a
    /// reorganization has moved stays listed, and is skipped when its turn comes.
    settled: BTreeMap<(u32, u32), Vec<RecordSlot>>,
    /// The lowest tip at which one of those ends. Every turn of the main loop asks.
    first_end_height: Option<u32>,
    keep_blocks: u32,
    /// For each slot, whether its record has been waiting ever since it was first offered.
    is_refused: Vec<bool>,
    stats: SavedStats,
    pub(super) usages: usages::Usages,
    /// The [`stranger_bytes`](SavedStats::stranger_bytes), by what they pay.
    strangers: PricedBytes,
    /// The fired records that have yet to be offered.
    unoffered_fired: u64,
    /// No record has had a higher one since the start.
    highest_timestamp: Timestamp,
    /// Only a group's member has this.
    serials: Option<Serials>,
}

/// Entries of the log name records by their serials.
#[derive(Debug, Default)]
struct Serials {
    slots: BTreeMap<Serial, RecordSlot>,
    /// See [`Entry::is_parked`].
    parked: BTreeSet<Serial>,
    /// How many of those it had saved before it joined.
    from_before: usize,
}

/// A record's place in the catalog. It is used again after the record ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct RecordSlot(u32);

impl RecordSlot {
    pub(super) const LAST: Self = Self(u32::MAX);

    pub(super) fn index(self) -> usize {
        self.0 as usize
    }
}

/// Orders records best first.
pub(super) type Rank = (Reverse<Priority>, RecordSlot);

impl Catalog {
    pub(super) fn new(keep_blocks: u32, is_member: bool, seed: u64) -> Self {
        Self {
            pages: Vec::new(),
            slot_count: 0,
            free: Vec::new(),
            index: SubjectIndex::new(seed),
            settled: BTreeMap::new(),
            first_end_height: None,
            keep_blocks,
            is_refused: Vec::new(),
            stats: SavedStats::default(),
            usages: Default::default(),
            strangers: PricedBytes::default(),
            unoffered_fired: 0,
            highest_timestamp: Timestamp::default(),
            serials: is_member.then(Serials::default),
        }
    }

    pub(super) fn insert(&mut self, entry: Entry, record: &Record) -> RecordSlot {
        let slot = self.free.pop().unwrap_or_else(|| self.add_slot());
        self.index.insert(record.subjects(), slot.0);
        self.count(slot, &entry, 1);
        self.file_serial(slot, None, Some(&entry));
        *self.place_mut(slot) = Some(entry);
        slot
    }

    /// If the record could not be read, its tags stay in the index as false matches.
    pub(super) fn remove(&mut self, slot: RecordSlot, record: Option<&Record>) -> Entry {
        self.set_refused(slot, false);
        self.set_paid(slot, 0);
        let entry = self.place_mut(slot).take().expect("the slot is in use");
        self.index.remove(record.into_iter().flat_map(Record::subjects), slot.0);
        self.count(slot, &entry, -1);
        self.file_serial(slot, Some(&entry), None);
        self.free.push(slot);
        entry
    }

    /// Files a record under the subjects of its new contents, in place of the old.
    pub(super) fn reindex(&mut self, slot: RecordSlot, old: Option<&Record>, new: &Record) {
        self.index.remove(old.into_iter().flat_map(Record::subjects), slot.0);
        self.index.insert(new.subjects(), slot.0);
    }

    /// Changes an entry, in anything but its priority.
    pub(super) fn update(&mut self, slot: RecordSlot, change: impl FnOnce(&mut Entry)) {
        let old = self[slot];
        let mut new = old;
        change(&mut new);
        debug_assert_eq!(new.priority, old.priority, "other parts find it by its rank");
        self.count(slot, &old, -1);
        self.count(slot, &new, 1);
        if (old.serial, old.is_wanted()) != (new.serial, new.is_wanted()) {
            self.file_serial(slot, Some(&old), Some(&new));
        }
        let is_waiting = new.state == State::Waiting && new.is_wanted();
        if !is_waiting || old.state != State::Waiting || new.is_under_floor {
            let is_own_doing = old.state == State::Unjudged || new.is_under_floor;
            self.set_refused(slot, is_waiting && is_own_doing);
        }
        if let Some(term) = self
            .term(new.kind, new.state)
            .filter(|term| Some(*term) != self.term(old.kind, old.state))
        {
            self.settled.entry(term).or_default().push(slot);
            self.first_end_height =
                self.first_end_height.into_iter().chain([end_height(term)]).min();
        }
        *self.place_mut(slot) = Some(new);
    }

    /// Notes what a confirmed record has paid, or 0 if it is not confirmed.
    pub(super) fn set_paid(&mut self, slot: RecordSlot, paid_sat: u64) {
        let entry = self[slot];
        self.usages.set_paid((slot, &entry), paid_sat);
    }

    pub(super) fn get(&self, slot: RecordSlot) -> Option<&Entry> {
        self.place(slot).as_ref()
    }

    pub(super) fn is_of_member(&self) -> bool {
        self.serials.is_some()
    }

    /// Whether a call or a firing at this node or its group has saved a record, and no import.
    pub(super) fn is_made_here(&self, entry: &Entry) -> bool {
        !entry.is_imported && (entry.is_of_group || !self.is_of_member())
    }

    /// Whether a record is in the group's log. All of a lone node's count.
    pub(super) fn is_committed(&self, entry: &Entry) -> bool {
        entry.serial.is_logged() || !self.is_of_member()
    }

    pub(super) fn is_firing(&self) -> bool {
        self.unoffered_fired > 0
    }

    pub(super) fn highest_timestamp(&self) -> Timestamp {
        self.highest_timestamp
    }

    /// Where a member has the record with this serial.
    pub(super) fn slot_of(&self, serial: Serial) -> Option<RecordSlot> {
        self.serials.as_ref()?.slots.get(&serial).copied()
    }

    /// A member's logged records from this serial up.
    pub(super) fn logged_from(&self, first: Serial) -> impl Iterator<Item = (Serial, RecordSlot)> {
        let from = first.max(Serial::FIRST_LOGGED);
        self.serials
            .iter()
            .flat_map(move |serials| serials.slots.range(from..))
            .map(|(serial, slot)| (*serial, *slot))
    }

    /// Whether a member has records from before it joined that are not in the log yet.
    pub(super) fn has_records_from_before(&self) -> bool {
        self.serials.as_ref().is_some_and(|serials| serials.from_before > 0)
    }

    /// A member's parked records, newest first.
    pub(super) fn parked_below(&self, end: Option<Serial>) -> impl Iterator<Item = Serial> {
        let end = end.unwrap_or(Serial::FIRST_LOGGED);
        self.serials.iter().flat_map(move |serials| serials.parked.range(..end).rev()).copied()
    }

    pub(super) fn rank(&self, slot: RecordSlot) -> Rank {
        (Reverse(self[slot].priority), slot)
    }

    /// The records that are filed under `subject`, and now and then another.
    pub(super) fn candidates(
        &self,
        subject: Subject,
    ) -> impl Iterator<Item = (RecordSlot, &Entry)> {
        self.index
            .candidates(subject)
            .map(RecordSlot)
            .filter_map(|slot| Some((slot, self.get(slot)?)))
    }

    /// Those of the records that `picks` takes which may [double-spend](super::supersede::double_spends) these coins of a
    /// transaction. The caller reads them to be sure. One that seems to have the transaction is left out only in a crowd,
    /// or if it is pooled or confirmed and the transaction `is_known` to be so too.
    pub(super) fn suspects(
        &self,
        (txid, coins): (Txid, impl Iterator<Item = OutPoint>),
        picks: impl Fn(&Entry) -> bool,
        is_known: impl FnOnce() -> bool,
    ) -> BTreeSet<RecordSlot> {
        let spenders = coins.flat_map(|coin| self.candidates(Subject::Coin(coin)));
        let picked = spenders.filter(|(_, it)| it.kind != RecordKind::Abandonment && picks(it));
        let mut slots = BTreeSet::from_iter(picked.map(|(slot, _)| slot));
        if slots.is_empty() {
            return slots;
        }
        let (is_crowd, is_known) = (slots.len() > MAX_READ_HOLDERS, LazyCell::new(is_known));
        for (slot, holder) in self.candidates(Subject::Tx(txid)) {
            if is_crowd
                || matches!(holder.state, State::Pooled | State::Confirmed { .. }) && *is_known
            {
                slots.remove(&slot);
            }
        }
        slots
    }

    /// The same without any that seem to have the transaction. It misses about one in a billion, so it only wakes records.
    pub(super) fn likely_double_spenders(
        &self,
        txid: Txid,
        coins: impl Iterator<Item = OutPoint>,
    ) -> BTreeSet<RecordSlot> {
        let holders =
            LazyCell::new(|| BTreeSet::from_iter(self.index.candidates(Subject::Tx(txid))));
        let spenders = coins.flat_map(|coin| self.candidates(Subject::Coin(coin)));
        let spenders = spenders.filter(|(_, entry)| entry.kind != RecordKind::Abandonment);
        spenders.map(|(slot, _)| slot).filter(|slot| !holders.contains(&slot.0)).collect()
    }

    /// Shows `visit` what [`candidates`](Self::candidates) gives for each of many `subjects`, at less cost.
    pub(super) fn find_all(
        &self,
        subjects: impl Iterator<Item = Subject>,
        mut visit: impl FnMut(RecordSlot, &Entry),
    ) {
        let slots = self.index.find_all(subjects);
        let ask = |slot: &u32| prefetch::all_of(self.place(RecordSlot(*slot)));
        for slot in prefetch::ahead(&slots, ask).copied().map(RecordSlot) {
            self.get(slot).into_iter().for_each(|entry| visit(slot, entry));
        }
    }

    /// How many slots there are, in use or not.
    pub(super) fn slot_count(&self) -> usize {
        self.slot_count
    }

    /// The records in these slots.
    pub(super) fn range(&self, slots: Range<usize>) -> impl Iterator<Item = (RecordSlot, &Entry)> {
        let slots = (slots.start..slots.end.min(self.slot_count)).map(|at| RecordSlot(at as u32));
        slots.filter_map(|slot| Some((slot, self.get(slot)?)))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.free.len() == self.slot_count
    }

    pub(super) fn stats(&self) -> SavedStats {
        self.stats
    }

    /// The size on disk of those of strangers' open records that pay `price`.
    pub(super) fn stranger_bytes_paying(&self, price: Priority) -> u64 {
        self.strangers.paying(price)
    }

    /// Whether a record has been settled for so long that it ends.
    pub(super) fn is_buried(&self, slot: RecordSlot, tip_height: u32) -> bool {
        self.get(slot)
            .is_some_and(|entry| self.would_be_buried(entry.kind, entry.state, tip_height))
    }

    pub(super) fn would_be_buried(&self, kind: RecordKind, state: State, tip_height: u32) -> bool {
        self.term(kind, state).is_some_and(|term| end_height(term) <= tip_height)
    }

    /// If a record is superseded, the earliest of its like that are more than are kept. Nodes that have the
    /// same records pick the same.
    pub(super) fn surplus_beside(&self, slot: RecordSlot, record: &Record) -> Vec<RecordSlot> {
        let coin = outside_coins(record).next().filter(|_| self[slot].is_superseded);
        let filed = coin.into_iter().flat_map(|coin| self.candidates(Subject::Coin(coin)));
        let like = filed.filter(|(_, entry)| entry.is_like(&self[slot]));
        let like: BTreeSet<_> =
            like.map(|(slot, entry)| (entry.timestamp, entry.id, slot)).collect();
        let (mut later, mut surplus) = (Vec::<Bid>::new(), Vec::new());
        for (.., slot) in like.into_iter().rev() {
            let (bid, kept) = (self[slot].bid, usize::from(self[slot].successors_kept));
            let is_outdone = || later.iter().filter(|other| other.outdoes(bid)).count() >= kept;
            match later.len() >= UNBEATEN_FACTOR * kept || later.len() >= kept && is_outdone() {
                true => surplus.push(slot),
                false => later.push(bid),
            }
        }
        surplus
    }

    /// So many superseded ones among the `later` records may have the outside coins of `record` that the one which
    /// ended it was [surplus](Self::surplus_beside). The earliest of them then answers for that.
    pub(super) fn heir_of_forgotten(
        &self,
        record: &Record,
        later: impl Iterator<Item = RecordSlot>,
    ) -> Option<RecordSlot> {
        let own = Entry { is_superseded: true, ..Entry::new(Serial(0), record, 0) };
        let like = Vec::from_iter(later.filter(|slot| self[*slot].is_like(&own)));
        let is_crowded = |slot: &RecordSlot| like.len() >= self[*slot].successors_kept.into();
        like.first().copied().filter(|_| like.iter().any(is_crowded))
    }

    /// Whether [`next_buried`](Self::next_buried) has anything to check.
    pub(super) fn has_buried(&self, tip_height: u32) -> bool {
        self.first_end_height.is_some_and(|height| height <= tip_height)
    }

    /// Takes a record that may be buried off the list of settled ones.
    pub(super) fn next_buried(&mut self, tip_height: u32) -> Option<RecordSlot> {
        let term = self.has_buried(tip_height).then(|| self.first_to_end())??;
        let slots = self.settled.get_mut(&term)?;
        let slot = slots.pop();
        if slots.is_empty() {
            self.settled.remove(&term);
            self.first_end_height = self.first_to_end().map(end_height);
        }
        slot
    }

    /// The conflicted records whose conflicts are noted above this height.
    pub(super) fn conflicted_above(&self, height: u32) -> impl Iterator<Item = RecordSlot> {
        let is_conflicted = |entry: &Entry| matches!(entry.state, State::Conflicted { .. });
        self.settled_above(RecordKind::Package, height)
            .filter(move |slot| self.get(*slot).is_some_and(is_conflicted))
    }

    /// The slots that are listed above this height, lowest first, among those kept as long as a confirmed `kind`.
    pub(super) fn settled_above(
        &self,
        kind: RecordKind,
        height: u32,
    ) -> impl DoubleEndedIterator<Item = RecordSlot> {
        let keep = if kind == RecordKind::Payment { self.payment_keep() } else { self.keep_blocks };
        let terms = self.settled.range((keep, height + 1)..=(keep, u32::MAX));
        terms.flat_map(|(_, slots)| slots).copied()
    }

    /// The lowest block whose undoing could revive a record, leaving confirmed payments aside.
    pub(super) fn lowest_revivable_height(&self, tip_height: u32) -> Option<u32> {
        if self.stats.unjudged > 0 {
            return Some(tip_height.saturating_sub(self.keep_blocks));
        }
        self.first_term(self.keep_blocks).map(|(_, height)| height)
    }

    fn file_serial(&mut self, slot: RecordSlot, old: Option<&Entry>, new: Option<&Entry>) {
        let Some(Serials { slots, parked, from_before }) = &mut self.serials else { return };
        *from_before += usize::from(new.is_some_and(Entry::is_from_before));
        *from_before -= usize::from(old.is_some_and(Entry::is_from_before));
        if let Some(Entry { serial, .. }) = old {
            slots.remove(serial);
            parked.remove(serial);
        }
        if let Some(new) = new {
            slots.insert(new.serial, slot);
            parked.extend(new.is_parked().then_some(new.serial));
        }
        self.stats.parked = parked.len() as u64;
    }

    fn add_slot(&mut self) -> RecordSlot {
        let slot =
            RecordSlot(u32::try_from(self.slot_count).expect("memory runs out before the slots"));
        self.pages.resize_with(self.slot_count / PAGE_SLOTS + 1, Vec::new);
        self.pages[self.slot_count / PAGE_SLOTS].push(None);
        self.slot_count += 1;
        slot
    }

    fn place(&self, slot: RecordSlot) -> &Option<Entry> {
        &self.pages[slot.0 as usize / PAGE_SLOTS][slot.0 as usize % PAGE_SLOTS]
    }

    fn place_mut(&mut self, slot: RecordSlot) -> &mut Option<Entry> {
        &mut self.pages[slot.0 as usize / PAGE_SLOTS][slot.0 as usize % PAGE_SLOTS]
    }

    /// For how many blocks a settled record is kept, and from which height.
    fn term(&self, kind: RecordKind, state: State) -> Option<(u32, u32)> {
        match (kind, state) {
            (RecordKind::Payment, State::Confirmed { height }) => {
                Some((self.payment_keep(), height))
            }
            (_, state) => Some((self.keep_blocks, state.settled_height()?)),
        }
    }

    fn payment_keep(&self) -> u32 {
        self.keep_blocks.min(PAYMENT_KEEP_BLOCKS)
    }

    fn first_term(&self, keep_blocks: u32) -> Option<(u32, u32)> {
        self.settled.range((keep_blocks, 0)..=(keep_blocks, u32::MAX)).next().map(|(term, _)| *term)
    }

    fn first_to_end(&self) -> Option<(u32, u32)> {
        let firsts = [self.payment_keep(), self.keep_blocks].map(|keep| self.first_term(keep));
        firsts.into_iter().flatten().min_by_key(|term| end_height(*term))
    }

    fn set_refused(&mut self, slot: RecordSlot, is_refused: bool) {
        let at = slot.0 as usize;
        if is_refused && self.is_refused.len() <= at {
            self.is_refused.resize(at + 1, false);
        }
        if let Some(flag) = self.is_refused.get_mut(at) {
            self.stats.refused += u64::from(is_refused);
            self.stats.refused -= u64::from(std::mem::replace(flag, is_refused));
        }
    }

    fn count(&mut self, slot: RecordSlot, entry: &Entry, sign: i64) {
        self.highest_timestamp = self.highest_timestamp.max(entry.timestamp);
        if entry.was_armed && entry.is_wanted() && entry.state == State::Unjudged {
            self.unoffered_fired = self.unoffered_fired.strict_add_signed(sign);
        }
        let stats = &mut self.stats;
        let count = match entry.state {
            _ if !entry.is_wanted() => &mut stats.abandoned,
            State::Unjudged => &mut stats.unjudged,
            State::Pooled => &mut stats.pooled,
            State::Waiting => &mut stats.waiting,
            State::Confirmed { .. } => &mut stats.confirmed,
            State::Conflicted { .. } => &mut stats.conflicted,
        };
        *count = count.strict_add_signed(sign);
        let bytes = sign * i64::from(entry.disk_bytes);
        stats.bytes = stats.bytes.strict_add_signed(bytes);
        if !entry.submitter.is_named() {
            if entry.is_open() && entry.state != State::Unjudged {
                stats.stranger_bytes = stats.stranger_bytes.strict_add_signed(bytes);
                self.strangers.add(entry.priority, bytes);
            }
            return;
        }
        self.usages.count((slot, entry), sign);
        if !entry.is_wanted() {
            stats.ended_bytes = stats.ended_bytes.strict_add_signed(bytes);
        }
        // Most unjudged records turn out to be settled, and must not use up the quota meanwhile.
        if entry.is_open() && entry.state != State::Unjudged {
            let sum = if entry.was_armed { &mut stats.fired_bytes } else { &mut stats.open_bytes };
            *sum = sum.strict_add_signed(bytes);
        }
    }
}

impl Index<RecordSlot> for Catalog {
    type Output = Entry;

    fn index(&self, slot: RecordSlot) -> &Entry {
        self.get(slot).expect("the slot is in use")
    }
}

fn end_height((keep_blocks, settled_height): (u32, u32)) -> u32 {
    settled_height.saturating_add(keep_blocks)
}
