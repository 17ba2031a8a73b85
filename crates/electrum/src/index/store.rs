//! The index of the chain, on disk. `journal/electrum-index.md` has the reasons for its shape.
//!
//! | Key | Value |
//! |---|---|
//! | `c` | The [`Chain`], as JSON |
//! | `h`, serial | The block's header |
//! | `s`, script's key, serial | The positions of the transactions that pay it or spend from it, in three bytes each |
//! | `t`, serial, page | 128 txids |
//! | `t`, serial, [`ROOTS`] | The merkle root of each page |
//! | `t`, serial, [`TAGS`] | Two bytes of a keyed hash of each txid, to find its position by |
//!
//! A batch is written as one sorted table, so a kill leaves all of it or none. Nothing but the chain is
//! ever written twice, so a reader needs no snapshot.

use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, bail};
use bitcoin::Txid;
use bitcoin::block::Header;
use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::Hash;
use fjall::config::{CompressionPolicy, FilterPolicy, PartitioningPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, Slice};
use xxhash_rust::xxh3::xxh3_128;

use super::batch::{Batch, Block, PAGE_TXS, page_levels};
use super::chain::{Chain, Serial};
use super::key::{Salt, ScriptKey};
use super::merkle::{self, Node};

/// Its name has the format's number. It is written last, and an index without it is built again.
const SALT_FILE: &str = "salt-1";
const CACHE_BYTES: u64 = 128 << 20;
/// Within the files that `ferro_rpc::files` keeps from clients.
const OPEN_FILES: usize = 512;
/// Every history looks in each of the tables that have yet to be merged.
const MAX_UNMERGED_TABLES: usize = 12;
const CHAIN_KEY: &[u8] = b"c";
const ROOTS: u32 = u32::MAX - 1;
const TAGS: u32 = u32::MAX;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the index's disk failed: {0}")]
    Io(io::Error),
    #[error("the index is damaged: {0}")]
    Damaged(String),
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> Self {
        use io::ErrorKind as Kind;
        let is_damage = |error: &io::Error| {
            matches!(
                error.kind(),
                Kind::AlreadyExists
                    | Kind::InvalidData
                    | Kind::InvalidInput
                    | Kind::IsADirectory
                    | Kind::NotADirectory
                    | Kind::NotFound
                    | Kind::UnexpectedEof
            )
        };
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error))
                if !is_damage(&error) =>
            {
                Self::Io(error)
            }
            fjall::Error::Poisoned => Self::Io(io::Error::other("an earlier write failed")),
            error => Self::Damaged(error.to_string()),
        }
    }
}

fn damaged(what: &str) -> StoreError {
    StoreError::Damaged(format!("{what} is missing or malformed"))
}

pub struct Store {
    rows: Keyspace,
    /// Holds nothing of use: see [`merge`](Self::merge).
    chores: Keyspace,
    /// The size of `rows` when it was last written to.
    tidied_bytes: AtomicU64,
    _database: Database,
    pub salt: Salt,
    path: PathBuf,
    /// Keeps a second server out of the directory.
    _lock: File,
}

