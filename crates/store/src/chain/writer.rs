//! Commits, and recovery from ones that did not finish.

mod adopting;
mod opening;
mod undeleting;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ferro_chain::{Block, BlockHash, Commit, HeaderRecord, Step, StoredChain};

use super::body::Body;
use super::changes::Changes;
use super::file::{self, Appender, Fault};
use super::index::{Index, WORD_MARK};
use super::ledger::{self, Flags, Ledger};
use super::log::{self, LogEnd, LogRecord};
use super::merge::Merge;
use super::recent::Pointers;
use super::rulings;
use super::run::{self, Run};
use super::salt::{Salt, Salts};
use super::secret::Secret;
use crate::dir::sync_dir;

/// The store as of the last record in its log.
pub struct Writer {
    dir: PathBuf,
    /// For reading. Each commit opens anew what it writes, so it cannot succeed into a file that is gone.
    log: File,
    log_end: LogEnd,
    salt: Salt,
    ledger_bytes: u64,
    next_flags: Flags,
    /// The length of each block file.
    bodies: BTreeMap<BlockHash, u64>,
    /// Those of them that were missing or cut short when the store was opened.
    lost: Vec<BlockHash>,
    index: Arc<Index>,
    /// Oldest first. A finished merge takes effect here at once, and in the log with the next commit.
    runs: Vec<Arc<Run>>,
    next_run_id: u64,
    /// Oldest first. A long merge of old runs does not hold up the short ones after it.
    merges: Vec<Merge>,
    /// Files to delete once the log no longer names them.
    superseded: Vec<String>,
    /// The files of a commit that has not succeeded, until they are cleared away.
    unfinished: Option<Vec<String>>,
    /// Whether those are a chain that could not be read, and that no peer has yet shown to have.
    pub may_be_only_copy: bool,
    /// What the store found when it was opened, until the log has it.
    pending: Option<LogRecord>,
    pub former_height: u32,
    /// Whether the files have become those of a snapshot, for the next start.
    pub is_replaced: bool,
}

impl Writer {
    /// The store as of the last intact record within the first `log_bytes`.
    fn open_up_to(dir: &Path, log_bytes: u64) -> Result<Self, Fault> {
        let log = file::open_to_read(&dir.join(log::FILE))?;
        let (mut bodies, mut salts, mut last) = (BTreeMap::new(), Salts::default(), None);
        let log_end =
            LogRecord::replay(&log, log.metadata()?.len().min(log_bytes), |record, _| {
                update_bodies(&mut bodies, &record);
                salts.extend(
                    last.as_ref().map_or(0, |last: &LogRecord| last.ledger_bytes),
                    record.salt,
                );
                if record.is_salvage {
                    salts = Salts::default();
                }
                last = Some(record);
            })?;
        let former_height = last.as_ref().map_or(0, |last| last.former_height);
        let (secret, ledger_bytes, next_flags, shapes) = match last {
            Some(last) => (last.secret, last.ledger_bytes, last.next_flags, last.runs),
            None => (Secret::random(), 0, Flags(ledger::FIRST_FLAG), Vec::new()),
        };

        let ledger = Ledger::open(dir, salts)?;
        let mut found = survey(dir)?;
        let mut is_whole =
            |name: &str, len| found.remove(name).is_some_and(|found_len| found_len >= len);
        let lost = bodies.iter().filter(|(hash, len)| !is_whole(&Body::name(hash), **len));
        let lost = lost.map(|(hash, _)| *hash).collect();
        let has_runs =
            shapes.iter().all(|shape| is_whole(&Run::name(shape.id), shape.size_bytes()));
        if !has_runs || ledger.file.metadata()?.len() < ledger_bytes {
            return Err(Fault::Damaged("a file is missing or cut short"));
        }
        let runs = shapes.iter().map(|shape| Run::open(dir, *shape).map(Arc::new));
        let runs = runs.collect::<Result<Vec<_>, _>>()?;
        run::restore_filters(&runs);
        Ok(Self {
            dir: dir.to_owned(),
            log,
            log_end,
            index: Arc::new(Index::new(secret, ledger, runs.clone())),
            ledger_bytes,
            next_flags,
            bodies,
            lost,
            salt: Salt::random(),
            // A run's checksums name its id, so none may have that of a run which the log never named.
            next_run_id: RandomState::new().hash_one(()) >> 1,
            runs,
            merges: Vec::new(),
            superseded: Vec::new(),
            unfinished: Some(found.into_keys().collect()),
            may_be_only_copy: false,
            pending: None,
            former_height,
            is_replaced: false,
        })
    }

    /// Checks that the disk gives back all that the coins are in.
    pub fn read_through(&self) -> Result<(), Fault> {
        file::read_through(&self.index.ledger.file, self.ledger_bytes)?;
        self.runs.iter().try_for_each(|run| run.read_through())
    }

    /// Whether the disk is there at all. A bad sector spoils one file, and not two.
    pub fn reads_anything(&self) -> bool {
        let is_away = |file| matches!(file::read_through(file, 1), Err(Fault::Unreadable(_)));
        !(is_away(&self.log) && is_away(&self.index.ledger.file))
    }

