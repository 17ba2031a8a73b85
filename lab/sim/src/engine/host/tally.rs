//! Counts a host's packets by what they are for.

use ferro_wire::Message;
use ferro_wire::carry::{Body, CarryMessage};
use ferro_wire::courier::CourierMessage;
use ferro_wire::gossip::GossipMessage;
use ferro_wire::heartbeat::HeartbeatMessage;

pub(super) const PACKET_BYTES: u32 = 1_448;

/// What a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    /// Also blocks.
    Gossip,
    /// Greetings, pings and addresses.
    Upkeep,
    /// Gossip's offers.
    Names,
    /// Heartbeats that nobody has asked for.
    Beats,
    /// Questions for heartbeats, and their answers.
    Asks,
    /// Couriers' offers, with their receipts and notices.
    Offers,
    /// Couriers' checks, and their answers.
    Checks,
    /// Carried parcels that are urgent.
    Rescues,
    /// The others.
    Payments,
    /// Carried questions.
    Questions,
    /// Signed answers that are urgent.
    UrgentAnswers,
    /// The others.
    Answers,
}

impl Errand {
    /// In their order.
    pub const ALL: [Self; 12] = {
        use Errand::*;
        [
            Gossip,
            Upkeep,
            Names,
            Beats,
            Asks,
            Offers,
            Checks,
            Rescues,
            Payments,
            Questions,
            UrgentAnswers,
            Answers,
        ]
    };

    fn of(message: &Message) -> Self {
        match message {
            Message::Heartbeat(HeartbeatMessage::Beat(..)) => Self::Beats,
            Message::Heartbeat(_) => Self::Asks,
            Message::Courier(CourierMessage::Check(_) | CourierMessage::Checked(_)) => Self::Checks,
            Message::Courier(_) => Self::Offers,
            Message::Carry(CarryMessage::Request(request)) => match request.body {
                Body::Parcel(..) if request.is_urgent => Self::Rescues,
                Body::Parcel(..) => Self::Payments,
                Body::Questions(_) => Self::Questions,
            },
            Message::Carry(CarryMessage::Herd(_)) => Self::Rescues,
            Message::Carry(CarryMessage::Reply(_, it)) if it.is_urgent => Self::UrgentAnswers,
            Message::Carry(_) => Self::Answers,
            Message::Peer(_) => Self::Upkeep,
            Message::Gossip(GossipMessage::Announce { .. }) => Self::Names,
            _ => Self::Gossip,
        }
    }
}

/// The packets that a host has written and read, for each [`Errand`]. A write's first message pays for its first packet.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally(pub [u64; Errand::ALL.len()]);

impl Tally {
    pub(super) fn add(&mut self, message: &Message, packets: u32) {
        self.0[Errand::of(message) as usize] += u64::from(packets);
    }
}

/// The packets of a write, and an acknowledgement for every two.
pub(super) fn packets_of(bytes: u32) -> u32 {
    let packets = bytes.div_ceil(PACKET_BYTES);
    packets + packets.div_ceil(2)
}
