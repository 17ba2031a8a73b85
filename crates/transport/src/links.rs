//! A transport as a node's main loop uses it: on that loop's own thread, or on another while it is busy.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Waker};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use ferro_relay::LinkAction;
use ferro_relay::scheduler::Work;
use ferro_wire::{LinkId, Moment};
use tokio::runtime::Runtime;
use tokio::time::{Instant, Sleep, sleep};

use crate::gauges::{Gauges, Reading};
use crate::schedule::{Class, ClassSet};
use crate::stopwatch::Stopwatch;
use crate::thread::{Command, Exchange};
use crate::transport::LISTENER;
use crate::{Event, Incoming, Traffic, Transport};

/// A node's links, wherever they run. It must be used on one thread, which has entered `runtime`.
pub struct Links {
    /// Whichever thread has the transport drives this.
    runtime: Arc<Runtime>,
    here: Option<Box<Transport>>,
    away: Option<JoinHandle<Box<Transport>>>,
    exchange: Arc<Exchange>,
    /// Whether the mailbox may have events. Those go before any that the transport has.
    has_mail: bool,
    /// What the other thread gets at the next flush.
    commands: Vec<Command>,
    started: Instant,
    alarm: Pin<Box<Sleep>>,
    stopwatch: Stopwatch,
    /// The classes whose turns are not being put off.
    served: ClassSet,
    /// The classes that waited in the transport, at the last look.
    unserved: ClassSet,
    /// Who caused the last event.
    last_served: Option<(LinkId, Class)>,
    gauges: Gauges,
}

impl Links {
    /// Takes a transport whose sockets belong to `runtime`, which must have no threads of its own.
    pub fn new(transport: Transport, runtime: Arc<Runtime>) -> Self {
        Self {
            runtime,
            started: transport.instant(Moment::START),
            gauges: transport.gauges.clone(),
            here: Some(Box::new(transport)),
            away: None,
            exchange: Arc::default(),
            has_mail: false,
            commands: Vec::new(),
            alarm: Box::pin(sleep(Duration::ZERO)),
            stopwatch: Stopwatch::default(),
            served: ClassSet::ALL,
            unserved: ClassSet::default(),
            last_served: None,
        }
    }

    /// The transport's clock.
    pub fn now(&self) -> Moment {
        Moment::START + self.started.elapsed()
    }

    /// The transport, while it is on this thread.
    pub fn here(&mut self) -> Option<&mut Transport> {
        self.here.as_deref_mut()
    }

    /// Whether the transport is on a thread of its own.
    pub fn has_thread(&self) -> bool {
        self.away.is_some()
    }

    /// Moves the transport to a thread of its own, if one can be started, or back.
    pub fn set_thread(&mut self, is_wanted: bool) {
        if is_wanted && self.away.is_none() {
            self.start_thread();
        } else if let Some(away) = self.away.take_if(|away| !is_wanted || away.is_finished()) {
            self.hand_over();
            self.exchange.lock().is_recalled = true;
            self.exchange.reader.wake();
            self.here = Some(away.join().expect("the links' thread has panicked"));
            self.exchange.lock().is_recalled = false;
        }
    }

    /// The CPU time that its thread has used since the last call.
    pub fn take_thread_cpu(&mut self) -> Duration {
        std::mem::take(&mut self.exchange.lock().cpu)
    }

    /// What a builder has seen of its network.
    pub fn take_reading(&self) -> Reading {
        self.gauges.take()
    }

    /// See [`Transport::link_traffic`].
    pub fn link_traffic(&self) -> Vec<(LinkId, Traffic)> {
        self.inspect(|transport| transport.link_traffic().collect())
    }

    /// See [`Transport::total_traffic`].
    pub fn total_traffic(&self) -> Traffic {
        self.inspect(Transport::total_traffic)
    }

    /// See [`Transport::allocated_bytes`].
    pub fn allocated_bytes(&self) -> usize {
        self.inspect(Transport::allocated_bytes)
    }

