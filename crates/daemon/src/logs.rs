//! Structured logs, on standard error. A healthy node says that it started and that it stopped.

use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Logs what `filter` lets through, as text or as JSON. The filter must have been checked.
pub fn start_logs(filter: &str, as_json: bool) {
    let filter: Targets = filter.parse().expect("checked when the file was read");
    // A full disk or a closed pipe under the log must not stop the node.
    let lines =
        tracing_subscriber::fmt::layer().with_writer(std::io::stderr).log_internal_errors(false);
    let lines = if as_json { lines.json().flatten_event(true).boxed() } else { lines.boxed() };
    // If the program has a subscriber already, that one gets the events.
    let _ = tracing_subscriber::registry().with(lines).with(filter).try_init();
}
