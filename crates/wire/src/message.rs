//! A message starts with one byte for its family and one for its kind. The transport frames it.

use crate::blocks::BlockMessage;
use crate::carry::{CarryMessage, RENEWALS_RANK, Request};
use crate::codec::{ByteCounter, Compactor};
use crate::courier::CourierMessage;
use crate::gossip::GossipMessage;
use crate::group::GroupMessage;
use crate::heartbeat::HeartbeatMessage;
use crate::peers::PeerMessage;
use crate::snapshot::SnapshotMessage;
use crate::{Lane, MAX_MESSAGE_BYTES, Reader, WireError, Writer};

/// Added to the family of a message whose transactions are compact.
const COMPACT: u8 = 0x80;

/// Anything that one node says to another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// Greetings, pings and addresses.
    Peer(PeerMessage),
    /// Packages, from pool to pool.
    Gossip(GossipMessage),
    /// Headers and blocks.
    Block(BlockMessage),
    /// Packages for a builder, and its receipts.
    Courier(CourierMessage),
    /// The builders' signed word of their tips and prices.
    Heartbeat(HeartbeatMessage),
    /// What the members of a group say to each other.
    Group(GroupMessage),
    /// Parcels that others carry to the builders, and signed answers.
    Carry(CarryMessage),
    /// Snapshots of the coins, and their pieces.
    Snapshot(SnapshotMessage),
}

impl Message {
    /// Reads a message that takes up all of `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let mut reader = Reader::new(bytes);
        let family = reader.u8()?;
        if family & COMPACT != 0 {
            reader.expect_compact();
        }
        let message = match family & !COMPACT {
            0 => Self::Peer(PeerMessage::read(&mut reader)?),
            1 => Self::Gossip(GossipMessage::read(&mut reader)?),
            2 => Self::Block(BlockMessage::read(&mut reader)?),
            3 => Self::Courier(CourierMessage::read(&mut reader)?),
            4 => Self::Heartbeat(HeartbeatMessage::read(&mut reader)?),
            5 => Self::Group(GroupMessage::read(&mut reader)?),
            6 => Self::Carry(CarryMessage::read(&mut reader)?),
            7 => Self::Snapshot(SnapshotMessage::read(&mut reader)?),
            _ => return Err(WireError::UnknownKind(family)),
        };
        reader.finish()?;
        Ok(message)
    }

    /// Appends the message to `bytes`.
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        self.write(bytes);
    }

    /// How many bytes [`encode`](Self::encode) would append.
    pub fn encoded_len(&self) -> usize {
        let mut counter = ByteCounter(0);
        self.write(&mut counter);
        counter.0
    }

    /// As [`encode`](Self::encode), in fewer bytes.
    pub fn encode_compact(&self, bytes: &mut Vec<u8>) {
        let start = bytes.len();
        self.write_compact(bytes);
        // A few odd scripts take a byte more.
        if bytes.len() - start > MAX_MESSAGE_BYTES {
            bytes.truncate(start);
            self.encode(bytes);
        }
    }

    /// The length of the compact form.
    pub fn compact_len(&self) -> usize {
        let mut counter = ByteCounter(0);
        self.write_compact(&mut counter);
        counter.0
    }

    /// The lane that it travels in.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Block(message) => message.lane(),
            Self::Group(message) => message.lane(),
            Self::Snapshot(message) => message.lane(),
            Self::Carry(_) | Self::Courier(_) if self.is_express() => Lane::Express,
            Self::Carry(CarryMessage::Request(request)) if request.rank <= RENEWALS_RANK => {
                Lane::Usual
            }
            Self::Heartbeat(_) | Self::Carry(_) => Lane::Tip,
            Self::Peer(_) | Self::Gossip(_) | Self::Courier(_) => Lane::Usual,
        }
    }

    /// Whether an encoded message that is not express may be dropped unread. Sources retry what is carried, and pool sync
    /// finds what was announced.
    pub fn can_be_shed(bytes: &[u8]) -> bool {
        matches!(*bytes, [family, kind, ..] if matches!((family & !COMPACT, kind), (6, _) | (1, 2)))
    }

    /// Whether this is a wallet's package on its quickest way to a builder, or a signed answer to one.
    pub fn is_express(&self) -> bool {
        match self {
            Self::Carry(CarryMessage::Request(request)) => request.is_urgent,
            Self::Carry(CarryMessage::Reply(_, statement)) => statement.is_urgent,
            _ => matches!(
                self,
                Self::Courier(
                    CourierMessage::Offer(..) | CourierMessage::Batch(_) | CourierMessage::Herd(_)
                ) | Self::Carry(CarryMessage::Herd(_))
                    | Self::Gossip(GossipMessage::Push(_))
            ),
        }
    }

    fn write_compact(&self, writer: &mut impl Writer) {
        match self {
            Self::Gossip(message) => message.write(Compactor::new(writer).u8(COMPACT | 1)),
            Self::Courier(message) => message.write(Compactor::new(writer).u8(COMPACT | 3)),
            Self::Carry(message) => message.write(Compactor::new(writer).u8(COMPACT | 6)),
            Self::Peer(_)
            | Self::Block(_)
            | Self::Heartbeat(_)
            | Self::Group(_)
            | Self::Snapshot(_) => self.write(writer),
        }
    }

    fn write(&self, writer: &mut impl Writer) {
        match self {
            Self::Peer(message) => message.write(writer.u8(0)),
            Self::Gossip(message) => message.write(writer.u8(1)),
            Self::Block(message) => message.write(writer.u8(2)),
            Self::Courier(message) => message.write(writer.u8(3)),
            Self::Heartbeat(message) => message.write(writer.u8(4)),
            Self::Group(message) => message.write(writer.u8(5)),
            Self::Carry(message) => message.write(writer.u8(6)),
            Self::Snapshot(message) => message.write(writer.u8(7)),
        }
    }
}

impl From<PeerMessage> for Message {
    fn from(message: PeerMessage) -> Self {
        Self::Peer(message)
    }
}

impl From<GossipMessage> for Message {
    fn from(message: GossipMessage) -> Self {
        Self::Gossip(message)
    }
}

impl From<BlockMessage> for Message {
    fn from(message: BlockMessage) -> Self {
        Self::Block(message)
    }
}

impl From<CourierMessage> for Message {
    fn from(message: CourierMessage) -> Self {
        Self::Courier(message)
    }
}

impl From<HeartbeatMessage> for Message {
    fn from(message: HeartbeatMessage) -> Self {
        Self::Heartbeat(message)
    }
}

impl From<SnapshotMessage> for Message {
    fn from(message: SnapshotMessage) -> Self {
        Self::Snapshot(message)
    }
}

impl From<GroupMessage> for Message {
    fn from(message: GroupMessage) -> Self {
        Self::Group(message)
    }
}

impl From<CarryMessage> for Message {
    fn from(message: CarryMessage) -> Self {
        Self::Carry(message)
    }
}

impl From<Request> for Message {
    fn from(request: Request) -> Self {
        Self::Carry(CarryMessage::Request(Box::new(request)))
    }
}
