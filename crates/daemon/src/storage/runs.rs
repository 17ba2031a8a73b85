//! Which copies of its own records a lone node is known to include.
//!
//! A position alone cannot tell: a new log counts from nothing, and an old directory counts the same
//! positions again. So each start draws a name for its *run*, and a copy is of one run at one position.
//! The directory notes how far it includes each run. A loss voids that, and a restore makes it good.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use ferro_store::DataDir;
use serde::{Deserialize, Serialize};

const FILE: &str = "runs";
/// A copy from before so many starts is no longer known to be included.
const MAX_RUNS: usize = 1_024;
/// Marks a run of the file that counts only for the witness. No name has this bit.
const VOID: u64 = 1 << 63;

/// All that one run had saved by a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// Its name, which fits a number of JSON exactly.
    pub run: u64,
    /// The position.
    pub position: u64,
}

impl Reach {
    /// That of releases that named none.
    pub fn unnamed(position: u64) -> Self {
        Self { run: 0, position }
    }

    /// Stands for the runs that a damaged file had named.
    pub const FORGOTTEN: Self = Self { run: 1, position: 0 };

    /// Stands for the runs that a loss has voided. They had all ended by `position`.
    pub fn lost(position: u64) -> Self {
        Self { run: 2, position }
    }

    /// Whether it is such a one.
    pub fn is_lost(&self) -> bool {
        *self == Self::lost(self.position)
    }
}

#[derive(Debug)]
pub(crate) struct Runs {
    /// Locked while the file is written.
    dir: Mutex<Arc<DataDir>>,
    /// Oldest first, and ending with this run as it began. Never locked while the disk is used.
    known: Mutex<Vec<Reach>>,
    /// What the file had at the start.
    found: Vec<Reach>,
    /// Those runs, if this start has voided them for a loss that they had already. The witness names one
    /// until it is written, and a start that ends before that has lost nothing more.
    void: Mutex<Vec<Reach>>,
    /// Whether the disk has refused the file since this run began.
    is_unwritten: AtomicBool,
    /// The file's last run, to which the next start will credit all that the store has.
    last_written: AtomicU64,
}

impl Runs {
    pub(super) fn new(dir: Arc<DataDir>) -> Self {
        let read = || {
            serde_json::from_slice(&dir.recall(FILE)?)
                .ok()
                .filter(|known: &Vec<_>| !known.is_empty())
        };
        let known = read().or_else(read).unwrap_or_else(|| {
            let is_damaged = dir.path().join(FILE).try_exists().unwrap_or(true);
            is_damaged.then_some(Reach::FORGOTTEN).into_iter().chain([Reach::unnamed(0)]).collect()
        });
        let last_written = known.last().map_or(0, |last| last.run).into();
        let found = Vec::from_iter(known.iter().map(|it| Reach { run: it.run & !VOID, ..*it }));
        let known = Vec::from_iter(known.into_iter().filter(|it| it.run & VOID == 0));
        let (dir, void) = (dir.into(), Mutex::default());
        Self { dir, known: known.into(), found, void, is_unwritten: false.into(), last_written }
    }

    /// Begins a run on a store that is at `position`, and that is incomplete if it has `lost_at`.
    pub(super) fn begin(&self, position: u64, lost_at: Option<u64>) {
        let mut known = self.known();
        if lost_at.is_some_and(|at| known.contains(&Reach::lost(at))) {
            let mut void = Vec::from_iter(self.found.iter().filter(|it| !it.is_lost()).copied());
            void.last_mut().into_iter().for_each(|last| last.position = position);
            void.iter_mut().for_each(|it| it.run |= VOID);
            *lock(&self.void) = void.split_off(void.len().saturating_sub(MAX_RUNS));
        }
        match known.last_mut() {
            // A log that is behind where the last run began is not the one that the file is about.
            Some(last) if lost_at.is_none() && last.position <= position => {
                last.position = position
            }
            _ => *known = vec![Reach::lost(lost_at.unwrap_or(position))],
        }
        known.push(Reach { position, ..new_run() });
        drop(known);
        if let Err(error) = self.write() {
            tracing::warn!(%error, "cannot note this start for the backups");
            self.is_unwritten.store(true, Relaxed);
        }
    }

