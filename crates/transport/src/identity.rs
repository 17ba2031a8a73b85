//! The secret key behind a node's name.

use std::fmt;

use ferro_wire::NodeId;
use libp2p_identity::{Keypair, ed25519};

/// An ed25519 key. Its public half is the [`NodeId`].
#[derive(Clone)]
pub struct Identity(ed25519::Keypair);

impl Identity {
    /// The identity with this secret. Any 32 bytes will do.
    pub fn from_secret(secret: [u8; 32]) -> Self {
        let secret = ed25519::SecretKey::try_from_bytes(secret).expect("the length is right");
        Self(secret.into())
    }

    /// The name that peers know this node by.
    pub fn id(&self) -> NodeId {
        NodeId(self.0.public().to_bytes())
    }

    pub(crate) fn keypair(&self) -> Keypair {
        self.0.clone().into()
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Identity").field(&self.id()).finish()
    }
}
