//! Dry runs of a ladder's rungs, which tell [the rule](super::rule) what each would do for the goal.

use std::collections::BTreeMap;

use ferro_chain::{Tx, Txid};
use ferro_delivery::Majority;
use ferro_linearize::FeeRate;
use ferro_pool::blockers::{Blockers, Subject};
use ferro_pool::{Reason, Refusal};
use ferro_relay::connected_parts;

use super::awaited::{Awaited, lineage, safe_price};
use super::fellows::{Ahead, Fellows, double_spends};
use super::payments::Payments;
use super::rule::Prospect;
use crate::chain_status::Outlook;
use crate::context::Context;
use crate::outside::roomy::Trial;
use crate::record::Record;
use crate::siblings::joined_to;

/// An open ladder, with the saved records that bear on its rung.
pub(crate) struct Contender<'a> {
    pub record: &'a Record,
    pub outlook: &'a Outlook,
    /// These may help to pay for a rung.
    pub siblings: &'a [Tx],
    pub fellows: Fellows<'a>,
    /// The rivals that ladders are paying for. A first call must be judged now, so it waits for none.
    pub payments: Option<&'a Payments>,
    /// Whether its wallet submits it for the first time, and so means to replace what it double-spends.
    pub is_first_call: bool,
}

/// The rungs that one review has tried.
pub(super) struct Prospects<'a> {
    ladder: &'a Contender<'a>,
    awaited: Option<&'a Awaited>,
    /// The rung that a builder keeps for now, even if its template has no room for it.
    steady: Option<usize>,
    choices: Vec<usize>,
    pub tried: BTreeMap<usize, Tried>,
    /// What keeps out those that were refused.
    pub blockers: Blockers,
    /// Whether a rung was refused for a rival that another ladder is paying for.
    pub awaits_payment: bool,
}

/// What the dry run of one rung has found.
pub(super) struct Tried {
    pub prospect: Prospect,
    /// Present if it is acceptable.
    pub entry: Option<Entry>,
    /// Present if it is behind other ladders.
    pub ahead: Option<Ahead>,
}

/// How some of a rung's package would enter the pool.
pub(super) struct Entry {
    /// What the worst chunk pays that has any of the goal.
    pub feerate: FeeRate,
    /// The same for all that enters.
    worst: FeeRate,
    pub replaced: Vec<Txid>,
    /// The side members that would stay out, and the rung too if the goal does without it.
    pub left_out: Vec<Tx>,
}

impl<'a> Prospects<'a> {
    pub fn new(
        ladder: &'a Contender<'a>,
        awaited: Option<&'a Awaited>,
        steady: Option<usize>,
    ) -> Self {
        let (choices, (tried, blockers)) = (ladder.outlook.choices().collect(), Default::default());
        Self { ladder, awaited, steady, choices, tried, blockers, awaits_payment: false }
    }

    pub fn of(&mut self, rung: usize, cx: &mut Context<'_>) -> Prospect {
        if !self.choices.contains(&rung) {
            return Prospect::Closed;
        } else if !self.tried.contains_key(&rung) {
            let tried = self.try_rung(rung, cx);
            self.tried.insert(rung, tried);
        }
        self.tried[&rung].prospect
    }

    /// Tries the whole package, since side members may help to pay. If that fails, it does without them.
    fn try_rung(&mut self, rung: usize, cx: &mut Context<'_>) -> Tried {
        let whole = &self.ladder.outlook.rungs[rung].unconfirmed;
        let child = self.ladder.record.rungs()[rung].child.txid();
        let goal = self.awaited.map_or(std::slice::from_ref(&child), |it| &it.parents);
        let mut refusal = match self.enter(rung, whole, goal, cx) {
            Ok(entry) => return self.accepted(rung, (whole, goal), entry, false, cx),
            Err(refusal) => refusal,
        };
        let own = lineage(whole, goal.iter().copied().chain([child]));
        if own.len() < whole.len() {
            match self.enter(rung, &own, goal, cx) {
                Ok(entry) => {
                    let leaves_rival = self.is_for_a_rival(&refusal, cx)
                        && !cx.pool.outweighs(&child, &refusal.conflicts);
                    return self.accepted(rung, (&own, goal), entry, leaves_rival, cx);
                }
                Err(own_refusal) => refusal = own_refusal,
            }
        }
        // A rung need not pass the floor for parents that make the next block by themselves.
        if self.awaited.is_some()
            && is_for_the_floor(&refusal)
            && let parents = lineage(whole, goal.iter().copied())
            && let Ok(entry) = self.enter(rung, &parents, goal, cx)
            && let tried = self.accepted(rung, (&parents, goal), entry, false, cx)
            && matches!(tried.prospect, Prospect::NextBlock { .. })
        {
            return Tried { prospect: Prospect::Needless, ..tried };
        }
        self.refused(&lineage(&own, [child]), child, &refusal, cx)
    }

