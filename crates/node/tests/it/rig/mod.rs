//! A few real nodes wired together in memory, under virtual time, run one input at a time.

mod disk;
mod liar;
mod members;
mod stranger;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use ferro_chain::{ChainView, MemoryStore};
use ferro_node::{
    Call, CallId, Disk, Event, Input, Job, MemorySaved, Node, Output, Reply, Settings, StoredLog,
    Urgency,
};
use ferro_relay::{CloseReason, LinkAction};
use ferro_wire::blocks::BlockMessage;
use ferro_wire::carry::CarryMessage;
use ferro_wire::courier::CourierMessage;
use ferro_wire::gossip::GossipMessage;
use ferro_wire::group::GroupMessage;
use ferro_wire::peers::{Features, PeerMessage};
use ferro_wire::{Clock, Contact, LinkId, Message, Moment, Purpose};

pub use disk::{Health, SavedDisk};
pub use liar::Liar;
pub use members::{builder_key, contact, network};
pub use stranger::{push, request};

/// The wall clock when a rig starts: early in 2027.
const START_UNIX_MS: u64 = 1_800_000_000_000;

/// One end of a link: a host, and its name for the link.
type End = (usize, LinkId);

type Tamper = Box<dyn FnMut([usize; 2], &mut CarryMessage) -> bool>;

pub struct Rig {
    pub now: Moment,
    pub hosts: Vec<Host>,
    /// Whether links between hosts carry packages by gossip, and by courier.
    pub carries_gossip: bool,
    pub carries_parcels: bool,
    pub carries_heartbeats: bool,
    /// With a preview, an empty block takes no round trip to fetch.
    pub carries_previews: bool,
    /// If this is set, links of this purpose lose every offer of a courier.
    pub drops_offers_on: Option<Purpose>,
    /// If this is set, it sees what carriers pass from one host to another, may change it, and says whether it arrives.
    pub tamper: Option<Tamper>,
    /// A builder whose reports and receipts are forged.
    pub liar: Option<Liar>,
    /// How often one host has stopped reading another.
    pub pauses_of_hosts: usize,
    /// How long a message between hosts takes.
    pub delay: Duration,
    /// The same for a group's log, if that differs, and how long each of its bytes fills the link.
    pub group_delay: Option<Duration>,
    pub group_byte_time: Duration,
    busy_until: BTreeMap<End, Moment>,
    /// Replies that nobody has taken yet, oldest first.
    pub replies: VecDeque<(CallId, Reply)>,
    /// If this is set, it gathers what hosts send to anyone who is not a host.
    pub to_strangers: Option<Vec<(End, Message)>>,
    inbox: VecDeque<(usize, Input)>,
    /// Inputs that are still on their way, by when they are due.
    coming: BTreeMap<(Moment, u64), (usize, Input)>,
    links: BTreeMap<End, End>,
    strangers: Vec<End>,
    /// The pairs of hosts that cannot reach each other.
    pub cuts: Vec<[usize; 2]>,
    /// Counts calls, starts and strangers, to give each a name of its own.
    serial: u64,
}

/// A machine: its disks, and the node that may be running on it.
pub struct Host {
    pub settings: Settings,
    pub chain: Arc<MemoryStore>,
    /// The store that it had when the network was new. The operator's word of that is lost with it.
    pub first_chain: Weak<MemoryStore>,
    pub saved: SavedDisk,
    /// A member's copy of its group's log.
    pub log: MemorySaved,
    /// What the node last asked to have remembered. A start is given it only if it `remembers`.
    pub contacts: Vec<Contact>,
    pub remembers: bool,
    has_had_peers: bool,
    /// Events that nobody has taken yet, oldest first.
    pub events: Vec<Event>,
    /// A paused node takes no inputs. They wait for it, and its links stay open.
    pub is_paused: bool,
    /// Unless this is set, it gets no message about blocks.
    pub hears_blocks: bool,
    /// What its greetings name.
    pub features: Features,
    /// While this is set, a commit of the chain never ends.
    pub is_chain_hung: bool,
    /// How long such a commit waits before it reaches the disk.
    pub commit_time: Duration,
    commit: Option<(Moment, Job)>,
    /// Unless this is set, a node that does not prune fails the test by asking for a restart.
    pub may_restart: bool,
    pub wants_restart: bool,
    /// Whether it then gets one at the next turn, as in a daemon.
    pub restarts_itself: bool,
    /// How many of its jobs were [`Urgency::Overdue`].
    pub overdue_jobs: usize,
    /// How many of those that move its tip gave way to other programs.
    pub yielding_moves: usize,
    /// How long its jobs take for each signature, one after another.
    pub signature_time: Duration,
    /// How far its wall clock is ahead of the rig's.
    pub clock_error_ms: i64,
    verifies_until: Moment,
    node: Option<Box<Node>>,
    timeout: Moment,
}

