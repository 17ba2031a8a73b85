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
    /// How often in this run it has had cause to think that it has missed a change.
    pub doubts: u64,
}

impl Identity {
    /// Whether the two name one run of one node.
    pub fn is_same_run(self, other: Self) -> bool {
        self == Self { doubts: self.doubts, ..other }
    }

    /// Reads what `Display` writes.
    pub fn parse(text: &str) -> Option<Self> {
        let [network, key, run, doubts] = text.split(' ').collect::<Vec<_>>().try_into().ok()?;
        let number = |digits| u64::from_str_radix(digits, 16).ok();
        let key = hex::FromHex::from_hex(key).ok()?;
        Some(Self { network: number(network)?, key, run: number(run)?, doubts: number(doubts)? })
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { network, key, run, doubts } = self;
        write!(out, "{network:016x} {} {run:016x} {doubts:x}", hex::encode(key))
    }
}
