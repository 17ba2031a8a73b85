//! The chain as it will be after a move that has been found good.

use std::fmt;

use bitcoin::{BlockHash, OutPoint, Txid};

use super::coins::Coins;
use super::{CheckedTxs, HeaderId, TipChange};
use crate::{ChainView, Coin, Step, Tip};

/// A tip that the chain is ready to move to, with the view from there. Any thread may use it, until
/// it is given to [`Chain::move_tip`](super::Chain::move_tip).
pub struct NextTip {
    pub(super) id: HeaderId,
    pub(super) is_stage: bool,
    pub(super) change: TipChange,
    pub(super) checked: CheckedTxs,
    pub(super) steps: Vec<Step>,
    /// With those steps on top.
    pub(super) coins: Coins,
    /// Both by height, up to the new tip.
    pub(super) hashes: Vec<BlockHash>,
    pub(super) median_times: Vec<u32>,
}

impl NextTip {
    /// The way there from the present tip.
    pub fn change(&self) -> &TipChange {
        &self.change
    }

    /// What was known of the first block that it connects.
    pub fn checked(&self) -> &CheckedTxs {
        &self.checked
    }
}

/// As in the chain's own view, what cannot be read is missing.
impl ChainView for NextTip {
    fn tip(&self) -> Tip {
        let top = self.hashes.len() - 1;
        Tip { hash: self.hashes[top], height: top as u32, median_time: self.median_times[top] }
    }

    fn coin(&self, outpoint: &OutPoint) -> Option<Coin> {
        self.coins.coin(outpoint).ok()?
    }

    fn confirmed_height(&self, txid: &Txid) -> Option<u32> {
        self.coins.locate(txid).ok()?.map(|place| place.height)
    }

    fn hash_at(&self, height: u32) -> Option<BlockHash> {
        self.hashes.get(height as usize).copied()
    }

    fn median_time_at(&self, height: u32) -> u32 {
        self.median_times[height as usize]
    }
}

impl fmt::Debug for NextTip {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "NextTip({})", self.tip().hash)
    }
}
