//! The key file.

use std::path::Path;
use std::{fmt, fs, io};

use ferro_transport::Identity;
use ferro_wire::NodeId;

use super::{ConfigError, read_text};

/// The secret that a node proves its identity with, and that a builder signs its blocks with.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret(pub [u8; 32]);

impl Secret {
    /// A fresh secret from the operating system.
    pub fn random() -> Self {
        let mut secret = [0; 32];
        getrandom::fill(&mut secret).expect("the system has a source of randomness");
        Self(secret)
    }

    /// Reads a key file, or makes one if there is none.
    pub fn load_or_create(path: &Path) -> Result<Self, ConfigError> {
        let failed = |error: io::Error| ConfigError::in_file(path, error);
        if !fs::exists(path).map_err(failed)? {
            Self::random().create(path).map_err(failed)?;
        }
        let secret =
            faster_hex::hex_decode_array(read_text(path).map_err(failed)?.trim().as_bytes())
                .map_err(|_| {
                    ConfigError::in_file(path, "a key file holds 64 hexadecimal digits")
                })?;
        Ok(Self(secret))
    }

    /// Writes a key file that only its owner can read. It never overwrites one.
    pub fn create(&self, path: &Path) -> io::Result<()> {
        ferro_store::create_file(path, format!("{}\n", faster_hex::hex_string(&self.0)).as_bytes())
    }

    /// The identity that this secret proves.
    pub fn id(&self) -> NodeId {
        Identity::from_secret(self.0).id()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Secret").field(&self.id()).finish()
    }
}
