//! Percentiles in which a package that never arrives counts as infinitely late.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize};

/// The spread of some durations. JSON shows an infinite one, or the lack of any, as `null`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    /// How many durations there were.
    pub count: usize,
    /// The median.
    #[serde(deserialize_with = "or_never")]
    pub p50_s: f64,
    /// The smallest duration that at least 90% do not exceed.
    #[serde(deserialize_with = "or_never")]
    pub p90_s: f64,
    /// The smallest duration that at least 99% do not exceed.
    #[serde(deserialize_with = "or_never")]
    pub p99_s: f64,
    /// The longest.
    #[serde(deserialize_with = "or_never")]
    pub max_s: f64,
}

impl FromIterator<f64> for Percentiles {
    fn from_iter<I: IntoIterator<Item = f64>>(seconds: I) -> Self {
        let mut seconds: Vec<f64> = seconds.into_iter().collect();
        seconds.sort_unstable_by(f64::total_cmp);
        let count = seconds.len();
        let at = |percent: usize| match (count * percent).div_ceil(100) {
            0 => f64::NAN,
            rank => seconds[rank - 1],
        };
        Self { count, p50_s: at(50), p90_s: at(90), p99_s: at(99), max_s: at(100) }
    }
}

/// Shows a duration in seconds to the millisecond, as `never` if infinite, or as `-` if unknown.
#[derive(Clone, Copy, Debug)]
pub struct Seconds(pub f64);

impl fmt::Display for Seconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            seconds if seconds.is_nan() => f.pad("-"),
            f64::INFINITY => f.pad("never"),
            seconds => f.pad(&format!("{seconds:.3}")),
        }
    }
}

/// Reads back a duration that JSON shows as `null` if it is infinite.
pub fn or_never<'de, D: Deserializer<'de>>(from: D) -> Result<f64, D::Error> {
    Ok(Option::deserialize(from)?.unwrap_or(f64::INFINITY))
}

pub(super) fn seconds(microseconds: u64) -> f64 {
    microseconds as f64 / 1e6
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_take_the_nearest_rank() {
        let spread: Percentiles = (1..=200).rev().map(f64::from).collect();
        assert_eq!(
            spread,
            Percentiles { count: 200, p50_s: 100.0, p90_s: 180.0, p99_s: 198.0, max_s: 200.0 }
        );
    }

    #[test]
    fn more_than_one_loss_in_a_hundred_makes_p99_infinite() {
        let with_losses = |losses| -> Percentiles {
            (0..100).map(|index| if index < losses { f64::INFINITY } else { 1.0 }).collect()
        };
        assert_eq!((with_losses(1).p99_s, with_losses(1).max_s), (1.0, f64::INFINITY));
        assert_eq!(with_losses(2).p99_s, f64::INFINITY);
    }
}
