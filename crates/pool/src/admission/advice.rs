//! What a builder adds to a refusal for fee, for a ladder on another node.
//!
//! That node may have seen none of the conflicts, and can change only one transaction of its package.

use std::collections::BTreeSet;

use ferro_chain::{ChainView, Txid};

use super::fees::FeeJudge;
use super::inputs::{Resolved, Resolver};
use super::package::Package;
use crate::eviction::Outlook;
use crate::graph::Stage;
use crate::{Advice, Pool};

/// How a conflict stands to the package and the other conflicts, in the order in which a refusal lists them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Rival,
    RivalWithChild,
    OtherWithChild,
    Other,
}

impl Pool {
    /// Sorts the `conflicts` of a stage by their roles, and says where each role lies.
    pub(super) fn explain(
        &self,
        conflicts: &mut [Txid],
        stage: &Stage,
        resolved: &Resolved,
    ) -> Advice {
        let rivals =
            BTreeSet::from_iter(resolved.rivals.iter().map(|&slot| self.tx_at(slot).txid()));
        let removed = stage.nodes().iter().filter(|node| node.is_removed);
        let parents =
            removed.flat_map(|node| &node.parents).filter_map(|&at| stage.nodes()[at].slot);
        let parents = BTreeSet::from_iter(parents.map(|slot| self.tx_at(slot).txid()));
        let role = |txid: &Txid| match (rivals.contains(txid), parents.contains(txid)) {
            (true, false) => Role::Rival,
            (true, true) => Role::RivalWithChild,
            (false, true) => Role::OtherWithChild,
            (false, false) => Role::Other,
        };
        conflicts.sort_by_cached_key(role);
        let position = |at: usize| at.try_into().unwrap_or(u16::MAX);
        let start = |first: Role| position(conflicts.partition_point(|txid| role(txid) < first));
        let [indirect, parents] = [
            start(Role::OtherWithChild)..position(conflicts.len()),
            start(Role::RivalWithChild)..start(Role::Other),
        ]
        .map(|range| if range.is_empty() { 0..0 } else { range });
        Advice { indirect, parents, bump: None }
    }

    /// Whether a pooled transaction pays as much as these together.
    ///
    /// A ladder's rung that does must not outbid them for another member of its package. Its fee does not protect that
    /// member, so the same rival could come back at no cost, and raise the ladder each time.
    pub fn outweighs(&self, txid: &Txid, others: &[Txid]) -> bool {
        let fee_sat = |txid| Some(self.entry(self.key_of(txid)?)?.fee_sat);
        fee_sat(txid).is_some_and(|own| own >= others.iter().filter_map(fee_sat).sum())
    }

    /// What the last childless member of a refused package must add to its fee. It would then be another
    /// transaction, so if it is pooled it must also replace itself.
    pub(super) fn quote_last_child(
        &mut self,
        (package, conflicts): (&Package, &[Txid]),
        chain: &dyn ChainView,
        outlook: Outlook,
        budget_ops: u64,
    ) -> Option<u64> {
        let bumped = package.last_childless();
        if !conflicts.is_empty() && self.outweighs(&package.txs[bumped?].txid(), conflicts) {
            return None;
        }
        let resolver = Resolver { bumped, ..self.resolver(chain, outlook) };
        let resolved = resolver.resolve(package, false).ok()?;
        let payer = resolved.payer(bumped?)?;
        self.limit_reach(&resolved).ok()?;
        self.optimize_for(package, &resolved);
        let mut proposals = self.propose(&resolved, outlook).ok()?;
        let (limits, index) = (&self.limits, self.graph.index());
        FeeJudge { limits, outlook, index, solver: &mut self.solver }.quote(
            &mut proposals,
            payer,
            budget_ops,
        )
    }
}