    /// The coins as of the last commit.
    pub fn index(&self) -> Arc<Index> {
        self.index.clone()
    }

    pub fn size_bytes(&self) -> u64 {
        let runs = self.runs.iter().map(|run| run.shape.size_bytes());
        self.log_end.offset
            + self.ledger_bytes
            + self.bodies.values().copied().chain(runs).sum::<u64>()
    }

    /// The latest record of each header, and the tip.
    pub fn load(&self) -> Result<StoredChain, Fault> {
        let (mut headers, mut tip) = (BTreeMap::new(), None);
        let mut visit = |record: LogRecord, _| {
            tip = Some(record.tip).filter(|tip| *tip != Block::genesis().hash());
            update_headers(&mut headers, record);
        };
        // A salvage has read what it can of the log.
        if !self.pending.as_ref().is_some_and(|pending| pending.is_salvage)
            && LogRecord::replay(&self.log, self.log_end.offset, &mut visit)? != self.log_end
        {
            return Err(Fault::Damaged("the log fails its checksum"));
        }
        self.pending.iter().for_each(|record| visit(record.clone(), self.log_end));
        let ruled_out = rulings::list(&self.dir)?;
        Ok(StoredChain {
            headers: headers.into_values().collect(),
            tip,
            ruled_out,
            lost: self.lost.clone(),
            former_height: self.former_height,
        })
    }

    /// Writes and syncs `commit`. If that fails, it gives back the room that it took.
    pub fn commit(&mut self, commit: &Commit) -> Result<(), Fault> {
        self.try_commit(commit).or_else(|fault| match &fault {
            Fault::Io(error) if error.kind() == ErrorKind::NotFound => {
                self.undelete().and(Err(fault))
            }
            _ => Err(fault),
        })
    }

    fn try_commit(&mut self, commit: &Commit) -> Result<(), Fault> {
        self.may_be_only_copy &= !self.is_from_a_peer(commit);
        self.clear_unfinished()?;
        self.finish_merges()?;
        if let Err(fault) = self.write(commit) {
            self.salt = Salt::random();
            // If this fails too, it is tried again before anything else is written.
            let _ = self.clear_unfinished();
            return Err(fault);
        }
        self.superseded.extend(commit.pruned.iter().map(Body::name));
        remove_files(&self.dir, self.superseded.drain(..));
        self.start_merge();
        Ok(())
    }

    /// A builder's own blocks are new, and come one to a commit.
    fn is_from_a_peer(&self, commit: &Commit) -> bool {
        let is_old = |name| self.unfinished.iter().flatten().any(|other| *other == name);
        commit.blocks.len() > 1
            || commit.blocks.iter().any(|block| is_old(Body::name(&block.hash())))
    }

    /// Writes everything that the log record will name, and then the record.
    fn write(&mut self, commit: &Commit) -> Result<(), Fault> {
        let created = self.unfinished.insert(Vec::new());
        let ledger = file::open_to_write(&self.dir.join(ledger::FILE))?;
        let mut ledger = Appender::new(&ledger, self.ledger_bytes);
        let mut changes = Changes::new(&self.index, self.next_flags, self.salt);
        created.extend(commit.blocks.iter().map(|block| Body::name(&block.hash())));
        let bodies = write_blocks((&self.dir, self.salt), commit, &mut changes, &mut ledger)?;
        let pointers = Pointers::new(changes.pointers());
        let (entries, next_flags) = changes.finish()?;
        let ledger_bytes = ledger.finish()?;
        let words: Vec<_> =
            entries.iter().filter(|entry| entry.value & WORD_MARK != 0).copied().collect();
        let mut runs = self.runs.clone();
        if !entries.is_empty() {
            let (id, count) = (self.next_run_id, entries.len() as u64);
            self.next_run_id += 1;
            created.push(Run::name(id));
            runs.push(Arc::new(Run::write(&self.dir, id, count, entries.into_iter().map(Ok))?));
        }
        sync_dir(&self.dir)?;

        let is_back =
            |step: &Step| matches!(step, Step::Connect(height, _) if *height >= self.former_height);
        let record = LogRecord {
            secret: self.index.secret,
            salt: self.salt,
            tip: commit.tip,
            ledger_bytes,
            next_flags,
            runs: runs.iter().map(|run| run.shape).collect(),
            headers: commit.headers.clone(),
            bodies,
            former_height: if commit.steps.iter().any(is_back) { 0 } else { self.former_height },
            is_salvage: false,
        };
        let log = file::open_to_write(&self.dir.join(log::FILE))?;
        self.log_end = record.append(&log, self.log_end)?;
        update_bodies(&mut self.bodies, &record);
        self.former_height = record.former_height;
        let mut salts = self.index.ledger.salts.clone();
        salts.extend(self.ledger_bytes, self.salt);
        self.index = Arc::new(self.index.after((pointers, &words), salts, runs.clone()));
        (self.ledger_bytes, self.next_flags, self.runs) = (ledger_bytes, next_flags, runs);
        self.unfinished = None;
        Ok(())
    }

