//! Headers, and the builders' signatures that stand in for proof of work.

use std::cell::RefCell;
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};

use bitcoin::block::Header;
use bitcoin::consensus::{deserialize, serialize};
use bitcoin::{BlockHash, CompactTarget, Target};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};

use super::{BlockError, ChainParams};
use crate::Generations;
use crate::hashing::sha256;

/// Regtest's difficulty, which never changes: every block is worth two hashes.
pub const BITS: u32 = 0x207f_ffff;
/// A time in 2096. A later block must be dated as early as it can be, or a wrong clock could take the
/// median to the last timestamp that there is, and no block could follow.
pub(crate) const LAST_CLOCK_TIME: u32 = 4_000_000_000;

/// Keeps a signature over a block from meaning anything else that a node's key signs.
const DOMAIN: &[u8] = b"ferrocoin block";

/// A Bitcoin header with its builder's signature over its hash.
///
/// Holding one proves nothing until [`verify`](Self::verify) has passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedHeader {
    header: Header,
    hash: BlockHash,
    builder: u16,
    signature: [u8; 64],
}

impl SignedHeader {
    /// The length of an encoded header: Bitcoin's 80 bytes, the builder and the signature.
    pub const LEN: usize = 80 + 2 + 64;

    /// Regtest's genesis header, which nobody signed and every node knows.
    pub(crate) fn genesis() -> Self {
        let header = bitcoin::constants::genesis_block(bitcoin::Network::Regtest).header;
        Self { header, hash: header.block_hash(), builder: 0, signature: [0; 64] }
    }

    /// Bitcoin's header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The block's hash.
    pub fn hash(&self) -> BlockHash {
        self.hash
    }

    /// The hash of the block before.
    pub fn parent(&self) -> BlockHash {
        self.header.prev_blockhash
    }

    /// The signer's position in [`ChainParams::builders`].
    pub fn builder(&self) -> u16 {
        self.builder
    }

    /// Checks the proof of work and the signature.
    pub fn verify(&self, params: &ChainParams) -> Result<(), BlockError> {
        if self.header.bits.to_consensus() != BITS {
            return Err(BlockError::Difficulty);
        }
        if !meets_target(self.hash) {
            return Err(BlockError::ProofOfWork);
        }
        params
            .is_signed_by(self.builder, &signed_message(self.hash), &self.signature)
            .then_some(())
            .ok_or(BlockError::Forged)
    }

    /// The header's bytes, on the wire and on disk.
    pub fn encode(&self) -> [u8; Self::LEN] {
        let mut bytes = [0; Self::LEN];
        bytes[..80].copy_from_slice(&serialize(&self.header));
        bytes[80..82].copy_from_slice(&self.builder.to_le_bytes());
        bytes[82..].copy_from_slice(&self.signature);
        bytes
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &[u8; Self::LEN]) -> Self {
        let header: Header = deserialize(&bytes[..80]).expect("any 80 bytes are a header");
        Self {
            header,
            hash: header.block_hash(),
            builder: u16::from_le_bytes([bytes[80], bytes[81]]),
            signature: std::array::from_fn(|at| bytes[82 + at]),
        }
    }
}

/// A builder's secret key, and its place in the list of builders.
#[derive(Clone)]
pub struct BuilderKey {
    index: u16,
    key: Box<SigningKey>,
}

impl BuilderKey {
    /// The key for an ed25519 secret, or `None` if `params` does not list it as a builder's.
    pub fn new(secret: &[u8; 32], params: &ChainParams) -> Option<Self> {
        let public = Self::public_key(secret);
        let index = params.builders.iter().position(|key| *key == public)?.try_into().ok()?;
        Some(Self { index, key: Box::new(SigningKey::from_bytes(secret)) })
    }

    /// What [`ChainParams::builders`] lists for the holder of `secret`.
    pub fn public_key(secret: &[u8; 32]) -> [u8; 32] {
        SigningKey::from_bytes(secret).verifying_key().to_bytes()
    }

    /// This builder's position in [`ChainParams::builders`].
    pub fn index(&self) -> u16 {
        self.index
    }

    /// Vouches for a block.
    pub fn sign(&self, header: Header) -> SignedHeader {
        let hash = header.block_hash();
        let signature = self.sign_bytes(&signed_message(hash));
        SignedHeader { header, hash, builder: self.index, signature }
    }

    /// Signs a message, which must begin with a domain of its own.
    pub fn sign_bytes(&self, message: &[u8]) -> [u8; 64] {
        self.key.sign(message).to_bytes()
    }
}

impl fmt::Debug for BuilderKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "BuilderKey({})", self.index)
    }
}

pub(super) fn meets_target(hash: BlockHash) -> bool {
    Target::from_compact(CompactTarget::from_consensus(BITS)).is_met_by(hash)
}

impl ChainParams {
    /// Whether the builder at this position has signed a message.
    pub fn is_signed_by(&self, builder: u16, message: &[u8], signature: &[u8; 64]) -> bool {
        let Some(key) = self.builders.get(usize::from(builder)) else { return false };
        let verify = || {
            let signature = Signature::from_bytes(signature);
            VerifyingKey::from_bytes(key)
                .is_ok_and(|it| it.verify_strict(message, &signature).is_ok())
        };
        if !REMEMBERS.load(Ordering::Relaxed) {
            return verify();
        }
        let name = sha256(&[key, signature, message]);
        ANSWERS.with_borrow_mut(|answers| {
            let is_signed = answers.get(&name).copied().unwrap_or_else(verify);
            answers.insert(name, is_signed);
            is_signed
        })
    }

    /// Has each thread remember the answers of [`is_signed_by`](Self::is_signed_by), which changes none.
    ///
    /// A simulator turns it on, since thousands of its nodes check the same signature (`journal/retries.md`). One node
    /// would gain nothing.
    pub fn remember_signatures() {
        REMEMBERS.store(true, Ordering::Relaxed);
    }
}

static REMEMBERS: AtomicBool = AtomicBool::new(false);

thread_local! {
    static ANSWERS: RefCell<Generations<[u8; 32], bool, 65_536>> = RefCell::default();
}

fn signed_message(hash: BlockHash) -> Vec<u8> {
    [DOMAIN, hash.as_ref()].concat()
}
