//! The one thread that owns the node and its links.
//!
//! A *turn* takes everything that is ready, from links and from other threads alternately, then
//! fires the node's timer if it is due, and only then writes to the sockets. So all that a turn
//! says to one peer leaves in one write, and a busy node makes fewer system calls for each message
//! than an idle one. Waking up costs more still, and so does starting on a few messages with a cold
//! cache. So the node then *rests* for as long as its [`Pace`] allows. It still serves its timer, other
//! threads and couriers, but lets gossip and lone payments gather for the next turn. A resting builder
//! also *naps* between couriers, and reads them before it answers any call.
//!
//! A node that is short of CPU has to queue somewhere. In a socket nothing can overtake, and an unread
//! answer looks late. So links that have proved themselves are read *before* the node's own work, which
//! takes the best first, for up to two thirds of the time. Strangers come after both.

use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::ops::ControlFlow;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::thread;
use std::time::{Duration, SystemTime};

use cpu_time::ThreadTime;
use ferro_chain::StoreError;
use ferro_node::{CallId, Input, Node, Output, Reply, Write};
use ferro_relay::LinkAction;
use ferro_transport::{Event, Transport};
use ferro_wire::{Clock, Contact, LinkId, Message, Moment};
use tokio::sync::oneshot;
use tokio::task::coop::unconstrained;
use tokio::time::{Sleep, sleep};
use tracing::debug;

use crate::NodeHandle;
use crate::gauges::{Gauges, TurnTimes};
use crate::group_log::GroupLog;
use crate::handle::{Request, Requests};
use crate::holding::Holding;
use crate::hosts::Hosts;
use crate::pace::Pace;
use crate::rpc::EventLog;
use crate::storage::Storage;
use crate::workers::Workers;

/// A turn takes no new input after this long, so that replies leave and new arrivals are noticed.
const TURN: Duration = Duration::from_millis(2);

/// The same while the node has work of its own, and only strangers wait to be read.
const STRANGERS_TURN: Duration = Duration::from_micros(500);
/// After a slice of the node's own work, proven links and other threads may take this many times as long
/// before the next. A slice that was interrupted for longer counts only up to the limit.
const INPUTS_SHARE: (u32, Duration) = (2, Duration::from_millis(30));

/// How a node's run ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It was told to stop.
    Stopped,
    /// It must be run again, in a fresh process.
    Restart,
}

pub(crate) struct MainLoop {
    node: Node,
    transport: Transport,
    hosts: Arc<Hosts>,
    /// Where each dial that is under way really went.
    dials: HashMap<LinkId, Contact>,
    storage: Storage,
    /// Only a member has one.
    group_log: Option<GroupLog>,
    events: EventLog,
    handle: NodeHandle,
    requests: Requests,
    callers: HashMap<CallId, oneshot::Sender<Reply>>,
    calls_made: u64,
    /// Reads and calls that wait for the node to be ready again, and until when any do.
    held: VecDeque<Request>,
    holding: Holding,
    /// Kept back while more calls are ready, so that all of them share a sync.
    writes: Vec<Write>,
    /// What the timer is set for.
    alarm: Moment,
    /// Until when the timer gives way to inputs that wait.
    yields_until: Moment,
    pace: Pace,
    /// When the turn before the present rest began, if the node is resting.
    resting_since: Option<Moment>,
    /// Whether anything has come since the last rest. If not, there is nothing to rest from.
    has_worked: bool,
    /// Whether couriers may have waited, so that they are read before any request is.
    has_napped: bool,
    workers: Rc<Workers>,
    turns: TurnTimes,
    /// The thread's CPU clock when the last turn ended. A turn includes the wake-up before it.
    cpu_clock: ThreadTime,
    /// What follows the stop, if it was the node that asked for it.
    exit: Result<Exit, StoreError>,
}

