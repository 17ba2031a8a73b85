//! Who has answered a call.

use std::fmt;

/// Names a node's process, as the header [`NODE_HEADER`](crate::NODE_HEADER) does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The same for all nodes that take the same blocks to be valid.
    pub network: u64,
    /// The node's public key.
    pub key: [u8; 32],
    /// Different at every start.
    pub run: u64,
    /// How often it has been paused in this run.
    pub pauses: u64,
}

impl Identity {
    /// Whether the two name one run of one node.
    pub fn is_same_run(self, other: Self) -> bool {
        self == Self { pauses: self.pauses, ..other }
    }

    /// Reads what `Display` writes.
    pub fn parse(text: &str) -> Option<Self> {
        let [network, key, run, pauses] = text.split(' ').collect::<Vec<_>>().try_into().ok()?;
        let number = |digits| u64::from_str_radix(digits, 16).ok();
        let key = hex::FromHex::from_hex(key).ok()?;
        Some(Self { network: number(network)?, key, run: number(run)?, pauses: number(pauses)? })
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { network, key, run, pauses } = self;
        write!(out, "{network:016x} {} {run:016x} {pauses:x}", hex::encode(key))
    }
}
