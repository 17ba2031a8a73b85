//! The coins in a general store: redb or fjall, with a record for each transaction or each output.
//! Both get one sorted batch for each block, and 32 MiB of cache. Neither keeps undo data.

use std::collections::HashMap;
use std::path::Path;
use std::sync::RwLock;

use anyhow::{Context, Result, bail};
use ferro_chain::{COIN_SAT, Commit, GENESIS_TXID, OutPoint, Txid};
use redb::{ReadableDatabase, ReadableTable};

use crate::Coins;

const CACHE_BYTES: usize = 32 << 20;
const TABLE: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("coins");

type Key = [u8; 36];
type Batch = HashMap<Key, Option<Vec<u8>>>;

pub fn open(name: &str, dir: &Path) -> Result<Box<dyn Coins>> {
    let (engine, layout) = name.split_once('-').context("unknown store")?;
    let engine = match engine {
        "redb" => {
            let database =
                redb::Builder::new().set_cache_size(CACHE_BYTES).create(dir.join("db"))?;
            let transaction = database.begin_write()?;
            transaction.open_table(TABLE)?;
            transaction.commit()?;
            Engine::Redb(RwLock::new(Some(database.begin_read()?.open_table(TABLE)?)), database)
        }
        "fjall" => {
            let builder = fjall::Database::builder(dir).cache_size(CACHE_BYTES as u64);
            let database = builder.worker_threads(1).open()?;
            // Whole filters and indexes are too large for the cache, and are read again and again.
            let partitioned = || fjall::config::PinningPolicy::all(true);
            let options = fjall::KeyspaceCreateOptions::default()
                .filter_block_partitioning_policy(partitioned())
                .index_block_partitioning_policy(partitioned());
            Engine::Fjall(database.keyspace("coins", || options)?, database)
        }
        _ => bail!("unknown store"),
    };
    Ok(Box::new(Rival { engine, is_per_tx: layout == "tx", words: Default::default() }))
}

enum Engine {
    Redb(RwLock<Option<redb::ReadOnlyTable<&'static [u8], &'static [u8]>>>, redb::Database),
    Fjall(fjall::Keyspace, #[expect(dead_code)] fjall::Database),
}

impl Engine {
    fn get(&self, key: &Key) -> Result<Option<Vec<u8>>> {
        Ok(match self {
            Self::Redb(table, _) => {
                let table = table.read().unwrap();
                table.as_ref().unwrap().get(&key[..])?.map(|value| value.value().to_vec())
            }
            Self::Fjall(keyspace, _) => keyspace.get(key)?.map(|value| value.to_vec()),
        })
    }

    fn write(&self, batch: Batch) -> Result<()> {
        let mut batch: Vec<_> = batch.into_iter().collect();
        batch.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        match self {
            Self::Redb(reader, database) => {
                *reader.write().unwrap() = None;
                let transaction = database.begin_write()?;
                let mut table = transaction.open_table(TABLE)?;
                for (key, value) in &batch {
                    match value {
                        Some(value) => table.insert(&key[..], &value[..])?,
                        None => table.remove(&key[..])?,
                    };
                }
                drop(table);
                transaction.commit()?;
                *reader.write().unwrap() = Some(database.begin_read()?.open_table(TABLE)?);
            }
            Self::Fjall(keyspace, _) => {
                let mut ingestion = keyspace.start_ingestion()?;
                for (key, value) in batch {
                    match value {
                        Some(value) => ingestion.write(key, value)?,
                        None => ingestion.write_tombstone(key)?,
                    }
                }
                ingestion.finish()?;
            }
        }
        Ok(())
    }
}

/// A transaction's record is its height and then, if `is_per_tx`, a spent byte, value and script for
/// each output. Genesis coins are a bitmap in words of 64, with a cache like ours.
struct Rival {
    engine: Engine,
    is_per_tx: bool,
    words: std::cell::RefCell<HashMap<u32, u64>>,
}

const OUTPUT_BYTES: usize = 1 + 8 + 22;

fn key(txid: &Txid, number: u32) -> Key {
    let mut key = [0; 36];
    key[..32].copy_from_slice(txid.as_ref());
    key[32..].copy_from_slice(&number.to_be_bytes());
    key
}

fn number(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(bytes[..8].try_into().unwrap())
}

impl Rival {
    fn word(&self, at: u32) -> Result<u64> {
        let mut words = self.words.borrow_mut();
        if let Some(word) = words.get(&at) {
            return Ok(*word);
        }
        if words.len() == 1 << 14 {
            words.clear();
        }
        let word = self.engine.get(&key(&GENESIS_TXID, at))?.map_or(0, |bytes| number(&bytes));
        words.insert(at, word);
        Ok(word)
    }

    fn spend(&self, batch: &mut Batch, OutPoint { txid, vout }: OutPoint) -> Result<()> {
        if txid == *GENESIS_TXID {
            let key = key(&txid, vout / 64);
            let word = match batch.get(&key) {
                Some(Some(bytes)) => number(bytes),
                _ => self.word(vout / 64)?,
            };
            batch.insert(key, Some((word | 1 << (vout % 64)).to_le_bytes().to_vec()));
        } else if self.is_per_tx {
            let key = key(&txid, u32::MAX);
            let mut record = match batch.remove(&key) {
                Some(record) => record,
                None => self.engine.get(&key)?,
            };
            record.as_mut().context("missing")?[8 + OUTPUT_BYTES * vout as usize] = 1;
            batch.insert(key, record);
        } else if batch.remove(&key(&txid, vout)).is_none() {
            batch.insert(key(&txid, vout), None);
        }
        Ok(())
    }
}

impl Coins for Rival {
    fn unspent_sat(&self, &OutPoint { txid, vout }: &OutPoint) -> Result<Option<u64>> {
        if txid == *GENESIS_TXID {
            return Ok((self.word(vout / 64)? >> (vout % 64) & 1 == 0).then_some(COIN_SAT));
        }
        let (key, at) = match self.is_per_tx {
            true => (key(&txid, u32::MAX), 8 + OUTPUT_BYTES * vout as usize),
            false => (key(&txid, vout), 8),
        };
        let record = self.engine.get(&key)?.filter(|record| record[at] == 0);
        Ok(record.map(|record| number(&record[at + 1..])))
    }

    fn height(&self, txid: &Txid) -> Result<Option<u32>> {
        Ok(self.engine.get(&key(txid, u32::MAX))?.map(|record| number(&record) as u32))
    }

    fn connect(&self, commit: &Commit) -> Result<()> {
        let (step, mut batch) = (&commit.steps[0], Batch::new());
        let height = u64::from(step.height).to_le_bytes();
        for tx in step.block.txs() {
            for outpoint in tx.outpoints().filter(|outpoint| !outpoint.is_null()) {
                self.spend(&mut batch, outpoint)?;
            }
            let mut record = height.to_vec();
            for (vout, output) in (0..).zip(tx.outputs()) {
                let fields = [&height[..], &[0], &output.value_sat.to_le_bytes(), output.script];
                if self.is_per_tx {
                    fields[1..].iter().for_each(|field| record.extend_from_slice(field));
                } else {
                    batch.insert(key(&tx.txid(), vout), Some(fields.concat()));
                }
            }
            batch.insert(key(&tx.txid(), u32::MAX), Some(record));
        }
        self.words.borrow_mut().clear();
        self.engine.write(batch)
    }
}
