//! Promise 6: every open record that the pool would accept is in it.

use ferro_chain::Tx;
use ferro_pool::{BidAccepted, FeeRate, Pool, Reason, Refusal};

use super::Violation;
use crate::model::history::History;
use crate::model::record::{ChainStatus, Presence, Record, Rung};

impl History {
    pub(super) fn check_restoration(&mut self) -> Result<(), Violation> {
        let is_waiting = |record: &&Record| {
            record.presence == Presence::Saved
                && record.chain_status() == ChainStatus::Open
                && !record.is_dormant(self.node().pool())
                && record.shown(self.node().pool()).is_none()
        };
        let waiting: Vec<Record> = self.records.live().filter(is_waiting).cloned().collect();
        for record in &waiting {
            // A rung that only this pool's floor keeps out is shown all the same, to the builders.
            if record.climb.is_some_and(|climb| self.goes_to_builders(record, climb.listed)) {
                continue;
            }
            if record
                .climb
                .is_some_and(|climb| self.is_paid_for(&record.rungs[climb.listed], &waiting))
            {
                continue;
            }
            // A ladder that waits behind another may leave its higher rungs aside, but not its lower ones.
            // Near its deadline it waits for none.
            let listed = record.climb.filter(|it| !self.is_pressing(it)).map(|climb| climb.listed);
            let waits_on = listed.filter(|at| self.is_behind_fellows(record, &record.rungs[*at]));
            let rungs = &record.rungs[..waits_on.unwrap_or(record.rungs.len())];
            let can_offer = |rung: &&Rung| record.can_offer(rung, self.node().pool());
            for rung in Vec::from_iter(rungs.iter().filter(can_offer)) {
                self.check_rung_is_refused(record, rung)?;
            }
        }
        Ok(())
    }

    fn check_rung_is_refused(&mut self, record: &Record, rung: &Rung) -> Result<(), Violation> {
        let kind = match self.test(&rung.package()) {
            Err(refusal) if is_about_shape(refusal.reason) => {
                return self.check_pieces(record, rung);
            }
            Err(refusal) if refusal.reason.is_fee() => {
                return self.check_members(record, rung, &refusal);
            }
            Err(_) => return Ok(()),
            Ok(_) if record.climb.is_some() => "a ladder shows no rung, though one is acceptable",
            Ok(BidAccepted { accepted, kept_out: None }) if accepted.has_added() => {
                "an acceptable record is not pooled"
            }
            Ok(_) => return Ok(()),
        };
        let listed = &record.rungs[record.climb.map_or(0, |climb| climb.listed)].package();
        let verdicts = self.verdicts(listed).map(|verdict| verdict.map(|bid| bid.kept_out));
        let verdicts = format!("{:?}", verdicts.collect::<Vec<_>>());
        let detail = format!(
            "{}. To what it shows, the pool says {verdicts}",
            self.catalog.names(&rung.unconfirmed)
        );
        Err(self.violation(kind, record, &detail))
    }

    /// Whether the pool refuses a rung for its floor alone, although it beats the going price.
    pub(super) fn goes_to_builders(&mut self, record: &Record, index: usize) -> bool {
        let rung = &record.rungs[index];
        rung.chain_status == ChainStatus::Open
            && self.verdicts(&rung.package()).flatten().any(|bid| bid.kept_out.is_some())
    }

    /// The same, together with the packages among `waiting` that share an ancestor with it.
    fn is_paid_for(&mut self, rung: &Rung, waiting: &[Record]) -> bool {
        let has = |txs: &[Tx], tx: &Tx| txs.iter().any(|own| own.txid() == tx.txid());
        let packages = waiting.iter().filter(|other| other.climb.is_none() && !other.is_payment);
        let kin = packages.map(|other| &other.rungs[0].unconfirmed);
        let mut txs = rung.package();
        let own = txs.len();
        for tx in kin.filter(|family| family.iter().any(|tx| has(&rung.unconfirmed, tx))).flatten()
        {
            txs.extend((!has(&txs, tx)).then(|| tx.clone()));
        }
        txs.len() > own && self.verdicts(&txs).flatten().any(|verdict| verdict.kept_out.is_some())
    }

