//! Whose each row is, and the most that it can pay, so that quotas and listings need no read of the disk.

use std::collections::BTreeMap;

use ferro_wire::courier::Priority;

use super::lent::Lent;
use super::row::Item;
use super::slots::RowSlot;
use super::tombstones::Kind;
use crate::catalog::PricedBytes;
use crate::{Submitter, Usage};

/// What a mark of a slot takes on disk, at most.
const MARK_BYTES: u64 = 128;
const PAGE_SLOTS: u32 = 1 << 10;
/// That of a slot with no armed row, or with one whose fee is unknown. No price is above it.
const NO_BID: Priority = Priority(u32::MAX);
/// A page that would have nothing else is left out.
const PLAIN: (Submitter, Priority) = (Submitter::WALLET, NO_BID);

#[derive(Debug, Default)]
pub(crate) struct Census {
    pages: BTreeMap<u32, Box<[(Submitter, Priority)]>>,
    /// The bids of all accounts, and what each has.
    bids: Bids,
    by_owner: BTreeMap<Submitter, (Usage, Bids)>,
}

#[derive(Debug, Default)]
struct Bids {
    /// Each row counts as one byte.
    rows: PricedBytes,
    count: u64,
}

impl Census {
    /// A slot has got this item, or has lost it.
    pub(super) fn count(&mut self, RowSlot(slot): RowSlot, item: &Item, is_added: bool) {
        let (owner, sign) = (item.owner(), if is_added { 1 } else { -1 });
        let bid = item.armed().and_then(|armed| armed.best).map_or(NO_BID, Priority::from);
        if (owner, bid) != PLAIN {
            let empty = || vec![PLAIN; PAGE_SLOTS as usize].into();
            let page = self.pages.entry(slot / PAGE_SLOTS).or_insert_with(empty);
            page[(slot % PAGE_SLOTS) as usize] = if is_added { (owner, bid) } else { PLAIN };
        }
        let (usage, own_bids) = self.by_owner.entry(owner).or_default();
        let add = |sum: &mut u64, count: u64| *sum = sum.strict_add_signed(sign * count as i64);
        add(&mut usage.watched, item.watched().is_some().into());
        add(&mut usage.ancestor_bytes, item.lent().map_or(0, Lent::disk_bytes));
        match Kind::of(item) {
            Some(_) => add(&mut usage.tombstones, 1),
            None if item.is_tombstone() => add(&mut usage.mark_bytes, MARK_BYTES),
            None => {}
        }
        if let Some(armed) = item.armed() {
            add(&mut usage.armed, 1);
            add(&mut usage.armed_bytes, armed.disk_bytes());
        }
        for bids in [&mut self.bids, own_bids].into_iter().filter(|_| bid != NO_BID) {
            bids.rows.add(bid, sign);
            add(&mut bids.count, 1);
        }
    }

    pub(super) fn owner(&self, RowSlot(slot): RowSlot) -> Submitter {
        let page = self.pages.get(&(slot / PAGE_SLOTS));
        page.map_or(PLAIN, |page| page[(slot % PAGE_SLOTS) as usize]).0
    }

    pub fn owners(&self) -> impl Iterator<Item = Submitter> {
        self.by_owner.keys().copied()
    }

    pub fn usage(&self, owner: Submitter) -> Usage {
        self.by_owner.get(&owner).map(|(usage, _)| *usage).unwrap_or_default()
    }

    /// How many rows cannot pay `price`: of one account, or else of all.
    pub fn count_under(&self, price: Priority, owner: Option<Submitter>) -> u64 {
        let bids =
            owner.map_or(Some(&self.bids), |it| self.by_owner.get(&it).map(|(_, bids)| bids));
        bids.map_or(0, |bids| bids.count - bids.rows.paying(price))
    }

    /// The slots of those from `start` on. It passes a million others in about a millisecond.
    pub(super) fn under(
        &self,
        (price, owner): (Priority, Option<Submitter>),
        start: RowSlot,
    ) -> impl Iterator<Item = RowSlot> {
        let pages = self.pages.range(start.0 / PAGE_SLOTS..);
        let pages = pages.take(if self.count_under(price, owner) > 0 { usize::MAX } else { 0 });
        let slots = pages.flat_map(move |(page, rows)| {
            let rows = (0..PAGE_SLOTS).zip(rows);
            let under = rows.filter(move |(_, (own, bid))| *bid < price && own.is_shown_to(owner));
            under.map(move |(at, _)| RowSlot(page * PAGE_SLOTS + at))
        });
        slots.filter(move |slot| *slot >= start)
    }
}
