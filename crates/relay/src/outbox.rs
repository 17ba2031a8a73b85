//! What the parts of the protocol want done with links.

use std::collections::VecDeque;

use ferro_wire::{Contact, LinkId, Message, Moment};

use crate::CloseReason;

/// Collects [`LinkAction`]s in order. The node empties it after every input.
#[derive(Debug, Default)]
pub struct Outbox {
    actions: VecDeque<LinkAction>,
    links_named: u64,
    /// The dials among the actions that are for rescues.
    rescue_dials: Vec<LinkId>,
}

impl Outbox {
    /// Names a new link, for a connection that is being accepted.
    pub fn new_link(&mut self) -> LinkId {
        self.links_named += 1;
        LinkId(self.links_named)
    }

    /// Opens a link.
    pub fn dial(&mut self, contact: Contact) -> LinkId {
        let link = self.new_link();
        self.actions.push_back(LinkAction::Dial { link, contact });
        link
    }

    /// Opens a link for [rescues](ferro_wire::Purpose::Rescue).
    pub fn dial_for_rescues(&mut self, contact: Contact) -> LinkId {
        let link = self.dial(contact);
        self.rescue_dials.push(link);
        link
    }

    /// Says, once, whether a dial was such a one.
    pub fn take_rescue_dial(&mut self, link: LinkId) -> bool {
        self.rescue_dials.extract_if(.., |dialled| *dialled == link).count() > 0
    }

    /// Sends a message.
    pub fn send(&mut self, link: LinkId, message: impl Into<Message>) {
        self.actions.push_back(LinkAction::Send { link, message: message.into() });
    }

    /// Stops reading from a link for a while.
    pub fn pause(&mut self, link: LinkId, until: Moment) {
        self.actions.push_back(LinkAction::Pause { link, until });
    }

    /// Asks to be told when a link has nothing left to read.
    pub fn drain(&mut self, link: LinkId) {
        self.actions.push_back(LinkAction::Drain { link });
    }

    /// Notes that a link has raised the pool's fees by `fee_sat`.
    pub fn credit(&mut self, link: LinkId, fee_sat: u64) {
        match self.actions.back_mut() {
            Some(LinkAction::Credit { link: last, fee_sat: sum }) if *last == link => {
                *sum = sum.saturating_add(fee_sat);
            }
            _ if fee_sat == 0 => {}
            _ => self.actions.push_back(LinkAction::Credit { link, fee_sat }),
        }
    }

    /// Ends a link. Every part hears that it is down before the node takes another input.
    pub fn close(&mut self, link: LinkId, reason: CloseReason) {
        self.actions.push_back(LinkAction::Close { link, reason });
    }

    /// Takes the oldest action.
    pub fn poll(&mut self) -> Option<LinkAction> {
        self.actions.pop_front()
    }
}

/// One thing for the transport to do. An action on a link that is gone is ignored.
#[derive(Clone, Debug)]
pub enum LinkAction {
    /// Connect, and report the link as up or down.
    Dial {
        /// The name of the new link.
        link: LinkId,
        /// Whom to call.
        contact: Contact,
    },
    /// Send a message, after all earlier ones of its lane.
    Send {
        /// Where.
        link: LinkId,
        /// What.
        message: Message,
    },
    /// Read nothing from the link for a while, so that the sender bears the cost of its flood.
    Pause {
        /// Which link.
        link: LinkId,
        /// When to read again.
        until: Moment,
    },
    /// Read the link in its turn, and report it as *drained* if that brings no message. Until then, its silence may be
    /// this node's own delay.
    Drain {
        /// Which link.
        link: LinkId,
    },
    /// The link brought the pool something new. Identities are free and fees are not, so it is
    /// read ahead of other strangers, for a time that grows with the fee.
    Credit {
        /// Which link.
        link: LinkId,
        /// What the new transactions pay.
        fee_sat: u64,
    },
    /// Send what is queued if that is quick, and hang up. The link need not be reported as down.
    Close {
        /// Which link.
        link: LinkId,
        /// Why.
        reason: CloseReason,
    },
}
