//! The rows and their findings: on the disk, with just enough in memory to find them.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::{ChainView, OutPoint, Txid, prefetch};
use ferro_pool::blockers::Subject;
use ferro_wire::WireError;

use super::armed::{Armed, Lock};
use super::census::Census;
use super::codec::Codec;
use super::lent::Borrowers;
use super::row::{BlockId, Finding, Head, Hold, Item, Key, Mark, Own, Removal, Row, Shown, Size};
use super::slots::{RowSlot, RowSlotSet};
use super::tombstones::TombstonesByAge;
use crate::disk::Store;
use crate::index::SubjectIndex;
use crate::{StorageError, Submitter};

/// Stands in the index for all the armed rows of a funding outpoint. A busy channel has too many for one tag.
pub(super) const CHANNEL: RowSlot = RowSlot(RowSlot::END.0 - 1);
/// The [`Size`] is saved again once the index has changed by so many words.
const SIZE_STEP: u32 = 1 << 16;

pub(super) struct Table {
    pub head: Head,
    pub slots: RowSlotSet,
    pub own: Own,
    pub own_count: usize,
    pub index: SubjectIndex,
    /// New rows get no slot below this one.
    pub floor: RowSlot,
    /// Those of the slots that hold watched outpoints.
    pub watches: RowSlotSet,
    /// Those that hold tombstones, and the same with their serials.
    pub tombstones: RowSlotSet,
    pub tombstones_by_age: TombstonesByAge,
    /// The channels that have got one since their fired records were last looked at.
    pub just_disarmed: Vec<OutPoint>,
    /// The keys of the wallets' slots whose highest sequences have risen since then.
    pub just_claimed: Vec<Txid>,
    /// The marks that records call for and the table lacks, by their slots' keys. They count as if they were written.
    pub unwritten_marks: BTreeMap<Txid, Shown>,
    /// Those of the slots that hold armed records, and the disk that those take.
    pub armed: RowSlotSet,
    pub armed_bytes: u64,
    pub census: Census,
    /// Those of them that claim a wallet's slot.
    pub claimants: RowSlotSet,
    /// Those that are [closes](super::holds), and the ones among them that the last check found held.
    pub closes: RowSlotSet,
    pub held: RowSlotSet,
    /// Those whose time has come, and that lack only a parent which they did not await.
    pub stranded: RowSlotSet,
    /// The slots that hold [ancestors](super::loans).
    pub lent: RowSlotSet,
    pub borrowers: Borrowers,
    /// A member may have some of its own beside its group's.
    pub holds: BTreeMap<RowSlot, Hold>,
    /// The serial up to which this node doubts its closes, until a hold says so.
    pub unwritten_doubt: Option<u64>,
    /// Whether a member doubts those of its own.
    pub doubts_own: bool,
    /// For each that has a funding outpoint, that outpoint's tag and then its slot.
    by_funding: BTreeSet<u64>,
    /// The same during a start, since a tree is quicker to build at once, and smaller then.
    loaded_fundings: Vec<u64>,
    saved_size: Size,
    /// What a start has yet to put in the index.
    loaded_words: Vec<u64>,
    /// Those of watched outpoints, by the serials of their rows.
    pub findings: BTreeMap<u64, Found>,
    /// The rows of which the coins have yet to be asked. Any other's spend is found by the scan.
    pub unchecked: RowSlotSet,
    /// The same for armed rows, which no listing waits for.
    pub unchecked_armed: RowSlotSet,
    /// The absolute locks of rows that have come or were loaded since the [alarms](super::alarms) last looked.
    pub new_locks: BTreeMap<RowSlot, Lock>,
    /// Armed rows whose parents may just have come. They go before all else.
    pub woken: RowSlotSet,
    /// Those that sleep on although their awaited parents have come. Every start checks them again.
    pub listeners: RowSlotSet,
    /// The tag of each coin that they spend and each parent that they lack, and then their slots. Very many may
    /// share one.
    listening: BTreeSet<u64>,
    /// Those that have fired in this run.
    pub fired: RowSlotSet,
    /// Those, the ones that later calls have ended, and the ones whose fundings have been spent for long enough. And the
    /// ancestors that may no longer be needed.
    pub ending: RowSlotSet,
    /// What the next start may rely on.
    pub mark: Option<Mark>,
    /// The scan has read the active chain up to here.
    pub scanned_height: u32,
}

