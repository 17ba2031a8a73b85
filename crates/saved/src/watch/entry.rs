//! One change of the table: an entry of a group's log, a piece of a refill, or a lone node's write.
//!
//! It says what some slots now hold, so applying entries again, over any later state, ends in the same table.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ferro_chain::ChainView;
use ferro_pool::blockers::Subject;

use super::codec::{Codec, codec_of_fields};
use super::ended::EndedRow;
use super::row::{Finding, Head, Item, Key, Row, RowId};
use super::scan::Scan;
use super::slots::RowSlot;
use super::table::{Table, missing, read};
use super::tombstones::Kind;
use crate::disk::Store;
use crate::records::Records;
use crate::{Ending, StorageError};

const PIECE_BYTES: usize = 128 << 10;
/// A few seconds of removals at any rate. A call that is older than those is sent again by its router.
const MAX_REMEMBERED: usize = 1 << 16;

#[derive(Debug, Default)]
pub(super) struct Entry {
    pub head: Head,
    /// See [`Row::judged_at`].
    pub judged_at: u64,
    pub rows: Vec<(RowSlot, Option<Row>)>,
    pub findings: Vec<(RowSlot, Finding)>,
    /// The serials of the armed rows that end with no successor, and how.
    pub endings: Vec<(u64, Ending)>,
    /// A piece empties the slots from the first of these up to the second, unless it has rows for them.
    pub span: (RowSlot, RowSlot),
}

codec_of_fields!(Entry: head, judged_at, rows, findings, endings, span);

/// All that must be read to apply an entry. That comes first, so a failed read changes nothing.
pub(super) struct Replaced {
    rows: BTreeMap<RowSlot, Row>,
    /// A member's own rows, of which the entry has the same or later copies.
    own_rows: BTreeMap<RowSlot, Row>,
    /// The serials that the slots of its findings will have.
    serials: BTreeMap<RowSlot, u64>,
}

/// The ids of the rows that were lately removed, so that a late copy of the call which added one does nothing.
#[derive(Default)]
pub(super) struct Removals {
    judged_at: BTreeMap<RowId, u64>,
    /// It knows nothing of the entries up to this index.
    pub horizon: u64,
    /// The armed rows whose ends have yet to be told.
    pub ended: Vec<EndedRow>,
}

impl Entry {
    /// The piece that begins at `start`. The last one ends at [`RowSlot::END`].
    pub fn piece(start: RowSlot, table: &Table, store: &Store) -> Result<Self, StorageError> {
        let (mut piece, mut bytes) =
            (Self { head: table.head, span: (start, RowSlot::END), ..Self::default() }, 0);
        for slot in table.slots.members_from(start) {
            if bytes >= PIECE_BYTES {
                piece.span.1 = slot;
                break;
            }
            let row: Row = read(Key::Row(slot), store)?.ok_or_else(missing)?;
            // The receiver may have blocks that this member lacks.
            if table.findings.get(&row.serial).is_some_and(|found| found.has_spender) {
                let finding: Finding = read(Key::Finding(slot), store)?.ok_or_else(missing)?;
                bytes += finding.encode().len();
                piece.findings.push((slot, finding));
            }
            bytes += row.encode().len();
            piece.rows.push((slot, Some(row)));
        }
        Ok(piece)
    }

    /// Moves its slots, between those of the log and those of a member that has had [own rows](super::adoption).
    pub fn shifted(mut self, by: i64) -> Self {
        let Self { rows, findings, span: (start, end), .. } = &mut self;
        let named =
            rows.iter_mut().map(|(slot, _)| slot).chain(findings.iter_mut().map(|(slot, _)| slot));
        for slot in named.chain([start, end]).filter(|slot| **slot != RowSlot::END) {
            slot.0 = (i64::from(slot.0) + by) as u32;
        }
        self
    }

    /// The rows that it takes the place of. A lone node must read them before it writes.
    pub fn replaced(&self, table: &Table, store: &Store) -> Result<Replaced, StorageError> {
        let span: Range<RowSlot> = self.span.0..self.span.1;
        let spanned = table.slots.members_from(span.start).take_while(|slot| span.contains(slot));
        let named = self.rows.iter().map(|(slot, _)| *slot);
        let mut rows = BTreeMap::new();
        for slot in
            named.filter(|slot| table.slots.contains(*slot) && !span.contains(slot)).chain(spanned)
        {
            rows.extend(read(Key::Row(slot), store)?.map(|row| (slot, row)));
        }
        let (mut own_rows, mut serials) = (BTreeMap::new(), BTreeMap::new());
        for (slot, new) in self.rows.iter().filter_map(|(slot, row)| Some((*slot, row.as_ref()?))) {
            serials.extend((!self.findings.is_empty()).then_some((slot, new.serial)));
            if table.has_own() && !matches!(new.item, Item::Hold(_)) {
                let mut copies = table.copies_of(&new.item, store)?;
                copies.retain(|(slot, own)| table.is_own(*slot) && own.stamp <= new.stamp);
                own_rows.extend(copies);
            }
        }
        for (slot, _) in &self.findings {
            if !serials.contains_key(slot) && table.slots.contains(*slot) {
                serials.extend(read::<Row>(Key::Row(*slot), store)?.map(|row| (*slot, row.serial)));
            }
        }
        Ok(Replaced { rows, own_rows, serials })
    }

