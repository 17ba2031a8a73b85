//! Brings a member's own rows into its group's log.
//!
//! They are from before it joined, or from entries that a resumed group has lost. There may be millions, so they stay
//! where they are, and the log's slots are counted from behind them. Each is watched and fires like any row, and
//! goes once the log has the same.

use std::time::Duration;

use ferro_wire::{Moment, WireError};

use super::codec::{Codec, codec_of_fields};
use super::request::WatchChange;
use super::row::{Finding, Item, Key, Own, Row};
use super::scan::Scan;
use super::slots::Slot;
use super::table::{Table, read};
use crate::context::Context;
use crate::disk::Store;
use crate::records::Records;

const ROWS_PER_NOTE: usize = 1_024;
const BYTES_PER_NOTE: usize = 256 << 10;
/// A note may be lost, so one that has had no effect is sent again after this long.
const PATIENCE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Adoption {
    /// The last row of the last note.
    awaited: Option<Slot>,
    retry_at: Moment,
}

/// What a member asks its leader to add.
pub(super) struct Note {
    /// No later row may get a lower serial, or this member's cursors would cover it too soon.
    last_serial: u64,
    items: Vec<(Item, Option<Finding>)>,
}

codec_of_fields!(Note: last_serial, items);

impl Note {
    pub fn open(bytes: &[u8]) -> Result<(WatchChange, u64), WireError> {
        Self::decode(bytes).map(|note| (WatchChange::add(note.items), note.last_serial))
    }
}

/// Takes every row out of the log. The group is known to have had the entries up to `shared_index`.
pub(super) fn disown(shared_index: u64, table: &mut Table, store: &mut Store) {
    let logged_from = table.own.end;
    let last = table.slots.members_from(logged_from).last();
    let end = last.map_or(logged_from, |last| Slot(last.0 + 1));
    table.set_own(Own { end, logged_from, shared_index });
    store.put_later(Key::Own.number(), table.own.encode());
}

/// Drops the own row that a logged one takes the place of, if there is any.
pub(super) fn drop_copy(logged: &Item, table: &mut Table, scan: &mut Scan, store: &mut Store) {
    let copies = table.has_own().then(|| table.copies_of(logged, store).ok()).flatten();
    for (slot, row) in copies.into_iter().flatten() {
        if table.is_own(slot) {
            drop_row((slot, &row), table, scan, store);
        }
    }
}

impl Adoption {
    pub fn poll_timeout(&self, table: &Table) -> Moment {
        match self.awaited {
            _ if !table.has_own() => Moment::NEVER,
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
        let own = table.slots.members_from(Slot(0)).take_while(|slot| table.is_own(*slot));
        let (mut items, mut bytes) = (Vec::new(), 0);
        for slot in Vec::from_iter(own.take(ROWS_PER_NOTE)) {
            let Ok(Some(row)) = read::<Row>(Key::Row(slot), &records.store) else { continue };
            if is_needless((slot, &row), table, records) {
                drop_row((slot, &row), table, scan, &mut records.store);
                self.awaited.get_or_insert(slot);
                continue;
            }
            let finding = read::<Finding>(Key::Finding(slot), &records.store).ok().flatten();
            let item = (row.item.clone(), finding.filter(|finding| finding.is_spend_of(&row)));
            (bytes, self.awaited) = (bytes + item.encode().len(), Some(slot));
            items.push(item);
            if bytes >= BYTES_PER_NOTE {
                break;
            }
        }
        if !items.is_empty() {
            log.send(leader, Note { last_serial: table.head.last_serial, items }.encode());
        }
    }
}

/// Whether the log has the row, has had it, or has its abandonment.
fn is_needless((slot, row): (Slot, &Row), table: &Table, records: &Records) -> bool {
    let Own { logged_from, shared_index, .. } = table.own;
    let known = if slot >= logged_from { shared_index } else { 0 };
    let copies = table.copies_of(&row.item, &records.store).unwrap_or_default();
    row.judged_at < known
        || copies.iter().any(|(slot, _)| !table.is_own(*slot))
        || row.item.armed().is_some_and(|armed| records.is_abandoned_after(&armed.txids, known))
}

fn drop_row((slot, row): (Slot, &Row), table: &mut Table, scan: &mut Scan, store: &mut Store) {
    table.remove(slot, row, store);
    scan.forget(row.serial);
    store.delete_later(Key::Row(slot).number());
}
