//! A builder's signed word that it cannot get the blocks that it lacks.

use bitcoin::BlockHash;

use super::{BuilderKey, ChainParams};

/// Keeps the signature from meaning anything else that a node's key signs.
const DOMAIN: &[u8] = b"ferrocoin plea";

/// A request for the blocks after `base`. It proves nothing until [`is_genuine`](Self::is_genuine) has passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plea {
    /// The last block that the builder has, of the branch that it wants.
    pub base: BlockHash,
    /// The builder's clock.
    pub unix_ms: u64,
    /// Its position in [`ChainParams::builders`].
    pub builder: u16,
    /// Its signature over the first two.
    pub signature: [u8; 64],
}

impl Plea {
    /// Signs one.
    pub fn new(key: &BuilderKey, base: BlockHash, unix_ms: u64) -> Self {
        let signature = key.sign_bytes(&signed_message(base, unix_ms));
        Self { base, unix_ms, builder: key.index(), signature }
    }

    /// Checks the signature.
    pub fn is_genuine(&self, params: &ChainParams) -> bool {
        let message = signed_message(self.base, self.unix_ms);
        params.is_signed_by(self.builder, &message, &self.signature)
    }
}

fn signed_message(base: BlockHash, unix_ms: u64) -> Vec<u8> {
    [DOMAIN, base.as_ref(), &unix_ms.to_le_bytes()].concat()
}
