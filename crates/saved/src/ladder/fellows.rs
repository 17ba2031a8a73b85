//! A ladder never climbs over another ladder of its account: the other would answer in kind, up to the top. Another
//! account may be its counterparty, so that one's ladder is a rival unless both only pay for the same parents.
//!
//! Two ladders meet by a coin, by the one child that version 3 allows, or in a full cluster. The one that is out
//! waits for as long as the other pays for the next block. A rival or a pin is still outbid, but a
//! bystander that would only have to make room is no reason to climb.

use std::collections::BTreeSet;
use std::sync::Arc;

use ferro_chain::{Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_pool::{Advice, Reason, Refusal};
use ferro_wire::courier::Priority;

use super::awaited::{Awaited, safe_price};
use crate::ancestors::{find_tx, parents, pooled_tx};
use crate::catalog::Entry;
use crate::chain_status::RungOutlook;
use crate::context::Context;
use crate::record::{Record, RecordKind};
use crate::records::Records;

/// The wallets' ladders.
#[derive(Clone, Copy)]
pub(crate) struct Fellows<'a> {
    pub records: &'a Records,
    /// Those that a group's leader has pooled, and has yet to commit.
    pub proposed: &'a [Arc<Record>],
}

/// The rungs of other ladders that one waits behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ahead {
    /// What the cheapest of them pays.
    pub priority: Priority,
    /// Whether a block that passes them over raises them all.
    pub can_climb: bool,
    /// Whether a conflict that this node lacks may be a rival or a pin.
    pub has_unknown: bool,
}

