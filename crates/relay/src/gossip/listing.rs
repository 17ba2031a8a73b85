//! Which pooled transactions are offered, and at what feerate and size.

use ferro_chain::Tx;
use ferro_linearize::FeeRate;
use ferro_pool::{Pool, TxKey};
use ferro_wire::Fingerprint;
use ferro_wire::gossip::{Magnitude, Offer, Salt, sat_per_kvb};
use smallvec::SmallVec;

use super::packing::{bytes_at, companions, has_child_in_chunk, is_relayable};

/// An [`Offer`] before it is salted for a link.
#[derive(Clone, Copy)]
pub(super) struct Listing {
    pub(super) key: TxKey,
    pub(super) fingerprint: Fingerprint,
    pub(super) sat_per_kvb: u64,
    pub(super) rank: Option<Magnitude>,
    bytes: u64,
}

impl Listing {
    /// Lists a pooled transaction, unless its chunk may not be relayed or it has a child in that
    /// chunk. Whoever holds the child holds the parent too, so one offer does for both. Its size is that of what
    /// it descends from in the chunk, and of its companions, since anyone may give it a heavy sibling.
    pub(super) fn of(key: TxKey, pool: &Pool) -> Option<Self> {
        let (tx, chunk) = (pool.tx(key)?, pool.chunk_of(key)?);
        let mut bytes = u64::from(tx.size());
        if chunk.feerate().size != tx.vsize() {
            if has_child_in_chunk(key, pool) {
                return None;
            }
            let mates: SmallVec<[TxKey; 4]> = chunk.keys().collect();
            bytes += bytes_at(pool.ancestors(key).filter(|it| mates.contains(it)), pool);
        }
        bytes += bytes_at(companions(key, pool).into_iter(), pool);
        Self::new(key, tx, (chunk.feerate(), bytes), pool)
    }

    /// Lists a transaction for what it pays with its ancestors, whatever its descendants add.
    pub(super) fn without_descendants(key: TxKey, pool: &Pool) -> Option<Self> {
        let (mut fee_sat, mut vbytes, mut bytes) = (0, 0, 0);
        for entry in pool.ancestors(key).chain([key]).filter_map(|key| pool.entry(key)) {
            fee_sat += entry.fee_sat;
            vbytes += entry.tx.vsize();
            bytes += u64::from(entry.tx.size());
        }
        let tx = pool.tx(key)?;
        Self::new(key, tx, (FeeRate::new(fee_sat.try_into().ok()?, vbytes), bytes), pool)
    }

    /// Lists a transaction as usual, or by itself if it has a child in its chunk.
    pub(super) fn of_any(key: TxKey, pool: &Pool) -> Option<Self> {
        Self::of(key, pool).or_else(|| Self::without_descendants(key, pool))
    }

    /// Lists a transaction at its chunk's feerate, whatever else is in the chunk.
    pub(super) fn with_bytes(key: TxKey, bytes: u64, pool: &Pool) -> Option<Self> {
        Self::new(key, pool.tx(key)?, (pool.chunk_feerate(key)?, bytes), pool)
    }

    pub(super) fn offer(&self, salt: Salt) -> Offer {
        Offer {
            id: salt.shorten(self.fingerprint),
            feerate: self.rank.unwrap_or_else(|| Magnitude::of(self.sat_per_kvb)),
            size: Magnitude::of(self.bytes),
        }
    }

    /// The same listing with a [rank](super::ranking::rank) in place of its feerate.
    pub(super) fn ranked(self, rank: Magnitude) -> Self {
        Self { rank: Some(rank), ..self }
    }

    /// The same listing for the very head of the receiver's queue.
    pub(super) fn put_first(self) -> Self {
        self.ranked(Magnitude::MAX)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    fn new(key: TxKey, tx: &Tx, (feerate, bytes): (FeeRate, u64), pool: &Pool) -> Option<Self> {
        let sat_per_kvb = sat_per_kvb(feerate);
        is_relayable(feerate, pool).then(|| Self {
            key,
            fingerprint: Fingerprint::of(tx),
            sat_per_kvb,
            rank: None,
            bytes,
        })
    }
}
