//! Whether a rung would have made the next block, found by trying it in a pool of the model's own.

use std::sync::Arc;

use ferro_chain::{AcceptAllVerifier, Tx};
use ferro_linearize::FeeRate;
use ferro_pool::{Accepted, Limits, Pool, Reason};

use crate::model::catalog::conflict;
use crate::model::history::{History, Snapshot};
use crate::model::record::{ChainStatus, Record, Rung};

impl History {
    /// Whether the rung was acceptable, and would have been in the template, at every moment since
    /// the last check. If so, the ladder had no reason to pass it.
    pub(super) fn always_sufficed(&self, record: &Record, index: usize) -> bool {
        let (pools, rung) = (&self.span.pools, &record.rungs[index]);
        let higher = &record.rungs[index + 1..];
        let is_higher = |tx: &Tx| higher.iter().any(|rung| rung.child().txid() == tx.txid());
        let arrivals = self.span.arrivals.iter().filter(|txs| !txs.iter().any(is_higher));
        let arrivals: Vec<&[Tx]> = arrivals.map(Vec::as_slice).collect();
        // A peer's package that is refused whole may still get in as one member with its ancestors.
        let pieces: Vec<Vec<Tx>> = arrivals.iter().flat_map(|txs| pieces_of(txs)).collect();
        let pieces: Vec<&[Tx]> = pieces.iter().map(Vec::as_slice).collect();
        // An arrival that displaces the ladder lets the pool restore the ladder's own victim (rule 10).
        // The next rung can displace that again in the same input, so that no snapshot has it.
        let victims =
            if self.span.has_restored { self.saved_rivals_of(record, rung) } else { Vec::new() };
        let suffices = |at: usize| {
            let Snapshot { txs, floor, going_price } = &pools[at];
            let price = if self.setup.is_relay { *going_price } else { *floor };
            let txs: Vec<Tx> = txs.iter().filter(|tx| !is_higher(tx)).cloned().collect();
            // One input can change the pool many times. The ladder may have seen it with all that
            // was there before and after, or with some arrivals in it.
            let is_displaced = |tx: &&Tx| {
                !is_higher(tx)
                    && txs.iter().all(|other| other.txid() != tx.txid() && !conflict(other, tx))
            };
            let displaced = pools[at.saturating_sub(1)].txs.iter().filter(is_displaced);
            let crowded: Vec<Tx> = txs.iter().chain(displaced).cloned().collect();
            // The model's pool cannot start over its cap, as the node's is after a replacement.
            let vbytes: u64 = txs.iter().map(|tx| u64::from(tx.vsize())).sum();
            let suffices =
                |txs: &[Tx], arrivals: &[&[Tx]]| self.would_make_block(txs, arrivals, price, rung);
            vbytes <= self.setup.pool_vbytes
                && suffices(&crowded, &[])
                && (0..=arrivals.len()).all(|count| suffices(&txs, &arrivals[..count]))
                && arrivals.chunks(1).chain(pieces.chunks(1)).all(|arrival| suffices(&txs, arrival))
                && victims.iter().all(|victim| suffices(&txs, &[&arrivals[..], &[victim]].concat()))
        };
        record.can_offer(rung, self.node().pool())
            && (0..pools.len()).all(suffices)
            && self.replaces_kept_out(record, rung)
    }

    /// What the records show that goes to the builders, and not into the node's pool.
    pub(super) fn kept_out(&mut self) -> Vec<Vec<Tx>> {
        let records = Vec::from_iter(self.records.live().filter(|_| self.setup.is_relay).cloned());
        let shown = |record: &Record| record.climb.map_or(0, |climb| climb.listed);
        let sent = records.iter().filter(|record| self.goes_to_builders(record, shown(record)));
        sent.map(|record| record.rungs[shown(record)].package()).collect()
    }

