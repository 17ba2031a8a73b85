//! Counts the messages from peers by kind, to show what a node's packets are.

use ferro_wire::Message;

use super::Node;

impl Node {
    /// How many messages of each kind have come from peers.
    pub fn received_messages(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.received.iter().map(|(kind, count)| (*kind, *count))
    }

    pub(super) fn count_message(&mut self, message: &Message) {
        let kind = match message {
            Message::Peer(_) => "peer",
            Message::Gossip(_) => "gossip",
            Message::Block(_) => "block",
            Message::Courier(_) => "courier",
            Message::Heartbeat(_) => "heartbeat",
            Message::Group(_) => "group",
            Message::Carry(_) => "carry",
            Message::Snapshot(_) => "snapshot",
        };
        *self.received.entry(kind).or_default() += 1;
    }
}
