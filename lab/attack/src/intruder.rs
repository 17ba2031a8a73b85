//! An attacker without a pool: it keeps links to its targets open, and a [`Tactic`] uses them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{BlockHash, COIN_SAT, Tx};
use ferro_node::{Input, Output};
use ferro_relay::{CloseReason, LinkAction};
use ferro_wire::blocks::BlockMessage;
use ferro_wire::carry::{Body, CarryMessage, Request};
use ferro_wire::courier::{BuilderSet, CourierMessage, ParcelId, Priority};
use ferro_wire::gossip::{GossipMessage, Magnitude, Offer, Package, PageEnd, Salt, ShortId};
use ferro_wire::peers::{Features, GoodbyeReason, Hello, PeerMessage};
use ferro_wire::{Clock, Contact, LinkId, Message, Moment, Purpose};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Attacker, Brief, Move, Tally};

/// The only output of the smallest transaction that a pool takes. An anchor would make it 64 bytes long.
pub(super) fn least_script() -> ferro_chain::Script {
    ferro_chain::Script::new(&[0x6a, 3, 0, 0, 0])
}

/// Strikes that are due closer together than this go out in one turn.
const BEAT: Duration = Duration::from_millis(2);
/// The wait before a lost link is dialled again.
const REDIAL: Duration = Duration::from_millis(500);
/// The offered packages that can still be fetched.
const SHELF_PACKAGES: usize = 4096;
/// More than the blocks by which any two nodes differ.
const REMEMBERED_TIPS: usize = 16;
/// It bids no more than this for any floor, so that one coin pays for the largest transaction.
const MAX_SAT_PER_VBYTE: u64 = 450;

/// What an intruder does with its links.
pub(super) trait Tactic: Send {
    /// The links to hold: one for gossip with each target, unless this says otherwise.
    fn links(&self, brief: &Brief) -> Vec<(Contact, Use)> {
        brief.targets.iter().map(|target| (*target, Use::Attack)).collect()
    }

    /// Hears that a node has accepted one of its links.
    fn handle_open(&mut self, _link: LinkId, _: &mut Hands) {}

    /// See [`Attacker::tip_off`].
    fn tip_off(&mut self, _child: Tx, _: &mut Hands) {}

    /// Strikes once.
    fn strike(&mut self, hands: &mut Hands);

    /// Sees a message first, and returns it unless it has dealt with it.
    fn intercept(&mut self, _link: LinkId, message: Message, _: &mut Hands) -> Option<Message> {
        Some(message)
    }
}

/// What a link is held for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Use {
    /// Gossip, with no wish to hear any.
    Attack,
    /// Hearing what the node offers.
    Listen,
    /// The same, by the feed.
    Follow,
    /// A slot at a builder's door.
    Courier,
    /// A place in a builder's lane for rescues.
    Rescue,
}

impl Use {
    fn purpose(self) -> Purpose {
        match self {
            Self::Attack | Self::Listen | Self::Follow => Purpose::Gossip,
            Self::Courier => Purpose::Courier,
            Self::Rescue => Purpose::Rescue,
        }
    }
}

pub(super) struct Intruder {
    tactic: Box<dyn Tactic>,
    hands: Hands,
    /// Links to dial, and when, in order.
    redials: VecDeque<(Moment, Contact, Use)>,
    links_named: u64,
    next_strike: Moment,
    last_strike: Moment,
}

/// All that a tactic works with.
pub(super) struct Hands {
    pub(super) brief: Brief,
    pub(super) now: Moment,
    pub(super) rng: ChaCha8Rng,
    pub(super) tally: Tally,
    pub(super) moves: VecDeque<Move>,
    links: BTreeMap<LinkId, Link>,
    salt: Salt,
    shelf: BTreeMap<ShortId, Package>,
    shelved: VecDeque<ShortId>,
    coins_taken: usize,
    /// The floor that a node named last.
    floor_sat_per_kvb: u64,
    /// The latest tips that nodes have shown, and how many there have been after the first.
    tips: VecDeque<BlockHash>,
    pub(super) blocks_seen: u64,
    parcels_sent: u64,
}

