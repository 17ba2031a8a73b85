//! When a block was made.
//!
//! A timestamp is a whole second, and runs ahead of every clock when blocks come in a rush. Ladders need
//! better, so a builder writes its clock into the nonce, which the trivial proof of work leaves free.
//! No rule of validity reads it.

use std::ops::RangeInclusive;

/// The top byte of a nonce that holds a date. The next 20 bits are the milliseconds from the date to the
/// last one of the timestamp's second, and the proof of work counts up in the rest.
const MARK: u32 = 0xda;
const LEAD_BITS: u32 = 20;
const WORK_BITS: u32 = 4;

/// When a block was made, by its builder's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Date {
    /// In this Unix millisecond.
    Exact(u64),
    /// In this Unix second. A client or an older builder chose its header.
    Second(u32),
    /// In this one or earlier: its timestamp is the least that the median time allowed.
    AtMost(u32),
}

impl Date {
    /// The date of a block with this timestamp and nonce, whose parent has this median time.
    pub fn of(time: u32, nonce: u32, median_time: u32) -> Self {
        if nonce >> (LEAD_BITS + WORK_BITS) == MARK {
            let lead_ms = (nonce >> WORK_BITS) % (1 << LEAD_BITS);
            Self::Exact(last_ms(time).saturating_sub(lead_ms.into()))
        } else if time > median_time.saturating_add(1) {
            Self::Second(time)
        } else {
            Self::AtMost(time)
        }
    }

    /// The Unix milliseconds in which it may have been made.
    pub fn span_ms(self) -> RangeInclusive<u64> {
        match self {
            Self::Exact(unix_ms) => unix_ms..=unix_ms,
            Self::Second(time) => u64::from(time) * 1_000..=last_ms(time),
            Self::AtMost(time) => 0..=last_ms(time),
        }
    }
}

/// Where the search for a proof of work begins. A date that is too far from the timestamp is left out.
pub(super) fn first_nonce(time: u32, unix_ms: u64) -> u32 {
    let lead_ms = last_ms(time).checked_sub(unix_ms).filter(|it| *it < 1 << LEAD_BITS);
    lead_ms.map_or(0, |lead_ms| (MARK << LEAD_BITS | lead_ms as u32) << WORK_BITS)
}

fn last_ms(time: u32) -> u64 {
    u64::from(time) * 1_000 + 999
}
