//! The saved store beside three libraries: what a commit costs, whether space comes back, and what
//! each does about a flipped bit.
//!
//! `cargo bench -p ferro-store --bench rivals`

use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;
use cpu_time::ProcessTime;
use ferro_store::{Change, SavedStore};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use redb::ReadableDatabase;
use rusqlite::OptionalExtension;

const RECORDS: u64 = 200_000;
const COMMITS: u64 = 3_000;
const TABLE: redb::TableDefinition<u64, &[u8]> = redb::TableDefinition::new("records");

enum Store {
    Log(SavedStore),
    Redb(redb::Database),
    Fjall(fjall::Database, fjall::Keyspace),
    Sqlite(rusqlite::Connection),
}

impl Store {
    fn open(name: &str, path: &Path) -> Result<Self> {
        Ok(match name {
            "log" => Self::Log(SavedStore::open(path)?),
            "redb" => {
                let mut builder = redb::Database::builder();
                builder.set_cache_size(4 << 20).set_check_integrity_on_open(true);
                Self::Redb(builder.create(path.join("db"))?)
            }
            "fjall" => {
                let database = fjall::Database::builder(path).open()?;
                let records = database.keyspace("records", Default::default)?;
                Self::Fjall(database, records)
            }
            _ => {
                let connection = rusqlite::Connection::open(path.join("db"))?;
                connection.execute_batch(
                    "pragma auto_vacuum=full; pragma journal_mode=wal; pragma synchronous=full;
                     create table if not exists records(key integer primary key, value blob)",
                )?;
                Self::Sqlite(connection)
            }
        })
    }

    fn commit(&mut self, changes: Vec<Change>) -> Result<()> {
        match self {
            Self::Log(store) => {
                let (done, result) = mpsc::channel();
                store.write(changes, move |result| drop(done.send(result)));
                result.recv()??;
            }
            Self::Redb(database) => {
                let transaction = database.begin_write()?;
                let mut table = transaction.open_table(TABLE)?;
                for (key, value) in changes {
                    match value {
                        Some(value) => table.insert(key, value.as_slice())?,
                        None => table.remove(key)?,
                    };
                }
                drop(table);
                transaction.commit()?;
            }
            Self::Fjall(database, records) => {
                let mut batch = database.batch().durability(Some(fjall::PersistMode::SyncData));
                for (key, value) in changes {
                    match value {
                        Some(value) => batch.insert(records, key.to_be_bytes(), value),
                        None => batch.remove(records, key.to_be_bytes()),
                    }
                }
                batch.commit()?;
            }
            Self::Sqlite(connection) => {
                let transaction = connection.transaction()?;
                for (key, value) in changes {
                    let prepare = |sql| transaction.prepare_cached(sql);
                    match value {
                        Some(value) => prepare("replace into records values(?, ?)")?
                            .execute((key as i64, value))?,
                        None => {
                            prepare("delete from records where key = ?")?.execute([key as i64])?
                        }
                    };
                }
                transaction.commit()?;
            }
        }
        Ok(())
    }

    fn get(&self, key: u64) -> Result<Option<Vec<u8>>> {
        Ok(match self {
            Self::Log(store) => store.reader().get(key)?,
            Self::Redb(database) => database
                .begin_read()?
                .open_table(TABLE)?
                .get_owned(key)?
                .map(|it| it.value().to_vec()),
            Self::Fjall(_, records) => records.get(key.to_be_bytes())?.map(|it| it.to_vec()),
            Self::Sqlite(connection) => connection
                .prepare_cached("select value from records where key = ?")?
                .query_row([key as i64], |row| row.get(0))
                .optional()?,
        })
    }
}

fn main() -> Result<()> {
    for name in ["log", "redb", "fjall", "sqlite"] {
        println!("{name}: {}; {}", costs(name)?, flipped_bits(name)?);
    }
    Ok(())
}

fn costs(name: &str) -> Result<String> {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let mut store = Store::open(name, dir.path())?;
    for first in (0..RECORDS).step_by(1_000) {
        store.commit((first..first + 1_000).map(|key| (key, Some(record(key)))).collect())?;
    }
    thread::sleep(Duration::from_secs(2));
    let cpu = ProcessTime::now();
    for key in RECORDS..RECORDS + COMMITS {
        store.commit(vec![(key, Some(record(key)))])?;
    }
    let commit = cpu.elapsed() / COMMITS as u32;
    let (mut rng, cpu) = (SmallRng::seed_from_u64(1), ProcessTime::now());
    for _ in 0..50_000 {
        assert!(store.get(rng.random_range(0..RECORDS))?.is_some());
    }
    let (read, full, cpu) = (cpu.elapsed() / 50_000, megabytes(dir.path())?, ProcessTime::now());
    let mut slowest = Duration::ZERO;
    for first in (0..RECORDS).step_by(1_000) {
        let (ended, start) = ((first..first + 1_000).filter(|key| key % 10 != 0), Instant::now());
        store.commit(ended.map(|key| (key, None)).collect())?;
        slowest = slowest.max(start.elapsed());
    }
    thread::sleep(Duration::from_secs(5));
    let (deleting, left) = (cpu.elapsed(), megabytes(dir.path())?);
    Ok(format!(
        "CPU of a commit {commit:.0?}, of a read {read:.1?}, of deleting nine tenths {deleting:.2?} \
         (slowest commit {slowest:.0?}); {full:.0} MB before and {left:.0} MB after"
    ))
}

/// Flips a bit in each of 20 commits in turn, in a copy of what a kill would leave.
fn flipped_bits(name: &str) -> Result<String> {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let mut store = Store::open(name, dir.path())?;
    (0..20).try_for_each(|key| store.commit(vec![(key, Some(record(key)))]))?;
    let mut silent = 0;
    for key in 0..20 {
        let copy = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        copy_flipping(dir.path(), copy.path(), &record(key)[..16])?;
        let is_whole = || -> Result<bool> {
            let store = Store::open(name, copy.path())?;
            (0..20).try_fold(true, |all, key| Ok(all & (store.get(key)? == Some(record(key)))))
        };
        silent += u32::from(matches!(is_whole(), Ok(false)));
    }
    Ok(format!("{silent} of 20 flipped bits lose records without an error"))
}

fn copy_flipping(from: &Path, to: &Path, marker: &[u8]) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let (entry, name) = entry.map(|entry| (entry.path(), entry.file_name()))?;
        if entry.is_dir() {
            copy_flipping(&entry, &to.join(name), marker)?;
        } else if name != "logged" {
            let mut bytes = fs::read(entry)?;
            let used = bytes.len().min(2 << 20).saturating_sub(marker.len());
            for at in 0..used {
                bytes[at] ^= u8::from(bytes[at..].starts_with(marker));
            }
            fs::write(to.join(name), bytes)?;
        }
    }
    Ok(())
}

fn megabytes(path: &Path) -> Result<f64> {
    if path.is_dir() {
        return fs::read_dir(path)?.map(|entry| megabytes(&entry?.path())).sum();
    }
    Ok(std::os::unix::fs::MetadataExt::blocks(&fs::metadata(path)?) as f64 * 512e-6)
}

fn record(key: u64) -> Vec<u8> {
    let mut rng = SmallRng::seed_from_u64(key);
    let mut bytes = vec![0; rng.random_range(400..900)];
    rng.fill_bytes(&mut bytes);
    bytes
}