impl Fellows<'_> {
    /// What `ladder` is to wait for, if it would have to replace other ladders that pay for the next block,
    /// and nothing else but bystanders.
    pub fn ahead_of(self, ladder: &Record, refusal: &Refusal, cx: &Context<'_>) -> Option<Ahead> {
        let is_outbid =
            matches!(refusal.reason, Reason::InsufficientFee | Reason::ReplacementFailed);
        if !is_outbid || !ladder.submitter.is_named() {
            return None;
        }
        let others = refusal.conflicts.iter().filter(|txid| ladder.find(txid).is_none());
        let mut unexplained = BTreeSet::from_iter(others.clone().copied());
        let (mut ahead, mut rungs) = (Vec::new(), BTreeSet::new());
        let mut fellows_parents = BTreeSet::new();
        for txid in others {
            let Some((fellow, rung)) = self.owner_of(*txid, ladder, cx) else { continue };
            let chunk = cx.pool.key_of(txid).and_then(|key| cx.pool.chunk_feerate(key));
            let priority =
                Priority::from(chunk.unwrap_or_else(|| feerate_alone(&fellow, rung, cx)));
            // Nobody waits for that one. Like any other transaction, it is a rival, a pin or a bystander.
            if priority < safe_price(cx).into() {
                continue;
            }
            for tx in fellow.package(rung) {
                unexplained.remove(&tx.txid());
            }
            // No wallet has submitted an ancestor. It may be a theft with an output that the fellow spends.
            for tx in fellow.ancestors.iter().filter(|tx| !double_spends(ladder, tx)) {
                unexplained.remove(&tx.txid());
            }
            fellows_parents.extend(fellow.package(rung).chain(&fellow.ancestors).flat_map(parents));
            rungs.insert(*txid);
            ahead.push((priority, rung + 1 < fellow.rung_count()));
        }
        let priority = ahead.iter().map(|(priority, _)| *priority).min()?;
        let own = ladder.submitted_txs().chain(&ladder.ancestors);
        let coins = BTreeSet::from_iter(own.flat_map(Tx::outpoints));
        let is_rival = |tx: &Tx| {
            ladder.find(&tx.txid()).is_none()
                && find_tx(&ladder.ancestors, &tx.txid()).is_none()
                && tx.outpoints().any(|coin| coins.contains(&coin))
        };
        let (Advice { indirect, parents: spent, .. }, mut has_unknown) = (&refusal.advice, false);
        let conflicts = || (0..=u16::MAX).zip(&refusal.conflicts);
        for (at, txid) in conflicts().filter(|(_, txid)| unexplained.contains(*txid)) {
            match self.known_tx(*txid, cx) {
                Some(tx) if is_rival(&tx) || parents(&tx).any(|it| rungs.contains(&it)) => {
                    return None;
                }
                Some(_) => {}
                None => has_unknown |= !indirect.contains(&at),
            }
        }
        has_unknown |= conflicts().any(|(at, txid)| {
            spent.contains(&at) && rungs.contains(txid) && !fellows_parents.contains(txid)
        });
        Some(Ahead {
            priority,
            can_climb: ahead.iter().all(|(_, can_climb)| *can_climb),
            has_unknown,
        })
    }

    /// The fellow of `own` of which this is a rung. It may have confirmed since a builder named it.
    fn owner_of(self, txid: Txid, own: &Record, cx: &Context<'_>) -> Option<(Arc<Record>, usize)> {
        let goal = |it: &Record| Awaited::of(it, cx).map(|it| BTreeSet::from_iter(it.parents));
        self.search(txid, |ladder| {
            let has_same_goal = || goal(own).is_some_and(|own| Some(own) == goal(&ladder));
            (ladder.submitter == own.submitter || has_same_goal()).then_some(())?;
            let rung = ladder.rungs().iter().position(|rung| rung.child.txid() == txid)?;
            Some((ladder, rung))
        })
    }

    /// Whether this is a rung of a fellow that `own` cannot be meant to bump.
    pub(super) fn is_another_accounts(self, txid: Txid, own: &Record, cx: &Context<'_>) -> bool {
        self.owner_of(txid, own, cx).is_some_and(|(fellow, _)| fellow.submitter != own.submitter)
    }

    /// A pooled transaction, or a ladder's. That may be in a builder's pool, and not in this one.
    pub(super) fn known_tx(self, txid: Txid, cx: &Context<'_>) -> Option<Tx> {
        let submitted =
            |ladder: Arc<Record>| ladder.submitted_txs().find(|tx| tx.txid() == txid).cloned();
        pooled_tx(cx.pool, &txid).or_else(|| self.search(txid, submitted))
    }

    /// The first thing that `pick` finds in a ladder that may have this transaction.
    fn search<T>(self, txid: Txid, pick: impl FnMut(Arc<Record>) -> Option<T>) -> Option<T> {
        let is_ladder = |entry: &Entry| entry.is_wanted() && entry.kind == RecordKind::Ladder;
        let saved = self.records.named(txid, is_ladder).flatten().map(|(_, ladder)| ladder);
        let all = saved.chain(self.proposed.iter().cloned());
        all.filter(|ladder| ladder.submitter.is_named()).find_map(pick)
    }
}

/// What a rung pays with the ancestors that are unconfirmed now. Its saved priority is from another tip.
fn feerate_alone(ladder: &Record, rung: usize, cx: &Context<'_>) -> FeeRate {
    let child = &ladder.rungs()[rung].child;
    let family = RungOutlook::of([child.txid()], ladder, cx.pool, cx.chain).unconfirmed;
    // One that has confirmed has lost its coins, and with them its fee.
    let sum = family.iter().map(|tx| ladder.feerate(tx, cx.chain)).reduce(|sum, it| sum + it);
    sum.map_or_else(|| safe_price(cx), |sum| sum.lower(ladder.feerate(child, cx.chain)))
}

/// Whether `ladder` has submitted a spender of one of the coins of `other`.
pub(super) fn double_spends(ladder: &Record, other: &Tx) -> bool {
    let coins = BTreeSet::from_iter(other.outpoints());
    ladder.submitted_txs().flat_map(Tx::outpoints).any(|coin| coins.contains(&coin))
}
