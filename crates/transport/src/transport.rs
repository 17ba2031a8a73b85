//! All of one node's links.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use ferro_relay::wire::{Lane, Message, WireError};
use ferro_relay::{Contact, Direction, LinkAction, LinkId, Moment, NodeId};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::frames::Frames;
use crate::handshake::{Handshake, Handshaker};
use crate::link::{Link, Step};
use crate::listener::Listener;
use crate::ready::ReadyLinks;
use crate::socket::Meter;
use crate::{Identity, Incoming, Latency, LinkError, Traffic};

/// Turns that may pass without an event before the caller gets its thread back.
const QUIET_TURNS: usize = 32;

/// The listener gets one turn in this many while links are busy.
const TURNS_PER_ACCEPT: u32 = 16;

/// The limits of a [`Transport`].
#[derive(Clone, Debug)]
pub struct Config {
    /// Delay added to the links that this end dials.
    pub latency: Latency,
    /// The address to dial from, on a host that has several.
    pub source: Option<IpAddr>,
    /// How long a connection may take to prove who it is. Stops sockets that say nothing.
    pub handshake_timeout: Duration,
    /// Inbound handshakes under way. A flood of dials displaces only its own address's oldest.
    pub max_handshakes: usize,
    /// Bytes buffered for one link. A peer that asks and does not read loses its link.
    pub max_link_bytes: usize,
    /// Memory allocated to the buffers of all links. Against thousands of slow readers and
    /// half-sent messages, the link whose buffers were empty longest ago goes first. The fullest
    /// would be an honest one.
    pub max_total_bytes: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            latency: Latency::None,
            source: None,
            handshake_timeout: Duration::from_secs(5),
            max_handshakes: 1024,
            max_link_bytes: 32 << 20,
            max_total_bytes: 128 << 20,
        }
    }
}

/// What happened on the links.
#[derive(Debug)]
pub enum Event {
    /// Somebody dialled us: see [`Transport::accept`].
    Incoming(Incoming),
    /// A handshake succeeded, and messages can be sent.
    Up {
        /// The link.
        link: LinkId,
        /// Who is there, and their end of the connection.
        remote: Contact,
        /// Who dialled.
        direction: Direction,
    },
    /// A message arrived.
    Message {
        /// Where.
        link: LinkId,
        /// What.
        message: Message,
    },
    /// The peer sent something that is not a message, and the link has been closed.
    Malformed {
        /// The link.
        link: LinkId,
        /// What was wrong.
        error: WireError,
    },
    /// A dial failed, or a link that was up has ended. A link closed by the caller is not reported.
    Down {
        /// The link.
        link: LinkId,
        /// Why.
        error: LinkError,
    },
}

/// Dials, accepts, reads and writes. It must be used inside a tokio runtime. The caller names the
/// links, and whatever it asks of a link that is not up is ignored.
pub struct Transport {
    config: Config,
    id: NodeId,
    started: Instant,
    handshaker: Handshaker,
    listener: Option<Listener>,
    /// We choose the keys, so a fast hash is safe.
    links: FxHashMap<LinkId, Link>,
    ready: ReadyLinks,
    turns: u32,
    /// Inbound handshakes, oldest first.
    accepting: Vec<(LinkId, IpAddr)>,
    unflushed: Vec<LinkId>,
    /// When the pretended delays of express messages end. None is further off than the longest.
    departures: BTreeSet<(Moment, LinkId)>,
    /// Ends to report, at most one for each link.
    failures: VecDeque<(LinkId, LinkError)>,
    allocated_bytes: usize,
    backlogs_begun: u64,
    /// The traffic of links that are gone.
    past_traffic: Traffic,
}

impl Transport {
    /// A transport with no links, which is not listening.
    pub fn new(identity: &Identity, config: Config) -> Self {
        Self {
            id: identity.id(),
            started: Instant::now(),
            handshaker: Handshaker::new(identity, config.source),
            config,
            listener: None,
            links: FxHashMap::default(),
            ready: ReadyLinks::default(),
            turns: 0,
            accepting: Vec::new(),
            unflushed: Vec::new(),
            departures: BTreeSet::new(),
            failures: VecDeque::new(),
            allocated_bytes: 0,
            backlogs_begun: 0,
            past_traffic: Traffic::default(),
        }
    }

    /// Starts to take connections, and says where: port 0 picks a free one.
    pub fn listen(&mut self, address: SocketAddr) -> io::Result<SocketAddr> {
        self.listener.insert(Listener::bind(address)?).address()
    }

    /// The monotonic clock, which started when this transport was made.
    pub fn now(&self) -> Moment {
        Moment::START + self.started.elapsed()
    }

    /// A moment of that clock as the runtime's timers want it, a day from now at most.
    pub fn instant(&self, moment: Moment) -> Instant {
        self.started + (moment.min(self.now() + Duration::from_hours(24)) - Moment::START)
    }

