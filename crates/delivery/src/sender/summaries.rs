//! Among many builders, a payment that nobody is watching gets one receipt. The builder that it enters by names the
//! others that have taken it, in a *summary*.
//!
//! That builder may lie, so a few of those are drawn as *witnesses* and asked, by a way that does not lead through it.
//! A summary is never shown as receipts. It only spares the named builders the retries and the rounds. At any doubt, and
//! for any wallet that looks, their own answers are *gathered*, and the payment is then like any other parcel.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_relay::heartbeats::bit_of;
use ferro_wire::courier::{BuilderSet, ParcelId};
use ferro_wire::{LinkId, Moment};
use rand::seq::SliceRandom;

use super::Sender;
use super::carried::{Doubt, add};
use super::retries::STEP;
use crate::Context;
use crate::builders::{FEW, is_most, positions};
use crate::contents::question_about;
use crate::parcel::{Parcel, Summary};

/// The witnesses that are asked, and those that must hold the payment. One denial is enough against them. With ten
/// hostile builders of forty, all four are the entry's friends once in 650 times, which leaves the payment to gossip.
const WITNESSES: (usize, u32) = (4, 3);
/// A payment that has waited this long for a block has every builder watch over it.
const BELIEVED_FOR: Duration = Duration::from_secs(600);
/// For how long payments get all their receipts: after a status, since more may follow, and after a listener's word.
const WATCHED_FOR: [Duration; 2] = [Duration::from_secs(15), Duration::from_secs(300)];

#[derive(Default)]
pub(crate) struct Summaries {
    /// The payments whose witnesses are yet to be drawn.
    unchecked: Vec<ParcelId>,
    /// Until when every payment gets all its receipts.
    watched_until: Moment,
    /// When a status began to wait, unless some payment's answers have all come since. Later ones share that wait.
    unanswered_since: Option<Moment>,
    /// The payments whose answers have all been gathered, until the node takes them.
    pub gathered: Vec<ParcelId>,
}

impl Summaries {
    pub(super) fn has_work(&self) -> bool {
        !self.unchecked.is_empty()
    }
}

impl Sender {
    /// Has every payment get all its receipts for a while, the open ones too.
    pub fn watch(&mut self, is_listener: bool, now: Moment) {
        let until = self.summaries.watched_until.max(now + WATCHED_FOR[usize::from(is_listener)]);
        if std::mem::replace(&mut self.summaries.watched_until, until) <= now {
            (self.summaries.unanswered_since, self.timers.whole_round_at) = (None, now);
            self.hurry_round();
        }
    }

    /// A wallet asks for a parcel's receipts. Returns until when it should wait for those that are being gathered.
    pub fn want_receipts(&mut self, id: ParcelId, now: Moment) -> Option<Moment> {
        let summed_up = self.parcels.get(&id).filter(|parcel| !parcel.is_urgent)?.summed_up();
        self.watch(false, now);
        if summed_up != 0 {
            let since = *self.summaries.unanswered_since.get_or_insert(now);
            let builders = self.end_summary(id, since);
            add(&mut self.asking, (Doubt::Grave, id), builders);
        }
        Some(self.parcels[&id].gathering_until).filter(|until| now < *until)
    }

    /// Whether most builders hold a parcel, if a summary that nobody has denied counts.
    pub fn is_with_most(&self, id: ParcelId, now: Moment) -> bool {
        let summed_up = self.parcels.get(&id).map_or(0, |parcel| parcel.summed_up().count_ones());
        2 * (self.receipts(id, now).holding + summed_up as usize) > self.builders.ids.len()
    }

    /// Whether a new payment that leaves by this carrier may ask for a summary.
    pub(super) fn may_sum_up(&self, carrier: LinkId, now: Moment) -> bool {
        self.builders.own == 0
            && self.builders.others.count_ones() > FEW
            && self.summaries.watched_until <= now
            && self.neighbours.summing.contains(&carrier)
    }

    /// Takes a summary. Its builder may add to it, as slower ones answer.
    pub(super) fn note_summary(
        &mut self,
        id: ParcelId,
        [entry, named]: [BuilderSet; 2],
        carrier: LinkId,
        now: Moment,
    ) {
        let named = named & self.builders.others & !entry;
        let Some(summary) = self.summary_mut(id) else { return };
        if summary.entry == entry {
            summary.named |= named;
            if summary.is_borne_out {
                self.believe(id, Some(carrier), now);
            }
        // A builder that could name few would name only its friends.
        } else if summary.entry == 0 && is_most(named, self.builders.others) {
            *self.summary_mut(id).expect("it has one") =
                Summary { entry, named, at: now, ..Summary::default() };
            match now < self.summaries.watched_until {
                true => self.gather(id, now),
                false => self.summaries.unchecked.push(id),
            }
        }
    }

