//! Whose turn it is.
//!
//! Each link has a waker of its own, which puts it at the back of a queue. So a wake-up costs the
//! same with ten thousand idle links as with ten, and a flooding peer gets one turn like any other.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Wake, Waker};

use ferro_relay::LinkId;

/// A step of a handshake costs as much as hundreds of messages. While open links have work, all
/// handshakes together get one turn in this many, so that a flood of dials cannot stall them.
const TURNS_PER_HANDSHAKE: u32 = 64;

/// The links that can make progress.
#[derive(Default)]
pub(crate) struct ReadyLinks {
    queues: Arc<Mutex<Queues>>,
    turns_since_handshake: u32,
}

#[derive(Default)]
struct Queues {
    open: VecDeque<LinkId>,
    handshaking: VecDeque<LinkId>,
    /// The transport's task, while it waits for a link.
    sleeper: Option<Waker>,
}

impl ReadyLinks {
    /// A ticket for a link that is starting its handshake, or for one that has finished.
    pub(crate) fn ticket(&self, link: LinkId, is_handshake: bool) -> Arc<Ticket> {
        let (queues, queued) = (Arc::clone(&self.queues), AtomicBool::new(false));
        let ticket = Arc::new(Ticket { link, is_handshake, queued, queues });
        ticket.wake_by_ref();
        ticket
    }

    pub(crate) fn is_empty(&self) -> bool {
        let queues = lock(&self.queues);
        queues.open.is_empty() && queues.handshaking.is_empty()
    }

    /// The link to serve next. If there is none, `sleeper` is woken when there is.
    pub(crate) fn next(&mut self, sleeper: &Waker) -> Option<LinkId> {
        let mut queues = lock(&self.queues);
        self.turns_since_handshake = self.turns_since_handshake.saturating_add(1);
        if (queues.open.is_empty() || self.turns_since_handshake >= TURNS_PER_HANDSHAKE)
            && let Some(link) = queues.handshaking.pop_front()
        {
            self.turns_since_handshake = 0;
            return Some(link);
        }
        let link = queues.open.pop_front();
        queues.sleeper = link.is_none().then(|| sleeper.clone());
        link
    }
}

/// Queues one link, at most once, when woken.
pub(crate) struct Ticket {
    link: LinkId,
    is_handshake: bool,
    queued: AtomicBool,
    queues: Arc<Mutex<Queues>>,
}

impl Ticket {
    /// The link is being served: the next wake-up queues it again.
    pub(crate) fn redeem(&self) {
        self.queued.store(false, Relaxed);
    }
}

impl Wake for Ticket {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.queued.swap(true, Relaxed) {
            return;
        }
        let mut queues = lock(&self.queues);
        let queue = if self.is_handshake { &mut queues.handshaking } else { &mut queues.open };
        queue.push_back(self.link);
        let sleeper = queues.sleeper.take();
        drop(queues);
        if let Some(sleeper) = sleeper {
            sleeper.wake();
        }
    }
}

fn lock(queues: &Mutex<Queues>) -> MutexGuard<'_, Queues> {
    queues.lock().expect("nothing panics while holding the queues")
}
