//! Counts a host's packets by what they are for.

use ferro_wire::{Errand, Message};

pub(super) const PACKET_BYTES: u32 = 1_448;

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
