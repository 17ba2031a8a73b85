//! What the pool keeps of one transaction.

use ferro_chain::{Coin, Tx, rules};
use ferro_linearize::FeeRate;

/// What the pool keeps of a transaction besides its fee and size.
pub(crate) struct Stored {
    pub tx: Tx,
    pub unix_s: u32,
    pub height: u32,
    /// Its fee, less the fees of what it replaced. If it is displaced, this decides how long it is
    /// stored.
    pub credit_sat: u32,
    pub locks: Locks,
    /// Whether it has displaced or kept out something that other pools may hold.
    pub is_winner: bool,
    /// Whether it entered together with others.
    pub is_joint: bool,
}

/// What a reorganization must check again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Locks {
    None,
    /// Only its lock time, which needs no coins.
    Absolute,
    /// The age of a coin.
    Relative,
}

impl Stored {
    pub fn new(tx: &Tx, locks: Locks, credit_sat: u64, unix_s: u64, height: u32) -> Self {
        let saturated = |value| u32::try_from(value).unwrap_or(u32::MAX);
        let (unix_s, credit_sat) = (saturated(unix_s), saturated(credit_sat));
        Self {
            tx: tx.clone(),
            unix_s,
            height,
            credit_sat,
            locks,
            is_winner: false,
            is_joint: false,
        }
    }
}

impl Locks {
    pub fn of(tx: &Tx, spent: &[Coin]) -> Self {
        if rules::depends_on_coin_age(tx, spent) {
            Self::Relative
        } else if tx.lock_time() != 0 {
            Self::Absolute
        } else {
            Self::None
        }
    }
}

/// The feerate of one transaction. Its fee is under the money supply, so far from overflow.
pub(crate) fn feerate_of(tx: &Tx, fee_sat: u64) -> FeeRate {
    FeeRate::new(fee_sat.cast_signed(), tx.vsize())
}
