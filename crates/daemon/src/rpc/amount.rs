//! Amounts as decimal text, read and written without passing through a float.

use std::io::Write;

use ferro_chain::COIN_SAT;
use ferro_pool::FeeRate;
use serde::{Serialize, Serializer, ser};
use serde_json::value::RawValue;

const DECIMALS: i32 = 8;

/// An amount in sat, which JSON shows in coins. A feerate is the amount for 1,000 vbytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Coins(pub u64);

impl Coins {
    pub const ONE: Self = Self(COIN_SAT);

    /// The whole fee of a chunk.
    pub fn fee_of(chunk: FeeRate) -> Self {
        Self(chunk.fee.unsigned_abs())
    }

    /// A feerate that was paid, rounded down.
    pub fn per_kvb(rate: FeeRate) -> Self {
        Self::saturating(fee_per_thousand(rate) / u128::from(rate.size))
    }

    /// A feerate to pay, rounded up so that paying it is enough.
    pub fn at_least_per_kvb(rate: FeeRate) -> Self {
        Self::saturating(fee_per_thousand(rate).div_ceil(rate.size.into()))
    }

    fn saturating(sat: u128) -> Self {
        Self(sat.try_into().unwrap_or(u64::MAX))
    }

    /// Reads a decimal number of coins, with an exponent if need be: Python writes `1e-05`.
    /// A negative amount, a fraction of a sat and an overflow are all `None`.
    pub fn parse(text: &str) -> Option<Self> {
        let (number, exponent) = match text.split_once(['e', 'E']) {
            Some((number, exponent)) => (number, i32::from(exponent.parse::<i16>().ok()?)),
            None => (text, 0),
        };
        let (whole, fraction) = number.split_once('.').unwrap_or((number, "0"));
        if whole.is_empty() || fraction.is_empty() {
            return None;
        }
        let fraction = fraction.trim_end_matches('0');
        let digits = whole.chars().chain(fraction.chars()).try_fold(0u128, |sum, digit| {
            sum.checked_mul(10)?.checked_add(digit.to_digit(10)?.into())
        })?;
        let shift = (DECIMALS + exponent).checked_sub(fraction.len().try_into().ok()?)?;
        let scale = 10u128.checked_pow(shift.unsigned_abs())?;
        let sat = if shift >= 0 {
            digits.checked_mul(scale)?
        } else {
            (digits % scale == 0).then_some(digits / scale)?
        };
        sat.try_into().ok().map(Self)
    }
}

fn fee_per_thousand(rate: FeeRate) -> u128 {
    u128::from(rate.fee.unsigned_abs()) * 1_000
}

impl Serialize for Coins {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut buffer = [0; 21];
        let mut unused = &mut buffer[..];
        write!(unused, "{}.{:08}", self.0 / COIN_SAT, self.0 % COIN_SAT)
            .map_err(ser::Error::custom)?;
        let length = 21 - unused.len();
        let number: &RawValue =
            serde_json::from_slice(&buffer[..length]).map_err(ser::Error::custom)?;
        number.serialize(serializer)
    }
}

/// A feerate for people and charts. Nothing is decided by it.
pub(super) fn sat_per_vbyte(rate: FeeRate) -> f64 {
    rate.fee as f64 / f64::from(rate.size)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_what_clients_write() {
        for (text, sat) in [
            ("0", 0),
            ("0.1", 10_000_000),
            ("0.00000001", 1),
            ("1e-05", 1_000),
            ("1.5E+2", 15_000_000_000),
            ("100e-10", 1),
            ("0.1000000000000", 10_000_000),
            ("90071992.54740993", (1 << 53) + 1),
        ] {
            assert_eq!(Coins::parse(text), Some(Coins(sat)), "{text}");
        }
    }

    #[test]
    fn refuses_what_is_not_a_whole_number_of_sat() {
        for text in ["", ".", "1.", "-1", "0.000000001", "1e-9", "1e30", "1e9999", "0x1", "1.2.3"] {
            assert_eq!(Coins::parse(text), None, "{text}");
        }
    }

    #[test]
    fn writes_eight_decimals() {
        assert_eq!(
            serde_json::to_string(&[Coins(1), Coins::ONE]).unwrap(),
            "[0.00000001,1.00000000]"
        );
    }

    proptest::proptest! {
        #[test]
        fn every_amount_survives_a_round_trip(sat: u64) {
            let text = serde_json::to_string(&Coins(sat)).unwrap();
            proptest::prop_assert_eq!(Coins::parse(&text), Some(Coins(sat)));
        }
    }
}
