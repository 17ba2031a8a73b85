//! Holds back a row that [claims a slot](super::claims) until it is sure that no higher sequence has ended it.
//!
//! Any other row fires at each member, since a late justice loses more than a needless one. A close does not while
//! the member is [known to be old](crate::Log::is_behind_witness). An old state loses the whole
//! channel. So it fires only if it is not [held](super::holds), and in a group only at the leader, once a majority has
//! said after the row came due that it still leads. Its slot is first [marked](super::shown), for the next leader or the
//! next start to find.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_wire::Moment;

use super::request::{Source, Step, WatchChange};
use super::row::Stamped;
use super::slots::RowSlot;
use super::table::Table;
use crate::context::Context;
use crate::reconciler::Reconciler;

/// How often a node that holds rows back looks whether it may ask.
const PERIOD: Duration = Duration::from_millis(100);
/// How long a lone node waits for a mark to be written. A failed disk must not stop a close.
const PATIENCE: Duration = Duration::from_millis(500);
/// A close that is due for longer is reported as held back. An election takes less.
const ALARM_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Clearance {
    /// The rows that are due.
    due: BTreeMap<RowSlot, Due>,
    /// How many rounds have begun, and the last that was confirmed.
    rounds: (u64, u64),
    /// The token and the round of each question that is open. A leader has only a few.
    asked: BTreeMap<u64, u64>,
    /// The rows whose slots are to be marked, with their serials.
    unmarked: BTreeMap<RowSlot, u64>,
    next_at: Moment,
    /// When the table's [unwritten marks](Table::unwritten_marks) are next tried.
    marks_at: Moment,
}

/// What would tell the next leader, or the next start, that a state has fired.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trace {
    Mark,
    /// Its row, which the chain alone makes due. That is enough for a lone node whose disk takes no mark.
    DueRow,
    Nothing,
}

#[derive(Clone, Copy)]
struct Due {
    serial: u64,
    /// The one that must be confirmed for it.
    round: u64,
    since: Moment,
    /// Since when it has waited only for its mark.
    sure_since: Moment,
}

impl Clearance {
    /// Whether a row that is due may fire now. If not, it is woken again.
    pub fn clears(
        &mut self,
        (slot, serial): (RowSlot, u64),
        trace: Trace,
        is_sure: bool,
        cx: &Context<'_>,
    ) -> bool {
        let ((begun, confirmed), is_marked) = (self.rounds, trace == Trace::Mark);
        let due = self.due.remove(&slot).filter(|due| due.serial == serial);
        let since = due.map_or(cx.clock.now, |due| due.since);
        let sure_since = due.filter(|_| is_sure).map_or(cx.clock.now, |due| due.sure_since);
        let is_clear = is_sure
            && match cx.log {
                Some(_) => is_marked && due.is_some_and(|due| due.round <= confirmed),
                None => {
                    is_marked || trace == Trace::DueRow && sure_since + PATIENCE <= cx.clock.now
                }
            };
        if is_sure && !is_marked {
            self.mark(slot, serial);
        }
        self.due.extend(
            (!is_clear).then_some((slot, Due { serial, round: begun + 1, since, sure_since })),
        );
        is_clear
    }

    /// Has the slot of this row marked. If that fails, it must be asked for again.
    pub fn mark(&mut self, slot: RowSlot, serial: u64) {
        self.unmarked.insert(slot, serial);
    }

    /// The rows from `start` on that should have fired long ago.
    pub fn stalled(&self, start: RowSlot) -> impl Iterator<Item = RowSlot> {
        let due = self.due.range(start..).filter(|(_, due)| due.since + ALARM_AFTER < self.next_at);
        due.map(|(slot, _)| *slot)
    }

    /// A lone node has written some marks.
    pub fn handle_marked(&mut self) {
        self.next_at = Moment::START;
    }

    /// Asks for the rows that are held, if this node could fire them.
    pub fn run_slice(&mut self, table: &mut Table, reconciler: &Reconciler, cx: &mut Context<'_>) {
        if cx.clock.now < self.poll_timeout() {
            return;
        }
        self.next_at = cx.clock.now + PERIOD;
        self.due.retain(|slot, _| table.closes.contains(*slot) && !table.fired.contains(*slot));
        if !is_sure(reconciler, cx) {
            return self.asked.clear();
        }
        self.rounds.0 += 1;
        match cx.log.as_mut() {
            Some(log) => _ = self.asked.insert(log.confirm(), self.rounds.0),
            None => self.due.keys().for_each(|slot| table.woken.insert(*slot)),
        }
    }

    /// The change that writes the marks which rows and records call for.
    pub fn poll_marks(
        &mut self,
        table: &mut Table,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Option<WatchChange> {
        let rows = std::mem::take(&mut self.unmarked).into_iter();
        let mut steps = Vec::from_iter(rows.map(|(slot, serial)| Step::Show { slot, serial }));
        if !table.unwritten_marks.is_empty() && self.marks_at <= cx.clock.now {
            self.marks_at = cx.clock.now + PERIOD;
            let (store, mut marks) =
                (&reconciler.records.store, std::mem::take(&mut table.unwritten_marks));
            marks.retain(|_, mark| mark.is_written(table, store) != Ok(true));
            let stamp = || Some(store.stamps.take(cx.clock));
            let may_write = cx.log.as_deref().is_none_or(|log| log.may_judge());
            let items = marks.values().filter(|_| may_write).map(|mark| mark.into_item());
            steps.extend(items.map(|item| Step::Add(Stamped(item, stamp()), None)));
            table.unwritten_marks = marks;
        }
        (!steps.is_empty()).then(|| WatchChange::of(Source::Node, steps))
    }

    pub fn handle_confirmed(&mut self, token: u64, table: &mut Table) {
        if let Some((_, round)) = self.asked.extract_if(..=token, |_, _| true).last() {
            self.rounds.1 = round;
            let cleared = self.due.iter().filter(|(_, due)| due.round <= round);
            cleared.for_each(|(slot, _)| table.woken.insert(*slot));
        }
    }

    /// The row is no longer due, after a reorganization, or is held.
    pub fn forget(&mut self, slot: RowSlot) {
        if self.due.remove(&slot).is_some() {
            self.unmarked.remove(&slot);
        }
    }

    pub fn poll_timeout(&self) -> Moment {
        if self.due.is_empty() { Moment::NEVER } else { self.next_at }
    }

    /// When [`poll_marks`](Self::poll_marks) may have something.
    pub fn marks_timeout(&self, table: &Table) -> Moment {
        match (self.unmarked.is_empty(), table.unwritten_marks.is_empty()) {
            (false, _) => Moment::START,
            (true, false) => self.marks_at,
            (true, true) => Moment::NEVER,
        }
    }
}

/// Whether a member has every arming that its group can have, unless it has just been deposed.
pub(super) fn is_sure(reconciler: &Reconciler, cx: &Context<'_>) -> bool {
    let leads = |log: &dyn crate::Log| log.may_judge() && log.is_complete() && !log.has_left_out();
    cx.log.as_deref().is_none_or(|log| leads(log) && reconciler.incomplete.is_none())
}
