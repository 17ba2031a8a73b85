//! Transports talking to each other over loopback.

mod credit;
mod limits;
mod links;
mod threads;

use std::net::Ipv4Addr;
use std::time::Duration;

use ferro_transport::{Config, Event, Identity, Transport};
use ferro_wire::peers::PeerMessage;
use ferro_wire::{Contact, LinkId, Message};

/// Far longer than anything here should take. It only turns a hang into a failure.
const PATIENCE: Duration = Duration::from_secs(60);

/// A listening transport.
struct End {
    transport: Transport,
    contact: Contact,
    links_named: u64,
}

impl End {
    fn new(secret: u8, config: Config) -> Self {
        let identity = Identity::from_secret([secret; 32]);
        let mut transport = Transport::new(&identity, config);
        let address = transport.listen((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        Self { transport, contact: Contact { id: identity.id(), address }, links_named: 0 }
    }

    fn new_link(&mut self) -> LinkId {
        self.links_named += 1;
        LinkId(self.links_named)
    }

    /// The next event, accepting whoever calls.
    async fn next(&mut self) -> Event {
        loop {
            match tokio::time::timeout(PATIENCE, self.transport.next_event()).await.unwrap() {
                Event::Incoming(incoming) => {
                    let link = self.new_link();
                    self.transport.accept(link, incoming);
                }
                event => return event,
            }
        }
    }

    /// The next event, while `other` works and must have nothing to report.
    async fn next_beside(&mut self, other: &mut Self) -> Event {
        tokio::select! {
            biased;
            event = other.next() => panic!("the other end reported {event:?}"),
            event = self.next() => event,
        }
    }

    /// Dials `other`, and returns the link's name at each end.
    async fn link(&mut self, other: &mut Self) -> (LinkId, LinkId) {
        let ours = self.new_link();
        self.transport.dial(ours, other.contact);
        let (dialled, accepted) = (self.next_beside(other).await, other.next_beside(self).await);
        assert!(matches!(dialled, Event::Up { remote, .. } if remote == other.contact));
        let Event::Up { link: theirs, remote, .. } = accepted else { panic!("{accepted:?}") };
        assert_eq!(remote.id, self.contact.id);
        (ours, theirs)
    }
}

fn pair(config: Config) -> (End, End) {
    (End::new(1, config.clone()), End::new(2, config))
}

fn ping(number: u32) -> Message {
    PeerMessage::Ping(number).into()
}

fn number_of(event: Event) -> u32 {
    match event {
        Event::Message { message: Message::Peer(PeerMessage::Ping(number)), .. } => number,
        other => panic!("expected a ping, got {other:?}"),
    }
}

fn encoded(message: &Message) -> Vec<u8> {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    bytes
}
