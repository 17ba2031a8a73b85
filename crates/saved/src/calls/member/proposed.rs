//! Finds the proposals that bear on a call or on a firing.
//!
//! A proposed record is not in the catalog yet, and a full pool does not have its transactions either. What it ends is
//! still in the catalog. The line cannot order those, since it knows neither a call's ancestors nor what it ends.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ferro_chain::{OutPoint, Tx, Txid};

use super::Member;
use super::entry::LogEntry;
use crate::StorageError;
use crate::calls::Calls;
use crate::calls::draft::{PendingRecord, ancestors_kept_out};
use crate::calls::pairing::Paired;
use crate::calls::request::Request;
use crate::context::Context;
use crate::reconciler::Reconciler;
use crate::record::Record;

/// A coin that is spent, or with no output's number an unconfirmed transaction.
type Key = (Txid, Option<u32>);

/// The families of the records that this leader has proposed, and of those that they end.
#[derive(Default)]
pub(super) struct Families {
    by_key: BTreeSet<(Key, u64)>,
    by_index: BTreeMap<u64, Family>,
}

pub(super) struct Family {
    keys: Vec<Key>,
    /// What the pool has, if it knows all of the proposal. Empty for an abandonment.
    shown: Vec<Txid>,
}

impl Family {
    pub fn of(draft: &PendingRecord, ended: &[Arc<Record>], cx: &Context<'_>) -> Self {
        // Any number of unrelated calls may spend from a confirmed member.
        let is_unconfirmed = |tx: &&Tx| {
            cx.pool.contains(&tx.txid()) || cx.chain.confirmed_height(&tx.txid()).is_none()
        };
        let record = &draft.body.record;
        let txs = record.all_txs().chain(ended.iter().flat_map(|old| old.all_txs()));
        let keys = txs
            .filter(is_unconfirmed)
            .flat_map(|tx| tx.outpoints().map(key_of).chain([(tx.txid(), None)]));
        let shown = record.package(draft.record_state.progress.shown.into());
        Self { keys: keys.collect(), shown: shown.filter(is_unconfirmed).map(Tx::txid).collect() }
    }

    fn is_pooled(&self, cx: &Context<'_>) -> bool {
        !self.shown.is_empty() && self.shown.iter().all(|txid| cx.pool.contains(txid))
    }
}

impl Families {
    pub fn insert(&mut self, index: u64, family: Family) {
        self.by_key.extend(family.keys.iter().map(|key| (*key, index)));
        self.by_index.insert(index, family);
    }

    pub fn remove(&mut self, index: u64) {
        for key in self.by_index.remove(&index).into_iter().flat_map(|family| family.keys) {
            self.by_key.remove(&(key, index));
        }
    }

    /// The indices of the proposals whose families spend a coin of `txs`, or have a parent of them.
    fn around<'a>(&self, txs: impl Iterator<Item = &'a Tx>) -> BTreeSet<u64> {
        let keys = txs.flat_map(Tx::outpoints).flat_map(|coin| [key_of(coin), (coin.txid, None)]);
        let found = keys.flat_map(|key| self.by_key.range((key, 0)..=(key, u64::MAX)));
        found.map(|(_, index)| *index).collect()
    }
}

impl Member {
    /// Whether a call must wait for a related proposal, since the pool lacks some of that or of the call's ancestors.
    pub(super) fn awaits_proposal(
        &self,
        paired: &Paired,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<bool, StorageError> {
        let txs = match &paired.request {
            _ if self.families.by_index.is_empty() => return Ok(false),
            Request::Submit(submission) => submission.txs.clone(),
            Request::Ladder(it) => [&*it.parents, &it.children, &paired.ancestors].concat(),
            Request::Abandon(_) | Request::Import(_) => return Ok(false),
        };
        let kept_out = ancestors_kept_out(&txs, reconciler, cx)?;
        let related = self.families.around(txs.iter().chain(&kept_out));
        let is_pooled = |index: &u64| self.families.by_index[index].is_pooled(cx);
        Ok(related.iter().any(|index| !kept_out.is_empty() || !is_pooled(index)))
    }
}

impl Calls {
    /// The records that this leader has proposed, and that may double-spend `record`.
    pub(in crate::calls) fn proposed_around(
        &self,
        record: &Record,
    ) -> impl Iterator<Item = &Record> {
        let Member { families, proposals, .. } = &self.member;
        families.around(record.submitted_txs()).into_iter().filter_map(|index| {
            let LogEntry::Save { records, .. } = &proposals.get(&index)?.entry else { return None };
            Some(&records.first()?.0.record)
        })
    }
}

fn key_of(coin: OutPoint) -> Key {
    (coin.txid, Some(coin.vout))
}
