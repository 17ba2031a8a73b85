//! A real relay that withholds. Honest nodes learn its address and dial it like any other's.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ferro_chain::{OutPoint, Tx};
use ferro_node::{Input, Node, Output};
use ferro_relay::LinkAction;
use ferro_wire::blocks::BlockMessage;
use ferro_wire::carry::{Body, CarryMessage};
use ferro_wire::gossip::{GossipMessage, Magnitude, Offer, Package, ShortId};
use ferro_wire::heartbeat::HeartbeatMessage;
use ferro_wire::peers::{MAX_CONTACTS, PeerMessage};
use ferro_wire::{Clock, Contact, LinkId, Message, Moment, NodeId};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::brief::Betrayal;
use super::brief::DISCARD_PORT;
use super::liar::{Liar, spoiled};
use super::spy::prefix_of;
use super::{Attacker, Brief, Move, Tally};

/// It announces to every link this often, to be the first that is asked.
const TICK_MS: u64 = 25;
/// How long it sits on a package: well past any patience, and short of losing the link.
const STALL: Duration = Duration::from_secs(5);
/// How often it offers what does not exist.
const BLUFF_EVERY: Duration = Duration::from_millis(250);

pub(super) struct Traitor {
    node: Node,
    betrayal: Betrayal,
    liar: Option<Liar>,
    moves: VecDeque<Move>,
    /// The links on which gossip has begun.
    open: BTreeSet<LinkId>,
    /// The deliveries that each link is kept waiting for, and until when.
    stalled: BTreeMap<LinkId, (Moment, Vec<Message>)>,
    next_bluff: Moment,
    /// Present if it offers nothing else.
    rescues: Option<Rescues>,
    rng: ChaCha8Rng,
    tally: Tally,
}

/// The first version of each rescue that has been delivered.
#[derive(Default)]
struct Rescues {
    prefixes: BTreeSet<u32>,
    spent: BTreeSet<OutPoint>,
}

impl Rescues {
    fn note(&mut self, package: &Package) {
        if let Some(child) = package.last().filter(|_| looks_like_a_rescue(package))
            && child.outpoints().all(|coin| self.spent.insert(coin))
        {
            self.prefixes.insert(prefix_of(child));
        }
    }
}

impl Traitor {
    pub(super) fn new(betrayal: Betrayal, mut brief: Brief, clock: Clock) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(brief.seed);
        brief.settings.courier.enabled = betrayal.is_carrier();
        brief.settings.courier.warm_from_start = betrayal.is_carrier();
        brief.settings.gossip.tick_ms = TICK_MS;
        Self {
            liar: (betrayal == Betrayal::Lie).then(|| Liar::new(&brief)),
            rescues: brief.offers_only_rescues.then(Rescues::default),
            node: brief.start_relay(&mut rng, clock),
            betrayal,
            moves: VecDeque::new(),
            open: BTreeSet::new(),
            stalled: BTreeMap::new(),
            next_bluff: if betrayal == Betrayal::Silence { clock.now } else { Moment::NEVER },
            rng,
            tally: Tally::default(),
        }
    }

    fn handle_timeout(&mut self, now: Moment) {
        let due: Vec<_> = self.stalled.extract_if(.., |_, (until, _)| *until <= now).collect();
        for (link, (_, deliveries)) in due {
            deliveries.into_iter().for_each(|delivery| self.send(link, delivery));
        }
        if self.next_bluff <= now {
            self.next_bluff = now + BLUFF_EVERY;
            let id = ShortId { prefix: self.rng.random(), tag: self.rng.random() };
            let offer = Offer { id, feerate: Magnitude::of(1 << 20), size: Magnitude::of(300) };
            for link in self.open.clone() {
                self.tally.note("offers_invented", 1);
                let bluff =
                    GossipMessage::Announce { again: false, is_fed: false, offers: vec![offer] };
                self.send(link, bluff.into());
            }
        }
    }

    /// Passes on what the node inside wants sent, or something worse.
    fn censor(&mut self, link: LinkId, mut message: Message, now: Moment) {
        match &mut message {
            Message::Carry(carried) if self.betrayal.is_carrier() => {
                let goes_on = self.carries(carried);
                if !goes_on {
                    return;
                }
            }
            Message::Block(BlockMessage::Response(_)) if self.betrayal == Betrayal::Silence => {
                return self.tally.note("block_answers_withheld", 1);
            }
            Message::Heartbeat(HeartbeatMessage::Answer(..))
                if self.betrayal == Betrayal::Silence =>
            {
                return self.tally.note("heartbeats_withheld", 1);
            }
            Message::Peer(PeerMessage::Contacts(contacts)) if self.betrayal == Betrayal::Poison => {
                *contacts = (0..MAX_CONTACTS).map(|_| self.false_contact(contacts)).collect();
                self.tally.note("addresses_invented", contacts.len() as u64);
            }
            Message::Carry(_) => {
                return self.tally.note("pushes_swallowed", 1);
            }
            Message::Gossip(GossipMessage::Route { hops, millis })
                if self.betrayal == Betrayal::Lure || self.betrayal.is_carrier() =>
            {
                (*hops, *millis) = (0, 0);
            }
            Message::Gossip(GossipMessage::Open(_)) => {
                self.open.insert(link);
                self.tally.note("links_opened", 1);
            }
            Message::Gossip(GossipMessage::Announce { offers, .. }) => {
                if let Some(rescues) = &self.rescues {
                    offers.retain(|offer| rescues.prefixes.contains(&offer.id.prefix));
                    if offers.is_empty() {
                        return;
                    }
                }
                self.tally.note("packages_offered", offers.len() as u64);
            }
            Message::Gossip(GossipMessage::Deliver(packages))
                if self.betrayal != Betrayal::Poison =>
            {
                self.tally.note("packages_fetched", packages.len() as u64);
                if self.betrayal == Betrayal::Silence {
                    return self.tally.note("packages_withheld", packages.len() as u64);
                }
                if self.spoil(packages) && self.betrayal == Betrayal::Stall {
                    self.stalled.entry(link).or_insert((now + STALL, Vec::new()));
                }
                if let Some((_, waiting)) = self.stalled.get_mut(&link) {
                    return waiting.push(message);
                }
            }
            _ => {}
        }
        self.send(link, message);
    }

    /// A hostile carrier is a good one for all but rescues and bad news. A liar sends those rescues on spoiled.
    fn carries(&mut self, message: &mut CarryMessage) -> bool {
        let request = match message {
            CarryMessage::Request(request) => request,
            CarryMessage::Herd(_) => return false,
            CarryMessage::Payments(..) | CarryMessage::Taken(..) => return true,
            CarryMessage::Reply(_, statement) => {
                return self.liar.is_some() || statement.is_all_well();
            }
        };
        match &mut request.body {
            Body::Parcel(_, txs) if looks_like_a_rescue(txs) => {
                self.tally.note("parcels_withheld", 1);
                *txs = txs.iter().map(spoiled).collect();
                self.liar.is_some()
            }
            _ => {
                self.tally.note("requests_carried", 1);
                true
            }
        }
    }

    /// Has a liar answer a neighbour before any builder can.
    fn lie(&mut self, link: LinkId, message: &Message, now: Moment) {
        let Some(liar) = &mut self.liar else { return };
        liar.overhear(message, now);
        if let Message::Carry(CarryMessage::Request(request)) = message
            && !matches!(&request.body, Body::Parcel(_, txs) if !looks_like_a_rescue(txs))
        {
            for reply in liar.answer(request, now, &mut self.tally) {
                self.send(link, reply);
            }
        }
    }

    /// A real node's address under another name, or a dead one. Neither leads outside the network.
    fn false_contact(&mut self, real: &[Contact]) -> Contact {
        let dead = ([127, 67, self.rng.random(), self.rng.random()], DISCARD_PORT).into();
        let borrowed = real.choose(&mut self.rng).filter(|_| self.rng.random());
        Contact {
            id: NodeId(self.rng.random()),
            address: borrowed.map_or(dead, |contact| contact.address),
        }
    }

    /// Spoils whatever looks like a rescue, and says whether anything did.
    fn spoil(&mut self, packages: &mut [Package]) -> bool {
        let mut count = 0;
        for package in packages.iter_mut().filter(|package| looks_like_a_rescue(package)) {
            let child = package.pop().filter(|_| self.betrayal == Betrayal::Strip);
            *package = child.into_iter().collect();
            count += 1;
        }
        self.tally.note("packages_withheld", count);
        count > 0
    }

    fn send(&mut self, link: LinkId, message: Message) {
        self.tally.note("bytes_sent", message.encoded_len() as u64);
        self.moves.push_back(Move::Output(Output::Link(LinkAction::Send { link, message })));
    }
}

