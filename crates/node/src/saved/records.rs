//! The records, wherever they are: the catalog, the cache and the disk, kept in step.

use std::sync::Arc;

use ferro_chain::{Tx, Txid};
use ferro_pool::Pool;
use ferro_pool::blockers::Subject;

use super::ancestors::pooled_tx;
use super::cache::Cache;
use super::catalog::{Catalog, Entry, RecordSlot};
use super::disk::format::{Body, Note};
use super::disk::{SavedReader, Store};
use super::record::Record;
use crate::StorageError;

/// Every record of one node.
#[derive(Debug)]
pub(super) struct Records {
    pub(super) catalog: Catalog,
    pub(super) cache: Cache,
    pub(super) store: Store,
}

impl Records {
    pub(super) fn new(reader: Arc<dyn SavedReader>, keep_blocks: u32, seed: u64) -> Self {
        Self {
            catalog: Catalog::new(keep_blocks, seed),
            cache: Cache::new(seed),
            store: Store::new(reader),
        }
    }

    /// A record, from memory or with one read of the disk.
    pub(super) fn get(&self, slot: RecordSlot) -> Result<Arc<Record>, StorageError> {
        match self.cache.get(slot) {
            Some(shown) => Ok(shown.record.clone()),
            None => Ok(Arc::new(self.read(slot)?.record)),
        }
    }

    /// The same, for a record that may stay in memory. What is pooled of it is not held twice.
    pub(super) fn get_sharing(
        &self,
        slot: RecordSlot,
        pool: &Pool,
    ) -> Result<Arc<Record>, StorageError> {
        let mut record = self.get(slot)?;
        if let Some(Record { members, ancestors, .. }) = Arc::get_mut(&mut record) {
            for tx in members.iter_mut().chain(ancestors) {
                if let Some(pooled) = pooled_tx(pool, &tx.txid()).filter(|pooled| pooled == tx) {
                    *tx = pooled;
                }
            }
        }
        Ok(record)
    }

    /// Reads all that the disk has of a record.
    pub(super) fn read(&self, slot: RecordSlot) -> Result<Body, StorageError> {
        let key = self.catalog[slot].serial.body_key();
        let unreadable = |why| StorageError::Failed(format!("the saved record {key} is {why}"));
        let bytes = self.store.get(key)?.ok_or_else(|| unreadable("missing".into()))?;
        Body::decode(&bytes).map_err(|why| unreadable(format!("damaged: {why}")))
    }

    /// The note that the disk has for a record, if it has one that can be read.
    pub(super) fn read_note(&self, slot: RecordSlot, record: &Record) -> Option<Note> {
        let entry = Some(&self.catalog[slot]).filter(|entry| entry.has_note)?;
        Note::decode(&self.store.get(entry.serial.note_key()).ok()??, record.rung_count()).ok()
    }

    /// The records that `txid` names and `is_wanted` picks, latest first. Each is read as it is taken.
    pub(super) fn named(
        &self,
        txid: Txid,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> impl Iterator<Item = Result<(RecordSlot, Arc<Record>), StorageError>> {
        let found = self.catalog.find(Subject::Tx(txid)).filter(|(_, entry)| is_wanted(entry));
        let mut found: Vec<_> = found.map(|(slot, it)| (it.stamp, it.serial, slot)).collect();
        found.sort_unstable();
        found.dedup();
        let records = found.into_iter().rev().map(|(.., slot)| Ok((slot, self.get(slot)?)));
        records.filter(move |it| it.as_ref().map_or(true, |it| it.1.names().any(|it| it == txid)))
    }

    /// Adds ancestors to a record, and returns it as it is then.
    pub(super) fn add_ancestors(
        &mut self,
        slot: RecordSlot,
        ancestors: Vec<Tx>,
    ) -> Result<Arc<Record>, StorageError> {
        let mut body = self.read(slot)?;
        let old = body.record.clone();
        body.record.ancestors = old.ancestors.iter().cloned().chain(ancestors).collect();
        let bytes = body.encode();
        self.catalog.update(slot, |entry| entry.disk_bytes = bytes.len() as u32);
        self.store.put_later(self.catalog[slot].serial.body_key(), bytes);
        let record = Arc::new(body.record);
        self.catalog.reindex(slot, Some(&old), &record);
        self.cache.replace(slot, &record);
        Ok(record)
    }

    /// Puts a repeat, which is on disk, in the place of the record that it repeats.
    pub(super) fn renew(&mut self, slot: RecordSlot, repeat: Entry, record: &Arc<Record>) {
        let old = self.get(slot).ok();
        self.catalog[slot].keys().for_each(|key| self.store.delete_later(key));
        self.catalog.reindex(slot, old.as_deref(), record);
        self.cache.replace(slot, record);
        self.catalog.update(slot, |entry| {
            let Entry { priority, state, told, is_under_floor, .. } = *entry;
            *entry = Entry { priority, state, told, is_under_floor, ..repeat };
        });
    }

    pub(super) fn write_note(&mut self, slot: RecordSlot, note: Note) {
        self.catalog.update(slot, |entry| entry.has_note = true);
        self.store.put_later(self.catalog[slot].serial.note_key(), note.encode());
    }

    /// Forgets a record, and deletes it in the background. `record` is its contents, if readable.
    pub(super) fn remove(&mut self, slot: RecordSlot, record: Option<&Record>) {
        self.cache.release(self.catalog.rank(slot));
        self.catalog.remove(slot, record).keys().for_each(|key| self.store.delete_later(key));
    }
}