impl MainLoop {
    pub(crate) fn new(
        node: Node,
        (transport, hosts): (Transport, Arc<Hosts>),
        (storage, group_log): (Storage, Option<GroupLog>),
        events: EventLog,
        (handle, requests): (NodeHandle, Requests),
        pace: Pace,
        workers: Rc<Workers>,
    ) -> Self {
        Self {
            node,
            transport,
            hosts,
            dials: HashMap::new(),
            storage,
            group_log,
            events,
            handle,
            requests,
            callers: HashMap::new(),
            calls_made: 0,
            held: VecDeque::new(),
            holding: Holding::default(),
            writes: Vec::new(),
            alarm: Moment::START,
            yields_until: Moment::START,
            pace,
            resting_since: None,
            has_worked: false,
            has_napped: false,
            workers,
            turns: TurnTimes::default(),
            cpu_clock: ThreadTime::now(),
            exit: Ok(Exit::Stopped),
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
    pub(crate) fn finish(mut self) -> Result<Exit, StoreError> {
        self.node.prepare_to_stop();
        self.carry_out();
        self.start_writes();
        drop((self.transport, self.requests, self.held, self.callers));
        drop((self.storage, self.group_log));
        // Freeing a million transactions one by one would only delay the exit.
        std::mem::forget(self.node);
        self.exit
    }

    fn poll_turn(&mut self, cx: &mut Context<'_>, mut timer: Pin<&mut Sleep>) -> Poll<()> {
        let started = self.transport.now();
        if self.rest_ends() <= started {
            self.resting_since = None;
            self.transport.end_rest();
        }
        let ControlFlow::Continue(has_more) = self.take_inputs(cx, started) else {
            return Poll::Ready(());
        };
        self.end_turn(started);
        let is_done = !has_more
            && !self.transport.has_work()
            && self.node.poll_timeout() > self.transport.now();
        let has_worked = is_done && std::mem::take(&mut self.has_worked);
        if has_worked && self.resting_since.is_none() {
            self.start_rest(started);
        }
        let had_napped = std::mem::take(&mut self.has_napped);
        // A member is never deaf, since commits wait for its links.
        if is_done && self.resting_since.is_some() && self.group_log.is_none() {
            let flow = if self.pace.is_builder { self.nap(has_worked) } else { self.park() };
            if flow.is_break() {
                return Poll::Ready(());
            }
        }
        let has_more = has_more || had_napped || self.has_napped;
        let due = self.node.poll_timeout().min(self.transport.release_express());
        let (now, due) = (self.transport.now(), due.min(self.rest_ends()));
        if due > now && (due != self.alarm || timer.is_elapsed()) {
            self.alarm = due;
            timer.as_mut().reset(self.transport.instant(due));
        }
        if has_more || self.transport.has_work() || due <= now || timer.poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn start_rest(&mut self, since: Moment) {
        let stats = self.node.gossip().stats();
        self.pace.note_failures(stats.timeouts + stats.pauses, since);
        let gap = self.pace.gap(since);
        self.handle.set_turn_gap(gap);
        if !gap.is_zero() && !self.transport.is_dialling() {
            self.resting_since = Some(since);
            self.transport.start_rest();
        }
    }

    /// When the present rest ends, if there is one. A dial may be a cold courier's.
    fn rest_ends(&self) -> Moment {
        match self.resting_since {
            None => Moment::NEVER,
            Some(_) if self.transport.is_dialling() => Moment::START,
            Some(since) => self.pace.next_turn(since, self.node.gossip().next_tick()),
        }
    }

    fn end_turn(&mut self, started: Moment) {
        let now = self.transport.now();
        if self.node.poll_timeout() <= now && (now >= self.yields_until || !self.has_proven_input())
        {
            self.feed(Input::Timer);
            let ended = self.transport.now();
            self.yields_until = ended + INPUTS_SHARE.0 * (ended - now).min(INPUTS_SHARE.1);
        }
        self.release_held();
        self.start_writes();
        if self.pace.awaits_tick(self.transport.now(), self.node.gossip().next_tick()) {
            self.transport.flush_except_gossip();
        } else {
            self.transport.flush();
        }
        let cpu_before = std::mem::replace(&mut self.cpu_clock, ThreadTime::now());
        self.turns
            .record(self.transport.now() - started, self.cpu_clock.duration_since(cpu_before));
    }

    /// Whether anything waits that no stranger can have sent.
    fn has_proven_input(&mut self) -> bool {
        self.transport.has_proven_work() || !self.requests.prompt.is_empty()
    }

    /// Spends a relay's rest where no socket can wake it. Breaks if the node must stop.
    fn park(&mut self) -> ControlFlow<()> {
        while self.transport.now() < self.rest_ends() && !self.transport.has_work() {
            if !self.serve_without_links()? {
                self.sleep_deaf(Duration::MAX);
            }
        }
        ControlFlow::Continue(())
    }

    /// The same for a builder, but only briefly, and only while it is in demand.
    fn nap(&mut self, has_worked: bool) -> ControlFlow<()> {
        let length = self.pace.nap(self.transport.now());
        let has_worked = self.serve_without_links()? || has_worked;
        if has_worked && !length.is_zero() && !self.transport.has_work() {
            self.sleep_deaf(length);
            self.has_napped = true;
        }
        ControlFlow::Continue(())
    }

    /// Takes a turn for other threads and the node's timer, and says whether they needed one.
    fn serve_without_links(&mut self) -> ControlFlow<(), bool> {
        let started = self.transport.now();
        let mut is_needed = self.node.poll_timeout() <= started;
        while self.transport.now() < started + TURN
            && let Ok(request) = self.requests.prompt.try_recv()
        {
            self.handle_request(request)?;
            is_needed = true;
        }
        if is_needed {
            self.end_turn(started);
        }
        ControlFlow::Continue(is_needed)
    }

    /// Blocking is the point: no socket can wake a parked thread, and any prompt request does.
    fn sleep_deaf(&mut self, longest: Duration) {
        let due = self.node.poll_timeout().min(self.transport.release_express());
        if self.requests.prompt.is_empty() {
            thread::park_timeout(longest.min(due.min(self.rest_ends()) - self.transport.now()));
        }
    }

    /// Breaks if the node must stop, and otherwise says whether inputs may be left.
    fn take_inputs(&mut self, cx: &mut Context<'_>, began: Moment) -> ControlFlow<(), bool> {
        // These go first, so that they are synced while the links are read, and make the tick.
        let halfway = self.transport.now() + TURN / 2;
        while self.resting_since.is_none()
            && let Poll::Ready(Some(request)) = self.requests.patient.poll_recv(cx)
        {
            self.handle_request(request)?;
            self.has_worked = true;
            if self.transport.now() >= halfway {
                break;
            }
        }
        self.start_writes();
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
            while !self.has_napped
                && let Poll::Ready(Some(request)) = self.requests.prompt.poll_recv(cx)
            {
                self.handle_request(request)?;
                (now, is_idle) = (self.transport.now(), false);
                if now >= share_ends {
                    break;
                }
            }
            self.start_writes();
            self.has_worked |= !is_idle;
            let is_over = now >= began + TURN
                || now >= began + STRANGERS_TURN
                    && !self.has_proven_input()
                    && self.node.poll_timeout() <= now;
            if is_idle || is_over {
                let has_payments =
                    self.resting_since.is_none() && !self.requests.patient.is_empty();
                return ControlFlow::Continue(!is_idle || has_payments);
            }
        }
    }

    fn handle_request(&mut self, request: Request) -> ControlFlow<()> {
        let is_clients = matches!(request, Request::Read(_) | Request::Call(..));
        if is_clients && (self.is_holding() || !self.held.is_empty()) {
            self.held.push_back(request);
            return ControlFlow::Continue(());
        }
        self.serve(request)
    }

    /// Reads are no inputs, so this is also where they find out about a pause.
    fn is_holding(&mut self) -> bool {
        let clock = read_clock(&self.transport);
        if self.node.was_paused(clock) {
            self.holding.note_pause(!self.held.is_empty());
            self.feed(Input::Timer);
        }
        let is_unready = self.node.has_started() && !self.node.is_ready();
        self.holding.goes_on(is_unready, clock.now)
    }

    /// An unready node's timer runs often, so no request waits much beyond its time.
    fn release_held(&mut self) {
        while !self.held.is_empty()
            && !self.is_holding()
            && let Some(request) = self.held.pop_front()
        {
            _ = self.serve(request);
        }
        if self.held.is_empty() {
            self.holding.note_no_calls(self.node.is_ready());
        }
    }

    fn serve(&mut self, request: Request) -> ControlFlow<()> {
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
            Request::Restart => {
                self.exit = Ok(Exit::Restart);
                return ControlFlow::Break(());
            }
        }
        ControlFlow::Continue(())
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Incoming(incoming) => {
                if self.node.peers().is_active() && self.hosts.allows(incoming.address) {
                    self.transport.accept(self.node.new_link(), incoming);
                }
            }
            // It was banned during the handshake.
            Event::Up { link, remote, .. } if !self.hosts.allows(remote.address) => {
                self.dials.remove(&link);
                self.transport.close(link);
                self.feed(Input::LinkDown(link));
            }
            Event::Up { link, remote, direction } => {
                self.dials.remove(&link);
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
                if let Some(Contact { id, address }) = self.dials.remove(&link) {
                    self.hosts.names.note_failure(id, address);
                }
                self.feed(Input::LinkDown(link));
            }
        }
    }

