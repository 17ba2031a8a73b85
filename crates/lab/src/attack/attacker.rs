//! What an attacker looks like to whoever drives it.

use std::collections::BTreeMap;

use ferro_node::{Input, Output};
use ferro_relay::{Clock, LinkId, Moment};

/// One hostile identity. It is driven exactly as a [`Node`](ferro_node::Node) is, so it may wrap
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

    /// What it has sent, and what the nodes did about it, by name.
    fn tally(&self) -> BTreeMap<&'static str, u64>;
}

/// Something that an attacker does.
#[derive(Debug)]
pub enum Move {
    /// Anything that a node can do. Pausing a link makes it a slow reader.
    Output(Output),
    /// Sends these bytes as one frame, whatever they are and however many.
    Raw(LinkId, Vec<u8>),
}
