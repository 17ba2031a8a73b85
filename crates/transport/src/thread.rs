//! The thread that runs a transport for a busy node.

use std::future::poll_fn;
use std::sync::{Mutex, MutexGuard};
use std::task::Poll;
use std::thread::Thread;
use std::time::Duration;

use cpu_time::ThreadTime;
use ferro_relay::LinkAction;
use ferro_wire::LinkId;
use futures::task::AtomicWaker;
use tokio::task::coop::unconstrained;

use crate::mailbox::Mailbox;
use crate::schedule::{Class, ClassSet};
use crate::{Event, Incoming, Transport};

/// How long it reads before it looks for commands, and for sockets that have become ready.
const TURN: Duration = Duration::from_micros(300);

/// What the two threads share.
#[derive(Default)]
pub(crate) struct Exchange {
    state: Mutex<State>,
    pub(crate) reader: AtomicWaker,
}

#[derive(Default)]
pub(crate) struct State {
    pub(crate) mailbox: Mailbox,
    /// These go before any reading, so they are bounded by what a full mailbox can cause.
    pub(crate) commands: Vec<Command>,
    pub(crate) is_recalled: bool,
    /// The classes that the thread's last turn left waiting.
    pub(crate) unserved: ClassSet,
    /// What the thread has used since this was last taken.
    pub(crate) cpu: Duration,
}

pub(crate) enum Command {
    Act(LinkAction),
    Accept(LinkId, Incoming),
    Charge(LinkId, Class, Duration),
    Inspect(Box<dyn FnOnce(&Transport) + Send>),
}

impl Command {
    pub(crate) fn run(self, transport: &mut Transport) {
        match self {
            Self::Act(action) => transport.apply(action),
            Self::Accept(link, incoming) => transport.accept(link, incoming),
            Self::Charge(link, class, time) => transport.charge_time(link, class, time),
            Self::Inspect(inspect) => inspect(transport),
        }
    }
}

impl Exchange {
    pub(crate) fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while holding this")
    }

    /// Runs `transport` until it is recalled, and wakes `taker` for its events.
    pub(crate) async fn serve(&self, transport: &mut Transport, taker: Thread) {
        let (mut commands, mut cpu_clock) = (Vec::new(), ThreadTime::now());
        unconstrained(poll_fn(|cx| {
            self.reader.register(cx.waker());
            let before = std::mem::replace(&mut cpu_clock, ThreadTime::now());
            let mut state = self.lock();
            state.cpu += cpu_clock.duration_since(before);
            std::mem::swap(&mut commands, &mut state.commands);
            let (mut among, is_recalled) = (state.mailbox.with_room(), state.is_recalled);
            drop(state);
            commands.drain(..).for_each(|command| self.obey(command, transport));
            transport.flush();
            if is_recalled {
                return Poll::Ready(());
            }
            let (end, mut has_news) = (transport.now() + TURN, false);
            while let Poll::Ready((event, class)) = transport.poll_among(among, cx) {
                let bytes = match &event {
                    Event::Message { message, .. } => message.encoded_len(),
                    _ => 0,
                };
                let mailbox = &mut self.lock().mailbox;
                mailbox.push(event, class, bytes);
                (among, has_news) = (mailbox.with_room(), true);
                if transport.now() >= end {
                    cx.waker().wake_by_ref();
                    break;
                }
            }
            let unserved = transport.waiting();
            self.lock().unserved = unserved;
            has_news.then(|| taker.unpark());
            Poll::Pending
        }))
        .await
    }

    fn obey(&self, command: Command, transport: &mut Transport) {
        if let Command::Act(LinkAction::Close { link, .. }) = command {
            self.lock().mailbox.end_closing(link);
        }
        command.run(transport);
    }
}