impl Rig {
    /// Starts a node with empty disks for each of these settings.
    pub fn new(settings: Vec<Settings>, seed: u64) -> Self {
        let host = |settings| Host {
            settings,
            chain: Arc::default(),
            first_chain: Weak::new(),
            saved: SavedDisk::default(),
            log: MemorySaved::default(),
            contacts: Vec::new(),
            remembers: false,
            has_had_peers: false,
            events: Vec::new(),
            is_paused: false,
            hears_blocks: true,
            features: Features::ALL,
            is_chain_hung: false,
            commit_time: Duration::ZERO,
            commit: None,
            may_restart: false,
            wants_restart: false,
            overdue_jobs: 0,
            yielding_moves: 0,
            restarts_itself: true,
            signature_time: Duration::ZERO,
            clock_error_ms: 0,
            verifies_until: Moment::START,
            node: None,
            timeout: Moment::NEVER,
        };
        let mut rig = Self {
            now: Moment::START,
            hosts: settings.into_iter().map(host).collect(),
            carries_gossip: true,
            carries_parcels: true,
            carries_heartbeats: true,
            carries_previews: true,
            tamper: None,
            drops_offers_on: None,
            liar: None,
            pauses_of_hosts: 0,
            delay: Duration::ZERO,
            group_delay: None,
            group_byte_time: Duration::ZERO,
            busy_until: BTreeMap::new(),
            replies: VecDeque::new(),
            to_strangers: None,
            inbox: VecDeque::new(),
            coming: BTreeMap::new(),
            links: BTreeMap::new(),
            strangers: Vec::new(),
            cuts: Vec::new(),
            serial: seed << 24,
        };
        rig.hosts.iter_mut().for_each(|host| host.first_chain = Arc::downgrade(&host.chain));
        (0..rig.hosts.len()).for_each(|host| rig.start(host));
        rig
    }

    pub fn clock(&self) -> Clock {
        Clock { now: self.now, unix_ms: START_UNIX_MS + self.now.as_micros() / 1000 }
    }

    fn clock_of(&self, host: usize) -> Clock {
        let unix_ms = self.clock().unix_ms.saturating_add_signed(self.hosts[host].clock_error_ms);
        Clock { now: self.now, unix_ms }
    }

    pub fn is_running(&self, host: usize) -> bool {
        self.hosts[host].node.is_some()
    }

    pub fn node(&self, host: usize) -> &Node {
        self.hosts[host].node.as_ref().expect("the node is running")
    }

    pub fn start(&mut self, index: usize) {
        let mut seed = [0; 32];
        seed[..8].copy_from_slice(&self.next_serial().to_le_bytes());
        let (clock, host) = (self.clock_of(index), &mut self.hosts[index]);
        let contacts = if host.remembers { host.contacts.clone() } else { Vec::new() };
        let is_new_network = host.first_chain.ptr_eq(&Arc::downgrade(&host.chain));
        let mut log = StoredLog::default();
        host.log
            .records()
            .iter()
            .for_each(|(key, bytes)| log.take(*key, bytes).expect("a sound log"));
        let disk = Disk {
            log,
            chain: host.chain.clone(),
            saved: host.saved.reader(),
            has_had_peers: host.remembers && host.has_had_peers,
            contacts,
            is_new_network,
        };
        let node = Node::new(host.settings.clone(), disk, seed, clock).expect("a sound disk");
        (host.node, host.wants_restart) = (Some(Box::new(node)), false);
        self.carry_out(index);
    }