/// What memory has of a [`Finding`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Found {
    pub slot: RowSlot,
    pub block: BlockId,
    pub has_spender: bool,
    /// Whether its block is among those that have been scanned.
    pub is_active: bool,
}

impl Table {
    pub fn new(mark: Option<Mark>, size: Size, seed: u64) -> Self {
        let (head, slots, armed, armed_bytes, by_funding, loaded_words) = Default::default();
        let (findings, unchecked, unchecked_armed, woken, fired, ending, scanned_height) =
            Default::default();
        Self {
            head,
            slots,
            own: Own::default(),
            own_count: 0,
            floor: RowSlot(0),
            watches: RowSlotSet::default(),
            tombstones: RowSlotSet::default(),
            tombstones_by_age: TombstonesByAge::default(),
            just_disarmed: Vec::new(),
            just_claimed: Vec::new(),
            unwritten_marks: BTreeMap::new(),
            listeners: RowSlotSet::default(),
            listening: BTreeSet::new(),
            index: SubjectIndex::with_capacity(seed, size.index_words as usize),
            armed,
            armed_bytes,
            census: Census::default(),
            claimants: RowSlotSet::default(),
            closes: RowSlotSet::default(),
            held: RowSlotSet::default(),
            stranded: RowSlotSet::default(),
            lent: RowSlotSet::default(),
            borrowers: Borrowers::default(),
            holds: BTreeMap::new(),
            unwritten_doubt: None,
            doubts_own: false,
            by_funding,
            loaded_fundings: Vec::with_capacity(
                size.fundings as usize + SIZE_STEP.min(size.fundings) as usize,
            ),
            saved_size: size,
            loaded_words,
            findings,
            unchecked,
            unchecked_armed,
            new_locks: BTreeMap::new(),
            woken,
            fired,
            ending,
            mark,
            scanned_height,
        }
    }

    /// Takes one value of the store, at a start.
    pub fn load(&mut self, key: u64, bytes: &[u8], store: &mut Store) -> Result<(), WireError> {
        match Key::of(key)? {
            Key::Row(slot) => {
                let row = Row::decode(bytes)?;
                store.stamps.follow(row.stamp);
                let word = self.add(slot, &row).map(|funding| self.funding_word(funding, slot));
                self.loaded_fundings.extend(word);
                self.loaded_words.extend(self.index.words(row.item.subjects(), slot.0));
                if self.loaded_words.len() >= prefetch::BATCH {
                    self.index.insert_words(&self.loaded_words);
                    self.loaded_words.clear();
                }
            }
            Key::Finding(slot) if self.armed.contains(slot) => self.unchecked_armed.insert(slot),
            Key::Finding(slot) => {
                let finding = Finding::decode(bytes)?;
                match read::<Row>(Key::Row(slot), store) {
                    Ok(Some(row)) if row.serial == finding.serial => {
                        self.findings.insert(finding.serial, Found::new(slot, &finding, false));
                    }
                    _ => store.delete_later(key),
                }
            }
            // A salvage may have brought back an earlier one.
            Key::Head => {
                let head = Head::decode(bytes)?;
                self.head =
                    Head { last_serial: head.last_serial.max(self.head.last_serial), ..head };
            }
            Key::Mark | Key::Own | Key::Size | Key::Floor | Key::Doubt => {}
        }
        Ok(())
    }

    pub fn watched_count(&self) -> usize {
        self.watches.len()
    }

    /// Whether there is nothing to look for in the pool and the blocks.
    pub fn is_idle(&self) -> bool {
        self.watches.is_empty() && self.armed.is_empty()
    }

    pub fn finish_loading(&mut self) {
        self.loaded_fundings.sort_unstable();
        let channels =
            self.loaded_fundings.chunk_by(|one, next| one >> u32::BITS == next >> u32::BITS);
        self.loaded_words.extend(
            channels.map(|words| words[0] >> u32::BITS << u32::BITS | u64::from(CHANNEL.0)),
        );
        self.index.insert_words(&std::mem::take(&mut self.loaded_words));
        self.by_funding = std::mem::take(&mut self.loaded_fundings).into_iter().collect();
    }

    /// The rows that the index has under `subject`, and that `is_wanted` accepts.
    pub fn find(
        &self,
        subject: Subject,
        is_wanted: impl Fn(&Item) -> bool,
        store: &Store,
    ) -> Result<Vec<(RowSlot, Row)>, StorageError> {
        self.find_among(&self.slots, subject, is_wanted, store)
    }

