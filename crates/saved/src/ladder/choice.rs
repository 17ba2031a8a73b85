//! Which rung to show.

use ferro_chain::Tx;
use ferro_delivery::Majority;
use ferro_linearize::FeeRate;
use ferro_pool::blockers::{Blockers, Subject};
use ferro_pool::{Reason, Refusal};
use ferro_relay::connected_parts;

use super::Alarm;
use super::climb::{Climb, pooled_rung};
use super::fellows::{Ahead, Fellows, double_spends, safe_price};
use super::outcome::{Choice, Hindrance};
use crate::chain_status::Outlook;
use crate::context::{Context, worst_chunk};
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
    /// Whether its wallet submits it for the first time, and so means to replace what it double-spends.
    pub is_first_call: bool,
}

/// Brings `climb` up to date with the blocks, the deadline and the pool, and picks the rung to show.
pub(crate) fn review(ladder: &Contender<'_>, climb: &mut Climb, cx: &mut Context<'_>) -> Choice {
    let before = *climb;
    climb.catch_up(ladder.record, cx);
    let mut choice = choose(ladder, climb, cx);
    // What hinders it may have come before the new blocks: with a reorganization, or while the node was down.
    // But another ladder that has taken its place since the last block has itself just been raised by the new one.
    let is_just_behind = choice.is_behind()
        && climb.acceptable_on.is_some()
        && climb.acceptable_on
            == cx.tip_height().checked_sub(1).and_then(|it| cx.chain.hash_at(it));
    if climb.least() > before.least() && !is_just_behind && climb.is_spared(choice.hindrance, cx) {
        *climb = before;
        climb.stop_counting();
        climb.catch_up(ladder.record, cx);
        choice = choose(ladder, climb, cx);
    }
    climb.acceptable_on = choice.is_acceptable.then(|| cx.chain.tip().hash);
    climb.is_held_regardless &= !choice.is_acceptable;
    climb.waits_on = choice.is_behind().then_some(choice.rung as u8);
    choice
}

/// Of an open ladder's rungs from its least up, the cheapest acceptable one that makes the next block.
/// Failing that, the dearest acceptable one, even below that, unless the builders refuse it. Failing that too, the one
/// that would be tried first: the builders' pools may take what this one does not. It never goes past a rung
/// that only its [`Fellows`] keep out of the next block.
fn choose(ladder: &Contender<'_>, climb: &Climb, cx: &mut Context<'_>) -> Choice {
    let outlook = ladder.outlook;
    let (below, above): (Vec<usize>, Vec<usize>) =
        outlook.choices().partition(|rung| *rung < climb.least());
    let txs = |rung: usize| &outlook.rungs[rung].unconfirmed;
    let (mut blockers, mut acceptable) = (Blockers::default(), None);
    let (mut behind, mut is_outbid) = (None, false);
    for &rung in &above {
        let feerate = match ladder.feerate_if_accepted(rung, &mut blockers, cx) {
            Ok(Some(feerate)) => feerate,
            Ok(None) => continue,
            Err(refusal) => {
                is_outbid |=
                    refusal.reason.is_fee() || refusal.reason == Reason::TooManyReplacements;
                behind = ladder.waits_for(&refusal, cx).map(|ahead| (rung, ahead));
                if behind.is_some() { break } else { continue }
            }
        };
        let is_steady = cx.is_builder && climb.is_steady_on(rung, cx.clock.now);
        if is_steady || makes_next_block(txs(rung), feerate, cx) {
            // A top rung has nowhere to climb, but one that is not pooled is acceptable only at this price.
            let is_final = rung + 1 == outlook.rungs.len() && cx.is_pooled(txs(rung));
            let alarm = (!is_final).then(|| Alarm::RisesTo(feerate.into()));
            let blockers = Blockers::default();
            return Choice { rung, is_acceptable: true, hindrance: None, alarm, blockers };
        }
        acceptable = Some((rung, feerate));
    }
    let pooled = pooled_rung(ladder.record, cx);
    let mut try_rung =
        |rung: &usize| Some((*rung, ladder.feerate_if_accepted(*rung, &mut blockers, cx).ok()??));
    // Its descendants may pin a rung in this pool alone. A builder that has them too keeps it, whatever is shown.
    let refused = pooled.filter(|rung| is_outbid && *rung < climb.asked.into());
    let mut lower = below.iter().rev().filter(|rung| Some(**rung) != refused);
    let acceptable = acceptable.or_else(|| lower.find_map(&mut try_rung));
    let refused = behind.map(|(rung, _)| rung).or(above.first().or(below.last()).copied());
    let rung = acceptable.map(|choice| choice.0).or(refused).expect("some rung is open");
    let hindrance = match behind {
        Some((_, ahead)) => Some(Hindrance::Behind(ahead)),
        None if acceptable.is_some() => None,
        None if is_outbid => {
            ladder.has_replaced_parent(rung, cx).then_some(Hindrance::ParentReplaced)
        }
        None => Some(Hindrance::Rule),
    };
    // After a reorganization a relay saves below the going price for a while, and blocks end that.
    blockers.next_block |= acceptable.is_some() && cx.rung_price() != cx.going_price;
    // A rung that a relay's floor refuses is acceptable for just as long as the builders ask no more.
    let alarm = match acceptable {
        _ if cx.is_builder => None,
        Some((_, feerate))
            if !cx.is_pooled(txs(rung)) && makes_next_block(txs(rung), feerate, cx) =>
        {
            Some(Alarm::RisesTo(feerate.into()))
        }
        _ => blockers.room.map(|room| Alarm::FallsTo(room.feerate().into())),
    };
    let alarm = behind.map(|(_, ahead)| Alarm::RisesTo(ahead.priority)).or(alarm);
    Choice { rung, is_acceptable: acceptable.is_some(), hindrance, alarm, blockers }
}

