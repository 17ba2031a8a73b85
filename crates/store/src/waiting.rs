//! How long each thread has waited for reads, of the chain and of saved packages alike.

use std::cell::Cell;
use std::time::{Duration, Instant};

thread_local! {
    static TIME_WAITED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Makes a read, and counts its time.
pub(crate) fn timed<T>(read: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let result = read();
    TIME_WAITED.set(TIME_WAITED.get() + started.elapsed());
    result
}

/// The calling thread's total.
pub(crate) fn time_waited() -> Duration {
    TIME_WAITED.get()
}
