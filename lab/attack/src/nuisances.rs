//! Attacks that break no rule, and use up a node's slots, buffers, time or patience.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ferro_chain::Tx;
use ferro_relay::LinkAction;
use ferro_wire::blocks::BlockMessage;
use ferro_wire::gossip::{GossipMessage, Offer, Package, ShortId};
use ferro_wire::peers::PeerMessage;
use ferro_wire::{Contact, LinkId, Message, Moment};
use rand::Rng;

use super::Brief;
use super::intruder::{Hands, Tactic, Use};

/// Holds a gossip slot at each target and a courier slot at some builders, and does nothing there.
/// It takes a crowd of these to fill a node.
pub(super) struct Slots;

impl Tactic for Slots {
    fn links(&self, brief: &Brief) -> Vec<(Contact, Use)> {
        let builders = brief.settings.membership.network.published.iter().take(brief.targets.len());
        let gossip = brief.targets.iter().map(|target| (*target, Use::Attack));
        gossip.chain(builders.map(|builder| (*builder, Use::Courier))).collect()
    }

    fn strike(&mut self, _: &mut Hands) {}
}

/// Far more identities than a node has slots. Each insists on one, and comes back when it is put out.
pub(super) struct Identities;

impl Tactic for Identities {
    fn links(&self, brief: &Brief) -> Vec<(Contact, Use)> {
        brief.crowd_at(&brief.targets, Use::Listen)
    }

    fn strike(&mut self, _: &mut Hands) {}
}

/// Pings and old tips by the thousand: the cheapest messages that there are.
#[derive(Default)]
pub(super) struct Chatter {
    tip: Option<BlockMessage>,
}

impl Tactic for Chatter {
    fn strike(&mut self, hands: &mut Hands) {
        for link in hands.links(Use::Attack) {
            (0..100).for_each(|nonce| hands.send(link, PeerMessage::Ping(nonce)));
            self.tip.iter().cycle().take(10).for_each(|tip| hands.send(link, tip.clone()));
        }
    }

    fn intercept(&mut self, _: LinkId, message: Message, _: &mut Hands) -> Option<Message> {
        if let Message::Block(tip @ BlockMessage::Tip { .. }) = &message {
            self.tip = Some(tip.clone());
        }
        Some(message)
    }
}

/// Plants one heavy payment, asks for it again and again, and reads nothing.
#[derive(Default)]
pub(super) struct SlowReader {
    bait: Option<Tx>,
    /// Its id on each link.
    ids: BTreeMap<LinkId, ShortId>,
}

impl Tactic for SlowReader {
    fn strike(&mut self, hands: &mut Hands) {
        let links = hands.links(Use::Attack);
        self.ids.retain(|link, _| links.contains(link));
        for (link, id) in &self.ids {
            hands.tally.note("packages_asked_for", 16);
            // Nothing is sent that is under the asker's floor.
            hands.send(*link, GossipMessage::Floor { sat_per_kvb: 0 });
            hands.send(*link, GossipMessage::Fetch { whole_chunks: false, ids: vec![*id; 16] });
        }
    }

    fn intercept(&mut self, link: LinkId, message: Message, hands: &mut Hands) -> Option<Message> {
        if let Message::Gossip(GossipMessage::Open(salt)) = message {
            let bait = self.bait.get_or_insert_with(|| hands.payment(90_000).build());
            self.ids.insert(link, salt.short_id(bait));
            hands.push(link, std::slice::from_ref(bait));
            hands.act(LinkAction::Pause { link, until: hands.now + Duration::from_hours(1) });
        }
        Some(message)
    }
}

/// Hears what one node offers, and offers the others something else under the same prefix. Asked
/// for it, it takes its time to say "gone". A grinder could do no better, and this needs no work.
/// It also spreads payments of its own with a different witness for each peer.
#[derive(Default)]
pub(super) struct Collisions {
    shadowed: BTreeSet<u32>,
    /// When each answer is due, and how many packages it is for.
    answers: VecDeque<(Moment, LinkId, usize)>,
}

impl Collisions {
    /// With the longest round trip added, still just soon enough.
    const DELAY: Duration = Duration::from_millis(300);
    /// Of each announcement it shadows the best few, which is where rescues are.
    const BEST_OFFERS: usize = 8;
    const MAX_SHADOWED: usize = 100_000;

    fn shadow(&mut self, from: LinkId, offers: &[Offer], hands: &mut Hands) {
        if self.shadowed.len() > Self::MAX_SHADOWED {
            self.shadowed.clear();
        }
        let mut twins = offers[..offers.len().min(Self::BEST_OFFERS)].to_vec();
        twins.retain(|offer| self.shadowed.insert(offer.id.prefix));
        twins.iter_mut().for_each(|offer| offer.id.tag = hands.rng.random());
        for link in hands.links(Use::Listen) {
            if link != from && !twins.is_empty() {
                hands.tally.note("offers_invented", twins.len() as u64);
                hands.send(
                    link,
                    GossipMessage::Announce { again: false, is_fed: false, offers: twins.clone() },
                );
            }
        }
    }
}

impl Tactic for Collisions {
    fn links(&self, brief: &Brief) -> Vec<(Contact, Use)> {
        brief.targets.iter().map(|target| (*target, Use::Listen)).collect()
    }

    fn strike(&mut self, hands: &mut Hands) {
        while let Some((_, link, count)) = self.answers.pop_front_if(|due| due.0 <= hands.now) {
            hands.send(link, GossipMessage::Deliver(vec![Package::new(); count]));
        }
        if hands.rng.random_ratio(1, 10) {
            let payment = hands.payment(0);
            for (nth, link) in hands.links(Use::Listen).into_iter().enumerate() {
                hands.push(link, &[payment.clone().witness_pad(nth % 8).build()]);
            }
        }
    }

    fn intercept(&mut self, link: LinkId, message: Message, hands: &mut Hands) -> Option<Message> {
        let count = match &message {
            Message::Gossip(GossipMessage::Fetch { ids, .. }) => ids.len(),
            Message::Gossip(GossipMessage::Complete { .. }) => 1,
            Message::Gossip(GossipMessage::Announce { offers, .. }) => {
                self.shadow(link, offers, hands);
                return None;
            }
            _ => return Some(message),
        };
        hands.tally.note("packages_fetched", count as u64);
        self.answers.push_back((hands.now + Self::DELAY, link, count));
        None
    }
}
