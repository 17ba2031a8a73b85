//! What a running node does about values that its disk has lost.

use std::collections::BTreeSet;

use ferro_chain::ChainView;

use super::ancestors::latest_confirmed;
use super::catalog::RecordSlot;
use super::disk::format::{Body, EncodedTxs};
use super::record::Record;
use super::{Incomplete, Saved};

/// The records that neither the disk nor memory has.
pub struct LostRecords(Vec<RecordSlot>);

impl Saved {
    /// Writes each of these keys again from memory, or else deletes it.
    pub fn write_again(&mut self, keys: &BTreeSet<u64>, chain: &dyn ChainView) -> LostRecords {
        let records = &mut self.reconciler.records;
        records.store.has_gaps = true;
        for key in keys {
            if records.store.unwritten(*key).is_none() {
                records.store.delete_later(*key);
            }
        }
        records.shared.write_again(keys, &mut records.store);

        let all = records.catalog.range(0..usize::MAX);
        let harmed = all.filter(|(_, entry)| entry.keys().any(|key| keys.contains(&key)));
        let mut lost = Vec::new();
        for slot in Vec::from_iter(harmed.map(|(slot, _)| slot)) {
            let (record_state, records) =
                (self.reconciler.record_state(slot, chain), &mut self.reconciler.records);
            let from_memory = || {
                let mut record = Record::clone(&records.cache.get(slot)?.record);
                let own =
                    record.ancestors.iter().filter(|tx| !records.shared.loans(slot).contains(tx));
                record.ancestors = own.cloned().collect();
                // Memory does not hold these.
                let confirmed = EncodedTxs::new(&latest_confirmed(&record, chain));
                Some(Body::new(record, confirmed))
            };
            let Some(body) = records.read(slot).ok().or_else(from_memory) else {
                lost.push(slot);
                continue;
            };
            records.rewrite(slot, &body);
            if records.catalog[slot].has_record_state {
                records.write_record_state(slot, record_state);
            }
        }
        LostRecords(lost)
    }

    /// Whether a failed read has cost an event since this was last asked.
    pub fn take_untold(&mut self) -> bool {
        std::mem::take(&mut self.reconciler.records.has_untold)
    }

    /// Forgets those records, so that they can be submitted again.
    pub fn write_off(&mut self, LostRecords(lost): LostRecords, mark: Incomplete) {
        self.reconciler.incomplete = Some(mark);
        lost.into_iter().for_each(|slot| self.reconciler.forget(slot, None));
    }
}