    /// Does what a state machine asked for.
    pub fn apply(&mut self, action: LinkAction) {
        match action {
            LinkAction::Dial { link, contact } => self.dial(link, contact),
            LinkAction::Send { link, message } => self.send(link, &message),
            LinkAction::Pause { link, until } => self.pause(link, until),
            LinkAction::Close { link, .. } => self.close(link),
        }
    }

    /// Opens a link, which will be reported as up or down.
    pub fn dial(&mut self, link: LinkId, contact: Contact) {
        let one_way = self.config.latency.one_way(self.id, contact.id);
        self.start(link, (contact.address, Direction::Outbound), |handshaker, meter| {
            handshaker.dial(contact, meter, one_way)
        });
        self.links.entry(link).and_modify(|link| link.one_way = one_way);
    }

    /// Shakes hands with a caller. The link is reported only if it comes up.
    pub fn accept(&mut self, link: LinkId, incoming: Incoming) {
        self.accepting.push((link, incoming.address.ip()));
        self.start(link, (incoming.address, Direction::Inbound), |handshaker, meter| {
            handshaker.accept(incoming.stream, meter)
        });
        if self.accepting.len() > self.config.max_handshakes {
            self.remove(oldest_of_most_crowded(&self.accepting));
        }
    }

    /// Queues a message until the next [`flush`](Self::flush).
    pub fn send(&mut self, link: LinkId, message: &Message) {
        if message.is_express() {
            self.links.entry(link).and_modify(|link| link.has_express = true);
        }
        self.queue(link, message.lane(), |frames| frames.push(|bytes| message.encode(bytes)));
    }

    /// Queues any bytes as a frame. This is for attacking nodes in tests.
    pub fn send_frame(&mut self, link: LinkId, lane: Lane, body: &[u8]) {
        self.queue(link, lane, |frames| frames.push(|bytes| bytes.extend_from_slice(body)));
    }

    /// Queues bytes without framing them, so that an attacker can lie about a frame's length.
    pub fn send_unframed(&mut self, link: LinkId, lane: Lane, bytes: &[u8]) {
        self.queue(link, lane, |frames| frames.extend(bytes));
    }

    /// Writes what has been queued since the last call, as far as the sockets take it. The rest
    /// follows by itself while the transport is polled.
    pub fn flush(&mut self) {
        self.release_express();
        while let Some(id) = self.unflushed.pop() {
            if let Some(link) = self.links.get_mut(&id) {
                link.flush();
                if std::mem::take(&mut link.has_express) && !link.one_way.is_zero() {
                    let due = Moment::START + (self.started.elapsed() + link.one_way);
                    self.departures.insert((due, id));
                }
                self.recount(id);
            }
        }
    }

    /// Reads nothing from a link for a while.
    pub fn pause(&mut self, link: LinkId, until: Moment) {
        let until = self.instant(until);
        if let Some(link) = self.links.get_mut(&link) {
            link.pause(until);
        }
    }

    /// Hangs up, after a brief attempt to deliver what is queued.
    pub fn close(&mut self, id: LinkId) {
        self.failures.retain(|(failed, _)| *failed != id);
        match self.links.get_mut(&id) {
            Some(link) if !link.is_handshaking() => link.close(),
            _ => drop(self.remove(id)),
        }
    }

    /// Flushes, and waits for the next event. Nothing is lost if the future is dropped.
    pub async fn next_event(&mut self) -> Event {
        self.flush();
        poll_fn(|cx| self.poll_event(cx)).await
    }

