//! A relay that does all that an honest one does, and notes who first tells it of each transaction.

use std::collections::BTreeMap;

use ferro_chain::Tx;
use ferro_node::{Input, Node};
use ferro_wire::carry::{Body, CarryMessage};
use ferro_wire::gossip::feed::FeedMessage;
use ferro_wire::gossip::{GossipMessage, Salt};
use ferro_wire::{Clock, LinkId, Message, Moment, NodeId};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{Attacker, Brief, Move, Sighting, Tally};

pub(super) struct Spy {
    node: Node,
    peers: BTreeMap<LinkId, NodeId>,
    /// By the prefix of a txid, which is all that an offer has of it.
    sightings: BTreeMap<u32, Sighting>,
    tally: Tally,
}

impl Spy {
    pub(super) fn new(brief: Brief, clock: Clock) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(brief.seed);
        let (peers, sightings, tally) = Default::default();
        Self { node: brief.start_relay(&mut rng, clock), peers, sightings, tally }
    }
}

impl Attacker for Spy {
    fn handle(&mut self, clock: Clock, input: Input) {
        match &input {
            Input::LinkUp { link, peer, .. } => {
                self.tally.note("links_opened", 1);
                self.peers.insert(*link, *peer);
            }
            Input::LinkDown(link) => _ = self.peers.remove(link),
            Input::Message(link, message) if let Some(&from) = self.peers.get(link) => {
                for prefix in prefixes_in(message) {
                    self.sightings.entry(prefix).or_insert(Sighting { at: clock.now, from });
                }
            }
            _ => {}
        }
        self.node.handle(clock, input);
    }

    fn poll_move(&mut self) -> Option<Move> {
        self.node.poll_output().map(Move::Output)
    }

    fn poll_timeout(&self) -> Moment {
        self.node.poll_timeout()
    }

    fn new_link(&mut self) -> LinkId {
        self.node.new_link()
    }

    fn first_sighting(&self, tx: &Tx) -> Option<Sighting> {
        self.sightings.get(&prefix_of(tx)).copied()
    }

    fn tally(&self) -> &Tally {
        &self.tally
    }
}

fn prefixes_in(message: &Message) -> Vec<u32> {
    match message {
        Message::Gossip(
            GossipMessage::Announce { offers, .. } | GossipMessage::Page { offers, .. },
        ) => offers.iter().map(|offer| offer.id.prefix).collect(),
        Message::Gossip(GossipMessage::Feed(FeedMessage::Audit(offers))) => {
            offers.iter().map(|offer| offer.id.prefix).collect()
        }
        Message::Gossip(
            GossipMessage::Push(packages)
            | GossipMessage::Feed(FeedMessage::Batch { packages, .. }),
        ) => packages.iter().flatten().map(prefix_of).collect(),
        Message::Carry(CarryMessage::Request(request)) => match &request.body {
            Body::Parcel(_, txs) => txs.iter().map(prefix_of).collect(),
            Body::Questions(_) => Vec::new(),
        },
        _ => Vec::new(),
    }
}

pub(super) fn prefix_of(tx: &Tx) -> u32 {
    Salt(0).short_id(tx).prefix
}
