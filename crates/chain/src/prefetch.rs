//! Walking many transactions without waiting for memory at each one.
//!
//! A block's transactions were allocated over a minute and lie scattered across hundreds of
//! megabytes, so each is a cache miss. A loop that does real work on one before it touches the next
//! waits for those misses one at a time. These iterators first touch a batch in a loop that does
//! nothing else, which lets the processor wait for all of them at once.

use std::hint::black_box;

use crate::Tx;

/// How many transactions are touched at once.
pub const BATCH: usize = 32;
const CACHE_LINE_BYTES: usize = 64;
/// Further into a long transaction, the processor's own prefetcher has caught on.
const LEADING_BYTES: usize = 384;

/// Each of `txs`, with its ids and sizes in the cache.
pub fn with_ids(txs: &[Tx]) -> impl Iterator<Item = &Tx> {
    txs.chunks(BATCH).inspect(|batch| touch_ids(*batch)).flatten()
}

/// Each of `txs`, with its inputs and outputs in the cache too.
pub fn with_bytes(txs: &[Tx]) -> impl Iterator<Item = &Tx> {
    let touch = |batch: &&[Tx]| {
        touch_ids(*batch);
        for tx in *batch {
            let lines = tx.bytes().iter().take(LEADING_BYTES).step_by(CACHE_LINE_BYTES);
            black_box(lines.fold(0, |sum, byte| sum ^ byte));
        }
    };
    txs.chunks(BATCH).inspect(touch).flatten()
}

/// Brings the ids and sizes of about [`BATCH`] transactions into the cache, for a caller whose
/// transactions are not in a slice of their own.
pub fn touch_ids<'a>(batch: impl IntoIterator<Item = &'a Tx>) {
    let sample = |tx: &Tx| tx.size() ^ u32::from(tx.txid()[0]) ^ u32::from(tx.wtxid()[0]);
    black_box(batch.into_iter().fold(0, |sum, tx| sum ^ sample(tx)));
}
