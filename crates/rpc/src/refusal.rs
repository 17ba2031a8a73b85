//! What a node's clients read in its refusals.

use ferro_pool::Reason;
use serde_json::Value;

/// Whether only a fee is lacking, so that the node remembers the transaction for a child. It may have no quote.
pub fn lacks_only_fee(refusal: &Value) -> bool {
    Reason::ALL.iter().any(|reason| reason.is_fee() && refusal["reason"] == reason.as_str())
}
