//! Which links can make progress.
//!
//! Each link has a waker of its own, which puts it on one list. So a wake-up costs the same with ten
//! thousand idle links as with ten.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Wake, Waker};

use ferro_wire::LinkId;

/// The links that were woken, and have not been given a place in the schedule yet.
#[derive(Default)]
pub(crate) struct ReadyLinks(Arc<Mutex<Woken>>);

#[derive(Default)]
struct Woken {
    links: VecDeque<LinkId>,
    /// The transport's task, while it waits for a link.
    sleeper: Option<Waker>,
}

impl ReadyLinks {
    /// The waker of a new link, which starts out woken.
    pub(crate) fn waker(&self, link: LinkId) -> Arc<LinkWaker> {
        let (woken, is_woken) = (Arc::clone(&self.0), AtomicBool::default());
        let waker = Arc::new(LinkWaker { link, is_woken, woken });
        waker.wake_by_ref();
        waker
    }

    /// The link that was woken first.
    pub(crate) fn pop(&self) -> Option<LinkId> {
        lock(&self.0).links.pop_front()
    }

    /// Wakes `sleeper` as soon as any link is woken.
    pub(crate) fn notify(&self, sleeper: &Waker) {
        let mut woken = lock(&self.0);
        if woken.links.is_empty() {
            woken.sleeper = Some(sleeper.clone());
        } else {
            sleeper.wake_by_ref();
        }
    }
}

/// Lists one link as woken, at most once until it is served.
pub(crate) struct LinkWaker {
    link: LinkId,
    is_woken: AtomicBool,
    woken: Arc<Mutex<Woken>>,
}

impl LinkWaker {
    /// The link is being served: the next wake-up lists it again.
    pub(crate) fn reset(&self) {
        self.is_woken.store(false, Relaxed);
    }
}

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.is_woken.swap(true, Relaxed) {
            return;
        }
        let mut woken = lock(&self.woken);
        woken.links.push_back(self.link);
        let sleeper = woken.sleeper.take();
        drop(woken);
        if let Some(sleeper) = sleeper {
            sleeper.wake();
        }
    }
}

fn lock(woken: &Mutex<Woken>) -> MutexGuard<'_, Woken> {
    woken.lock().expect("nothing panics while holding the list")
}
