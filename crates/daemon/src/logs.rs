//! Structured logs, on standard error. A healthy node says that it started and that it stopped.
//!
//! A thread of its own writes them, since a pipe that nobody reads would stop whoever does.

use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{mem, thread};

use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Stops a reader that has stalled from costing memory. Further lines are dropped, and counted.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long the last lines may hold up an exit.
const LAST_LINES: Duration = Duration::from_secs(2);

/// Keep this until the program ends. Dropping it waits a little for the lines that are not yet written.
#[derive(Debug)]
#[must_use]
pub struct Logs(Arc<Queue>);

#[derive(Debug, Default)]
struct Queue {
    backlog: Mutex<Backlog>,
    changed: Condvar,
}

#[derive(Debug, Default)]
struct Backlog {
    lines: Vec<u8>,
    dropped_lines: u64,
    is_writing: bool,
}

/// Logs what `filter` lets through, as text or as JSON. The filter must have been checked.
pub fn start_logs(filter: &str, as_json: bool) -> io::Result<Logs> {
    let filter: Targets = filter.parse().expect("checked when the file was read");
    let queue = Arc::new(Queue::default());
    let lines = tracing_subscriber::fmt::layer().with_writer(queue.clone());
    let lines = if as_json { lines.json().flatten_event(true).boxed() } else { lines.boxed() };
    // If the program has a subscriber already, that one gets the events.
    let _ = tracing_subscriber::registry().with(lines).with(filter).try_init();
    let logs = Logs(queue.clone());
    thread::Builder::new().name("log".into()).spawn(move || queue.write_out())?;
    Ok(logs)
}

impl Drop for Logs {
    fn drop(&mut self) {
        let is_busy = |it: &mut Backlog| it.is_writing || !it.lines.is_empty();
        drop(self.0.changed.wait_timeout_while(self.0.backlog(), LAST_LINES, is_busy));
    }
}

impl Queue {
    fn write_out(&self) {
        loop {
            let (lines, dropped_lines) = self.next_lines();
            if dropped_lines > 0 {
                tracing::warn!(dropped_lines, "the log was not read in time");
            }
            // A full disk or a closed pipe under the log must not stop the node.
            io::stderr().write_all(&lines).ok();
            self.backlog().is_writing = false;
            self.changed.notify_all();
        }
    }

    fn next_lines(&self) -> (Vec<u8>, u64) {
        let backlog = self.changed.wait_while(self.backlog(), |it| it.lines.is_empty());
        let mut backlog = backlog.unwrap_or_else(PoisonError::into_inner);
        backlog.is_writing = true;
        (mem::take(&mut backlog.lines), mem::take(&mut backlog.dropped_lines))
    }

    fn backlog(&self) -> MutexGuard<'_, Backlog> {
        self.backlog.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Each write is one whole line.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut backlog = self.backlog();
        if backlog.lines.len() < MAX_QUEUED_BYTES {
            backlog.lines.extend_from_slice(line);
            self.changed.notify_all();
        } else {
            backlog.dropped_lines += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
