//! Measures how much of this thread's time short pieces of work take.

use std::time::{Duration, Instant};

use cpu_time::ThreadTime;
use ferro_wire::Moment;

/// Work that seems to take longer than this may have been interrupted.
const SUSPECT: Duration = Duration::from_micros(100);
/// How often the CPU clock is read when no work is suspect.
const CHECK_EVERY: Duration = Duration::from_millis(1);

/// The wall clock is cheap to read, but would charge a link for the time that other programs had
/// the processor. The CPU clock costs a system call. So this goes by the first, and corrects long
/// readings by the second.
pub struct Stopwatch {
    made: Instant,
    checked: (Instant, Duration),
    started: Instant,
}

impl Default for Stopwatch {
    fn default() -> Self {
        let now = Instant::now();
        Self { made: now, checked: (now, cpu_clock()), started: now }
    }
}

impl Stopwatch {
    /// Begins a lap.
    pub fn start(&mut self) {
        self.started = Instant::now();
        if self.started - self.checked.0 > CHECK_EVERY {
            self.checked = (self.started, cpu_clock());
        }
    }

    /// The time used since the start or the last lap.
    pub fn lap(&mut self) -> Duration {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.started, now);
        if elapsed < SUSPECT {
            return elapsed;
        }
        let (wall, cpu) = std::mem::replace(&mut self.checked, (now, cpu_clock()));
        let used = self.checked.1.saturating_sub(cpu);
        elapsed.saturating_sub((now - wall).saturating_sub(used))
    }

    /// When it was last started or read. That is recent enough for ranking, and costs nothing.
    pub(crate) fn last_reading(&self) -> Moment {
        Moment::START + (self.started - self.made)
    }
}

fn cpu_clock() -> Duration {
    ThreadTime::now().as_duration()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_off_the_processor_is_not_counted() {
        let mut stopwatch = Stopwatch::default();
        stopwatch.start();
        std::thread::sleep(Duration::from_millis(100));
        assert!(stopwatch.lap() < Duration::from_millis(50));
    }
}
