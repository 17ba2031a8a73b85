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

/// A courier's message is one small package, and a gossip link's can be thousands of transactions.
/// At one turn each, a busy builder would read a wallet's node a few times a second. So couriers
/// together get this many turns for each of the others', which is also all that a swarm can take.
const COURIER_TURNS: u32 = 16;

/// The links that can make progress.
#[derive(Default)]
pub(crate) struct ReadyLinks {
    queues: Arc<Mutex<Queues>>,
    turns_since_handshake: u32,
    courier_turns: u32,
}

#[derive(Default)]
struct Queues {
    open: VecDeque<LinkId>,
    couriers: VecDeque<LinkId>,
    handshaking: VecDeque<LinkId>,
    /// The transport's task, while it waits for a link.
    sleeper: Option<Waker>,
}

impl ReadyLinks {
    /// A ticket for a link that is starting its handshake, or for one that has finished.
    pub(crate) fn ticket(&self, link: LinkId, is_handshake: bool) -> Arc<Ticket> {
        let (queues, queued) = (Arc::clone(&self.queues), AtomicBool::new(false));
        let ticket = Arc::new(Ticket {
            link,
            is_handshake,
            is_courier: AtomicBool::new(false),
            queued,
            queues,
        });
        ticket.wake_by_ref();
        ticket
    }

    pub(crate) fn is_empty(&self) -> bool {
        let queues = lock(&self.queues);
        queues.open.is_empty() && queues.couriers.is_empty() && queues.handshaking.is_empty()
    }

    /// The link to serve next. If there is none, `sleeper` is woken when there is.
    pub(crate) fn next(&mut self, sleeper: &Waker) -> Option<LinkId> {
        let mut queues = lock(&self.queues);
        self.turns_since_handshake = self.turns_since_handshake.saturating_add(1);
        let is_quiet = queues.open.is_empty() && queues.couriers.is_empty();
        if (is_quiet || self.turns_since_handshake >= TURNS_PER_HANDSHAKE)
            && let Some(link) = queues.handshaking.pop_front()
        {
            self.turns_since_handshake = 0;
            return Some(link);
        }
        if (queues.open.is_empty() || self.courier_turns < COURIER_TURNS)
            && let Some(link) = queues.couriers.pop_front()
        {
            self.courier_turns = self.courier_turns.saturating_add(1);
            return Some(link);
        }
        self.courier_turns = 0;
        let link = queues.open.pop_front();
        queues.sleeper = link.is_none().then(|| sleeper.clone());
        link
    }
}

/// Queues one link, at most once, when woken.
pub(crate) struct Ticket {
    link: LinkId,
    is_handshake: bool,
    is_courier: AtomicBool,
    queued: AtomicBool,
    queues: Arc<Mutex<Queues>>,
}

impl Ticket {
    /// From now on the link waits among the couriers.
    pub(crate) fn mark_courier(&self) {
        self.is_courier.store(true, Relaxed);
    }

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
        let queue = match (self.is_handshake, self.is_courier.load(Relaxed)) {
            (true, _) => &mut queues.handshaking,
            (false, true) => &mut queues.couriers,
            (false, false) => &mut queues.open,
        };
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The turns of the last link among `turns`, when every link always has more to say.
    fn share_of_last(couriers: impl Fn(u64) -> bool, turns: usize) -> usize {
        let mut ready = ReadyLinks::default();
        let tickets: Vec<_> = (0..65).map(|link| ready.ticket(LinkId(link), false)).collect();
        (0..65).filter(|link| couriers(*link)).for_each(|it| tickets[it as usize].mark_courier());
        let serve = |_| {
            let link = ready.next(Waker::noop()).unwrap();
            tickets[link.0 as usize].redeem();
            tickets[link.0 as usize].wake_by_ref();
            link
        };
        (0..turns).map(serve).filter(|link| *link == LinkId(64)).count()
    }

    #[test]
    fn a_courier_does_not_wait_a_round_of_gossip_for_each_package() {
        assert!(share_of_last(|link| link == 64, 10_000) > 9_000);
    }

    #[test]
    fn a_swarm_of_couriers_cannot_shut_gossip_out() {
        assert!(share_of_last(|link| link != 64, 10_000) > 500);
    }
}
