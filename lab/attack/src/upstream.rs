//! Attacks on the feed: a real relay that fails its followers, and strangers who take the roots' slots.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bitcoin::hashes::Hash;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{OutPoint, Txid};
use ferro_node::{Input, Node, Output};
use ferro_relay::LinkAction;
use ferro_wire::gossip::feed::{FeedMessage, Stamp};
use ferro_wire::gossip::{GossipMessage, Magnitude, Package};
use ferro_wire::{Clock, Contact, LinkId, Message, Moment};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::intruder::{Hands, Tactic, Use};
use super::spy::prefix_of;
use super::{Attacker, Brief, Kind, Move, Tally, looks_like_a_rescue};

/// How long a stalling upstream keeps packages: until audits have brought them, and short of withholding.
const STALL: Duration = Duration::from_secs(7);
/// The orphans that go with each stamp, and their filler. That is as much as the peak's traffic.
const JUNK: (usize, usize) = (8, 80_000);

/// It says that it is next to a builder, so that it is asked first, and it audits nobody.
pub(super) struct Upstream {
    node: Node,
    kind: Kind,
    moves: VecDeque<Move>,
    /// The batches that it keeps back, each with when it is sent.
    stalled: VecDeque<(Moment, LinkId, Vec<Package>)>,
    /// Those who follow a liar. The node inside does not know of them.
    lured: BTreeSet<LinkId>,
    rng: ChaCha8Rng,
    tally: Tally,
}

impl Upstream {
    pub(super) fn new(brief: Brief, clock: Clock) -> Self {
        let (mut rng, kind) = (ChaCha8Rng::seed_from_u64(brief.seed), brief.kind);
        let (moves, stalled, lured, tally) = Default::default();
        Self { node: brief.start_relay(&mut rng, clock), kind, moves, stalled, lured, rng, tally }
    }

    /// Says whether the node inside gets the message too.
    fn overhear(&mut self, link: LinkId, message: &FeedMessage) -> bool {
        match message {
            FeedMessage::Follow(true) => {
                self.tally.note("followers_won", 1);
                self.lured.extend((self.kind == Kind::FeedLies).then_some(link));
                return self.kind != Kind::FeedLies;
            }
            FeedMessage::Follow(false) => {
                self.tally.note("followers_lost", 1);
                self.lured.remove(&link);
            }
            FeedMessage::Batch { stamp: Some(stamp), .. } => {
                let stamp = Stamp { floor: Magnitude(0), path: Vec::new(), ..(**stamp).clone() };
                for link in self.lured.clone() {
                    self.tally.note("routes_invented", 1);
                    let stamp = Some(stamp.clone().into());
                    self.send(link, FeedMessage::Batch { packages: Vec::new(), stamp }.into());
                }
            }
            _ => {}
        }
        true
    }

    fn spoil(&mut self, link: LinkId, mut message: FeedMessage, now: Moment) {
        match (&mut message, self.kind) {
            (FeedMessage::Audit(_), _) => return,
            (FeedMessage::Standing(standing), kind) => {
                standing.hops = (standing.hops.is_some() || kind == Kind::FeedLies).then_some(0);
            }
            (FeedMessage::Batch { packages, .. }, Kind::FeedWithholds) => {
                let is_kept = |txs: &mut Package| {
                    looks_like_a_rescue(txs) || prefix_of(&txs[0]).is_multiple_of(4)
                };
                self.tally
                    .note("packages_withheld", packages.extract_if(.., is_kept).count() as u64);
            }
            (FeedMessage::Batch { packages, .. }, Kind::FeedStalls) if !packages.is_empty() => {
                self.tally.note("packages_stalled", packages.len() as u64);
                self.stalled.push_back((now + STALL, link, std::mem::take(packages)));
            }
            (FeedMessage::Batch { stamp: Some(_), .. }, Kind::FeedJunk) => {
                self.tally.note("orphans_made", JUNK.0 as u64);
                for _ in 0..JUNK.0 {
                    let packages = vec![self.orphan()];
                    self.send(link, FeedMessage::Batch { packages, stamp: None }.into());
                }
            }
            _ => {}
        }
        self.send(link, message.into());
    }

    fn orphan(&mut self) -> Package {
        let outpoint = OutPoint::new(Txid::from_byte_array(self.rng.random()), 0);
        let orphan = TxBuilder::new([Utxo { outpoint, ..Utxo::genesis(0) }]).pad(JUNK.1);
        Package::from_iter([orphan.fee_sat(10_000_000).build()])
    }

    fn send(&mut self, link: LinkId, message: Message) {
        self.tally.note("bytes_sent", message.encoded_len() as u64);
        self.moves.push_back(Move::Output(Output::Link(LinkAction::Send { link, message })));
    }
}

impl Attacker for Upstream {
    fn handle(&mut self, clock: Clock, input: Input) {
        match &input {
            Input::LinkUp { .. } => self.tally.note("links_opened", 1),
            Input::LinkDown(link) => _ = self.lured.remove(link),
            Input::Message(link, Message::Gossip(GossipMessage::Feed(message)))
                if !self.overhear(*link, message) =>
            {
                return;
            }
            _ => {}
        }
        while let Some((_, link, packages)) = self.stalled.pop_front_if(|due| due.0 <= clock.now) {
            self.send(link, FeedMessage::Batch { packages, stamp: None }.into());
        }
        self.node.handle(clock, input);
        while let Some(output) = self.node.poll_output() {
            match output {
                Output::Link(LinkAction::Send {
                    link,
                    message: Message::Gossip(GossipMessage::Feed(message)),
                }) => self.spoil(link, message, clock.now),
                output => self.moves.push_back(Move::Output(output)),
            }
        }
    }

    fn poll_move(&mut self) -> Option<Move> {
        self.moves.pop_front()
    }

    fn poll_timeout(&self) -> Moment {
        self.node.poll_timeout().min(self.stalled.front().map_or(Moment::NEVER, |due| due.0))
    }

    fn new_link(&mut self) -> LinkId {
        self.node.new_link()
    }

    fn tally(&self) -> &Tally {
        &self.tally
    }
}

/// Follows every builder, and asks again at each strike. Four of these ask for all of the roots' slots.
pub(super) struct RootSlots;

impl Tactic for RootSlots {
    fn links(&self, brief: &Brief) -> Vec<(Contact, Use)> {
        let builders = brief.settings.membership.network.published.iter();
        builders.map(|builder| (*builder, Use::Follow)).collect()
    }

    fn handle_open(&mut self, link: LinkId, hands: &mut Hands) {
        hands.send(link, FeedMessage::Follow(true));
    }

    fn strike(&mut self, hands: &mut Hands) {
        hands.links(Use::Follow).into_iter().for_each(|link| self.handle_open(link, hands));
    }

    fn intercept(&mut self, _: LinkId, message: Message, hands: &mut Hands) -> Option<Message> {
        match &message {
            Message::Gossip(GossipMessage::Feed(FeedMessage::Batch { .. })) => {
                hands.tally.note("batches_taken", 1);
            }
            Message::Gossip(GossipMessage::Feed(FeedMessage::Dismiss)) => {
                hands.tally.note("told_no_room", 1);
            }
            _ => {}
        }
        Some(message)
    }
}
