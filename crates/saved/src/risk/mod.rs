//! Which records would not make the next block as they stand, and which have missed their deadlines.
//!
//! It only reports: nothing here changes what is sent, or when. Each reconciliation files its record in the [`index`],
//! so neither a block nor a listing walks over the others. The [`review`] moves the price and the tip through that
//! index, and tells of what it finds. [`listing`] describes the worst.

mod index;
mod listing;
mod review;

use ferro_chain::Txid;

pub(super) use index::Risks;
pub use listing::{AtRisk, RiskPage, RiskQuery, Rungs};

use crate::Label;

/// Why a record would not make the next block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hazard {
    /// It pays less than the going price.
    UnderPrice,
    /// It would have to outbid another transaction.
    Rival,
    /// This node or most builders refuse it for another reason.
    Refused,
    /// The node lacks an ancestor of it.
    MissingAncestor,
    /// Nothing keeps it out now, but its deadline has passed.
    Late,
    /// It is an armed close that may have been revoked, and does not fire.
    Held,
}

/// How much is at risk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RiskStats {
    /// The open records that would not make the next block, or have missed their deadlines. And the armed ones that
    /// would fire but for a parent which has gone.
    pub at_risk: usize,
    /// Those that have missed them.
    pub missed: usize,
    /// The armed records that cannot pay the going price.
    pub armed_under_price: u64,
    /// The armed closes that are held back.
    pub held: u64,
    /// The nearest deadline of those at risk.
    pub nearest_deadline_height: Option<u32>,
    /// The last txid and the label of the first of them, if that can be read.
    pub worst: Option<(Txid, Option<Label>)>,
}

/// What a wallet is told of a record that is at risk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Warning {
    /// The wallet's name for it.
    pub label: Option<Label>,
    /// Why it is.
    pub hazard: Hazard,
    /// The height to be confirmed by.
    pub deadline_height: Option<u32>,
}

impl Hazard {
    /// A stable name.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::UnderPrice => "under-price",
            Self::Rival => "rival",
            Self::Refused => "refused",
            Self::MissingAncestor => "missing-ancestor",
            Self::Late => "late",
            Self::Held => "held",
        }
    }
}