    /// The tombstones that cover an item, whatever their stamps.
    pub fn tombstones_of(
        &self,
        item: &Item,
        store: &Store,
    ) -> Result<Vec<(RowSlot, Row)>, StorageError> {
        let mut found = Vec::new();
        for removal in item.removals().take_while(|_| !self.tombstones.is_empty()) {
            found.extend(self.tombstones_for((removal, item.owner()), store)?);
        }
        Ok(found)
    }

    pub fn tombstones_for(
        &self,
        (removal, owner): (Removal, Submitter),
        store: &Store,
    ) -> Result<Vec<(RowSlot, Row)>, StorageError> {
        let is_its = |other: &Item| *other == Item::Tombstone(removal, owner);
        self.find_among(&self.tombstones, removal.subject(), is_its, store)
    }

    /// Whether a row is here only because a disk has brought it back, or has missed its end.
    pub fn is_removed(&self, row: &Row, store: &Store) -> Result<bool, StorageError> {
        if let Some((key, sequence)) = row.item.claim()
            && self
                .claims(key, store)?
                .iter()
                .any(|(_, it)| it.item.claim() > Some((key, sequence)))
        {
            return Ok(true);
        }
        Ok(self.tombstones_of(&row.item, store)?.iter().any(|(_, it)| it.stamp >= row.stamp))
    }

    /// The armed rows that claim the slot with this key, and the tombstone that marks its highest sequence.
    pub fn claims(&self, key: Txid, store: &Store) -> Result<Vec<(RowSlot, Row)>, StorageError> {
        self.find(Subject::Tx(key), |item| item.claim().is_some_and(|(own, _)| own == key), store)
    }

    /// Has [`listeners_of`](Self::listeners_of) give this slot, for as long as it has its row.
    pub fn listen(&mut self, slot: RowSlot, subjects: impl Iterator<Item = Subject>) {
        self.listeners.insert(slot);
        self.listening.extend(self.index.words(subjects, slot.0));
    }

    pub fn listeners_of(&self, subject: Subject) -> Vec<RowSlot> {
        let tag = (!self.listening.is_empty()).then(|| self.index.tag(subject));
        let words =
            tag.into_iter().flat_map(|tag| self.listening.range(tag..=tag | u64::from(u32::MAX)));
        words.map(|word| RowSlot(*word as u32)).collect()
    }

    pub fn find_among(
        &self,
        slots: &RowSlotSet,
        subject: Subject,
        is_wanted: impl Fn(&Item) -> bool,
        store: &Store,
    ) -> Result<Vec<(RowSlot, Row)>, StorageError> {
        let mut rows = Vec::new();
        for slot in self.index.candidates(subject).map(RowSlot).filter(|slot| slots.contains(*slot))
        {
            let row = read::<Row>(Key::Row(slot), store)?;
            rows.extend(row.filter(|row| is_wanted(&row.item)).map(|row| (slot, row)));
        }
        Ok(rows)
    }

    /// The rows with this item's id. Only a member can have two, of which one is its own.
    pub fn copies_of(
        &self,
        item: &Item,
        store: &Store,
    ) -> Result<Vec<(RowSlot, Row)>, StorageError> {
        let subject = item.subjects().next().expect("every row has one");
        self.find(subject, |other| other.id() == item.id(), store)
    }

    pub fn is_own(&self, slot: RowSlot) -> bool {
        slot < self.own.end
    }

    /// That of the change which added a row. An own one is earlier than the whole log.
    pub fn index_of(&self, slot: RowSlot, row: &Row) -> u64 {
        if self.is_own(slot) { 0 } else { row.judged_at + 1 }
    }

    pub fn has_own(&self) -> bool {
        self.own_count > 0
    }

    pub fn set_own(&mut self, own: Own) {
        self.own = own;
        self.own_count =
            self.slots.members_from(RowSlot(0)).take_while(|slot| *slot < own.end).count();
    }

    /// The armed rows that hold this transaction, and that `viewer` is shown.
    pub fn holding(
        &self,
        (txid, viewer): (Txid, Option<Submitter>),
        store: &Store,
    ) -> Result<Vec<(RowSlot, Row)>, StorageError> {
        self.find(
            Subject::Tx(txid),
            |item| item.holds(txid) && item.owner().is_shown_to(viewer),
            store,
        )
    }

