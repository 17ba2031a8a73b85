//! The one thread that owns the node and its links.
//!
//! A *turn* takes everything that is ready, from links and from other threads alternately, then
//! fires the node's timer if it is due, and only then writes to the sockets. So all that a turn
//! says to one peer leaves in one write, and a busy node makes fewer system calls for each message
//! than an idle one. Waking up costs more still, and so does starting on a few messages with a cold
//! cache. So a relay then *rests* for as long as its [`Pace`] allows: it serves other threads at once, but lets
//! whatever its peers send gather for the next turn.
//!
//! A node that is short of CPU has to queue somewhere. In a socket nothing can overtake, and an unread
//! answer looks late. So links that have proved themselves are read *before* the node's own work, which
//! takes the best first. Strangers come after both.

use std::collections::HashMap;
use std::future::poll_fn;
use std::ops::ControlFlow;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::thread;
use std::time::{Duration, SystemTime};

use cpu_time::ThreadTime;
use ferro_chain::StoreError;
use ferro_node::{CallId, Input, Node, Output, Reply, Write};
use ferro_relay::{Clock, LinkAction, Moment};
use ferro_transport::{Event, Transport};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::task::coop::unconstrained;
use tokio::task::spawn_blocking;
use tokio::time::{Sleep, sleep};
use tracing::debug;

use crate::NodeHandle;
use crate::handle::Request;
use crate::pace::Pace;
use crate::rpc::EventLog;
use crate::storage::Storage;

/// A turn takes no new input after this long, so that replies leave and new arrivals are noticed.
const TURN: Duration = Duration::from_millis(2);

/// The same while the node has work of its own, and only strangers wait to be read.
const STRANGERS_TURN: Duration = Duration::from_micros(500);
/// The turns in a row for which the node's own work gives way to proven links.
const READING_TURNS: u8 = 3;

pub(crate) struct MainLoop {
    node: Node,
    transport: Transport,
    storage: Storage,
    events: EventLog,
    handle: NodeHandle,
    requests: mpsc::UnboundedReceiver<Request>,
    callers: HashMap<CallId, oneshot::Sender<Reply>>,
    calls_made: u64,
    /// Kept back while more calls are ready, so that all of them share a sync.
    writes: Vec<Write>,
    /// What the timer is set for.
    alarm: Moment,
    /// For how many turns it has been put off.
    turns_put_off: u8,
    pace: Pace,
    /// Threads for urgent jobs, which must not wait behind blocks.
    verifiers: Handle,
    turns: TurnTimes,
    /// The thread's CPU clock when the last turn ended. A turn includes the wake-up before it.
    cpu_clock: ThreadTime,
    /// Why the node asked to be stopped, if it has.
    damage: Option<StoreError>,
}

/// What the daemon measures around the node.
#[derive(Clone, Copy)]
pub struct Gauges<'a> {
    /// The links, for their byte counts and the clock.
    pub transport: &'a Transport,
    /// How long the main loop has kept others waiting.
    pub turns: TurnTimes,
}

/// The lengths of the main loop's turns since the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct TurnTimes {
    /// How many there were.
    pub count: u64,
    /// How many took more than 10 ms.
    pub over_10_ms: u64,
    /// How many took more than 100 ms.
    pub over_100_ms: u64,
    /// All of them together.
    pub total: Duration,
    /// The longest.
    pub longest: Duration,
    /// The most CPU time that one took. Unlike its length, that does not depend on other programs.
    pub most_cpu: Duration,
    /// How many took more than 10 ms of CPU time.
    pub over_10_ms_of_cpu: u64,
}

impl MainLoop {
    pub(crate) fn new(
        node: Node,
        transport: Transport,
        storage: Storage,
        events: EventLog,
        (handle, requests): (NodeHandle, mpsc::UnboundedReceiver<Request>),
        pace: Pace,
        verifiers: Handle,
    ) -> Self {
        Self {
            node,
            transport,
            storage,
            events,
            handle,
            requests,
            callers: HashMap::new(),
            calls_made: 0,
            writes: Vec::new(),
            alarm: Moment::START,
            turns_put_off: 0,
            pace,
            verifiers,
            turns: TurnTimes::default(),
            cpu_clock: ThreadTime::now(),
            damage: None,
        }
    }

