//! The most that each armed row can pay, in four bytes, so that those under the going price are found without a read.

use std::collections::BTreeMap;

use ferro_wire::courier::Priority;

use super::slots::Slot;
use crate::catalog::PricedBytes;

const PAGE_SLOTS: u32 = 1 << 10;
/// That of a slot with no armed row, or with one whose fee is unknown. No price is above it.
const NO_BID: Priority = Priority(u32::MAX);

#[derive(Debug, Default)]
pub(crate) struct Bids {
    pages: BTreeMap<u32, Box<[Priority]>>,
    /// Each row counts as one byte.
    rows: PricedBytes,
    count: u64,
}

impl Bids {
    /// Gives a slot its bid, or takes that away.
    pub(super) fn set(&mut self, Slot(slot): Slot, bid: Option<Priority>) {
        if bid.is_none() && !self.pages.contains_key(&(slot / PAGE_SLOTS)) {
            return;
        }
        let empty = || vec![NO_BID; PAGE_SLOTS as usize].into();
        let page = self.pages.entry(slot / PAGE_SLOTS).or_insert_with(empty);
        let new = bid.unwrap_or(NO_BID);
        let old = std::mem::replace(&mut page[(slot % PAGE_SLOTS) as usize], new);
        for (bid, sign) in [(old, -1), (new, 1)].into_iter().filter(|(bid, _)| *bid != NO_BID) {
            self.rows.add(bid, sign);
            self.count = self.count.strict_add_signed(sign);
        }
    }

    pub fn count_under(&self, price: Priority) -> u64 {
        self.count - self.rows.paying(price)
    }

    /// The slots from `start` on whose rows cannot pay `price`. It passes a million others in about a millisecond.
    pub(super) fn under(&self, price: Priority, start: Slot) -> impl Iterator<Item = Slot> {
        let pages = self.pages.range(start.0 / PAGE_SLOTS..);
        let pages = pages.take(if self.count_under(price) > 0 { usize::MAX } else { 0 });
        let slots = pages.flat_map(move |(page, bids)| {
            let under = (0..PAGE_SLOTS).zip(bids).filter(move |(_, bid)| **bid < price);
            under.map(move |(at, _)| Slot(page * PAGE_SLOTS + at))
        });
        slots.filter(move |slot| *slot >= start)
    }
}
