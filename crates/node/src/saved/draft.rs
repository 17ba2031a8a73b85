//! What a submission will save, once it has passed its dry run.

use ferro_chain::{Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_pool::{Accepted, Options, Pool, Refusal, Standing};
use ferro_relay::courier::Priority;
use smallvec::SmallVec;

use super::record::{Record, RecordId};
use super::{Context, LadderVerdict, Submission};
use crate::Reply;

/// Records to write, and a package to admit when they are on disk.
#[derive(Debug)]
pub(super) struct Draft {
    /// One, or one for each rung of a ladder.
    pub(super) records: SmallVec<[Record; 1]>,
    /// Which of them the package is.
    pub(super) shown: usize,
    pub(super) txs: Vec<Tx>,
    pub(super) options: Options,
}

impl Draft {
    pub(super) fn new(txs: Vec<Tx>, options: Options, shown: usize) -> Self {
        Self { records: SmallVec::new(), shown, txs, options }
    }

    /// Does the dry run of a plain package.
    pub(super) fn of(
        submission: &Submission,
        id: RecordId,
        cx: &mut Context<'_>,
    ) -> Result<Self, Refusal> {
        let options = cx.client_options(submission.max_feerate);
        let accepted = cx.pool.test(&submission.txs, cx.chain, options)?;
        // The others were skipped, so their witnesses have never been looked at.
        let skip_signatures = (accepted.members.iter()).all(|it| {
            matches!(it.standing, Standing::Added | Standing::Swapped | Standing::Pooled)
        });
        let mut draft =
            Self::new(submission.txs.clone(), Options { skip_signatures, ..options }, 0);
        let priority = worst_chunk(&accepted).map(Priority::from).unwrap_or_default();
        draft.push(id, &submission.txs, priority, submission.by_courier, cx);
        Ok(draft)
    }

    /// Adds a record of `members` and their ancestors.
    pub(super) fn push(
        &mut self,
        id: RecordId,
        members: &[Tx],
        priority: Priority,
        by_courier: bool,
        cx: &Context<'_>,
    ) -> &mut Record {
        // A pooled twin is accepted on its own merits, so the submitted witness may even be invalid.
        let best_witness = |tx: &Tx| match pooled_tx(cx.pool, &tx.txid()) {
            Some(twin) if !cx.pool.has_heavier_twin(tx, cx.chain) => twin.clone(),
            _ => tx.clone(),
        };
        let txs = with_ancestors(members.iter().map(best_witness).collect(), cx.pool);
        self.records.push(Record::new(id, txs, members.len(), priority, by_courier));
        self.records.last_mut().expect("it was just pushed")
    }

    /// The reply that carries the verdict on its package.
    pub(super) fn reply(&self, verdict: Result<Accepted, Refusal>) -> Reply {
        match self.records[self.shown].rung {
            Some(_) => Reply::Ladder(Ok(LadderVerdict { rung: self.shown, verdict })),
            None => Reply::Judged(verdict),
        }
    }
}

/// Appends every pooled ancestor.
pub(super) fn with_ancestors(mut txs: Vec<Tx>, pool: &Pool) -> Vec<Tx> {
    let mut next = 0;
    while let Some(tx) = txs.get(next).cloned() {
        for parent in tx.outpoints().filter_map(|outpoint| pooled_tx(pool, &outpoint.txid)) {
            if !txs.iter().any(|held| held.txid() == parent.txid()) {
                txs.push(parent.clone());
            }
        }
        next += 1;
    }
    txs
}

/// The lowest chunk feerate among the members that are unconfirmed.
pub(super) fn worst_chunk(accepted: &Accepted) -> Option<FeeRate> {
    accepted.members.iter().filter_map(|member| member.chunk_feerate).min_by(|a, b| a.cmp_rate(*b))
}

fn pooled_tx<'a>(pool: &'a Pool, txid: &Txid) -> Option<&'a Tx> {
    pool.tx(pool.key_of(txid)?)
}
