//! How other threads reach the main loop.

use std::sync::atomic::{
    AtomicBool, AtomicU64,
    Ordering::{Relaxed, SeqCst},
};
use std::sync::{Arc, Mutex};
use std::thread::{self, Thread};
use std::time::Duration;

use ferro_node::{Call, Input, Node, Reply};
use ferro_relay::scheduler::Work;
use tokio::sync::{Notify, OwnedSemaphorePermit, mpsc, oneshot};

use crate::Gauges;
use crate::delays::Since;

/// A way to the node from any thread.
///
/// A request is queued when the method is called, not when its future is first polled. Each class of
/// [`Work`] has a queue, which is served in order, and bounded by its users: each request has a client waiting.
#[derive(Clone, Debug)]
pub struct NodeHandle {
    queues: Arc<[mpsc::UnboundedSender<Request>]>,
    /// The class of this handle's reads and calls.
    work: Work,
    /// It sleeps either parked, or waiting for the bell and its sockets.
    main_thread: Arc<Mutex<Thread>>,
    bell: Arc<Notify>,
    is_gathering: Arc<AtomicBool>,
    turn_gap_us: Arc<AtomicU64>,
    is_told_to_stop: Arc<AtomicBool>,
    committed: Arc<AtomicU64>,
    submissions: Arc<AtomicU64>,
}

/// The main loop's ends of the queues.
pub(crate) struct Requests(Vec<mpsc::UnboundedReceiver<Request>>);

/// The payments of wallets, and then what strangers submit. Both may gather with gossip. A wallet's may be a rescue, so it
/// does not share gossip's small part of a busy node's time.
pub(crate) const PAYMENTS: [Work; 2] = [Work::Payments, Work::Fresh];
/// The questions of wallets and the operator, and then those of strangers and readers. However many they are and
/// whatever each costs, they are not in a rescue's queue, and get only their class's share of a busy node's time.
pub(crate) const QUESTIONS: [Work; 2] = [Work::Questions, Work::Repair];

impl Requests {
    pub(crate) fn has(&self, work: Work) -> bool {
        !self.0[work as usize].is_empty()
    }

    /// A question is dropped if its client has gone, or hanging up would be a way to ask without bound.
    pub(crate) fn take(&mut self, work: Work) -> Option<Request> {
        self.0[work as usize].try_recv().ok().filter(|request| match request {
            Request::Call(_, caller) if QUESTIONS.contains(&work) => !caller.answer.is_closed(),
            _ => true,
        })
    }
}

/// The node stopped before it answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node is stopping")]
pub struct Stopped;

/// How soon a submission is wanted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Haste {
    Rescue,
    Payment,
    /// A payment that may wait for the main loop's next turn.
    Gathered,
}

pub(crate) enum Request {
    Read(Reader),
    Call(Call, Caller),
    /// A job or a write has finished.
    Input(Input),
    Stop,
    Restart,
}

/// Whoever awaits a call's reply.
pub(crate) struct Caller {
    pub answer: oneshot::Sender<Reply>,
    /// Only a rescue's wait is logged.
    pub since: Since,
    /// A submission keeps these until its reply, or hanging up would be a way to submit without bound.
    _places: Option<Arc<OwnedSemaphorePermit>>,
}