    fn dial(&mut self, link: LinkId, contact: Contact) {
        let Some(contact) = self.hosts.route(contact) else {
            return self.handle.request(Request::Input(Input::LinkDown(link)));
        };
        self.dials.insert(link, contact);
        self.transport.dial(link, contact);
    }

    fn feed(&mut self, input: Input) {
        self.node.handle(read_clock(&self.transport), input);
        self.handle.set_committed(self.node.committed());
        self.carry_out();
    }

    fn start_writes(&mut self) {
        self.writes.drain(..).for_each(|write| self.storage.write(write, self.handle.clone()));
    }

    fn carry_out(&mut self) {
        while let Some(output) = self.node.poll_output() {
            match output {
                Output::Link(LinkAction::Dial { link, contact }) => self.dial(link, contact),
                Output::Link(action) => {
                    if let LinkAction::Close { link, reason } = &action {
                        debug!(link = link.0, ?reason, "link closed");
                        self.dials.remove(link);
                    }
                    if let LinkAction::Send { message: message @ Message::Block(_), .. } = &action {
                        self.pace.note(message, self.transport.now());
                    }
                    self.transport.apply(action);
                }
                Output::Reply(id, reply) => {
                    if let Some(caller) = self.callers.remove(&id) {
                        drop(caller.send(reply));
                    }
                }
                Output::Job(job) => {
                    let (handle, urgency) = (self.handle.clone(), self.node.urgency_of(&job));
                    let run = move || handle.request(Request::Input(Input::JobDone(job.run())));
                    self.workers.spawn(urgency, run);
                }
                Output::Write(write) => self.writes.push(write),
                Output::WriteLog(write) => {
                    let log = self.group_log.as_ref().expect("only a member has a log");
                    log.write(write, self.handle.clone());
                }
                Output::MarkComplete => self.storage.mark_complete(),
                Output::Event(event) => self.events.push(event.into()),
                Output::EventsMissed => self.events.lose_all(),
                Output::RememberContacts(contacts) => self.storage.remember(contacts),
                Output::Stop(damage) => {
                    self.exit = Err(damage);
                    self.handle.stop();
                }
                Output::Restart => self.handle.request(Request::Restart),
            }
        }
    }
}

pub(crate) fn read_clock(transport: &Transport) -> Clock {
    let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Clock { now: transport.now(), unix_ms: unix.as_millis() as u64 }
}
