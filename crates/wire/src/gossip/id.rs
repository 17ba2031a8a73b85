//! How gossip names a transaction, and says roughly what it pays and weighs, in eight bytes.

use ferro_chain::Tx;
use ferro_linearize::FeeRate;

use crate::Fingerprint;

/// A transaction's name on one link.
///
/// The prefix is the same on every link, so one table and one request in flight serve them all.
/// Anyone can grind a prefix. What they cannot match is the tag, which depends on the witness and
/// on a salt that only the link's two ends know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShortId {
    /// The first four bytes of the txid.
    pub prefix: u32,
    /// The wtxid, hashed with the announcer's [`Salt`].
    pub tag: u16,
}

/// The secret that a node mixes into the ids that it announces on one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Salt(pub u64);

impl Salt {
    /// The id of `tx` under this salt.
    pub fn short_id(self, tx: &Tx) -> ShortId {
        self.shorten(Fingerprint::of(tx))
    }

    /// Multiply-shift hashing: two digests share a tag under at most one salt in 32,768.
    pub fn shorten(self, fingerprint: Fingerprint) -> ShortId {
        let tag = (fingerprint.digest.wrapping_mul(self.0 | 1) >> 48) as u16;
        ShortId { prefix: fingerprint.prefix, tag }
    }
}

/// A number in one byte: rounded down to one of eight steps in each doubling.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Magnitude(pub u8);

impl Magnitude {
    /// The largest.
    pub const MAX: Self = Self(u8::MAX);

    /// Rounds `value` down. Everything from 15 × 2³⁰ up becomes the largest magnitude.
    pub fn of(value: u64) -> Self {
        let shift = (value | 8).ilog2() - 3;
        Self(u8::try_from(u64::from(shift) * 8 + (value >> shift)).unwrap_or(u8::MAX))
    }

    /// The magnitude of a feerate, in sat per 1,000 vbytes.
    pub fn of_feerate(feerate: FeeRate) -> Self {
        Self::of(sat_per_kvb(feerate))
    }

    /// The least value of this magnitude.
    pub fn value(self) -> u64 {
        let shift = (self.0 / 8).saturating_sub(1);
        u64::from(self.0 - shift * 8) << shift
    }
}

/// Rounds down, which keeps the order of any two feerates or makes them equal.
pub fn sat_per_kvb(feerate: FeeRate) -> u64 {
    u64::try_from(feerate.fee).unwrap_or(0).saturating_mul(1000) / u64::from(feerate.size.max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn magnitudes_keep_order_and_lose_under_an_eighth() {
        let values = (0..5000).chain((13..34).map(|power| (1 << power) - 1));
        let mut last = Magnitude(0);
        for value in values {
            let magnitude = Magnitude::of(value);
            assert!(magnitude >= last && magnitude.value() <= value);
            assert!(value - magnitude.value() <= value / 8, "{value}");
            last = magnitude;
        }
        assert_eq!(Magnitude::of(u64::MAX), Magnitude(u8::MAX));
    }
}
