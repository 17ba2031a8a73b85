//! The threads that run the node's jobs. They start when needed, and end when idle.

use std::io;

use ferro_node::Urgency;
use ferro_relay::intake::LIGHT_THREADS;
use tokio::runtime::{Builder, Runtime};

/// For the jobs of the main runtime, which are the usual ones.
const MAX_WORKERS: usize = 4;
/// A block is saved, and an older one freed.
const MAX_BACKGROUND_WORKERS: usize = 2;
/// Where cores are short, these get a tenth of a main loop's share, so that all tips move first.
const BACKGROUND_NICENESS: u8 = 10;

/// One runtime for each [`Urgency`]. Of all but the main one, only the threads are used.
pub(crate) struct Workers {
    pub(crate) main: Runtime,
    urgent: Runtime,
    overdue: Runtime,
    background: Runtime,
}

impl Workers {
    pub(crate) fn new(niceness: u8) -> io::Result<Self> {
        let threads = |name: &str, count, niceness| {
            let mut builder = Builder::new_current_thread();
            builder.thread_name(name).max_blocking_threads(count);
            builder.on_thread_start(move || give_way(niceness));
            builder
        };
        let lowest = niceness.max(BACKGROUND_NICENESS);
        Ok(Self {
            main: threads("worker", MAX_WORKERS, niceness).enable_all().build()?,
            urgent: threads("verifier", LIGHT_THREADS, 0).build()?,
            overdue: threads("overdue", MAX_WORKERS, 0).build()?,
            background: threads("background", MAX_BACKGROUND_WORKERS, lowest).build()?,
        })
    }

    pub(crate) fn spawn(&self, urgency: Urgency, job: impl FnOnce() + Send + 'static) {
        let runtime = match urgency {
            Urgency::Urgent => &self.urgent,
            Urgency::Overdue => &self.overdue,
            Urgency::Usual => &self.main,
            Urgency::Background => &self.background,
        };
        drop(runtime.spawn_blocking(job));
    }
}

/// Lowers the calling thread's priority. Only Linux keeps one for each thread.
fn give_way(niceness: u8) {
    if cfg!(target_os = "linux") && niceness > 0 {
        _ = rustix::process::nice(niceness.into());
    }
}
