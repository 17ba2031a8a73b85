//! How long a thread has had a core, and waited for one.

use std::fs;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CoreTimes {
    pub ran: Duration,
    pub waited: Duration,
}

impl CoreTimes {
    /// The calling thread's totals. Only Linux says, and elsewhere they are zero.
    pub(crate) fn now() -> Self {
        let text = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        let mut times = text.split(' ').map(|nanos| nanos.parse().map(Duration::from_nanos));
        let [ran, waited] = [(); 2].map(|()| times.next().and_then(Result::ok).unwrap_or_default());
        Self { ran, waited }
    }

    /// Nothing, if either reading has failed.
    pub(crate) fn since(self, before: Self) -> Self {
        if before.ran.is_zero() {
            return Self::default();
        }
        let ran = self.ran.saturating_sub(before.ran);
        Self { ran, waited: self.waited.saturating_sub(before.waited) }
    }
}
