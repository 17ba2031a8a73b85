//! Keeps the index of risks up to date, and tells wallets and the log what it finds.

use std::time::Duration;

use ferro_chain::Tx;
use ferro_delivery::Majority;
use ferro_linearize::FeeRate;
use ferro_pool::Refusal;
use ferro_wire::Moment;
use ferro_wire::courier::Priority;

use super::index::{Risks, Standing};
use super::{Hazard, Warning};
use crate::cache::Shown;
use crate::catalog::RecordSlot;
use crate::chain_status::{ChainStatus, Outlook};
use crate::context::Context;
use crate::event::EventKind;
use crate::ladder::goal_txids;
use crate::ladder::prospects::is_for_the_floor;
use crate::memo::Deadline;
use crate::reached::Reached;
use crate::reconciler::Reconciler;
use crate::record::Record;

const PERIOD: Duration = Duration::from_secs(1);
/// A ladder has this long to climb, in a group too, before anybody is warned.
const GRACE: Duration = Duration::from_secs(2);
/// The records that the price passes in one slice: about half a millisecond.
pub(super) const PASSED_PER_SLICE: usize = if cfg!(test) { 2 } else { 2_048 };
/// Each warning may take a read of the disk.
const WARNINGS_PER_SLICE: usize = 64;
/// A relative can change what a package pays, and wake nothing. So this many are looked at again in each period.
const REVISITS_PER_PERIOD: usize = 512;
/// Stops a spike of fees from filling the log. The listing has them all.
const LOGGED_PER_BLOCK: u32 = 50;

impl Risks {
    pub(crate) fn poll_timeout(&self) -> Moment {
        if self.is_empty() { Moment::NEVER } else { self.review.next_at }
    }

    /// The tip has changed.
    pub(crate) fn review_soon(&mut self) {
        self.review.next_at = Moment::START;
    }
}

impl Reconciler {
    /// Files an open record as a reconciliation has left it. If it is not pooled, it has a `refusal` or `lacks_ancestor`.
    pub(crate) fn note_risk(
        &mut self,
        (slot, shown): (RecordSlot, &Shown),
        (refusal, lacks_ancestor): (Option<&Refusal>, bool),
        cx: &Context<'_>,
    ) {
        let record = &shown.record;
        let is_plain_payment = !record.kind().is_by_courier() && record.memo.is_none();
        if is_plain_payment || !record.submitter.is_named() {
            return;
        }
        let own_hazard = match refusal {
            _ if lacks_ancestor => Some(Hazard::MissingAncestor),
            Some(it) if is_for_the_floor(it) && it.conflicts.is_empty() => None,
            Some(it) if it.reason.is_fee() || !it.conflicts.is_empty() => Some(Hazard::Rival),
            refusal => refusal.map(|_| Hazard::Refused),
        };
        if self.risks.is_empty() {
            self.risks.follow_price(cx.saving_price.into(), 1, cx.clock.now);
        }
        self.assess((slot, shown), own_hazard, cx);
    }

    /// Does one slice, if it is time.
    pub(crate) fn review_risks(&mut self, cx: &Context<'_>) {
        let now = cx.clock.now;
        if now < self.risks.poll_timeout() {
            return;
        }
        let is_done = self.risks.follow_price(cx.saving_price.into(), PASSED_PER_SLICE, now)
            & (0..WARNINGS_PER_SLICE).any(|_| !self.check_deadline(cx) && !self.check_line(cx));
        if is_done {
            let turn = self.risks.in_turn(self.risks.review.revisited).take(REVISITS_PER_PERIOD);
            let turn = Vec::from_iter(turn);
            self.risks.review.revisited = turn.get(REVISITS_PER_PERIOD - 1).copied();
            turn.into_iter().for_each(|(_, slot)| self.reassess(slot, cx));
            self.risks.review.next_at = now + PERIOD;
        }
    }

    /// Asks the pool and the builders' answers again, if the record is in memory.
    pub(super) fn reassess(&mut self, slot: RecordSlot, cx: &Context<'_>) {
        if let Some((old, shown)) = self.risks.standing(slot).zip(self.records.cache.get(slot)) {
            self.assess((slot, &shown.clone()), old.own_hazard, cx);
        }
    }

    fn assess(
        &mut self,
        (slot, Shown { record, rung, txs, .. }): (RecordSlot, &Shown),
        own_hazard: Option<Hazard>,
        cx: &Context<'_>,
    ) {
        let climb = self.ladders.get(slot);
        if climb.is_some_and(|climb| climb.is_goal_confirmed) {
            return self.risks.remove(slot);
        }
        let pooled = pooled_feerate((record, *rung), txs, cx);
        let hazard = match self.records.cache.majority(slot) {
            // A relay's pool may have a rival that no builder has.
            Majority::Holds => None,
            Majority::HoldsRival => Some(Hazard::Rival),
            Majority::Refuses => own_hazard.or(Some(Hazard::Refused)),
            Majority::Unknown | Majority::Disputes => own_hazard.filter(|_| pooled.is_none()),
        };
        let deadline_height = climb.map(|it| it.deadline_height).or_else(|| record.due_height(cx));
        let bid = pooled.map_or(record.priority_of(*rung), Priority::from);
        let is_heeded = deadline_height.is_some() || record.memo.is_some();
        let standing = Standing { bid, own_hazard, hazard, deadline_height };
        self.risks.file((slot, &self.records.catalog[slot]), standing, is_heeded, cx.clock.now);
    }

