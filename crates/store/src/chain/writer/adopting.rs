//! Making all the coins anew from a snapshot, beside those that are being read.
//!
//! The new ones have their own secret, runs and log, and count once that log has taken the old one's name. Their
//! pages go to the end of the ledger, since the blocks' files point into the rest. Where no block is kept, they begin
//! a new ledger.

use std::fs::{self, File};
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::{panic, thread};

use ferro_chain::{Adoption, CoinGroup, CoinSource, StoreError};

use super::Writer;
use crate::chain::file::{self, Appender, Fault};
use crate::chain::index::WORD_MARK;
use crate::chain::ledger::{self, Flags, PageWriter};
use crate::chain::log::{self, LogEnd, LogRecord};
use crate::chain::merge::Merge;
use crate::chain::run::{Entry, Run};
use crate::chain::salt::Salt;
use crate::chain::secret::{RECORD_OUTPUTS, Secret};
use crate::chain::{DAMAGED_FILE, SUSPECT_FILE, lock};
use crate::dir::sync_dir;

/// Each of these threads takes a range of txids, and numbers its flags in a range of this length.
const THREADS: u8 = 4;
const THREAD_FLAGS: u64 = 1 << 40;
/// Pages that a thread gathers before it takes its turn at the ledger.
const TURN_PAGES: usize = 2_048;
/// What it sorts in memory: 16 MiB.
const RUN_ENTRIES: usize = 1 << 20;
/// Fewer runs than this are left for the commits that follow to merge.
const MERGED_RUNS: usize = 24;
const NEXT_LEDGER: &str = "ledger.next";
const NEXT_LOG: &str = "log.next";

/// The new coins, as far as they have been written.
struct Import<'a> {
    dir: &'a Path,
    secret: Secret,
    salt: Salt,
    ledger: Mutex<Appender<'a>>,
    runs: Mutex<Vec<Arc<Run>>>,
    /// The next run's id, and the files that a failure leaves.
    names: Mutex<(&'a mut u64, &'a mut Vec<String>)>,
}

/// What one thread has yet to add to those.
struct Part<'a, 'b> {
    import: &'a Import<'b>,
    next_flags: Flags,
    /// The first of them have a record each, for these keys.
    pages: Vec<PageWriter>,
    keys: Vec<u64>,
    entries: Vec<Entry>,
    /// The words that the last genesis coin is in. Coins come in order, so no earlier one can change.
    words: [Option<Entry>; 2],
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
        let import = Import {
            dir: &self.dir,
            secret,
            salt,
            ledger: Mutex::new(Appender::new(&ledger, start)),
            runs: Mutex::default(),
            names: Mutex::new((&mut self.next_run_id, self.unfinished.get_or_insert_default())),
        };
        let next_flags = import.add_all(&*adoption.coins)?;
        let runs = lock(&import.runs).iter().map(|run| run.shape).collect();
        let ledger = import.ledger.into_inner().unwrap_or_else(PoisonError::into_inner);
        let record = LogRecord {
            secret,
            salt,
            tip: adoption.tip,
            next_flags,
            runs,
            ledger_bytes: ledger.finish().map_err(failed)?,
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
    /// Returns the flags after all those that it has used.
    fn add_all(&self, coins: &dyn CoinSource) -> Result<Flags, StoreError> {
        thread::scope(|scope| {
            let threads = (1..THREADS).map(|part| {
                thread::Builder::new().spawn_scoped(scope, move || self.add_part(part, coins))
            });
            let threads = threads.collect::<Result<Vec<_>, _>>().map_err(failed)?;
            threads.into_iter().fold(self.add_part(0, coins), |earlier, thread| {
                earlier.and(thread.join().unwrap_or_else(|panic| panic::resume_unwind(panic)))
            })
        })
    }

    fn add_part(&self, number: u8, coins: &dyn CoinSource) -> Result<Flags, StoreError> {
        let width = u8::MAX / THREADS + 1;
        let mut part = Part {
            import: self,
            next_flags: Flags(ledger::FIRST_FLAG + u64::from(number) * THREAD_FLAGS),
            pages: (0..TURN_PAGES).map(|_| PageWriter::default()).collect(),
            keys: Vec::new(),
            entries: Vec::new(),
            words: [None; 2],
        };
        let first_bytes = number * width..=number * width + (width - 1);
        coins.visit(first_bytes, &mut |group| part.add(&group).map_err(failed))?;
        part.entries.extend(part.words.into_iter().flatten());
        part.write_pages().and_then(|()| self.write_run(&mut part.entries)).map_err(failed)?;
        Ok(part.next_flags)
    }

    fn write_run(&self, entries: &mut Vec<Entry>) -> Result<(), Fault> {
        entries.sort_unstable_by_key(|entry| entry.key);
        let run =
            Run::write(self.dir, self.name_run(), entries.len() as u64, entries.drain(..).map(Ok))?;
        let mut runs = lock(&self.runs);
        runs.push(Arc::new(run));
        if let Some(count) = Merge::due(&runs).map(<[_]>::len)
            && count >= MERGED_RUNS
        {
            let first = runs.len() - count;
            let merged = Merge::start(self.dir, self.name_run(), &runs[first..])?.finish()?;
            let inputs = runs.splice(first.., [Arc::new(merged)]);
            super::remove_files(self.dir, inputs.map(|run| Run::name(run.shape.id)));
        }
        Ok(())
    }

    fn name_run(&self) -> u64 {
        let (next_id, created) = &mut *lock(&self.names);
        let id = **next_id;
        **next_id += 1;
        created.push(Run::name(id));
        id
    }
}

impl Part<'_, '_> {
    fn add(&mut self, group: &CoinGroup<'_>) -> Result<(), Fault> {
        let secret = self.import.secret;
        match group.place {
            Some(place) => {
                let page = &mut self.pages[self.keys.len()];
                self.next_flags = page.add_unspent(secret, group, place, self.next_flags);
                self.keys.push(secret.pointer_key(&group.txid, group.number * RECORD_OUTPUTS));
            }
            None => group.vouts().for_each(|vout| self.spend_genesis_coin(vout)),
        }
        if self.keys.len() == TURN_PAGES {
            self.write_pages()?;
        }
        if self.entries.len() >= RUN_ENTRIES {
            self.import.write_run(&mut self.entries)?;
        }
        Ok(())
    }

    fn spend_genesis_coin(&mut self, vout: u32) {
        let flags = [ledger::genesis_flag(vout), ledger::snapshot_flag(vout)];
        for (word, flag) in self.words.iter_mut().zip(flags) {
            let (key, bit) = self.import.secret.word_key(flag);
            self.entries.extend(word.take_if(|word| word.key != key));
            word.get_or_insert(Entry { key, value: WORD_MARK }).value |= bit;
        }
    }

    fn write_pages(&mut self) -> Result<(), Fault> {
        let ledger = &mut *lock(&self.import.ledger);
        for (key, page) in self.keys.drain(..).zip(&mut self.pages) {
            self.entries.push(Entry { key, value: page.finish(ledger, self.import.salt)?.0 });
        }
        Ok(())
    }
}

/// Whatever goes wrong with the new files is no damage to the old.
fn failed(error: impl ToString) -> StoreError {
    StoreError::Io(error.to_string())
}