    /// No pool takes some records whole: one member evicts another, say, or a reorganization has put
    /// a version 2 ancestor above a version 3 child. They can only confirm piece by piece.
    fn check_pieces(&mut self, record: &Record, rung: &Rung) -> Result<(), Violation> {
        if record.climb.is_some_and(|climb| record.rungs[climb.listed].child() != rung.child()) {
            return Ok(());
        }
        for tx in rung.unconfirmed.iter().filter(|tx| record.climb.is_none() || *tx != rung.child())
        {
            let piece = self.catalog.unconfirmed_family(std::slice::from_ref(tx), &self.ledger);
            let mut open =
                record.rungs.iter().filter(|rung| rung.chain_status == ChainStatus::Open);
            if self.would_be_pooled(&piece) && open.all(|rung| self.is_misshapen(&rung.package())) {
                let kind = "a record that cannot be pooled whole is stuck";
                let detail = format!("{} is acceptable", self.catalog.names(&piece));
                return Err(self.violation(kind, record, &detail));
            }
        }
        Ok(())
    }

    /// No member waits for another that is outbid, or that pays too little. But a full pool need not be
    /// offered a parent without the child that raises its feerate, although that would take less room.
    fn check_members(
        &mut self,
        record: &Record,
        rung: &Rung,
        whole: &Refusal,
    ) -> Result<(), Violation> {
        // The catalog has the heaviest witnesses, and the node keeps a lighter one that it was given.
        let as_saved = |tx: Tx| {
            let light = self.catalog.with_light_witness(&tx);
            if rung.members.contains(&light) { light } else { tx }
        };
        let family = |tx: &Tx| {
            let txs = self.catalog.unconfirmed_family(std::slice::from_ref(tx), &self.ledger);
            Vec::from_iter(txs.into_iter().map(as_saved))
        };
        let feerate = |txs: &[Tx]| {
            let out = txs.iter().filter(|tx| !self.node().pool().contains(&tx.txid()));
            let fee_sat: u64 = out.clone().map(|tx| self.catalog.fee_sat(tx)).sum();
            FeeRate::new(fee_sat as i64, out.map(Tx::vsize).sum::<u32>().max(1))
        };
        let members = rung.members.iter().filter(|_| record.climb.is_none());
        let pieces = Vec::from_iter(members.map(family).map(|piece| (feerate(&piece), piece)));
        for (own, piece) in &pieces {
            let is_raised_by = |(rate, larger): &&(FeeRate, Vec<Tx>)| {
                rate.cmp_rate(*own).is_gt() && piece.iter().all(|tx| larger.contains(tx))
            };
            let lacks_room = |(_, larger): &(FeeRate, Vec<Tx>)| match self.test(larger) {
                Ok(verdict) => verdict.kept_out.is_some(),
                Err(refusal) => refusal.reason == Reason::MempoolMinFee,
            };
            let is_carried = pieces.iter().filter(is_raised_by).any(lacks_room)
                || whole.reason == Reason::MempoolMinFee
                    && whole.feerate.is_some_and(|chunk| own.cmp_rate(chunk).is_le());
            if !piece.is_empty() && !is_carried && self.would_be_pooled(piece) {
                let detail = format!("{} is acceptable", self.catalog.names(piece));
                return Err(self.violation("a member waits for another", record, &detail));
            }
        }
        Ok(())
    }

    /// Whether the pool lacks some of a package, and would take it.
    fn would_be_pooled(&mut self, txs: &[Tx]) -> bool {
        self.test(txs).is_ok_and(|bid| bid.kept_out.is_none() && bid.accepted.has_added())
    }

    /// Whether even an empty pool would refuse it for its shape.
    fn is_misshapen(&self, txs: &[Tx]) -> bool {
        let txs: Vec<Tx> = txs.iter().map(|tx| self.catalog.with_light_witness(tx)).collect();
        let verdict = self.pool_of(&[]).test(&txs, self.node().chain(), Default::default());
        verdict.is_err_and(|refusal| is_about_shape(refusal.reason))
    }
}

impl Record {
    /// Whether the rung is open, and the node has all that it takes to offer it.
    pub(super) fn can_offer(&self, rung: &Rung, pool: &Pool) -> bool {
        rung.chain_status == ChainStatus::Open
            && !self.lacks_beaten(rung, pool)
            && rung.unconfirmed.iter().all(|tx| self.knows(tx))
    }
}

fn is_about_shape(reason: Reason) -> bool {
    matches!(
        reason,
        Reason::TrucViolation
            | Reason::TooLargeCluster
            | Reason::PackageTooLarge
            | Reason::PackageTooManyTransactions
    )
}