    /// Cuts the power. Only the first `surviving_writes` of those under way reach the disk.
    pub fn kill(&mut self, index: usize, surviving_writes: usize) {
        let host = &mut self.hosts[index];
        (host.node, host.timeout) = (None, Moment::NEVER);
        host.commit = None;
        host.saved.lose_power(surviving_writes);
        self.inbox.retain(|(to, _)| *to != index);
        self.coming.retain(|_, (to, _)| *to != index);
        self.strangers.retain(|(to, _)| *to != index);
        self.liar.iter_mut().for_each(|liar| liar.forget(index));
        let ends: Vec<End> = self.links.keys().copied().filter(|end| end.0 == index).collect();
        ends.into_iter().for_each(|end| self.hang_up(end));
    }

    /// Stops a node as its operator would. Its last writes are finished.
    pub fn stop(&mut self, index: usize) {
        self.node_mut(index).prepare_to_stop();
        self.carry_out(index);
        self.kill(index, usize::MAX);
    }

    /// Ends the links between two hosts, and fails their dials from now on.
    pub fn cut(&mut self, a: usize, b: usize) {
        self.cuts.extend([[a, b], [b, a]]);
        let is_between = |(from, to): &(&End, &End)| [from.0, to.0] == [a, b];
        for end in Vec::from_iter(self.links.iter().filter(is_between).map(|link| *link.0)) {
            self.hang_up(end);
            self.inbox.push_back((a, Input::LinkDown(end.1)));
        }
    }

    /// Makes a call, whose reply will join [`replies`](Self::replies).
    pub fn call(&mut self, host: usize, call: Call) -> CallId {
        let id = CallId(self.next_serial());
        self.deliver(host, Input::Call(id, call));
        id
    }

    /// Makes a call that needs neither time nor the disk, and returns its reply.
    pub fn ask(&mut self, host: usize, call: Call) -> Reply {
        let id = self.call(host, call);
        let at = self.replies.iter().rposition(|(answered, _)| *answered == id);
        self.replies.remove(at.expect("the reply comes at once")).expect("it was found").1
    }

    /// Among more than eight builders, a payment's first status may wait this long for its receipts.
    pub fn status(&mut self, host: usize, txid: ferro_chain::Txid) -> Reply {
        if self.node(host).chain().params().builders.len() <= 8 {
            return self.ask(host, Call::PackageStatus(txid));
        }
        let (id, end) =
            (self.call(host, Call::PackageStatus(txid)), self.now + Duration::from_millis(1_501));
        loop {
            if let Some(at) = self.replies.iter().rposition(|(answered, _)| *answered == id) {
                return self.replies.remove(at).expect("it was found").1;
            }
            self.turn(end).expect("the reply comes in time");
        }
    }

    /// The operator's order to go on from the tip that the node has.
    pub fn assume_ready(&mut self, host: usize) {
        let reply = self.ask(host, Call::AssumeReady(self.node(host).chain().tip().height));
        assert!(matches!(reply, Reply::Done));
    }

    /// Ends a host's oldest write at once, ahead of all other inputs.
    pub fn finish_write(&mut self, host: usize) {
        let written = self.hosts[host].saved.finish();
        self.deliver(host, written);
    }

    /// Gives one node one input, unless nothing happens by `end`. Returns which node it was.
    pub fn turn(&mut self, end: Moment) -> Option<usize> {
        let is_due =
            |host: &Host| host.wants_restart && host.restarts_itself && host.node.is_some();
        if let Some(host) = self.hosts.iter().position(is_due) {
            self.stop(host);
            self.start(host);
            return Some(host);
        }
        let next = self.inbox.iter().position(|(host, _)| !self.hosts[*host].is_paused);
        let (mut host, mut input) =
            next.and_then(|at| self.inbox.remove(at)).or_else(|| self.wait(end))?;
        while self.hosts[host].is_paused {
            self.inbox.push_back((host, input));
            (host, input) = self.wait(end)?;
        }
        self.deliver(host, input);
        Some(host)
    }

