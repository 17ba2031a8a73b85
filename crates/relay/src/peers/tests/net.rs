//! Just enough of a network to run [`Peers`] alone.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ferro_wire::peers::PeerMessage;
use ferro_wire::{Contact, LinkId, Message, Moment, NodeId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::peers::{Membership, Network, Peers, Settings};
use crate::{Direction, LinkAction, Outbox};

#[derive(Clone, Copy)]
pub struct Plan {
    pub nodes: usize,
    pub builders: usize,
    pub per_host: usize,
    pub outbound: usize,
    /// The nodes start one after another, over this long.
    pub joining: Duration,
    pub seed: u64,
}

impl Default for Plan {
    fn default() -> Self {
        Self {
            nodes: 2,
            builders: 2,
            per_host: 1,
            outbound: 8,
            joining: Duration::from_millis(20),
            seed: 0,
        }
    }
}

pub struct Net {
    pub dials: usize,
    /// Whatever goes between an even and an odd node is lost.
    pub is_split: bool,
    /// If there is one, every other peer is useful.
    pub withholder: Option<usize>,
    plan: Plan,
    network: Arc<Network>,
    nodes: Vec<Node>,
    /// The other end of each open connection.
    wires: HashMap<(usize, LinkId), (usize, LinkId)>,
    events: BTreeMap<(Moment, u64), (usize, Event)>,
    scheduled: u64,
    now: Moment,
    rng: SmallRng,
}

#[derive(Default)]
struct Node {
    peers: Option<Peers>,
    out: Outbox,
    remembered: Vec<Contact>,
    alarm: Option<Moment>,
}

enum Event {
    Start,
    Timer,
    Connect(LinkId, usize, u8),
    Up(LinkId, usize),
    Down(LinkId),
    Message(LinkId, PeerMessage),
}

impl Net {
    pub fn new(plan: Plan) -> Self {
        let network = Network {
            id: 0,
            builders: (0..plan.builders).map(id).collect(),
            published: (0..plan.builders).map(|node| plan.contact(node)).collect(),
        };
        let mut net = Self {
            dials: 0,
            is_split: false,
            withholder: None,
            plan,
            network: network.into(),
            nodes: (0..plan.nodes).map(|_| Node::default()).collect(),
            wires: HashMap::new(),
            events: BTreeMap::new(),
            scheduled: 0,
            now: Moment::START,
            rng: SmallRng::seed_from_u64(plan.seed),
        };
        for node in 0..plan.nodes {
            net.schedule(plan.joining * node as u32 / plan.nodes as u32, node, Event::Start);
        }
        net
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), (node, event)) = next.remove_entry();
            self.now = at;
            self.handle(node, event);
        }
        self.now = end;
    }

    pub fn start(&mut self, node: usize, keeps_disk: bool) {
        let bootstrap = (0..self.plan.nodes.min(3)).map(|node| self.plan.contact(node)).collect();
        let settings = Settings { bootstrap, outbound: self.plan.outbound, ..Settings::default() };
        let listen_port = self.plan.contact(node).address.port();
        let me = Membership { id: id(node), listen_port, network: Arc::clone(&self.network) };
        let Node { peers, remembered, .. } = &mut self.nodes[node];
        let remembered = if keeps_disk { &remembered[..] } else { &[] };
        *peers = Some(Peers::new(settings, me, remembered, self.rng.random(), self.now));
        self.act(node, |_, _| {});
    }

    pub fn stop(&mut self, node: usize) {
        self.nodes[node].peers = None;
        let ends = self.wires.keys().filter(|(owner, _)| *owner == node);
        for (_, link) in ends.copied().collect::<BTreeSet<_>>() {
            self.hang_up(node, link);
        }
    }

    /// Does something to a node's peers, if it is running, and carries out what follows.
    pub fn act(&mut self, node: usize, action: impl FnOnce(&mut Peers, &mut Outbox)) {
        let Some(mut peers) = self.nodes[node].peers.take() else { return };
        action(&mut peers, &mut self.nodes[node].out);
        while let Some(action) = self.nodes[node].out.poll() {
            match action {
                LinkAction::Dial { link, contact } => {
                    self.dials += 1;
                    let to = index(contact.id);
                    self.schedule(4 * delay(node, to), node, Event::Connect(link, to, 4));
                }
                LinkAction::Send { link, message: Message::Peer(message) } => {
                    if let Some(&(to, theirs)) = self.wires.get(&(node, link)) {
                        self.transmit(node, to, Event::Message(theirs, message));
                    }
                }
                LinkAction::Close { link, reason } => {
                    peers.handle_link_down(self.now, link, Some(reason));
                    self.hang_up(node, link);
                }
                LinkAction::Drain { link } => {
                    peers.handle_drained(&mut self.nodes[node].out, self.now, link);
                }
                other => panic!("{other:?}"),
            }
        }
        if let Some(contacts) = peers.poll_contacts(self.now) {
            self.nodes[node].remembered = contacts;
        }
        let due = peers.poll_timeout().max(self.now);
        self.nodes[node].peers = Some(peers);
        if self.nodes[node].alarm.is_none_or(|alarm| due < alarm) {
            self.nodes[node].alarm = Some(due);
            self.schedule(due - self.now, node, Event::Timer);
        }
    }

    pub fn peers(&self, node: usize) -> &Peers {
        self.nodes[node].peers.as_ref().unwrap()
    }

    /// In order, and twice if linked twice.
    pub fn neighbours(&self, node: usize) -> Vec<usize> {
        let mut all: Vec<usize> = self.peers(node).iter().map(|info| index(info.peer.id)).collect();
        all.sort_unstable();
        all
    }

    pub fn chosen(&self, node: usize) -> Vec<usize> {
        let peers = self.peers(node).iter().map(|info| info.peer);
        let outbound = peers.filter(|peer| peer.direction == Direction::Outbound);
        let others = outbound.map(|peer| index(peer.id));
        others.filter(|other| node.max(*other) >= self.plan.builders).collect()
    }

    pub fn links(&self) -> Vec<(usize, usize)> {
        let of = |node| self.neighbours(node).into_iter().map(move |other| (node, other));
        (0..self.plan.nodes).flat_map(of).collect()
    }

    pub fn hops_from(&self, start: usize) -> Vec<u32> {
        let mut hops = vec![u32::MAX; self.plan.nodes];
        let mut queue = VecDeque::from([(start, 0)]);
        while let Some((node, distance)) = queue.pop_front() {
            if hops[node] == u32::MAX {
                hops[node] = distance;
                queue.extend(self.neighbours(node).into_iter().map(|next| (next, distance + 1)));
            }
        }
        hops
    }

    fn handle(&mut self, node: usize, event: Event) {
        let now = self.now;
        match event {
            Event::Start => self.start(node, false),
            Event::Timer if self.nodes[node].alarm == Some(now) => {
                self.nodes[node].alarm = None;
                let peers = self.nodes[node].peers.iter().flat_map(Peers::iter);
                let useful =
                    peers.filter(|info| self.withholder.is_some_and(|w| id(w) != info.peer.id));
                let useful: Vec<LinkId> = useful.map(|info| info.peer.link).collect();
                let usefulness = |link| u64::from(useful.contains(&link)) * now.as_micros();
                self.act(node, |peers, out| peers.handle_timeout(out, now, usefulness));
            }
            Event::Timer => {}
            Event::Connect(link, to, retries) => self.connect(node, link, to, retries),
            Event::Up(link, other) => {
                let remote = self.plan.contact(other);
                self.act(node, |peers, out| _ = peers.handle_link_up(out, now, link, remote));
            }
            Event::Down(link) => {
                self.wires.remove(&(node, link));
                self.act(node, |peers, _| _ = peers.handle_link_down(now, link, None));
            }
            Event::Message(link, message) => {
                self.act(node, |peers, out| _ = peers.handle_message(out, now, link, message));
            }
        }
    }

    fn connect(&mut self, node: usize, link: LinkId, to: usize, retries: u8) {
        if self.nodes[node].peers.as_ref().is_none_or(|peers| peers.links.link(link).is_none()) {
            return;
        }
        if self.is_cut(node, to) && retries > 0 {
            // TCP repeats its SYN.
            self.schedule(Duration::from_secs(1), node, Event::Connect(link, to, retries - 1));
        } else if self.is_cut(node, to) || self.nodes[to].peers.is_none() {
            self.handle(node, Event::Down(link));
        } else {
            let theirs = self.nodes[to].out.new_link();
            self.wires.extend([((node, link), (to, theirs)), ((to, theirs), (node, link))]);
            self.transmit(node, to, Event::Up(theirs, node));
            self.handle(node, Event::Up(link, to));
        }
    }

    fn hang_up(&mut self, node: usize, link: LinkId) {
        if let Some((to, theirs)) = self.wires.remove(&(node, link)) {
            self.transmit(node, to, Event::Down(theirs));
        }
    }

    fn transmit(&mut self, from: usize, to: usize, event: Event) {
        if !self.is_cut(from, to) {
            self.schedule(delay(from, to), to, event);
        }
    }

    fn is_cut(&self, a: usize, b: usize) -> bool {
        self.is_split && a % 2 != b % 2
    }

    fn schedule(&mut self, after: Duration, node: usize, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now + after, self.scheduled), (node, event));
    }
}

impl Plan {
    pub fn contact(&self, node: usize) -> Contact {
        let [high, low] = ((node / self.per_host) as u16).to_be_bytes();
        let port = 1_000 + (node % self.per_host) as u16;
        Contact { id: id(node), address: ([10, 0, high, low], port).into() }
    }
}

pub fn id(node: usize) -> NodeId {
    let mut id = [0; 32];
    id[..8].copy_from_slice(&(node as u64).to_le_bytes());
    NodeId(id)
}

fn index(id: NodeId) -> usize {
    u64::from_le_bytes(*id.0.first_chunk().unwrap()) as usize
}

/// One way, from 5 to 100 ms.
fn delay(a: usize, b: usize) -> Duration {
    Duration::from_millis(5 + ((a + 1) * (b + 1) * 37 % 96) as u64)
}