    /// Reads something of the transport. On another thread, that waits for one of its turns.
    fn inspect<T: Send + 'static>(&self, read: fn(&Transport) -> T) -> T {
        if let Some(transport) = &self.here {
            return read(transport);
        }
        let (answer, answered) = mpsc::channel();
        let inspect = Box::new(move |transport: &Transport| _ = answer.send(read(transport)));
        self.exchange.lock().commands.push(Command::Inspect(inspect));
        self.exchange.reader.wake();
        answered.recv().expect("the links' thread answers")
    }

    /// See [`Transport::apply`].
    pub fn apply(&mut self, action: LinkAction) {
        if let (LinkAction::Close { link, .. }, true) = (&action, self.has_mail) {
            let mailbox = &mut self.exchange.lock().mailbox;
            mailbox.begin_closing(*link);
            self.here.is_some().then(|| mailbox.end_closing(*link));
        }
        self.command(Command::Act(action));
    }

    /// See [`Transport::accept`].
    pub fn accept(&mut self, link: LinkId, incoming: Incoming) {
        self.command(Command::Accept(link, incoming));
    }

    /// See [`Transport::flush`].
    pub fn flush(&mut self) {
        match &mut self.here {
            Some(transport) => transport.flush(),
            None => self.hand_over(),
        }
    }

    /// While gossip gathers, its links are only read ahead, for rescues and blocks.
    pub fn set_gathering(&mut self, is_gathering: bool) {
        self.served = ClassSet::of(|class| !is_gathering || class.work() != Work::Fresh);
    }

    /// Finds which sockets have become ready, without waiting.
    pub fn look(&mut self) {
        if self.here.is_some() {
            self.runtime.block_on(tokio::task::yield_now());
        }
    }

    /// For each class of work, whether a link waits.
    pub fn waiting(&mut self) -> [bool; Work::ALL.len()] {
        let mail;
        (mail, self.unserved) = match self.has_mail.then(|| self.exchange.lock()) {
            Some(state) => (state.mailbox.waiting(), state.unserved),
            None => Default::default(),
        };
        self.has_mail = self.away.is_some() || !mail.is_empty();
        let here = self.here.as_mut().filter(|_| !self.has_mail);
        let classes = here.map_or(mail, |transport| transport.waiting().among(self.served));
        self.unserved = if self.has_mail { self.unserved } else { classes };
        Work::ALL.map(|work| !classes.only(work).is_empty())
    }

    /// The same for all that the transport has yet to serve, on either thread. Reading can be slower than the rest, and
    /// payments then wait in the sockets. Ask [`waiting`](Self::waiting) first.
    pub fn unserved(&self) -> [bool; Work::ALL.len()] {
        let is_unread = self.unserved.has(Class::Chosen) || self.unserved.has(Class::ReadAhead);
        let classes = self.unserved.with(Class::Passed, is_unread);
        Work::ALL.map(|work| !classes.only(work).is_empty())
    }

    /// Serves the links of one class of work until one has an event, or for a short time.
    pub fn next_event(&mut self, work: Work) -> Option<Event> {
        let (event, class) = match self.here.as_mut().filter(|_| !self.has_mail) {
            Some(transport) => {
                let cx = &mut Context::from_waker(Waker::noop());
                let Poll::Ready(found) = transport.poll_among(ClassSet::ALL.only(work), cx) else {
                    return None;
                };
                found
            }
            None => self.take_mail(work).map(|(event, class)| (event, Some(class)))?,
        };
        self.last_served = class.map(|class| (event.link().unwrap_or(LISTENER), class));
        self.stopwatch.start();
        Some(event)
    }

    /// Charges the time since the last event was returned to the link that caused it. Call it as
    /// soon as the event has been handled, so that a message costs its sender all that it costs us.
    pub fn charge_for_event(&mut self) {
        let Some((link, class)) = self.last_served.take() else { return };
        let time = self.stopwatch.lap();
        self.has_mail.then(|| self.exchange.lock().mailbox.charge(class, time));
        self.command(Command::Charge(link, class, time));
    }

    /// Sleeps until a link is ready, or `until`. To end that sooner, ring `bell` and unpark this thread.
    pub fn wait(&mut self, until: Moment, bell: impl Future<Output = ()>) {
        let Some(transport) = &mut self.here else {
            return thread::park_timeout(until - self.now());
        };
        let (deadline, mut bell) = (transport.instant(until), pin!(bell));
        if self.alarm.deadline() != deadline {
            self.alarm.as_mut().reset(deadline);
        }
        self.runtime.block_on(poll_fn(|cx| {
            let is_over = self.has_mail
                || transport.poll_work(self.served, cx).is_ready()
                || bell.as_mut().poll(cx).is_ready();
            if is_over { Poll::Ready(()) } else { self.alarm.as_mut().poll(cx) }
        }));
    }

    fn start_thread(&mut self) {
        let (runtime, exchange, taker) =
            (self.runtime.clone(), self.exchange.clone(), thread::current());
        let (give, given) = mpsc::channel::<Box<Transport>>();
        let spawned = thread::Builder::new().name("links".into()).spawn(move || {
            let mut transport = given.recv().expect("it is sent once the thread has started");
            runtime.block_on(exchange.serve(&mut transport, taker));
            transport
        });
        if let Ok(away) = spawned {
            self.here.take().map(|transport| give.send(transport));
            (self.away, self.has_mail) = (Some(away), true);
        }
    }

    fn take_mail(&mut self, work: Work) -> Option<(Event, Class)> {
        let mut state = self.exchange.lock();
        let before = state.mailbox.with_room();
        let (taken, has_made_room) = (state.mailbox.pop(work), state.mailbox.with_room() != before);
        drop(state);
        has_made_room.then(|| self.exchange.reader.wake());
        taken
    }

    fn command(&mut self, command: Command) {
        match &mut self.here {
            Some(transport) => command.run(transport),
            None => self.commands.push(command),
        }
    }

    fn hand_over(&mut self) {
        let can_wait = self.commands.iter().all(|command| matches!(command, Command::Charge(..)));
        self.exchange.lock().commands.append(&mut self.commands);
        if !can_wait {
            self.exchange.reader.wake();
        }
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        self.set_thread(false);
    }
}