    /// The store has taken a write, which the next start must not credit to an earlier run.
    pub(super) fn note_progress(&self) {
        if self.is_unwritten.load(Relaxed) && self.write().is_ok() {
            self.is_unwritten.store(false, Relaxed);
        }
    }

    /// The store may lack something of every copy so far.
    pub(super) fn note_loss(&self, position: u64) {
        *self.known() = vec![Reach::lost(position), new_run()];
    }

    /// What the store includes now that it is at `position`, ending with this run.
    pub(crate) fn at(&self, position: u64) -> Vec<Reach> {
        let mut known = self.known().clone();
        match &mut known[..] {
            // The next start may never hear of this run, and nothing has changed since the last.
            [.., last, _]
                if last.position == position
                    && !last.is_lost()
                    && self.is_unwritten.load(Relaxed) =>
            {
                _ = known.pop()
            }
            [.., this] => this.position = position,
            [] => {}
        }
        known
    }

    /// What a start will find included, if the store is still at `position` or beyond.
    pub(super) fn written_at(&self, position: u64) -> Reach {
        Reach { run: self.last_written.load(Relaxed), position }
    }

    /// Whether the directory, as it was found at `position`, lacks some of what was `seen`.
    pub(super) fn lacks(&self, seen: Reach, position: u64) -> bool {
        let (last, earlier) = self.found.split_last().expect("there is always one");
        // Without the file, only the position can tell.
        let is_of_last = last.run == seen.run || last.run == Reach::unnamed(0).run;
        let includes = |own: &Reach| own.run == seen.run && own.position >= seen.position;
        !(is_of_last && position >= seen.position || earlier.iter().any(includes))
    }

    /// The store has been given every record of a copy that included these.
    pub(crate) fn note_restored(&self, included: &[Reach]) -> io::Result<()> {
        for reach in included.iter().rev().take(MAX_RUNS).filter(|reach| !reach.is_lost()) {
            let mut known = self.known();
            match known.iter_mut().find(|own| own.run == reach.run) {
                Some(own) => own.position = own.position.max(reach.position),
                None => known.insert(0, *reach),
            }
        }
        self.write()
    }

    pub(super) fn write(&self) -> io::Result<()> {
        let (dir, mut known) = (lock(&self.dir), self.known());
        let surplus = known.len().saturating_sub(MAX_RUNS);
        known.drain(..surplus);
        let json = serde_json::to_vec(&[&lock(&self.void)[..], &known].concat())?;
        let last = known.last().map_or(0, |last| last.run);
        drop(known);
        if dir.recall(FILE).is_none_or(|written| written != json) {
            dir.remember(FILE, &json)?;
        }
        self.last_written.store(last, Relaxed);
        Ok(())
    }

    fn known(&self) -> MutexGuard<'_, Vec<Reach>> {
        lock(&self.known)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

fn new_run() -> Reach {
    let name = getrandom::u64().expect("the node has drawn random numbers before");
    Reach { run: name >> 11, position: 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn starts_that_end_before_the_witness_is_written_lose_an_incomplete_store_nothing_more() {
        let path = tempfile::tempdir().unwrap();
        let dir = Arc::new(DataDir::lock(path.path()).unwrap());
        let start = |position| {
            let runs = Runs::new(dir.clone());
            runs.begin(position, Some(5));
            runs
        };
        let seen = start(10).written_at(20);
        for _ in 0..3 {
            let runs = start(20);
            assert!(!runs.lacks(seen, 20) && runs.lacks(Reach { position: 21, ..seen }, 20));
            assert!(matches!(runs.at(20)[..], [lost, _] if lost == Reach::lost(5)));
        }
    }
}
