//! What an attacker looks like to whoever drives it.

use std::collections::BTreeMap;

use ferro_chain::Tx;
use ferro_node::{Input, Output};
use ferro_wire::{Clock, LinkId, Moment, NodeId};

/// One hostile identity, or a crowd that has one for each link. It is driven exactly as a [`Node`](ferro_node::Node) is, so it may wrap
/// a real node and bend only some of what that says.
pub trait Attacker: Send {
    /// Takes one input.
    fn handle(&mut self, clock: Clock, input: Input);

    /// Takes the oldest move.
    fn poll_move(&mut self) -> Option<Move>;

    /// When it next wants an [`Input::Timer`].
    fn poll_timeout(&self) -> Moment;

    /// Names a link for an inbound connection.
    fn new_link(&mut self) -> LinkId;

    /// Tells it of a rescue's child before the wallet sends it, as a channel partner might know.
    fn tip_off(&mut self, _child: Tx) {}

    /// When a spy first heard of a transaction.
    fn first_sighting(&self, _tx: &Tx) -> Option<Sighting> {
        None
    }

    /// What it has sent, and what the nodes did about it, by name.
    fn tally(&self) -> &Tally;
}

/// Something that an attacker does.
#[derive(Debug)]
pub enum Move {
    /// Anything that a node can do. Pausing a link makes it a slow reader.
    Output(Output),
    /// Sends these bytes as one frame, whatever they are and however many.
    Raw(LinkId, Vec<u8>),
}

/// A neighbour's word of a transaction. The earliest is the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sighting {
    /// When it came.
    pub at: Moment,
    /// The neighbour.
    pub from: NodeId,
}

/// Counts, by name. Those that start with `longest_` or `most_` are maxima, and the rest are sums.
#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct Tally(BTreeMap<&'static str, u64>);

impl Tally {
    /// One count, which is zero if it never happened.
    pub fn of(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    /// Takes in another attacker's counts.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, count)| self.note(name, *count));
    }

    pub(super) fn note(&mut self, name: &'static str, count: u64) {
        let total = self.0.entry(name).or_default();
        let is_maximum = name.starts_with("longest_") || name.starts_with("most_");
        *total = if is_maximum { count.max(*total) } else { *total + count };
    }
}
