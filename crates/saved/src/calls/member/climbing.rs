//! When a leader logs a climb.
//!
//! A ladder must not outbid its own wallet's call. But any member may have parked that call and sent it to the
//! builders, and the leader then meets it as a rival. So a climb waits for a *roll call*, which each member answers once
//! it has handed in the calls that it has parked. A climb and a call on its ladder never pass each other either.

use std::collections::{BTreeMap, VecDeque, btree_map};
use std::time::Duration;

use ferro_wire::{Moment, NodeId};

use super::entry::LogEntry;
use super::{BYTES_PER_NOTE, log};
use crate::StorageError;
use crate::calls::Calls;
use crate::calls::relations::Handle;
use crate::context::Context;
use crate::disk::format::Serial;
use crate::ladder::payments::Plea;
use crate::reconciler::Reconciler;

/// The longest that a climb waits for a member's answer, or for a call on one of its coins. A new leader drops the
/// first notes, so for this long it calls no roll.
const PATIENCE: Duration = Duration::from_millis(600);

/// The climbs that a leader has been asked for. A ladder has at most one.
#[derive(Default)]
pub(super) struct Wishes {
    pleas: BTreeMap<Serial, Plea>,
    /// Those that wait for a roll call, and those that then wait for a call, each with the moment when it came.
    unanswered: VecDeque<(Moment, Serial)>,
    contested: VecDeque<(Moment, Serial)>,
    calls_roll_from: Moment,
    /// Whether one has come since the last roll call.
    needs_roll_call: bool,
    /// When the last roll call began that each member has answered.
    answers: BTreeMap<NodeId, Moment>,
    /// The same for all of them.
    answered_upto: Option<Moment>,
}

impl Wishes {
    pub fn of_new_leader(now: Moment) -> Self {
        Self { calls_roll_from: now + PATIENCE, ..Self::default() }
    }

    pub fn add(&mut self, (serial, plea): (Serial, Plea), now: Moment) {
        if let btree_map::Entry::Vacant(place) = self.pleas.entry(serial) {
            place.insert(plea);
            self.unanswered.push_back((now, serial));
            self.needs_roll_call |= self.calls_roll_from <= now;
        }
    }

    pub fn needs_roll_call(&self) -> bool {
        self.needs_roll_call
    }

    pub fn call_roll(&mut self, cx: &mut Context<'_>) {
        if std::mem::take(&mut self.needs_roll_call) {
            let note = LogEntry::RollCall(cx.clock.now).encode();
            log(cx).members().into_iter().for_each(|member| log(cx).send(member, note.clone()));
        }
    }

    pub fn handle_answer(&mut self, (from, began_at): (NodeId, Moment), members: &[NodeId]) {
        self.answers.insert(from, began_at);
        self.answered_upto = members.iter().map(|it| self.answers.get(it).copied()).min().flatten();
    }

    pub fn poll_timeout(&self) -> Option<Moment> {
        let unanswered = self.unanswered.front().map(|(since, _)| self.end_of_roll_call(*since));
        unanswered
            .into_iter()
            .chain(self.contested.front().map(|(since, _)| *since + PATIENCE))
            .min()
    }

    fn end_of_roll_call(&self, since: Moment) -> Moment {
        if Some(since) <= self.answered_upto { since } else { since + PATIENCE }
    }

    fn take_due(
        &mut self,
        is_contested: impl Fn(Serial) -> bool,
        now: Moment,
    ) -> Vec<(Serial, Plea)> {
        let mut due = Vec::new();
        while let Some(&(since, serial)) = self.unanswered.front()
            && self.end_of_roll_call(since) <= now
        {
            self.unanswered.pop_front();
            match is_contested(serial) {
                true => self.contested.push_back((since, serial)),
                false => due.push(serial),
            }
        }
        while let Some((_, serial)) = self.contested.pop_front_if(|it| it.0 + PATIENCE <= now) {
            due.push(serial);
        }
        due.sort_unstable();
        due.iter().filter_map(|serial| self.pleas.remove_entry(serial)).collect()
    }
}

