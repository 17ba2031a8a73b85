//! Puts a wallet's call after the rows that it bears on, however far ahead a clock has stamped those.

use std::collections::BTreeSet;

use ferro_chain::Tx;
use ferro_pool::blockers::Subject;

use super::Watcher;
use super::row::{Key, Row};
use super::slots::Slot;
use super::table::read;
use crate::ancestors::{find_tx, parents};
use crate::disk::Store;
use crate::{Context, Request, Timestamp};

/// A call that may bear on more rows follows them all, unread.
const MAX_READS: usize = 16;

impl Watcher {
    /// The least stamp for a call. Only related rows raise it, so that one wrong clock does not carry off all stamps.
    pub fn stamp_for(&self, request: &Request, store: &Store, cx: &Context<'_>) -> Timestamp {
        if self.table.highest_stamp < Timestamp::at(cx.clock) {
            return Timestamp::default();
        }
        let highest = match request {
            Request::Submit(package) => self.highest_around(&package.txs, store, cx),
            Request::Ladder(it) => {
                self.highest_around(&[&*it.parents, &it.children].concat(), store, cx)
            }
            Request::Abandon(txid) => self.highest_under([Subject::Tx(*txid)], store),
            Request::Import(_) => Some(Timestamp::default()),
        };
        highest.map_or(self.stamp_after_all(), Timestamp::next)
    }

    pub fn stamp_after_all(&self) -> Timestamp {
        self.table.highest_stamp.next()
    }

    /// `None` if any row may be related: one that has yet to listen for its coins, or a rival of a remembered parent.
    fn highest_around(&self, txs: &[Tx], store: &Store, cx: &Context<'_>) -> Option<Timestamp> {
        let is_known = |txid| {
            find_tx(txs, &txid).is_some()
                || cx.pool.contains(&txid)
                || cx.chain.confirmed_height(&txid).is_some()
        };
        let all_listen = self.table.woken.is_empty() && self.table.unchecked_armed.is_empty();
        (all_listen && txs.iter().flat_map(parents).all(is_known)).then_some(())?;
        let txids = txs.iter().flat_map(|tx| parents(tx).chain([tx.txid()])).map(Subject::Tx);
        self.highest_under(
            txids.chain(txs.iter().flat_map(Tx::outpoints).map(Subject::Coin)),
            store,
        )
    }

    fn highest_under(
        &self,
        subjects: impl IntoIterator<Item = Subject>,
        store: &Store,
    ) -> Option<Timestamp> {
        let mut slots = BTreeSet::new();
        for subject in subjects {
            slots.extend(
                self.table.index.find(subject).map(Slot).chain(self.table.listeners_of(subject)),
            );
            (slots.len() <= MAX_READS).then_some(())?;
        }
        slots.into_iter().try_fold(Timestamp::default(), |highest, slot| {
            let row = read::<Row>(Key::Row(slot), store).ok()?;
            Some(row.map_or(highest, |row| row.stamp.max(highest)))
        })
    }
}
