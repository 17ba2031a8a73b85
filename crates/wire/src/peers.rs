//! Greetings, pings, clocks and addresses, and their bytes.

use std::net::{IpAddr, SocketAddr};

use crate::{Contact, NodeId, Purpose, Reader, WireError, Writer};

/// The most contacts in one message, and so the most that one answer can put in an address book.
pub const MAX_CONTACTS: usize = 24;

/// A message about the link itself, or about whom else to link to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PeerMessage {
    /// The dialler's first message, and the other end's way of accepting it.
    Hello(Hello),
    /// The link is about to be closed on purpose, and should not be restored.
    Goodbye(GoodbyeReason),
    /// Asks for a [`Pong`](Self::Pong) with the same number.
    Ping(u32),
    /// Answers a [`Ping`](Self::Ping).
    Pong(u32),
    /// Asks for [`Contacts`](Self::Contacts). A gossip dialler's `Hello` does so too.
    WantContacts,
    /// Nodes that the sender has itself been in touch with.
    Contacts(Vec<Contact>),
}

/// Who is speaking, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    /// The sender's [`VERSION`](crate::VERSION).
    pub version: u8,
    /// What it understands beyond that.
    pub features: Features,
    /// The id of the sender's network.
    pub network: u64,
    /// What the link is for.
    pub purpose: Purpose,
    /// Where the sender takes connections, or 0 if it takes none.
    pub listen_port: u16,
    /// The dialler has been turned away often enough, and wants a slot even at a busy node.
    pub insists: bool,
}

/// Optional parts of the protocol, a bit each. A message of one goes only to a peer that has named it, and
/// bits that a node does not know mean nothing to it. So each operator can upgrade when it likes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Features(pub u8);

impl Features {
    /// None.
    pub const NONE: Self = Self(0);
    /// [The feed](crate::gossip::feed).
    pub const FEED: Self = Self(1);
    /// Builders [pass herds on](crate::courier::CourierMessage::Herd).
    pub const HERDS: Self = Self(2);
    /// One builder may [sum up](crate::carry::Finding::Summary) the others' answers about a payment.
    pub const SUMMARIES: Self = Self(4);
    /// Builders give their rescues to one that [is short](crate::heartbeat::BuilderStatus::is_short).
    pub const GIVING: Self = Self(8);
    /// All that this program has.
    pub const ALL: Self = Self(Self::FEED.0 | Self::HERDS.0 | Self::SUMMARIES.0 | Self::GIVING.0);

    /// Whether all of `other` are among these.
    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

impl Hello {
    /// Bytes after the last field are skipped, so that later releases can name more features there.
    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (version, features, network) = (reader.u8()?, Features(reader.u8()?), reader.u64()?);
        let purpose = match reader.u8()? {
            0 => Purpose::Gossip,
            1 => Purpose::Courier,
            2 => Purpose::Rescue,
            _ => return Err(WireError::Invalid("purpose")),
        };
        let (listen_port, insists) = (reader.u16()?, reader.flag()?);
        reader.bytes(reader.rest().len())?;
        Ok(Self { version, features, network, purpose, listen_port, insists })
    }
}

/// Why a link is closed on purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GoodbyeReason {
    /// The sender has enough links: try its contacts.
    Busy = 0,
    /// The two nodes have another gossip link.
    Duplicate = 1,
    /// Another version or network, a courier at a node that is no builder, or a ban.
    Refused = 2,
}

impl PeerMessage {
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(match reader.u8()? {
            0 => Self::Hello(Hello::read(reader)?),
            1 => Self::Goodbye(match reader.u8()? {
                0 => GoodbyeReason::Busy,
                1 => GoodbyeReason::Duplicate,
                2 => GoodbyeReason::Refused,
                _ => return Err(WireError::Invalid("goodbye")),
            }),
            2 => Self::Ping(reader.u32()?),
            3 => Self::Pong(reader.u32()?),
            4 => Self::WantContacts,
            5 => Self::Contacts(reader.list(MAX_CONTACTS, read_contact)?),
            kind => return Err(WireError::UnknownKind(kind)),
        })
    }

    pub(crate) fn write(&self, writer: &mut impl Writer) {
        match self {
            Self::Hello(hello) => {
                writer.u8(0).u8(hello.version).u8(hello.features.0).u64(hello.network);
                writer.u8(hello.purpose as u8);
                writer.u16(hello.listen_port).flag(hello.insists)
            }
            Self::Goodbye(goodbye) => writer.u8(1).u8(*goodbye as u8),
            Self::Ping(nonce) => writer.u8(2).u32(*nonce),
            Self::Pong(nonce) => writer.u8(3).u32(*nonce),
            Self::WantContacts => writer.u8(4),
            Self::Contacts(contacts) => writer.u8(5).list(contacts, write_contact),
        };
    }
}

fn read_contact(reader: &mut Reader<'_>) -> Result<Contact, WireError> {
    let id = NodeId(reader.array()?);
    let ip = match reader.u8()? {
        4 => IpAddr::from(reader.array::<4>()?),
        6 => IpAddr::from(reader.array::<16>()?),
        _ => return Err(WireError::Invalid("address family")),
    };
    Ok(Contact { id, address: SocketAddr::new(ip, reader.u16()?) })
}

fn write_contact<'w, W: Writer>(writer: &'w mut W, contact: &Contact) -> &'w mut W {
    writer.bytes(&contact.id.0);
    match contact.address.ip() {
        IpAddr::V4(ip) => writer.u8(4).bytes(&ip.octets()),
        IpAddr::V6(ip) => writer.u8(6).bytes(&ip.octets()),
    }
    .u16(contact.address.port())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Message;

    #[test]
    fn a_greeting_may_be_longer_than_this_release_knows() {
        let bytes = [&[0, 0, 3, 0xf0][..], &[0; 12]].concat();
        let longer = Message::decode(&[&bytes[..], &[0xff; 5]].concat());
        assert!(longer.is_ok());
        assert_eq!(longer, Message::decode(&bytes));
    }

    #[test]
    fn messages_survive_the_wire_and_no_prefix_of_one_decodes() {
        let contacts = ["10.1.2.3:4", "[2001:db8::1]:65535"]
            .map(|address| Contact { id: NodeId([7; 32]), address: address.parse().unwrap() });
        let purpose = Purpose::Courier;
        for message in [
            PeerMessage::Hello(Hello {
                version: 1,
                features: Features(0x81),
                network: 2,
                purpose,
                listen_port: 3,
                insists: true,
            }),
            PeerMessage::Goodbye(GoodbyeReason::Duplicate),
            PeerMessage::Ping(5),
            PeerMessage::Pong(u32::MAX),
            PeerMessage::WantContacts,
            PeerMessage::Contacts(contacts.to_vec()),
        ] {
            let (message, mut bytes) = (Message::from(message), Vec::new());
            message.encode(&mut bytes);
            assert_eq!(Message::decode(&bytes), Ok(message));
            assert!((0..bytes.len()).all(|len| Message::decode(&bytes[..len]).is_err()));
        }
    }
}
