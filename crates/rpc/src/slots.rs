//! The limit on connections. Once it is reached, those that are not being used make way.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// How long after an answer a connection is safe. Its client may be sending the next request.
const PAUSE: Duration = Duration::from_secs(5);
/// How often connections are asked to make way, while no slot is free.
const ASKING_PERIOD: Duration = Duration::from_secs(1);

/// One for each connection that may be open.
pub(crate) struct Slots {
    count: usize,
    free: Arc<Semaphore>,
    shortage: Arc<Notify>,
}

/// Keep it until the connection is closed.
pub(crate) struct Slot {
    _permit: OwnedSemaphorePermit,
    shortage: Arc<Notify>,
}

/// When a connection was opened, or last answered. Clones share it.
#[derive(Clone)]
pub(crate) struct Activity(Arc<Mutex<Instant>>);

impl Slots {
    pub(crate) fn new(count: usize) -> Self {
        Self { count, free: Arc::new(Semaphore::new(count)), shortage: Arc::default() }
    }

    pub(crate) async fn take(&self) -> Slot {
        loop {
            if let Ok(Ok(permit)) = timeout(ASKING_PERIOD, self.free.clone().acquire_owned()).await
            {
                return Slot { _permit: permit, shortage: self.shortage.clone() };
            }
            self.shortage.notify_waiters();
        }
    }

    pub(crate) async fn until_all_free(&self) {
        _ = self.free.acquire_many(self.count as u32).await;
    }
}

impl Slot {
    /// Ends when no slot is free and this one `can_be_spared`.
    pub(crate) async fn until_wanted(&self, can_be_spared: impl Fn() -> bool) {
        loop {
            self.shortage.notified().await;
            if can_be_spared() {
                return;
            }
        }
    }
}

impl Activity {
    pub(crate) fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    pub(crate) fn note(&self) {
        *self.last() = Instant::now();
    }

    pub(crate) fn has_paused(&self) -> bool {
        self.last().elapsed() >= PAUSE
    }

    fn last(&self) -> MutexGuard<'_, Instant> {
        self.0.lock().expect("a panic ends the process")
    }
}
