//! Making all the coins anew from a snapshot, beside those that are being read.
//!
//! The new ones have their own secret, runs and log, and count once that log has taken the old one's name. Their
//! pages go to the end of the ledger, since the blocks' files point into the rest. Where no block is kept, they begin
//! a new ledger.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use ferro_chain::{Adoption, CoinGroup, StoreError};

use super::Writer;
use crate::chain::file::{self, Appender, Fault};
use crate::chain::index::WORD_MARK;
use crate::chain::ledger::{self, Flags, PageWriter};
use crate::chain::log::{self, LogEnd, LogRecord};
use crate::chain::merge::Merge;
use crate::chain::run::{Entry, Run};
use crate::chain::salt::Salt;
use crate::chain::secret::{RECORD_OUTPUTS, Secret};
use crate::chain::{DAMAGED_FILE, SUSPECT_FILE};
use crate::dir::sync_dir;

/// What is sorted in memory: 32 MiB.
const RUN_ENTRIES: usize = 2 << 20;
/// Fewer runs than this are left for the commits that follow to merge.
const MERGED_RUNS: usize = 16;
const NEXT_LEDGER: &str = "ledger.next";
const NEXT_LOG: &str = "log.next";

/// The new coins, as far as they have been written.
struct Import<'a> {
    dir: &'a Path,
    ledger: Appender<'a>,
    page: PageWriter,
    secret: Secret,
    salt: Salt,
    next_flags: Flags,
    entries: Vec<Entry>,
    /// The words that the last genesis coin is in. Coins come in order, so no earlier one can change.
    words: [Option<Entry>; 2],
    runs: Vec<Arc<Run>>,
    next_run_id: &'a mut u64,
    /// The files that a failure leaves.
    created: &'a mut Vec<String>,
}

impl Writer {
    /// See [`ChainStore::adopt`](ferro_chain::ChainStore::adopt). A failure gives back the room that it took.
    pub fn adopt(&mut self, adoption: &Adoption) -> Result<(), StoreError> {
        self.clear_unfinished().map_err(failed)?;
        self.unfinished = Some(vec![NEXT_LEDGER.into(), NEXT_LOG.into()]);
        self.write_adopted(adoption).inspect_err(|_| _ = self.clear_unfinished())?;
        self.is_replaced = true;
        self.replace_files().map_err(failed)
    }

    fn write_adopted(&mut self, adoption: &Adoption) -> Result<(), StoreError> {
        let kept = adoption.headers.iter().filter(|record| record.tx_count > 0);
        let bodies = kept.filter_map(|record| self.bodies.get_key_value(&record.header.hash()));
        let bodies: Vec<_> = bodies.map(|(hash, len)| (*hash, *len)).collect();
        let (ledger, start) = match bodies.is_empty() {
            true => (file::create(&self.dir.join(NEXT_LEDGER)), 0),
            false => (file::open_to_write(&self.dir.join(ledger::FILE)), self.ledger_bytes),
        };
        let (ledger, secret, salt) = (ledger.map_err(failed)?, Secret::random(), Salt::random());
        let mut import = Import {
            dir: &self.dir,
            ledger: Appender::new(&ledger, start),
            page: PageWriter::default(),
            secret,
            salt,
            next_flags: Flags(ledger::FIRST_FLAG),
            entries: Vec::new(),
            words: [None; 2],
            runs: Vec::new(),
            next_run_id: &mut self.next_run_id,
            created: self.unfinished.get_or_insert_default(),
        };
        adoption.coins.visit(&mut |group| import.add(&group).map_err(failed))?;
        import.entries.extend(import.words.into_iter().flatten());
        import.write_run().map_err(failed)?;
        let record = LogRecord {
            secret,
            salt,
            tip: adoption.tip,
            next_flags: import.next_flags,
            runs: import.runs.iter().map(|run| run.shape).collect(),
            ledger_bytes: import.ledger.finish().map_err(failed)?,
            headers: adoption.headers.clone(),
            bodies,
            former_height: adoption.former_height,
            is_salvage: false,
        };
        let append = |log: File| record.append(&log, LogEnd::default());
        file::create(&self.dir.join(NEXT_LOG)).and_then(append).map_err(failed)?;
        sync_dir(&self.dir).map_err(failed)
    }

    /// A crash on the way leaves the mark of damage, or a store that is whole.
    fn replace_files(&self) -> Result<(), Fault> {
        let path = |name| self.dir.join(name);
        if path(NEXT_LEDGER).exists() {
            file::open_or_create(&path(DAMAGED_FILE))?;
            sync_dir(&self.dir)?;
            fs::rename(path(NEXT_LEDGER), path(ledger::FILE))?;
        }
        fs::rename(path(NEXT_LOG), path(log::FILE))?;
        sync_dir(&self.dir)?;
        [DAMAGED_FILE, SUSPECT_FILE].into_iter().for_each(|mark| _ = fs::remove_file(path(mark)));
        Ok(sync_dir(&self.dir)?)
    }
}

impl Import<'_> {
    fn add(&mut self, group: &CoinGroup<'_>) -> Result<(), Fault> {
        match group.place {
            Some(place) => {
                self.next_flags = self.page.add_unspent(self.secret, group, place, self.next_flags);
                let key = self.secret.pointer_key(&group.txid, group.number * RECORD_OUTPUTS);
                let value = self.page.finish(&mut self.ledger, self.salt)?.0;
                self.entries.push(Entry { key, value });
            }
            None => group.vouts().for_each(|vout| self.spend_genesis_coin(vout)),
        }
        if self.entries.len() >= RUN_ENTRIES { self.write_run() } else { Ok(()) }
    }

    fn spend_genesis_coin(&mut self, vout: u32) {
        let flags = [ledger::genesis_flag(vout), ledger::snapshot_flag(vout)];
        for (word, flag) in self.words.iter_mut().zip(flags) {
            let (key, bit) = self.secret.word_key(flag);
            self.entries.extend(word.take_if(|word| word.key != key));
            word.get_or_insert(Entry { key, value: WORD_MARK }).value |= bit;
        }
    }

    fn write_run(&mut self) -> Result<(), Fault> {
        self.entries.sort_unstable_by_key(|entry| entry.key);
        let (id, count) = (self.name_run(), self.entries.len() as u64);
        self.runs.push(Arc::new(Run::write(self.dir, id, count, self.entries.drain(..).map(Ok))?));
        if let Some(count) = Merge::due(&self.runs).map(<[_]>::len)
            && count >= MERGED_RUNS
        {
            let inputs = self.runs.split_off(self.runs.len() - count);
            let merged = Merge::start(self.dir, self.name_run(), &inputs)?.finish()?;
            self.runs.push(Arc::new(merged));
            super::remove_files(self.dir, inputs.iter().map(|run| Run::name(run.shape.id)));
        }
        Ok(())
    }

    fn name_run(&mut self) -> u64 {
        let id = *self.next_run_id;
        *self.next_run_id += 1;
        self.created.push(Run::name(id));
        id
    }
}

/// Whatever goes wrong with the new files is no damage to the old.
fn failed(error: impl ToString) -> StoreError {
    StoreError::Io(error.to_string())
}
