//! A hostile peer with a fixed script, for attacks that are aimed at one known package.

use std::collections::HashSet;

use ferro_launcher::Directory;
use ferro_transport::{Config, Event, Identity, Transport};
use ferro_wire::gossip::{GossipMessage, Salt};
use ferro_wire::peers::{Hello, PeerMessage};
use ferro_wire::{LinkId, Message, Purpose, VERSION};

use super::StoryError;

/// The salt of the ids that an intruder announces.
pub(super) const SALT: Salt = Salt(0x9e37_79b9_7f4a_7c15);

/// One identity, with a gossip link to every node. It never answers a request.
pub(super) struct Intruder {
    transport: Transport,
    links: HashSet<LinkId>,
}

impl Intruder {
    /// Returns once every node has accepted it as a peer.
    pub(super) async fn join(directory: &Directory, secret: [u8; 32]) -> Result<Self, StoryError> {
        let hello = Hello {
            version: VERSION,
            features: Default::default(),
            network: directory.network_file()?.network().id,
            purpose: Purpose::Gossip,
            listen_port: 0,
            insists: true,
        };
        let mut transport = Transport::new(&Identity::from_secret(secret), Config::default());
        let contacts = directory.contacts()?;
        (0..).zip(&contacts).for_each(|(link, contact)| transport.dial(LinkId(link), *contact));
        let mut links = HashSet::new();
        while links.len() < contacts.len() {
            match transport.next_event().await {
                Event::Up { link, .. } => transport.send(link, &PeerMessage::Hello(hello).into()),
                Event::Message { link, message: Message::Peer(PeerMessage::Hello(_)) } => {
                    transport.send(link, &GossipMessage::Open(SALT).into());
                    links.insert(link);
                }
                Event::Down { .. } => return Err(StoryError::Stalled("a link to every node")),
                _ => {}
            }
        }
        Ok(Self { transport, links })
    }

    /// Queues a message for every node.
    pub(super) fn send(&mut self, message: impl Into<Message>) {
        let message = message.into();
        self.links.iter().for_each(|link| self.transport.send(*link, &message));
    }

    /// Waits until every node has read all that was sent, or has hung up.
    pub(super) async fn make_sure(&mut self) {
        self.send(PeerMessage::Ping(0));
        let mut unread = self.links.clone();
        while !unread.is_empty() {
            if let Event::Message { link, message: Message::Peer(PeerMessage::Pong(_)) }
            | Event::Down { link, .. } = self.next_event().await
            {
                unread.remove(&link);
            }
        }
    }

    /// Keeps its links for as long as the nodes let it.
    pub(super) async fn linger(mut self) {
        loop {
            self.next_event().await;
        }
    }

    async fn next_event(&mut self) -> Event {
        let event = self.transport.next_event().await;
        if let Event::Message { link, message: Message::Peer(PeerMessage::Ping(number)) } = event {
            self.transport.send(link, &PeerMessage::Pong(number).into());
        }
        event
    }
}
