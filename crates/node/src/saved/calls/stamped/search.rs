//! Finds a record's [`Relations`] by what each call has seen, and the records that its call has yet to see.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ferro_chain::{ChainView, OutPoint, Tx};
use smallvec::SmallVec;

use crate::StorageError;
use crate::saved::calls::relations::{
    Handle, Relations, live_rivals, remainders_of, spenders, value_at_start, value_now,
};
use crate::saved::catalog::{Entry, RecordSlot};
use crate::saved::context::Context;
use crate::saved::order::{Mark, Order, Stamp};
use crate::saved::reconciler::Reconciler;
use crate::saved::record::{Record, RecordKind};
use crate::saved::records::Records;
use crate::saved::supersede::supersedes;

/// A call is shown more earlier spenders of its coins than this without their being read. Else every
/// bump after a restart would read a whole loop of bumps with fresh coins.
const MAX_UNSEEN_READS: usize = 16;
/// A call takes over what other records have merely seen only while it names fewer writers than this.
/// Else one that was repeated through many restarts would push out the calls that must be ended.
const MAX_INHERITED: usize = 192;

/// Who stamped a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::saved::calls) enum Caller {
    /// Nobody, so it is later than all that this node holds, and always takes effect.
    Node,
    /// It is told of what it has not seen. The node cannot add that by itself: the call may have been
    /// on its way for long, and its client may have made those very records since.
    Gateway,
    /// It gave only a stamp, and is told of higher ones.
    Clock,
}

/// The records in a call's way, taken together.
#[derive(Debug, Default, PartialEq, Eq)]
pub(in crate::saved::calls) struct Obstacles {
    /// The highest of theirs.
    pub stamp: Stamp,
    /// For each writer, the highest tick that they have seen.
    pub marks: BTreeMap<u64, u64>,
    /// Whether one of them is later than the call.
    pub has_seen_it: bool,
    /// Whether one of them has a stamp that the call must get above.
    is_higher: bool,
    /// The writers of the calls that saved them.
    savers: BTreeSet<u64>,
}

/// A search for one record's relations.
struct Search<'a> {
    record: &'a Record,
    /// Absent for a copy, which only has the effects that its call had.
    caller: Option<Caller>,
    records: &'a Records,
    value_sat: &'a dyn Fn(&OutPoint) -> Option<u64>,
    /// The calls that saved the record, and that no ending has seen. Merged copies have several.
    standing: SmallVec<[Mark; 1]>,
    /// Whether only `standing` is wanted.
    is_nested: bool,
    found: Relations,
    obstacles: Option<Obstacles>,
}

/// A record's relations, and what its call must have seen to take full effect, if it has not.
pub(in crate::saved::calls) fn relations_of(
    record: &Record,
    caller: Option<Caller>,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<(Relations, Option<Obstacles>), StorageError> {
    Search::new(record, caller, &reconciler.records, &|coin| value_now(coin, reconciler, cx)).run()
}

/// Those of a saved record at a start, when nothing is pooled.
pub(super) fn relations_at_start(
    record: &Record,
    records: &Records,
    chain: &dyn ChainView,
) -> Result<Relations, StorageError> {
    Ok(Search::new(record, None, records, &|coin| value_at_start(coin, records, chain)).run()?.0)
}

/// Those that abandonments alone give it.
pub(super) fn relations_to_abandonments(
    record: &Record,
    records: &Records,
) -> Result<Relations, StorageError> {
    let mut search = Search::new(record, None, records, &|_| None);
    search.find_abandonments()?;
    Ok(search.found)
}

/// The other records of the very call that saved `record`. A gateway gives a child to several nodes,
/// and only those that remember its parent save the two together. Such twins are abandoned as one.
fn twins<'a>(
    record: &'a Record,
    records: &'a Records,
    is_wanted: impl Fn(&Entry) -> bool + Copy + 'a,
) -> impl Iterator<Item = Result<(RecordSlot, Arc<Record>), StorageError>> {
    // Callers that give only a stamp can have the same mark.
    let mark = record.order.only_mark().filter(|it| it.writer != 0 && !record.is_remainder);
    let is_twin = move |it: &Entry| {
        it.mark() == mark && is_wanted(it) && !it.is_remainder && it.id != record.id()
    };
    let child = record.names().last().filter(|_| mark.is_some());
    child.into_iter().flat_map(move |txid| records.named(txid, is_twin))
}

impl<'a> Search<'a> {
    fn new(
        record: &'a Record,
        caller: Option<Caller>,
        records: &'a Records,
        value_sat: &'a dyn Fn(&OutPoint) -> Option<u64>,
    ) -> Self {
        let (standing, found) = (record.order.own_marks().collect(), Relations::default());
        Self {
            record,
            caller,
            records,
            value_sat,
            standing,
            is_nested: false,
            found,
            obstacles: None,
        }
    }

