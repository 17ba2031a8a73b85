//! Keys and bytes on their way to the disk.
//!
//! A write that a client waits for goes out at once. The others are background writes: record states, added
//! ancestors, and deleting what has ended. They go out in the background, and are tried again until
//! they succeed.
//!
//! A group's member has only background writes, since its log holds what clients wait for. Each write takes
//! all that is due, and the index of the last entry that was applied. So the disk always shows one moment.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Txid;
use ferro_group::Applied;
use ferro_wire::{Clock, Moment, Reader};

use super::SavedReader;
use super::format::{APPLIED_KEY, FIRST_SHARED_KEY, Serial, UNUSED_KEY};
use crate::stamps::Stamps;
use crate::{StorageError, Submitter, Write, WriteId};

/// Submissions share the disk with background writes, so a block that ends 100,000 records is
/// written in pieces, one at a time.
const CHANGES_PER_WRITE: usize = 512;
/// And so are large records. A write takes no more once it has this much.
const BYTES_PER_WRITE: usize = 4 << 20;
/// How long to leave a failing disk alone.
const RETRY: Duration = Duration::from_secs(1);
/// How long a client that asks after a ladder waits for its climb to be written. The disk may have hung.
const CLIMB_WAIT: Duration = Duration::from_secs(5);
/// A write that has taken half of a rescue's ten seconds counts as failing. A hung disk returns no error.
const HUNG_AFTER: Duration = Duration::from_secs(5);

/// The disk, seen through the background writes that have yet to reach it.
#[derive(Debug)]
pub(crate) struct Store {
    reader: Arc<dyn SavedReader>,
    pub stamps: Stamps,
    /// The background writes. Each stays until it is synced. They are done in order of key, so a
    /// record is deleted before any later one that lists it as ended.
    puts: BTreeMap<u64, Arc<[u8]>>,
    put_bytes: usize,
    /// Those of `puts` that record a climb, which a restart must not undo even if the disk is full.
    climbs: BTreeSet<u64>,
    /// Those of them for which no write has begun.
    new_climbs: BTreeSet<u64>,
    /// Those for which none has ended.
    unsafe_climbs: BTreeSet<u64>,
    deletions: BTreeSet<u64>,
    /// Those of the failed calls that a start could still find. A disk that fails so takes no more.
    doubted: BTreeSet<(Txid, Submitter)>,
    writing: Option<BackgroundWrites>,
    not_before: Moment,
    writes: VecDeque<Write>,
    next_write: WriteId,
    /// When each write that has yet to end was given to the disk. They end in this order.
    begun: VecDeque<Moment>,
    /// When the last write failed, if it did.
    failed_unix_s: Option<u32>,
    /// Whether a read has failed since this was last taken.
    pub has_failed_read: Cell<bool>,
    /// The last entry of a group's log that has been applied, and the last whose effects are on the disk.
    applied: u64,
    applied_on_disk: u64,
    pub applied_era: u64,
    /// Whether records have been lost since the start, so that the next one must be given every entry again.
    pub has_gaps: bool,
    is_member: bool,
    /// The first serial that was free at the last write, or at the start.
    pub earlier_serials: u64,
}

/// The background writes of one write.
#[derive(Debug)]
struct BackgroundWrites {
    id: WriteId,
    begun_at: Moment,
    puts: Vec<(u64, Arc<[u8]>)>,
    deletions: Vec<u64>,
    applied: u64,
}

impl Store {
    pub fn new(reader: Arc<dyn SavedReader>) -> Self {
        Self {
            stamps: Stamps::above(reader.ceiling()),
            reader,
            puts: BTreeMap::new(),
            put_bytes: 0,
            climbs: BTreeSet::new(),
            new_climbs: BTreeSet::new(),
            unsafe_climbs: BTreeSet::new(),
            deletions: BTreeSet::new(),
            doubted: BTreeSet::new(),
            writing: None,
            not_before: Moment::START,
            writes: VecDeque::new(),
            next_write: WriteId(0),
            begun: VecDeque::new(),
            failed_unix_s: None,
            has_failed_read: Cell::new(false),
            applied: 0,
            applied_on_disk: 0,
            applied_era: 0,
            has_gaps: false,
            is_member: false,
            earlier_serials: 0,
        }
    }