    /// Runs until asked to stop.
    pub(crate) async fn run(&mut self) {
        self.carry_out();
        let mut timer = pin!(sleep(Duration::ZERO));
        // Turns bound themselves, so tokio need not ration them.
        unconstrained(poll_fn(|cx| self.poll_turn(cx, timer.as_mut()))).await;
    }

    /// Hangs up on peers and callers, and waits for the writes that are under way.
    pub(crate) fn finish(mut self) -> Result<(), StoreError> {
        self.start_writes();
        drop((self.transport, self.requests, self.callers));
        drop(self.storage);
        // Freeing a million transactions one by one would only delay the exit.
        std::mem::forget(self.node);
        self.damage.map_or(Ok(()), Err)
    }

    fn poll_turn(&mut self, cx: &mut Context<'_>, mut timer: Pin<&mut Sleep>) -> Poll<()> {
        let started = self.transport.now();
        let ControlFlow::Continue(has_more) = self.take_inputs(cx, started) else {
            return Poll::Ready(());
        };
        self.end_turn(started);
        if !has_more && self.rest(self.pace.next_turn(started)).is_break() {
            return Poll::Ready(());
        }
        let (now, due) = (self.transport.now(), self.node.poll_timeout());
        if due > now && (due != self.alarm || timer.is_elapsed()) {
            self.alarm = due;
            timer.as_mut().reset(self.transport.instant(due));
        }
        if has_more || self.transport.has_work() || due <= now || timer.poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn end_turn(&mut self, started: Moment) {
        if self.node.poll_timeout() <= self.transport.now() {
            if self.turns_put_off < READING_TURNS && self.transport.has_proven_work() {
                self.turns_put_off += 1;
            } else {
                self.turns_put_off = 0;
                self.feed(Input::Timer);
            }
        }
        self.start_writes();
        self.transport.flush();
        self.handle.set_next_tick(self.transport.instant(self.node.gossip().next_tick()));
        let cpu_before = std::mem::replace(&mut self.cpu_clock, ThreadTime::now());
        self.turns
            .record(self.transport.now() - started, self.cpu_clock.duration_since(cpu_before));
    }

    /// Leaves the links unread until `until`, unless the node's timer or a dial cannot wait that
    /// long. Breaks if the node must stop.
    fn rest(&mut self, until: Moment) -> ControlFlow<()> {
        loop {
            let (now, until) = (self.transport.now(), until.min(self.node.poll_timeout()));
            if now >= until || self.transport.has_work() || self.transport.is_dialling() {
                return ControlFlow::Continue(());
            }
            if let Ok(request) = self.requests.try_recv() {
                self.handle_request(request)?;
                while self.transport.now() < now + TURN
                    && let Ok(request) = self.requests.try_recv()
                {
                    self.handle_request(request)?;
                }
                self.end_turn(now);
            } else {
                let until = until.min(self.transport.release_express());
                // Blocking is the point: no socket can wake a parked thread, and any request does.
                thread::park_timeout(until - now);
            }
        }
    }

    /// Breaks if the node must stop, and otherwise says whether inputs may be left.
    fn take_inputs(&mut self, cx: &mut Context<'_>, began: Moment) -> ControlFlow<(), bool> {
        loop {
            let (started, mut is_idle) = (self.transport.now(), true);
            if let Poll::Ready(event) = self.transport.poll_event(cx) {
                self.handle_event(event);
                self.transport.charge_for_event();
                is_idle = false;
            }
            // One message can be hundreds of transactions, so the two share time and not inputs.
            let mut now = self.transport.now();
            let share_ends = now + (now - started);
            while let Poll::Ready(Some(request)) = self.requests.poll_recv(cx) {
                self.handle_request(request)?;
                (now, is_idle) = (self.transport.now(), false);
                if now >= share_ends {
                    break;
                }
            }
            self.start_writes();
            let is_over = now >= began + TURN
                || now >= began + STRANGERS_TURN
                    && !self.transport.has_proven_work()
                    && self.node.poll_timeout() <= now;
            if is_idle || is_over {
                return ControlFlow::Continue(!is_idle);
            }
        }
    }

    fn handle_request(&mut self, request: Request) -> ControlFlow<()> {
        match request {
            Request::Read(read) => {
                read(&self.node, Gauges { transport: &self.transport, turns: self.turns });
            }
            Request::Call(call, caller) => {
                self.calls_made += 1;
                let id = CallId(self.calls_made);
                self.callers.insert(id, caller);
                self.feed(Input::Call(id, call));
            }
            Request::Input(input) => self.feed(input),
            Request::Stop => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Incoming(incoming) => {
                if self.node.peers().is_active() {
                    self.transport.accept(self.node.new_link(), incoming);
                }
            }
            Event::Up { link, remote, direction } => {
                debug!(link = link.0, peer = ?remote.id, address = %remote.address, ?direction, "link up");
                self.feed(Input::LinkUp { link, peer: remote.id, address: remote.address });
            }
            Event::Message { link, message } => {
                self.pace.note(&message, self.transport.now());
                self.feed(Input::Message(link, message));
            }
            Event::Malformed { link, error } => self.feed(Input::Malformed(link, error)),
            Event::Down { link, error } => {
                debug!(link = link.0, %error, "link down");
                self.feed(Input::LinkDown(link));
            }
        }
    }

    fn feed(&mut self, input: Input) {
        self.node.handle(read_clock(&self.transport), input);
        self.carry_out();
    }

    fn start_writes(&mut self) {
        self.writes.drain(..).for_each(|write| self.storage.write(write, self.handle.clone()));
    }

    fn carry_out(&mut self) {
        while let Some(output) = self.node.poll_output() {
            match output {
                Output::Link(action) => {
                    if let LinkAction::Close { link, reason } = &action {
                        debug!(link = link.0, ?reason, "link closed");
                    }
                    self.transport.apply(action);
                }
                Output::Reply(id, reply) => {
                    if let Some(caller) = self.callers.remove(&id) {
                        drop(caller.send(reply));
                    }
                }
                Output::Job(job) => {
                    let (handle, is_urgent) = (self.handle.clone(), job.is_urgent());
                    let run = move || handle.request(Request::Input(Input::JobDone(job.run())));
                    drop(if is_urgent {
                        self.verifiers.spawn_blocking(run)
                    } else {
                        spawn_blocking(run)
                    });
                }
                Output::Write(write) => self.writes.push(write),
                Output::Event(event) => {
                    let bytes = event.kind.rivals().iter().map(|tx| tx.allocated_bytes()).sum();
                    self.events.push_with_attachment(event, bytes);
                }
                Output::RememberContacts(contacts) => self.storage.remember(contacts),
                Output::Stop(damage) => {
                    self.damage = Some(damage);
                    self.handle.stop();
                }
            }
        }
    }
}

impl TurnTimes {
    fn record(&mut self, turn: Duration, cpu: Duration) {
        self.count += 1;
        self.most_cpu = self.most_cpu.max(cpu);
        self.over_10_ms_of_cpu += u64::from(cpu > Duration::from_millis(10));
        self.over_10_ms += u64::from(turn > Duration::from_millis(10));
        self.over_100_ms += u64::from(turn > Duration::from_millis(100));
        self.total += turn;
        self.longest = self.longest.max(turn);
    }
}

pub(crate) fn read_clock(transport: &Transport) -> Clock {
    let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Clock { now: transport.now(), unix_ms: unix.as_millis() as u64 }
}
