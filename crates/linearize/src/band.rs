use crate::FeeRate;

/// There are 2⁵ bands to each doubling, from 1 to 2²⁰.
const STEP_BITS: u32 = 5;
const BANDS: usize = (20 << STEP_BITS) + 1;
const SHIFT: u32 = f64::MANTISSA_DIGITS - 1 - STEP_BITS;

/// A range of feerates at most 3% wide, for counting and forecasting. Rules compare exact feerates.
///
/// A higher feerate is never in a lower band. The default band holds all that is under 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Band(u16);

/// How much size there is in each [`Band`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Histogram(Box<[u64; BANDS]>);

impl Band {
    /// The band of a feerate.
    #[inline]
    pub fn of(feerate: FeeRate) -> Self {
        // Division of floats is correctly rounded, which keeps the order.
        let ratio = feerate.fee as f64 / f64::from(feerate.size);
        if ratio >= 1.0 {
            let steps = (ratio.to_bits() - 1_f64.to_bits()) >> SHIFT;
            Self((steps + 1).min(BANDS as u64 - 1) as u16)
        } else {
            Self::default()
        }
    }

    /// The band with this [`number`](Self::number), or the highest.
    pub fn from_number(number: u16) -> Self {
        Self(number.min(BANDS as u16 - 1))
    }

    /// Its place among the bands, from 0 up.
    pub fn number(self) -> u16 {
        self.0
    }

    /// The least feerate that is above the whole band, unless it is the highest.
    pub fn ceiling(self) -> FeeRate {
        let (doublings, step) = (self.0 >> STEP_BITS, self.0 % (1 << STEP_BITS));
        FeeRate::new(i64::from((1 << STEP_BITS) + step) << doublings, 1 << STEP_BITS)
    }
}

impl Histogram {
    /// Counts the size of `feerate` in its band.
    #[inline]
    pub fn add(&mut self, feerate: FeeRate) {
        self.0[usize::from(Band::of(feerate).0)] += u64::from(feerate.size);
    }

    /// Undoes an [`add`](Self::add).
    #[inline]
    pub fn remove(&mut self, feerate: FeeRate) {
        self.0[usize::from(Band::of(feerate).0)] -= u64::from(feerate.size);
    }

    /// The size in `band` and those above it.
    pub fn at_least(&self, band: Band) -> u64 {
        self.0[usize::from(band.0)..].iter().sum()
    }

    /// Taking the best first: the band in which the total reaches `depth`, and the size of the
    /// bands above it. That is the lowest band if the total never does.
    pub fn at_depth(&self, depth: u64) -> (Band, u64) {
        let mut above = 0;
        for (number, size) in self.0.iter().enumerate().skip(1).rev() {
            if above + size >= depth {
                return (Band(number as u16), above);
            }
            above += size;
        }
        (Band::default(), above)
    }
}

impl Default for Histogram {
    fn default() -> Self {
        Self(Box::new([0; BANDS]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ceiling_is_where_the_next_band_begins() {
        for number in 0..BANDS as u16 - 1 {
            let FeeRate { fee, size } = Band(number).ceiling();
            assert_eq!(Band::of(FeeRate::new(fee, size)), Band(number + 1));
            assert_eq!(Band::of(FeeRate::new(fee * 1_000 - 1, size * 1_000)), Band(number));
        }
        assert_eq!(Band::of(FeeRate::new(i64::MAX, 1)), Band::from_number(u16::MAX));
    }
}
