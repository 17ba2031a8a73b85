//! Judging once: a verdict waits for its signatures, and is committed if nothing that it rests on has changed.
//!
//! It rests on the tip, on the clusters that it has staged, and on who spends its coins. The floor and the
//! pool's room change with every admission, so its fees are measured against those again.

use std::ops::ControlFlow::{Break, Continue};

use ferro_chain::{ChainView, Tx, prefetch};

use super::fees::FeeJudge;
use super::inputs::{Newcomer, Resolved, Twin};
use super::proposal::Proposal;
use super::verdict::PendingVerdict;
use super::work::STAGED_TX_OPS;
use super::{Accepted, Options, Plan, SignatureCheck, Verified};
use crate::graph::TxKey;
use crate::{AddCause, Pool, Refusal};

impl Pool {
    /// As [`submit`](Self::submit). If only signatures are [unverified](crate::Reason::Unverified), it also
    /// returns their check, whose outcome is for [`commit_verified`](Self::commit_verified).
    pub fn submit_or_check(
        &mut self,
        txs: &[Tx],
        chain: &dyn ChainView,
        options: Options,
    ) -> (Result<Accepted, Refusal>, Option<SignatureCheck>) {
        let (refusal, plan) = match self.admit_or_plan(txs, chain, options, AddCause::Submitted) {
            Ok(Break(accepted)) => return (Ok(accepted), None),
            Err(refusal) => (refusal, None),
            Ok(Continue(plan)) => match self.check_plans_witnesses(&plan, options) {
                Err(refusal) => (refusal, Some(plan)),
                Ok(()) => {
                    let when = (options.unix_s, chain.tip().height);
                    return (Ok(self.carry_out(txs, plan, when, AddCause::Submitted)), None);
                }
            },
        };
        let check = match plan {
            Some(Plan { resolved, proposal: Some(proposal), needs_drain: false })
                if resolved.lighter.is_empty() =>
            {
                let new = resolved.newcomers.iter();
                let unverified = new.filter(|new| refusal.unverified.contains(new.position));
                let spends = unverified.map(|new| (new.tx.clone(), new.sources.coins.clone()));
                let mut exactly = Vec::with_capacity(refusal.unverified.len());
                exactly.extend(spends);
                self.check_of_spends(exactly).map(|mut check| {
                    check.verdict = Some(self.keep(txs, resolved, proposal, chain));
                    check
                })
            }
            _ => self.signature_check_for(&refusal, txs, chain),
        };
        (Err(refusal), check)
    }

    /// Lets a package in on the verdict that waited for this check. If that no longer holds, or a signature is
    /// not valid, it only [notes](Self::note_verified) the answers, and the package must be submitted again.
    pub fn commit_verified(
        &mut self,
        mut verified: Verified,
        chain: &dyn ChainView,
        unix_s: u64,
    ) -> Option<Accepted> {
        let verdict = verified.check.verdict.take().filter(|_| verified.is_valid());
        let accepted = verdict.and_then(|verdict| self.commit_pending(verdict, chain, unix_s));
        if accepted.is_none() {
            self.note_verified(&verified);
        }
        accepted
    }

    /// Asks for the memory that [`commit_verified`](Self::commit_verified) will need, and does not wait for it.
    pub fn prefetch_verified(&self, verified: &Verified) {
        if let Some(verdict) = &verified.check.verdict {
            prefetch::all_of(&**verdict);
            verdict.txs.iter().take(2).for_each(|tx| self.prefetch_for(tx));
        }
    }

    fn keep(
        &self,
        txs: &[Tx],
        resolved: Resolved,
        proposal: Proposal,
        chain: &dyn ChainView,
    ) -> Box<PendingVerdict> {
        let graph = &self.graph;
        let staged = proposal.stage.nodes().iter().filter_map(|node| node.slot);
        let with_size = |slot| (graph.key(slot), graph.cluster(slot).members.len() as u8);
        let owned = |new: Newcomer| (new.position, new.fee_sat, new.sources);
        Box::new(PendingVerdict {
            txs: txs.into(),
            tip: chain.tip().hash,
            pooled: resolved
                .pooled
                .iter()
                .map(|twin| (twin.position, graph.key(twin.slot)))
                .collect(),
            newcomers: resolved.newcomers.into_iter().map(owned).collect(),
            staged: staged.map(with_size).collect(),
            proposal,
        })
    }

    fn commit_pending(
        &mut self,
        mut verdict: Box<PendingVerdict>,
        chain: &dyn ChainView,
        unix_s: u64,
    ) -> Option<Accepted> {
        let tip = chain.tip();
        if tip.hash != verdict.tip || !self.is_unchanged(&verdict) || !self.still_pays(&mut verdict)
        {
            return None;
        }
        let PendingVerdict { txs, newcomers, pooled, proposal, .. } = *verdict;
        let mut resolved = Resolved::default();
        for (position, key) in pooled {
            resolved.pooled.push(Twin {
                tx: &txs[position],
                position,
                slot: self.graph.slot(key)?,
            });
        }
        for (position, fee_sat, sources) in newcomers {
            resolved.newcomers.push(Newcomer { tx: &txs[position], position, fee_sat, sources });
        }
        let plan = Plan { resolved, proposal: Some(proposal), needs_drain: false };
        Some(self.carry_out(&txs, plan, (unix_s, tip.height), AddCause::Submitted))
    }

    /// Whether its clusters have the same members, and no new rival spends its coins.
    fn is_unchanged(&self, verdict: &PendingVerdict) -> bool {
        self.meter(STAGED_TX_OPS * verdict.proposal.stage.nodes().len() as u64);
        let is_same = |&(key, size): &(TxKey, u8)| {
            let cluster = self.graph.slot(key).map(|slot| self.graph.cluster(slot));
            cluster.is_some_and(|cluster| cluster.members.len() == usize::from(size))
        };
        let spent = verdict.new_txs().flat_map(Tx::outpoints);
        let mut rivals = spent.filter_map(|coin| self.spender_of(&coin));
        verdict.staged.iter().all(is_same)
            && rivals.all(|rival| verdict.proposal.stage.node_of(&self.graph, rival).is_some())
    }

    /// It is false too where a new verdict would first optimize or drain the pool.
    fn still_pays(&mut self, verdict: &mut PendingVerdict) -> bool {
        let outlook = self.present();
        verdict.proposal.price_of_return_sat = self.price_of_return_sat(verdict.new_txs());
        let proposal = &mut verdict.proposal;
        proposal.pool_vbytes = outlook.vbytes.saturating_add_signed(proposal.growth_vbytes);
        let needs_drain =
            proposal.is_replacement() && proposal.pool_vbytes > self.limits.ceiling_vbytes();
        if needs_drain || !self.is_optimal() {
            return false;
        }
        let (limits, index) = (&self.limits, self.graph.index());
        FeeJudge { limits, outlook, index, solver: &mut self.solver }.check(proposal).is_ok()
    }
}
