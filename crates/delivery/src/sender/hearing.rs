//! What the builders say, on the courier's links, through carriers and in their heartbeats.

use ferro_relay::childless;
use ferro_relay::heartbeats::{ReceivedBeat, bit_of};
use ferro_wire::carry::{Finding, Statement};
use ferro_wire::courier::{BuilderSet, CourierMessage, ParcelId, Priority};
use ferro_wire::{LinkId, Moment};

use super::{News, Sender};
use crate::Context;
use crate::courier::Heard;
use crate::parcel::{Answers, Parcel};
use crate::refusals::Prospect;
use crate::vouching::LIFE;

/// The memory for refusals' texts and long lists of conflicts. Beyond it only packages' are kept, up to twice as much.
const REFUSAL_BYTES: usize = 32 << 20;
/// The refused parcels that a builder's new tip or lower floor has sent to it at once. The others wait for a round.
const RETRIED_AT_ONCE: usize = 128;

/// Who has said something, and when.
#[derive(Clone, Copy)]
struct Source {
    builder: u16,
    tick: u64,
    at: Moment,
    /// Present if it is signed.
    carrier: Option<LinkId>,
}

impl Sender {
    /// A link that we dialled is up, and is not for gossip.
    pub fn handle_courier_up(&mut self, link: LinkId, cx: &mut Context<'_>) {
        if let Some(builder) = self.courier.handle_peer_up(link, cx.outbox, cx.now) {
            self.vouchings[usize::from(builder)].direct.void();
            self.timers.hurried |= bit_of(builder);
        }
    }

    /// Any link is gone, or a dial has failed.
    pub fn handle_peer_down(&mut self, link: LinkId, now: Moment) {
        self.neighbours.remove(link);
        if let Some(builder) = self.courier.handle_peer_down(link, now) {
            self.vouchings[usize::from(builder)].direct.void();
        }
    }

    /// Takes a message from a builder that we dialled.
    pub fn handle_courier_message(
        &mut self,
        link: LinkId,
        message: CourierMessage,
        cx: &mut Context<'_>,
    ) {
        let Some(heard) = self.courier.handle_message(link, message, cx.outbox, cx.now) else {
            return;
        };
        let (Heard { builder, findings, vouches }, now) = (heard, cx.now);
        let vouching = &mut self.vouchings[usize::from(builder)].direct;
        let tick = vouching.own_tick(now);
        if vouches == Some(true) {
            vouching.extend(0, tick);
        } else if vouches == Some(false) && vouching.lapse(tick, tick) {
            self.timers.hurried |= bit_of(builder);
        }
        let source = Source { builder, tick: vouching.own_tick(now), at: now, carrier: None };
        findings.into_iter().for_each(|(id, finding)| self.note(id, finding, source, now));
        self.courier.drive(bit_of(builder), &self.parcels, cx.outbox, now);
    }

    /// Takes a statement that has come back to this node by `link`.
    pub fn handle_statement(&mut self, link: LinkId, statement: &Statement, now: Moment) {
        let &Statement { builder, stamp, asker, quiet_since, .. } = statement;
        let Some(at) = self.builders.date(builder, stamp, LIFE, now) else { return };
        let Some(kind) = self.askers.iter().position(|ours| ours.id == asker && ours.parcels > 0)
        else {
            return;
        };
        // A forgery is nobody's fault: carriers check no signature.
        let batch = (builder, statement.root());
        if self.verified.get(&batch).is_none() && !statement.is_genuine(&self.builders.params) {
            return;
        }
        self.verified.insert(batch, ());
        self.builders.note_signature(builder, at);
        let vouching = &mut self.vouchings[usize::from(builder)].signed[kind];
        let is_latest = vouching.note_tick(stamp, at);
        if quiet_since.is_some_and(|since| vouching.extend(since, stamp)) {
            self.timers.hurried |= bit_of(builder);
        }
        let (source, bit) =
            (Source { builder, tick: stamp, at, carrier: Some(link) }, bit_of(builder));
        let is_linked = self.courier.answering(now) & bit != 0;
        for (key, finding) in statement.findings.iter().rev() {
            let Some(&id) = self.by_key.get(key) else { continue };
            let parcel = &self.parcels[&id];
            let is_of_this = usize::from(parcel.is_package) == kind
                && match finding {
                    Finding::Refused(digest, _) => parcel.contents.has_digest(*digest),
                    Finding::Lacking => parcel.keys.last() == Some(key),
                    _ => true,
                };
            // What it has said on our own link comes first, and nothing that may be older follows that.
            let direct = parcel.answers.given & !parcel.answers.signed & bit;
            let is_overruled = direct != 0
                && (!is_latest || is_linked && parcel.answered(bit, &self.vouchings, now)[1] != 0);
            if let Finding::Summary(named) = finding {
                self.note_summary(id, [bit, *named], link, now);
            } else if is_of_this
                && !is_overruled
                && (*finding == Finding::Hint || !parcel.answers.has_signed_since(builder, stamp))
            {
                self.note(id, finding.clone(), source, now);
            } else if is_of_this && is_overruled && *finding == Finding::Holding {
                self.refund_copy(id, bit);
            }
        }
    }

