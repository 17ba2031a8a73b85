//! Tells violations of one check apart, so that a common bug does not hide a rare one in the count.

use ferro_chain::{OutPoint, Tx};

use crate::model::history::History;
use crate::model::record::{Fate, Record};
use crate::model::supersession::conflict;

impl History {
    /// The first of some unusual things that is true of the record.
    pub(super) fn circumstance(&self, record: &Record) -> Option<&'static str> {
        let (pool, tip) = (self.node().pool(), self.ledger.height());
        let later = || self.records.all.iter().filter(|it| it.stamp > record.stamp);
        let is_spent_by = |other: &Record, txs: &[Tx]| {
            other.members().any(|rival| txs.iter().any(|tx| conflict(tx, rival)))
        };
        let spent_rungs =
            |other| record.rungs.iter().filter(|rung| is_spent_by(other, &rung.package())).count();
        let is_rung = |other: &Record| {
            other.climb.is_some() && record.members().all(|tx| other.holds(&tx.txid()))
        };
        let unconfirmed = &record.rungs[0].unconfirmed;
        let has_mixed_versions = unconfirmed.iter().any(|tx| tx.version() == 3)
            && unconfirmed.iter().any(|tx| tx.version() != 3);
        let is_waiting = |it: &&Record| it.fate() == Fate::Open && it.shown(pool).is_none();
        let is_sibling = |tx: &Tx| {
            let parent = tx.outpoints().map(|coin| coin.txid).find(|txid| record.holds(txid));
            let children =
                record.members().filter(|it| it.outpoints().any(|coin| Some(coin.txid) == parent));
            tx.version() == 3 && record.climb.is_none() && children.count() > 1
        };
        let before = self.span.pools.first().map_or(&[][..], |(txs, _)| txs);
        let is_swapped =
            |tx: &Tx| pool.key_of(&tx.txid()).is_some_and(|key| pool.tx(key) != Some(tx));
        let shown =
            record.shown(pool).filter(|_| record.climb.is_some()).map(|at| &record.rungs[at]);
        let feerate = shown.and_then(|rung| pool.chunk_feerate(pool.key_of(&rung.child().txid())?));
        let was_payer = |tx: &Tx| {
            let is_parent = |coin: OutPoint| pool.contains(&coin.txid) && record.holds(&coin.txid);
            !pool.contains(&tx.txid()) && !record.holds(&tx.txid()) && tx.outpoints().any(is_parent)
        };
        let was_shown = shown.is_some_and(|rung| before.contains(rung.child()));
        Some(match record.fate() {
            Fate::Confirmed { height } | Fate::Conflicted { height } if tip >= height + 24 => {
                "settled 24 blocks ago"
            }
            _ if record.climb.is_none() && self.records.live().any(is_rung) => {
                "a rung sent by hand"
            }
            _ if record.members().any(|tx| !self.catalog.has_valid_witness(tx)) => "a bad witness",
            _ if record.members().any(is_sibling) => "two members are siblings",
            _ if was_shown && before.iter().any(was_payer) => "its parent lost another child",
            _ if feerate == Some(pool.next_block_feerate()) => "it is the first chunk left out",
            _ if before.iter().any(is_swapped) => "after a witness swap",
            _ if has_mixed_versions => "versions 2 and 3",
            _ if self.records.live().filter(is_waiting).count() > 32 => "over 32 records wait",
            _ if later().any(|it| (1..record.rungs.len()).contains(&spent_rungs(it))) => {
                "some rungs double-spent by a later package"
            }
            _ if later().any(|it| spent_rungs(it) > 0) => "double-spent by a later package",
            _ => return None,
        })
    }
}
