//! Which strangers' transactions a pool has in a ladder's way, by the specification's rules.

use ferro_chain::Tx;
use ferro_pool::Pool;

use super::crowd::{CLAIM_SAT, Crowd, Ladder};

/// So that a few ladders overfill a cluster.
pub const CLUSTER_TXS: usize = 4;

type Holds<'a> = &'a dyn Fn(&Tx) -> bool;

/// A pooled descendant of the root.
struct Kin<'a> {
    tx: &'a Tx,
    fee_sat: u64,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Claim,
    Rung,
    Stranger,
}

impl Crowd {
    /// The rung with which a ladder must outbid a stranger in this pool. There is none if another ladder's rung would
    /// have to go too, unless the stranger double-spends it.
    pub fn rung_to_enter(&self, ladder: &Ladder, pool: &Pool) -> Option<usize> {
        self.rung_among(ladder, &|tx| pool.contains(&tx.txid()))
    }

    /// The same once a rival of `victim` has entered this pool.
    pub fn rung_after_rival(
        &self,
        ladder: &Ladder,
        (victim, rival): (&Ladder, &Tx),
        pool: &Pool,
    ) -> Option<usize> {
        let displaced = self.conflicts(victim, &|tx| pool.contains(&tx.txid()));
        let is_left = |tx: &Tx| pool.contains(&tx.txid()) && displaced.iter().all(|it| it.tx != tx);
        self.rung_among(ladder, &|tx| tx == rival || is_left(tx))
    }

    /// The same once an empty block has raised each ladder in this pool by a rung, which may leave a stranger the worst.
    pub fn rung_after_empty_block(&self, ladder: &Ladder, pool: &Pool) -> Option<usize> {
        let is_pooled = |tx: &Tx| pool.contains(&tx.txid());
        let steps = self.ladders.iter().flat_map(|it| it.rungs.windows(2));
        let climbs = Vec::from_iter(steps.filter(|step| is_pooled(&step[0])));
        let is_left = |tx: &Tx| is_pooled(tx) && climbs.iter().all(|step| step[0] != *tx);
        self.rung_among(ladder, &|tx| is_left(tx) || climbs.iter().any(|step| step[1] == *tx))
    }

    fn rung_among(&self, ladder: &Ladder, holds: Holds) -> Option<usize> {
        if ladder.rungs.iter().any(holds) {
            return None;
        }
        let conflicts = self.conflicts(ladder, holds);
        let has = |kind| conflicts.iter().any(|it| it.kind == kind);
        let is_rival =
            |it: &Kin| it.kind == Kind::Stranger && shares_a_coin(it.tx, &ladder.rungs[0]);
        let must_outbid = conflicts.iter().any(is_rival) || has(Kind::Stranger) && !has(Kind::Rung);
        // A claim makes the ladder twice the size of a rival.
        let weight = 1 + u64::from(ladder.claim.is_some() && !conflicts.iter().any(is_rival));
        let total_sat: u64 = conflicts.iter().map(|it| it.fee_sat).sum();
        ladder.rung_to_replace(weight * total_sat).filter(|_| must_outbid)
    }

    fn conflicts(&self, ladder: &Ladder, holds: Holds) -> Vec<Kin<'_>> {
        let mut others = self.kin(holds);
        others.retain(|it| Some(it.tx) != ladder.claim.as_ref());
        let has_root = holds(&self.root);
        if has_root && self.root.version() == 3 {
            return others;
        }
        let mut conflicts =
            Vec::from_iter(others.extract_if(.., |it| shares_a_coin(it.tx, &ladder.rungs[0])));
        let room = CLUSTER_TXS - 2 - usize::from(ladder.claim.is_some());
        // All are of one size. A claim shares a chunk with its child, which goes first.
        let rate = |it: &Kin| {
            let mate =
                others.iter().find(|other| spends(it.tx, other.tx) || spends(other.tx, it.tx));
            (it.fee_sat + mate.unwrap_or(it).fee_sat, it.kind == Kind::Claim)
        };
        let mut ranked =
            Vec::from_iter(Vec::from_iter(others.iter().map(rate)).into_iter().zip(others));
        ranked.sort_by_key(|(rate, _)| *rate);
        ranked.truncate(if has_root { ranked.len().saturating_sub(room) } else { 0 });
        conflicts.extend(ranked.into_iter().map(|(_, it)| it));
        conflicts
    }

    fn kin(&self, holds: Holds) -> Vec<Kin<'_>> {
        let mut all = Vec::from_iter(self.sent.iter().map(|(tx, sat)| Kin {
            tx,
            fee_sat: *sat,
            kind: Kind::Stranger,
        }));
        for ladder in &self.ladders {
            all.extend(ladder.claim.iter().map(|tx| Kin {
                tx,
                fee_sat: CLAIM_SAT,
                kind: Kind::Claim,
            }));
            let rung = |(at, tx)| Kin { tx, fee_sat: ladder.fee_sat(at), kind: Kind::Rung };
            all.extend(ladder.rungs.iter().enumerate().map(rung));
        }
        all.retain(|it| holds(it.tx));
        // The same rival may have been sent twice.
        all.sort_by_key(|it| it.tx.txid());
        all.dedup_by_key(|it| it.tx.txid());
        all
    }
}

fn shares_a_coin(a: &Tx, b: &Tx) -> bool {
    a.outpoints().any(|coin| b.outpoints().any(|other| other == coin))
}

fn spends(child: &Tx, parent: &Tx) -> bool {
    child.outpoints().any(|coin| coin.txid == parent.txid())
}
