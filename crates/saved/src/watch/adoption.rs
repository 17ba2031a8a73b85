//! Brings a member's own rows into its group's log.
//!
//! They are from before it joined, or from entries that a resumed group has lost. There may be millions, so they stay
//! where they are, and the log's slots are counted from behind them. Each is watched and fires like any row, and
//! goes once the log has the same, or something later. The log then notes the end of the hand-over, so rows that
//! a salvage or an old disk brings back are not handed over again.

use std::time::Duration;

use ferro_chain::hashing::sha256;
use ferro_wire::{Moment, Reader, WireError};

use super::codec::{Codec, codec_of_fields};
use super::request::{Credit, Step, WatchChange};
use super::row::{Amendment, Finding, Hold, Item, Key, Own, Row, Stamped};
use super::scan::Scan;
use super::slots::RowSlot;
use super::table::{Table, read};
use crate::StorageError;
use crate::context::Context;
use crate::disk::Store;
use crate::records::Records;

const ROWS_PER_NOTE: usize = 1_024;
const BYTES_PER_NOTE: usize = 256 << 10;
/// A note may be lost, so one that has had no effect is sent again after this long.
const PATIENCE: Duration = Duration::from_millis(250);
/// In place of the last serial that an amendment lifts, it asks for a fence.
const FENCE: u64 = u64::MAX;

#[derive(Default)]
pub(super) struct Adoption {
    /// The last row of the last note.
    awaited: Option<RowSlot>,
    retry_at: Moment,
    /// Present until the log notes the end of the hand-over in a row with a higher serial than this.
    unnoted: Option<u64>,
}

/// What a member asks its leader to add.
pub(super) struct Note {
    /// No later row may get a lower serial, or this member's cursors would cover it too soon.
    last_serial: u64,
    items: Vec<(Stamped, Option<Finding>)>,
}

codec_of_fields!(Note: last_serial, items);

impl Note {
    /// A hold at its start stands for an amendment, and says that the closes after it were held.
    pub fn open(bytes: &[u8]) -> Result<(WatchChange, u64), WireError> {
        let Self { last_serial, mut items } = Self::decode(bytes)?;
        let Some((Stamped(Item::Hold(hold), _), _)) = items.first() else {
            return Ok((
                WatchChange { credit: Credit::Sound, ..WatchChange::copy(items) },
                last_serial,
            ));
        };
        let amendment =
            Amendment { doubts: hold.doubted, releases: hold.released, lifts: hold.fenced };
        let mut change = WatchChange::copy(items.split_off(1));
        let fences = amendment.lifts == FENCE;
        change.steps.push_back(if fences { Step::Fence } else { Step::Amend(amendment) });
        Ok((change, last_serial))
    }

    pub fn amending(amendment: Amendment, table: &Table) -> Vec<u8> {
        Self { last_serial: table.head.last_serial, items: vec![start_of(amendment)] }.encode()
    }
}

fn start_of(Amendment { doubts, releases, lifts }: Amendment) -> (Stamped, Option<Finding>) {
    (Stamped(Item::Hold(Hold { doubted: doubts, released: releases, fenced: lifts }), None), None)
}

/// Takes every row out of the log. The group is known to have had the entries up to `shared_index`.
pub(super) fn disown(shared_index: u64, table: &mut Table, store: &mut Store) {
    let logged_from = table.own.end;
    let last = table.slots.members_from(logged_from).last();
    let end = last.map_or(logged_from, |last| RowSlot(last.0 + 1));
    table.set_own(Own { end, logged_from, shared_index });
    store.put_later(Key::Own.number(), table.own.encode());
}

impl Adoption {
    /// That of a member which has just started.
    pub fn of(table: &Table) -> Self {
        Self { unnoted: (table.own.end > RowSlot(0)).then_some(0), ..Self::default() }
    }

    pub fn poll_timeout(&self, table: &Table) -> Moment {
        match self.awaited {
            _ if !table.has_own() && self.unnoted.is_none() => Moment::NEVER,
            Some(slot) if !table.slots.contains(slot) => Moment::START,
            _ => self.retry_at,
        }
    }

    /// Sends the leader the first few own rows that the log lacks, and drops the others among those.
    pub fn run_slice(
        &mut self,
        (table, scan): (&mut Table, &mut Scan),
        records: &mut Records,
        cx: &mut Context<'_>,
    ) {
        let now = cx.clock.now;
        let Some(log) = cx.log.as_mut().filter(|_| self.poll_timeout(table) <= now) else { return };
        (self.awaited, self.retry_at) = (None, now + PATIENCE);
        let Some(leader) = log.leader().filter(|_| log.is_caught_up()) else { return };
        let items = match table.has_own() {
            true => self.next_rows((table, scan), records),
            // Another member may have a copy of the same store.
            false if log.is_complete() => Vec::from_iter(self.end_to_note(table, &records.store)),
            false => Vec::new(),
        };
        if !items.is_empty() {
            log.send(leader, Note { last_serial: table.head.last_serial, items }.encode());
        }
    }