    /// Makes it a member's, that goes on from the entry which the disk names. A disk that has lost records
    /// must be given all of them again.
    pub fn join_group(&mut self, is_whole: bool) -> Result<(), StorageError> {
        let applied = Self::read_applied(&*self.reader)?.filter(|_| is_whole).unwrap_or_default();
        (self.applied, self.applied_era) = (applied.index, applied.era);
        (self.applied_on_disk, self.is_member) = (self.applied, true);
        Ok(())
    }

    /// How far the disk has got, if it is a member's.
    pub fn read_applied(reader: &dyn SavedReader) -> Result<Option<Applied>, StorageError> {
        Ok(reader.get(APPLIED_KEY)?.map(|bytes| {
            let mut words = Reader::new(&bytes);
            Applied { index: words.u64().unwrap_or(0), era: words.u64().unwrap_or(0) }
        }))
    }

    pub fn applied(&self) -> u64 {
        self.applied
    }

    pub fn applied_on_disk(&self) -> u64 {
        self.applied_on_disk
    }

    pub fn set_applied(&mut self, index: u64) {
        self.applied = index;
    }

    pub fn reader(&self) -> &Arc<dyn SavedReader> {
        &self.reader
    }

    /// The value under `key`, if a background write has yet to write it.
    pub fn unwritten(&self, key: u64) -> Option<&Arc<[u8]>> {
        self.puts.get(&key)
    }

    pub fn all_unwritten(&self) -> &BTreeMap<u64, Arc<[u8]>> {
        &self.puts
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.put_bytes
    }

    /// Whether anything but record states and deletions has yet to be written.
    pub fn has_unwritten_bodies(&self) -> bool {
        self.puts.keys().any(|key| key % 2 == 0)
    }

    pub fn get(&self, key: u64) -> Result<Option<Vec<u8>>, StorageError> {
        match self.unwritten(key) {
            Some(bytes) => Ok(Some(bytes.to_vec())),
            None => self.reader.get(key).inspect_err(|_| self.has_failed_read.set(true)),
        }
    }

    /// Starts a write that a client waits for.
    pub fn write(&mut self, changes: Vec<(u64, Option<Vec<u8>>)>) -> WriteId {
        self.write_or_spare(changes, Vec::new())
    }

    /// The same for one that [may be an ending](Write::is_ending).
    pub fn write_call(&mut self, changes: Vec<(u64, Option<Vec<u8>>)>, is_ending: bool) -> WriteId {
        let id = self.write(changes);
        self.writes.back_mut().expect("it was just added").is_ending = is_ending;
        id
    }

    pub fn put_later(&mut self, key: u64, bytes: Vec<u8>) {
        self.deletions.remove(&key);
        self.put_bytes += bytes.len();
        self.put_bytes -= self.puts.insert(key, bytes.into()).map_or(0, |old| old.len());
    }

    /// The put under `key` records a climb.
    pub fn note_climb(&mut self, key: u64) {
        self.climbs.insert(key);
        self.new_climbs.insert(key);
        self.unsafe_climbs.insert(key);
    }

    /// Until when a client is not to be told of the climb under `key`, if a kill could still undo it.
    pub fn climb_wait(&self, key: u64, now: Moment) -> Option<Moment> {
        let until = self.writing.as_ref().map_or(now, |write| write.begun_at) + CLIMB_WAIT;
        (self.unsafe_climbs.contains(&key) && now < until).then_some(until)
    }

    /// A key is deleted only after every put that was asked for before this.
    pub fn delete_later(&mut self, key: u64) {
        self.forget_put(key);
        self.deletions.insert(key);
    }

    /// A call with these txids has failed, and may be on the disk until a later write and every deletion are.
    pub fn doubt(&mut self, txids: impl Iterator<Item = (Txid, Submitter)>) {
        self.doubted.extend(txids);
        self.delete_later(UNUSED_KEY);
    }