struct Link {
    contact: Contact,
    used_for: Use,
    is_greeted: bool,
}

impl Intruder {
    pub(super) fn new(tactic: Box<dyn Tactic>, brief: Brief, now: Moment) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(brief.seed);
        let links = tactic.links(&brief).into_iter();
        Self {
            tactic,
            redials: links.map(|(contact, used_for)| (now, contact, used_for)).collect(),
            links_named: 0,
            next_strike: now,
            last_strike: now + brief.span,
            hands: Hands {
                brief,
                now,
                salt: Salt(rng.random()),
                rng,
                tally: Tally::default(),
                moves: VecDeque::new(),
                links: BTreeMap::new(),
                shelf: BTreeMap::new(),
                shelved: VecDeque::new(),
                coins_taken: 0,
                floor_sat_per_kvb: 0,
                tips: VecDeque::new(),
                blocks_seen: 0,
                parcels_sent: 0,
            },
        }
    }

    fn handle_timeout(&mut self) {
        let now = self.hands.now;
        while let Some((_, contact, used_for)) = self.redials.pop_front_if(|due| due.0 <= now) {
            let link = self.new_link();
            self.hands.links.insert(link, Link { contact, used_for, is_greeted: false });
            self.hands.act(LinkAction::Dial { link, contact });
        }
        let gap = Duration::from_secs(1) / self.hands.brief.per_second.max(1);
        while self.next_strike <= now.min(self.last_strike) {
            self.next_strike += gap;
            if self.hands.links.values().any(|link| link.is_greeted) {
                self.tactic.strike(&mut self.hands);
            }
        }
    }

    fn handle_link_down(&mut self, link: LinkId) {
        let Some(link) = self.hands.links.remove(&link) else { return };
        self.hands.tally.note(if link.is_greeted { "links_closed" } else { "dials_failed" }, 1);
        self.redials.push_back((self.hands.now + REDIAL, link.contact, link.used_for));
    }
}

impl Attacker for Intruder {
    fn handle(&mut self, clock: Clock, input: Input) {
        self.hands.now = clock.now;
        match input {
            Input::Timer | Input::Work(_) => self.handle_timeout(),
            Input::LinkUp { link, .. } => self.hands.greet(link),
            Input::LinkDown(link) => self.handle_link_down(link),
            Input::Message(link, message) => {
                let is_greeting = matches!(message, Message::Peer(PeerMessage::Hello(_)));
                if let Some(message) = self.tactic.intercept(link, message, &mut self.hands) {
                    self.hands.answer(link, message);
                }
                if is_greeting && self.hands.is_open(link) {
                    self.tactic.handle_open(link, &mut self.hands);
                }
            }
            _ => {}
        }
    }

    fn poll_move(&mut self) -> Option<Move> {
        self.hands.moves.pop_front()
    }

    fn poll_timeout(&self) -> Moment {
        let strike = (self.next_strike <= self.last_strike).then_some(self.next_strike);
        let due = strike.into_iter().chain(self.redials.front().map(|redial| redial.0));
        let beat = BEAT.as_micros() as u64;
        due.min().map_or(Moment::NEVER, |due| {
            Moment::from_micros(due.as_micros().next_multiple_of(beat))
        })
    }

    fn new_link(&mut self) -> LinkId {
        self.links_named += 1;
        LinkId(self.links_named)
    }

    fn tip_off(&mut self, child: Tx) {
        self.tactic.tip_off(child, &mut self.hands);
    }

    fn tally(&self) -> &Tally {
        &self.hands.tally
    }
}

impl Hands {
    /// The greeted links that are held for this use.
    pub(super) fn links(&self, used_for: Use) -> Vec<LinkId> {
        let held =
            self.links.iter().filter(|(_, state)| state.is_greeted && state.used_for == used_for);
        held.map(|(link, _)| *link).collect()
    }

    /// The same, to one node.
    pub(super) fn links_to(&self, node: Contact, used_for: Use) -> Vec<LinkId> {
        let mut links = self.links(used_for);
        links.retain(|link| self.links[link].contact == node);
        links
    }

