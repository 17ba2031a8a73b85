//! Six bytes that name a transaction within one block.

use ferro_chain::{BlockHash, Tx};
use siphasher::sip::SipHasher13;

/// The low 48 bits of SipHash-1-3 of a wtxid, keyed by the block's hash.
///
/// The key is the same on every link, so the list can be fetched from any peer. Nobody knows it
/// before the block exists. A collision found afterwards costs one page, fetched in full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ShortId(pub [u8; 6]);

impl ShortId {
    /// The name of `tx` in `block`.
    pub fn new(block: &BlockHash, tx: &Tx) -> Self {
        let block: &[u8; 32] = block.as_ref();
        let key = std::array::from_fn(|at| block[at]);
        let hash = SipHasher13::new_with_key(&key).hash(tx.wtxid().as_ref()).to_le_bytes();
        Self(std::array::from_fn(|at| hash[at]))
    }
}
