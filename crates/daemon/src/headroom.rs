//! Whether the links should have a thread of their own.
//!
//! A second thread costs a wake-up for each batch of messages, and on a crowded host a second wait for a core.
//! So a node uses one only while it is busy, and hardly waits for cores.

use std::thread;
use std::time::Duration;

use cpu_time::ThreadTime;
use ferro_transport::Links;
use ferro_wire::Moment;
use serde::{Deserialize, Serialize};

use crate::core_times::CoreTimes;

const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// The share of a core from which the links and the pool together are busy.
const BUSY: f64 = 0.4;
/// For each second that the pool's thread runs, it may wait this long for a core before the links leave it, and
/// this long before they come back.
const CROWDED: (f64, f64) = (0.15, 0.5);

/// When the links have a thread of their own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum LinkThread {
    /// While the node is busy, and its host has a core to spare.
    #[default]
    Auto,
    /// From the start.
    Always,
    /// Not at all.
    Never,
}

pub(crate) struct Headroom {
    setting: LinkThread,
    reviewed_at: Moment,
    cpu_clock: Duration,
    waited: Duration,
}

impl Headroom {
    pub(crate) fn new(setting: LinkThread) -> Self {
        let has_cores = thread::available_parallelism().is_ok_and(|cores| cores.get() > 1);
        let setting =
            if setting == LinkThread::Auto && !has_cores { LinkThread::Never } else { setting };
        Self {
            setting,
            reviewed_at: Moment::START,
            cpu_clock: ThreadTime::now().as_duration(),
            waited: CoreTimes::now().waited,
        }
    }

    /// Moves the links if that is due. It must be called on the pool's thread, and always on the same.
    pub(crate) fn review(&mut self, links: &mut Links, now: Moment) {
        if self.setting != LinkThread::Auto {
            return links.set_thread(self.setting == LinkThread::Always);
        } else if now < self.reviewed_at + REVIEW_EVERY {
            return;
        }
        let new = Self {
            reviewed_at: now,
            cpu_clock: ThreadTime::now().as_duration(),
            waited: CoreTimes::now().waited,
            ..*self
        };
        let old = std::mem::replace(self, new);
        let cpu = self.cpu_clock - old.cpu_clock;
        let busy = (cpu + links.take_thread_cpu()).div_duration_f64(now - old.reviewed_at);
        let crowding = self.waited.saturating_sub(old.waited).div_duration_f64(cpu);
        links.set_thread(
            busy >= BUSY && crowding < if links.has_thread() { CROWDED.1 } else { CROWDED.0 },
        );
    }
}
