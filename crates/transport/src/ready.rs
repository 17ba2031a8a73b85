//! Which links can make progress.
//!
//! Each link has a waker of its own, which puts it on one list. So a wake-up costs the same with ten
//! thousand idle links as with ten. While gossip gathers, its links go on a second list, and wake
//! nobody.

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
    /// The gossip links that were woken while gossip gathers.
    gathered: Option<Vec<LinkId>>,
}

impl ReadyLinks {
    /// The waker of a new link, which starts out woken.
    pub(crate) fn waker(&self, link: LinkId) -> Arc<LinkWaker> {
        let (woken, (is_woken, is_gossip)) = (Arc::clone(&self.0), Default::default());
        let waker = Arc::new(LinkWaker { link, is_woken, is_gossip, woken });
        waker.wake_by_ref();
        waker
    }

    pub(crate) fn start_gathering(&self) {
        lock(&self.0).gathered.get_or_insert_default();
    }

    pub(crate) fn end_gathering(&self) {
        let Woken { links, gathered, .. } = &mut *lock(&self.0);
        links.extend(gathered.take().into_iter().flatten());
    }

    /// Hands the oldest `limit` woken links to `take`, which must not wake any.
    pub(crate) fn drain(&self, limit: usize, take: impl FnMut(LinkId)) {
        let links = &mut lock(&self.0).links;
        links.drain(..limit.min(links.len())).for_each(take);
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
    is_gossip: AtomicBool,
    woken: Arc<Mutex<Woken>>,
}

impl LinkWaker {
    /// The link is being served: the next wake-up lists it again.
    pub(crate) fn reset(&self) {
        self.is_woken.store(false, Relaxed);
    }

    pub(crate) fn set_gossip(&self, is_gossip: bool) {
        self.is_gossip.store(is_gossip, Relaxed);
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
        if let Some(gathered) = woken.gathered.as_mut().filter(|_| self.is_gossip.load(Relaxed)) {
            return gathered.push(self.link);
        }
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