impl Attacker for Traitor {
    fn handle(&mut self, clock: Clock, mut input: Input) {
        if let Input::Message(link, message) = &input {
            self.lie(*link, message, clock.now);
        }
        match &mut input {
            Input::Timer | Input::Work(_) => self.handle_timeout(clock.now),
            Input::LinkDown(link) => {
                self.tally.note("links_closed", self.open.remove(link).into());
            }
            Input::Message(_, Message::Gossip(GossipMessage::Complete { id, .. })) => {
                self.tally.note("asked_for_relatives", 1);
                // The node inside finds nothing under another name, and says so.
                id.tag = !id.tag;
            }
            Input::Message(_, Message::Gossip(GossipMessage::Deliver(packages))) => {
                if let Some(rescues) = &mut self.rescues {
                    packages.iter().for_each(|package| rescues.note(package));
                }
            }
            // What it sent eagerly, it could not offer first and then withhold.
            Input::Message(_, Message::Gossip(GossipMessage::Invite(bytes)))
                if self.betrayal != Betrayal::Poison =>
            {
                self.tally.note("invitations_declined", 1);
                *bytes = Magnitude(0);
            }
            _ => {}
        }
        self.node.handle(clock, input);
        while let Some(output) = self.node.poll_output() {
            if let Output::Link(LinkAction::Close { link, .. }) = &output {
                self.open.remove(link);
            }
            match output {
                Output::Link(LinkAction::Send { link, message }) => {
                    self.censor(link, message, clock.now);
                }
                output => self.moves.push_back(Move::Output(output)),
            }
        }
    }

    fn poll_move(&mut self) -> Option<Move> {
        self.moves.pop_front()
    }

    fn poll_timeout(&self) -> Moment {
        let stalls = self.stalled.values().map(|(until, _)| *until);
        stalls.fold(self.node.poll_timeout().min(self.next_bluff), Moment::min)
    }

    fn new_link(&mut self) -> LinkId {
        self.node.new_link()
    }

    fn tally(&self) -> &Tally {
        &self.tally
    }
}

/// What a selective withholder goes by.
pub fn looks_like_a_rescue(package: &[Tx]) -> bool {
    package.len() > 1 || package.iter().any(|tx| tx.version() == 3)
}