    /// The slots from `start` on of the rows that name `funding`, and perhaps those of another.
    pub fn channel(&self, funding: OutPoint, start: RowSlot) -> impl Iterator<Item = RowSlot> {
        let [first, last] = [start, RowSlot::END].map(|slot| self.funding_word(funding, slot));
        self.by_funding.range(first..=last).map(|word| RowSlot(*word as u32))
    }

    /// Has the coins asked about a row again.
    pub fn doubt(&mut self, slot: RowSlot) {
        if self.armed.contains(slot) {
            self.unchecked_armed.insert(slot);
        } else if self.watches.contains(slot) {
            self.unchecked.insert(slot);
        }
    }

    /// Has each close checked, since what is held may have changed.
    pub fn doubt_closes(&mut self) {
        self.closes.members_from(RowSlot(0)).for_each(|slot| self.unchecked_armed.insert(slot));
    }

    /// Takes a row for a free slot. The caller writes it.
    pub fn insert(&mut self, slot: RowSlot, row: &Row, store: &mut Store) {
        // A refill brings rows that are older than some which have been checked.
        self.lower_mark(row.serial.saturating_sub(1), store);
        self.save_size(store);
        self.index.insert(row.item.subjects(), slot.0);
        match row.item {
            Item::Tombstone(Removal::Channel(funding), _) => self.just_disarmed.push(funding),
            Item::Tombstone(Removal::Claims(key, _), _) => self.just_claimed.push(key),
            Item::Hold(_) => self.doubt_closes(),
            Item::Lent(_) if row.is_copy => self
                .stranded
                .members_from(RowSlot(0))
                .for_each(|it| self.unchecked_armed.insert(it)),
            _ => {}
        }
        if let Some(funding) = self.add(slot, row) {
            if self.channel(funding, RowSlot(0)).next().is_none() {
                self.index.insert_words(&[self.funding_word(funding, CHANNEL)]);
            }
            self.by_funding.insert(self.funding_word(funding, slot));
        }
    }

    /// Forgets a row. The caller deletes it.
    pub fn remove(&mut self, slot: RowSlot, row: &Row, store: &mut Store) {
        self.save_size(store);
        self.own_count -= usize::from(self.is_own(slot));
        if self.listeners.contains(slot)
            && let Some(Ok(arming)) = row.item.armed().map(Armed::open)
        {
            let parents = arming.parents().into_iter().map(Subject::Tx);
            for word in self.index.words(parents.chain(arming.coins().map(Subject::Coin)), slot.0) {
                self.listening.remove(&word);
            }
        }
        self.tombstones_by_age.count(slot, row, false);
        self.new_locks.remove(&slot);
        self.census.count(slot, &row.item, false);
        let Self { watches, tombstones, listeners, claimants, .. } = self;
        [watches, tombstones, listeners, claimants].into_iter().for_each(|set| set.remove(slot));
        let Self { closes, held, stranded, lent, .. } = self;
        [closes, held, stranded, lent].into_iter().for_each(|set| set.remove(slot));
        self.count_loans(&row.item, false);
        self.holds.remove(&slot);
        let Self { slots, armed, unchecked, unchecked_armed, woken, fired, ending, .. } = self;
        [slots, armed, unchecked, unchecked_armed, woken, fired, ending]
            .into_iter()
            .for_each(|set| set.remove(slot));
        self.index.remove(row.item.subjects(), slot.0);
        let armed = row.item.armed().inspect(|armed| self.armed_bytes -= armed.disk_bytes());
        if let Some(funding) = armed.and_then(|armed| armed.funding) {
            self.by_funding.remove(&self.funding_word(funding, slot));
            if self.channel(funding, RowSlot(0)).next().is_none() {
                self.index.remove([Subject::Coin(funding)].into_iter(), CHANNEL.0);
            }
        }
        if self.findings.remove(&row.serial).is_some() || armed.is_some() {
            store.delete_later(Key::Finding(slot).number());
        }
    }

    /// Forgets a row that no entry will remove, and deletes it in the background.
    pub fn discard(&mut self, slot: RowSlot, row: &Row, store: &mut Store) {
        self.remove(slot, row, store);
        store.delete_later(Key::Row(slot).number());
    }

