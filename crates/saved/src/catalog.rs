//! The little that memory holds of every record, and the index that finds one by txid or by coin.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, Range};

use ferro_chain::prefetch;
use ferro_pool::blockers::Subject;
use ferro_wire::courier::Priority;

use super::disk::format::{Body, Note, Serial};
use super::index::SubjectIndex;
use super::record::{PackageId, Record, RecordKind, Stamp, Submitter};
use super::supersede::{Bid, UNBEATEN_FACTOR, hash_of, outside_coins, successors_kept};

/// A confirmed payment is kept for no more blocks than this: nobody's deadline hangs on it.
const PAYMENT_KEEP_BLOCKS: u32 = 24;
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
    /// The fired records that have yet to be offered.
    unoffered_fired: u64,
    /// No record has had a higher one since the start.
    highest_stamp: Stamp,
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct RecordSlot(u32);

/// Orders records best first.
pub(super) type Rank = (Reverse<Priority>, RecordSlot);

/// One record, in 72 bytes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Entry {
    pub(super) serial: Serial,
    pub(super) id: PackageId,
    pub(super) stamp: Stamp,
    /// A hash of the coins that it spends and does not create.
    pub(super) coins: u32,
    pub(super) bid: Bid,
    /// See [`successors_kept`].
    pub(super) successors_kept: u8,
    pub(super) priority: Priority,
    pub(super) disk_bytes: u32,
    pub(super) kind: RecordKind,
    pub(super) submitter: Submitter,
    pub(super) is_remainder: bool,
    pub(super) was_armed: bool,
    /// Whether a call to this node's group made it. It is then later than any import.
    pub(super) is_of_group: bool,
    /// Whether a group's member has it from a call that may never be committed.
    pub(super) is_in_doubt: bool,
    /// See [`Note::logged_rung`].
    pub(super) logged_rung: u8,
    pub(super) state: State,
    /// It follows the chain until blocks end it, and is never offered or shown.
    pub(super) is_abandoned: bool,
    /// The same, because this node has a later package that supersedes it.
    pub(super) is_superseded: bool,
    pub(super) has_note: bool,
    pub(super) told: Told,
    /// Whether only the pool's floor or cap refused it the last time.
    pub(super) is_under_floor: bool,
    /// How often in a row it was woken to no effect.
    pub(super) vain_wakings: u8,
}

/// Where a record stood when it was last looked at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// It has not been offered since it was loaded, imported or revived.
    Unjudged,
    /// All that is unconfirmed of it is in the pool.
    Pooled,
    /// The pool has dropped or refused some of it.
    Waiting,
    /// Its last member confirmed at this height.
    Confirmed { height: u32 },
    /// A conflict confirmed at this height, or unseen before it.
    Conflicted { height: u32 },
}

/// What clients have heard of a record's being out of the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Told {
    Nothing,
    Displaced,
    Waiting,
    /// It lacks an ancestor. Listings go by this too.
    Unknown,
}

/// How many records are in each state. A ladder counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SavedStats {
    /// Not looked at since a restart, an import or a reorganization.
    pub unjudged: u64,
    /// In the pool.
    pub pooled: u64,
    /// Out of the pool.
    pub waiting: u64,
    /// Those of the waiting ones that it has not held since the node started or was given them.
    pub refused: u64,
    /// Confirmed, and kept in case of a reorganization.
    pub confirmed: u64,
    /// Conflicted, and kept in case of a reorganization.
    pub conflicted: u64,
    /// Abandoned and superseded records, and the abandonments themselves.
    pub abandoned: u64,
    /// Those that a member keeps beside its group's log.
    pub parked: u64,
    /// The size on disk of the pooled and waiting records, which is what the quota limits.
    pub open_bytes: u64,
    /// The same for those that were armed, which count toward the quota of armed records instead.
    pub fired_bytes: u64,
    /// The same for abandoned and superseded records and abandonments, which have a quota of their own.
    pub ended_bytes: u64,
    /// The size on disk of strangers' records in any state. They count toward neither of those.
    pub stranger_bytes: u64,
    /// The size on disk of all records, whatever their state.
    pub bytes: u64,
    /// How often the background pass has moved a record that nothing had woken.
    pub missed_wakeups: u64,
}

