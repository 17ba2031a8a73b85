//! Links coming and going, and the messages on them.

use std::net::SocketAddr;

use ferro_relay::wire::Message;
use ferro_relay::{CloseReason, LinkId, NodeId};

use crate::Node;

impl Node {
    pub(crate) fn handle_link_up(&mut self, _link: LinkId, _peer: NodeId, _address: SocketAddr) {}

    /// Tells every part that a link is gone. `reason` is present if we ended it.
    pub(crate) fn handle_link_down(&mut self, _link: LinkId, _reason: Option<CloseReason>) {}

    pub(crate) fn handle_message(&mut self, _link: LinkId, message: Message) {
        match message {}
    }
}
