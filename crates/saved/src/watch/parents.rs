//! Which of its parents an armed record still lacks.
//!
//! A saved parent that only its fee keeps out of the pool counts as pooled, as it does for a call. Fees rise just when
//! a justice is needed, and that may be all that can pay for the parent of its fee coin. So a row also
//! [borrows](super::loans) the ancestors that were only pooled when it was armed.

use std::collections::BTreeSet;

use ferro_chain::{ChainView, Tx, Txid};
use ferro_pool::Pool;
use ferro_pool::blockers::Subject;

use super::armed::{Armed, Arming};
use super::table::Table;
use crate::StorageError;
use crate::ancestors::{find_tx, parents, pooled_tx};
use crate::catalog::State;
use crate::context::Context;
use crate::limits::MAX_TXS;
use crate::reached::Reached;
use crate::reconciler::Reconciler;
use crate::status::{is_valid_and_unopposed, surely_spendable};

/// Those that are neither pooled nor confirmed.
#[derive(Default)]
pub(crate) struct Parents {
    /// The saved ones that it can spend all the same, each followed by what it needs to enter a pool.
    kept_out: Vec<Vec<Tx>>,
    /// Those of them that only the table has.
    pub borrowed: Vec<Tx>,
    /// The rest.
    pub missing: Vec<Txid>,
    /// Whether a saved one has yet to be offered to the pool, which may have a rival of it.
    pub is_unjudged: bool,
}

impl Parents {
    pub(super) fn of(
        (arming, armed): (&Arming, &Armed),
        table: &Table,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Self, StorageError> {
        let absent = arming.missing_parents(cx.pool, &*Reached::of(cx.chain));
        let mut parents = Self::among(absent, reconciler, cx)?;
        for txid in armed
            .loans
            .iter()
            .filter(|it| parents.missing.contains(it))
            .copied()
            .collect::<Vec<_>>()
        {
            let family = borrowed(txid, armed, table, reconciler, cx)?;
            if !family.is_empty() && is_valid_and_unopposed(&family, true, cx.pool, cx.chain) {
                parents.missing.retain(|it| *it != txid);
                parents.borrowed.extend_from_slice(&family);
                parents.kept_out.push(family);
            }
        }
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

    /// Whether a record would fire but for a parent that it did not await. If it awaited none and its channel
    /// `is_closed`, another close has taken that parent's place.
    pub fn strands(
        &self,
        (arming, armed): (&Arming, &Armed),
        is_closed: bool,
        chain: &dyn ChainView,
    ) -> bool {
        !self.missing.is_empty()
            && self.missing.iter().all(|txid| !armed.awaited.contains(txid))
            && !(is_closed && armed.awaited.is_empty())
            && arming.lock(chain).is_none()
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

/// A parent that the table lends to a record, followed by its unconfirmed ancestors. Another record's loans may include
/// what this one awaits, or its channel's close. Those are not its to send.
fn borrowed(
    txid: Txid,
    armed: &Armed,
    table: &Table,
    Reconciler { records, .. }: &Reconciler,
    cx: &Context<'_>,
) -> Result<Vec<Tx>, StorageError> {
    let (mut family, mut open, mut asked) = (Vec::new(), vec![txid], BTreeSet::new());
    while let Some(txid) = open.pop().filter(|_| family.len() < MAX_TXS) {
        if !asked.insert(txid)
            || armed.awaited.contains(&txid)
            || cx.chain.confirmed_height(&txid).is_some()
            || records.named(txid, |it| it.abandons(armed.owner)).next().is_some()
        {
            continue;
        }
        let tx = table.lent((txid, armed.owner), &records.store)?;
        let tx = tx.or_else(|| find_tx(&armed.ancestors, &txid));
        let tx = tx.filter(|tx| tx.outpoints().all(|coin| Some(coin) != armed.funding));
        open.extend(tx.iter().flat_map(parents));
        family.extend(tx);
    }
    Ok(family)
}
