//! Lets the thread that has the answer to a call also send it, so that no other need wake.

use std::cell::RefCell;
use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;
use tokio::runtime::Handle;

thread_local! {
    static WOKEN: RefCell<Option<Vec<Arc<Task>>>> = const { RefCell::new(None) };
}

struct Task {
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    home: AtomicWaker,
    runtime: Handle,
}

/// Connections that were woken, and that nobody has served yet.
#[derive(Default)]
pub struct Borrowed(Vec<Arc<Task>>);

impl Borrowed {
    /// Runs `work`, and keeps the connections that it wakes.
    pub fn during<T>(&mut self, work: impl FnOnce() -> T) -> T {
        WOKEN.set(Some(std::mem::take(&mut self.0)));
        let result = work();
        self.0 = WOKEN.take().unwrap_or_default();
        result
    }

    /// Serves them on this thread.
    pub fn serve(&mut self) {
        for task in self.0.drain(..) {
            let _context = task.runtime.enter();
            if task.poll().is_ready() {
                task.home.wake();
            }
        }
    }

    /// Leaves them to their own thread.
    pub fn give_back(&mut self) {
        self.0.drain(..).for_each(|task| task.home.wake());
    }
}

pub(crate) fn spawn(future: impl Future<Output = ()> + Send + 'static) {
    let (future, runtime) = (Mutex::new(Some(Box::pin(future) as _)), Handle::current());
    let task = Arc::new(Task { future, home: AtomicWaker::new(), runtime });
    tokio::spawn(poll_fn(move |cx| {
        task.home.register(cx.waker());
        task.poll()
    }));
}

impl Task {
    fn poll(self: &Arc<Self>) -> Poll<()> {
        let mut slot = self.future.lock().expect("a panic stops the node");
        let Some(future) = slot.as_mut() else { return Poll::Ready(()) };
        let waker = Waker::from(self.clone());
        future.as_mut().poll(&mut Context::from_waker(&waker)).map(|()| *slot = None)
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        WOKEN.with_borrow_mut(|woken| match woken {
            Some(woken) => woken.push(self),
            None => self.home.wake(),
        });
    }
}
