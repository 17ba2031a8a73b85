//! Fills the catalog from the disk, at a start. No record is judged yet, so this costs no more than
//! decoding them.

use std::collections::BTreeMap;
use std::sync::Arc;

use ferro_chain::{ChainView, Tx, Txid};
use ferro_wire::WireError;

use super::catalog::{Entry, RecordSlot};
use super::disk::format::{
    APPLIED_KEY, Body, FIRST_SHARED_KEY, RecordState, STARTUP_INDEX_KEY, Serial,
};
use super::disk::legacy::{self, OldRecord};
use super::event::Ending;
use super::limits::{MAX_TXS, shed_excess};
use super::reconciler::Reconciler;
use super::records::Records;
use super::startup_index::StartupIndex;
use super::watch::{self, Watcher};
use crate::StorageError;

/// Saved records that cannot be read. The node refuses to start rather than skip one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LoadError {
    /// The store failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// The store gave bytes that are not a record.
    #[error(
        "the saved package under key {key} is damaged, or was written by another version: {cause}"
    )]
    Damaged {
        /// Its key in the store.
        key: u64,
        /// What is wrong with it.
        cause: WireError,
    },
    /// They are shared with a group that the settings do not name.
    #[error(
        "this data directory is that of a group's member: give the node its [group] again. To leave \
         the group, back up the member, and restore that to an empty node"
    )]
    OfMember,
}

struct Loader<'a> {
    reconciler: &'a mut Reconciler,
    /// The last record, until it is known whether a record state follows it.
    last: Option<Unfinished>,
    /// Every record so far, in order.
    slots: Vec<(Serial, RecordSlot)>,
    /// The records that were repeated, each with its repeat.
    replaced: Vec<(Serial, RecordSlot)>,
    ended: Vec<(RecordSlot, Ending)>,
    /// The ancestors that were taken out of records which an older program let grow too large.
    shed: BTreeMap<Txid, Tx>,
    startup_index: StartupIndex,
}

enum Unfinished {
    Current(Entry, Box<Body>, Box<RecordState>),
    /// A package, or the rungs of a ladder so far.
    Old(Vec<OldRecord>),
}

/// Returns the first serial that is free.
pub(super) fn load(
    reconciler: &mut Reconciler,
    watcher: &mut Watcher,
    chain: &dyn ChainView,
) -> Result<Serial, LoadError> {
    let reader = reconciler.records.store.reader().clone();
    let mut loader = Loader {
        startup_index: StartupIndex::read(&reconciler.records.store),
        reconciler,
        last: None,
        slots: Vec::new(),
        replaced: Vec::new(),
        ended: Vec::new(),
        shed: BTreeMap::new(),
    };
    let (mut result, mut next_serial) = (Ok(()), Serial(0));
    reader.scan(&mut |key, bytes| {
        if !Serial::of_key(key).is_logged() {
            next_serial = Serial(Serial::of_key(key).0 + 1);
        }
        if result.is_ok() {
            let taken = match watch::KEYS.contains(&key) {
                true => watcher.load(key, bytes, &mut loader.reconciler.records.store),
                false => loader.take(key, bytes),
            };
            result = taken.map_err(|cause| LoadError::Damaged { key, cause });
        }
    })?;
    loader.finish_last();
    watcher.finish_loading();
    reader.spares().iter().for_each(|(key, bytes)| loader.take_spare(*key, bytes, chain));
    loader.finish_background_writes(chain);
    result?;
    let Records { catalog, store, .. } = &mut reconciler.records;
    if !catalog.is_of_member() {
        watcher.run_alone(StartupIndex::is_salvage_mark(store)?, store)?;
    }
    // A deleted record's serial is not used again: a salvage can bring back its record state, or what it ended.
    Ok(next_serial.max(Serial(reader.position())))
}

/// Makes the calls that a node parked its own, now that it has given up on a group that never formed.
pub(super) fn leave_group(
    reconciler: &mut Reconciler,
    chain: &dyn ChainView,
) -> Result<(), StorageError> {
    if reconciler.records.store.get(APPLIED_KEY)?.is_none() {
        return Ok(());
    }
    let all =
        reconciler.records.catalog.range(0..usize::MAX).map(|(slot, entry)| (entry.serial, slot));
    for slot in BTreeMap::from_iter(all).into_values() {
        make_own(slot, 0, reconciler, chain)?;
    }
    reconciler.records.store.delete_later(APPLIED_KEY);
    Ok(())
}

/// Takes a record out of its group's log, as if this node had saved it alone.
pub(super) fn make_own(
    slot: RecordSlot,
    lost_after: u64,
    reconciler: &mut Reconciler,
    chain: &dyn ChainView,
) -> Result<(), StorageError> {
    let (record_state, mut body) =
        (reconciler.record_state(slot, chain), reconciler.records.read(slot)?);
    (body.record.after, body.record.lost_after) = (None, lost_after);
    // A member writes all or nothing, and its group may use the old serial again.
    let catalog = &reconciler.records.catalog;
    let old = (!catalog.is_of_member()).then_some(catalog[slot].serial);
    (body.replaces, body.ends) = (Vec::from_iter(old), Vec::new());
    let serial = reconciler.records.take_serial();
    let entry = reconciler.records.put_later(serial, &body, record_state);
    reconciler.add(entry, &Arc::new(body.record), record_state, Some(slot));
    Ok(())
}