    /// Fails if `viewer` must not be told that nothing has this txid.
    pub fn check_may_deny(
        &self,
        txid: Txid,
        viewer: Option<Submitter>,
    ) -> Result<(), StorageError> {
        match self.doubted.iter().any(|(it, owner)| *it == txid && owner.is_shown_to(viewer)) {
            true => Err(StorageError::InDoubt("a call with this txid has yet to be undone".into())),
            false => Ok(()),
        }
    }

    pub fn start_background_writes(&mut self, now: Moment) {
        if self.poll_timeout() > now {
            return;
        }
        if self.is_member {
            return self.write_checkpoint(now);
        }
        // Shared ancestors go first, since a record may be about to give them up.
        let due = self.puts.range(FIRST_SHARED_KEY..).chain(self.puts.range(..FIRST_SHARED_KEY));
        let (mut puts, mut write_bytes) = (Vec::<(u64, Arc<[u8]>)>::new(), 0);
        for (key, bytes) in due {
            // A record state has the odd key after its record's, and the two are never parted.
            let is_state_of_last = key % 2 == 1 && puts.last().is_some_and(|put| put.0 == key - 1);
            if (puts.len() >= CHANGES_PER_WRITE || write_bytes >= BYTES_PER_WRITE)
                && !is_state_of_last
            {
                break;
            }
            write_bytes += bytes.len();
            puts.push((*key, bytes.clone()));
        }
        let has_all_puts = puts.len() == self.puts.len();
        let room = if has_all_puts { CHANGES_PER_WRITE.saturating_sub(puts.len()) } else { 0 };
        let deletions: Vec<u64> = self.deletions.iter().copied().take(room).collect();
        self.write_background(puts, deletions, now);
    }

    /// Makes one last try at all that the background has yet to put. A lone node's deletions can be lost.
    pub fn write_all_now(&mut self, now: Moment) {
        if self.is_member {
            return self.write_checkpoint(now);
        }
        let puts = self.puts.iter().map(|(key, bytes)| (*key, Some(bytes.to_vec())));
        let changes: Vec<_> = puts.collect();
        if !changes.is_empty() {
            self.write_with_climbs(changes);
        }
    }

    /// Takes the outcome of any write. Returns whether a client waits for that one.
    pub fn handle_written(
        &mut self,
        id: WriteId,
        result: &Result<(), StorageError>,
        clock: Clock,
    ) -> bool {
        self.begun.pop_front();
        let failed_unix_s = result.is_err().then(|| clock.unix_s());
        match (std::mem::replace(&mut self.failed_unix_s, failed_unix_s), result) {
            (None, Err(error)) => tracing::error!(%error, "packages cannot be saved"),
            (Some(_), Ok(())) => tracing::info!("packages are being saved again"),
            _ => {}
        }
        let Some(background) = self.writing.take_if(|background| background.id == id) else {
            return true;
        };
        if result.is_err() {
            // They have become spares, unless the disk takes nothing.
            self.unsafe_climbs.retain(|key| self.new_climbs.contains(key));
            self.not_before = clock.now + RETRY;
            return false;
        }
        // A climb may be among those that did not fit in this write.
        (self.not_before, self.applied_on_disk) = (clock.now, background.applied);
        for (key, bytes) in background.puts {
            if self.puts.get(&key).is_some_and(|wanted| Arc::ptr_eq(wanted, &bytes)) {
                self.forget_put(key);
            } else if !self.new_climbs.contains(&key) {
                self.unsafe_climbs.remove(&key);
            }
        }
        background.deletions.iter().for_each(|key| _ = self.deletions.remove(key));
        if self.deletions.is_empty() {
            self.doubted.clear();
        }
        false
    }

