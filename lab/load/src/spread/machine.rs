//! What a host is like, and how it spends each second, as Linux counts it. What cannot be read is zero.

use std::fs::{self, File};
use std::io::Write;
use std::iter::Sum;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::hostile::hosts::signature_time;

const SYNCS: usize = 9;

/// What sets a host's limits.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Machine {
    pub(super) cores: usize,
    /// To check one ECDSA signature.
    pub(super) signature_us: f64,
    /// To append a page to a file and sync it.
    pub(super) sync_us: f64,
}

/// One thing that the kernel counts.
#[derive(Clone, Copy)]
pub(super) enum Counter {
    /// This and the next four are the cores' time, in ticks.
    Computing,
    /// Most of that is sending and receiving.
    Kernel,
    /// Idle, with a task waiting for the disk.
    Disk,
    Idle,
    /// Taken by a hypervisor.
    Stolen,
    /// The time in which some task waited for a core.
    CoreWaitMs,
    /// Likewise for the disk.
    DiskWaitMs,
    /// This and the next are of the interface that has carried the most packets, loopback aside.
    Packets,
    ReceivedKb,
    ResentSegments,
    /// The time that the sample covers.
    LengthMs,
}

/// Every [`Counter`], over some time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Sample([u64; Counter::LengthMs as usize + 1]);

impl Machine {
    /// The disk is the one that `file` is on.
    pub(super) fn measure(file: &Path) -> Self {
        let path = file.with_extension("sync");
        let sync = |mut file: &File| {
            let start = Instant::now();
            file.write_all(&[1; 4_096])
                .and_then(|()| file.sync_data())
                .ok()
                .map(|()| start.elapsed())
        };
        let quickest =
            File::create(&path).ok().and_then(|file| (0..SYNCS).filter_map(|_| sync(&file)).min());
        _ = fs::remove_file(path);
        Self {
            cores: std::thread::available_parallelism().map_or(1, usize::from),
            signature_us: signature_time().as_secs_f64() * 1e6,
            sync_us: quickest.unwrap_or_default().as_secs_f64() * 1e6,
        }
    }
}

/// Records each second between these moments that is still to come.
pub(super) async fn sample(start: Instant, end: Instant, record: impl Fn(usize, Sample)) {
    let mut last: Option<(Instant, Sample)> = None;
    for second in start.elapsed().as_secs()..=(end - start).as_secs() {
        sleep_until(start + Duration::from_secs(second)).await;
        let (now, totals) = (Instant::now(), Sample::since_boot());
        if let Some((then, earlier)) = last.replace((now, totals)) {
            let mut spent = std::array::from_fn(|nth| totals.0[nth].saturating_sub(earlier.0[nth]));
            spent[Counter::LengthMs as usize] = (now - then).as_millis() as u64;
            record(second as usize - 1, Sample(spent));
        }
    }
}

impl Sample {
    pub(super) fn since_boot() -> Self {
        Self::parse(|file| fs::read_to_string(format!("/proc/{file}")).unwrap_or_default())
    }

    fn parse(read: impl Fn(&str) -> String) -> Self {
        let [user, nice, system, idle, iowait, irq, softirq, steal] = numbers(&read("stat"));
        let pressure_ms = |file| numbers::<1>(&read(file).replace('=', " "))[0] / 1_000;
        let interfaces = read("net/dev");
        let interfaces = interfaces.lines().filter_map(|line| line.trim().split_once(':'));
        let traffic = interfaces.filter(|(name, _)| *name != "lo").map(|(_, counts)| {
            let [received_bytes, received, .., sent] = numbers::<10>(counts);
            (received + sent, received_bytes / 1_000)
        });
        let (packets, received_kb) = traffic.max().unwrap_or_default();
        let snmp = read("net/snmp");
        let tcp = snmp.lines().filter(|line| line.starts_with("Tcp:")).nth(1).unwrap_or_default();
        let resent = tcp.split(' ').nth(12).and_then(|count| count.parse().ok()).unwrap_or(0);
        let [core_wait, disk_wait] = ["pressure/cpu", "pressure/io"].map(pressure_ms);
        let (computing, kernel) = (user + nice, system + irq + softirq);
        Self([
            computing,
            kernel,
            iowait,
            idle,
            steal,
            core_wait,
            disk_wait,
            packets,
            received_kb,
            resent,
            0,
        ])
    }

    /// Time spent waiting for the disk counts as idle.
    pub(super) fn idle_and_all_ticks(self) -> [u64; 2] {
        let all = self.0[..=Counter::Stolen as usize].iter().sum();
        [self.0[Counter::Disk as usize] + self.0[Counter::Idle as usize], all]
    }

    pub(super) fn idle_percent(self) -> f64 {
        self.percent(Counter::Idle) + self.percent(Counter::Disk)
    }

    /// For a counter of time, its share of all the time.
    pub(super) fn percent(self, counter: Counter) -> f64 {
        let whole = match counter {
            Counter::CoreWaitMs | Counter::DiskWaitMs => self.0[Counter::LengthMs as usize],
            _ => self.idle_and_all_ticks()[1],
        };
        100.0 * self.0[counter as usize] as f64 / whole as f64
    }

    pub(super) fn per_second(self, counter: Counter) -> f64 {
        1e3 * self.0[counter as usize] as f64 / self.0[Counter::LengthMs as usize] as f64
    }
}

impl Sum for Sample {
    fn sum<I: Iterator<Item = Self>>(samples: I) -> Self {
        let add = |a: Self, b: Self| Self(std::array::from_fn(|nth| a.0[nth] + b.0[nth]));
        samples.fold(Self::default(), add)
    }
}

/// The first words of `text` that are whole numbers.
fn numbers<const COUNT: usize>(text: &str) -> [u64; COUNT] {
    let mut numbers = text.split_whitespace().filter_map(|word| word.parse().ok());
    std::array::from_fn(|_| numbers.next().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernels_files_are_read() {
        let sample = Sample::parse(|file| {
            match file {
                "stat" => "cpu  30 10 15 25 5 1 4 10 0 0\ncpu0 1 2 3",
                "pressure/cpu" => "some avg10=1.00 avg60=0.50 avg300=0.10 total=7000\nfull total=9",
                "net/dev" => {
                    "Inter-| Receive\n  lo: 9 900 0 0 0 0 0 0 9 900\n\
                     eth0: 5000 20 0 0 0 0 0 0 1 30 0\n eth1: 9000 1 0 0 0 0 0 0 1 1 0"
                }
                "net/snmp" => "Tcp: RtoAlgorithm\nTcp: 1 200 120000 -1 5 6 7 8 9 10 11 12 13 14",
                _ => "",
            }
            .to_owned()
        });
        assert_eq!(sample.0, [40, 20, 5, 25, 10, 7, 0, 50, 5, 12, 0]);
        assert_eq!((sample.idle_percent(), sample.percent(Counter::Stolen)), (30.0, 10.0));
    }
}
