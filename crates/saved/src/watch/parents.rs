//! Which of its parents an armed record still lacks.
//!
//! A saved parent that only its fee keeps out of the pool counts as pooled, as it does for a call. Fees rise just when
//! a justice is needed, and that may be all that can pay for the parent of its fee coin. So a row also keeps the
//! ancestors that were only pooled when it was armed.

use ferro_chain::{Tx, Txid};
use ferro_pool::Pool;
use ferro_pool::blockers::Subject;

use super::armed::{Armed, Arming};
use crate::StorageError;
use crate::ancestors::{family_among, pooled_tx};
use crate::catalog::State;
use crate::context::Context;
use crate::reached::Reached;
use crate::reconciler::Reconciler;
use crate::status::{is_valid_and_unopposed, surely_spendable};

/// Those that are neither pooled nor confirmed.
#[derive(Default)]
pub(crate) struct Parents {
    /// The saved ones that it can spend all the same, each followed by what it needs to enter a pool.
    kept_out: Vec<Vec<Tx>>,
    /// The rest.
    pub missing: Vec<Txid>,
    /// Whether a saved one has yet to be offered to the pool, which may have a rival of it.
    pub is_unjudged: bool,
}

impl Parents {
    pub fn of(
        (arming, armed): (&Arming, &Armed),
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Self, StorageError> {
        let absent = arming.missing_parents(cx.pool, &*Reached::of(cx.chain));
        let mut parents = Self::among(absent, reconciler, cx)?;
        let mut ancestors = if parents.missing.is_empty() { Vec::new() } else { armed.ancestors() };
        let is_abandoned =
            |txid| reconciler.records.named(txid, |it| it.abandons(armed.owner)).next().is_some();
        ancestors.retain(|tx| {
            cx.chain.confirmed_height(&tx.txid()).is_none() && !is_abandoned(tx.txid())
        });
        parents.missing.retain(|txid| {
            let family = family_among(*txid, &ancestors);
            let is_present =
                !family.is_empty() && is_valid_and_unopposed(&family, true, cx.pool, cx.chain);
            parents.kept_out.extend(is_present.then_some(family));
            !is_present
        });
        Ok(parents)
    }

    pub fn among(
        absent: Vec<Txid>,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Self, StorageError> {
        let mut parents = Self::default();
        for txid in absent {
            let family = surely_spendable(reconciler, txid, cx.pool, cx.chain)?;
            if family.is_empty() {
                parents.missing.push(txid);
            } else {
                let mut holders = reconciler.records.catalog.candidates(Subject::Tx(txid));
                parents.is_unjudged |=
                    holders.any(|(_, entry)| entry.is_open() && entry.state == State::Unjudged);
                parents.kept_out.push(family);
            }
        }
        Ok(parents)
    }

    /// Counts a kept-out one as missing unless a dry run finds that it lacks only fee. That is the last word before
    /// a firing, and finds what depends on its pooled relatives.
    pub fn tried(mut self, cx: &mut Context<'_>) -> Self {
        self.kept_out.retain(|family| {
            let verdict = cx.dry_run((family, &[]), true, cx.saving_price, false);
            let is_present = verdict.err().is_none_or(|refusal| refusal.reason.is_fee());
            self.missing.extend((!is_present).then(|| family[0].txid()));
            is_present
        });
        self
    }

    /// One that is pooled or kept out.
    pub fn unconfirmed(&self, txid: &Txid, pool: &Pool) -> Option<Tx> {
        let mut kept_out = self.kept_out.iter().map(|family| &family[0]);
        pooled_tx(pool, txid).or_else(|| kept_out.find(|tx| tx.txid() == *txid).cloned())
    }

    /// Whether this one is missing, and in no open record either.
    pub fn has_no_trace_of(&self, txid: &Txid, reconciler: &Reconciler) -> bool {
        let mut holders = reconciler.records.catalog.candidates(Subject::Tx(*txid));
        self.missing.contains(txid) && !holders.any(|(_, entry)| entry.is_open())
    }
}