    /// Lets time pass until the next write or timer, or until `end` if that is sooner.
    fn wait(&mut self, end: Moment) -> Option<(usize, Input)> {
        let now = self.now;
        let awake = self.hosts.iter().enumerate().filter(|(_, host)| !host.is_paused);
        let next = awake.flat_map(|(index, host)| {
            [(host.saved.due_at().max(now), false, index), (host.timeout.max(now), true, index)]
        });
        let (at, is_timer, index) = next.min().expect("there is a host");
        while let Some(first) =
            self.coming.first_entry().filter(|first| first.key().0 <= at.min(end))
        {
            self.now = first.key().0.max(now);
            match first.remove() {
                input if self.hosts[input.0].is_paused => self.inbox.push_back(input),
                input => return Some(input),
            }
        }
        self.now = at.min(end).max(now);
        (at <= end).then(|| match is_timer {
            true => (index, Input::Timer),
            false => (index, self.hosts[index].saved.finish()),
        })
    }

    fn queue_at(&mut self, at: Moment, host: usize, input: Input) {
        if at <= self.now {
            return self.inbox.push_back((host, input));
        }
        let serial = self.next_serial();
        self.coming.insert((at, serial), (host, input));
    }

    fn run_job(&mut self, index: usize, job: Job) {
        let urgency = self.node(index).urgency_of(&job);
        let (host, mut done_at) = (&mut self.hosts[index], self.now);
        host.overdue_jobs += usize::from(urgency == Urgency::Overdue);
        host.yielding_moves +=
            usize::from(urgency == Urgency::Usual && format!("{job:?}").contains("ChainJob::Move"));
        if host.is_chain_hung && format!("{job:?}").contains("ChainJob::Save") {
            return;
        }
        if !host.commit_time.is_zero() && format!("{job:?}").contains("ChainJob::Save") {
            host.commit = Some((done_at + host.commit_time, job));
            return self.queue_at(done_at + self.hosts[index].commit_time, index, Input::Timer);
        }
        if let Job::Verify(job) = &job {
            done_at =
                done_at.max(host.verifies_until) + host.signature_time * job.signatures() as u32;
            host.verifies_until = done_at;
        }
        self.queue_at(done_at, index, Input::JobDone(job.run()));
    }

    fn deliver(&mut self, host: usize, input: Input) {
        let (clock, now) = (self.clock_of(host), self.now);
        if let Some((_, job)) = self.hosts[host].commit.take_if(|commit| commit.0 <= now) {
            self.inbox.push_back((host, Input::JobDone(job.run())));
        }
        self.node_mut(host).handle(clock, input);
        self.carry_out(host);
    }

    fn carry_out(&mut self, host: usize) {
        while let Some(output) = self.node_mut(host).poll_output() {
            match output {
                Output::Link(action) => self.act_on_link(host, action),
                Output::Reply(id, reply) => self.replies.push_back((id, reply)),
                Output::Job(job) => self.run_job(host, job),
                Output::Write(write) => self.hosts[host].saved.push(write, self.now),
                Output::Event(event) => self.hosts[host].events.push(event),
                Output::WriteLog(write) => {
                    self.hosts[host].log.apply(write.changes);
                    self.inbox.push_back((host, Input::LogWritten(Ok(()))));
                }
                Output::EventsMissed => {}
                Output::MarkComplete => self.hosts[host].saved.reader().set_loss(None),
                Output::RememberContacts(contacts) => {
                    (self.hosts[host].contacts, self.hosts[host].has_had_peers) = (contacts, true);
                }
                Output::Restart => {
                    let chain = self.node(host).chain();
                    let is_usual = chain.is_pruning() && !chain.has_damaged_coins();
                    assert!(is_usual || self.hosts[host].may_restart, "{host} asks for a restart");
                    self.hosts[host].wants_restart = true;
                }
            }
        }
        self.hosts[host].timeout = self.node(host).poll_timeout();
    }

