//! The secret key behind a node's name.

use std::fmt;

use ed25519_dalek::{Signer, SigningKey};
use ferro_wire::NodeId;

/// An ed25519 key. Its public half is the [`NodeId`].
#[derive(Clone)]
pub struct Identity(SigningKey);

impl Identity {
    /// The identity with this secret. Any 32 bytes will do.
    pub fn from_secret(secret: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&secret))
    }

    /// The name that peers know this node by.
    pub fn id(&self) -> NodeId {
        NodeId(self.0.verifying_key().to_bytes())
    }

    pub(crate) fn sign(&self, text: &[u8]) -> [u8; 64] {
        self.0.sign(text).to_bytes()
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Identity").field(&self.id()).finish()
    }
}
