//! What one kind of message from a stranger costs a builder, for the bytes that it took to send.
//!
//! An input chooses what is pooled, and one message. That is sent until 4 kB have gone or the link is
//! ended. Transactions are compact. Pauses are ignored, so the figures say what the meters have to hold back.

use std::time::Duration;

use cpu_time::ThreadTime;
use ferro_chain::Tx;
use ferro_node::{Input, Output};
use ferro_relay::LinkAction;
use ferro_wire::carry::{Body, MAX_ASKED, Request};
use ferro_wire::courier::{CourierMessage, MAX_NAMES, MAX_QUESTIONS, ParcelId, Priority, Question};
use ferro_wire::gossip::{GossipMessage, Magnitude, Offer, PageEnd, Salt, Scope, ShortId};
use ferro_wire::peers::PeerMessage;
use ferro_wire::{LinkId, MAX_MESSAGE_BYTES, Message, Purpose};

use super::host::contact;
use super::puppet::{SALT, earn_invitation, hello, peer_message};
use super::{World, bulk};
use crate::choices::Choices;

const LEAST_BYTES: usize = 4_000;
/// The length before each message.
const FRAME_BYTES: usize = 4;
/// A handshake and a greeting, which a stranger must send again if its link is ended.
const DIAL_BYTES: usize = 240;
/// Long enough for gossip's next tick.
const AFTERMATH: Duration = Duration::from_millis(300);
const EAGER: usize = 16;
const PARCEL: ParcelId = ParcelId { priority: Priority(0), serial: 0 };

/// What an input cost.
#[derive(Clone, Debug, Default)]
pub struct Cost {
    /// The kind of message, as `Family::Name`.
    pub kind: String,
    /// What the stranger sent.
    pub bytes: usize,
    /// The CPU time of decoding, handling, jobs and encoding the answers, but not of encryption.
    pub cpu: Duration,
    /// The most of it that the main loop could not interrupt.
    pub longest_step: Duration,
    /// How far the heap rose.
    pub memory_bytes: usize,
    /// Whether the pool changed, which takes a fee.
    pub is_paid: bool,
}

/// The first builder of a world that has stopped, and the stranger's link to it.
struct Trial {
    world: World,
    link: LinkId,
    is_closed: bool,
    /// What the builder names its offers with.
    salt: Salt,
    cost: Cost,
}

/// Runs one input. `heap_rise` says how far the heap has risen since it was last called.
pub fn cost_of(input: &[u8], heap_rise: &mut dyn FnMut() -> usize) -> Option<Cost> {
    let choices = &mut Choices(input);
    let (kind, pooled) = (choices.below(256), bulk::clusters(choices));
    let kind = if kind < 224 { kind % 16 } else { 16 + kind % 4 };
    let mut world = World::new(0);
    world.run_for(3, Duration::from_millis(100));
    let mut trial =
        Trial { world, link: LinkId(0), is_closed: false, salt: SALT, cost: Cost::default() };
    trial.connect(10, Purpose::Courier);
    let filler = trial.link;
    trial.connect(11, if kind < 4 { Purpose::Courier } else { Purpose::Gossip });
    for cluster in &pooled {
        trial
            .feed(Input::Message(filler, CourierMessage::Offer(PARCEL, cluster[..].into()).into()));
        trial.run_for(Duration::ZERO);
    }
    for push in earn_invitation(0).filter(|_| kind == EAGER) {
        trial.feed(Input::Message(trial.link, push.into()));
    }
    trial.run_for(AFTERMATH);
    trial.cost = Cost::default();
    trial.run_for(AFTERMATH);
    let idle = std::mem::take(&mut trial.cost).cpu;

    let messages = trial.messages(kind, &pooled, choices);
    let kind = name_of(messages.last()?);
    let encoded: Vec<Vec<u8>> = messages.iter().map(encode).collect();
    if encoded
        .iter()
        .any(|bytes| bytes.len() > MAX_MESSAGE_BYTES || Message::decode(bytes).is_err())
    {
        return None;
    }
    let changes = |trial: &Trial| trial.world.hosts[0].node.pool().totals().stats.changes;
    let changes_before = changes(&trial);
    heap_rise();
    while trial.cost.bytes < LEAST_BYTES && !trial.is_closed {
        for (index, bytes) in encoded.iter().enumerate() {
            trial.receive(bytes);
            // A delivery has to wait for the request that its offer causes.
            trial.run_for(if index + 1 < encoded.len() { AFTERMATH } else { Duration::ZERO });
        }
    }
    trial.run_for(AFTERMATH);
    Some(Cost {
        memory_bytes: heap_rise(),
        kind,
        bytes: trial.cost.bytes + if trial.is_closed { DIAL_BYTES } else { 0 },
        cpu: trial.cost.cpu.saturating_sub(idle),
        is_paid: changes(&trial) != changes_before,
        ..trial.cost
    })
}

impl Trial {
    fn connect(&mut self, identity: usize, purpose: Purpose) {
        let (link, from) = (self.world.hosts[0].node.new_link(), contact(identity));
        self.link = link;
        self.feed(Input::LinkUp { link, peer: from.id, address: from.address });
        self.feed(Input::Message(link, hello(purpose, true)));
        if purpose == Purpose::Gossip {
            self.feed(Input::Message(link, GossipMessage::Open(SALT).into()));
            self.feed(Input::Message(link, GossipMessage::Floor { sat_per_kvb: 0 }.into()));
        }
    }