    /// Draws witnesses for the new summaries. Those that come together share them, and so their questions' messages.
    pub(super) fn ask_witnesses(&mut self, cx: &mut Context<'_>) {
        if !self.summaries.has_work() {
            return;
        }
        let unwilling = self.builders.spared() | self.builders.congested;
        let mut order = Vec::from_iter(positions(self.builders.others).map(bit_of));
        order.shuffle(&mut self.rng);
        order.sort_by_key(|bit| bit & unwilling != 0);
        let mut lots = BTreeMap::<BuilderSet, Vec<_>>::new();
        for id in std::mem::take(&mut self.summaries.unchecked) {
            let Some(summary) = self.summary_mut(id) else { continue };
            let named = order.iter().filter(|bit| *bit & summary.named != 0);
            summary.witnesses = named.take(WITNESSES.0).sum();
            let (witnesses, parcel) = (summary.witnesses, &self.parcels[&id]);
            let question = question_about(parcel.carried_id(), &parcel.contents.txs);
            lots.entry(witnesses).or_default().push((id, witnesses, question));
        }
        lots.values().for_each(|lot| self.send_lots(lot, u8::MAX, cx));
    }

    /// A builder has given a new answer about a parcel.
    pub(super) fn review_summary(
        &mut self,
        id: ParcelId,
        builder: BuilderSet,
        carrier: Option<LinkId>,
        now: Moment,
    ) {
        let parcel = self.parcels.get_mut(&id).expect("it is a parcel");
        if now < parcel.gathering_until
            && self.builders.running(now) & !self.builders.spared() & !parcel.answers.given == 0
        {
            parcel.gathering_until = now;
            self.summaries.gathered.push(id);
            self.summaries.unanswered_since = None;
        }
        let (holding, Some(summary)) = (parcel.answers.holding, &mut parcel.summary) else {
            return;
        };
        if builder & !holding & (summary.entry | summary.named) != 0 {
            self.gather(id, now);
        } else if !summary.is_borne_out && (summary.witnesses & holding).count_ones() >= WITNESSES.1
        {
            summary.is_borne_out = true;
            self.believe(id, carrier, now);
        }
    }

    /// Until when a new payment's retries wait for its witnesses, and after those for all builders. They do so no longer
    /// than `latest`.
    pub(super) fn await_witnesses(
        &mut self,
        id: ParcelId,
        latest: Moment,
        now: Moment,
    ) -> Option<Moment> {
        let Parcel { summary, is_new, .. } = &*self.parcels[&id];
        let is_open = |summary: &&Summary| summary.entry != 0 && !summary.is_borne_out;
        let until = match summary.as_deref().filter(is_open) {
            _ if !is_new => return None,
            Some(summary) if now < summary.at + STEP => summary.at + STEP,
            Some(_) => {
                self.gather(id, now);
                now + STEP
            }
            None => self.parcels[&id].gathering_until,
        };
        Some(until.min(latest)).filter(|until| now < *until)
    }

    /// The builders that a round need not ask, for a parcel's summary. Then those of which that may no longer be true.
    pub(super) fn weigh_summary(&self, parcel: &Parcel, now: Moment) -> [BuilderSet; 2] {
        let Some(summary) = &parcel.summary else { return [0; 2] };
        let doubts = match now - summary.at < BELIEVED_FOR {
            true => summary.named & self.builders.dropping(parcel.priority, summary.at),
            false => summary.named,
        };
        let is_believed = self.summaries.watched_until <= now;
        [if is_believed { parcel.summed_up() & !doubts } else { 0 }, doubts]
    }

    /// These builders answer for themselves from now on, and say nothing of the others by it.
    pub(super) fn strike_from_summary(&mut self, id: ParcelId, builders: BuilderSet) {
        self.summary_mut(id).into_iter().for_each(|summary| summary.named &= !builders);
    }

    fn believe(&mut self, id: ParcelId, carrier: Option<LinkId>, now: Moment) {
        for builder in positions(self.parcels[&id].summed_up()) {
            self.builders.note_signature(builder, now);
            self.note_answered(id, bit_of(builder), carrier, now);
        }
    }

    fn gather(&mut self, id: ParcelId, now: Moment) {
        let builders = self.end_summary(id, now);
        self.ask_by_carrier(id, builders);
    }

    /// Returns the builders to ask. They are waited for as if that were done at `asked_at`.
    fn end_summary(&mut self, id: ParcelId, asked_at: Moment) -> BuilderSet {
        let parcel = self.parcels.get_mut(&id).expect("it is a parcel");
        let builders = parcel.summed_up() & !self.builders.spared() & !self.builders.congested;
        (parcel.summary, parcel.gathering_until) = (None, asked_at + STEP);
        builders
    }

    fn summary_mut(&mut self, id: ParcelId) -> Option<&mut Summary> {
        self.parcels.get_mut(&id)?.summary.as_deref_mut()
    }
}
