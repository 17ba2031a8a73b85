//! A wallet's second way in (`docs/spec.md` §4).
//!
//! A relay's pool can be full of junk that no builder will take. So a wallet's package that only this
//! pool's floor or cap keeps out is judged again, against the builders' going price instead.

use std::borrow::Cow;
use std::collections::BTreeMap;

use ferro_chain::{ChainView, Tx, Txid};
use ferro_linearize::{FeeRate, TxSet};

use super::package::Package;
use super::{Accepted, Options};
use crate::eviction::Outlook;
use crate::{Pool, Reason, Refusal};

/// A wallet's package, with all that it is judged by besides the pool.
#[derive(Clone, Copy, Debug)]
pub struct Bid<'a> {
    /// Its transactions, in any order.
    pub txs: &'a [Tx],
    /// Ancestors of them that the pool may lack. They enter with the package or not at all. Any others here are
    /// siblings that pay for those, and count only if the package lacks fee without them.
    pub ancestors: &'a [Tx],
    /// The least feerate that the builders take. `None` on a builder, whose own price is what gets into
    /// this very pool, so that there is no second way.
    pub going_price: Option<FeeRate>,
}

/// A bid that gets in, one way or the other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BidAccepted {
    /// The verdict. Its members are those of [`Bid::txs`].
    pub accepted: Accepted,
    /// Why this pool does not take it, if it only beats the going price. It then replaces nothing.
    pub kept_out: Option<Refusal>,
}

impl Pool {
    /// Judges a bid, and admits it if the pool's own rules allow. A refusal quotes the cheaper way.
    pub fn submit_bid(
        &mut self,
        bid: Bid<'_>,
        chain: &dyn ChainView,
        options: Options,
    ) -> Result<BidAccepted, Refusal> {
        self.judge_bid(bid, chain, options, Self::submit)
    }

    /// Answers as [`submit_bid`](Self::submit_bid) would, and adds and removes nothing.
    pub fn test_bid(
        &mut self,
        bid: Bid<'_>,
        chain: &dyn ChainView,
        options: Options,
    ) -> Result<BidAccepted, Refusal> {
        self.judge_bid(bid, chain, options, Self::test)
    }

    fn judge_bid(
        &mut self,
        bid: Bid<'_>,
        chain: &dyn ChainView,
        options: Options,
        own_way: impl Fn(&mut Self, &[Tx], &dyn ChainView, Options) -> Result<Accepted, Refusal>,
    ) -> Result<BidAccepted, Refusal> {
        if let Some(kept) = self.without_confirmed(bid, chain) {
            let txs = Vec::from_iter(kept.iter().map(|at| bid.txs[at].clone()));
            let verdict = self.judge_bid(Bid { txs: &txs, ..bid }, chain, options, own_way)?;
            return Ok(BidAccepted { accepted: verdict.accepted.among(bid.txs, kept), ..verdict });
        }
        let options = Options { own_txs: Some(bid.txs.len()), ..options };
        let ancestors = bid.true_ancestors();
        // A cheap sibling must not hold back a child that pays for its ancestors by itself.
        match self.judge_both_ways(Bid { ancestors: &ancestors, ..bid }, chain, options, &own_way) {
            Err(mut refusal)
                if refusal.reason.is_fee() && ancestors.len() < bid.ancestors.len() =>
            {
                // A quote is for a bump, which would lose the descendants.
                let lasting = bid.without_descendants();
                if (ancestors.len() + 1..bid.ancestors.len()).contains(&lasting.len()) {
                    let bid = Bid { ancestors: &lasting, ..bid };
                    match self.judge_both_ways(bid, chain, options, &own_way) {
                        Err(other) => refusal = nearer_miss(refusal, other),
                        accepted => return accepted,
                    }
                }
                self.judge_both_ways(bid, chain, options, &own_way)
                    .map_err(|other| nearer_miss(refusal, other))
            }
            verdict => verdict,
        }
    }

    /// The members to judge, if confirmed ones would leave the ancestors no room. Those that join others stay.
    fn without_confirmed(&self, bid: Bid<'_>, chain: &dyn ChainView) -> Option<TxSet> {
        if bid.txs.len() + bid.ancestors.len() <= self.limits.package_txs {
            return None;
        }
        let package = Package::new(bid.txs, &self.limits).ok()?;
        let kept = package.joined_without(|tx| chain.confirmed_height(&tx.txid()).is_some());
        (kept.len() < bid.txs.len()).then_some(kept)
    }

