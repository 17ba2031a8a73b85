//! What each transaction spent, for the few blocks that were pruned while they were young.
//!
//! The files take turns by height, so none has to be deleted, and the log names none. Each is a table of offsets, and
//! then the coins of each transaction under a checksum for its block and position. What fails that is not there.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bitcoin::hashes::Hash;
use ferro_chain::{BlockHash, OutPoint, SPENDS_KEPT, TxLocation, Txid};
use xxhash_rust::xxh3::xxh3_64;

use super::file::{self, Appender, Fields};
use super::lock;
use crate::dir::sync_dir;

/// The files, and what the disk has refused to put in them. Its block may be gone, so that stays in memory.
#[derive(Default)]
pub struct Spends {
    /// By the number of the file. It is never locked while the disk is used.
    unwritten: Mutex<BTreeMap<u32, Arc<Unwritten>>>,
}

struct Unwritten {
    hash: BlockHash,
    txs: Vec<Vec<OutPoint>>,
}

impl Spends {
    pub fn keep(&self, dir: &Path, height: u32, hash: &BlockHash, txs: Vec<Vec<OutPoint>>) {
        let number = height % SPENDS_KEPT;
        if lock(&self.unwritten).get(&number).is_some_and(|it| it.hash == *hash) {
            return;
        }
        // A commit that is tried again must not put a whole file at risk. But a kill may have left it unsynced.
        let last = TxLocation { height, index: txs.len().saturating_sub(1) as u32 };
        let written = match read(dir, hash, last) {
            Some(_) => File::open(path(dir, height)).and_then(|it| file::sync(&it)),
            None => write(dir, height, hash, &txs),
        };
        let _old = match written.is_ok() {
            true => lock(&self.unwritten).remove(&number),
            false => lock(&self.unwritten).insert(number, Arc::new(Unwritten { hash: *hash, txs })),
        };
    }

    /// Call it when blocks have been deleted, and not beside [`keep`](Self::keep).
    pub fn write_again(&self, dir: &Path) {
        let unwritten = lock(&self.unwritten).clone();
        for (number, it) in &unwritten {
            if write(dir, *number, &it.hash, &it.txs).and_then(|()| sync_dir(dir)).is_ok() {
                lock(&self.unwritten).remove(number);
            }
        }
    }

    pub fn read(&self, dir: &Path, hash: &BlockHash, at: TxLocation) -> Option<Vec<OutPoint>> {
        let unwritten = lock(&self.unwritten).get(&(at.height % SPENDS_KEPT)).cloned();
        match unwritten.filter(|it| it.hash == *hash) {
            Some(it) => it.txs.get(at.index as usize).cloned(),
            None => read(dir, hash, at),
        }
    }
}

fn path(dir: &Path, height: u32) -> PathBuf {
    dir.join(format!("{}.spends", height % SPENDS_KEPT))
}

/// Writes and syncs the file. If that fails, it gives back the room that it took.
fn write(dir: &Path, height: u32, hash: &BlockHash, txs: &[Vec<OutPoint>]) -> io::Result<()> {
    let (path, place) = (path(dir, height), xxh3_64(hash.as_ref()));
    let written = file::create(&path).and_then(|file| {
        let mut out = Appender::new(&file, 4 * (txs.len() as u64 + 1));
        let mut offsets = Vec::from((out.offset() as u32).to_le_bytes());
        for (index, coins) in (0..).zip(txs) {
            out.append_checksummed(place ^ index, |bytes| {
                for coin in coins {
                    bytes.extend(coin.txid.as_byte_array());
                    file::append_count(bytes, coin.vout as usize);
                }
            })?;
            offsets.extend((out.offset() as u32).to_le_bytes());
        }
        out.finish_with_head(&offsets)
    });
    written.map(drop).inspect_err(|_| _ = std::fs::remove_file(path))
}

fn read(dir: &Path, hash: &BlockHash, at: TxLocation) -> Option<Vec<OutPoint>> {
    let (file, index) = (File::open(path(dir, at.height)).ok()?, u64::from(at.index));
    let mut offsets = [[0; 4]; 2];
    file::read_at(&file, offsets.as_flattened_mut(), 4 * index).ok()?;
    let [start, end] = offsets.map(|it| u64::from(u32::from_le_bytes(it)));
    (end <= file.metadata().ok()?.len()).then_some(())?;
    let mut bytes = vec![0; end.checked_sub(start)? as usize];
    file::read_at(&file, &mut bytes, start).ok()?;
    let mut fields = Fields::strip_checksum(&bytes, xxh3_64(hash.as_ref()) ^ index, "").ok()?;
    let mut coins = Vec::new();
    while !fields.0.is_empty() {
        let txid = Txid::from_byte_array(fields.array().ok()?);
        coins.push(OutPoint { txid, vout: fields.count().ok()? as u32 });
    }
    Some(coins)
}