/// A builder goes by its own template. A relay's pool may be full of what no builder will take, so it
/// goes by their price.
fn makes_next_block(txs: &[Tx], feerate: FeeRate, cx: &mut Context<'_>) -> bool {
    if !cx.is_builder {
        return feerate.cmp_rate(cx.going_price).is_ge();
    }
    connected_parts(txs).iter().all(|part| cx.pool.would_make_next_block(part, cx.chain))
}

impl Contender<'_> {
    /// The worst chunk that a rung would have, if this pool or the builders would take it.
    fn feerate_if_accepted(
        &self,
        rung: usize,
        blockers: &mut Blockers,
        cx: &mut Context<'_>,
    ) -> Result<Option<FeeRate>, Refusal> {
        let mut feerates = Vec::new();
        for part in connected_parts(&self.outlook.rungs[rung].unconfirmed) {
            let siblings = joined_to(&part, self.siblings);
            let verdict = cx
                .dry_run((&part, &siblings), self.record.is_verified, cx.rung_price(), false)
                .and_then(|verdict| self.outbid_by_change(rung, &part, cx).map_or(Ok(verdict), Err))
                .inspect_err(|refusal| blockers.add_refusal(&part, refusal, cx.pool))?;
            feerates.extend(worst_chunk(&verdict.accepted));
        }
        Ok(feerates.into_iter().min_by(|a, b| a.cmp_rate(*b)))
    }

    /// Why `txs` cannot replace a lower rung, with the saved payments from it that the builders hold and this pool lacks.
    fn outbid_by_change(&self, rung: usize, txs: &[Tx], cx: &mut Context<'_>) -> Option<Refusal> {
        let records = self.fellows.records;
        let lower = self.record.rungs()[..rung].iter().map(|rung| rung.child.txid());
        lower.filter(|txid| !cx.pool.contains(txid)).find(|txid| {
            records.catalog.find(Subject::Tx(*txid)).any(|(slot, _)| {
                let mut ancestors =
                    records.cache.get(slot).into_iter().flat_map(|it| &it.record.ancestors);
                records.cache.majority(slot) == Majority::Holds
                    && ancestors.any(|tx| tx.txid() == *txid)
            })
        })?;
        let rung_of = &|slot| records.cache.get(slot).map_or(0, |shown| shown.rung);
        Trial { txs, ancestors: &[], records, rung_of }.verdict(cx).ok()??.err()
    }

    /// The ladders to wait for on a rung with this refusal. That rung must pay for the next block too.
    pub fn waits_for(&self, refusal: &Refusal, cx: &Context<'_>) -> Option<Ahead> {
        let own = refusal.feerate.filter(|own| own.cmp_rate(safe_price(cx)).is_ge())?;
        let ahead = self.fellows.ahead_of(self.record, refusal, cx).filter(|it| !it.has_unknown)?;
        let mut conflicts =
            refusal.conflicts.iter().filter_map(|txid| self.fellows.known_tx(*txid, cx));
        let is_bump = self.is_first_call && conflicts.any(|tx| double_spends(self.record, &tx));
        (!is_bump).then(|| Ahead { priority: ahead.priority.min(own.into()), ..ahead })
    }

    fn has_replaced_parent(&self, rung: usize, cx: &Context<'_>) -> bool {
        let child = self.record.rungs()[rung].child.txid();
        let txs = self.outlook.rungs[rung].unconfirmed.iter();
        let out = txs.filter(|tx| tx.txid() != child && !cx.pool.contains(&tx.txid()));
        out.flat_map(Tx::outpoints).any(|coin| cx.pool.spender(&coin).is_some())
    }
}