impl Store {
    /// Opens the index in `dir`, or starts a new one if there is none that can be used.
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        fs::create_dir_all(dir)?;
        let lock = File::create(dir.join("electrum.lock"))?;
        lock.try_lock().context("another server is using it")?;
        let path = dir.join("electrum-index");
        if path.exists() {
            match Self::open_at(&path, lock.try_clone()?) {
                Err(StoreError::Damaged(why)) => tracing::warn!(why, "building the index again"),
                Err(error) => bail!(error),
                Ok(store) => return Ok(store),
            }
            if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) }?;
        }
        drop(open_database(&path)?);
        let mut salt = [0; 16];
        getrandom::fill(&mut salt)?;
        fs::write(path.join(SALT_FILE), [salt, salt].as_flattened())?;
        File::open(path.join(SALT_FILE))?.sync_all()?;
        Ok(Self::open_at(&path, lock)?)
    }

    fn open_at(path: &Path, lock: File) -> Result<Self, StoreError> {
        let salts = fs::read(path.join(SALT_FILE)).map_err(fjall::Error::Io)?;
        let salt = match salts.as_chunks() {
            ([salt, copy], []) if salt == copy => Salt(*salt),
            _ => return Err(damaged("the salt")),
        };
        if !has_sound_versions(path).map_err(fjall::Error::Io)? {
            return Err(damaged("a list of tables"));
        }
        let (_database, [rows, chores]) = open_database(path)?;
        let (path, tidied_bytes) = (path.to_owned(), AtomicU64::new(0));
        let store = Self { rows, chores, tidied_bytes, _database, salt, path, _lock: lock };
        let chain = store.chain()?;
        [chain.serial_at(0), chain.tip()]
            .into_iter()
            .flatten()
            .try_for_each(|block| store.check(block))?;
        Ok(store)
    }

    /// Makes sure that a block was written with this salt. Any other would make every history empty.
    fn check(&self, block: Serial) -> Result<(), StoreError> {
        self.header(block)?;
        let first = self.txids(block, [0].into_iter())?[0];
        self.position(block, first)?.map(drop).ok_or_else(|| damaged("the salt"))
    }

    /// Has the next [`open`](Self::open) start afresh.
    pub fn condemn(&self) -> io::Result<()> {
        fs::write(self.path.join(SALT_FILE), [])
    }

    /// The chain of the last write.
    pub fn chain(&self) -> Result<Chain, StoreError> {
        let Some(json) = self.rows.get(CHAIN_KEY)? else { return Ok(Chain::default()) };
        serde_json::from_slice(&json).map_err(|_| damaged("the chain"))
    }

    /// Puts the blocks of `batch`, which is sorted, on top of `base`. Returns that chain once it is synced.
    pub fn write(&self, base: &Chain, batch: &Batch) -> Result<Chain, StoreError> {
        let (mut chain, first) = (base.clone(), base.next_serial());
        batch.blocks.iter().for_each(|_| chain.push());
        let mut table = self.rows.start_ingestion()?;
        table.write(CHAIN_KEY, serde_json::to_vec(&chain).expect("it is plain numbers"))?;
        for (serial, block) in (first..).zip(&batch.blocks) {
            table.write(header_key(serial), serialize(&block.header))?;
        }
        let mut positions = Vec::new();
        for rows in batch.rows.chunk_by(|row, next| row.has_script_and_block_of(*next)) {
            positions.clear();
            positions.extend(rows.iter().map(|row| row.position()));
            let key = script_key(rows[0].key(), first + rows[0].block());
            table.write(&key[..], positions.as_flattened())?;
        }
        for (serial, Block { txids, page_roots, .. }) in (first..).zip(&batch.blocks) {
            for (page, txids) in (0..).zip(txids.chunks(PAGE_TXS)) {
                table.write(page_key(serial, page), txids.as_flattened())?;
            }
            table.write(page_key(serial, ROOTS), page_roots.as_flattened())?;
            let tags: Vec<[u8; 2]> = txids.iter().map(|txid| self.salt.shorten(txid)).collect();
            table.write(page_key(serial, TAGS), tags.as_flattened())?;
        }
        table.finish()?;
        Ok(chain)
    }

    /// Whether writes should wait for the merging that goes on in the background.
    pub fn is_backlogged(&self) -> bool {
        self.rows.l0_table_count() > MAX_UNMERGED_TABLES
    }

    /// Does one more step of that merging. A write by itself starts only one, which a deep tree outgrows.
    pub fn merge(&self) -> Result<(), StoreError> {
        self.rows.compact()?;
        // fjall deletes the tables that it has merged only at its next merge or flush, so cause a flush.
        let bytes = self.rows.disk_space();
        if self.tidied_bytes.swap(bytes, Relaxed) != bytes {
            self.chores.insert("flush", "")?;
        }
        Ok(())
    }

    pub fn header(&self, serial: Serial) -> Result<Header, StoreError> {
        deserialize(&self.get(header_key(serial))?).map_err(|_| damaged("a header"))
    }

    /// For each of these blocks that has the script, in order, the positions at which it does.
    pub fn positions(
        &self,
        script: ScriptKey,
        serials: RangeInclusive<Serial>,
    ) -> impl Iterator<Item = Result<(Serial, Positions), StoreError>> {
        let [first, last] = [*serials.start(), *serials.end()].map(|end| script_key(script, end));
        self.rows.range(first..=last).map(|row| {
            let (key, positions) = row.into_inner()?;
            let serial = key.last_chunk().ok_or_else(|| damaged("a key"))?;
            Ok((Serial::from_be_bytes(*serial), Positions(positions)))
        })
    }

    /// The txids at `positions` of a block, which should be in order.
    pub fn txids(
        &self,
        serial: Serial,
        positions: impl Iterator<Item = usize>,
    ) -> Result<Vec<Txid>, StoreError> {
        let mut txids = Vec::new();
        for neighbours in Vec::from_iter(positions).chunk_by(|a, b| a / PAGE_TXS == b / PAGE_TXS) {
            let page = self.page_of(serial, neighbours[0])?;
            for position in neighbours {
                let txid = nodes(&page).get(position % PAGE_TXS);
                txids.push(Txid::from_byte_array(*txid.ok_or_else(|| damaged("a txid"))?));
            }
        }
        Ok(txids)
    }

    pub fn tx_count(&self, serial: Serial) -> Result<usize, StoreError> {
        Ok(self.get(page_key(serial, TAGS))?.len() / 2)
    }

    /// Where `txid` is in a block, if it is.
    pub fn position(&self, serial: Serial, txid: Txid) -> Result<Option<usize>, StoreError> {
        let tags = self.get(page_key(serial, TAGS))?;
        let wanted: [u8; 2] = self.salt.shorten(txid.as_byte_array());
        let tags = tags.as_chunks().0.iter().enumerate();
        let candidates = tags.filter(|(_, tag)| **tag == wanted).map(|(position, _)| position);
        let candidates = Vec::from_iter(candidates);
        let txids = self.txids(serial, candidates.iter().copied())?;
        Ok(txids.iter().position(|found| *found == txid).map(|which| candidates[which]))
    }

    /// The merkle branch of the transaction at `position`, which the block has.
    pub fn branch(&self, serial: Serial, position: usize) -> Result<Vec<Node>, StoreError> {
        let (page, roots) = (self.page_of(serial, position)?, self.get(page_key(serial, ROOTS))?);
        let (page, roots, mut branch) = (nodes(&page), nodes(&roots), Vec::new());
        let levels = page_levels((roots.len() - 1) * PAGE_TXS + page.len());
        merkle::rise(page, levels, position % PAGE_TXS, &mut branch);
        merkle::root(roots, position / PAGE_TXS, &mut branch);
        Ok(branch)
    }

    fn page_of(&self, serial: Serial, position: usize) -> Result<Slice, StoreError> {
        self.get(page_key(serial, (position / PAGE_TXS) as u32))
    }

    fn get(&self, key: Vec<u8>) -> Result<Slice, StoreError> {
        self.rows.get(key)?.ok_or_else(|| damaged("part of a block"))
    }
}

