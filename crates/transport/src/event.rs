//! What a transport reports.

use ferro_relay::Direction;
use ferro_wire::{Contact, LinkId, Message, WireError};

use crate::{Incoming, LinkError};

/// What happened on the links.
#[derive(Debug)]
pub enum Event {
    /// Somebody dialled us: see [`Transport::accept`](crate::Transport::accept).
    Incoming(Incoming),
    /// A handshake succeeded, and messages can be sent.
    Up {
        /// The link.
        link: LinkId,
        /// Who is there, and their end of the connection.
        remote: Contact,
        /// Who dialled.
        direction: Direction,
    },
    /// A message arrived.
    Message {
        /// Where.
        link: LinkId,
        /// What.
        message: Message,
    },
    /// A link that was to be [drained](ferro_relay::LinkAction::Drain) had no message.
    Drained {
        /// The link.
        link: LinkId,
    },
    /// The peer sent something that is not a message, and the link has been closed.
    Malformed {
        /// The link.
        link: LinkId,
        /// What was wrong.
        error: WireError,
    },
    /// A dial failed, or a link that was up has ended. A link closed by the caller is not reported.
    Down {
        /// The link.
        link: LinkId,
        /// Why.
        error: LinkError,
    },
}

impl Event {
    pub(crate) fn link(&self) -> Option<LinkId> {
        match self {
            Self::Incoming(_) => None,
            Self::Up { link, .. }
            | Self::Message { link, .. }
            | Self::Drained { link }
            | Self::Malformed { link, .. }
            | Self::Down { link, .. } => Some(*link),
        }
    }
}