    /// The message, after any that it needs to be listened to.
    fn messages(&mut self, kind: usize, pooled: &[Vec<Tx>], choices: &mut Choices) -> Vec<Message> {
        let (count, salt) = (bulk::count(12, choices), self.salt);
        let held = || {
            (0..64).rev().flat_map(|at| pooled.iter().filter_map(move |cluster| cluster.get(at)))
        };
        let offer = |id| Offer { feerate: Magnitude(200), size: Magnitude(40), id };
        let unknown =
            || (0..count as u32).map(|prefix| offer(ShortId { prefix, tag: 0 })).collect();
        let message: Message = match kind {
            0 | 1 => {
                CourierMessage::Offer(PARCEL, bulk::package(pooled, 512, choices).into()).into()
            }
            2 => {
                let txs = Vec::from_iter(held().take(count).cloned());
                let questions = txs.chunks(MAX_NAMES).filter_map(|txs| Question::new(PARCEL, txs));
                CourierMessage::Check(questions.take(MAX_QUESTIONS).collect()).into()
            }
            3 => match choices.below(4) {
                0 => self.world.heartbeat_message(choices).into(),
                1 => {
                    let questions = pooled.iter().filter_map(|txs| Question::new(PARCEL, txs));
                    Request::patient(!0, Body::Questions(questions.take(MAX_ASKED).collect()))
                        .into()
                }
                _ => self.world.courier_message(choices).into(),
            },
            4 | 5 => GossipMessage::Push(vec![bulk::package(pooled, 64, choices).into()]).into(),
            6 => {
                let txs = bulk::package(pooled, 64, choices);
                let offers = txs.last().map(|tx| offer(SALT.short_id(tx))).into_iter().collect();
                let announce = announcement(false, offers);
                return vec![announce.into(), GossipMessage::Deliver(vec![txs.into()]).into()];
            }
            7 => match choices.below(3) {
                0 => announcement(choices.flag(), unknown()).into(),
                1 => announcement(true, unknown()).into(),
                _ => GossipMessage::Page { end: PageEnd::More(Magnitude::MAX), offers: unknown() }
                    .into(),
            },
            8 => {
                let ids = held().take(count).map(|tx| salt.short_id(tx)).collect();
                GossipMessage::Fetch { whole_chunks: choices.flag(), ids }.into()
            }
            9 => {
                let id =
                    held().next().map_or(ShortId { prefix: 0, tag: 0 }, |tx| salt.short_id(tx));
                let scope = if choices.flag() { Scope::Cluster } else { Scope::Ancestors };
                GossipMessage::Complete { id, scope, have: vec![0; choices.below(64)] }.into()
            }
            10 => {
                GossipMessage::Vacant(held().flat_map(Tx::outpoints).take(count).collect()).into()
            }
            11 | 12 => self.world.gossip_message(0, choices).into(),
            13 => self.world.block_message(choices).into(),
            14 => PeerMessage::Ping(0).into(),
            15 => peer_message(choices),
            EAGER => {
                let txs = bulk::package(pooled, 64, choices);
                GossipMessage::Push(txs.chunks(1).map(Into::into).collect()).into()
            }
            17 => GossipMessage::Invite(Magnitude(choices.byte())).into(),
            18 => GossipMessage::Push(vec![bulk::compressible(choices).into()]).into(),
            _ => {
                Request::urgent(!0, Body::Parcel(PARCEL, bulk::package(pooled, 63, choices).into()))
                    .into()
            }
        };
        vec![message]
    }

    fn receive(&mut self, bytes: &[u8]) {
        self.cost.bytes += FRAME_BYTES + bytes.len();
        let start = ThreadTime::now();
        let message = Message::decode(bytes).expect("it has decoded before");
        self.step(Input::Message(self.link, message), start);
    }

    fn feed(&mut self, input: Input) {
        self.step(input, ThreadTime::now());
    }

    fn step(&mut self, input: Input, start: ThreadTime) {
        let (clock, host) = (self.world.clock, &mut self.world.hosts[0]);
        host.node.handle(clock, input);
        while let Some(output) = host.node.poll_output() {
            match output {
                Output::Job(job) => host.jobs.push(job),
                Output::Link(LinkAction::Close { link, .. }) => self.is_closed |= link == self.link,
                Output::Link(LinkAction::Send { link, message }) if link == self.link => {
                    if let Message::Gossip(GossipMessage::Open(salt)) = message {
                        self.salt = salt;
                    }
                    std::hint::black_box(encode(&message));
                }
                _ => {}
            }
        }
        let took = start.elapsed();
        self.cost.cpu += took;
        self.cost.longest_step = self.cost.longest_step.max(took);
    }

    /// Runs the jobs, and the timers that are due within `span`.
    fn run_for(&mut self, span: Duration) {
        let end = self.world.clock.now + span;
        loop {
            while let Some(job) = self.world.hosts[0].jobs.pop() {
                let start = ThreadTime::now();
                let outcome = job.run();
                self.cost.cpu += start.elapsed();
                self.feed(Input::JobDone(outcome));
            }
            let due = self.world.hosts[0].node.poll_timeout();
            self.world.pass_time(due.min(end) - self.world.clock.now);
            if due > end {
                return;
            }
            self.feed(Input::Timer);
        }
    }
}

fn encode(message: &Message) -> Vec<u8> {
    let mut bytes = Vec::new();
    message.encode_compact(&mut bytes);
    bytes
}

fn name_of(message: &Message) -> String {
    let text = format!("{message:?}");
    text.split(|letter: char| !letter.is_alphabetic()).take(2).collect::<Vec<_>>().join("::")
}

fn announcement(again: bool, offers: Vec<Offer>) -> GossipMessage {
    GossipMessage::Announce { again, is_fed: false, offers }
}
