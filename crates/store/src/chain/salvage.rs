//! What is kept of a store whose coins are damaged: its headers, and its blocks with their outputs.
//!
//! The tip goes back to genesis, and the node connects its own blocks again. Each gets new records at the
//! ledger's end, while its file goes on pointing to the old ones. Nothing here writes, and until the log has
//! the result, every start comes to the same one.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use ferro_chain::{Block, BlockHash, HeaderRecord};

use super::body::Body;
use super::file::Fault;
use super::rulings;

/// Headers and block files, by their hashes.
#[derive(Default)]
pub struct Holdings {
    pub headers: BTreeMap<BlockHash, HeaderRecord>,
    /// The length of each file.
    pub bodies: BTreeMap<BlockHash, u64>,
    /// See [`StoredChain::former_height`](ferro_chain::StoredChain::former_height).
    pub former_height: u32,
}

impl Holdings {
    /// A store that has pruned cannot make its coins again, and has no room for a second ledger.
    pub fn has_pruned(&self) -> bool {
        self.headers.values().any(|record| record.is_pruned)
    }

    pub fn has_first_block(&self) -> bool {
        self.headers
            .iter()
            .any(|(hash, record)| record.height == 1 && self.bodies.contains_key(hash))
    }

    pub fn drop_blocks(&mut self) {
        self.bodies.clear();
        self.headers.values_mut().for_each(|record| (record.tx_count, record.size_bytes) = (0, 0));
    }

    /// From what the log says to what is there. `files` are the blocks in `dir`. Unless the log is cut off by a
    /// bad record, one that it does not name and that is not whole is only a write that a crash cut short.
    pub fn salvage(
        mut self,
        (dir, ledger): (&Path, &File),
        files: BTreeMap<BlockHash, u64>,
        is_cut_off: bool,
    ) -> Result<Self, Fault> {
        let files = if self.has_pruned() { BTreeMap::new() } else { files };
        let (mut bodies, mut usable, mut can_read) = (BTreeMap::new(), BTreeMap::new(), true);
        for (hash, len) in files {
            let is_usable = if let Some(logged_len) = self.bodies.get(&hash) {
                // A disk that does not read is slow to say so. The node finds out about such blocks later.
                let probed = if can_read { probe(dir, ledger, &hash) } else { Ok(()) };
                can_read &= !matches!(probed, Err(Fault::Unreadable(_)));
                len >= *logged_len && !matches!(probed, Err(Fault::Damaged(_)))
            } else {
                let record = read_record(dir, ledger, &hash)?;
                let is_whole = record.as_ref().is_some_and(|record| record.size_bytes > 0);
                if !is_whole && !is_cut_off {
                    continue;
                }
                self.headers.extend(record.map(|record| (hash, record)));
                is_whole
            };
            usable.insert(hash, is_usable);
            bodies.extend((len > 0).then_some((hash, len)));
        }

        let mut headers = join(self.headers, &rulings::list(dir)?);
        let had = headers.values().filter(|record| record.tx_count > 0 && !record.is_invalid);
        let unplaced = usable.keys().filter(|hash| !headers.contains_key(*hash)).count();
        let height = had.map(|record| record.height).max().unwrap_or(0) + unplaced as u32;
        for (hash, record) in &mut headers {
            (record.prices, record.is_pruned, record.is_skipped) = (None, false, false);
            if usable.get(hash) != Some(&true) {
                (record.tx_count, record.size_bytes) = (0, 0);
            }
        }
        Ok(Self { headers, bodies, former_height: self.former_height.max(height) })
    }
}

/// The records of those among `unnamed` that stand alone, are whole, and follow the `logged` ones. A builder's own
/// blocks stand alone, and no peer may have them. A bad end of the log can be damage as well as a torn write.
pub fn strays(
    (dir, ledger): (&Path, &File),
    logged: Vec<HeaderRecord>,
    mut unnamed: Vec<BlockHash>,
) -> Result<Vec<HeaderRecord>, Fault> {
    let mut headers: BTreeMap<_, _> =
        logged.into_iter().map(|record| (record.header.hash(), record)).collect();
    unnamed.retain(|hash| !headers.contains_key(hash));
    for hash in &unnamed {
        if unless_damaged(open(dir, hash).and_then(|body| body.stands_alone()))? == Some(true) {
            let record = read_record(dir, ledger, hash)?.filter(|record| record.size_bytes > 0);
            headers.extend(record.map(|record| (*hash, record)));
        }
    }
    let mut joined = join(headers, &[]);
    Ok(unnamed.iter().filter_map(|hash| joined.remove(hash)).collect())
}

/// The headers that lead back to genesis, with their heights.
fn join(
    headers: BTreeMap<BlockHash, HeaderRecord>,
    ruled_out: &[BlockHash],
) -> BTreeMap<BlockHash, HeaderRecord> {
    let mut children = BTreeMap::<_, Vec<_>>::new();
    headers
        .into_values()
        .for_each(|record| children.entry(record.header.parent()).or_default().push(record));
    let (mut joined, mut parents) = (BTreeMap::new(), vec![(Block::genesis().hash(), 0, false)]);
    while let Some((parent, height, is_invalid)) = parents.pop() {
        for mut record in children.remove(&parent).unwrap_or_default() {
            let hash = record.header.hash();
            record.height = height + 1;
            record.is_invalid |= is_invalid || ruled_out.contains(&hash);
            parents.push((hash, record.height, record.is_invalid));
            joined.insert(hash, record);
        }
    }
    joined
}

/// Reads a block's first transaction. To read them all would hold up the saved packages. This finds wide damage,
/// whose blocks are then fetched as fast as new ones, and the node finds the rest one by one.
fn probe(dir: &Path, ledger: &File, hash: &BlockHash) -> Result<(), Fault> {
    open(dir, hash)?.transactions(ledger, 0..1).map(drop)
}

/// The record of a block that the log does not name, if its outline is intact. It has a size if the rest is too.
fn read_record(dir: &Path, ledger: &File, hash: &BlockHash) -> Result<Option<HeaderRecord>, Fault> {
    let opened = open(dir, hash).and_then(|body| Ok((Arc::new(body.outline()?), body)));
    let Some((outline, body)) = unless_damaged(opened)? else { return Ok(None) };
    let (header, tx_count) = (outline.header().clone(), outline.tx_count());
    let txs = unless_damaged(body.transactions(ledger, 0..tx_count))?;
    let size_bytes = txs.map_or(0, |txs| Block::from_pages(outline, txs).size() as u32);
    let (height, is_pruned, is_invalid, is_skipped, prices) = Default::default();
    Ok(Some(HeaderRecord {
        header,
        height,
        tx_count,
        size_bytes,
        is_pruned,
        is_invalid,
        is_skipped,
        prices,
    }))
}

fn open(dir: &Path, hash: &BlockHash) -> Result<Body, Fault> {
    Body::open(dir, hash)?.ok_or(Fault::Damaged("a block is missing"))
}

fn unless_damaged<T>(read: Result<T, Fault>) -> Result<Option<T>, Fault> {
    match read {
        Err(Fault::Damaged(_)) => Ok(None),
        read => read.map(Some),
    }
}
