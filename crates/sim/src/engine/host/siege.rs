//! Links that an attacker holds, although an honest node is at each end.

use ferro_relay::gossip::GossipMessage;
use ferro_relay::peers::PeerMessage;
use ferro_relay::wire::{Message, WireError};
use ferro_relay::{LinkId, Purpose};

use super::Host;
use crate::engine::links::Wire;

/// Which of a host's links are hostile. Such a link greets, offers and asks like any other, and
/// swallows the transactions themselves. A hostile courier link swallows everything but greetings
/// and pings.
#[derive(Clone, Debug)]
pub enum Siege {
    /// All that it opens, in both directions, except a gossip link to this host. If it gives up that
    /// link, the next gossip link that it opens is the honest one.
    AllOpenedBut(usize),
    /// All its gossip links, for what it sends, except those with these hosts.
    AllGossipBut(Vec<usize>),
    /// All its gossip links, for what it sends. Those with builders carry no gossip at all.
    Marooned {
        /// The hosts under this number are builders.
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
        content: &Result<Message, WireError>,
    ) -> bool {
        let Ok(message) = content else { return false };
        if let (Way::Out, Message::Peer(PeerMessage::Hello(hello))) = (way, message) {
            self.note_greeting(link, hello.purpose);
        }
        let Some(siege) = &self.siege else { return false };
        let Some(wire) = self.links.wires.get(&link) else { return false };
        let Some(remote) = wire.remote.map(|end| end.host as usize) else { return false };
        let is_package =
            matches!(message, Message::Gossip(GossipMessage::Deliver(_) | GossipMessage::Push(_)));
        match siege {
            Siege::AllOpenedBut(honest) => {
                let is_hostile = wire.is_outbound && wire.dialled() != Some(*honest);
                is_hostile && (is_package || matches!(message, Message::Courier(_)))
            }
            Siege::AllGossipBut(honest) => {
                is_package && way == Way::Out && !honest.contains(&remote)
            }
            Siege::Marooned { builders } => {
                is_package && way == Way::Out
                    || remote < *builders && matches!(message, Message::Gossip(_))
            }
        }
    }

    fn note_greeting(&mut self, link: LinkId, purpose: Purpose) {
        let has_lost_honest_link = matches!(self.siege,
            Some(Siege::AllOpenedBut(honest)) if self.dialled().all(|peer| peer != honest));
        let Some(wire) = self.links.wires.get_mut(&link) else { return };
        wire.is_gossip = purpose == Purpose::Gossip;
        if let Some(peer) = wire.dialled().filter(|_| has_lost_honest_link) {
            self.siege = Some(Siege::AllOpenedBut(peer));
        }
    }
}
