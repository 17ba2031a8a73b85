//! The ways to begin: from the last commit, from the blocks alone, or from nothing.

use std::fs;
use std::path::Path;

use ferro_chain::{Block, BlockHash, StoredChain};

use super::{Writer, remove_files, survey, update_bodies, update_headers};
use crate::chain::body::Body;
use crate::chain::file::{self, Fault};
use crate::chain::log::{self, LogEnd, LogRecord};
use crate::chain::salvage::{self, Holdings};
use crate::chain::{DAMAGED_FILE, SUSPECT_FILE, ledger};
use crate::dir::sync_dir;

impl Writer {
    /// Returns to the last intact commit in `dir`. What came after it is cleared away by the next.
    pub fn open(dir: &Path) -> Result<Self, Fault> {
        let mut writer = Self::open_up_to(dir, u64::MAX)?;
        let unnamed = writer.unfinished.as_deref().unwrap_or_default();
        let blocks: Vec<_> = unnamed.iter().filter_map(|name| Body::hash_in(name)).collect();
        let is_cut_off = writer.log.metadata()?.len() > writer.log_end.offset;
        // Damage to the log mostly shows as missing runs, but its first records name none.
        if writer.runs.is_empty() && !blocks.is_empty() && (is_cut_off || unnamed.len() > 1) {
            return Err(Fault::Damaged("the log does not name the blocks"));
        }
        if is_cut_off && !blocks.is_empty() {
            writer.keep_strays(blocks)?;
        }
        Ok(writer)
    }

    fn keep_strays(&mut self, unnamed: Vec<BlockHash>) -> Result<(), Fault> {
        let StoredChain { headers, tip, .. } = self.load()?;
        let headers = salvage::strays((&self.dir, &self.index.ledger.file), headers, unnamed)?;
        let mut bodies = Vec::new();
        for hash in headers.iter().map(|record| record.header.hash()) {
            bodies.push((hash, self.dir.join(Body::name(&hash)).metadata()?.len()));
            self.unfinished.get_or_insert_default().retain(|name| *name != Body::name(&hash));
        }
        self.bodies.extend(bodies.iter().copied());
        let tip = tip.unwrap_or(Block::genesis().hash());
        let record = LogRecord { tip, headers, bodies, ..self.bare_record() };
        self.pending = Some(record).filter(|record| !record.headers.is_empty());
        Ok(())
    }

    /// The coins as they are, with no headers or blocks.
    fn bare_record(&self) -> LogRecord {
        LogRecord {
            secret: self.index.secret,
            salt: self.salt,
            tip: Block::genesis().hash(),
            ledger_bytes: self.ledger_bytes,
            next_flags: self.next_flags,
            runs: self.runs.iter().map(|run| run.shape).collect(),
            headers: Vec::new(),
            bodies: Vec::new(),
            former_height: self.former_height,
            is_salvage: false,
        }
    }

    /// The same, for the time before any commit. It works on a disk that cannot be written.
    pub fn start_over(dir: &Path) -> Result<Self, Fault> {
        let writer = Self::open_up_to(dir, 0)?;
        let blocks = writer.unfinished.iter().flatten().filter_map(|name| Body::hash_in(name));
        Ok(Self { former_height: blocks.count() as u32, ..writer })
    }

    /// Goes back to genesis, and [keeps the blocks](salvage). It too works on a disk that cannot be written.
    /// Unless the damage `is_certain`, it fails rather than give up any.
    pub fn salvage(dir: &Path, is_certain: bool, may_prune: bool) -> Result<Self, Fault> {
        let empty = Self::start_over(dir)?;
        let (ledger, log_bytes) = (&*empty.index.ledger.file, empty.log.metadata()?.len());
        let (mut logged, mut log_end) = (Holdings::default(), LogEnd::default());
        // The blocks' files make up for what cannot be read of it.
        _ = LogRecord::replay(&empty.log, log_bytes, |record, end| {
            update_bodies(&mut logged.bodies, &record);
            (logged.former_height, log_end) = (record.former_height, end);
            update_headers(&mut logged.headers, record);
        });
        let (mut found, has_pruned) = (survey(dir)?, logged.has_pruned());
        let files = found.iter().filter_map(|(name, len)| Some((Body::hash_in(name)?, *len)));
        let mut kept =
            logged.salvage((dir, ledger), files.collect(), log_bytes > log_end.offset)?;
        let mut ledger_bytes = ledger.metadata()?.len();
        // The records that say so can be among those that are lost.
        if has_pruned || may_prune && !kept.has_first_block() {
            if !is_certain {
                return Err(Fault::Unreadable(std::io::Error::other("it may be sound")));
            }
            kept.drop_blocks();
            ledger_bytes = 0;
        }
        let Holdings { headers, bodies, former_height } = kept;
        bodies.keys().for_each(|hash| _ = found.remove(&Body::name(hash)));
        let unfinished = Some(found.into_keys().collect());
        let writer = Self { log_end, ledger_bytes, bodies, unfinished, former_height, ..empty };
        let (headers, bodies) =
            (headers.into_values().collect(), writer.bodies.clone().into_iter().collect());
        let pending = Some(LogRecord { headers, bodies, is_salvage: true, ..writer.bare_record() });
        Ok(Self { pending, ..writer })
    }

    /// The same, where the disk may only be away. Its files stay until a commit brings blocks from a peer.
    pub fn start_over_in_doubt(dir: &Path) -> Result<Self, Fault> {
        let mut writer = Self { may_be_only_copy: true, ..Self::start_over(dir)? };
        writer.unfinished.get_or_insert_default().push(DAMAGED_FILE.into());
        Ok(writer)
    }

    /// It is written over any bad end of the log, so until it is whole, a start comes to the same result.
    pub(super) fn write_pending(&mut self) -> Result<(), Fault> {
        let Some(record) = &self.pending else { return Ok(()) };
        if record.is_salvage {
            file::open_or_create(&self.dir.join(DAMAGED_FILE))?;
            sync_dir(&self.dir)?;
        }
        // What is not kept goes first, which makes room.
        remove_files(&self.dir, self.unfinished.replace(Vec::new()).into_iter().flatten());
        let ledger = file::open_to_write(&self.dir.join(ledger::FILE))?;
        file::truncate(&ledger, self.ledger_bytes)?;
        file::sync(&ledger)?;
        sync_dir(&self.dir)?;
        let end = record.append(&file::open_to_write(&self.dir.join(log::FILE))?, self.log_end)?;
        if record.is_salvage {
            _ = fs::remove_file(self.dir.join(SUSPECT_FILE));
            file::remove(&self.dir.join(DAMAGED_FILE))?;
            sync_dir(&self.dir)?;
        }
        (self.log_end, self.pending) = (end, None);
        Ok(())
    }
}
