//! Output scripts. The stand-in chain recognizes a few by their shape, and runs none.

use std::fmt;
use std::ops::Deref;

use bitcoin::hashes::{Hash, ripemd160};
use bitcoin::hex::DisplayHex;
use smallvec::SmallVec;

use crate::hashing::sha256;

/// The public key of private key 1, to which every genesis coin pays.
pub const FAUCET_KEY: [u8; 33] = [
    0x02, 0x79, 0xbe, 0x66, 0x7e, 0xf9, 0xdc, 0xbb, 0xac, 0x55, 0xa0, 0x62, 0x95, 0xce, 0x87, 0x0b,
    0x07, 0x02, 0x9b, 0xfc, 0xdb, 0x2d, 0xce, 0x28, 0xd9, 0x59, 0xf2, 0x81, 0x5b, 0x16, 0xf8, 0x17,
    0x98,
];

const FAUCET_SCRIPT: [u8; 22] = [
    0x00, 0x14, 0x75, 0x1e, 0x76, 0xe8, 0x19, 0x91, 0x96, 0xd4, 0x54, 0x94, 0x1c, 0x45, 0xd1, 0xb3,
    0xa3, 0x23, 0xf1, 0x43, 0x3b, 0xd6,
];
const ANCHOR_SCRIPT: [u8; 4] = [0x51, 0x02, 0x4e, 0x73];
pub(crate) const OP_RETURN: u8 = 0x6a;
/// As in Bitcoin, a longer script can never be spent.
const MAX_SCRIPT_BYTES: usize = 10_000;

/// An owned output script. One of ordinary length needs no allocation.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Script(SmallVec<[u8; 40]>);

impl Script {
    /// Copies `bytes`.
    #[inline]
    pub fn new(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }

    /// P2WPKH to [`FAUCET_KEY`].
    pub fn faucet() -> Self {
        Self::new(&FAUCET_SCRIPT)
    }

    /// Taproot whose output key is [`FAUCET_KEY`] itself.
    pub fn faucet_taproot() -> Self {
        Self::new(&[&[0x51, 0x20], &FAUCET_KEY[1..]].concat())
    }

    /// P2A, the anchor that anyone can spend.
    pub fn anchor() -> Self {
        Self::new(&ANCHOR_SCRIPT)
    }

    /// P2WPKH to a serialized public key.
    pub fn p2wpkh(key: &[u8]) -> Self {
        Self([0x00, 0x14].into_iter().chain(hash160(key)).collect())
    }

    /// P2WSH to a witness script.
    pub fn p2wsh(witness_script: &[u8]) -> Self {
        Self([0x00, 0x20].into_iter().chain(sha256(&[witness_script])).collect())
    }

    /// What kind of script this is.
    pub fn kind(&self) -> ScriptKind {
        ScriptKind::of(self)
    }
}

impl Deref for Script {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Script {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Script({})", self.0.as_hex())
    }
}

/// The shapes of script that matter here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScriptKind {
    /// Pays to a key's hash.
    P2wpkh,
    /// Pays to a script's hash.
    P2wsh,
    /// Pays to a key, which may commit to a tree of scripts.
    Taproot,
    /// Pays to a key's hash, with no witness.
    P2pkh,
    /// Pays to a script's hash, which may be that of a nested P2WPKH or P2WSH.
    P2sh,
    /// P2A, which anyone can spend with an empty witness.
    Anchor,
    /// Carries data, and is never a coin.
    OpReturn,
    /// May be paid to, but cannot be spent on this chain.
    Other,
}

impl ScriptKind {
    /// Classifies `script`.
    #[inline]
    pub fn of(script: &[u8]) -> Self {
        match script {
            [0x00, 0x14, program @ ..] if program.len() == 20 => Self::P2wpkh,
            [0x00, 0x20, program @ ..] if program.len() == 32 => Self::P2wsh,
            [0x51, 0x20, program @ ..] if program.len() == 32 => Self::Taproot,
            [0x76, 0xa9, 0x14, hash @ .., 0x88, 0xac] if hash.len() == 20 => Self::P2pkh,
            [0xa9, 0x14, hash @ .., 0x87] if hash.len() == 20 => Self::P2sh,
            [OP_RETURN, ..] => Self::OpReturn,
            _ if script == ANCHOR_SCRIPT => Self::Anchor,
            _ => Self::Other,
        }
    }

    /// Whether what is paid to it is lost.
    pub fn burns(self) -> bool {
        matches!(self, Self::OpReturn | Self::Other)
    }
}

/// The least value that is not dust for `script`: Bitcoin's 3 sat for each vbyte that it takes to
/// create the output and to spend it.
pub fn dust_threshold_sat(script: &[u8]) -> u64 {
    if is_unspendable(script) {
        return 0;
    }
    let is_witness = bitcoin::Script::from_bytes(script).is_witness_program();
    let spend_vbytes = if is_witness { 67 } else { 148 };
    3 * (8 + bitcoin::VarInt::from(script.len()).size() + script.len() + spend_vbytes) as u64
}

pub(crate) fn is_unspendable(script: &[u8]) -> bool {
    script.first() == Some(&OP_RETURN) || script.len() > MAX_SCRIPT_BYTES
}

pub(crate) fn hash160(bytes: &[u8]) -> [u8; 20] {
    ripemd160::Hash::hash(&sha256(&[bytes])).to_byte_array()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_faucet_script_pays_the_faucet_key() {
        assert_eq!(Script::faucet(), Script::p2wpkh(&FAUCET_KEY));
    }

    #[test]
    fn dust_thresholds_are_bitcoins() {
        assert_eq!(dust_threshold_sat(&Script::faucet()), 294);
        assert_eq!(dust_threshold_sat(&Script::p2wsh(&[])), 330);
        assert_eq!(dust_threshold_sat(&Script::anchor()), 240);
        assert_eq!(dust_threshold_sat(&[0x76; 25]), 546);
        assert_eq!(dust_threshold_sat(&[OP_RETURN, 1, 2]), 0);
    }
}
