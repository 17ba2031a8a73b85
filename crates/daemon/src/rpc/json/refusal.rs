//! Why a package was refused, and what it would cost to be let in.

use serde::Serialize;
use serde_with::skip_serializing_none;

use super::Id;

#[skip_serializing_none]
#[derive(Clone, Serialize)]
pub struct Refusal {
    pub reason: &'static str,
    detail: String,
    conflicts: Vec<Id>,
    shortfall_sat: Option<u64>,
    /// The member at fault, if it is one alone.
    txid: Option<Id>,
}

impl Refusal {
    /// The reason and the detail, in the form of Core's messages.
    pub fn message(&self) -> String {
        format!("{}, {}", self.reason, self.detail)
    }
}

impl From<&ferro_pool::Refusal> for Refusal {
    fn from(refusal: &ferro_pool::Refusal) -> Self {
        Self {
            reason: refusal.reason.as_str(),
            detail: refusal.detail.clone(),
            conflicts: refusal.conflicts.iter().map(|&txid| txid.into()).collect(),
            shortfall_sat: refusal.shortfall_sat,
            txid: refusal.culprit.map(Id::from),
        }
    }
}
