//! What it takes to trace a slow package, beyond the history. No judge reads it, and `lab/tools/slowest` does.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use ferro_measure::Poll;
use serde::Serialize;
use tokio::time::sleep;

use crate::recorder::History;
use crate::{LoadError, Run};

/// The nodes' setting `log`, with which they say what has kept them waiting.
pub(crate) const NODES_LOG: &str = "info,delays=debug";
/// This process looks so often whether it still runs, and notes when it was later than the second.
const PULSE: (Duration, u64) = (Duration::from_millis(10), 30_000);

/// The notes of a run, until its end.
#[derive(Default)]
pub(crate) struct Trace(OnceLock<Mutex<Vec<Note>>>);

/// Times run from the start of the run, as in the history.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Note {
    /// The poll with which a builder first showed a timed submission, or the rescue with this number.
    Shown { is_rescue: bool, id: u64, builder: usize, asked_us: u64, answered_us: u64 },
    /// How a rescue fared. Its node has the place that the history gives it.
    Rescue { id: u64, class: String, node: usize, due_us: u64, reply_s: Option<f64>, took_s: f64 },
    /// The measuring process stood still.
    Stall { from_us: u64, to_us: u64 },
}

impl Trace {
    /// A builder shows a submission or a rescue that it lacked before this poll.
    pub(crate) fn note_shown(&self, (is_rescue, id): (bool, u64), builder: usize, poll: Poll) {
        let Poll { asked_us, answered_us } = poll;
        self.note(Note::Shown { is_rescue, id, builder, asked_us, answered_us });
    }

    /// Takes notes from now on. A long run would have too many.
    pub(crate) fn begin(&self) {
        self.0.get_or_init(Mutex::default);
    }

    pub(crate) fn note(&self, note: Note) {
        if let Some(mut notes) = self.notes() {
            notes.push(note);
        }
    }

    fn notes(&self) -> Option<MutexGuard<'_, Vec<Note>>> {
        Some(self.0.get()?.lock().expect("nothing panics while it holds the notes"))
    }

    /// Writes the notes beside the nodes' logs.
    pub(crate) fn write(&self, directory: &Path) -> Result<(), LoadError> {
        let mut file = History::create(&directory.join("trace.log"))?;
        self.notes().iter().flat_map(|notes| notes.iter()).for_each(|note| file.append(note));
        file.end()
    }
}

/// Notes this process's stalls, for ever.
pub(crate) async fn note_stalls(run: Arc<Run>) {
    loop {
        let from_us = run.now_us();
        sleep(PULSE.0).await;
        let to_us = run.now_us();
        if to_us - from_us > PULSE.1 {
            run.trace.note(Note::Stall { from_us, to_us });
        }
    }
}
