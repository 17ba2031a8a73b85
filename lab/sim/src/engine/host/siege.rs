//! Links that an attacker holds, although an honest node is at each end.

use ferro_attack::looks_like_a_rescue;
use ferro_wire::carry::{Body, CarryMessage};
use ferro_wire::gossip::GossipMessage;
use ferro_wire::gossip::feed::FeedMessage;
use ferro_wire::peers::PeerMessage;
use ferro_wire::{LinkId, Message, Purpose, WireError};

use super::Host;
use crate::engine::event::Event;
use crate::engine::links::Wire;

/// Which of a host's links are hostile. Such a link greets, offers and asks like any other, and
/// swallows the transactions themselves. A hostile courier link swallows everything but greetings
/// and pings.
#[derive(Clone, Debug)]
pub enum Siege {
    /// All that it opens are hostile in both directions, but one gossip link.
    OneHonest {
        /// Where that link leads. If the host gives it up, the next that it opens is the honest one.
        peer: usize,
        /// The hosts under this number get its couriers unharmed, and each other's gossip.
        spared_builders: usize,
        /// Whether the hostile links swallow only what looks like a rescue, and so seem to be good ones.
        is_selective: bool,
    },
    /// Its gossip links swallow what it sends, and those with builders carry no gossip at all.
    Marooned {
        /// The hosts under this number are builders.
        builders: usize,
        /// Its links with these hosts are honest.
        companions: Vec<usize>,
    },
    /// It hears and answers as usual, and passes on no package and no request. Its summaries say that it has.
    Swallowing,
    /// Its links with the hosts under this number carry neither gossip nor requests nor their replies.
    CutFrom {
        /// That number.
        builders: usize,
    },
}

/// Which way a message is going, as the besieged host sees it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    In,
    Out,
}

impl Host {
    /// From now on, some of its links are hostile.
    pub fn besiege(&mut self, siege: Siege) {
        if let Siege::Marooned { builders, .. } = siege {
            let is_to_builder = |wire: &Wire| {
                wire.is_gossip && wire.remote.is_some_and(|end| (end.host as usize) < builders)
            };
            let wires = self.links.wires.iter().filter(|(_, wire)| is_to_builder(wire));
            for link in wires.map(|(link, _)| *link).collect::<Vec<_>>() {
                self.schedule(self.now, Event::Reset { to: self.end(link) });
            }
        }
        self.siege = Some(siege);
    }

    /// The hosts to which it has opened gossip links.
    pub fn dialled(&self) -> impl Iterator<Item = usize> {
        self.links.wires.values().filter_map(Wire::dialled)
    }

    /// Whether a link is hostile and swallows this message.
    pub(super) fn swallows(
        &mut self,
        link: LinkId,
        way: Way,
        content: &mut Result<Message, WireError>,
    ) -> bool {
        let Ok(message) = content else { return false };
        if let (Way::Out, Message::Peer(PeerMessage::Hello(hello))) = (way, &*message) {
            self.note_greeting(link, hello.purpose);
        }
        let Some(siege) = &self.siege else { return false };
        let Some(wire) = self.links.wires.get(&link) else { return false };
        let Some(remote) = wire.remote.map(|end| end.host as usize) else { return false };
        // A hostile upstream is worst if its stamps go on coming.
        let empty_batch_if = |is_hostile: bool, message: &mut Message| {
            if let Message::Gossip(GossipMessage::Feed(FeedMessage::Batch { packages, .. })) =
                message
            {
                packages.retain(|_| !is_hostile);
            }
        };
        let is_package =
            matches!(message, Message::Gossip(GossipMessage::Deliver(_) | GossipMessage::Push(_)))
                || wire.is_gossip && matches!(message, Message::Carry(_));
        match siege {
            Siege::OneHonest { peer, spared_builders, is_selective } => {
                let is_spared = remote < *spared_builders
                    && (!wire.is_gossip || self.index() < *spared_builders);
                let is_hostile = wire.is_outbound && wire.dialled() != Some(*peer) && !is_spared;
                if *is_selective {
                    return is_hostile && strip_rescues(message);
                }
                empty_batch_if(is_hostile, message);
                is_hostile
                    && (is_package
                        || matches!(
                            message,
                            Message::Courier(_) | Message::Carry(_) | Message::Heartbeat(_)
                        ))
            }
            Siege::Swallowing => {
                empty_batch_if(way == Way::Out, message);
                // Builders pass requests on by their couriers' links too.
                let is_swallowed = match message {
                    // The others take an empty batch whole, so its summaries name them all.
                    Message::Carry(CarryMessage::Payments(_, offers)) if way == Way::Out => {
                        offers.iter_mut().for_each(|(_, txs)| *txs = [].into());
                        false
                    }
                    Message::Carry(CarryMessage::Reply(..) | CarryMessage::Taken(..)) => false,
                    Message::Carry(_) => true,
                    _ => is_package,
                };
                is_swallowed && way == Way::Out
            }
            Siege::CutFrom { builders } => {
                remote < *builders && matches!(message, Message::Gossip(_) | Message::Carry(_))
            }
            Siege::Marooned { builders, companions } => {
                empty_batch_if(way == Way::Out && !companions.contains(&remote), message);
                is_package && way == Way::Out && !companions.contains(&remote)
                    || remote < *builders && matches!(message, Message::Gossip(_))
            }
        }
    }

    fn note_greeting(&mut self, link: LinkId, purpose: Purpose) {
        let has_lost_honest_link = matches!(self.siege,
            Some(Siege::OneHonest { peer, .. }) if self.dialled().all(|other| other != peer));
        let Some(wire) = self.links.wires.get_mut(&link) else { return };
        wire.is_gossip = purpose == Purpose::Gossip;
        if let Some(Siege::OneHonest { peer, .. }) = &mut self.siege
            && let Some(newest) = wire.dialled().filter(|_| has_lost_honest_link)
        {
            *peer = newest;
        }
    }
}

/// Takes the rescues out of a message, and returns whether nothing is left of it.
fn strip_rescues(message: &mut Message) -> bool {
    match message {
        Message::Gossip(GossipMessage::Deliver(packages)) => {
            let rescues = packages.iter_mut().filter(|package| looks_like_a_rescue(package));
            rescues.for_each(|package| package.clear());
            false
        }
        Message::Gossip(GossipMessage::Push(packages)) => {
            packages.retain(|package| !looks_like_a_rescue(package));
            packages.is_empty()
        }
        Message::Gossip(GossipMessage::Feed(FeedMessage::Batch { packages, .. })) => {
            packages.retain(|package| !looks_like_a_rescue(package));
            false
        }
        Message::Carry(CarryMessage::Request(request)) => {
            matches!(&request.body, Body::Parcel(_, txs) if looks_like_a_rescue(txs))
        }
        _ => false,
    }
}
