//! Joins runs in the background, so that a lookup has few to read.
//!
//! A run is merged with those after it once they hold about twice as much. That counts in base
//! three: a chain of n blocks has about log₃ n runs, and each entry is rewritten that many times.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use super::file::Fault;
use super::index::WORD_MARK;
use super::run::{Entry, Run};

/// Runs under this size count as this size: they all cost a lookup the same, and a merge nothing.
const LEAST_ENTRIES: u64 = 1_024;

/// A thread that merges neighbouring runs. Dropping it stops the thread.
pub struct Merge {
    /// Oldest first.
    pub inputs: Vec<Arc<Run>>,
    thread: Option<JoinHandle<Result<Run, Fault>>>,
    is_cancelled: Arc<AtomicBool>,
}

impl Merge {
    /// The end of `runs` that is due to be merged, if any.
    pub fn due(runs: &[Arc<Run>]) -> Option<&[Arc<Run>]> {
        let size = |run: &Arc<Run>| run.shape.entries.max(LEAST_ENTRIES);
        let is_outgrown =
            |at: &usize| 4 * runs[at + 1..].iter().map(size).sum::<u64>() >= 7 * size(&runs[*at]);
        (0..runs.len()).find(is_outgrown).map(|at| &runs[at..])
    }

    /// Starts to write `inputs` as run `id`.
    pub fn start(dir: &Path, id: u64, inputs: &[Arc<Run>]) -> io::Result<Self> {
        let is_cancelled = Arc::new(AtomicBool::new(false));
        let (dir, runs, stop) = (dir.to_owned(), inputs.to_vec(), is_cancelled.clone());
        let thread = thread::Builder::new().name("merge".into());
        let thread = thread.spawn(move || merge(&dir, id, &runs, &stop))?;
        Ok(Self { inputs: inputs.to_vec(), thread: Some(thread), is_cancelled })
    }

    pub fn is_finished(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// Waits for the new run.
    pub fn finish(&mut self) -> Result<Run, Fault> {
        let thread = self.thread.take().expect("a merge is finished once");
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

impl Drop for Merge {
    fn drop(&mut self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
        // Whatever it leaves is not in the log, so the next open deletes it.
        self.thread.take().map(JoinHandle::join);
    }
}

fn merge(dir: &Path, id: u64, runs: &[Arc<Run>], is_cancelled: &AtomicBool) -> Result<Run, Fault> {
    // Newest first, so that of equal keys the newest comes out first.
    let mut heads = Vec::new();
    for mut scan in runs.iter().rev().map(|run| run.scan()) {
        heads.extend(scan.pop()?.map(|entry| (entry, scan)));
    }
    let mut last_word_key = None;
    let mut next = || -> Result<Option<Entry>, Fault> {
        while let Some(least) = (0..heads.len()).min_by_key(|at| heads[*at].0.key) {
            if is_cancelled.load(Ordering::Relaxed) {
                return Err(Fault::Io(io::ErrorKind::Interrupted.into()));
            }
            let entry = heads[least].0;
            match heads[least].1.pop()? {
                Some(following) => heads[least].0 = following,
                None => drop(heads.remove(least)),
            }
            if entry.value & WORD_MARK == 0 || last_word_key.replace(entry.key) != Some(entry.key) {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    };
    let bound = runs.iter().map(|run| run.shape.entries).sum();
    Run::write(dir, id, bound, std::iter::from_fn(|| next().transpose()))
}
