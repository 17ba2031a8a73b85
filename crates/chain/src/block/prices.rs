//! What space in a block cost (`docs/spec.md` §3, rule 2).

use std::num::NonZeroU32;

use ferro_linearize::{Band, FeeRate, Histogram};

/// The share of the size limit at which a block's price is read. A builder can put what it likes in
/// the rest without moving the price.
const PRICE_PERCENT: u64 = 95;

/// The feerates that a block's chunks paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockPrices {
    /// The highest feerate such that the chunks paying at least that fill 95% of the size limit.
    /// It is zero if the block had more room than that. A pool raises it to its own minimum.
    pub price: FeeRate,
    /// Roughly the same at 5%, 10% and so on to 95%, for fee estimates.
    pub depths: [Band; Self::DEPTHS],
}

/// Collects the fees of a block's transactions, in the block's order and without the coinbase.
#[derive(Debug, Default)]
pub struct FeeTally {
    feerates: Vec<FeeRate>,
    /// A union-find over the transactions, whose sets are the block's clusters.
    leaders: Vec<u32>,
}

impl BlockPrices {
    /// How many depths are kept.
    pub const DEPTHS: usize = PRICE_PERCENT as usize / 5;
    /// The length of the encoding.
    pub const LEN: usize = 12 + 2 * Self::DEPTHS;

    /// For a block of which only its fees and a bound on its size are known. This is the highest price that those
    /// allow, at every depth that the block can have reached.
    pub(crate) fn at_most(fee_sat: u64, most_vbytes: u64, block_vbytes: u64) -> Self {
        let vbytes = most_vbytes.min(block_vbytes.saturating_mul(PRICE_PERCENT).div_ceil(100));
        let mut tally = FeeTally::default();
        tally.push(fee_sat, vbytes.clamp(1, u32::MAX.into()) as u32, []);
        tally.prices(block_vbytes)
    }

    /// Its bytes on a disk.
    pub fn encode(&self) -> Vec<u8> {
        let depths = self.depths.map(|band| band.number().to_le_bytes());
        let FeeRate { fee, size } = self.price;
        [&fee.to_le_bytes()[..], &size.to_le_bytes(), depths.as_flattened()].concat()
    }

    /// Reads what [`encode`](Self::encode) wrote. Bytes that are all zero give `None`.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (fee, rest) = bytes.split_first_chunk()?;
        let (size, rest) = rest.split_first_chunk()?;
        let price = FeeRate::new(i64::from_le_bytes(*fee), u32::from_le_bytes(*size));
        let depths = rest.as_chunks().0.first_chunk()?;
        let depths = depths.map(|bytes| Band::from_number(u16::from_le_bytes(bytes)));
        (price.size > 0).then_some(Self { price, depths })
    }
}

impl FeeTally {
    /// A tally with room for this many transactions.
    pub fn with_capacity(txs: usize) -> Self {
        Self { feerates: Vec::with_capacity(txs), leaders: Vec::with_capacity(txs) }
    }

    /// Adds the next transaction. `parents` are those that it spends, numbered from 0 as added.
    pub fn push(&mut self, fee_sat: u64, vsize: u32, parents: impl IntoIterator<Item = u32>) {
        let number = self.leaders.len() as u32;
        self.feerates.push(FeeRate::new(fee_sat.cast_signed(), vsize));
        self.leaders.push(number);
        for parent in parents {
            let cluster = self.cluster_of(parent);
            self.leaders[cluster] = number;
        }
    }

    /// The prices of the block, in a network whose size limit is `block_vbytes`.
    pub fn prices(self, block_vbytes: u64) -> BlockPrices {
        let depth_vbytes = |percent: u64| block_vbytes.saturating_mul(percent).div_ceil(100);
        let (mut chunks, mut histogram) = (self.into_chunks(), Histogram::default());
        chunks.iter().for_each(|&chunk| histogram.add(chunk));
        let depths =
            std::array::from_fn(|at| histogram.at_depth(depth_vbytes(5 + 5 * at as u64)).0);

        // Only the band that holds the price has to be sorted.
        let (band, mut vbytes) = histogram.at_depth(depth_vbytes(PRICE_PERCENT));
        chunks.retain(|&chunk| Band::of(chunk) == band);
        chunks.sort_unstable_by(|a, b| b.cmp_rate(*a));
        let price = chunks.into_iter().find(|chunk| {
            vbytes += u64::from(chunk.size);
            vbytes >= depth_vbytes(PRICE_PERCENT)
        });
        BlockPrices { price: price.unwrap_or(FeeRate::new(0, 1)), depths }
    }

    /// Chunks each cluster in the order of the block.
    fn into_chunks(mut self) -> Vec<FeeRate> {
        // Each cluster's chunks form a stack. A chunk is kept in the place of its last member,
        // and named by the place after that.
        let count = self.feerates.len();
        let (mut tops, mut below) = (vec![None::<NonZeroU32>; count], vec![None; count]);
        for number in 0..count {
            let top = &mut tops[self.cluster_of(number as u32)];
            while let Some(last) = top.map(|last| last.get() as usize - 1)
                && self.feerates[number].cmp_rate(self.feerates[last]).is_gt()
            {
                let absorbed = std::mem::take(&mut self.feerates[last]);
                self.feerates[number] += absorbed;
                *top = below[last];
            }
            below[number] = top.replace(NonZeroU32::MIN.saturating_add(number as u32));
        }
        self.feerates.retain(|chunk| chunk.size > 0);
        self.feerates
    }

    fn cluster_of(&mut self, number: u32) -> usize {
        let mut number = number as usize;
        while self.leaders[number] as usize != number {
            self.leaders[number] = self.leaders[self.leaders[number] as usize];
            number = self.leaders[number] as usize;
        }
        number
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn price_of(txs: &[(u64, u32, &[u32])], block_vbytes: u64) -> FeeRate {
        let mut tally = FeeTally::default();
        txs.iter().for_each(|&(fee, size, parents)| tally.push(fee, size, parents.iter().copied()));
        let prices = tally.prices(block_vbytes);
        assert_eq!(BlockPrices::decode(&prices.encode()), Some(prices));
        prices.price
    }

    #[test]
    fn the_price_is_read_at_95_percent_of_the_limit() {
        let txs: &[(u64, u32, &[u32])] = &[(50, 50, &[]), (9_000, 900, &[]), (499, 50, &[])];
        assert_eq!(price_of(txs, 1_000), FeeRate::new(499, 50));
        assert_eq!(price_of(txs, 1_001), FeeRate::new(50, 50));
        assert_eq!(price_of(txs, 1_053).fee, 0);
    }

    #[test]
    fn a_child_pays_for_its_cluster_and_for_no_stranger() {
        // The third joins the first two in one cluster. The stranger between them stays alone.
        let txs: &[(u64, u32, &[u32])] =
            &[(0, 100, &[]), (100, 100, &[]), (200, 100, &[]), (8_900, 100, &[0, 1])];
        assert_eq!(price_of(txs, 300), FeeRate::new(9_000, 300));
        assert_eq!(price_of(txs, 400), FeeRate::new(200, 100));
    }
}
