//! Works out which stamps are in an import's way, and what they must become.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use crate::StorageError;
use crate::catalog::{Entry, RecordSlot};
use crate::fork::{Lift, Ties};
use crate::record::{Record, Timestamp};
use crate::records::Records;
use crate::watch::{RowHandle, Watcher};

/// A lift leaves this much room above its import, for the next ones of the same family.
const HEADROOM_US: u64 = 500_000;
/// Lifted stamps follow one another, so they reach none that is this much higher than the first.
const REACH_US: u64 = 60_000_000;
/// About 4 ms of the main loop, in lookups and reads.
const EFFORT_PER_SLICE: usize = 4_096;

/// An imported record or row, which the calls after `fork` must follow.
pub(super) struct Newcomer {
    pub stamp: Timestamp,
    pub fork: u64,
    pub ties: Ties,
    /// If it has fired and is wanted, the stamp of its own row, whose place it takes.
    pub armed_at: Option<Timestamp>,
}

/// What holds a stamp.
#[derive(Clone)]
pub(super) enum Holder {
    Record(Arc<Record>),
    Row(RowHandle),
}

/// The lifts of one family, lowest first. Taken from the end, none changes the order of any two stamps.
pub(super) type Plan = Vec<(Lift, Holder)>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Record(RecordSlot),
    Row(RowHandle),
}

/// A record or a row, and those of its stamps that are from after the fork.
struct Kin {
    place: Place,
    holder: Holder,
    stamps: Vec<Timestamp>,
    ties: Ties,
}

/// Makes one slice of plans, no two of which touch the same family.
pub(super) struct Planner<'a> {
    records: &'a Records,
    watcher: &'a Watcher,
    planned: BTreeSet<Place>,
    effort: usize,
    pub plans: Vec<Plan>,
}

impl<'a> Planner<'a> {
    pub fn new(records: &'a Records, watcher: &'a Watcher) -> Self {
        Self { records, watcher, planned: BTreeSet::new(), effort: 0, plans: Vec::new() }
    }

    pub fn is_spent(&self) -> bool {
        self.effort >= EFFORT_PER_SLICE
    }

    /// Returns whether any stamp is in the way. It then plans their lifts, unless another plan must go first.
    pub fn must_wait(&mut self, newcomer: &Newcomer) -> Result<bool, StorageError> {
        let Newcomer { stamp, fork, ties, armed_at } = newcomer;
        // No clock gives a stamp that nothing can follow.
        let Some(reach) = stamp.0.checked_add(HEADROOM_US + REACH_US) else { return Ok(false) };
        let mut open = self.kin(ties, *fork, &(Timestamp(0)..=*stamp), &BTreeSet::new())?;
        open.retain(|kin| {
            matches!(kin.place, Place::Record(_)) || kin.stamps != armed_at.as_slice()
        });
        let mut family = BTreeSet::from_iter(open.iter().map(|kin| kin.place));
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        while let Some(Kin { place, holder, stamps, ties }) = open.pop() {
            if self.planned.contains(&place) {
                return Ok(true);
            }
            let stamps = BTreeSet::from_iter(stamps);
            let above = *stamps.first().expect("it has one in the way")..=Timestamp(reach);
            let later = self.kin(&ties, *fork, &above, &family)?;
            family.extend(later.iter().map(|kin| kin.place));
            open.extend(later);
            stamps.into_iter().for_each(|it| holders.entry(it).or_default().push(holder.clone()));
        }
        let (mut plan, mut to) = (Plan::new(), Timestamp(stamp.0 + HEADROOM_US));
        for (from, mut holders) in holders {
            to = to.next().max(from);
            // A row above its record would fire again, and a record above its remainder would leave another.
            holders.sort_by_key(|holder| match holder {
                Holder::Row(_) => None,
                Holder::Record(record) => Some(record.is_remainder),
            });
            let lift = (from < to).then_some(Lift { from, to, fork: *fork });
            plan.extend(holders.into_iter().filter_map(|holder| Some((lift?, holder))));
        }
        self.planned.extend(&family);
        self.plans.extend((!plan.is_empty()).then_some(plan));
        Ok(!family.is_empty())
    }

    /// Those that are not `known`, and that a call or a firing after `fork` has given a stamp in `span`.
    fn kin(
        &mut self,
        ties: &Ties,
        fork: u64,
        span: &RangeInclusive<Timestamp>,
        known: &BTreeSet<Place>,
    ) -> Result<Vec<Kin>, StorageError> {
        let (records, catalog, mut kin) = (self.records, &self.records.catalog, Vec::new());
        let found = ties.records.iter().flat_map(|subject| catalog.find(*subject));
        let found = found.filter(|(slot, entry)| {
            catalog.is_made_after(fork, entry)
                && entry.timestamp >= *span.start()
                && !known.contains(&Place::Record(*slot))
        });
        let slots = BTreeSet::from_iter(found.map(|(slot, _)| slot));
        let mut rows = self.watcher.rows_tied_by(ties);
        rows.retain(|row| !known.contains(&Place::Row(*row)));
        self.effort += 1 + slots.len() + rows.len();
        for slot in slots {
            let record = records.get(slot)?;
            let stamps = self.stamps_after(fork, slot, &record)?;
            if stamps.iter().any(|stamp| span.contains(stamp)) {
                let (place, ties) = (Place::Record(slot), Ties::of(&record));
                kin.push(Kin { place, holder: Holder::Record(record), stamps, ties });
            }
        }
        for row in rows {
            if let Some((stamp, ties)) = row.if_called_after(fork, span, records)? {
                let (place, holder) = (Place::Row(row), Holder::Row(row));
                kin.push(Kin { place, holder, stamps: vec![stamp], ties });
            }
        }
        Ok(kin)
    }

    /// A remainder has the stamps of its record, which alone knows the indices of their calls.
    fn stamps_after(
        &self,
        fork: u64,
        slot: RecordSlot,
        record: &Arc<Record>,
    ) -> Result<Vec<Timestamp>, StorageError> {
        let catalog = &self.records.catalog;
        let is_whole = |entry: &Entry| !entry.is_remainder && entry.timestamp == record.timestamp;
        let name = record.names().next().filter(|_| record.is_remainder);
        let whole = name.and_then(|txid| self.records.named(txid, is_whole).next()).transpose()?;
        let (slot, record) = whole.unwrap_or_else(|| (slot, record.clone()));
        let entry = &catalog[slot];
        let is_after = catalog.is_made_after(fork, entry)
            && (!record.is_remainder || record.call_index(entry, catalog) > fork);
        Ok(if is_after { record.stamps_after(fork, entry, catalog) } else { Vec::new() })
    }
}