    fn run(mut self) -> Result<(Relations, Option<Obstacles>), StorageError> {
        let Self { record, records, .. } = self;
        if let Some((slot, other)) = records.repeat_of(record)? {
            self.found.repeats = Some(handle(slot, records));
            // The same mark again is the same call again.
            self.meet(&other, false);
        }
        if record.kind() == RecordKind::Abandonment {
            self.find_holders()?;
        } else {
            self.find_abandonments()?;
            self.find_namesakes()?;
            self.find_rivals()?;
        }
        Ok((self.found, self.obstacles.and_then(|it| it.fitted_to(&record.order))))
    }

    fn find_holders(&mut self) -> Result<(), StorageError> {
        let Self { record, records, .. } = *self;
        let may_hold = |it: &Entry| it.kind != RecordKind::Abandonment && !it.is_abandoned;
        for found in record.names().flat_map(|txid| records.named(txid, may_hold)) {
            let (slot, holder) = found?;
            self.meet(&holder, false);
            if self.outlasts(&holder)? {
                self.found.ends.push(handle(slot, records));
                let left = remainders_of((slot, &holder), records)?;
                self.found.ends.extend(left.into_iter().map(|slot| handle(slot, records)));
                for twin in twins(&holder, records, may_hold) {
                    let (slot, twin) = twin?;
                    if !record.names().any(|txid| twin.names().any(|it| it == txid)) {
                        self.found.ends.push(handle(slot, records));
                    }
                }
            }
        }
        Ok(())
    }

    fn find_abandonments(&mut self) -> Result<(), StorageError> {
        let Self { record, records, .. } = *self;
        let is_abandonment = |it: &Entry| it.kind == RecordKind::Abandonment;
        for found in record.names().flat_map(|txid| records.named(txid, is_abandonment)) {
            let (_, abandonment) = found?;
            self.meet(&abandonment, true);
            self.found.is_abandoned |= abandonment.order.has_seen(&record.order);
            self.count_ending(&abandonment);
        }
        let twin = twins(record, records, |it| it.is_abandoned).next().transpose()?;
        self.found.is_abandoned |= twin.is_some();
        self.found.is_superseded &= !self.found.is_abandoned;
        Ok(())
    }

    /// A status is that of the highest stamp, so a call must get above the earlier holders of its
    /// members even if its clock is behind theirs.
    fn find_namesakes(&mut self) -> Result<(), StorageError> {
        let Self { record, records, caller, .. } = *self;
        if caller.is_none_or(|it| it == Caller::Clock) || self.has_risen() {
            return Ok(());
        }
        let is_ahead = |it: &Entry| {
            it.is_wanted() && it.stamp >= record.stamp && it.submitter == record.submitter
        };
        for found in record.names().filter_map(|txid| records.named(txid, is_ahead).next()) {
            let (_, other) = found?;
            if !other.order.has_seen(&record.order) {
                self.meet(&other, false);
            }
        }
        Ok(())
    }

    fn find_rivals(&mut self) -> Result<(), StorageError> {
        let Self { record, records, caller, value_sat, .. } = *self;
        let spenders = |coin: OutPoint| spenders(coin, &records.catalog);
        let all_spenders = || record.submitted_txs().flat_map(Tx::outpoints).flat_map(spenders);
        // Nearly always nobody else spends its coins.
        if all_spenders().next().is_none() {
            return Ok(());
        }
        // One that it has seen cannot end it, unless it was another of its calls that saw that.
        let is_merged = record.order.only_mark().is_none();
        let unseen = all_spenders().filter(|(_, it)| is_merged || !it.is_seen_by(&record.order));
        let mut unseen: BTreeMap<RecordSlot, &Entry> = unseen.collect();
        self.meet_crowd(&mut unseen);
        let live = live_rivals(record, &records.catalog);
        let idle = unseen.keys().filter(|slot| !live.contains(slot));
        for slot in live.iter().chain(idle).copied() {
            if caller.is_none() && self.found.is_superseded && !live.contains(&slot) {
                break;
            }
            let other = records.get(slot)?;
            let [saw, was_seen] = [(record, &*other), (&other, record)]
                .map(|(later, earlier)| later.order.has_seen(&earlier.order));
            if (!saw || is_merged && !was_seen) && supersedes(&other, record, value_sat) {
                self.meet(&other, false);
                self.found.is_superseded |= was_seen;
                if record.order.own_marks().any(|mark| other.order.reaches(mark)) {
                    self.found.superseded_by.get_or_insert(handle(slot, records));
                }
                self.count_ending(&other);
            }
            if supersedes(record, &other, value_sat) {
                self.meet(&other, true);
                if !was_seen && live.contains(&slot) && self.outlasts(&other)? {
                    self.found.ends.push(handle(slot, records));
                }
            }
        }
        Ok(())
    }

