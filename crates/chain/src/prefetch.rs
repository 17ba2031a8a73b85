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
const ID_BYTES: usize = 104;
const HEAD_BYTES: usize = ID_BYTES + 128;
/// Further into a long transaction, the processor's own prefetcher has caught on.
const LEADING_BYTES: usize = 1_024;

/// Each of `txs`, with its ids and sizes in the cache.
pub fn with_ids(txs: &[Tx]) -> impl ExactSizeIterator<Item = &Tx> {
    ahead(txs, ids)
}

/// Each of `txs`, with all but its witnesses in the cache.
pub fn without_witnesses(txs: &[Tx]) -> impl ExactSizeIterator<Item = &Tx> {
    ids_and_then(txs, all_but_witnesses)
}

/// Each of `txs`, with its outpoints in the cache.
pub fn with_inputs(txs: &[Tx]) -> impl ExactSizeIterator<Item = &Tx> {
    ids_and_then(txs, |tx| leading(tx.split_around_outputs()[0]))
}

/// Each of `txs`, with its bytes in the cache.
pub fn with_bytes(txs: &[Tx]) -> impl ExactSizeIterator<Item = &Tx> {
    ids_and_then(txs, bytes)
}

/// `txs` in slices of [`BATCH`], each with its bytes in the cache.
pub fn in_batches(txs: &[Tx]) -> impl Iterator<Item = &[Tx]> {
    let mut fetched = with_bytes(txs);
    txs.chunks(BATCH).inspect(move |batch| fetched.by_ref().take(batch.len()).for_each(drop))
}

/// Drops `txs`, whose counts of shares are each a cache miss.
pub fn drop_all(txs: Vec<Tx>) {
    let mut txs = txs.into_iter();
    while txs.next().is_some() {
        txs.as_slice().get(DISTANCE).map(ids);
    }
}

/// What to ask for depends on a transaction's sizes, so those are asked for earlier still.
fn ids_and_then(txs: &[Tx], ask: impl Fn(&Tx)) -> impl ExactSizeIterator<Item = &Tx> {
    txs.iter().take(2 * DISTANCE).for_each(ids);
    ahead(txs, ask).enumerate().map(|(at, tx)| {
        txs.get(at + 2 * DISTANCE).map(ids);
        tx
    })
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
    span(tx.address(), ID_BYTES);
}

/// The same with as many of its bytes as a payment has before its witnesses. It need not know its sizes for that.
#[inline]
pub fn head(tx: &Tx) {
    span(tx.address(), HEAD_BYTES);
}

/// Asks for the bytes of `tx`, whose sizes should be in the cache.
#[inline]
pub fn bytes(tx: &Tx) {
    leading(tx.bytes());
}

/// The same without its witnesses.
#[inline]
pub fn all_but_witnesses(tx: &Tx) {
    let [before, outputs, after] = tx.split_around_outputs();
    leading(&tx.bytes()[..before.len() + outputs.len()]);
    after.last().map(start_of);
}

/// Asks for the start of `value`, and does not wait for it.
#[inline]
pub fn start_of<T>(value: &T) {
    lines(std::ptr::from_ref(value).cast(), 1);
}

/// Asks for all of a small `value`.
#[inline]
pub fn all_of<T: ?Sized>(value: &T) {
    span(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Asks for the first of `items`, as many as it takes to read them all without waiting.
#[inline]
pub fn leading<T>(items: &[T]) {
    span(items.as_ptr().cast(), size_of_val(items).min(LEADING_BYTES));
}

#[inline]
fn span(start: *const u8, len: usize) {
    lines(start, (start.addr() % CACHE_LINE_BYTES + len).div_ceil(CACHE_LINE_BYTES));
}

#[inline]
fn lines(start: *const u8, count: usize) {
    for line in 0..count {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
}
