//! How other threads reach the main loop.

use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, Thread};

use ferro_node::{Call, Input, Node, Reply};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::Gauges;

/// A way to the node from any thread.
///
/// A request is queued when the method is called, not when its future is first polled, and requests
/// are served in that order. The queue is bounded by its users: each request has a client waiting.
#[derive(Clone, Debug)]
pub struct NodeHandle {
    requests: mpsc::UnboundedSender<Request>,
    /// Parked while it lets messages gather.
    main_thread: Thread,
    next_tick: Arc<Mutex<Instant>>,
}

/// The node stopped before it answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node is stopping")]
pub struct Stopped;

pub(crate) enum Request {
    Read(Reader),
    Call(Call, oneshot::Sender<Reply>),
    /// A job or a write has finished.
    Input(Input),
    Stop,
}

type Reader = Box<dyn FnOnce(&Node, Gauges<'_>) + Send>;

impl NodeHandle {
    /// Must be called on the main loop's thread.
    pub(crate) fn new() -> (Self, mpsc::UnboundedReceiver<Request>) {
        let (requests, receiver) = mpsc::unbounded_channel();
        let next_tick = Arc::new(Mutex::new(Instant::now()));
        (Self { requests, main_thread: thread::current(), next_tick }, receiver)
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

    /// Stops the node, after the requests already queued.
    pub fn stop(&self) {
        self.request(Request::Stop);
    }

    /// When gossip will next announce what is new, as of the last turn.
    pub(crate) fn next_tick(&self) -> Instant {
        *self.next_tick.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn set_next_tick(&self, tick: Instant) {
        *self.next_tick.lock().unwrap_or_else(PoisonError::into_inner) = tick;
    }

    /// If the main loop is gone the request is dropped, which is how its caller learns so.
    pub(crate) fn request(&self, request: Request) {
        drop(self.requests.send(request));
        self.main_thread.unpark();
    }
}