type Reader = Box<dyn FnOnce(&Node, Gauges<'_>) + Send>;

impl NodeHandle {
    /// Must be called on the main loop's thread.
    pub(crate) fn new() -> (Self, Requests) {
        let (queues, ends): (Vec<_>, _) =
            Work::ALL.iter().map(|_| mpsc::unbounded_channel()).unzip();
        let (main_thread, turn_gap_us) = (Mutex::new(thread::current()).into(), Arc::default());
        (
            Self {
                is_told_to_stop: Arc::default(),
                queues: queues.into(),
                work: Work::Rescues,
                main_thread,
                bell: Arc::default(),
                is_gathering: Arc::default(),
                turn_gap_us,
                committed: Arc::default(),
                submissions: Arc::default(),
            },
            Requests(ends),
        )
    }

    /// The same, with its reads and calls in another class.
    pub(crate) fn in_class(&self, work: Work) -> Self {
        Self { work, ..self.clone() }
    }

    /// Looks at the node between two inputs. The main loop waits, so take only a cheap snapshot.
    pub fn read<T, F>(&self, read: F) -> impl Future<Output = Result<T, Stopped>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Node) -> T + Send + 'static,
    {
        self.inspect(|node, _| read(node))
    }

    /// Like [`read`](Self::read), with what the daemon measures around the node.
    pub fn inspect<T, F>(&self, read: F) -> impl Future<Output = Result<T, Stopped>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Node, Gauges<'_>) -> T + Send + 'static,
    {
        let (answer, answered) = oneshot::channel();
        self.queue(
            self.work,
            Request::Read(Box::new(|node, gauges| {
                if !answer.is_closed() {
                    drop(answer.send(read(node, gauges)));
                }
            })),
        );
        async { answered.await.map_err(|_| Stopped) }
    }

    /// Asks the node to change something. It does so even if the future is dropped, unless this handle is
    /// one for questions.
    pub fn call(&self, call: Call) -> impl Future<Output = Result<Reply, Stopped>> + use<> {
        let (answer, answered) = oneshot::channel();
        self.queue(
            self.work,
            Request::Call(call, Caller { answer, since: Since::default(), _places: None }),
        );
        async { answered.await.map_err(|_| Stopped) }
    }

    /// As [`call`](Self::call), for a submission.
    pub(crate) fn submit(
        &self,
        call: Call,
        (work, haste): (Work, Haste),
        places: Option<Arc<OwnedSemaphorePermit>>,
    ) -> impl Future<Output = Result<Reply, Stopped>> + use<> {
        let (answer, answered) = oneshot::channel();
        self.submissions.fetch_add(1, Relaxed);
        let since = if haste == Haste::Rescue { Since::now() } else { Since::default() };
        drop(
            self.queues[work as usize]
                .send(Request::Call(call, Caller { answer, since, _places: places })),
        );
        if haste == Haste::Payment {
            self.set_gathering(false);
        }
        if haste == Haste::Rescue || !self.is_gathering() {
            self.wake();
        }
        async { answered.await.map_err(|_| Stopped) }
    }

    /// How many have been [submitted](Self::submit) since the start.
    pub(crate) fn submissions(&self) -> u64 {
        self.submissions.load(Relaxed)
    }

    /// The main loop is now on this thread, and has yet to look at its queues.
    pub(crate) fn begin_shift(&self) {
        *self.main_thread.lock().expect("a panic ends the process") = thread::current();
    }

    /// Stops the node, after the requests already queued.
    pub fn stop(&self) {
        self.is_told_to_stop.store(true, Relaxed);
        self.request(Request::Stop);
    }

    /// Is set by [`stop`](Self::stop), even if the main loop has ended for another reason.
    pub(crate) fn stop_flag(&self) -> Arc<AtomicBool> {
        self.is_told_to_stop.clone()
    }

    /// The longest that a call which may wait will do so, as of the last rest.
    pub(crate) fn turn_gap(&self) -> Duration {
        Duration::from_micros(self.turn_gap_us.load(Relaxed))
    }

    pub(crate) fn set_turn_gap(&self, gap: Duration) {
        self.turn_gap_us.store(gap.as_micros() as u64, Relaxed);
    }

    /// [`Node::committed`], as of the last input. It covers every reply that has been sent.
    pub fn committed(&self) -> u64 {
        self.committed.load(Relaxed)
    }

    pub(crate) fn set_committed(&self, index: u64) {
        self.committed.store(index, Relaxed);
    }

    /// If the main loop is gone the request is dropped, which is how its caller learns so.
    pub(crate) fn request(&self, request: Request) {
        self.queue(Work::Rescues, request);
    }

    fn queue(&self, work: Work, request: Request) {
        drop(self.queues[work as usize].send(request));
        self.wake();
    }

    /// Whether the payments are to be left in their queue.
    pub(crate) fn is_gathering(&self) -> bool {
        self.is_gathering.load(SeqCst)
    }

    pub(crate) fn set_gathering(&self, is_gathering: bool) {
        self.is_gathering.store(is_gathering, SeqCst);
    }

    /// Rings for each request.
    pub(crate) fn bell(&self) -> impl Future<Output = ()> {
        self.bell.notified()
    }

    fn wake(&self) {
        self.bell.notify_one();
        // Whoever is woken may take this core, and must not find the lock held.
        let thread = self.main_thread.lock().expect("a panic ends the process").clone();
        thread.unpark();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_question_is_in_front_of_a_rescue_and_none_outlives_its_client() {
        for work in QUESTIONS {
            let (node, mut requests) = NodeHandle::new();
            let asking = node.in_class(work);
            drop(asking.call(Call::ReadBarrier));
            let _waiting = (asking.call(Call::ReadBarrier), asking.read(|_| ()));
            drop(asking.submit(Call::MarkComplete, (Work::Rescues, Haste::Rescue), None));
            let first = requests.take(Work::Rescues);
            assert!(matches!(first, Some(Request::Call(Call::MarkComplete, _))));
            assert_eq!([(); 3].map(|()| requests.take(work).is_some()), [false, true, true]);
        }
    }
}
