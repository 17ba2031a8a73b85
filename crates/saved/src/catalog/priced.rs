//! How many bytes of records pay a given price.

use std::cell::Cell;
use std::collections::BTreeMap;

use ferro_wire::courier::Priority;

/// Sizes by priority. A question costs only the priorities between its price and the last one's.
#[derive(Debug, Default)]
pub(crate) struct PricedBytes {
    by_priority: BTreeMap<Priority, u64>,
    /// The last price that was asked about, and the bytes that pay it.
    mark: Cell<(Priority, u64)>,
}

impl PricedBytes {
    pub fn add(&mut self, priority: Priority, bytes: i64) {
        let sum = self.by_priority.entry(priority).or_default();
        *sum = sum.strict_add_signed(bytes);
        if *sum == 0 {
            self.by_priority.remove(&priority);
        }
        let (price, paying) = self.mark.get_mut();
        if priority >= *price {
            *paying = paying.strict_add_signed(bytes);
        }
    }

    pub fn paying(&self, price: Priority) -> u64 {
        let (last, paying) = self.mark.get();
        let between = self.by_priority.range(last.min(price)..last.max(price));
        let between: u64 = between.map(|(_, bytes)| bytes).sum();
        let paying = if price < last { paying + between } else { paying - between };
        self.mark.set((price, paying));
        paying
    }
}