    /// A ladder that has just been saved must pay for its conflicts among those, as in a pool with room. But it waits
    /// for another ladder, unless it double-spends that and is submitted for the first time.
    fn replaces_kept_out(&self, record: &Record, rung: &Rung) -> bool {
        let has =
            |record: &Record, txs: &[Tx]| record.rungs.iter().any(|rung| rung.package() == txs);
        let is_repeat = record.climb.is_some_and(|climb| climb.last_shown.is_some())
            || self.span.kept_out.iter().any(|txs| has(record, txs));
        let is_to_replace = |txs: &&Vec<Tx>| {
            let is_ladder = self.records.live().any(|it| it.climb.is_some() && has(it, txs));
            let is_bump = txs.iter().any(|tx| record.members().any(|own| conflict(own, tx)));
            !has(record, txs) && (!is_ladder || is_bump && !is_repeat)
        };
        if !self.span.kept_out.iter().any(|txs| is_to_replace(&txs))
            || !record.events.contains(&"saved")
        {
            return true;
        }
        let outbids = |others: Vec<&Vec<Tx>>| {
            let mut pool = self.pool_with_cap(&self.span.pools[0].txs, u32::MAX.into());
            let mut submit = |txs: &[Tx]| pool.submit(txs, self.node().chain(), Default::default());
            for txs in others {
                _ = submit(&Vec::from_iter(
                    txs.iter().map(|tx| self.catalog.with_light_witness(tx)),
                ));
            }
            let reason = submit(&rung.package()).err().map(|refusal| refusal.reason);
            !matches!(reason, Some(Reason::InsufficientFee | Reason::ReplacementFailed))
        };
        outbids(self.span.kept_out.iter().filter(is_to_replace).collect())
    }

    /// What the other open records show, if it conflicts with this rung.
    fn saved_rivals_of(&self, record: &Record, rung: &Rung) -> Vec<Vec<Tx>> {
        let others = self
            .records
            .live()
            .filter(|other| other.name != record.name && other.chain_status() == ChainStatus::Open);
        let shown =
            others.map(|other| other.rungs[other.climb.map_or(0, |climb| climb.listed)].package());
        let own = rung.package();
        shown.filter(|txs| txs.iter().any(|tx| own.iter().any(|own| conflict(own, tx)))).collect()
    }

    fn would_make_block(
        &self,
        pooled: &[Tx],
        arrivals: &[&[Tx]],
        price: FeeRate,
        rung: &Rung,
    ) -> bool {
        let (mut pool, chain) = (self.pool_of(pooled), self.node().chain());
        for txs in arrivals {
            // The node may add the ancestors that it has saved, or leave out what it has pooled.
            let mut family = self.catalog.unconfirmed_family(txs, &self.ledger);
            if pool.submit(txs, chain, Default::default()).is_err() {
                family.retain(|tx| !pool.contains(&tx.txid()));
                _ = pool.submit(&family, chain, Default::default());
            }
        }
        let Ok(accepted) = pool.submit(&rung.package(), chain, Default::default()) else {
            return false;
        };
        let template = pool.template(chain.params().template_vbytes()).txs;
        let is_in_template = template.iter().any(|tx| tx.txid() == rung.child().txid());
        pays_at_least(&accepted, price) && (is_in_template || self.setup.is_relay)
    }

    /// A pool like the node's that holds what is still valid of `txs`. They enter as if from an
    /// undone block, which no rule about fees or versions applies to.
    pub(super) fn pool_of(&self, txs: &[Tx]) -> Pool {
        self.pool_with_cap(txs, self.node().pool().limits().max_vbytes)
    }

    fn pool_with_cap(&self, txs: &[Tx], max_vbytes: u64) -> Pool {
        let limits =
            Limits { max_vbytes, tip_change_ops: u64::MAX, ..self.node().pool().limits().clone() };
        let mut pool = Pool::new(limits, Arc::new(AcceptAllVerifier), 1);
        let mut txs: Vec<Tx> =
            txs.iter().filter(|tx| !self.ledger.is_confirmed(tx)).cloned().collect();
        self.catalog.sort_parents_first(&mut txs);
        pool.apply_tip_change(&[&txs], &[], self.node().chain(), 0);
        pool
    }
}

/// Each member alone, and with its parents as they were sent. Their witnesses can decide a replacement.
fn pieces_of(txs: &[Tx]) -> impl Iterator<Item = Vec<Tx>> {
    txs.iter().flat_map(|tx| {
        let parents =
            txs.iter().filter(|parent| tx.outpoints().any(|coin| coin.txid == parent.txid()));
        [vec![tx.clone()], parents.chain([tx]).cloned().collect()]
    })
}

/// Whether every chunk that holds a member of the package has at least this feerate.
pub(super) fn pays_at_least(accepted: &Accepted, price: FeeRate) -> bool {
    accepted
        .members
        .iter()
        .flat_map(|member| member.chunk_feerate)
        .all(|feerate| feerate.cmp_rate(price).is_ge())
}
