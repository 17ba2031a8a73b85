//! Why a package was refused, and what it would cost to be let in.

use ferro_pool::Reason;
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
    /// The reason and the detail, in the form of Core's messages. Eclair and LDK know a rival in the
    /// pool by the words `rejecting replacement`.
    pub fn message(&self) -> String {
        let Self { reason, detail, .. } = self;
        if self.is(Reason::InsufficientFee) || self.is(Reason::ReplacementFailed) {
            return format!("{reason}, rejecting replacement: {detail}");
        }
        format!("{reason}, {detail}")
    }

    /// The reason as Core's dry run spells it. LND sets a spent input aside only on this spelling.
    pub fn dry_run_reason(&self) -> &'static str {
        if self.is(Reason::MissingInputs) { "missing-inputs" } else { self.reason }
    }

    fn is(&self, reason: Reason) -> bool {
        self.reason == reason.as_str()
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