    /// The next event, without flushing.
    pub fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<Event> {
        for _ in 0..QUIET_TURNS {
            if let Some((link, error)) = self.failures.pop_front() {
                return Poll::Ready(Event::Down { link, error });
            }
            self.turns = self.turns.wrapping_add(1);
            if self.turns.is_multiple_of(TURNS_PER_ACCEPT)
                && let Poll::Ready(incoming) = self.poll_accept(cx)
            {
                return Poll::Ready(incoming);
            }
            let Some(link) = self.ready.next(cx.waker()) else { return self.poll_accept(cx) };
            if let Some(event) = self.serve(link) {
                return Poll::Ready(event);
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    /// Whether polling again would get somewhere without waiting for a socket.
    pub fn has_work(&self) -> bool {
        !self.failures.is_empty() || !self.ready.is_empty()
    }

    /// Whether a dial is under way. It may be a cold courier's, so polling should not be put off.
    pub fn is_dialling(&self) -> bool {
        let is_dial = |link: &Link| link.direction == Direction::Outbound && link.is_handshaking();
        self.links.values().any(is_dial)
    }

    /// A message under a pretended delay has not really left. This writes the express ones whose
    /// time has come, for a caller that is not polling, and says when the next is due.
    pub fn release_express(&mut self) -> Moment {
        while let Some(&(due, id)) = self.departures.first() {
            if due >= self.now() {
                return due + Duration::from_micros(1);
            }
            self.departures.pop_first();
            self.links.entry(id).and_modify(Link::flush);
            self.recount(id);
        }
        Moment::NEVER
    }

    /// Bytes queued for a link or half received from it.
    pub fn buffered_bytes(&self, link: LinkId) -> usize {
        self.links.get(&link).map_or(0, Link::buffered_bytes)
    }

    /// The bytes that have crossed each present link.
    pub fn link_traffic(&self) -> impl Iterator<Item = (LinkId, Traffic)> {
        self.links.iter().map(|(id, link)| (*id, link.meter.read()))
    }

    /// The bytes that have crossed all links, past and present.
    pub fn total_traffic(&self) -> Traffic {
        self.link_traffic().fold(self.past_traffic, |total, (_, traffic)| total + traffic)
    }

    fn start(
        &mut self,
        id: LinkId,
        end: (SocketAddr, Direction),
        handshake: impl FnOnce(&Handshaker, Arc<Meter>) -> Handshake,
    ) {
        let meter = Arc::default();
        let handshake = handshake(&self.handshaker, Arc::clone(&meter));
        let deadline = Instant::now() + self.config.handshake_timeout;
        let ticket = self.ready.ticket(id, true);
        self.links.insert(id, Link::new(end, meter, handshake, deadline, ticket));
    }

    fn queue(&mut self, id: LinkId, lane: Lane, write: impl FnOnce(&mut Frames)) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let Some(lanes) = link.lanes() else { return };
        lanes.queue(lane).append(write);
        if !std::mem::replace(&mut link.is_unflushed, true) {
            self.unflushed.push(id);
        }
        self.recount(id);
    }

    fn poll_accept(&mut self, cx: &mut Context<'_>) -> Poll<Event> {
        let Some(listener) = &mut self.listener else { return Poll::Pending };
        listener.poll_accept(cx).map(Event::Incoming)
    }

    fn serve(&mut self, id: LinkId) -> Option<Event> {
        let link = self.links.get_mut(&id)?;
        let event = match link.take_turn() {
            Poll::Pending | Poll::Ready(Ok(Step::Progress)) => None,
            Poll::Ready(Ok(Step::Connected(peer))) => {
                link.replace_ticket(self.ready.ticket(id, false));
                self.accepting.retain(|(accepting, _)| *accepting != id);
                let remote = Contact { id: peer, address: link.address };
                Some(Event::Up { link: id, remote, direction: link.direction })
            }
            Poll::Ready(Ok(Step::Received(Ok(message)))) => {
                Some(Event::Message { link: id, message })
            }
            Poll::Ready(Ok(Step::Received(Err(error)))) => {
                self.remove(id);
                Some(Event::Malformed { link: id, error })
            }
            Poll::Ready(Err(error)) => {
                self.fail(id, error);
                None
            }
        };
        self.recount(id);
        event
    }

    /// Brings the total of allocated bytes up to date with one link, and enforces the limits.
    fn recount(&mut self, id: LinkId) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let bytes = link.allocated_bytes();
        self.allocated_bytes = self.allocated_bytes + bytes - link.counted_bytes;
        if link.counted_bytes == 0 {
            self.backlogs_begun += 1;
            link.backlog_number = self.backlogs_begun;
        }
        link.counted_bytes = bytes;
        if link.buffered_bytes() > self.config.max_link_bytes {
            self.fail(id, LinkError::Overflow);
        }
        while self.allocated_bytes > self.config.max_total_bytes {
            let holders = self.links.iter().filter(|(_, link)| link.counted_bytes > 0);
            let Some((&stalest, _)) = holders.min_by_key(|(_, link)| link.backlog_number) else {
                break;
            };
            self.fail(stalest, LinkError::Overflow);
        }
    }

    fn fail(&mut self, id: LinkId, error: LinkError) {
        if self.remove(id).is_some_and(|link| link.is_known()) {
            self.failures.push_back((id, error));
        }
    }

    fn remove(&mut self, id: LinkId) -> Option<Link> {
        let link = self.links.remove(&id)?;
        self.accepting.retain(|(accepting, _)| *accepting != id);
        self.allocated_bytes -= link.counted_bytes;
        self.past_traffic = self.past_traffic + link.meter.read();
        Some(link)
    }
}

fn oldest_of_most_crowded(handshakes: &[(LinkId, IpAddr)]) -> LinkId {
    let mut crowds = HashMap::<IpAddr, usize>::new();
    for (_, address) in handshakes {
        *crowds.entry(*address).or_default() += 1;
    }
    // Of equals, `max_by_key` takes the last.
    let victim = handshakes.iter().rev().max_by_key(|(_, address)| crowds[address]);
    victim.expect("one was just added").0
}