    /// Takes note of a record that ends those of this one's calls that it has seen.
    fn count_ending(&mut self, ending: &Record) {
        let was_standing = !self.standing.is_empty();
        self.standing.retain(|mark| !ending.order.reaches(*mark));
        self.found.is_superseded |= was_standing && self.standing.is_empty();
    }

    /// Whether the record has seen each call of `other` that no other ending has.
    fn outlasts(&mut self, other: &Record) -> Result<bool, StorageError> {
        let order = &self.record.order;
        // A direct call is later than all that the node holds, even if it has no room to say so.
        let has_seen =
            order.has_seen(&other.order) || self.caller == Some(Caller::Node) && order.is_full();
        if has_seen || self.is_nested || !other.order.own_marks().any(|mark| order.reaches(mark)) {
            return Ok(has_seen);
        }
        self.found.ends_a_part = true;
        let mut search = Search::new(other, None, self.records, self.value_sat);
        search.is_nested = true;
        search.find_abandonments()?;
        search.find_rivals()?;
        Ok(search.standing.iter().all(|mark| order.reaches(*mark)))
    }

    /// Puts the earlier of these in a call's way, and takes them out, if they are too many to read.
    fn meet_crowd(&mut self, unseen: &mut BTreeMap<RecordSlot, &Entry>) {
        let Record { stamp, order, .. } = self.record;
        let Some(own) = order.only_mark().filter(|_| self.caller.is_some()) else { return };
        let earlier =
            |it: &Entry| it.mark().filter(|mark| it.stamp < *stamp && mark.writer != own.writer);
        let marks: Vec<Mark> = unseen.values().filter_map(|it| earlier(it)).collect();
        if marks.len() > MAX_UNSEEN_READS && order.clone().learn(marks.iter().copied()) {
            let obstacles = self.obstacles.get_or_insert_default();
            obstacles.savers.extend(marks.iter().map(|it| it.writer));
            obstacles.add(Stamp::default(), marks.into_iter());
            unseen.retain(|_, it| earlier(it).is_none());
        }
    }

    /// Puts a related record in a call's way, if the call has not seen all that the record has. Two
    /// callers that trust their clocks can have the same mark, and `wins_tie` is for that.
    fn meet(&mut self, other: &Record, wins_tie: bool) {
        let order: &Order = &self.record.order;
        let Some(own) = order.only_mark().filter(|_| self.caller.is_some()) else { return };
        let tick = other.order.tick_of(own.writer);
        let has_seen_it = tick > Some(own.tick) || wins_tie && tick == Some(own.tick);
        // It may know of the record only by hearsay, which carries no stamp.
        let is_below = other.stamp > self.record.stamp && !self.has_risen();
        if has_seen_it || is_below || order.clone().learn(other.order.marks()) {
            let obstacles = self.obstacles.get_or_insert_default();
            obstacles.add(other.stamp, other.order.marks());
            obstacles.savers.extend(other.order.own_marks().map(|it| it.writer));
            obstacles.has_seen_it |= has_seen_it;
            obstacles.is_higher |= is_below;
        }
    }

    /// Whether the call has been told of higher stamps. That is done only once, or a busy parent could
    /// keep it trying.
    fn has_risen(&self) -> bool {
        self.record.order.only_mark().is_some_and(|own| self.record.stamp.0 > own.tick)
    }
}

impl Obstacles {
    /// Leaves out the oldest marks that saved none of them, if a call with this `order` lacks the room.
    /// `None` if only those were in its way.
    fn fitted_to(mut self, order: &Order) -> Option<Self> {
        let new = self.marks.iter().filter(|(writer, _)| order.tick_of(**writer).is_none());
        let excess = (order.marks().count() + new.clone().count()).saturating_sub(MAX_INHERITED);
        if excess == 0 {
            return Some(self);
        }
        let inherited = new.filter(|(writer, _)| !self.savers.contains(writer));
        let inherited = BTreeSet::from_iter(inherited.map(|(writer, tick)| (*tick, *writer)));
        inherited.iter().take(excess).for_each(|(_, writer)| _ = self.marks.remove(writer));
        let marks = self.marks.iter().map(|(&writer, &tick)| Mark { writer, tick });
        (self.has_seen_it || self.is_higher || order.clone().learn(marks)).then_some(self)
    }

    fn add(&mut self, stamp: Stamp, marks: impl Iterator<Item = Mark>) {
        self.stamp = self.stamp.max(stamp);
        for Mark { writer, tick } in marks {
            let highest = self.marks.entry(writer).or_default();
            *highest = tick.max(*highest);
        }
    }
}

fn handle(slot: RecordSlot, records: &Records) -> Handle {
    Handle::of(slot, &records.catalog)
}
