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
}

impl Identity {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let [network, key, run] = text.split(' ').collect::<Vec<_>>().try_into().ok()?;
        let number = |digits| u64::from_str_radix(digits, 16).ok();
        let key = hex::FromHex::from_hex(key).ok()?;
        Some(Self { network: number(network)?, key, run: number(run)? })
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:016x} {} {:016x}", self.network, hex::encode(self.key), self.run)
    }
}
