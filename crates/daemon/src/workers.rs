//! The threads that run the node's jobs.

use std::io;

use ferro_node::{Input, Job};
use ferro_relay::intake::MAX_LIGHT_JOBS;
use tokio::runtime::{Builder, Runtime};

use crate::NodeHandle;
use crate::handle::Request;

/// Urgent jobs have threads of their own, at the main loop's priority, so a rescue's signatures never
/// wait for a block to be validated. All threads start when needed, and end when idle.
pub(crate) struct Workers {
    /// It is only a pool of blocking threads, and is taken when dropped.
    urgent: Option<Runtime>,
}

impl Workers {
    pub(crate) fn new() -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        builder.max_blocking_threads(MAX_LIGHT_JOBS).thread_name("signatures");
        Ok(Self { urgent: Some(builder.build()?) })
    }

    /// Runs a job, and tells the node what it found.
    pub(crate) fn start(&self, job: Job, node: NodeHandle) {
        let urgent = self.urgent.as_ref().filter(|_| job.is_urgent());
        let run = move || node.request(Request::Input(Input::JobDone(job.run())));
        match urgent {
            Some(runtime) => runtime.spawn_blocking(run),
            None => tokio::task::spawn_blocking(run),
        };
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        // One runtime may not wait for another.
        self.urgent.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
