//! Reads the builders' refusals of a rung as requests for a higher one.

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_delivery::Receipts;
use ferro_pool::Refusal;

use super::awaited::Awaited;
use super::climb::Climb;
use super::fellows::Fellows;
use super::leaderless::{self, Ruling};
use super::payments::{Payments, Plea};
use super::prospects::{is_for_the_floor, rivals_in};
use super::rule::pays_for_side_members;
use crate::context::Context;
use crate::record::Record;

/// The builders' answers about the rung that one ladder shows.
pub(super) struct Hearing<'a> {
    pub record: &'a Record,
    pub receipts: &'a Receipts,
    pub builder_count: usize,
    pub fellows: Fellows<'a>,
    pub patience: Patience,
}

/// What a ladder [still waits for](super::doubts) before it heeds a refusal.
#[derive(Clone, Copy)]
pub(super) struct Patience {
    /// Meanwhile an unknown conflict beside another ladder counts as a bystander.
    pub for_gossip: bool,
    /// Meanwhile a rival that another ladder is paying for counts as gone.
    pub for_a_payment: bool,
    pub for_the_leader: bool,
    /// Meanwhile a climb over a rival is only pleaded for, and binds the ladder to nothing.
    pub for_a_grant: bool,
    /// For how long the rung has been refused, if there is no leader to plead with.
    pub unled_for: Option<Duration>,
}

/// What is left to do after a [`Hearing`].
pub(super) enum Heard {
    All,
    /// Its patience may have put a climb off.
    PutOff(Option<Plea>),
    /// It [yields](Ruling::Yield) to a rival, and its patience begins anew.
    Yielded,
}

/// The rung that one builder would take.
struct Request<'a> {
    rung: u8,
    /// Whether it says that it has that rung. That proves nothing: a txid covers no signature, and can be guessed.
    is_copy: bool,
    refusal: &'a Refusal,
}

impl Hearing<'_> {
    /// Notes in `climb` what the answers call for.
    pub fn heed(&self, climb: &mut Climb, payments: &mut Payments, cx: &Context<'_>) -> Heard {
        let Self { record, receipts, patience, .. } = *self;
        let (rungs, shown, now) = (record.rungs(), climb.shown(), cx.clock.now);
        let fees_sat = Vec::from_iter(rungs.iter().map(|it| record.fee_sat(&it.child, cx.chain)));
        // A price that no rung meets is ignored: climbing would only cost more once the pin is gone. A refusal
        // with no quote may be for such a price.
        let rung_to_pay = |refusal: &Refusal| {
            if refusal.advice.bump.is_some_and(|bump| bump.is_held)
                && !pays_for_side_members(climb.least())
            {
                return None;
            }
            let needed_sat = fees_sat[shown]?.saturating_add(refusal.bump_sat()?);
            fees_sat.iter().position(|fee_sat| fee_sat.is_some_and(|fee_sat| fee_sat >= needed_sat))
        };
        let (mut requests, mut behind, mut is_put_off) = (Vec::new(), 0, false);
        for refusal in self.that_bear_on_the_goal(cx) {
            let own = rungs.iter().rposition(|rung| refusal.conflicts.contains(&rung.child.txid()));
            if let Some(own) = own.filter(|own| *own > shown) {
                requests.push(Request { rung: own as u8, is_copy: true, refusal });
            } else if let Some(ahead) = self.fellows.ahead_of(record, refusal, cx)
                && (patience.for_gossip || !ahead.has_unknown)
            {
                behind += 1;
                is_put_off |= ahead.has_unknown;
            } else if patience.for_a_payment
                && payments.is_paid_by_other(record, &rivals_in(refusal, record), now)
            {
                is_put_off = true;
            } else if let Some(rung) = rung_to_pay(refusal) {
                requests.push(Request { rung: rung as u8, is_copy: false, refusal });
            }
        }
        climb.note_receipts(record, receipts, behind, cx);
        if let Some(heard) = self.heed_without_leader(&requests, climb, payments, cx) {
            return heard;
        }
        let asked = requests.iter().map(|request| request.rung).collect();
        let heard = if is_put_off { Heard::PutOff(None) } else { Heard::All };
        let Some(rung) = climb.called_for(asked, self.builder_count) else { return heard };
        let met = requests.iter().filter(|request| request.rung <= rung);
        let rivals = BTreeSet::from_iter(met.flat_map(|it| rivals_in(it.refusal, record)));
        let is_higher = usize::from(rung) > climb.least();
        if is_higher && patience.for_the_leader {
            return Heard::PutOff(None);
        } else if is_higher && patience.for_a_grant && !rivals.is_empty() {
            return Heard::PutOff(Some(Plea { rung, rivals: Vec::from_iter(rivals) }));
        }
        climb.note_request(rung, requests.iter().any(|it| it.rung == rung && it.is_copy));
        payments.note(record, rivals, now);
        heard
    }

    /// `None` unless this member has no leader, and most builders quote a higher rung for rivals.
    fn heed_without_leader(
        &self,
        requests: &[Request<'_>],
        climb: &mut Climb,
        payments: &mut Payments,
        cx: &Context<'_>,
    ) -> Option<Heard> {
        let (record, refused_for, log) =
            (self.record, self.patience.unled_for?, cx.log.as_deref()?);
        let quotes = requests.iter().map(|it| (it.rung, rivals_in(it.refusal, record)));
        let mut quotes = Vec::from_iter(quotes.filter(|(_, rivals)| !rivals.is_empty()));
        quotes.sort_unstable_by_key(|(rung, _)| std::cmp::Reverse(*rung));
        // The courier leaves this node out.
        let others = self.builder_count.saturating_sub(cx.is_builder.into());
        let rung = quotes.get(others / 2).map(|(rung, _)| *rung)?;
        let rivals = BTreeSet::from_iter(quotes.into_iter().flat_map(|(_, rivals)| rivals));
        let (rivals, waits) = (Vec::from_iter(rivals), (refused_for, self.patience.for_gossip));
        Some(match leaderless::rule((record, &rivals), waits, log, cx) {
            Ruling::Yield => Heard::Yielded,
            Ruling::Wait => Heard::PutOff(None),
            Ruling::Outbid => {
                climb.note_request(rung, false);
                climb.quoted = Some(rung);
                payments.note(record, rivals, cx.clock.now);
                // It is heard again until that rung is shown.
                Heard::PutOff(None)
            }
        })
    }

    /// The refusals for fee. None matters once the goal has confirmed, and no floor does if the goal pays its own way.
    /// But the floor is checked first, so a refusal for it may be for a rival too.
    fn that_bear_on_the_goal(&self, cx: &Context<'_>) -> impl Iterator<Item = &Refusal> {
        let awaited = Awaited::of(self.record, cx);
        let is_confirmed = awaited.as_ref().is_some_and(Awaited::is_confirmed);
        let pays_its_way = awaited.is_some_and(|it| it.pays_its_way(self.record, cx));
        let refusals = self.receipts.refusing.iter().map(|(_, refusal)| refusal);
        let is_only_floor =
            |it: &Refusal| is_for_the_floor(it) && rivals_in(it, self.record).is_empty();
        refusals.filter(move |it| {
            it.reason.is_fee() && !is_confirmed && !(pays_its_way && is_only_floor(it))
        })
    }
}