    /// Keeps a row's finding, unless it has a better one. Returns whether that is now its confirmed spend.
    pub fn record(
        &mut self,
        (slot, finding): (RowSlot, &Finding),
        store: &mut Store,
        chain: &dyn ChainView,
    ) -> bool {
        let is_active =
            finding.block.height <= self.scanned_height + 1 && finding.block.is_in(chain);
        let new = Found::new(slot, finding, is_active);
        let worth = |found: &Found| (found.is_active, found.has_spender);
        if self.findings.get(&finding.serial).is_some_and(|old| worth(old) >= worth(&new)) {
            return false;
        }
        self.findings.insert(finding.serial, new);
        store.put_later(Key::Finding(slot).number(), finding.encode());
        is_active
    }

    pub fn is_spent(&self, serial: u64) -> bool {
        self.findings.get(&serial).is_some_and(|found| found.is_active)
    }

    /// Some blocks cannot be read, so no row's absence from the findings means anything.
    pub fn doubt_all(&mut self, store: &mut Store) {
        self.slots.clone().members_from(RowSlot(0)).for_each(|slot| self.doubt(slot));
        self.lower_mark(0, store);
    }

    pub fn set_mark(&mut self, mark: Option<Mark>, store: &mut Store) {
        match mark {
            _ if self.mark == mark => {}
            Some(mark) => store.put_later(Key::Mark.number(), mark.encode()),
            None => store.delete_later(Key::Mark.number()),
        }
        self.mark = mark;
    }

    fn save_size(&mut self, store: &mut Store) {
        let size =
            Size { index_words: self.index.len() as u32, fundings: self.by_funding.len() as u32 };
        if size.index_words.abs_diff(self.saved_size.index_words) > SIZE_STEP {
            self.saved_size = size;
            store.put_later(Key::Size.number(), size.encode());
        }
    }

    pub fn lower_mark(&mut self, serial: u64, store: &mut Store) {
        self.set_mark(
            self.mark.map(|mark| Mark { serial: mark.serial.min(serial), ..mark }),
            store,
        );
    }

    /// Does all but index it, and returns its funding.
    fn add(&mut self, slot: RowSlot, row: &Row) -> Option<OutPoint> {
        self.slots.insert(slot);
        self.census.count(slot, &row.item, true);
        self.count_loans(&row.item, true);
        self.head.last_serial = self.head.last_serial.max(row.serial);
        match &row.item {
            Item::Watch(..) => self.watches.insert(slot),
            Item::Armed(armed) => {
                self.armed.insert(slot);
                self.armed_bytes += armed.disk_bytes();
                armed.memo.claim.is_some().then(|| self.claimants.insert(slot));
                armed.is_close().then(|| self.closes.insert(slot));
                // The very next arming must find it, if that spends the same coin.
                let may_contest = armed.awaited.is_empty() || armed.memo.claim.is_some();
                if let Some(Ok(arming)) = may_contest.then(|| armed.open()) {
                    self.listen(slot, arming.coins().map(Subject::Coin));
                    self.new_locks.extend(arming.absolute_lock().map(|lock| (slot, lock)));
                }
            }
            Item::Tombstone(..) => {
                self.tombstones.insert(slot);
                self.tombstones_by_age.count(slot, row, true);
            }
            Item::Lent(_) => {
                [&mut self.lent, &mut self.ending].into_iter().for_each(|it| it.insert(slot))
            }
            Item::Hold(hold) => _ = self.holds.insert(slot, *hold),
            Item::HandOver(_) => {}
        }
        if self.mark.is_none_or(|mark| row.serial > mark.serial) {
            self.doubt(slot);
        }
        row.item.armed()?.funding
    }

    fn funding_word(&self, funding: OutPoint, slot: RowSlot) -> u64 {
        self.index.tag(Subject::Coin(funding)) | u64::from(slot.0)
    }
}

impl Found {
    fn new(slot: RowSlot, finding: &Finding, is_active: bool) -> Self {
        Self { slot, block: finding.block, has_spender: finding.spender.is_some(), is_active }
    }
}

pub(super) fn read<T: Codec>(key: Key, store: &Store) -> Result<Option<T>, StorageError> {
    decode(store.get(key.number())?.as_deref())
}

pub(super) fn decode<T: Codec>(bytes: Option<&[u8]>) -> Result<Option<T>, StorageError> {
    let damaged =
        |why| StorageError::Failed(format!("a watched or armed record is damaged: {why}"));
    bytes.map(T::decode).transpose().map_err(damaged)
}

pub(super) fn missing() -> StorageError {
    StorageError::Failed("a watched or armed record is missing".into())
}