impl SavedStats {
    /// The counts, under the names that clients see.
    pub fn by_state(&self) -> [(&'static str, u64); 6] {
        [
            ("unjudged", self.unjudged),
            ("pooled", self.pooled),
            ("waiting", self.waiting),
            ("confirmed", self.confirmed),
            ("conflicted", self.conflicted),
            ("abandoned", self.abandoned),
        ]
    }
}

impl Entry {
    pub(super) fn new(serial: Serial, record: &Record, disk_bytes: usize) -> Self {
        Self {
            serial,
            id: record.id(),
            stamp: record.stamp,
            coins: hash_of(outside_coins(record)),
            bid: Bid::of(record),
            successors_kept: successors_kept(record),
            priority: record.priority,
            disk_bytes: u32::try_from(disk_bytes).unwrap_or(u32::MAX),
            kind: record.kind(),
            submitter: record.submitter,
            is_remainder: record.is_remainder,
            was_armed: record.fuse.is_some(),
            is_of_group: record.after.is_some(),
            is_in_doubt: record.after.is_some() && !serial.is_logged() && record.is_of_a_call(),
            logged_rung: 0,
            state: State::Unjudged,
            is_abandoned: false,
            is_superseded: false,
            has_note: false,
            told: Told::Nothing,
            is_under_floor: false,
            vain_wakings: 0,
        }
    }

    /// Whether a member has it from outside its group's log, where clients may have been told of it.
    pub(super) fn is_from_before(&self) -> bool {
        !self.serial.is_logged() && !self.is_of_group
    }

    /// Whether a member is to have it adopted. An ending from before may be one that another member missed.
    pub(super) fn is_parked(&self) -> bool {
        self.is_from_before() || !self.serial.is_logged() && self.is_wanted()
    }

    fn is_like(&self, other: &Self) -> bool {
        let likeness = |entry: &Self| (entry.is_superseded, entry.coins, entry.submitter);
        likeness(self) == likeness(other)
    }

    /// Whether it is a package or ladder that a client still wants.
    pub(super) fn is_wanted(&self) -> bool {
        !self.is_idle() && self.kind != RecordKind::Abandonment
    }

    /// Whether a later call has ended it.
    pub(super) fn is_idle(&self) -> bool {
        self.is_abandoned || self.is_superseded
    }

    /// Whether it is listed only on request.
    pub(super) fn is_hidden(&self) -> bool {
        self.is_superseded && self.kind != RecordKind::Ladder
    }

    /// Its place among the [committed](Catalog::is_committed) records, if it is one.
    pub(super) fn index(&self) -> u64 {
        self.serial.index().unwrap_or(self.serial.0 + 1)
    }

    /// Orders records by their stamps, the earliest first. A remainder comes after its record, and an ended
    /// copy after a live one.
    pub(super) fn recency(&self) -> impl Ord + use<> {
        let is_abandonment = self.kind == RecordKind::Abandonment;
        (self.stamp, is_abandonment, self.is_remainder, self.id, self.is_idle())
    }

    /// Whether it belongs in the pool, as far as is known.
    pub(super) fn is_open(&self) -> bool {
        self.is_wanted() && self.state.settled_height().is_none()
    }

