//! What block space costs, by the builders' word and by their blocks.
//!
//! A relay's own pool is no evidence of that: it can be filled with junk that no builder takes.

mod forecast;
mod going;

use ferro_linearize::FeeRate;
use ferro_wire::gossip::sat_per_kvb;

pub use forecast::{Confidence, estimate_feerate};
pub(crate) use going::GoingPrice;

/// Wallets pay for weight, and pools round each transaction up to whole vbytes. That adds at most 1.25%,
/// and LDK drops 0.4% more when it converts the feerate.
const ROUNDING_MARGIN_PERCENT: u64 = 2;

/// What to tell a wallet, so that it pays `price` at least.
pub(crate) fn with_rounding_margin(price: FeeRate, minimum: FeeRate) -> FeeRate {
    // Wallets allow for rounding at the minimum by themselves: they never pay under 253 sat/kW.
    if price.cmp_rate(minimum).is_le() {
        return price;
    }
    let with_margin = sat_per_kvb(price).saturating_mul(100 + ROUNDING_MARGIN_PERCENT) / 100;
    FeeRate::new(with_margin.cast_signed(), 1_000).higher(price)
}
