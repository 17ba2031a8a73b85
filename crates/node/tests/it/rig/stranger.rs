//! Strangers: peers that connect, push some packages, and leave. What they send is never saved.

use ferro_chain::Tx;
use ferro_node::Input;
use ferro_wire::carry::{Body, Request};
use ferro_wire::courier::{BuilderSet, ParcelId};
use ferro_wire::gossip::{GossipMessage, Salt};
use ferro_wire::peers::{Hello, PeerMessage};
use ferro_wire::{Contact, LinkId, Message, NodeId, Purpose, VERSION};

use super::Rig;

impl Rig {
    /// Each stranger has a new identity and address, so none pays for an earlier one's refusals.
    pub fn push_as_stranger(&mut self, host: usize, packages: &[Vec<Tx>]) {
        let pushes = packages.iter().map(|txs| push(txs));
        let messages = [GossipMessage::Open(Salt(0)).into()].into_iter().chain(pushes);
        self.say_as_stranger(host, Purpose::Gossip, messages);
    }

    /// A stranger asks a host to pass these on to the builders.
    pub fn send_on_as_stranger(&mut self, host: usize, packages: &[Vec<Tx>]) -> LinkId {
        let requests = packages.iter().map(|txs| request(txs));
        self.say_as_stranger(
            host,
            Purpose::Gossip,
            [GossipMessage::Open(Salt(0)).into()].into_iter().chain(requests),
        )
    }

    /// A new stranger greets a host, and says these things.
    pub fn say_as_stranger(
        &mut self,
        host: usize,
        purpose: Purpose,
        messages: impl IntoIterator<Item = Message>,
    ) -> LinkId {
        let serial = (self.serial + 1).to_le_bytes();
        self.say_from([60 + serial[1] % 32, serial[0], 0, 1], host, purpose, messages)
    }

    /// The same from a chosen address.
    pub fn say_from(
        &mut self,
        ip: [u8; 4],
        host: usize,
        purpose: Purpose,
        messages: impl IntoIterator<Item = Message>,
    ) -> LinkId {
        let mut peer = NodeId([0xee; 32]);
        peer.0[..8].copy_from_slice(&self.next_serial().to_le_bytes());
        self.say_as(Contact { id: peer, address: (ip, 40_000).into() }, host, purpose, messages)
    }

    /// The same with a chosen key, too.
    pub fn say_as(
        &mut self,
        Contact { id: peer, address }: Contact,
        host: usize,
        purpose: Purpose,
        messages: impl IntoIterator<Item = Message>,
    ) -> LinkId {
        let link = self.node_mut(host).new_link();
        let network = self.hosts[host].settings.membership.network.id;
        let hello = Hello {
            version: VERSION,
            features: Default::default(),
            network,
            purpose,
            listen_port: 0,
            insists: true,
        };
        let messages = [Message::Peer(PeerMessage::Hello(hello))].into_iter().chain(messages);
        self.strangers.push((host, link));
        self.inbox.push_back((host, Input::LinkUp { link, peer, address }));
        self.inbox.extend(messages.map(|message| (host, Input::Message(link, message))));
        link
    }

    /// A stranger says one thing more. Returns false if its link has been closed.
    pub fn say_on(&mut self, host: usize, link: LinkId, message: impl Into<Message>) -> bool {
        let is_open = self.strangers.contains(&(host, link));
        self.inbox.extend(is_open.then(|| (host, Input::Message(link, message.into()))));
        is_open
    }

    /// Every stranger hangs up.
    pub fn dismiss_strangers(&mut self) {
        self.inbox.extend(self.strangers.drain(..).map(|(to, link)| (to, Input::LinkDown(link))));
    }
}

/// Hands a package over by gossip, unasked.
pub fn push(txs: &[Tx]) -> Message {
    GossipMessage::Push(vec![txs.into()]).into()
}

/// Asks for a package to be carried to every builder.
pub fn request(txs: &[Tx]) -> Message {
    Request::urgent(BuilderSet::MAX, Body::Parcel(ParcelId::BEST, txs.into())).into()
}
