//! Keeping a crowd's work on the server's one thread out of the way of other connections.

use std::sync::Arc;

use tokio::sync::Semaphore;
use tokio::task::yield_now;

/// So many go through between two looks at the sockets.
const PLACES: usize = 8;

/// Only a few of those who wait here are ready to run at any time, so a task that does not pass it waits for only
/// those. Clones share it.
#[derive(Clone, Debug)]
pub struct Turnstile(Arc<Semaphore>);

impl Default for Turnstile {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(PLACES)))
    }
}

impl Turnstile {
    /// Waits, first come first served, for leave to do one short piece of work.
    pub async fn pass(&self) {
        let _place = self.0.acquire().await;
        yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn few_of_a_crowd_work_between_two_steps_of_another_task() {
        let (turnstile, worked) = (Turnstile::default(), Arc::new(AtomicUsize::new(0)));
        for (turnstile, worked) in vec![(turnstile, worked.clone()); 1_000] {
            tokio::spawn(async move {
                turnstile.pass().await;
                worked.fetch_add(1, Relaxed);
            });
        }
        let other = async move {
            while let before @ ..1_000 = worked.load(Relaxed) {
                yield_now().await;
                assert!(worked.load(Relaxed) - before <= 2 * PLACES);
            }
        };
        tokio::spawn(other).await.unwrap();
    }
}
