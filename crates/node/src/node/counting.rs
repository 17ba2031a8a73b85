//! Counts messages by kind, to show what a node's packets are.

use std::collections::BTreeMap;

use ferro_wire::{ErrandBytes, Message};

use super::Node;

#[derive(Default)]
pub(super) struct Counts {
    received: BTreeMap<&'static str, u64>,
    /// In and out. Only a builder counts those.
    pub bytes: [ErrandBytes; 2],
}

impl Node {
    /// How many messages of each kind have come from peers.
    pub fn received_messages(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.counts.received.iter().map(|(kind, count)| (*kind, *count))
    }

    /// The bytes that a builder has received, and those that it has sent.
    pub fn errand_bytes(&self) -> Option<&[ErrandBytes; 2]> {
        self.beacon.is_some().then_some(&self.counts.bytes)
    }

    /// Takes all that a builder has received and sent since its start. The driver counts that, since it has the frames.
    pub fn set_bytes(&mut self, bytes: [ErrandBytes; 2]) {
        self.counts.bytes = bytes;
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
        *self.counts.received.entry(kind).or_default() += 1;
    }
}