impl Calls {
    /// Takes each plea whose rivals no other ladder is paying for. The others are made again while they are needed.
    pub(super) fn hear_pleas(
        &mut self,
        pleas: Vec<(Serial, Plea)>,
        reconciler: &mut Reconciler,
        now: Moment,
    ) {
        for (serial, Plea { rung, rivals }) in pleas {
            let catalog = &reconciler.records.catalog;
            if let Some(payer) = catalog.slot_of(serial).map(|slot| catalog[slot].id)
                && may_climb((serial, rung), reconciler)
                && !self.member.wishes.pleas.contains_key(&serial)
                && reconciler.ladders.doubts.payments.grant(payer, &rivals, now)
            {
                self.member.wishes.add((serial, Plea { rung, rivals }), now);
            }
        }
    }

    /// Logs the climbs that have waited long enough, in the order of their serials. The others are asked for again.
    pub(super) fn propose_climbs(&mut self, reconciler: &Reconciler, cx: &mut Context<'_>) {
        let (records, line) = (&reconciler.records, &self.line);
        let is_contested = |serial| {
            let slot = records.catalog.slot_of(serial).filter(|_| !line.is_empty());
            let record = slot.and_then(|slot| records.get(slot).ok());
            record.is_some_and(|it| line.is_claimed_by(it.submitter, it.submitted_txs()))
        };
        let pleas = self.member.wishes.take_due(is_contested, cx.clock.now);
        // A call may have paid for its rivals while it waited.
        let is_payer = |serial: Serial, rivals| {
            let payments = &reconciler.ladders.doubts.payments;
            let payer = records.catalog.slot_of(serial).map(|slot| records.catalog[slot].id);
            payer.is_some_and(|payer| !payments.has_other_payer(|| payer, rivals, cx.clock.now))
        };
        let granted = pleas.iter().filter(|(serial, plea)| is_payer(*serial, &plea.rivals));
        let mut climbs = Vec::from_iter(granted.map(|(serial, plea)| (*serial, plea.rung)));
        climbs.retain(|climb| may_climb(*climb, reconciler));
        (!climbs.is_empty()).then(|| self.propose(LogEntry::Climb(climbs), cx));
    }
}

/// Tells the leader of the rungs that this member wants logged. A ladder asks again for as long as it needs to.
pub(super) fn ask_for_climbs(leader: NodeId, reconciler: &mut Reconciler, cx: &mut Context<'_>) {
    let (mut climbs, mut pleas, mut bytes) = (Vec::new(), Vec::new(), 0);
    for (serial, plea) in std::mem::take(&mut reconciler.log_requests.climbs) {
        if !may_climb((serial, plea.rung), reconciler) {
            continue;
        } else if plea.rivals.is_empty() {
            climbs.push((serial, plea.rung));
        } else if bytes < BYTES_PER_NOTE {
            bytes += size_of_val(&*plea.rivals);
            pleas.push((serial, plea));
        } else {
            reconciler.log_requests.climbs.insert(serial, plea);
        }
    }
    if !climbs.is_empty() {
        log(cx).send(leader, LogEntry::Climb(climbs).encode());
    }
    if !pleas.is_empty() {
        log(cx).send(leader, LogEntry::Pleas(pleas).encode());
    }
}

/// A ladder must not outbid its own wallet's bump or other ladder, which is pooled before it is logged.
pub(super) fn may_climb((serial, rung): (Serial, u8), reconciler: &Reconciler) -> bool {
    let Reconciler { records, ladders, log_requests, .. } = reconciler;
    records.catalog.slot_of(serial).is_some_and(|slot| {
        let entry = &records.catalog[slot];
        entry.is_wanted()
            && entry.logged_rung < rung
            && !log_requests.changing.contains(&serial)
            && !records.has_parked_bump(slot)
            && !ladders.waits_below(slot, rung)
    })
}

/// Brings a ladder to its logged rung, which other members may be showing already. Returns whether it has moved.
pub(super) fn show_logged_rung(
    ladder: Handle,
    reconciler: &mut Reconciler,
    cx: &mut Context<'_>,
) -> Result<bool, StorageError> {
    let catalog = &reconciler.records.catalog;
    let Some(slot) = ladder.wanted_slot(catalog) else { return Ok(false) };
    let shown = reconciler.ladders.shown(slot);
    if shown < catalog[slot].logged_rung.into() && catalog[slot].is_open() {
        reconciler.reconcile(slot, reconciler.records.get(slot)?, false, cx);
    }
    Ok(reconciler.ladders.shown(slot) > shown)
}
