//! The threads that run the node's jobs. They start when needed, and end when idle.

use std::mem::ManuallyDrop;
use std::{io, thread};

use ferro_node::Urgency;
use tokio::runtime::{Builder, Runtime};

use crate::shifts::{SHARED_HOST_NICENESS, Shift, give_way};

/// For the jobs of the main runtime, which are the usual ones.
const MAX_WORKERS: usize = 4;
/// A block is saved, and an older one freed.
const MAX_BACKGROUND_WORKERS: usize = 2;
/// A snapshot is made, and its pieces are read for a peer.
const MAX_UPKEEP_WORKERS: usize = 2;
/// Where cores are short, these get a tenth of a main loop's share, so that all tips move first.
const BACKGROUND_NICENESS: u8 = 10;

/// The main loop cannot keep more busy.
const MAX_VERIFYING_THREADS: usize = 16;

/// One runtime for each [`Urgency`]. Of all but the main one, only the threads are used.
pub(crate) struct Workers {
    pub(crate) main: Runtime,
    /// A thread keeps the priority of the one that started it, so each [`Shift`] has its own of these.
    urgent: [Runtime; 2],
    short: [Runtime; 2],
    overdue: [Runtime; 2],
    gossip: Runtime,
    background: Runtime,
    /// Dropping a runtime waits for its jobs.
    upkeep: ManuallyDrop<Runtime>,
}

impl Workers {
    pub(crate) fn new(niceness: u8, gossip_verifiers: u8, has_shifts: bool) -> io::Result<Self> {
        let threads = |name: &str, count, niceness| {
            let mut builder = Builder::new_current_thread();
            builder.thread_name(name).max_blocking_threads(count);
            builder.on_thread_start(move || give_way(niceness));
            builder
        };
        let for_each_shift = |name, count, niceness| -> io::Result<_> {
            Ok([threads(name, count, niceness).build()?, threads(name, count, 0).build()?])
        };
        // A block's job outlasts a short foreground shift by seconds. It would starve the neighbours' loops, which would
        // then come forward and start theirs.
        let block_niceness = if has_shifts { SHARED_HOST_NICENESS } else { 0 };
        let niceness = niceness.max(block_niceness);
        let lowest = niceness.max(BACKGROUND_NICENESS);
        let gossip_niceness =
            if gossip_verifiers > 0 { BACKGROUND_NICENESS.max(block_niceness) } else { 0 };
        Ok(Self {
            main: threads("worker", MAX_WORKERS, niceness).enable_all().build()?,
            urgent: for_each_shift("urgent", verifying_threads(), 0)?,
            short: for_each_shift("verifier", verifying_threads(), 0)?,
            gossip: threads("gossip", gossip_threads(gossip_verifiers), gossip_niceness).build()?,
            overdue: for_each_shift("overdue", MAX_WORKERS, block_niceness)?,
            background: threads("background", MAX_BACKGROUND_WORKERS, lowest).build()?,
            upkeep: ManuallyDrop::new(threads("upkeep", MAX_UPKEEP_WORKERS, lowest).build()?),
        })
    }

    pub(crate) fn spawn(
        &self,
        urgency: Urgency,
        shift: Shift,
        job: impl FnOnce() + Send + 'static,
    ) {
        let runtime = match urgency {
            Urgency::Urgent => &self.urgent[shift as usize],
            Urgency::Short => &self.short[shift as usize],
            Urgency::Gossip => &self.gossip,
            Urgency::NextBlock | Urgency::Overdue => &self.overdue[shift as usize],
            Urgency::Usual => &self.main,
            Urgency::Background => &self.background,
            Urgency::Upkeep => &self.upkeep,
        };
        drop(runtime.spawn_blocking(job));
    }
}

/// One for each core. With many, the main loop needs a whole core to feed them, so it is left one.
pub(crate) fn verifying_threads() -> usize {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    (cores - usize::from(cores > 4)).min(MAX_VERIFYING_THREADS)
}

/// What the setting `gossip_verifiers` comes to.
pub(crate) fn gossip_threads(setting: u8) -> usize {
    if setting == 0 { verifying_threads() } else { verifying_threads().min(setting.into()) }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_blocks_job_gives_way_on_a_shared_host_although_the_foreground_started_it() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let low = (niceness() + i32::from(SHARED_HOST_NICENESS)).min(19);
        for (has_shifts, of_blocks) in [(true, low), (false, niceness())] {
            let workers = Workers::new(10, 1, has_shifts).unwrap();
            let seen = [Urgency::Urgent, Urgency::NextBlock, Urgency::Overdue].map(|urgency| {
                let (tell, told) = mpsc::channel();
                workers.spawn(urgency, Shift::Foreground, move || tell.send(niceness()).unwrap());
                told.recv().unwrap()
            });
            assert_eq!(seen, [niceness(), of_blocks, of_blocks]);
        }
    }
}