    /// Whether a link has been greeted and has not ended.
    pub(super) fn is_open(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|state| state.is_greeted)
    }

    /// A coin that this attacker has not spent yet.
    pub(super) fn coin(&mut self) -> Utxo {
        let coins = &self.brief.coins;
        let index = coins.start + (self.coins_taken % coins.len()) as u32;
        self.coins_taken += 1;
        Utxo::genesis(index)
    }

    /// What a transaction must pay to be taken.
    pub(super) fn fee_sat(&self, tx: &TxBuilder) -> u64 {
        // A few bytes to spare let a witness be padded.
        self.sat_per_vbyte() * u64::from(tx.vsize() + 2)
    }

    /// The cheapest feerate that it expects a node to take.
    pub(super) fn sat_per_vbyte(&self) -> u64 {
        let over_floor = (self.floor_sat_per_kvb / 900 + 1).min(MAX_SAT_PER_VBYTE);
        self.brief.sat_per_vbyte.max(over_floor)
    }

    /// Begins a transaction with the kind of signature that this attack uses.
    pub(super) fn spend(&self, inputs: impl IntoIterator<Item = Utxo>) -> TxBuilder {
        let builder = TxBuilder::new(inputs);
        if self.brief.signs_with_ecdsa { builder.ecdsa() } else { builder }
    }

    /// This many coins that it has not spent yet.
    pub(super) fn coins(&mut self, count: usize) -> Vec<Utxo> {
        (0..count).map(|_| self.coin()).collect()
    }

    /// Hands transactions to a builder, as a courier would.
    pub(super) fn hand_in(&mut self, link: LinkId, txs: Arc<[Tx]>) {
        self.tally.note("parcels_sent", 1);
        let id = self.new_parcel_id();
        self.send(link, CourierMessage::Offer(id, txs));
    }

    /// Has a node pool a package if it can, and carry it to every builder either way. Pushes have an
    /// account of their own, so half go as those.
    pub(super) fn carry(&mut self, link: LinkId, package: &[Tx]) {
        if self.rng.random() {
            return self.push(link, package);
        }
        self.tally.note("packages_pushed", 1);
        let id = self.new_parcel_id();
        self.request(link, Body::Parcel(id, package.into()), true);
    }

    /// Asks for something to be taken to every builder.
    pub(super) fn request(&mut self, link: LinkId, body: Body, is_urgent: bool) {
        let request = Request { is_urgent, ..Request::urgent(BuilderSet::MAX, body) };
        self.send(link, Message::Carry(CarryMessage::Request(Box::new(request))));
    }

    pub(super) fn new_parcel_id(&mut self) -> ParcelId {
        self.parcels_sent += 1;
        ParcelId { priority: Priority(0), serial: self.parcels_sent }
    }

    /// A valid payment from a new coin, with this much filler.
    pub(super) fn payment(&mut self, pad_vbytes: usize) -> TxBuilder {
        let coin = self.coin();
        let payment = self.spend([coin]).pad(pad_vbytes);
        let fee_sat = self.fee_sat(&payment).min(COIN_SAT / 2);
        payment.fee_sat(fee_sat)
    }

    /// Hands a package over unasked.
    pub(super) fn push(&mut self, link: LinkId, package: &[Tx]) {
        self.tally.note("packages_pushed", 1);
        self.send(link, GossipMessage::Push(vec![package.into()]));
    }

    /// Announces the last transaction of a package, and delivers the package if it is asked for.
    pub(super) fn offer(&mut self, link: LinkId, package: &[Tx], sat_per_vbyte: u64) {
        let id = self.salt.short_id(package.last().expect("a package is not empty"));
        if self.shelf.insert(id, package.into()).is_none() {
            self.shelved.push_back(id);
        }
        if self.shelved.len() > SHELF_PACKAGES {
            self.shelved.pop_front().and_then(|oldest| self.shelf.remove(&oldest));
        }
        let size = Magnitude::of(package.iter().map(|tx| u64::from(tx.size())).sum());
        let offer = Offer { id, feerate: Magnitude::of(sat_per_vbyte * 1000), size };
        self.tally.note("packages_offered", 1);
        self.send(
            link,
            GossipMessage::Announce { again: false, is_fed: false, offers: vec![offer] },
        );
    }

    pub(super) fn send(&mut self, link: LinkId, message: impl Into<Message>) {
        let message = message.into();
        self.tally.note("bytes_sent", message.encoded_len() as u64);
        self.act(LinkAction::Send { link, message });
    }

    pub(super) fn act(&mut self, action: LinkAction) {
        self.moves.push_back(Move::Output(Output::Link(action)));
    }

    fn greet(&mut self, link: LinkId) {
        let Some(Link { used_for, .. }) = self.links.get(&link) else {
            let reason = CloseReason::Unwanted("an intruder takes no calls");
            return self.act(LinkAction::Close { link, reason });
        };
        let hello = Hello {
            version: ferro_wire::VERSION,
            features: if *used_for == Use::Follow { Features::FEED } else { Features::NONE },
            network: self.brief.settings.membership.network.id,
            purpose: used_for.purpose(),
            listen_port: self.brief.settings.membership.listen_port,
            insists: true,
        };
        self.send(link, PeerMessage::Hello(hello));
    }

    /// Says the least that keeps a link open.
    fn answer(&mut self, link: LinkId, message: Message) {
        match message {
            Message::Peer(PeerMessage::Hello(_)) => self.open(link),
            Message::Peer(PeerMessage::Ping(nonce)) => self.send(link, PeerMessage::Pong(nonce)),
            Message::Peer(PeerMessage::Goodbye(goodbye)) => {
                let is_ban = goodbye == GoodbyeReason::Refused;
                self.tally.note(if is_ban { "told_banned" } else { "told_no_room" }, 1);
            }
            Message::Gossip(GossipMessage::Floor { sat_per_kvb }) => {
                self.floor_sat_per_kvb = sat_per_kvb;
            }
            Message::Block(BlockMessage::Tip { header, .. })
                if !self.tips.contains(&header.hash()) =>
            {
                self.blocks_seen += u64::from(!self.tips.is_empty());
                self.tips.truncate(REMEMBERED_TIPS - 1);
                self.tips.push_front(header.hash());
            }
            Message::Gossip(GossipMessage::SyncPool { .. }) => {
                self.send(link, GossipMessage::Page { end: PageEnd::Last, offers: Vec::new() });
            }
            Message::Carry(CarryMessage::Reply(_, statement)) => {
                self.tally.note("findings_signed", statement.findings.len() as u64);
            }
            Message::Gossip(GossipMessage::Fetch { ids, .. }) => {
                self.tally.note("packages_fetched", ids.len() as u64);
                for id in ids {
                    let package = self.shelf.get(&id).cloned().unwrap_or_default();
                    self.send(link, GossipMessage::Deliver(vec![package]));
                }
            }
            Message::Gossip(GossipMessage::Complete { .. }) => {
                self.tally.note("asked_for_relatives", 1);
                self.send(link, GossipMessage::Deliver(vec![Package::new()]));
            }
            _ => {}
        }
    }

    fn open(&mut self, id: LinkId) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.is_greeted = true;
        if link.used_for.purpose() != Purpose::Gossip {
            return self.tally.note("courier_links_opened", 1);
        }
        let sat_per_kvb = if link.used_for == Use::Attack { u64::MAX } else { 0 };
        self.tally.note("links_opened", 1);
        self.send(id, GossipMessage::Open(self.salt));
        self.send(id, GossipMessage::Floor { sat_per_kvb });
    }
}

impl Brief {
    /// The targets of an attack on a route, but for the wallet's node.
    pub(super) fn next_hops(&self) -> &[Contact] {
        self.targets.split_last().map_or(&[], |(_, hops)| hops)
    }

    /// A crowd's links to these nodes.
    pub(super) fn crowd_at(&self, nodes: &[Contact], used_for: Use) -> Vec<(Contact, Use)> {
        let one_each = nodes.iter().map(|node| (*node, used_for));
        one_each.cycle().take(self.links_each * nodes.len()).collect()
    }
}