    fn accepted(
        &self,
        rung: usize,
        (txs, goal): (&[Tx], &[Txid]),
        entry: Option<Entry>,
        leaves_rival: bool,
        cx: &mut Context<'_>,
    ) -> Tried {
        let prospect = match &entry {
            None => Prospect::Barred,
            Some(entry) if self.steady == Some(rung) || makes_next_block(txs, goal, entry, cx) => {
                Prospect::NextBlock { leaves_rival }
            }
            Some(_) => Prospect::LaterBlock,
        };
        Tried { prospect, entry, ahead: None }
    }

    fn refused(&mut self, own: &[Tx], child: Txid, refusal: &Refusal, cx: &Context<'_>) -> Tried {
        let out = own.iter().filter(|tx| tx.txid() != child && !cx.pool.contains(&tx.txid()));
        let is_parent_replaced =
            out.flat_map(Tx::outpoints).any(|coin| cx.pool.spender(&coin).is_some());
        let ahead = self.ladder.waits_for(refusal, cx);
        let prospect = match ahead {
            Some(Ahead { can_climb, .. }) => Prospect::Behind { can_climb },
            None if !refusal.reason.is_fee() && refusal.reason != Reason::TooManyReplacements => {
                Prospect::Barred
            }
            None if self.is_paid(refusal, cx) => Prospect::RivalIsPaid { is_parent_replaced },
            None => Prospect::Outbid { is_parent_replaced },
        };
        Tried { prospect, entry: None, ahead }
    }

    /// Whether a refusal is for conflicts that this ladder may outbid.
    fn is_for_a_rival(&mut self, refusal: &Refusal, cx: &Context<'_>) -> bool {
        matches!(refusal.reason, Reason::InsufficientFee | Reason::ReplacementFailed)
            && self.ladder.fellows.ahead_of(self.ladder.record, refusal, cx).is_none()
            && !self.is_paid(refusal, cx)
    }

    fn is_paid(&mut self, refusal: &Refusal, cx: &Context<'_>) -> bool {
        let Contender { record, payments, .. } = self.ladder;
        let is_paid = payments.is_some_and(|payments| {
            payments.is_paid_by_other(record, &rivals_in(refusal, record), cx.clock.now)
        });
        self.awaits_payment |= is_paid;
        is_paid
    }

    /// Whether this pool or the builders would take these transactions of a rung. `None` if the goal has no chunk then.
    fn enter(
        &mut self,
        rung: usize,
        txs: &[Tx],
        goal: &[Txid],
        cx: &mut Context<'_>,
    ) -> Result<Option<Entry>, Refusal> {
        let Contender { record, outlook, siblings, .. } = self.ladder;
        let (mut chunks, mut replaced) = (Vec::new(), Vec::new());
        for part in connected_parts(txs) {
            let siblings = joined_to(&part, siblings);
            let accepted = cx
                .dry_run((&part, &siblings), record.is_verified, cx.rung_price(), false)
                .and_then(|it| self.ladder.outbid_by_change(rung, &part, cx).map_or(Ok(it), Err))
                .inspect_err(|refusal| self.blockers.add_refusal(&part, refusal, cx.pool))?
                .accepted;
            let members = part.iter().zip(&accepted.members);
            chunks.extend(members.filter_map(|(tx, it)| Some((tx.txid(), it.chunk_feerate?))));
            replaced.extend(accepted.replaced.iter().map(Tx::txid));
        }
        replaced.retain(|txid| record.find(txid).is_none());
        let left_out = outlook.rungs[rung].unconfirmed.iter().filter(|tx| !txs.contains(tx));
        let of_goal = chunks.iter().filter(|(txid, _)| goal.contains(txid));
        let feerate = of_goal.map(|(_, feerate)| *feerate).reduce(FeeRate::lower);
        let worst = chunks.iter().map(|(_, feerate)| *feerate).reduce(FeeRate::lower);
        let entry = |(feerate, worst)| Entry {
            feerate,
            worst,
            replaced,
            left_out: left_out.cloned().collect(),
        };
        Ok(feerate.zip(worst).map(entry))
    }
}