    pub fn poll_write(
        &mut self,
        (ladders, Serial(next)): (u64, Serial),
        now: Moment,
    ) -> Option<Write> {
        let write = self.writes.pop_front().inspect(|_| self.begun.push_back(now))?;
        let earlier_serials = std::mem::replace(&mut self.earlier_serials, next);
        Some(Write { ladders, earlier_serials, ..write })
    }

    pub fn poll_timeout(&self) -> Moment {
        let is_done = self.puts.is_empty()
            && self.deletions.is_empty()
            && self.applied == self.applied_on_disk;
        let due_at = if self.new_climbs.is_empty() { self.not_before } else { Moment::START };
        if is_done || self.writing.is_some() { Moment::NEVER } else { due_at }
    }

    pub fn failed_unix_s(&self, clock: Clock) -> Option<u32> {
        if self.is_hung(clock.now) { Some(clock.unix_s()) } else { self.failed_unix_s }
    }

    pub fn is_failing(&self, now: Moment) -> bool {
        self.failed_unix_s.is_some() || self.is_hung(now)
    }

    fn is_hung(&self, now: Moment) -> bool {
        self.begun.front().is_some_and(|begun| now > *begun + HUNG_AFTER)
    }

    fn write_checkpoint(&mut self, now: Moment) {
        let applied = if self.has_gaps { 0 } else { self.applied };
        let words = [applied].into_iter().chain(Some(self.applied_era).filter(|era| *era > 0));
        let mark = (APPLIED_KEY, words.flat_map(u64::to_le_bytes).collect());
        let puts = self.puts.iter().map(|(key, bytes)| (*key, bytes.clone())).chain([mark]);
        self.write_background(puts.collect(), self.deletions.iter().copied().collect(), now);
    }

    fn write_background(&mut self, puts: Vec<(u64, Arc<[u8]>)>, deletions: Vec<u64>, now: Moment) {
        let changes = puts.iter().map(|(key, bytes)| (*key, Some(bytes.to_vec())));
        let id = self
            .write_with_climbs(changes.chain(deletions.iter().map(|key| (*key, None))).collect());
        let applied = self.applied;
        self.writing = Some(BackgroundWrites { id, begun_at: now, puts, deletions, applied });
    }

    fn write_with_climbs(&mut self, changes: Vec<(u64, Option<Vec<u8>>)>) -> WriteId {
        self.new_climbs.clear();
        let spares = self.climbs.iter().map(|key| (*key, self.puts[key].to_vec())).collect();
        self.write_or_spare(changes, spares)
    }

    fn write_or_spare(
        &mut self,
        changes: Vec<(u64, Option<Vec<u8>>)>,
        spares: Vec<(u64, Vec<u8>)>,
    ) -> WriteId {
        let id = self.next_write;
        self.next_write.0 += 1;
        let ceiling = self.stamps.highest();
        self.writes.push_back(Write {
            id,
            changes,
            spares,
            ladders: 0,
            is_ending: false,
            ceiling,
            earlier_serials: 0,
        });
        id
    }

    fn forget_put(&mut self, key: u64) {
        self.climbs.remove(&key);
        self.new_climbs.remove(&key);
        self.unsafe_climbs.remove(&key);
        self.put_bytes -= self.puts.remove(&key).map_or(0, |bytes| bytes.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemorySaved;

    #[test]
    fn a_climb_that_did_not_fit_in_a_write_does_not_wait_for_the_next_try() {
        let (mut store, now) = (Store::new(Arc::new(MemorySaved::default())), Moment::START);
        let write = |store: &mut Store, result| {
            store.start_background_writes(now);
            let write = store.poll_write((1, Serial(0)), now).expect("a write is due");
            store.handle_written(write.id, &result, Clock { now, unix_ms: 0 });
            write.changes
        };
        let last = 2 * CHANGES_PER_WRITE as u64 + 1;
        (1..=last).step_by(2).for_each(|key| store.put_later(key, vec![0]));
        write(&mut store, Err(StorageError::Failed("the disk is full".into())));
        store.note_climb(last);
        write(&mut store, Ok(()));
        assert_eq!(write(&mut store, Ok(())), [(last, Some(vec![0]))]);
    }
}