    /// Takes a builder's newest heartbeat.
    pub fn handle_beat(&mut self, builder: u16, beat: &ReceivedBeat, now: Moment) {
        let (changes, bit) = (self.builders.handle_beat(builder, beat, now), bit_of(builder));
        self.builders.note_lateness(builder, self.courier.linked() & bit != 0);
        (self.courier.busy, self.courier.congested) = (self.builders.busy, self.builders.congested);
        self.vouchings[usize::from(builder)].slack = 2 * self.builders.slack();
        self.vouchings[usize::from(builder)].direct_slack = self.builders.beats_slack();
        self.courier.is_crowded = self.builders.are_crowded();
        self.courier
            .handle_builder_peers(bit, beat.status.is_ready.then_some(beat.status.builder_peers));
        self.courier.note_heartbeat(now);
        if changes.has_restarted {
            self.vouchings[usize::from(builder)].signed = Default::default();
        }
        if changes.is_newly_ready {
            self.courier.handle_return(bit);
            self.searching.started_at = now;
        }
        self.ask_late_builder(builder, now);
        // A floor that only decays is left to the rounds.
        let floor = Priority::from(beat.status.report.floor);
        if changes.is_newly_ready || floor.0 < changes.old_floor.0 - changes.old_floor.0 / 8 {
            self.timers.hurried |= bit;
        }
        let has_refused = |id: &&ParcelId, is_for_floor: bool| {
            self.parcels[*id].answers.refusals.by(|it| it.is_for_floor() == is_for_floor) & bit != 0
        };
        let below = self.refused.range(ParcelId { priority: changes.old_floor, serial: 0 }..);
        let lifted = below.take_while(|id| id.priority > floor).take(RETRIED_AT_ONCE);
        for id in lifted.filter(|id| has_refused(id, true)) {
            *self.noticed.entry(*id).or_default() |= bit;
        }
        if changes.has_new_tip {
            // What it has refused on another tip, or could not be given, is as good as new.
            let is_unlinked = self.courier.linked() & bit == 0;
            let is_owed = |id: &&ParcelId| {
                is_unlinked && self.parcels[*id].is_new && self.parcels[*id].silent() & bit != 0
            };
            let owed = self.due.iter().map(|(_, id)| id).take(8 * RETRIED_AT_ONCE).filter(is_owed);
            let refused =
                self.refused.iter().take(8 * RETRIED_AT_ONCE).filter(|id| has_refused(id, false));
            let urgent = refused.chain(owed).copied().filter(|id| self.parcels[id].is_urgent);
            for id in Vec::from_iter(urgent.take(RETRIED_AT_ONCE)) {
                self.send_anew(id, bit, now);
            }
        }
    }

    /// Which of a parcel's answers have expired, if that or a builder's silence changes anything. While none counts
    /// this node may be cut off, and goes by what it knew.
    pub(super) fn newly_expired(
        &self,
        parcel: &Parcel,
        counting: BuilderSet,
    ) -> Option<BuilderSet> {
        let (answers, expired) = (&parcel.answers, parcel.answers.given & !counting);
        let is_stale = || answers.majority(|| self.builders.lately_heard()) != parcel.majority;
        (counting != 0 && (expired != answers.expired || is_stale())).then_some(expired)
    }

