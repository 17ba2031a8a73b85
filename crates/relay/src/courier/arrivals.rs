//! A builder's summary of the transactions that entered its pool in one second.

use bitcoin::hashes::Hash;
use ferro_chain::Txid;

use crate::wire::{Reader, WireError, Writer};

/// The most transactions in one summary. With the cap on subscribers, it bounds what a flood makes us send.
pub(super) const MAX_TXS: usize = 16_384;

/// A summary of `n` transactions hashes them to `n` times 2 to this power values. So it seems to hold
/// one in 4,096 of those that it does not, and each takes about two bytes.
const SPARSENESS_BITS: u32 = 12;

/// The transactions that entered a builder's pool in one second.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Arrivals {
    /// It is drawn once the second is over, so nobody can make one transaction stand in for another.
    salt: u64,
    /// In rising order, unless there were too many to list.
    pub(super) hashes: Option<Vec<u32>>,
    /// The gaps between them, as they travel. Hundreds of subscribers get the same bytes.
    gaps: Vec<u8>,
}

impl Arrivals {
    /// What a builder sends in place of summaries when it has too many subscribers. An earlier version
    /// takes it for one idle second.
    pub(super) const NO_ROOM: Self = Self { salt: 0, hashes: Some(Vec::new()), gaps: Vec::new() };

    pub(super) fn new(names: &[u64], salt: u64) -> Self {
        let hash = |name: &u64| hash(*name, salt, names.len());
        let mut hashes: Vec<u32> = names.iter().map(hash).collect();
        hashes.sort_unstable();
        Self::of_hashes(salt, (names.len() <= MAX_TXS).then_some(hashes))
    }

    fn of_hashes(salt: u64, hashes: Option<Vec<u32>>) -> Self {
        let (mut gaps, mut last) = (Vec::new(), 0);
        for hash in hashes.iter().flatten() {
            gaps.varint((hash - std::mem::replace(&mut last, *hash)).into());
        }
        Self { salt, hashes, gaps }
    }

    /// Whether this may be among them.
    pub(super) fn may_hold(&self, txid: &Txid) -> bool {
        self.hashes.as_ref().is_none_or(|hashes| {
            hashes.binary_search(&hash(name_of(txid), self.salt, hashes.len())).is_ok()
        })
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (salt, is_listed, mut last) = (reader.u64()?, reader.flag()?, 0u32);
        let hashes = reader.list(MAX_TXS, |reader| {
            let next = u32::try_from(reader.varint()?).ok().and_then(|gap| last.checked_add(gap));
            last = next.ok_or(WireError::Invalid("hash"))?;
            Ok(last)
        })?;
        match (is_listed, hashes.is_empty()) {
            (false, false) => Err(WireError::Invalid("summary")),
            _ => Ok(Self::of_hashes(salt, is_listed.then_some(hashes))),
        }
    }

    pub(super) fn write<'w, W: Writer>(&self, writer: &'w mut W) -> &'w mut W {
        let count = self.hashes.as_ref().map_or(0, Vec::len);
        writer.u64(self.salt).flag(self.hashes.is_some()).varint(count as u64).bytes(&self.gaps)
    }
}

pub(super) fn name_of(txid: &Txid) -> u64 {
    let [a, b, c, d, e, f, g, h, ..] = txid.to_byte_array();
    u64::from_le_bytes([a, b, c, d, e, f, g, h])
}

fn hash(name: u64, salt: u64, count: usize) -> u32 {
    let range = (count as u64) << SPARSENESS_BITS;
    (((name.wrapping_mul(salt | 1) >> 32) * range) >> 32) as u32
}
