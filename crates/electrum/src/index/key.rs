//! The names of a script: the protocol's, and the index's shorter one.

use bitcoin::hashes::{Hash, hash_newtype, sha256};
use siphasher::sip128::SipHasher13;

hash_newtype! {
    /// The SHA-256 of a script, which clients write backwards.
    #[hash_newtype(backward)]
    pub struct ScriptHash(sha256::Hash);
}

impl ScriptHash {
    pub fn of(script: &[u8]) -> Self {
        Self::from_byte_array(ferro_chain::hashing::sha256(&[script]))
    }
}

/// 80 bits of a keyed hash of a [`ScriptHash`]. After ten years at peak, one script in 500 billion
/// shares its key with another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ScriptKey(pub [u8; Self::LEN]);

impl ScriptKey {
    pub const LEN: usize = 10;

    /// The key in the top bits of a number, which is quicker to compare.
    pub fn number(self) -> u128 {
        let mut bytes = [0; 16];
        bytes[..Self::LEN].copy_from_slice(&self.0);
        u128::from_be_bytes(bytes)
    }
}

/// An index's secret, without which nobody can seek two things that it would confuse.
#[derive(Clone, Copy)]
pub struct Salt(pub [u8; 16]);

impl Salt {
    pub fn key(&self, script: ScriptHash) -> ScriptKey {
        ScriptKey(self.shorten(script.as_byte_array()))
    }

    pub fn key_of(&self, script: &[u8]) -> ScriptKey {
        self.key(ScriptHash::of(script))
    }

    pub fn shorten<const N: usize>(&self, hash: &[u8; 32]) -> [u8; N] {
        let keyed = SipHasher13::new_with_key(&self.0).hash(hash).as_bytes();
        *keyed.first_chunk().expect("no more than 16 bytes are asked for")
    }
}
