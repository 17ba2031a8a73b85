//! A node's process, as Linux's `/proc` shows it. Elsewhere, none is ever found.

use std::fs;
use std::time::Duration;

use crate::NodeEntry;

/// `/proc` counts CPU time in hundredths of a second, whatever the kernel's own tick.
const TICK_US: u64 = 10_000;

/// A process on this machine.
#[derive(Clone, Copy, Debug)]
pub struct Process {
    pid: u32,
}

impl Process {
    /// The listed process, unless that number now belongs to something else, as it does when the
    /// node was restarted or runs on another machine.
    pub fn find(entry: &NodeEntry) -> Option<Self> {
        let process = Self { pid: entry.pid };
        process.read("cmdline")?.split_terminator('\0').eq(&entry.command).then_some(process)
    }

    /// Whether it has ended, and its parent has noticed.
    pub fn is_gone(self) -> bool {
        self.stat_fields().is_none()
    }

    /// Whether a signal has stopped it.
    pub fn is_paused(self) -> bool {
        self.stat_fields().is_some_and(|fields| fields.starts_with('T'))
    }

    /// User and kernel time of all its threads.
    pub fn cpu_us(self) -> Option<u64> {
        let fields = self.stat_fields()?;
        let user_and_kernel = fields.split(' ').skip(11).take(2);
        user_and_kernel.map(|ticks| Some(ticks.parse::<u64>().ok()? * TICK_US)).sum()
    }

    /// The time that its first thread, which is a node's main loop, has spent on a core.
    pub fn main_thread_cpu(self) -> Option<Duration> {
        self.read("schedstat")?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    }

    /// The most memory that it has ever had resident.
    pub fn peak_memory_bytes(self) -> Option<u64> {
        let status = self.read("status")?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        Some(line.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
    }

    /// The fields of `stat` from the state on. The name before them may contain anything.
    fn stat_fields(self) -> Option<String> {
        Some(self.read("stat")?.rsplit_once(") ")?.1.to_owned())
    }

    fn read(self, file: &str) -> Option<String> {
        fs::read_to_string(format!("/proc/{}/{file}", self.pid)).ok()
    }
}