/// Whether the `goal` would be in the next block once `txs` have entered. A builder goes by its own template. A relay's
/// pool may be full of what no builder will take, so it goes by their price.
fn makes_next_block(txs: &[Tx], goal: &[Txid], entry: &Entry, cx: &mut Context<'_>) -> bool {
    if !cx.is_builder {
        return entry.feerate.cmp_rate(cx.going_price).is_ge();
    }
    let mut fits = |txs: &[Tx]| {
        connected_parts(txs).iter().all(|part| cx.pool.would_make_next_block(part, cx.chain))
    };
    if entry.feerate.cmp_rate(entry.worst).is_eq() {
        return fits(txs);
    }
    // The goal is ahead of the rest, though it may need the rest to get in.
    fits(&lineage(txs, goal.iter().copied())) || entry.feerate.cmp_rate(safe_price(cx)).is_gt()
}

pub(crate) fn is_for_the_floor(refusal: &Refusal) -> bool {
    matches!(refusal.reason, Reason::MempoolMinFee | Reason::MinRelayFee)
}

/// The conflicts of a refusal, but for the ladder's own rungs.
pub(super) fn rivals_in(refusal: &Refusal, ladder: &Record) -> Vec<Txid> {
    refusal.conflicts.iter().copied().filter(|txid| ladder.find(txid).is_none()).collect()
}

impl Contender<'_> {
    /// The ladders to wait for on a rung with this refusal. That rung must pay for the next block too.
    pub fn waits_for(&self, refusal: &Refusal, cx: &Context<'_>) -> Option<Ahead> {
        let own = refusal.feerate.filter(|own| own.cmp_rate(safe_price(cx)).is_ge())?;
        let ahead = self.fellows.ahead_of(self.record, refusal, cx).filter(|it| !it.has_unknown)?;
        let conflicts = refusal.conflicts.iter().copied();
        let mut conflicts = conflicts
            .filter(|txid| !self.fellows.is_another_accounts(*txid, self.record, cx))
            .filter_map(|txid| self.fellows.known_tx(txid, cx));
        let is_bump = self.is_first_call && conflicts.any(|tx| double_spends(self.record, &tx));
        (!is_bump).then(|| Ahead { priority: ahead.priority.min(own.into()), ..ahead })
    }

    /// Whether its call may succeed while the pool refuses these for their fees. A bump of a saved record must pay.
    pub fn may_leave_out(&self, txs: &[Tx]) -> bool {
        let records = self.fellows.records;
        let is_saved = |coin| {
            let open = records.catalog.candidates(Subject::Coin(coin)).filter(|it| it.1.is_open());
            let spends = |it: &Record| it.all_txs().flat_map(Tx::outpoints).any(|own| own == coin);
            open.map(|(slot, _)| records.get(slot)).any(|it| it.as_deref().map_or(true, spends))
        };
        let is_bump = self.is_first_call && txs.iter().flat_map(Tx::outpoints).any(is_saved);
        !txs.is_empty() && !is_bump
    }

    /// Why `txs` cannot replace a lower rung, with the saved payments from it that the builders hold and this pool lacks.
    fn outbid_by_change(&self, rung: usize, txs: &[Tx], cx: &mut Context<'_>) -> Option<Refusal> {
        let records = self.fellows.records;
        let lower = self.record.rungs()[..rung].iter().map(|rung| rung.child.txid());
        lower.filter(|txid| !cx.pool.contains(txid)).find(|txid| {
            records.catalog.candidates(Subject::Tx(*txid)).any(|(slot, _)| {
                let mut ancestors =
                    records.cache.get(slot).into_iter().flat_map(|it| &it.record.ancestors);
                records.cache.majority(slot) == Majority::Holds
                    && ancestors.any(|tx| tx.txid() == *txid)
            })
        })?;
        let rung_of = &|slot| records.cache.get(slot).map_or(0, |shown| shown.rung);
        Trial { txs, ancestors: &[], caller: self.record.submitter, records, rung_of }
            .verdict(cx)
            .ok()??
            .err()
    }
}
