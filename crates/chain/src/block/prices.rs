//! What space in a block cost (`docs/spec.md` §3, rule 2).

use ferro_linearize::FeeRate;

/// The share of the size limit at which a block's price is read. A builder can put what it likes in
/// the rest without moving the price.
const PRICE_PERCENT: u64 = 95;
/// Chunks are counted in bands of feerate, so that only one band has to be sorted. There are
/// 2⁵ bands to each doubling, from 1 to 2²⁰ sat/vB.
const BAND_BITS: u32 = 5;
const BANDS: usize = 20 << BAND_BITS;

/// The feerates that a block's chunks paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockPrices {
    /// The highest feerate such that the chunks paying at least that fill 95% of the size limit.
    /// It is zero if the block had more room than that. A pool raises it to its own minimum.
    pub price: FeeRate,
}

/// Collects the fees of a block's transactions, in the block's order and without the coinbase.
#[derive(Debug, Default)]
pub struct FeeTally {
    feerates: Vec<FeeRate>,
    /// A union-find over the transactions, whose sets are the block's clusters.
    leaders: Vec<u32>,
}

impl BlockPrices {
    /// The length of the encoding.
    pub const LEN: usize = 12;
    const WITH_ROOM: Self = Self { price: FeeRate::new(0, 1) };

    /// Its bytes on a disk.
    pub fn encode(&self) -> Vec<u8> {
        [&self.price.fee.to_le_bytes()[..], &self.price.size.to_le_bytes()].concat()
    }

    /// Reads what [`encode`](Self::encode) wrote. Bytes that are all zero give `None`.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (fee, rest) = bytes.split_first_chunk()?;
        let price =
            FeeRate::new(i64::from_le_bytes(*fee), u32::from_le_bytes(*rest.first_chunk()?));
        (price.size > 0).then_some(Self { price })
    }
}

impl FeeTally {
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
        let wanted_vbytes = block_vbytes.saturating_mul(PRICE_PERCENT).div_ceil(100);
        let vbytes: u64 = self.feerates.iter().map(|feerate| u64::from(feerate.size)).sum();
        if vbytes < wanted_vbytes {
            return BlockPrices::WITH_ROOM;
        }
        feerate_at_depth(self.into_chunks(), wanted_vbytes)
            .map_or(BlockPrices::WITH_ROOM, |price| BlockPrices { price })
    }

    /// Chunks each cluster in the order of the block.
    fn into_chunks(mut self) -> Vec<FeeRate> {
        // Each cluster's chunks form a stack. A chunk is kept in the place of its last member.
        let count = self.feerates.len();
        let (mut tops, mut below) = (vec![None::<u32>; count], vec![None; count]);
        for number in 0..count {
            let top = &mut tops[self.cluster_of(number as u32)];
            while let Some(last) = top.map(|last| last as usize)
                && self.feerates[number].cmp_rate(self.feerates[last]).is_gt()
            {
                let absorbed = std::mem::take(&mut self.feerates[last]);
                self.feerates[number] += absorbed;
                *top = below[last];
            }
            below[number] = top.replace(number as u32);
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

/// The feerate of the chunk that brings the total to `depth_vbytes`, taking the best first.
fn feerate_at_depth(mut chunks: Vec<FeeRate>, depth_vbytes: u64) -> Option<FeeRate> {
    let mut band_vbytes = [0; BANDS];
    chunks.iter().for_each(|&chunk| band_vbytes[band_of(chunk)] += u64::from(chunk.size));
    let mut ahead_vbytes = 0;
    let band = (0..BANDS).rev().find(|&band| {
        let is_reached = ahead_vbytes + band_vbytes[band] >= depth_vbytes;
        ahead_vbytes += if is_reached { 0 } else { band_vbytes[band] };
        is_reached
    })?;
    chunks.retain(|&chunk| band_of(chunk) == band);
    chunks.sort_unstable_by(|a, b| b.cmp_rate(*a));
    chunks.into_iter().find(|chunk| {
        ahead_vbytes += u64::from(chunk.size);
        ahead_vbytes >= depth_vbytes
    })
}

/// Division of floats is correctly rounded, so a higher feerate is never in a lower band.
fn band_of(feerate: FeeRate) -> usize {
    let sat_per_vbyte = (feerate.fee as f64 / f64::from(feerate.size)).max(1.0);
    let above_one = sat_per_vbyte.to_bits() - 1_f64.to_bits();
    ((above_one >> (f64::MANTISSA_DIGITS - 1 - BAND_BITS)) as usize).min(BANDS - 1)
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