    fn act_on_link(&mut self, host: usize, action: LinkAction) {
        match action {
            LinkAction::Dial { link, contact } => self.dial((host, link), contact),
            LinkAction::Send { link, mut message } => {
                let other = self.links.get(&(host, link)).map(|end| end.0);
                let purpose = self.node(host).peers().info(link).map(|info| info.peer.purpose);
                let is_gossip = purpose == Some(Purpose::Gossip);
                let is_dropped = match &mut message {
                    Message::Carry(_) if is_gossip && !self.carries_gossip => true,
                    Message::Carry(CarryMessage::Request(_))
                        if !is_gossip && !self.carries_parcels =>
                    {
                        true
                    }
                    Message::Carry(message) => self
                        .tamper
                        .as_mut()
                        .zip(other)
                        .is_some_and(|(tamper, to)| !tamper([host, to], message)),
                    Message::Peer(PeerMessage::Hello(hello)) => {
                        hello.features = self.hosts[host].features;
                        false
                    }
                    Message::Gossip(GossipMessage::Open(_)) => false,
                    Message::Gossip(_) => !self.carries_gossip,
                    Message::Courier(
                        CourierMessage::Offer(..)
                        | CourierMessage::Batch(_)
                        | CourierMessage::Herd(_),
                    ) => {
                        !self.carries_parcels
                            || purpose.is_some() && purpose == self.drops_offers_on
                    }
                    Message::Heartbeat(_) => !self.carries_heartbeats,
                    Message::Block(_) if other.is_some_and(|to| !self.hosts[to].hears_blocks) => {
                        true
                    }
                    Message::Block(BlockMessage::Preview(_)) => !self.carries_previews,
                    _ => false,
                };
                if let Some(&(to, link)) = self.links.get(&(host, link)).filter(|_| !is_dropped) {
                    let message = self.forge(host, (to, link), message);
                    let at = self.arrival((to, link), &message);
                    self.queue_at(at, to, Input::Message(link, message));
                } else if let Some(heard) = self.to_strangers.as_mut().filter(|_| !is_dropped) {
                    heard.push(((host, link), message));
                }
            }
            LinkAction::Close { link, reason } => {
                let is_blamed = matches!(reason, CloseReason::Misbehaved(_));
                let other = self.links.get(&(host, link)).map(|end| end.0);
                assert!(!is_blamed || other.is_none(), "{host} blames {other:?}: {reason:?}");
                self.hang_up((host, link));
            }
            LinkAction::Pause { link, .. } => {
                self.pauses_of_hosts += usize::from(self.links.contains_key(&(host, link)));
            }
            LinkAction::Drain { link } => self.inbox.push_back((host, Input::LinkDrained(link))),
            LinkAction::Credit { .. } => {}
        }
    }

    fn arrival(&mut self, end: End, message: &Message) -> Moment {
        let Message::Group(message) = message else { return self.now + self.delay };
        let bytes = if let GroupMessage::Part { bytes, .. } = message { bytes.len() } else { 0 };
        let busy_until = self.busy_until.entry(end).or_default();
        *busy_until = self.now.max(*busy_until) + self.group_byte_time * bytes as u32;
        *busy_until + self.group_delay.unwrap_or(self.delay)
    }

    fn dial(&mut self, from: End, callee: Contact) {
        let answers = |to: &usize| {
            contact(*to) == callee && self.is_running(*to) && !self.cuts.contains(&[from.0, *to])
        };
        let Some(to) = (0..self.hosts.len()).find(answers) else {
            return self.inbox.push_back((from.0, Input::LinkDown(from.1)));
        };
        let to = (to, self.node_mut(to).new_link());
        for ((host, link), other) in [(to, from), (from, to)] {
            let Contact { id: peer, address } = contact(other.0);
            self.links.insert((host, link), other);
            self.inbox.push_back((host, Input::LinkUp { link, peer, address }));
        }
    }

    /// Closes a link from one end. The other end hears of it after what was already sent.
    fn hang_up(&mut self, end: End) {
        self.strangers.retain(|other| *other != end);
        let is_kept = |(to, input): &(usize, Input)| !matches!(input, Input::Message(link, _) | Input::LinkDown(link) if (*to, *link) == end);
        self.inbox.retain(is_kept);
        self.coming.retain(|_, packet| is_kept(packet));
        if let Some((host, link)) = self.links.remove(&end) {
            self.links.remove(&(host, link));
            self.queue_at(self.now + self.delay, host, Input::LinkDown(link));
        }
    }

    pub fn node_mut(&mut self, host: usize) -> &mut Node {
        self.hosts[host].node.as_mut().expect("the node is running")
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}
