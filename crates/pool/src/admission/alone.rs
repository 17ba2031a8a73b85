//! The short way in, for a transaction that has no pooled relative or rival. Most are such.
//!
//! It will be a cluster and a chunk by itself, so it needs no stage and no linearizer. This only ever lets one in, by
//! the same rules as the general way, which deals with whatever they refuse.

use ferro_linearize::TxSet;

use super::fees::FeeJudge;
use super::inputs::{Newcomer, Resolved};
use super::package::Package;
use super::work::STAGED_TX_OPS;
use super::{Accepted, Options, truc};
use crate::graph::Stage;
use crate::stored::{Locks, Stored};
use crate::{AddCause, Member, MemberOutcome, Pool, Reason, Refusal};

impl Pool {
    /// Returns `None`, having changed nothing, if the package is for the general way.
    pub(super) fn admit_alone(
        &mut self,
        (package, resolved): (&Package, &Resolved),
        options: Options,
        (height, cause): (u32, AddCause),
    ) -> Result<Option<Accepted>, Refusal> {
        let ([_], [new]) = (package.txs, &resolved.newcomers[..]) else { return Ok(None) };
        let is_alone = new.sources.pooled_parents.is_empty() && resolved.rivals.is_empty();
        if !is_alone || !self.may_enter_alone(new) {
            return Ok(None);
        }
        match self.check_last_witnesses(resolved, 0, options) {
            Err(refusal) if refusal.reason == Reason::Unverified => return Ok(None),
            answer => answer?,
        }
        self.meter(STAGED_TX_OPS);
        let (tx, fee_sat, feerate) = (new.tx, new.fee_sat, new.feerate());
        let locks = Locks::of(tx, &new.sources.coins);
        let stored = Stored::new(tx, locks, fee_sat, options.unix_s, height);
        let slot = self.store(stored, feerate, cause);
        self.graph.attach_alone(slot);
        self.drain();
        let member = Member {
            standing: MemberOutcome::Added,
            fee_sat,
            vsize: feerate.size,
            chunk_feerate: Some(feerate),
            chunk_mates: TxSet::single(0),
        };
        Ok(Some(Accepted { members: [member].into(), replaced: Vec::new(), replacement: None }))
    }

    fn may_enter_alone(&mut self, new: &Newcomer) -> bool {
        let (feerate, vbytes, outlook) = (new.feerate(), new.tx.vsize().into(), self.present());
        let price_of_return_sat = self.price_of_return_sat([new.tx].into_iter());
        let (limits, index) = (&self.limits, self.graph.index());
        let mut judge = FeeJudge { limits, outlook, index, solver: &mut self.solver };
        new.tx.version() != truc::VERSION
            && limits.cluster_limit().allows(1, vbytes)
            && judge.check_prices(feerate, new.fee_sat, price_of_return_sat).is_ok()
            && judge.has_room(&Stage::default(), outlook.vbytes + vbytes, feerate)
    }
}
