//! The armed rows in the entries that a member without a leader has not applied.
//!
//! The leader may have acknowledged them just before it died, and nobody can tell. So a sole survivor fires
//! them all. They stay out of the table, since the next leader may overwrite their entries.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_wire::Moment;

use super::codec::Codec;
use super::deadline::count_start;
use super::entry::Entry;
use super::parents::Parents;
use super::row::{Item, Row};
use super::slots::RowSlot;
use super::table::Table;
use crate::calls::Calls;
use crate::calls::firing::Standing;
use crate::context::Context;
use crate::log::Log;
use crate::reached::Reached;
use crate::reconciler::Reconciler;

/// They are few, so they need no index. Each is checked this often.
const PERIOD: Duration = Duration::from_millis(100);
const CHECKS_PER_SLICE: usize = 64;

#[derive(Default)]
pub(super) struct Unapplied {
    /// Absent while there is a leader, and until the log has been read.
    rows: Option<BTreeMap<RowSlot, Row>>,
    /// Where and when the round through them goes on.
    round: (RowSlot, Moment),
}

impl Unapplied {
    pub fn poll_timeout(&self) -> Moment {
        let has_rows = self.rows.as_ref().is_some_and(|rows| !rows.is_empty());
        if has_rows { self.round.1 } else { Moment::NEVER }
    }

    pub fn run_slice(
        &mut self,
        table: &Table,
        calls: &mut Calls,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        let Some(log) =
            cx.log.as_deref().filter(|log| log.leader().is_none() && !cx.is_restrained())
        else {
            return *self = Self::default();
        };
        let rows = self.rows.get_or_insert_with(|| armed_rows(log));
        if cx.clock.now < self.round.1 {
            return;
        }
        let mut slots = rows.range(self.round.0..).map(|(slot, _)| *slot);
        let due = Vec::from_iter(slots.by_ref().take(CHECKS_PER_SLICE));
        let next = slots.next().map(|slot| (slot, cx.clock.now));
        self.round = next.unwrap_or((RowSlot::default(), cx.clock.now + PERIOD));
        for slot in due {
            if fire_if_due(&rows[&slot], table, calls, reconciler, cx)
                .is_some_and(|it| it != Standing::Needed)
            {
                rows.remove(&slot);
            }
        }
    }
}

/// Those that the entries would add, and not remove again. One that claims a slot needs a leader, and a restored close
/// is held.
fn armed_rows(log: &dyn Log) -> BTreeMap<RowSlot, Row> {
    let entries = log.unapplied().into_iter().filter_map(|(_, bytes)| Entry::decode(&bytes).ok());
    let last = BTreeMap::from_iter(entries.flat_map(|entry| entry.rows));
    let may_fire = |row: &Row| {
        row.item
            .armed()
            .is_some_and(|it| it.memo.claim.is_none() && !(row.is_copy && it.is_close()))
    };
    let lent = Vec::from_iter(last.values().flatten().filter_map(|row| row.item.lent()));
    let with_ancestors = |mut row: Row| {
        if let Item::Armed(armed) = &mut row.item
            && !armed.loans.is_empty()
        {
            let own = lent.iter().filter(|it| it.owner == armed.owner);
            armed.ancestors = own.map(|it| it.tx.clone()).collect();
        }
        row
    };
    let armed = |(slot, row): (&RowSlot, &Option<Row>)| {
        Some((*slot, with_ancestors(row.clone().filter(may_fire)?)))
    };
    last.iter().filter_map(armed).collect()
}

/// If its time has come, returns how it stood before.
fn fire_if_due(
    row: &Row,
    table: &Table,
    calls: &mut Calls,
    reconciler: &mut Reconciler,
    cx: &mut Context<'_>,
) -> Option<Standing> {
    let armed = row.item.armed()?;
    let arming = armed.open().ok()?;
    let parents = Parents::of((&arming, armed), table, reconciler, cx).ok()?.tried(cx);
    if !parents.missing.is_empty()
        || parents.is_unjudged
        || arming.lock(&*Reached::of(cx.chain)).is_some()
    {
        return None;
    }
    let start = armed.blocks().map(|_| count_start((&arming, armed), &parents, cx));
    let mut fired = row.fired(armed, arming, row.judged_at + 1);
    fired.fuse.start = start.unwrap_or_default();
    fired.twins.extend(parents.borrowed);
    let standing = fired.standing(reconciler, cx).ok()?;
    if standing == Standing::Needed {
        calls.fire(fired, reconciler, cx).ok()?;
    }
    Some(standing)
}