impl Loader<'_> {
    fn take(&mut self, key: u64, bytes: &[u8]) -> Result<(), WireError> {
        if key == STARTUP_INDEX_KEY || key == APPLIED_KEY {
            return Ok(());
        }
        if key >= FIRST_SHARED_KEY {
            let Records { shared, store, .. } = &mut self.reconciler.records;
            return shared.load(key, bytes, store);
        }
        let (serial, is_old) = (Serial::of_key(key), legacy::is_old(bytes));
        if key == serial.body_key() && is_old {
            self.take_old(OldRecord::decode(serial, bytes)?);
            return Ok(());
        }
        if key == serial.body_key() {
            self.finish_last();
            let mut body = Body::decode(bytes)?;
            let mut disk_bytes = bytes.len();
            let excess = shed_excess(&mut body.record);
            if !excess.is_empty() {
                self.shed.extend(excess.into_iter().take(MAX_TXS).map(|tx| (tx.txid(), tx)));
                let bytes = body.encode();
                disk_bytes = bytes.len();
                self.reconciler.records.store.put_later(key, bytes);
            }
            let entry = Entry::new(serial, &body.record, disk_bytes);
            self.last = Some(Unfinished::Current(entry, Box::new(body), Box::default()));
            return Ok(());
        }
        match &mut self.last {
            Some(Unfinished::Current(entry, body, record_state))
                if entry.serial == serial && !is_old =>
            {
                (**record_state, entry.has_record_state) =
                    (RecordState::decode(bytes, body.record.rung_count())?, true);
                return Ok(());
            }
            Some(Unfinished::Old(rungs)) if is_old => {
                if let Some(rung) = rungs.last_mut().filter(|rung| rung.serial == serial) {
                    rung.apply_record_state(bytes)?;
                }
            }
            _ => {}
        }
        self.reconciler.records.store.delete_later(key);
        Ok(())
    }

    fn take_old(&mut self, old: OldRecord) {
        if old.new_serial() == old.serial {
            self.finish_last();
            self.last = Some(Unfinished::Old(vec![old]));
            return;
        }
        // A higher rung. If its ladder is not being read, an earlier start has converted that.
        self.reconciler.records.store.delete_later(old.serial.body_key());
        if let Some(Unfinished::Old(rungs)) = &mut self.last
            && rungs[0].serial == old.new_serial()
        {
            rungs.push(old);
        }
    }

    fn finish_last(&mut self) {
        let (entry, body, record_state) = match self.last.take() {
            None => return,
            Some(Unfinished::Current(entry, body, record_state)) => (entry, *body, *record_state),
            Some(Unfinished::Old(rungs)) => {
                let (serial, (body, record_state)) = (rungs[0].serial, legacy::convert(&rungs));
                let (store, bytes) = (&mut self.reconciler.records.store, body.encode());
                let has_record_state = record_state != RecordState::default();
                let entry =
                    Entry { has_record_state, ..Entry::new(serial, &body.record, bytes.len()) };
                store.put_later(serial.body_key(), bytes);
                if has_record_state {
                    store.put_later(serial.state_key(), record_state.encode());
                }
                (entry, body, record_state)
            }
        };
        let slot_of = |serial: &Serial| {
            Some(self.slots[self.slots.binary_search_by_key(serial, |entry| entry.0).ok()?].1)
        };
        let ended = body.ends.iter().filter_map(slot_of);
        self.ended.extend(ended.map(|slot| (slot, Ending::by(entry.kind))));
        let slot = self.reconciler.add(entry, &Arc::new(body.record), record_state, None);
        self.replaced.extend(body.replaces.into_iter().map(|old| (old, slot)));
        if self.startup_index.was_settled(entry.serial) {
            self.reconciler.work_queue.postpone(self.reconciler.records.catalog.rank(slot));
        }
        self.slots.push((entry.serial, slot));
    }

    /// Takes the rung that a ladder climbed to while its disk was full. Writing the key ends the spare.
    fn take_spare(&mut self, key: u64, bytes: &[u8], chain: &dyn ChainView) {
        let at = self.slots.binary_search_by_key(&Serial::of_key(key), |(serial, _)| *serial);
        let Ok(slot) = at.map(|at| self.slots[at].1) else {
            return self.reconciler.records.store.delete_later(Serial::of_key(key).state_key());
        };
        if let Some(mut climb) = self.reconciler.ladders.get(slot)
            && let Ok(record_state) = RecordState::decode(bytes, climb.rung_count())
            && record_state.progress.is_above(&climb.progress)
        {
            climb.progress = record_state.progress;
            self.reconciler.set_climb(slot, climb, None, chain);
        }
        self.reconciler.records.write_record_state(slot, self.reconciler.record_state(slot, chain));
    }

    /// Does what a later record says was done to an earlier, if the last run did not get to it.
    fn finish_background_writes(self, chain: &dyn ChainView) {
        let Records { shared, store, .. } = &mut self.reconciler.records;
        self.shed.values().for_each(|tx| shared.keep(tx, store));
        for (slot, ending) in self.ended {
            self.reconciler.retire(slot, ending, chain);
        }
        for (serial, repeat) in self.replaced {
            let Ok(at) = self.slots.binary_search_by_key(&serial, |(serial, _)| *serial) else {
                continue;
            };
            let slot = self.slots[at].1;
            if let Some(entry) = self.reconciler.records.catalog.get(slot) {
                // A ladder may have climbed while its repeat was being written.
                let ladders = &self.reconciler.ladders;
                if let Some((old, mut climb)) = ladders.get(slot).zip(ladders.get(repeat))
                    && entry.is_wanted()
                {
                    climb.import(old.progress);
                    self.reconciler.set_climb(repeat, climb, None, chain);
                }
                let record = self.reconciler.records.get(slot).ok();
                self.reconciler.end(slot, record.as_deref(), Ending::Superseded);
            }
        }
        // Clients are not told that the record ended. They heard it before the restart, and it
        // would be wrong for a record that was only repeated.
        self.reconciler.events.drain().for_each(drop);
    }
}