    fn judge_both_ways(
        &mut self,
        bid: Bid<'_>,
        chain: &dyn ChainView,
        options: Options,
        own_way: impl Fn(&mut Self, &[Tx], &dyn ChainView, Options) -> Result<Accepted, Refusal>,
    ) -> Result<BidAccepted, Refusal> {
        let txs = self.with_ancestors(bid, chain)?;
        let refusal = match own_way(self, &txs, chain, options) {
            Ok(accepted) => return Ok(BidAccepted::new(accepted, bid, None)),
            Err(refusal) => refusal,
        };
        let Some(going_price) = bid.going_price else { return Err(refusal) };
        let package = Package::with_ancestors(&txs, options.own_txs, &self.limits)?;
        // When the pool is over its cap, any refusal may come from the eviction that admission
        // would start with. Judging by the going price evicts nothing, so it may still pass.
        if !refusal.reason.is_fee() && self.vbytes() <= self.limits.max_vbytes {
            return Err(refusal);
        }
        let outlook = Outlook::uncapped(self.vbytes(), going_price);
        match self.judge(&package, chain, options, outlook) {
            Ok(plan) => {
                let judged =
                    Accepted::new(self, package.txs, &plan.resolved, plan.proposal.as_ref());
                let accepted = Accepted { replaced: Vec::new(), replacement: None, ..judged };
                Ok(BidAccepted::new(accepted, bid, Some(refusal)))
            }
            Err(other) => Err(nearer_miss(refusal, other)),
        }
    }

    /// The bid's transactions, followed by the ancestors that are neither pooled nor confirmed.
    fn with_ancestors<'a>(
        &self,
        bid: Bid<'a>,
        chain: &dyn ChainView,
    ) -> Result<Cow<'a, [Tx]>, Refusal> {
        let mut txs = Cow::Borrowed(bid.txs);
        for ancestor in bid.ancestors {
            let txid = ancestor.txid();
            let is_known = txs.iter().any(|tx| tx.txid() == txid)
                || self.contains(&txid)
                || chain.confirmed_height(&txid).is_some();
            if !is_known {
                txs.to_mut().push(ancestor.clone());
            }
        }
        if txs.len() == bid.txs.len() {
            return Ok(txs);
        }
        // A fault of shape that the ancestors cause is named as it would be if they were pooled.
        Package::new(bid.txs, &self.limits)?;
        let Err(refusal) = Package::with_ancestors(&txs, Some(bid.txs.len()), &self.limits) else {
            return Ok(txs);
        };
        let reason = match refusal.reason {
            Reason::PackageTooManyTransactions => Reason::TooLargeCluster,
            Reason::ConflictInPackage => Reason::SpendsConflict,
            reason => reason,
        };
        Err(Refusal::new(reason, format!("with its ancestors, {}", refusal.detail)))
    }
}

impl Bid<'_> {
    /// Those of `ancestors` that descend from no childless member.
    fn without_descendants(&self) -> Vec<Tx> {
        let spends = |tx: &Tx, txid: Txid| tx.outpoints().any(|coin| coin.txid == txid);
        let is_childless = |txid: &Txid| !self.txs.iter().any(|tx| spends(tx, *txid));
        let mut lost = Vec::from_iter(self.txs.iter().map(Tx::txid).filter(is_childless));
        let mut others = self.ancestors.to_vec();
        while let Some(txid) = lost.pop() {
            lost.extend(others.extract_if(.., |tx| spends(tx, txid)).map(|tx| tx.txid()));
        }
        others
    }

    /// Those of `ancestors` that are no siblings, in their order.
    fn true_ancestors(&self) -> Vec<Tx> {
        let mut others: BTreeMap<Txid, &Tx> =
            self.ancestors.iter().map(|tx| (tx.txid(), tx)).collect();
        let mut unvisited = Vec::from_iter(self.txs.iter().filter(|_| !others.is_empty()));
        while let Some(tx) = unvisited.pop() {
            unvisited.extend(tx.outpoints().filter_map(|coin| others.remove(&coin.txid)));
        }
        self.ancestors.iter().filter(|tx| !others.contains_key(&tx.txid())).cloned().collect()
    }
}

impl BidAccepted {
    fn new(mut accepted: Accepted, bid: Bid<'_>, kept_out: Option<Refusal>) -> Self {
        accepted.members.truncate(bid.txs.len());
        let own = TxSet::below(bid.txs.len());
        accepted
            .members
            .iter_mut()
            .for_each(|member| member.chunk_mates = member.chunk_mates & own);
        Self { accepted, kept_out }
    }
}

/// Combines two refusals of one package, as by this pool and by the going price: the reason that got further through
/// the fee rules, and the lower quote.
fn nearer_miss(own: Refusal, other: Refusal) -> Refusal {
    let shortfall_sat = own.shortfall_sat.into_iter().chain(other.shortfall_sat).min();
    let progress = |refusal: &Refusal| {
        let fee_rule = refusal.reason.is_fee().then_some(refusal.reason);
        (fee_rule, refusal.shortfall_sat == shortfall_sat)
    };
    let nearer = if progress(&other) > progress(&own) { other } else { own };
    Refusal { shortfall_sat, ..nearer }
}