    /// Changes a parcel's answers, and keeps the account of refusals.
    pub(super) fn change_answers<T>(
        &mut self,
        id: ParcelId,
        change: impl FnOnce(&mut Answers) -> T,
    ) -> T {
        let parcel = self.parcels.get_mut(&id).expect("it is a parcel");
        let is_refused = |answers: &Answers| answers.refusals.current().next().is_some();
        let (was_refused, bytes) = (is_refused(&parcel.answers), parcel.answers.refusals.bytes());
        let outcome = change(&mut parcel.answers);
        let majority = parcel.answers.majority(|| self.builders.lately_heard());
        if std::mem::replace(&mut parcel.majority, majority) != majority {
            self.majorities.push((id, childless(&parcel.contents.txs)[0], majority));
        }
        self.refusal_bytes = self.refusal_bytes + parcel.answers.refusals.bytes() - bytes;
        if was_refused != is_refused(&parcel.answers) {
            _ = if was_refused { self.refused.remove(&id) } else { self.refused.insert(id) };
        }
        outcome
    }

    fn note(&mut self, id: ParcelId, finding: Finding, source: Source, now: Moment) {
        let (Source { builder, tick, at, carrier }, bit) = (source, bit_of(source.builder));
        let Some(parcel) = self.parcels.get(&id) else { return };
        let (was_held, is_package) = (parcel.answers.holding & bit != 0, parcel.is_package);
        if finding == Finding::Hint {
            if !was_held {
                *self.noticed.entry(id).or_default() |= bit;
            }
            return;
        }
        let is_holding = finding == Finding::Holding;
        let (is_lacking, is_lost) = (finding == Finding::Lacking, finding == Finding::Lost);
        // Repeats go one to a message and among the repairs, which is far too slow for a herd.
        let is_first_offer_due =
            is_lacking && parcel.is_in_herd && carrier.is_none() && parcel.answers.given & bit == 0;
        let was_watched = is_lacking && parcel.answered(bit, &self.vouchings, now)[1] != 0;
        if was_held && was_watched {
            // One loss that brought no notice casts doubt on all.
            let vouchings = &mut self.vouchings[usize::from(builder)];
            let signed = carrier.map(|_| &mut vouchings.signed[usize::from(is_package)]);
            if signed.unwrap_or(&mut vouchings.direct).lapse(tick.saturating_sub(1), tick) {
                self.timers.hurried |= bit;
            }
        }
        // Whatever has got it into one builder's pool may have done so at the others.
        let absent = parcel.answers.given & !parcel.answers.holding;
        if finding == Finding::Holding && absent & bit != 0 && absent != bit {
            *self.noticed.entry(id).or_default() |=
                absent & !self.builders.taking(parcel.priority, now);
        }
        let news = match &finding {
            Finding::Refused(_, refusal) => {
                let refusal = Some((self.id_of(builder), (**refusal).clone()));
                Some(News { id, txid: childless(&parcel.contents.txs)[0], refusal })
            }
            _ => None,
        };
        // Without refusals, only the first builder to hold it changes what most answers say.
        let is_telling = match finding {
            Finding::Holding => {
                !was_held && (parcel.answers.holding == 0 || self.refused.contains(&id))
            }
            _ => news.is_some(),
        };
        self.tallies.changed.extend((is_package && is_telling).then_some(id));
        let height = self.builders.height_by(builder, at);
        let has_room = self.refusal_bytes < REFUSAL_BYTES << u8::from(is_package);
        if self.change_answers(id, |answers| {
            if is_lacking && !was_watched {
                answers.refusals.doubt(bit, Prospect::Unknown);
            }
            answers.note(builder, (tick, carrier.is_some()), finding, has_room, (at, height))
        }) {
            self.news.extend(news);
            self.parcels.entry(id).and_modify(|parcel| parcel.quote_tries = (0, 0));
        }
        self.review_delivery(id, now);
        self.review_summary(id, bit, carrier, now);
        if is_holding {
            self.refund_copy(id, bit);
        }
        if is_lost {
            *self.noticed.entry(id).or_default() |= bit;
        } else if is_first_offer_due {
            self.courier.offer_first(id, bit);
            let attempt = self.parcels.get_mut(&id).and_then(|parcel| parcel.attempt.as_mut());
            attempt.into_iter().for_each(|attempt| attempt.is_lacked = true);
        } else if !is_lacking || self.mend(id, bit, now) != 0 {
            self.note_answered(id, bit, carrier, now);
        }
    }
}
