//! What a message is for, to account for a builder's traffic.

use crate::Message;
use crate::carry::{Body, CarryMessage};
use crate::courier::CourierMessage;
use crate::gossip::GossipMessage;
use crate::gossip::feed::FeedMessage;
use crate::heartbeat::HeartbeatMessage;

/// What a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    /// Greetings, pings, addresses, and what keeps gossip and groups going.
    Upkeep,
    /// Also snapshots.
    Blocks,
    /// Gossip's offers and audits.
    Names,
    /// Gossip's requests, and the packages that they bring.
    Fetches,
    /// The packages that gossip brings unasked.
    Pushes,
    /// The feed's batches.
    Feed,
    /// Pool sync's sketches and pages.
    Sync,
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
    /// Each is at its own number, with its name.
    pub const ALL: [(Self, &str); 16] = [
        (Self::Upkeep, "upkeep"),
        (Self::Blocks, "blocks"),
        (Self::Names, "names"),
        (Self::Fetches, "fetches"),
        (Self::Pushes, "pushes"),
        (Self::Feed, "feed"),
        (Self::Sync, "sync"),
        (Self::Beats, "beats"),
        (Self::Asks, "asks"),
        (Self::Offers, "offers"),
        (Self::Checks, "checks"),
        (Self::Rescues, "rescues"),
        (Self::Payments, "payments"),
        (Self::Questions, "questions"),
        (Self::UrgentAnswers, "urgent_answers"),
        (Self::Answers, "answers"),
    ];

    /// That of a message.
    pub fn of(message: &Message) -> Self {
        use GossipMessage::{Announce, Complete, Deliver, Feed, Fetch, Page, Push, SyncPool};
        match message {
            Message::Block(_) | Message::Snapshot(_) => Self::Blocks,
            Message::Gossip(Announce { .. } | Feed(FeedMessage::Audit(_))) => Self::Names,
            Message::Gossip(Fetch { .. } | Complete { .. } | Deliver(_)) => Self::Fetches,
            Message::Gossip(Push(_)) => Self::Pushes,
            Message::Gossip(Feed(FeedMessage::Batch { .. })) => Self::Feed,
            Message::Gossip(SyncPool { .. } | Page { .. }) => Self::Sync,
            Message::Gossip(_) | Message::Peer(_) | Message::Group(_) => Self::Upkeep,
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
            Message::Carry(CarryMessage::Payments(..)) => Self::Payments,
            Message::Carry(CarryMessage::Reply(..) | CarryMessage::Taken(..)) => Self::Answers,
        }
    }
}

/// The bytes of messages, in their compact form and without what the transport adds.
#[derive(Clone, Copy, Debug, Default)]
pub struct ErrandBytes([u64; Errand::ALL.len()]);

impl ErrandBytes {
    /// Counts a message of this length.
    pub fn add(&mut self, errand: Errand, bytes: usize) {
        self.0[errand as usize] += bytes as u64;
    }

    /// Those of one errand.
    pub fn of(&self, errand: Errand) -> u64 {
        self.0[errand as usize]
    }

    /// Those of all.
    pub fn total(&self) -> u64 {
        self.0.iter().sum()
    }

    /// Those of each, with its name.
    pub fn named(&self) -> impl Iterator<Item = (&'static str, u64)> {
        Errand::ALL.into_iter().map(|(errand, name)| (name, self.of(errand)))
    }
}