    /// The keys that the disk may hold it under.
    pub(super) fn keys(&self) -> impl Iterator<Item = u64> + use<> {
        [self.serial.body_key()].into_iter().chain(self.has_note.then_some(self.serial.note_key()))
    }
}

impl Body {
    /// Its entry, and the keys and values that hold it with this note.
    pub(super) fn puts(&self, note: Note, serial: Serial) -> (Entry, Vec<(u64, Vec<u8>)>) {
        let (bytes, has_note) = (self.encode(), note != Note::default());
        let entry = Entry { has_note, ..Entry::new(serial, &self.record, bytes.len()) };
        let note = has_note.then(|| (serial.note_key(), note.encode()));
        (entry, [(serial.body_key(), bytes)].into_iter().chain(note).collect())
    }
}

impl State {
    /// The height of the block that decided the record's fate.
    pub(super) fn settled_height(self) -> Option<u32> {
        match self {
            Self::Confirmed { height } | Self::Conflicted { height } => Some(height),
            _ => None,
        }
    }
}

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
            unoffered_fired: 0,
            highest_stamp: Stamp::default(),
            serials: is_member.then(Serials::default),
        }
    }

    pub(super) fn insert(&mut self, entry: Entry, record: &Record) -> RecordSlot {
        let slot = self.free.pop().unwrap_or_else(|| self.add_slot());
        self.index.insert(record.subjects(), slot.0);
        self.count(&entry, 1);
        self.file_serial(slot, None, Some(&entry));
        *self.place_mut(slot) = Some(entry);
        slot
    }

    /// If the record could not be read, its tags stay in the index as false matches.
    pub(super) fn remove(&mut self, slot: RecordSlot, record: Option<&Record>) -> Entry {
        self.set_refused(slot, false);
        let entry = self.place_mut(slot).take().expect("the slot is in use");
        self.index.remove(record.into_iter().flat_map(Record::subjects), slot.0);
        self.count(&entry, -1);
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
        self.count(&old, -1);
        self.count(&new, 1);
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

    pub(super) fn get(&self, slot: RecordSlot) -> Option<&Entry> {
        self.place(slot).as_ref()
    }

    pub(super) fn is_of_member(&self) -> bool {
        self.serials.is_some()
    }

    /// Whether a record is in the group's log. All of a lone node's count.
    pub(super) fn is_committed(&self, entry: &Entry) -> bool {
        entry.serial.is_logged() || !self.is_of_member()
    }

    pub(super) fn is_firing(&self) -> bool {
        self.unoffered_fired > 0
    }

    pub(super) fn highest_stamp(&self) -> Stamp {
        self.highest_stamp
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
            .flat_map(move |it| it.slots.range(from..))
            .map(|(serial, slot)| (*serial, *slot))
    }

    /// Whether a member has records from before it joined that are not in the log yet.
    pub(super) fn has_records_from_before(&self) -> bool {
        self.serials.as_ref().is_some_and(|serials| serials.from_before > 0)
    }

    /// A member's parked records, newest first.
    pub(super) fn parked_below(&self, end: Option<Serial>) -> impl Iterator<Item = Serial> {
        let end = end.unwrap_or(Serial::FIRST_LOGGED);
        self.serials.iter().flat_map(move |it| it.parked.range(..end).rev()).copied()
    }

    pub(super) fn rank(&self, slot: RecordSlot) -> Rank {
        (Reverse(self[slot].priority), slot)
    }

    /// The records that are filed under `subject`, and now and then another.
    pub(super) fn find(&self, subject: Subject) -> impl Iterator<Item = (RecordSlot, &Entry)> {
        self.index.find(subject).map(RecordSlot).filter_map(|slot| Some((slot, self.get(slot)?)))
    }

    /// Shows `visit` what [`find`](Self::find) gives for each of many `subjects`, at less cost.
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

    /// Whether a record has been settled for so long that it ends.
    pub(super) fn is_buried(&self, slot: RecordSlot, tip_height: u32) -> bool {
        self.get(slot).is_some_and(|it| self.would_be_buried(it.kind, it.state, tip_height))
    }

    pub(super) fn would_be_buried(&self, kind: RecordKind, state: State, tip_height: u32) -> bool {
        self.term(kind, state).is_some_and(|term| end_height(term) <= tip_height)
    }

    /// If a record is superseded, the earliest of its like that are more than are kept. Nodes that have the
    /// same records pick the same.
    pub(super) fn surplus_beside(&self, slot: RecordSlot, record: &Record) -> Vec<RecordSlot> {
        let coin = outside_coins(record).next().filter(|_| self[slot].is_superseded);
        let filed = coin.into_iter().flat_map(|coin| self.find(Subject::Coin(coin)));
        let like = filed.filter(|(_, entry)| entry.is_like(&self[slot]));
        let like: BTreeSet<_> = like.map(|(slot, it)| (it.stamp, it.id, slot)).collect();
        let (mut later, mut surplus) = (Vec::<Bid>::new(), Vec::new());
        for (.., slot) in like.into_iter().rev() {
            let (bid, kept) = (self[slot].bid, usize::from(self[slot].successors_kept));
            let is_outdone = || later.iter().filter(|it| it.outdoes(bid)).count() >= kept;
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

    /// Whether [`next_buried`](Self::next_buried) has anything to look at.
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
        let is_conflicted = |it: &Entry| matches!(it.state, State::Conflicted { .. });
        self.settled_above(RecordKind::Package, height)
            .filter(move |it| self.get(*it).is_some_and(is_conflicted))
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

    fn count(&mut self, entry: &Entry, sign: i64) {
        self.highest_stamp = self.highest_stamp.max(entry.stamp);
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
        if entry.submitter == Submitter::Stranger {
            stats.stranger_bytes = stats.stranger_bytes.strict_add_signed(bytes);
            return;
        }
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
