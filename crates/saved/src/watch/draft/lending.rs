//! Adds the rows of the ancestors that an arming [borrows](crate::watch::loans), in the same entry.

use std::collections::BTreeSet;

use super::{PendingEntry, ROW_BYTES};
use crate::ancestors::{family_among, parents};
use crate::watch::lent::Lent;
use crate::watch::row::Item;
use crate::{Allowance, StorageError, Timestamp};

impl PendingEntry<'_> {
    /// Its wallet has not asked for those, so they never have it refused. Each owner's have a room of their own.
    pub(super) fn lend_to(
        &mut self,
        item: &mut Item,
        stamp: Timestamp,
        allowance: Option<Allowance>,
    ) -> Result<(), StorageError> {
        let Item::Armed(armed) = item else { return Ok(()) };
        let room_bytes = allowance.map_or(self.ancestor_room_bytes, Allowance::ancestor_room_bytes);
        let (ancestors, owner) = (std::mem::take(&mut armed.ancestors), armed.owner);
        // A member of d8508d99 could not read them.
        armed.loans.retain(|_| !self.may_revert);
        let families = armed.loans.iter().flat_map(|txid| family_among(*txid, &ancestors));
        let (mut seen, mut new) = (BTreeSet::new(), Vec::new());
        for tx in families.filter(|tx| seen.insert(tx.txid())) {
            let is_open = |txid: &_| self.chain.confirmed_height(txid).is_none();
            let loans = Vec::from_iter(BTreeSet::from_iter(parents(&tx).filter(is_open)));
            let item = Item::Lent(Box::new(Lent { tx, loans, owner }));
            if !self.added.contains(&item.id()) && self.copy_of(&item)?.is_none() {
                new.push(item);
            }
        }
        let bytes = new.iter().filter_map(Item::lent).map(Lent::disk_bytes).sum::<u64>();
        if self.usage_of(owner).ancestor_bytes + bytes <= room_bytes {
            self.taken.entry(owner).or_default().ancestor_bytes += bytes;
            self.room = self.room.saturating_sub(bytes / ROW_BYTES);
            for item in new {
                self.added.insert(item.id());
                self.write(item, (stamp, false), None);
            }
        }
        Ok(())
    }
}
