//! How other threads reach the main loop.

use std::sync::Arc;
use std::sync::atomic::{
    AtomicBool, AtomicU64,
    Ordering::{Relaxed, SeqCst},
};
use std::thread::{self, Thread};
use std::time::Duration;

use ferro_node::{Call, Input, Node, Reply};
use tokio::sync::{Notify, mpsc, oneshot};

use crate::Gauges;

/// A way to the node from any thread.
///
/// A request is queued when the method is called, not when its future is first polled, and requests
/// are served in that order, but any may overtake a payment. The queue is bounded by its users: each request has a client waiting.
#[derive(Clone, Debug)]
pub struct NodeHandle {
    requests: mpsc::UnboundedSender<Request>,
    payments: mpsc::UnboundedSender<Request>,
    /// It sleeps either parked, or waiting for the bell and its sockets.
    main_thread: Thread,
    bell: Arc<Notify>,
    is_gathering: Arc<AtomicBool>,
    turn_gap_us: Arc<AtomicU64>,
    is_told_to_stop: Arc<AtomicBool>,
    committed: Arc<AtomicU64>,
}

/// The main loop's ends of the queues.
pub(crate) struct Requests {
    pub(crate) prompt: mpsc::UnboundedReceiver<Request>,
    /// These are new transactions like gossip's, and may gather with it.
    pub(crate) payments: mpsc::UnboundedReceiver<Request>,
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
    Call(Call, oneshot::Sender<Reply>),
    /// A job or a write has finished.
    Input(Input),
    Stop,
    Restart,
}

type Reader = Box<dyn FnOnce(&Node, Gauges<'_>) + Send>;

impl NodeHandle {
    /// Must be called on the main loop's thread.
    pub(crate) fn new() -> (Self, Requests) {
        let [(requests, prompt), (payments, later)] = [(); 2].map(|()| mpsc::unbounded_channel());
        let (main_thread, turn_gap_us) = (thread::current(), Arc::default());
        (
            Self {
                is_told_to_stop: Arc::default(),
                requests,
                payments,
                main_thread,
                bell: Arc::default(),
                is_gathering: Arc::default(),
                turn_gap_us,
                committed: Arc::default(),
            },
            Requests { prompt, payments: later },
        )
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
        self.request(Request::Read(Box::new(|node, gauges| {
            if !answer.is_closed() {
                drop(answer.send(read(node, gauges)));
            }
        })));
        async { answered.await.map_err(|_| Stopped) }
    }

    /// Asks the node to change something. It does so even if the future is dropped.
    pub fn call(&self, call: Call) -> impl Future<Output = Result<Reply, Stopped>> + use<> {
        let (answer, answered) = oneshot::channel();
        self.request(Request::Call(call, answer));
        async { answered.await.map_err(|_| Stopped) }
    }

    /// As [`call`](Self::call), for a submission.
    pub(crate) fn submit(
        &self,
        call: Call,
        haste: Haste,
    ) -> impl Future<Output = Result<Reply, Stopped>> + use<> {
        let (answer, answered) = oneshot::channel();
        let queue = if haste == Haste::Rescue { &self.requests } else { &self.payments };
        drop(queue.send(Request::Call(call, answer)));
        if haste == Haste::Payment {
            self.set_gathering(false);
        }
        if haste == Haste::Rescue || !self.is_gathering() {
            self.wake();
        }
        async { answered.await.map_err(|_| Stopped) }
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
        drop(self.requests.send(request));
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
        self.main_thread.unpark();
    }
}