    /// What it makes of the store's keys. A row that has no successor is deleted twice, which tells a salvage
    /// that no later copy can have been lost.
    pub fn changes(
        &self,
        Replaced { rows: replaced, .. }: &Replaced,
    ) -> Vec<(u64, Option<Vec<u8>>)> {
        let mut rows = BTreeMap::from_iter(replaced.keys().map(|slot| (*slot, None)));
        rows.extend(self.rows.iter().map(|(slot, row)| (*slot, row.as_ref())));
        rows.retain(|slot, row| replaced.get(slot) != *row);
        let ended = BTreeSet::from_iter(self.endings.iter().map(|(serial, _)| serial));
        let is_final = |old: &Row| old.item.armed().is_none() || ended.contains(&old.serial);
        let rows = rows.into_iter().flat_map(|(slot, row)| {
            let times = 1 + usize::from(row.is_none() && replaced.get(&slot).is_some_and(is_final));
            std::iter::repeat_n((Key::Row(slot).number(), row.map(Row::encode)), times)
        });
        rows.chain([(Key::Head.number(), Some(self.head.encode()))]).collect()
    }

    /// What the background has yet to write of the records whose fired rows it removes at a lone node.
    pub fn unwritten_firings(
        &self,
        table: &Table,
        Records { catalog, store, .. }: &Records,
    ) -> Result<Vec<(u64, Vec<u8>)>, StorageError> {
        let mut keys = BTreeSet::new();
        for (slot, _) in
            self.rows.iter().filter(|(at, row)| row.is_none() && table.fired.contains(*at))
        {
            let row = read::<Row>(Key::Row(*slot), store)?;
            let txids =
                row.iter().filter_map(|row| row.item.armed()).flat_map(|armed| &armed.txids);
            let holders = txids.flat_map(|txid| catalog.candidates(Subject::Tx(*txid)));
            keys.extend(holders.filter(|(_, it)| it.was_armed).flat_map(|(_, it)| it.keys()));
        }
        let put = |key| Some((key, store.unwritten(key)?.to_vec()));
        Ok(keys.into_iter().filter_map(put).collect())
    }

    /// Whether it may use the room that a full disk keeps for endings. The first state of a slot ends nothing, and
    /// nor does the tombstone of an outpoint that was not watched.
    pub fn is_ending(&self, table: &Table) -> bool {
        let arms = self
            .rows
            .iter()
            .any(|(_, row)| row.as_ref().is_some_and(|it| it.item.armed().is_some()));
        self.rows.iter().any(|(slot, row)| match row {
            None => !table.tombstones.contains(*slot),
            Some(Row { item, .. }) => match Kind::of(item) {
                Some(kind) => kind == Kind::Arming && !arms,
                None => matches!(item, Item::Tombstone(..) | Item::Hold(_)) && !arms,
            },
        })
    }

    /// Brings memory into step with those changes.
    pub fn apply(
        mut self,
        Replaced { rows: mut replaced, own_rows, serials }: Replaced,
        (table, scan, removals): (&mut Table, &mut Scan, &mut Removals),
        store: &mut Store,
        chain: &dyn ChainView,
    ) {
        let stamps = self.rows.iter().filter_map(|(_, row)| Some(row.as_ref()?.stamp));
        stamps.for_each(|stamp| store.stamps.follow(stamp));
        // Memory has nothing else of a row that a new stamp would change.
        self.rows.retain(|(slot, row)| {
            let both = replaced.get(slot).zip(row.as_ref());
            !both.is_some_and(|(old, new)| (old.serial, &old.item) == (new.serial, &new.item))
                || replaced.remove(slot).is_none()
        });
        let endings = BTreeMap::from_iter(self.endings);
        for (slot, row) in replaced {
            if let Some((armed, ending)) = row.item.armed().zip(endings.get(&row.serial))
                && !table.fired.contains(slot)
            {
                let armed = Box::new(armed.clone());
                removals.ended.push(EndedRow { armed, stamp: row.stamp, ending: *ending });
            }
            table.remove(slot, &row, store);
            scan.forget(row.serial);
            removals.insert(row.item.id(), self.judged_at);
        }
        for (slot, row) in own_rows {
            table.discard(slot, &row, store);
            scan.forget(row.serial);
        }
        for (slot, row) in &self.rows {
            let Some(row) = row else { continue };
            table.insert(*slot, row, store);
        }
        for (slot, finding) in &self.findings {
            // After a refill, the slot may already hold a later row.
            if serials.get(slot) == Some(&finding.serial)
                && table.record((*slot, finding), store, chain)
            {
                scan.forget(finding.serial);
            }
        }
        table.head =
            Head { last_serial: self.head.last_serial.max(table.head.last_serial), ..self.head };
    }
}

impl Removals {
    /// Whether a call that has seen the log up to `after` may have missed a removal of this id.
    pub fn may_be_later(&self, id: &RowId, after: u64) -> bool {
        after < self.horizon || self.judged_at.get(id).is_some_and(|judged_at| after <= *judged_at)
    }

    fn insert(&mut self, id: RowId, judged_at: u64) {
        if self.judged_at.len() == MAX_REMEMBERED {
            self.judged_at.clear();
            self.horizon = self.horizon.max(judged_at + 1);
        }
        self.judged_at.insert(id, judged_at);
    }
}
