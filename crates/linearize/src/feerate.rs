use std::cmp::Ordering;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub, SubAssign};

/// A fee and the size that it pays for, kept as a fraction so that comparisons are exact.
///
/// Adding two gives the feerate of both transactions together. `==` compares fee and size, so 2/1
/// and 4/2 differ; [`FeeRate::cmp_rate`] compares the ratios.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct FeeRate {
    /// The fee, in any unit. It may be negative.
    pub fee: i64,
    /// The size, in any unit.
    pub size: u32,
}

impl FeeRate {
    /// No fee and no size: the sum of nothing. It has no ratio, and ties with every feerate.
    pub const ZERO: Self = Self::new(0, 0);

    /// The feerate `fee / size`.
    #[inline]
    pub const fn new(fee: i64, size: u32) -> Self {
        Self { fee, size }
    }

    /// Compares the two ratios exactly.
    #[inline]
    pub fn cmp_rate(self, other: Self) -> Ordering {
        self.lead_over(other).cmp(&0)
    }

    /// This feerate, unless `other` has the higher ratio.
    pub fn higher(self, other: Self) -> Self {
        if other.cmp_rate(self).is_gt() { other } else { self }
    }

    /// This feerate, unless `other` has the lower ratio.
    pub fn lower(self, other: Self) -> Self {
        if other.cmp_rate(self).is_lt() { other } else { self }
    }

    /// The difference of the two ratios times both sizes. It needs at most 97 bits.
    #[inline]
    pub fn lead_over(self, other: Self) -> i128 {
        i128::from(self.fee) * i128::from(other.size)
            - i128::from(other.fee) * i128::from(self.size)
    }
}

impl Add for FeeRate {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self::new(self.fee + other.fee, self.size + other.size)
    }
}

impl Sub for FeeRate {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self::new(self.fee - other.fee, self.size - other.size)
    }
}

impl AddAssign for FeeRate {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for FeeRate {
    #[inline]
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for FeeRate {
    fn sum<I: Iterator<Item = Self>>(feerates: I) -> Self {
        feerates.fold(Self::ZERO, Add::add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ratios_that_a_float_would_confuse_compare_exactly() {
        let high = FeeRate::new(i64::MAX, u32::MAX);
        assert!(high.cmp_rate(FeeRate::new(i64::MAX - 1, u32::MAX)).is_gt());
        assert!(FeeRate::new(i64::MIN, u32::MAX).cmp_rate(high).is_lt());
        assert!(FeeRate::new(2, 1).cmp_rate(FeeRate::new(4, 2)).is_eq());
    }
}