/// Where a script is in one block.
pub struct Positions(Slice);

impl Positions {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = usize> {
        let positions = self.0.as_chunks().0.iter();
        positions.map(|[high, middle, low]| u32::from_be_bytes([0, *high, *middle, *low]) as usize)
    }
}

/// A keyspace's `current` names its list of tables, with a checksum that fjall writes and never reads. A damaged
/// count in that list would make it abort for lack of memory. It passes over a stray file beside the keyspaces, but
/// panics at a stray directory there or among the tables.
fn has_sound_versions(path: &Path) -> io::Result<bool> {
    for keyspace in fs::read_dir(path.join("keyspaces"))? {
        let keyspace = keyspace?.path();
        if keyspace.is_file() {
            continue;
        }
        for table in fs::read_dir(keyspace.join("tables"))? {
            if table?.path().is_dir() {
                return Ok(false);
            }
        }
        let current = fs::read(keyspace.join("current"))?;
        let Some((id, checksum)) = current.split_first_chunk() else { return Ok(false) };
        let version = fs::read(keyspace.join(format!("v{}", u64::from_le_bytes(*id))))?;
        if !checksum.starts_with(&xxh3_128(&version).to_le_bytes()) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn open_database(path: &Path) -> Result<(Database, [Keyspace; 2]), StoreError> {
    let builder = Database::builder(path).cache_size(CACHE_BYTES).worker_threads(1);
    let database = builder.max_cached_files(Some(OPEN_FILES)).open()?;
    // Histories are ranges, which no filter speeds up, and hashes do not compress.
    let options = || {
        KeyspaceCreateOptions::default()
            .filter_policy(FilterPolicy::disabled())
            .data_block_compression_policy(CompressionPolicy::disabled())
            .index_block_partitioning_policy(PartitioningPolicy::all(true))
    };
    let rows = database.keyspace("rows", options)?;
    let chores = database.keyspace("chores", || options().max_memtable_size(0))?;
    Ok((database, [rows, chores]))
}

fn nodes(bytes: &[u8]) -> &[Node] {
    bytes.as_chunks().0
}

fn header_key(serial: Serial) -> Vec<u8> {
    [&b"h"[..], &serial.to_be_bytes()].concat()
}

fn page_key(serial: Serial, page: u32) -> Vec<u8> {
    [&b"t"[..], &serial.to_be_bytes(), &page.to_be_bytes()].concat()
}

fn script_key(script: ScriptKey, serial: Serial) -> [u8; 5 + ScriptKey::LEN] {
    let mut key = [b's'; _];
    key[1..=ScriptKey::LEN].copy_from_slice(&script.0);
    key[1 + ScriptKey::LEN..].copy_from_slice(&serial.to_be_bytes());
    key
}