    /// Sees to one record whose deadline the tip has crossed. Returns whether there was one.
    fn check_deadline(&mut self, cx: &Context<'_>) -> bool {
        let now = cx.clock.now;
        let Some((slot, is_passed)) = self.risks.next_crossed(cx.tip_height()) else {
            return false;
        };
        let record = self.records.get(slot).ok().filter(|_| is_passed);
        let Some((record, old)) = record.zip(self.risks.standing(slot)) else {
            self.risks.set_missed(slot, is_passed, now);
            return true;
        };
        // The block may have it or its parent, and its reconciliation be far off.
        let is_open = Outlook::of(&record, cx.pool, cx.chain).chain_status() == ChainStatus::Open;
        let deadline_height = record.due_height(cx);
        if !is_open || goal_txids(&record, 0, cx).is_some_and(|goal| goal.is_empty()) {
            self.risks.remove(slot);
        } else if deadline_height > Some(cx.tip_height()) {
            let entry = &self.records.catalog[slot];
            self.risks.file((slot, entry), Standing { deadline_height, ..old }, true, now);
        } else {
            self.risks.set_missed(slot, true, now);
            self.warn((slot, &record), EventKind::MissedDeadline, "has missed its deadline", cx);
        }
        true
    }

    /// Warns of one record that has come to be at risk, if it still is. Returns whether one was due.
    fn check_line(&mut self, cx: &Context<'_>) -> bool {
        let since = cx.clock.now.earlier_by(GRACE);
        let Some(slot) = self.risks.next_in_line(since) else { return false };
        self.reassess(slot, cx);
        if self.risks.take_warning(slot, cx.tip_height())
            && let Ok(record) = self.records.get(slot)
        {
            self.warn((slot, &record), EventKind::AtRisk, "would not make the next block", cx);
        }
        true
    }

    fn warn(
        &mut self,
        (slot, record): (RecordSlot, &Record),
        kind: fn(Box<Warning>) -> EventKind,
        what: &str,
        cx: &Context<'_>,
    ) {
        let Some(warning) = self.warning_of(slot, record) else { return };
        let (tip_height, (height, lines)) = (cx.tip_height(), &mut self.risks.review.logged);
        *lines = if std::mem::replace(height, tip_height) == tip_height { *lines + 1 } else { 1 };
        if *lines <= LOGGED_PER_BLOCK {
            tracing::warn!(
                txid = record.txids(self.ladders.shown(slot)).last().map(tracing::field::display),
                account = record.submitter.account(),
                label = warning.label.as_ref().map(|label| label.as_str()),
                reason = warning.hazard.as_str(),
                deadline_height = warning.deadline_height,
                "a saved package {what}"
            );
        } else if *lines == LOGGED_PER_BLOCK + 1 {
            tracing::warn!("more saved packages are at risk: call listatrisk");
        }
        // A wallet that knows nothing of memos may take every event for a change of state.
        if record.memo.is_some() {
            self.emit(slot, record, kind(Box::new(warning)));
        }
    }

    pub(super) fn warning_of(&self, slot: RecordSlot, record: &Record) -> Option<Warning> {
        let deadline_height = self.risks.standing(slot)?.deadline_height;
        Some(Warning { label: record.label(), hazard: self.risks.hazard(slot)?, deadline_height })
    }
}

impl Record {
    /// Its deadline on this chain. A parent that has yet to confirm counts as being in the next block.
    pub(crate) fn due_height(&self, cx: &Context<'_>) -> Option<u32> {
        let deadline = self.memo.as_ref().and_then(|memo| memo.deadline);
        let counted = || self.armed_deadline_height(cx.tip_height(), &Reached::of(cx.chain));
        match (self.deadline_height(), deadline) {
            (Some(height), _) => counted().or(Some(height)),
            (_, Some(Deadline::Height(height))) => Some(height),
            (_, Some(Deadline::Blocks(_))) => {
                counted().or_else(|| Some(self.fuse.as_ref()?.counted_from(&[], 0)))
            }
            (None, None) => None,
        }
    }
}

/// The worst chunk that has any of a record's goal, if all of that is pooled. `txs` are what is unconfirmed of its rung.
pub(super) fn pooled_feerate(
    (record, rung): (&Record, usize),
    txs: &[Tx],
    cx: &Context<'_>,
) -> Option<FeeRate> {
    let worse = |worst: Option<FeeRate>, txid| {
        let chunk = cx.pool.chunk_feerate(cx.pool.key_of(&txid)?)?;
        Some(Some(worst.map_or(chunk, |worst| worst.lower(chunk))))
    };
    match goal_txids(record, rung, cx) {
        Some(goal) => goal.into_iter().try_fold(None, worse)?,
        None => txs.iter().map(Tx::txid).try_fold(None, worse)?,
    }
}