    fn end_to_note(&mut self, table: &Table, store: &Store) -> Option<(Stamped, Option<Finding>)> {
        let noted = noted_end(table, store).ok()?;
        self.unnoted.take_if(|serial| noted.is_some_and(|row| row.serial > *serial));
        self.unnoted.map(|_| (Stamped(hand_over(store), Some(store.stamps.highest().next())), None))
    }

    /// They are all tombstones or none is, and all are held or none is.
    fn next_rows(
        &mut self,
        (table, scan): (&mut Table, &mut Scan),
        records: &mut Records,
    ) -> Vec<(Stamped, Option<Finding>)> {
        if let Ok(noted) = noted_end(table, &records.store) {
            self.unnoted = Some(noted.map_or(0, |row| row.serial));
        }
        match owes_fence(table, &records.store) {
            Ok(false) => {}
            Ok(true) => return vec![start_of(Amendment { lifts: FENCE, ..Amendment::default() })],
            Err(_) => return Vec::new(),
        }
        let own = table.slots.members_from(RowSlot(0)).take_while(|slot| table.is_own(*slot));
        let (mut items, mut bytes, mut class) = (Vec::new(), 0, None);
        for slot in Vec::from_iter(own.take(ROWS_PER_NOTE)) {
            let Ok(Some(row)) = read::<Row>(Key::Row(slot), &records.store) else { continue };
            let Ok(is_needless) = is_needless((slot, &row), table, records) else { continue };
            if is_needless {
                table.discard(slot, &row, &mut records.store);
                scan.forget(row.serial);
                self.awaited.get_or_insert(slot);
                continue;
            }
            let own = (row.item.is_tombstone(), table.holds_back(slot, &row));
            if matches!(row.item, Item::Hold(_)) || *class.get_or_insert(own) != own {
                continue;
            }
            items.extend((own.1 && items.is_empty()).then(|| start_of(Amendment::default())));
            let finding = read::<Finding>(Key::Finding(slot), &records.store).ok().flatten();
            let finding = finding.filter(|finding| finding.is_spend_of(&row));
            let item = (row.into_stamped(), finding);
            (bytes, self.awaited) = (bytes + item.encode().len(), Some(slot));
            items.push(item);
            if bytes >= BYTES_PER_NOTE {
                break;
            }
        }
        items
    }
}

/// Whether the member refused new states as a stand-in, and the log has yet to hear of that.
fn owes_fence(table: &Table, store: &Store) -> Result<bool, StorageError> {
    let fenced = table.holds.iter().filter(|(slot, hold)| table.is_own(**slot) && hold.fenced > 0);
    for (slot, _) in fenced.filter(|_| !table.is_fenced()) {
        if let Some(row) = read::<Row>(Key::Row(*slot), store)?
            && !is_known((*slot, &row), table, store)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The log's entries up to this index had the row, if it came from one.
fn known_index(slot: RowSlot, table: &Table) -> u64 {
    if slot >= table.own.logged_from { table.own.shared_index } else { 0 }
}

/// Whether the log has had this own row, by a shared entry or an earlier hand-over.
fn is_known(
    (slot, row): (RowSlot, &Row),
    table: &Table,
    store: &Store,
) -> Result<bool, StorageError> {
    let known = known_index(slot, table);
    let is_handed_over = |end: Row| known == 0 && row.serial < end.serial && row.stamp < end.stamp;
    Ok(row.judged_at < known || noted_end(table, store)?.is_some_and(is_handed_over))
}

/// Whether a row has been removed. An own one is also needless if the log has it, has had it, or has its abandonment.
pub(super) fn is_needless(
    (slot, row): (RowSlot, &Row),
    table: &Table,
    records: &Records,
) -> Result<bool, StorageError> {
    let store = &records.store;
    let is_removed = table.is_removed(row, store)?;
    if is_removed || !table.is_own(slot) {
        return Ok(is_removed);
    }
    // It says which of the other own rows are held.
    if matches!(row.item, Item::Hold(_)) {
        return Ok(table.closes.members_from(RowSlot(0)).take(1).all(|it| !table.is_own(it)));
    }
    let known = known_index(slot, table);
    let is_logged = |(slot, copy): &(RowSlot, Row)| {
        // A slot's mark goes by its sequence alone.
        let is_mark = row.item.is_tombstone() && row.item.claim().is_some();
        !table.is_own(*slot)
            && if is_mark { copy.item == row.item } else { copy.stamp >= row.stamp }
    };
    Ok(is_known((slot, row), table, store)?
        || matches!(row.item, Item::HandOver(_))
        || table.copies_of(&row.item, store)?.iter().any(is_logged)
        || row
            .item
            .armed()
            .is_some_and(|armed| records.is_abandoned_after((&armed.txids, armed.owner), known)))
}

/// The row in which the log notes the end of this store's hand-over.
fn noted_end(table: &Table, store: &Store) -> Result<Option<Row>, StorageError> {
    let mut rows = table.copies_of(&hand_over(store), store)?.into_iter();
    Ok(rows.find(|(slot, _)| !table.is_own(*slot)).map(|(_, row)| row))
}

fn hand_over(store: &Store) -> Item {
    let hash = sha256(&[&store.reader().id().0]);
    Item::HandOver(Reader::new(&hash).txid().expect("a hash has 32 bytes"))
}
