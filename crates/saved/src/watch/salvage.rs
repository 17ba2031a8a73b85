//! What a lone node does with its table at the first start after a salvage. A member is refilled instead.
//!
//! A salvage can bring back rows that had been removed. It can also leave out a file that a later one reads
//! again, so a slot that looks free may hold a row.

use super::codec::Codec;
use super::row::{Key, Row};
use super::slots::RowSlot;
use super::table::{Table, read};
use crate::StorageError;
use crate::disk::Store;

/// More slots than the default quotas can fill.
const STRIDE: u32 = 1 << 27;
/// Leaves room for the slots of a group that the node may join. Ten salvages come before a floor returns.
const FLOORS_END: u32 = 1 << 31;

/// Moves new rows to slots that no lost one can have. If the last floor is lost with all its rows, only the
/// random `draw` keeps the new one apart from it.
pub(super) fn raise_floor(draw: u64, table: &mut Table, store: &mut Store) {
    let highest = || table.slots.members_from(RowSlot(0)).last().unwrap_or_default();
    let RowSlot(used) = if table.floor == RowSlot(0) { highest() } else { table.floor };
    let next = used.checked_add(STRIDE).filter(|next| *next < FLOORS_END).unwrap_or(STRIDE);
    table.floor = RowSlot(next + draw as u32 % (STRIDE / 4));
    store.put_later(Key::Floor.number(), table.floor.encode());
}

/// Drops each row that has a later tombstone, or a later copy.
pub(super) fn end_again(table: &mut Table, store: &mut Store) -> Result<(), StorageError> {
    for slot in table.slots.clone().members_from(RowSlot(0)) {
        let Some(row) = read::<Row>(Key::Row(slot), store)? else { continue };
        let is_later =
            |(_, copy): &(RowSlot, Row)| (copy.stamp, copy.serial) > (row.stamp, row.serial);
        if table.is_removed(&row, store)? || table.copies_of(&row.item, store)?.iter().any(is_later)
        {
            table.discard(slot, &row, store);
        }
    }
    table.doubt_all(store);
    Ok(())
}
