//! Walking many transactions without waiting for memory at each one.
//!
//! A block's transactions were allocated over a minute and lie scattered across hundreds of
//! megabytes, so each is a cache miss, and a miss takes longer than anything that is then done with
//! it. These iterators ask the processor for a later transaction while the caller works on this one.

use crate::Tx;

/// How many things are asked for at once, by callers that work in batches.
pub const BATCH: usize = 32;
/// How many items ahead an iterator asks. Enough to cover a miss with the least work on each.
const DISTANCE: usize = 16;
const CACHE_LINE_BYTES: usize = 64;
/// Covers a transaction's count of shares, its ids and its sizes.
const ID_LINES: usize = 2;
/// Covers an ordinary transaction. In a longer one, the processor's own prefetcher catches on.
const BYTE_LINES: usize = 7;

/// Each of `txs`, with its ids and sizes in the cache.
pub fn with_ids(txs: &[Tx]) -> impl ExactSizeIterator<Item = &Tx> {
    ahead(txs, ids)
}

/// Each of `txs`, with its inputs and outputs in the cache too.
pub fn with_bytes(txs: &[Tx]) -> impl ExactSizeIterator<Item = &Tx> {
    ahead(txs, |tx| lines(tx.address(), BYTE_LINES))
}

/// Each of `items`, a while after `ask` was called for it.
pub fn ahead<T>(items: &[T], mut ask: impl FnMut(&T)) -> impl ExactSizeIterator<Item = &T> {
    items.iter().take(DISTANCE).for_each(&mut ask);
    items.iter().enumerate().map(move |(at, item)| {
        items.get(at + DISTANCE).map(&mut ask);
        item
    })
}

/// Asks for the ids and sizes of about [`BATCH`] transactions that are not in a slice of their own.
pub fn touch_ids<'a>(batch: impl IntoIterator<Item = &'a Tx>) {
    batch.into_iter().for_each(ids);
}

/// Asks for the ids and sizes of `tx`, and does not wait for them.
#[inline]
pub fn ids(tx: &Tx) {
    lines(tx.address(), ID_LINES);
}

/// Asks for the start of `value`, and does not wait for it.
#[inline]
pub fn start_of<T>(value: &T) {
    lines(std::ptr::from_ref(value).cast(), 1);
}

/// Asks for all of a small `value`, wherever in a line it starts.
#[inline]
pub fn all_of<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    lines(start, size_of::<T>().div_ceil(CACHE_LINE_BYTES));
    lines(start.wrapping_add(size_of::<T>().saturating_sub(1)), 1);
}

#[inline]
fn lines(start: *const u8, count: usize) {
    for line in 0..count {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
}