    /// The log goes first: a record whose sync failed may be there all the same, and must not
    /// outlive what it names.
    pub fn clear_unfinished(&mut self) -> Result<(), Fault> {
        if self.may_be_only_copy {
            let why = "it could not be read, and no peer has sent it. Mend the disk or empty it, and restart";
            return Err(Fault::Io(std::io::Error::other(why)));
        }
        self.write_pending()?;
        if self.unfinished.is_some() {
            let log = file::open_to_write(&self.dir.join(log::FILE))?;
            file::truncate(&log, self.log_end.offset)?;
            file::sync(&log)?;
            file::truncate(&file::open_to_write(&self.dir.join(ledger::FILE))?, self.ledger_bytes)?;
            remove_files(&self.dir, self.unfinished.take().into_iter().flatten());
        }
        Ok(())
    }

    fn finish_merges(&mut self) -> Result<(), Fault> {
        while let Some(at) = self.merges.iter().position(Merge::is_finished) {
            let mut merge = self.merges.remove(at);
            match merge.finish() {
                Ok(run) => {
                    let first = self.position(&merge.inputs[0]);
                    let inputs =
                        self.runs.splice(first..first + merge.inputs.len(), [Arc::new(run)]);
                    self.superseded.extend(inputs.map(|input| Run::name(input.shape.id)));
                }
                Err(Fault::Io(error)) => tracing::warn!(%error, "cannot merge the chain's index"),
                Err(damage) => return Err(damage),
            }
        }
        Ok(())
    }

    fn start_merge(&mut self) {
        let busy = self.merges.last().and_then(|merge| merge.inputs.last());
        let free = busy.map_or(0, |run| self.position(run) + 1);
        let Some(inputs) = Merge::due(&self.runs[free..]) else { return };
        match Merge::start(&self.dir, self.next_run_id, inputs) {
            Ok(merge) => self.merges.push(merge),
            Err(error) => tracing::warn!(%error, "cannot start to merge the chain's index"),
        }
        self.next_run_id += 1;
    }

    #[cfg(test)]
    pub fn wait_for_merges(&self) {
        while !self.merges.iter().all(Merge::is_finished) {
            std::thread::yield_now();
        }
    }

    fn position(&self, run: &Run) -> usize {
        let position = self.runs.iter().position(|other| other.shape.id == run.shape.id);
        position.expect("a run stays until its merge is finished")
    }
}

/// Takes the steps of `commit` and writes its blocks. Returns the lengths of the files that it changes.
fn write_blocks<'a>(
    (dir, salt): (&Path, Salt),
    commit: &'a Commit,
    changes: &mut Changes<'a>,
    ledger: &mut Appender,
) -> Result<Vec<(BlockHash, u64)>, Fault> {
    let mut unwritten: BTreeMap<_, _> =
        commit.blocks.iter().map(|block| (block.hash(), block)).collect();
    commit.pruned.iter().for_each(|hash| _ = unwritten.remove(hash));
    let mut bodies = Vec::new();
    let mut connect = |changes: &mut Changes<'a>, block: &'a Block, height| {
        if unwritten.remove(&block.hash()).is_none() {
            return changes.connect((block, height), ledger, |_, _| Ok(()));
        }
        let len = Body::write(dir, (block, salt), |body| {
            changes.connect((block, height), ledger, |txs, pages| body.add_group(txs, pages))
        })?;
        bodies.push((block.hash(), len));
        Ok(())
    };
    for step in &commit.steps {
        match step {
            Step::Disconnect(_, block) => changes.disconnect(block)?,
            Step::Connect(height, block) => connect(changes, block, *height)?,
        }
    }
    for (height, block) in &commit.backfilled {
        changes.is_backfill = true;
        connect(changes, block, *height)?;
        changes.replace_skipped(block)?;
    }
    for (hash, block) in unwritten {
        bodies.push((hash, Body::write_whole(dir, block, salt)?));
    }
    bodies.extend(commit.pruned.iter().map(|hash| (*hash, 0)));
    Ok(bodies)
}

fn update_headers(headers: &mut BTreeMap<BlockHash, HeaderRecord>, record: LogRecord) {
    if record.is_salvage {
        headers.clear();
    }
    headers.extend(record.headers.into_iter().map(|record| (record.header.hash(), record)));
}

fn update_bodies(bodies: &mut BTreeMap<BlockHash, u64>, record: &LogRecord) {
    if record.is_salvage {
        bodies.clear();
    }
    for &(hash, len) in &record.bodies {
        match len {
            0 => bodies.remove(&hash),
            _ => bodies.insert(hash, len),
        };
    }
}

/// The length of each block and run in `dir`, by its name.
fn survey(dir: &Path) -> Result<BTreeMap<String, u64>, Fault> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        // No commit names the `.spends` files of 070efa2, so they are cleared away.
        if [".block", ".run", ".next", ".spends"].iter().any(|ending| name.ends_with(ending)) {
            found.insert(name, entry.metadata()?.len());
        }
    }
    Ok(found)
}

/// One that cannot be removed only takes room, until the next open tries again.
pub fn remove_files(dir: &Path, names: impl Iterator<Item = String>) {
    names.for_each(|name| _ = fs::remove_file(dir.join(name)));
}
