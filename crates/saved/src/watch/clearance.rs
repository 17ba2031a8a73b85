//! Holds back a row that [claims a slot](super::claims) until it is sure that no higher sequence has ended it.
//!
//! Any other row fires at each member, since a late justice loses more than a needless one. An old state loses the whole
//! channel. So it fires only at a node that has lost no records, and in a group only at the leader, once a majority has
//! said after the row came due that it still leads, and has logged its [`Release`] for the next leader to find.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_wire::Moment;

use super::claims::Release;
use super::request::{Source, Step, WatchChange};
use super::row::Stamped;
use super::slots::RowSlot;
use super::table::Table;
use crate::context::Context;
use crate::reconciler::Reconciler;

/// How often a node that holds rows back looks whether it may ask.
const PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Clearance {
    /// The rows that are due, each with its serial and the round that must be confirmed for it.
    held: BTreeMap<RowSlot, (u64, u64)>,
    /// How many rounds have begun, and the last that was confirmed.
    rounds: (u64, u64),
    /// The token and the round of each question that is open. A leader has only a few.
    asked: BTreeMap<u64, u64>,
    /// What the log lacks for the held rows.
    unlogged: BTreeMap<RowSlot, Release>,
    next_at: Moment,
}

impl Clearance {
    /// Whether a row that is due may fire now. If not, it is woken again. Its release is given if no log has that.
    pub fn clears(
        &mut self,
        (slot, serial): (RowSlot, u64),
        unlogged: Option<Release>,
        is_sure: bool,
        cx: &Context<'_>,
    ) -> bool {
        let (begun, confirmed) = self.rounds;
        let held = self.held.remove(&slot).filter(|(own, _)| *own == serial);
        let is_agreed = unlogged.is_none() && held.is_some_and(|(_, it)| it <= confirmed);
        let is_clear = is_sure && (cx.log.is_none() || is_agreed);
        self.unlogged.extend(unlogged.filter(|_| is_sure && !is_clear).map(|it| (slot, it)));
        self.held.extend((!is_clear).then_some((slot, (serial, begun + 1))));
        is_clear
    }

    /// Asks for the rows that are held, if this node could fire them.
    pub fn run_slice(&mut self, table: &mut Table, reconciler: &Reconciler, cx: &mut Context<'_>) {
        if cx.clock.now < self.poll_timeout() {
            return;
        }
        self.next_at = cx.clock.now + PERIOD;
        self.held.retain(|slot, _| table.claimants.contains(*slot) && !table.fired.contains(*slot));
        if !is_sure(reconciler, cx) {
            return self.asked.clear();
        }
        self.rounds.0 += 1;
        match cx.log.as_mut() {
            Some(log) => _ = self.asked.insert(log.confirm(), self.rounds.0),
            None => {
                std::mem::take(&mut self.held).into_keys().for_each(|it| table.woken.insert(it))
            }
        }
    }

    /// The change that logs the releases. If it fails, the next round asks for them again.
    pub fn poll_releases(
        &mut self,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Option<WatchChange> {
        let stamp = || Some(reconciler.records.store.stamps.take(cx.clock));
        let add = |release: Release| Step::Add(Stamped(release.into_item(), stamp()), None);
        let releases = std::mem::take(&mut self.unlogged);
        (!releases.is_empty())
            .then(|| WatchChange::of(Source::Node, releases.into_values().map(add)))
    }

    pub fn handle_confirmed(&mut self, token: u64, table: &mut Table) {
        if let Some((_, round)) = self.asked.extract_if(..=token, |_, _| true).last() {
            self.rounds.1 = round;
            let cleared = self.held.iter().filter(|(_, (_, own))| *own <= round);
            cleared.for_each(|(slot, _)| table.woken.insert(*slot));
        }
    }

    /// The row is no longer due, after a reorganization.
    pub fn forget(&mut self, slot: RowSlot) {
        self.held.remove(&slot);
        self.unlogged.remove(&slot);
    }

    pub fn poll_timeout(&self) -> Moment {
        if self.held.is_empty() { Moment::NEVER } else { self.next_at }
    }
}

/// Whether this node has every arming that was acknowledged, unless it has just been deposed.
pub(super) fn is_sure(reconciler: &Reconciler, cx: &Context<'_>) -> bool {
    let leads = |log: &dyn crate::Log| log.may_judge() && log.is_complete() && !log.has_left_out();
    reconciler.incomplete.is_none() && cx.log.as_deref().is_none_or(leads)
}
