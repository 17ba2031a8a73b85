//! A price for each byte, as operators write it.

use ferro_linearize::FeeRate;
use serde::Deserialize;

const PARTS: u64 = 1_000;
/// Times the size of any package or pool, it stays far from overflow.
const MAX_SAT: f64 = 1e6;

/// Sat for each byte or vbyte, to a thousandth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "f64")]
pub struct SatRate {
    thousandths: u64,
}

impl SatRate {
    /// So many whole sat.
    pub const fn whole(sat: u32) -> Self {
        Self { thousandths: sat as u64 * PARTS }
    }

    /// The price of `bytes`, rounded up to a whole sat.
    pub fn times(self, bytes: u64) -> u64 {
        (self.thousandths * bytes).div_ceil(PARTS)
    }

    /// As an exact fraction, over one if it is whole.
    pub fn feerate(self) -> FeeRate {
        let size = if self.thousandths.is_multiple_of(PARTS) { 1 } else { PARTS };
        FeeRate::new(self.times(size).cast_signed(), size as u32)
    }

    /// The feerate of a chunk with this added. It is not rounded, so a better chunk never gives less.
    pub(crate) fn added_to(self, chunk: FeeRate) -> FeeRate {
        let FeeRate { fee, size } = self.feerate();
        FeeRate::new(chunk.fee * i64::from(size) + fee * i64::from(chunk.size), chunk.size * size)
    }
}

impl TryFrom<f64> for SatRate {
    type Error = &'static str;

    fn try_from(sat: f64) -> Result<Self, Self::Error> {
        let thousandths = (sat * PARTS as f64).round();
        if !(0. ..=MAX_SAT).contains(&sat) || thousandths / PARTS as f64 != sat {
            return Err("write a number from 0 to 1000000, with at most three decimals");
        }
        Ok(Self { thousandths: thousandths as u64 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_thousandth_is_exact_and_nothing_finer_is_taken() {
        for thousandths in 0..5_000 {
            let written = format!("{}.{:03}", thousandths / 1_000, thousandths % 1_000);
            let rate = SatRate::try_from(written.parse::<f64>().unwrap()).unwrap();
            assert_eq!(rate.times(1_000), thousandths);
            assert!(rate.feerate().cmp_rate(FeeRate::new(thousandths as i64, 1_000)).is_eq());
        }
        assert_eq!(SatRate::try_from(0.1).unwrap().times(141), 15);
        for wrong in [0.0001, -1., 1e7, f64::NAN] {
            assert!(SatRate::try_from(wrong).is_err());
        }
    }
}
