//! Structured logs, on standard error. A healthy node says that it started and that it stopped.
//!
//! A thread of its own writes them, since a pipe that nobody reads would stop whoever does.

use std::io::{self, Write};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;
use std::{mem, thread};

use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Stops a reader that has stalled from costing memory. Further lines are dropped, and counted.
const MAX_QUEUED_LINES: usize = 4_096;
/// How long the last lines may hold up an exit.
const LAST_LINES: Duration = Duration::from_secs(2);

/// Keep this until the program ends. Dropping it waits a little for the lines that are not yet written.
#[derive(Debug)]
#[must_use]
pub struct Logs(Option<WorkerGuard>);

/// Standard error, which tells of dropped lines once it is read again.
struct Output {
    dropped: Arc<OnceLock<ErrorCounter>>,
    told: usize,
}

/// Logs what `filter` lets through, as text or as JSON. The filter must have been checked.
pub fn start_logs(filter: &str, as_json: bool) -> io::Result<Logs> {
    let filter: Targets = filter.parse().expect("checked when the file was read");
    let dropped = Arc::new(OnceLock::new());
    let queue = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINES);
    let (queue, guard) =
        queue.thread_name("log").finish(Output { dropped: dropped.clone(), told: 0 });
    dropped.get_or_init(|| queue.error_counter());
    let lines = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(queue);
    let lines = if as_json { lines.json().flatten_event(true).boxed() } else { lines.boxed() };
    // If the program has a subscriber already, that one gets the events.
    let subscriber = tracing_subscriber::registry().with(lines).with(filter);
    let _ = tracing::subscriber::set_global_default(subscriber);
    Ok(Logs(Some(guard)))
}

impl Drop for Logs {
    fn drop(&mut self) {
        // If the queue is full, the guard says so on standard output, which may be the same stalled pipe.
        let (guard, (done, is_done)) = (self.0.take(), mpsc::channel::<()>());
        _ = thread::Builder::new().spawn(move || drop((guard, done)));
        _ = is_done.recv_timeout(LAST_LINES);
    }
}

impl Write for Output {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        io::stderr().write(line)
    }

    /// The queue has just been emptied.
    fn flush(&mut self) -> io::Result<()> {
        let total = self.dropped.get().map_or(0, ErrorCounter::dropped_lines);
        let dropped_lines = total - mem::replace(&mut self.told, total);
        if dropped_lines > 0 {
            tracing::warn!(dropped_lines, "the log was not read in time");
        }
        Ok(())
    }
}
