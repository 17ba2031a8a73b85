//! Holds the store's thread between two commits.
//!
//! A reader sees a commit before its writers have heard of it. A backup joins what they know with what the store
//! has, so it needs a moment at which those agree.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

/// No write waits longer for a pause, and no pause for a commit on a disk that may have hung.
const PATIENCE: Duration = Duration::from_secs(1);
const UNPOISONED: &str = "nothing panics under this lock";

#[derive(Debug, Default)]
pub(super) struct Gate {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Debug, Default)]
struct State {
    pauses: usize,
    is_committing: bool,
}

/// While this lasts, the store begins no commit, unless that has waited for a second.
#[derive(Debug)]
pub struct Pause {
    gate: Arc<Gate>,
}

impl Gate {
    /// Runs what changes the store, with its reports.
    pub(super) fn pass<T>(&self, commit: impl FnOnce() -> T) -> T {
        self.wait_while(self.state(), |state| state.pauses > 0).is_committing = true;
        let outcome = commit();
        let mut state = self.state();
        state.is_committing = false;
        if state.pauses > 0 {
            self.changed.notify_all();
        }
        outcome
    }

    pub(super) fn pause(self: Arc<Self>) -> Pause {
        let mut state = self.state();
        state.pauses += 1;
        drop(self.wait_while(state, |state| state.is_committing));
        Pause { gate: self }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(UNPOISONED)
    }

    fn wait_while<'a>(
        &self,
        state: MutexGuard<'a, State>,
        goes_on: impl FnMut(&mut State) -> bool,
    ) -> MutexGuard<'a, State> {
        self.changed.wait_timeout_while(state, PATIENCE, goes_on).expect(UNPOISONED).0
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        self.gate.state().pauses -= 1;
        self.gate.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    use std::sync::mpsc;

    use super::*;
    use crate::SavedStore;

    #[test]
    fn a_pause_begins_once_all_that_can_be_read_is_reported_and_stops_no_write_for_good() {
        let dir = tempfile::tempdir().unwrap();
        let store = SavedStore::open(dir.path()).unwrap();
        let (is_reported, (tell, told)) = (Arc::new(AtomicBool::new(false)), mpsc::channel());
        let (report, reader, again) = (is_reported.clone(), store.reader(), tell.clone());
        store.write(vec![(1, Some(vec![1]))], move |_| {
            tell.send(()).unwrap();
            while reader.gate.state().pauses == 0 {
                std::thread::yield_now();
            }
            report.store(true, SeqCst);
        });
        told.recv().unwrap();
        let began = std::time::Instant::now();
        let _pause = store.reader().pause_writes();
        assert!(is_reported.load(SeqCst) || began.elapsed() >= PATIENCE);

        let began = std::time::Instant::now();
        store.write(vec![(2, Some(vec![2]))], move |_| again.send(()).unwrap());
        told.recv().unwrap();
        assert!(began.elapsed() >= PATIENCE);
    }
}
