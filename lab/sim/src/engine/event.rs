//! What can happen to a host, and in which order.

use std::cmp::Ordering;

use ferro_node::{Input, LogWrite, Write};
use ferro_wire::{Contact, LinkId, Message, Moment, NodeId, WireError};

/// One end of a connection. A restarted process names its links afresh, hence the `life`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct End {
    pub(crate) host: u32,
    pub(crate) life: u32,
    pub(crate) link: LinkId,
}

/// What a link carries.
pub(crate) struct Frame {
    pub(crate) content: Result<Message, WireError>,
    pub(crate) bytes: u32,
    /// It is the first of those that were written together, and so pays for the system call.
    pub(crate) starts_write: bool,
    /// The packets that it adds to its write, acknowledgements included.
    pub(crate) packets: u32,
}

/// A dial that has found its host.
#[derive(Clone, Copy)]
pub(crate) struct Dial {
    pub(crate) from: End,
    pub(crate) to: u32,
    pub(crate) expected: NodeId,
    /// When it fails, if a line still holds it.
    pub(crate) until: Moment,
    /// When it came to that line, and the trips that it has made there.
    pub(crate) began_at: Option<Moment>,
    pub(crate) trips: usize,
}

pub(crate) enum Event {
    /// A dial has had no answer, and tries again unless it has run out of time.
    Redial { from: End, contact: Contact, until: Moment },
    /// A dial is due for its next trip through the host's line.
    Dialling(Dial),
    /// A dial has got through its handshake.
    Connect { from: End, expected: NodeId },
    /// The other end took our dial.
    Accepted { to: End, from: End },
    /// A frame has reached the host.
    Arrived { to: End, from: End, frame: Frame },
    /// A frame that waited in the host's line has reached its network card.
    Crossed { to: End, frame: Frame },
    /// It is time to send again what that line has lost, from the first end to the second.
    Resend([End; 2]),
    /// A frame has come through the card.
    Received { to: End, frame: Frame },
    /// The other end hung up, or never answered.
    Reset { to: End },
    /// A pause on a link is over.
    Resume { to: End },
    /// A write has reached the disk, if the process that made it still lives.
    Synced { life: u32, write: Write },
    /// The same for a write of the group's log.
    LogSynced { life: u32, write: LogWrite },
    /// An input for the process of that life: a call, or a finished job.
    Local { life: u32, input: Box<Input> },
}

/// An event with its place in the order: by time, then by who caused it and when.
pub(crate) struct Scheduled {
    pub(crate) at: Moment,
    pub(crate) cause: (u32, u64),
    pub(crate) event: Box<Event>,
}

impl Ord for Scheduled {
    /// The earliest is the greatest, as a heap wants it.
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at, other.cause).cmp(&(self.at, self.cause))
    }
}

impl PartialOrd for Scheduled {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Scheduled {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Scheduled {}
