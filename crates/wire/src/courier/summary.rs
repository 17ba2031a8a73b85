//! A builder's summary of what entered and left its pool in one second.

use crate::{Reader, WireError, Writer};

/// The most transactions in each list. With the cap on subscribers, it bounds what a flood makes us send.
pub const MAX_TXS: usize = 16_384;

/// A list of `n` arrivals hashes them to `n` times 2 to this power values. So it seems to hold one in
/// 262,144 of those that it does not, and each takes about three bytes.
const SPARSENESS_BITS: u32 = 18;

/// One second of a builder's pool.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// It is drawn once the second is over, so nobody can make one transaction stand in for another.
    salt: u64,
    /// Hashes of wtxids, so that a heavier twin does not stand in. None of them has left since.
    arrivals: Numbers,
    /// The prefixes of the txids that left without confirming.
    departures: Numbers,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Numbers {
    /// In rising order, unless there were too many to list.
    sorted: Option<Vec<u32>>,
    /// The gaps between them, as they travel. Hundreds of subscribers get the same bytes.
    gaps: Vec<u8>,
}

impl Summary {
    /// Lists as many of the `digests` as fit.
    pub fn new(digests: &[u64], departures: Vec<u32>, salt: u64) -> Self {
        let listed = &digests[..digests.len().min(MAX_TXS)];
        let hashes = listed.iter().map(|digest| hash(*digest, salt, listed.len()));
        Self {
            salt,
            arrivals: Numbers::new(hashes.collect()),
            departures: Numbers::new(departures),
        }
    }

    /// Whether it lists the transaction whose wtxid starts so.
    pub fn has_arrived(&self, digest: u64) -> bool {
        let hashes = self.arrivals.sorted.as_deref().unwrap_or_default();
        hashes.binary_search(&hash(digest, self.salt, hashes.len())).is_ok()
    }

    /// Absent if there were too many to list.
    pub fn departures(&self) -> Option<&[u32]> {
        self.departures.sorted.as_deref()
    }

    /// Whether a transaction whose txid starts so may have left the pool.
    pub fn may_have_left(&self, prefix: u32) -> bool {
        self.departures().is_none_or(|prefixes| prefixes.binary_search(&prefix).is_ok())
    }

    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(Self {
            salt: reader.u64()?,
            arrivals: Numbers::read(reader)?,
            departures: Numbers::read(reader)?,
        })
    }

    pub(crate) fn write<'w, W: Writer>(&self, writer: &'w mut W) -> &'w mut W {
        self.departures.write(self.arrivals.write(writer.u64(self.salt)))
    }
}

impl Numbers {
    fn new(mut numbers: Vec<u32>) -> Self {
        numbers.sort_unstable();
        Self::of_sorted((numbers.len() <= MAX_TXS).then_some(numbers))
    }

    fn of_sorted(sorted: Option<Vec<u32>>) -> Self {
        let (mut gaps, mut last) = (Vec::new(), 0);
        for number in sorted.iter().flatten() {
            gaps.varint((number - std::mem::replace(&mut last, *number)).into());
        }
        Self { sorted, gaps }
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (is_listed, mut last) = (reader.flag()?, 0u32);
        let sorted = reader.list(MAX_TXS, |reader| {
            let next = u32::try_from(reader.varint()?).ok().and_then(|gap| last.checked_add(gap));
            last = next.ok_or(WireError::Invalid("hash"))?;
            Ok(last)
        })?;
        match (is_listed, sorted.is_empty()) {
            (false, false) => Err(WireError::Invalid("summary")),
            _ => Ok(Self::of_sorted(is_listed.then_some(sorted))),
        }
    }

    fn write<'w, W: Writer>(&self, writer: &'w mut W) -> &'w mut W {
        let count = self.sorted.as_ref().map_or(0, Vec::len);
        writer.flag(self.sorted.is_some()).varint(count as u64).bytes(&self.gaps)
    }
}

fn hash(name: u64, salt: u64, count: usize) -> u32 {
    let range = (count as u64) << SPARSENESS_BITS;
    (((name.wrapping_mul(salt | 1) >> 32) * range) >> 32) as u32
}
