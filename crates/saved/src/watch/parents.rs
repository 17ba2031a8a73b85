//! Which of its parents an armed record still lacks.
//!
//! A saved parent that only its fee keeps out of the pool counts as pooled, as it does for a call. Fees rise just when
//! a justice is needed, and that may be all that can pay for the parent of its fee coin.

use ferro_chain::{Tx, Txid};
use ferro_pool::blockers::Subject;

use super::armed::Arming;
use crate::StorageError;
use crate::catalog::State;
use crate::context::Context;
use crate::reached::Reached;
use crate::reconciler::Reconciler;
use crate::status::spendable;

/// Those that are neither pooled nor confirmed.
#[derive(Default)]
pub(crate) struct Parents {
    /// The saved ones that it can spend all the same.
    pub kept_out: Vec<Tx>,
    /// The rest.
    pub missing: Vec<Txid>,
    /// Whether a saved one has yet to be offered to the pool, which may have a rival of it.
    pub is_unjudged: bool,
}

impl Parents {
    pub fn of(
        arming: &Arming,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Self, StorageError> {
        Self::among(arming.missing_parents(cx.pool, &*Reached::of(cx.chain)), reconciler, cx)
    }

    pub fn among(
        absent: Vec<Txid>,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Self, StorageError> {
        let mut parents = Self::default();
        for txid in absent {
            match spendable(reconciler, txid, cx.pool, cx.chain)?.first() {
                Some(parent) => {
                    let mut holders = reconciler.records.catalog.candidates(Subject::Tx(txid));
                    parents.is_unjudged |=
                        holders.any(|(_, entry)| entry.is_open() && entry.state == State::Unjudged);
                    parents.kept_out.push(parent.clone());
                }
                None => parents.missing.push(txid),
            }
        }
        Ok(parents)
    }

    /// Whether this one is missing, and in no open record either.
    pub fn has_no_trace_of(&self, txid: &Txid, reconciler: &Reconciler) -> bool {
        let mut holders = reconciler.records.catalog.candidates(Subject::Tx(*txid));
        self.missing.contains(txid) && !holders.any(|(_, entry)| entry.is_open())
    }
}
