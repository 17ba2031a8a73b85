//! Finds the armed rows that a submission may bump, so that it can [keep their memos](crate::calls::bequest).

use std::collections::BTreeSet;

use ferro_chain::Tx;
use ferro_pool::blockers::Subject;

use super::Watcher;
use super::deadline::count_start;
use super::parents::Parents;
use super::row::{Key, Row};
use super::slots::RowSlot;
use super::table::read;
use crate::context::Context;
use crate::reconciler::Reconciler;
use crate::record::ArmedRows;
use crate::{Memo, Request, Submitter};

/// Thousands of rows may share a fee coin or a parent, and each payment from that would read them all.
const MAX_READS: usize = 64;

impl Watcher {
    /// No bump fails for a row that cannot be read.
    pub fn bumped_by(
        &self,
        request: &Request,
        owner: Submitter,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Option<Box<ArmedRows>> {
        let table = &self.table;
        let txs: [&[Tx]; 2] = match request {
            _ if table.armed.is_empty() => return None,
            Request::Submit(submission) => [&submission.txs, &[]],
            Request::Ladder(ladder) => [&ladder.parents, ladder.children.get(..1)?],
            Request::Abandon(_) | Request::Import(_) => return None,
        };
        let (txs, under) =
            (txs.into_iter().flatten(), |txid| table.index.candidates(Subject::Tx(txid)));
        let coins = txs.clone().flat_map(Tx::outpoints);
        let slots = (txs.flat_map(|tx| under(tx.txid())).map(RowSlot))
            .chain(coins.clone().flat_map(|coin| table.listeners_of(Subject::Coin(coin))))
            .chain(coins.flat_map(|coin| under(coin.txid)).map(RowSlot));
        let mut seen = BTreeSet::new();
        let is_own =
            |slot: &RowSlot| table.armed.contains(*slot) && table.census.owner(*slot) == owner;
        let slots = slots.filter(is_own).filter(|slot| seen.insert(*slot)).take(MAX_READS);
        let bumped = Vec::from_iter(slots.filter_map(|slot| {
            let row = read::<Row>(Key::Row(slot), &reconciler.records.store).ok()??;
            let armed =
                row.item.armed().filter(|it| it.memo != Memo::default() || it.ladder.is_some())?;
            let arming = armed.open().ok()?;
            let start = armed
                .blocks()
                .and_then(|_| Parents::of((&arming, armed), table, reconciler, cx).ok());
            let start = start.map(|parents| count_start((&arming, armed), &parents, cx));
            let mut fired = row.fired(armed, arming, table.index_of(slot, &row));
            fired.fuse.start = start.unwrap_or_default();
            Some(fired)
        }));
        (!bumped.is_empty()).then(|| Box::new(ArmedRows { bumped, ..ArmedRows::default() }))
    }
}
